package dev.weir.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.check.KeyOracle;
import dev.weir.sim.check.RequestInterval;
import dev.weir.sim.check.WriteAttempt;
import dev.weir.sim.check.WriteRecord;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyOracleTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final KeyOracle oracle =
      new KeyOracle(
          Duration.ofSeconds(60), Duration.ofSeconds(30), /* hasPermanentDeletes= */ true);
  private long nowNanos = 10 * SECOND_NANOS;

  @Test
  void requiresBothConcurrentWrites() {
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);
    acknowledgeWrite(sendPut("b", "second", 1, Set.of(), 0), WriteOutcome.OK);
    assertThat(checkRead("a", "b")).isEmpty();
    assertThat(checkRead("b")).get().asString().contains("missing: put a");
    assertThat(checkRead("a", "b", "c")).get().asString().contains("never written");
  }

  @Test
  void acceptsEitherOutcomeOfUnacknowledgedSuccessorButNotBothLost() {
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);
    sendPut("b", "first", 2, Set.of(), 0);
    assertThat(checkRead("a")).isEmpty();
    assertThat(checkRead("b")).isEmpty();
    assertThat(checkRead()).isPresent();
    assertThat(checkRead("a", "b")).get().asString().contains("sibling of its successor");
  }

  @Test
  void rejectsValueThatAcknowledgedContextReplaced() {
    sendPut("a", "first", 1, Set.of(), 0);
    acknowledgeWrite(sendPut("b", null, 0, Set.of("a"), 0), WriteOutcome.OK);
    assertThat(checkRead("b")).isEmpty();
    assertThat(checkRead("a", "b")).get().asString().contains("visible although replaced");
  }

  @Test
  void requiresHintedWriteOnlyAfterConvergence() {
    acknowledgeWrite(sendPut("a", null, 0, Set.of(), 0), WriteOutcome.HINTED);
    assertThat(checkRead()).isEmpty();
    assertThat(oracle.checkConverged(Set.of(), RequestInterval.ofInstant(nowNanos))).isPresent();
  }

  @Test
  void requiresValueBeforeExpiryAndRejectsItAfter() {
    acknowledgeWrite(sendPut("a", null, 0, Set.of(), 20), WriteOutcome.OK);
    assertThat(checkRead()).isPresent();
    nowNanos += 30 * SECOND_NANOS;
    assertThat(checkRead()).isEmpty();
    assertThat(checkRead("a")).get().asString().contains("expired");
  }

  @Test
  void rejectsDeletedValueAfterLateRetry() {
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);
    acknowledgeWrite(sendDelete(2), WriteOutcome.OK);
    nowNanos += 1_000 * SECOND_NANOS;
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);
    assertThat(checkRead()).isEmpty();
    assertThat(checkRead("a")).get().asString().contains("visible although replaced");
  }

  @Test
  void rejectsLowerSequenceWithinGracePeriodAndRequiresItAfter() {
    acknowledgeWrite(sendPut("high", "first", 9, Set.of(), 1), WriteOutcome.OK);
    nowNanos += 50 * SECOND_NANOS;
    assertThat(oracle.checkSuperseded(sendPut("a", "first", 1, Set.of(), 0))).isEmpty();
    assertThat(checkRead("a")).get().asString().contains("visible although replaced");

    nowNanos += 50 * SECOND_NANOS;
    WriteAttempt restarted = sendPut("b", "first", 2, Set.of(), 0);
    assertThat(oracle.checkSuperseded(restarted)).get().asString().contains("nothing replaces");
    acknowledgeWrite(restarted, WriteOutcome.OK);
    assertThat(checkRead()).get().asString().contains("missing: put b");
    assertThat(checkRead("b")).isEmpty();
  }

  @Test
  void allowsOnlyASingleReplicaToRefuseTheSuccessorOfAShownRestart() {
    assertThat(oracle.checkSingleRefusal(sendPut("other", "second", 1, Set.of(), 0))).isPresent();
    acknowledgeWrite(sendPut("high", "first", 9, Set.of(), 1), WriteOutcome.OK);
    nowNanos += 65 * SECOND_NANOS;
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);
    assertThat(checkRead("a")).isEmpty();

    WriteAttempt successor = sendPut("b", "first", 2, Set.of(), 0);
    assertThat(oracle.checkSuperseded(successor)).isPresent();
    assertThat(oracle.checkSingleRefusal(successor)).isEmpty();
    nowNanos += 16 * SECOND_NANOS;
    assertThat(oracle.checkSingleRefusal(sendPut("c", "first", 3, Set.of(), 0))).isPresent();
  }

  /** The limit is 9/8 of the TTL and the grace period, plus 12 s for the watermark. */
  @Test
  void rejectsSupersededOnceTheWatermarkAllowanceHasPassed() {
    acknowledgeWrite(sendPut("high", "first", 9, Set.of(), 1), WriteOutcome.OK);
    nowNanos += 80 * SECOND_NANOS;
    assertThat(oracle.checkSuperseded(sendPut("a", "first", 1, Set.of(), 0))).isEmpty();
    nowNanos += SECOND_NANOS;
    assertThat(oracle.checkSuperseded(sendPut("b", "first", 2, Set.of(), 0))).isPresent();
  }

  @Test
  void requiresLowerSequenceOnceAQuorumReadHasShownIt() {
    acknowledgeWrite(sendPut("high", "first", 9, Set.of(), 1), WriteOutcome.OK);
    nowNanos += 65 * SECOND_NANOS;
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);
    assertThat(checkRead()).isEmpty();
    assertThat(checkRead("a")).isEmpty();
    assertThat(checkRead()).get().asString().contains("missing: put a");
  }

  @Test
  void rejectsLowerSequenceAtAnyTimeAfterADelete() {
    acknowledgeWrite(sendDelete(9), WriteOutcome.OK);
    nowNanos += 1000 * SECOND_NANOS;
    assertThat(oracle.checkSuperseded(sendPut("a", "first", 1, Set.of(), 0))).isEmpty();
    assertThat(checkRead("a")).get().asString().contains("visible although replaced");
  }

  @Test
  void rejectsValueThatGotSuperseded() {
    acknowledgeWrite(sendPut("high", "first", 9, Set.of(), 1), WriteOutcome.OK);
    nowNanos += 65 * SECOND_NANOS;
    sendPut("a", "first", 1, Set.of(), 0).recordSuperseded();
    assertThat(checkRead("a")).get().asString().contains("superseded value is visible");
  }

  @Test
  void acceptsContextOfLowerSequenceUnlessItGotSuperseded() {
    acknowledgeWrite(sendPut("a", "first", 9, Set.of(), 0), WriteOutcome.OK);
    acknowledgeWrite(sendPut("b", "second", 1, Set.of(), 0), WriteOutcome.OK);
    WriteAttempt lower = sendPut("c", "first", 1, Set.of("b"), 0);
    assertThat(checkRead("a")).isEmpty();
    lower.recordSuperseded();
    assertThat(checkRead("a")).get().asString().contains("missing: put b");
  }

  @Test
  void rejectsValueThatGotSupersededByAnUnacknowledgedWrite() {
    sendPut("a", "first", 9, Set.of(), 0);
    sendPut("b", "first", 8, Set.of(), 0).recordSuperseded();
    assertThat(checkRead("b")).get().asString().contains("superseded value is visible");
  }

  @Test
  void rejectsCycleOfReplacements() {
    acknowledgeWrite(sendPut("a", "first", 9, Set.of(), 0), WriteOutcome.OK);
    acknowledgeWrite(sendPut("b", "second", 1, Set.of("a"), 0), WriteOutcome.OK);
    sendPut("c", "first", 1, Set.of("b"), 0);
    assertThat(checkRead()).get().asString().contains("missing: put b");
  }

  @Test
  void rejectsUnacknowledgedWriteAfterItsDeleteIsForgotten() {
    sendPut("a", "first", 1, Set.of(), 0);
    acknowledgeWrite(sendDelete(2), WriteOutcome.OK);
    nowNanos += 100 * SECOND_NANOS;
    assertThat(checkRead("a")).get().asString().contains("visible although replaced");
  }

  @Test
  void rejectsStoredContextOfLowerSequenceAfterAnOk() {
    WriteAttempt higher = sendPut("a", "first", 9, Set.of(), 0);
    WriteAttempt lower = sendPut("c", "first", 1, Set.of("b"), 0);
    assertThat(oracle.checkPossiblyStored(lower)).isEmpty();
    acknowledgeWrite(higher, WriteOutcome.OK);
    assertThat(oracle.checkPossiblyStored(lower)).isPresent();
  }

  @Test
  void requiresLaterSequencesOnceAQuorumReadHasShownARestart() {
    acknowledgeWrite(sendPut("high", "first", 9, Set.of(), 1), WriteOutcome.OK);
    nowNanos += 65 * SECOND_NANOS;
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);
    assertThat(checkRead("a")).isEmpty();

    WriteAttempt next = sendPut("b", "first", 2, Set.of(), 0);
    assertThat(oracle.checkSuperseded(next)).isPresent();
    acknowledgeWrite(next, WriteOutcome.OK);
    assertThat(checkRead()).get().asString().contains("missing: put b");
  }

  @Test
  void ordersWritesByEpochBeforeSequence() {
    acknowledgeWrite(sendPut("a", "first", 9, Set.of(), 0), WriteOutcome.OK);
    acknowledgeWrite(
        sendWrite(new WriteRecord("b", false, "first", 1, 1, false, Set.of(), 0)), WriteOutcome.OK);
    assertThat(checkRead("b")).isEmpty();
    assertThat(checkRead("a")).get().asString().contains("missing: put b");
  }

  @Test
  void excusesMissingValueOnlyIfWrongClocksMeasuredAnOutage() {
    acknowledgeWrite(sendPut("a", null, 0, Set.of(), 20), WriteOutcome.OK);
    RequestInterval skewedRead = RequestInterval.ofInstant(++nowNanos);
    skewedRead.recordWallError(Duration.ofSeconds(20).toNanos());
    RequestInterval slightlySkewedRead = RequestInterval.ofInstant(nowNanos);
    slightlySkewedRead.recordWallError(Duration.ofSeconds(10).toNanos());
    slightlySkewedRead.recordDowntime(nowNanos);

    assertThat(oracle.checkQuorumRead(Set.of(), slightlySkewedRead)).isPresent();
    assertThat(oracle.checkQuorumRead(Set.of(), skewedRead)).isPresent();
    skewedRead.recordDowntime(nowNanos);
    assertThat(oracle.checkQuorumRead(Set.of(), skewedRead)).isEmpty();
    assertThat(checkRead()).get().asString().contains("missing: put a");
  }

  @Test
  void excusesReplacedValueOnlyIfAnOldDiskHadItAndItsSuccessorIsForgotten() {
    sendPut("a", "first", 1, Set.of(), 0);
    acknowledgeWrite(sendPut("b", "first", 2, Set.of(), 1), WriteOutcome.OK);
    nowNanos += 30 * SECOND_NANOS;
    oracle.recordOldDisk(Set.of("a"));
    assertThat(checkRead("a")).isPresent();

    nowNanos += 35 * SECOND_NANOS;
    assertThat(checkRead("a")).isEmpty();
    acknowledgeWrite(sendDelete(3), WriteOutcome.OK);
    assertThat(checkRead("a")).isPresent();
  }

  @Test
  void excusesNoAcknowledgedValueOnAnOldDiskAndNoValueThatItLacked() {
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.HINTED);
    sendPut("b", "first", 2, Set.of(), 0);
    acknowledgeWrite(sendPut("c", "first", 3, Set.of(), 1), WriteOutcome.OK);
    nowNanos += 65 * SECOND_NANOS;
    oracle.recordOldDisk(Set.of("a"));

    assertThat(checkRead("a")).isPresent();
    assertThat(checkRead("b")).isPresent();
  }

  @Test
  void acceptsPreservedValueOnlyBelowAnEarlierWriteOfAnOldDisk() {
    acknowledgeWrite(sendPut("earlier", "first", 1, Set.of(), 0), WriteOutcome.OK);
    sendPut("orphan", "first", 9, Set.of(), 0);
    acknowledgeWrite(sendPut("later", "first", 2, Set.of(), 0), WriteOutcome.OK);
    assertThat(oracle.checkPreservedValue("later")).isPresent();

    oracle.recordOldDisk(Set.of("orphan"));

    assertThat(oracle.checkPreservedValue("earlier")).isPresent();
    assertThat(checkRead("orphan", "later")).isPresent();
    assertThat(oracle.checkPreservedValue("later")).isEmpty();
    assertThat(checkRead("orphan", "later")).isEmpty();
    assertThat(oracle.checkValueWithoutWriter("later")).isPresent();

    acknowledgeWrite(sendPut("merged", "second", 1, Set.of("orphan", "later"), 0), WriteOutcome.OK);
    assertThat(checkRead("merged")).isEmpty();
    assertThat(checkRead("merged", "later")).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"11, true, true", "9, true, false", "11, false, false"})
  void acceptsValueThatIsPreservedFromALaterOrphanOnlyIfItsStampMayBeEarlier(
      long downtimeSeconds, boolean isOrphan, boolean isAccepted) {
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);
    nowNanos += 10 * SECOND_NANOS;
    RequestInterval interval = RequestInterval.ofInstant(++nowNanos);
    interval.recordPairDowntime(downtimeSeconds * SECOND_NANOS);
    oracle.addAttempt(new WriteRecord("b", false, "first", 0, 2, false, Set.of(), 0), interval);
    if (isOrphan) {
      oracle.recordOldDisk(Set.of("b"));
    }

    assertThat(oracle.checkPreservedValue("a").isEmpty()).isEqualTo(isAccepted);
  }

  @Test
  void rejectsEarlierReadThatLackedAValueWhichRemains() {
    acknowledgeWrite(sendPut("high", "first", 9, Set.of(), 1), WriteOutcome.HINTED);
    nowNanos += 65 * SECOND_NANOS;
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);
    assertThat(checkRead()).isEmpty();

    assertThat(oracle.checkConverged(Set.of("a"), RequestInterval.ofInstant(++nowNanos)))
        .get()
        .asString()
        .contains("hid (put a");
  }

  @Test
  void explainsNoMissingValueByAWriteThatGotSuperseded() {
    acknowledgeWrite(sendPut("high", "first", 9, Set.of(), 1), WriteOutcome.OK);
    sendPut("refused", "first", 5, Set.of(), 0).recordSuperseded();
    nowNanos += 100 * SECOND_NANOS;
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);

    assertThat(checkRead()).get().asString().contains("missing: put a");
  }

  @Test
  void excusesNoValueOnAnOldDiskWhoseRetryWasAcknowledged() {
    sendPut("a", "first", 1, Set.of(), 0);
    oracle.recordOldDisk(Set.of("a"));
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.HINTED);
    acknowledgeWrite(sendPut("b", "first", 2, Set.of(), 1), WriteOutcome.OK);
    nowNanos += 65 * SECOND_NANOS;

    assertThat(checkRead("a")).get().asString().contains("visible although replaced");
  }

  /** A TTL of 10 s, the grace period and the absence timeout add up to 100 s. */
  @ParameterizedTest
  @CsvSource({"101, 101, true", "99, 200, false", "200, 99, false"})
  void excusesReplacedHintOnlyIfItsSuccessorMayBePurged(
      long overdueSeconds, long readSeconds, boolean isAccepted) {
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.HINTED);
    acknowledgeWrite(sendPut("b", "first", 2, Set.of(), 10), WriteOutcome.OK);
    oracle.recordOverdueMember(nowNanos + overdueSeconds * SECOND_NANOS);
    nowNanos += readSeconds * SECOND_NANOS;

    assertThat(checkRead("a").isEmpty()).isEqualTo(isAccepted);
  }

  /** A TTL of 10 s and the grace period add up to 70 s. */
  @ParameterizedTest
  @CsvSource({
    "71, 10, HINTED, 0, true",
    "70, 10, HINTED, 0, false",
    "0, 10, HINTED, 0, false",
    "71, 0, HINTED, 0, false",
    "71, 10, OK, 0, true",
    "70, 10, OK, 0, false",
    "71, 10, HINTED, 1, false"
  })
  void acceptsSiblingOfLaggingSuccessorOnlyWithinTheDocumentedLimit(
      long downtimeSeconds,
      long ttlSeconds,
      WriteOutcome outcome,
      long gapSeconds,
      boolean isAccepted) {
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);
    nowNanos += gapSeconds * SECOND_NANOS;
    RequestInterval interval = RequestInterval.ofInstant(++nowNanos);
    interval.recordLag(1_000 * SECOND_NANOS, Long.MAX_VALUE);
    interval.recordPairDowntime(downtimeSeconds * SECOND_NANOS);
    WriteAttempt successor =
        oracle.addAttempt(
            new WriteRecord("b", false, "first", 0, 2, false, Set.of(), ttlSeconds), interval);
    acknowledgeWrite(successor, outcome);

    assertThat(checkRead("a", "b").isEmpty()).isEqualTo(isAccepted);
  }

  private WriteAttempt sendPut(
      String value, String writer, long sequence, Set<String> context, long ttlSeconds) {
    return sendWrite(
        new WriteRecord(
            value, false, writer, 0, sequence, !context.isEmpty(), context, ttlSeconds));
  }

  private WriteAttempt sendDelete(long sequence) {
    return sendWrite(new WriteRecord("delete", true, "first", 0, sequence, false, Set.of(), 0));
  }

  private WriteAttempt sendWrite(WriteRecord write) {
    return oracle.addAttempt(write, RequestInterval.ofInstant(++nowNanos));
  }

  private static void acknowledgeWrite(WriteAttempt attempt, WriteOutcome outcome) {
    attempt.recordAcknowledgement(outcome);
  }

  private Optional<String> checkRead(String... values) {
    return oracle.checkQuorumRead(Set.of(values), RequestInterval.ofInstant(++nowNanos));
  }
}
