package dev.weir.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.check.ClockBounds;
import dev.weir.sim.check.KeyOracle;
import dev.weir.sim.check.KeyOracle.DiskContent;
import dev.weir.sim.check.Relaxation;
import dev.weir.sim.check.RequestInterval;
import dev.weir.sim.check.WriteAttempt;
import dev.weir.sim.check.WriteRecord;
import dev.weir.sim.check.WriteRecord.ContextRead;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test plants a wrong answer beside the nearest right one. The grace period is 60 s. */
class KeyOracleTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final Set<Relaxation> relaxations = EnumSet.noneOf(Relaxation.class);
  private final KeyOracle oracle =
      new KeyOracle(Duration.ofSeconds(60), Duration.ofSeconds(30), relaxations::add);

  /** The faults that the following requests meet. */
  private ClockBounds clocks = ClockBounds.EXACT;

  private long healthySinceNanos;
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
    assertThat(oracle.checkConverged(Set.of(), createInstant())).isPresent();
  }

  @Test
  void requiresEveryOkWriteInABackupOrACaughtUpConsumer() {
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);
    acknowledgeWrite(sendPut("b", "second", 1, Set.of(), 0), WriteOutcome.HINTED);
    assertThat(oracle.checkDelivered(Set.of("a"), createInstant())).isEmpty();
    assertThat(oracle.checkDelivered(Set.of("b"), createInstant()))
        .get()
        .asString()
        .contains("missing: put a");
  }

  @Test
  void rejectsDeletedValueAfterLateRetry() {
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);
    acknowledgeWrite(sendDelete(2), WriteOutcome.OK);
    advanceSeconds(1_000);
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.HINTED);
    assertThat(checkRead()).isEmpty();
    assertThat(checkRead("a")).get().asString().contains("visible although replaced");
  }

  @Test
  void rejectsLowerSequenceWithinGracePeriodAndRequiresItAfter() {
    acknowledgeWrite(sendPut("high", "first", 9, Set.of(), 1), WriteOutcome.OK);
    advanceSeconds(50);
    assertThat(oracle.checkSuperseded(sendPut("a", "first", 1, Set.of(), 0))).isEmpty();
    assertThat(checkRead("a")).get().asString().contains("visible although replaced");

    advanceSeconds(50);
    WriteAttempt restarted = sendPut("b", "first", 2, Set.of(), 0);
    assertThat(oracle.checkSuperseded(restarted)).get().asString().contains("nothing replaces");
    acknowledgeWrite(restarted, WriteOutcome.OK);
    assertThat(checkRead()).get().asString().contains("missing: put b");
    assertThat(checkRead("b")).isEmpty();
  }

  @Test
  void requiresLowerSequenceThatGotOkAtTheEndOfAPeriod() {
    acknowledgeWrite(sendPut("high", "first", 9, Set.of(), 1), WriteOutcome.OK);
    advanceSeconds(65);
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);
    assertThat(checkRead()).get().asString().contains("missing: put a");
    assertThat(checkRead("a")).isEmpty();
  }

  @Test
  void requiresHintedLowerSequenceOnceAQuorumReadHasShownIt() {
    acknowledgeWrite(sendPut("high", "first", 9, Set.of(), 1), WriteOutcome.OK);
    advanceSeconds(65);
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.HINTED);
    assertThat(oracle.checkConverged(Set.of(), createInstant())).isEmpty();
    assertThat(checkRead("a")).isEmpty();
    assertThat(oracle.checkConverged(Set.of(), createInstant())).isPresent();
  }

  @Test
  void rejectsLowerSequenceAtAnyTimeAfterADelete() {
    acknowledgeWrite(sendDelete(9), WriteOutcome.OK);
    advanceSeconds(1000);
    assertThat(oracle.checkSuperseded(sendPut("a", "first", 1, Set.of(), 0))).isEmpty();
    assertThat(checkRead("a")).get().asString().contains("visible although replaced");
  }

  @Test
  void rejectsValueThatGotSuperseded() {
    acknowledgeWrite(sendPut("high", "first", 9, Set.of(), 1), WriteOutcome.OK);
    advanceSeconds(65);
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
    advanceSeconds(100);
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
  void ordersWritesByEpochBeforeSequence() {
    acknowledgeWrite(sendPut("a", "first", 9, Set.of(), 0), WriteOutcome.OK);
    acknowledgeWrite(
        sendWrite(new WriteRecord("b", false, "first", 1, 1, null, 0)), WriteOutcome.OK);
    assertThat(checkRead("b")).isEmpty();
    assertThat(checkRead("a")).get().asString().contains("missing: put b");
  }

  @Test
  void excusesReplacedValueOnlyIfAnOldDiskHadItAndItsSuccessorIsForgotten() {
    sendPut("a", "first", 1, Set.of(), 0);
    acknowledgeWrite(sendPut("b", "first", 2, Set.of(), 1), WriteOutcome.OK);
    advanceSeconds(30);
    oracle.recordOldDisk(Set.of("a"));
    assertThat(checkRead("a")).isPresent();

    advanceSeconds(35);
    assertThat(checkRead("a")).isEmpty();
    assertThat(relaxations).containsExactly(Relaxation.OLD_DIRECTORY);
    acknowledgeWrite(sendDelete(3), WriteOutcome.OK);
    assertThat(checkRead("a")).isPresent();
  }

  @Test
  void excusesNoAcknowledgedValueOnAnOldDiskAndNoValueThatItLacked() {
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.HINTED);
    sendPut("b", "first", 2, Set.of(), 0);
    acknowledgeWrite(sendPut("c", "first", 3, Set.of(), 1), WriteOutcome.OK);
    advanceSeconds(65);
    oracle.recordOldDisk(Set.of("a"));

    assertThat(checkRead("a")).isPresent();
    assertThat(checkRead("b")).isPresent();
  }

  @Test
  void rejectsEarlierReadThatLackedAValueWhichRemains() {
    acknowledgeWrite(sendPut("high", "first", 9, Set.of(), 1), WriteOutcome.HINTED);
    advanceSeconds(65);
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);
    assertThat(checkRead()).isEmpty();

    assertThat(oracle.checkConverged(Set.of("a"), createInstant()))
        .get()
        .asString()
        .contains("hid (put a");
  }

  @Test
  void excusesNoValueOnAnOldDiskWhoseRetryWasAcknowledged() {
    sendPut("a", "first", 1, Set.of(), 0);
    oracle.recordOldDisk(Set.of("a"));
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.HINTED);
    acknowledgeWrite(sendPut("b", "first", 2, Set.of(), 1), WriteOutcome.OK);
    advanceSeconds(65);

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
    advanceSeconds(readSeconds);

    assertThat(checkRead("a").isEmpty()).isEqualTo(isAccepted);
    assertThat(relaxations.contains(Relaxation.PURGE)).isEqualTo(isAccepted);
  }

  @Test
  void rejectsValueWithoutItsWriter() {
    sendPut("a", "first", 1, Set.of(), 0);
    sendPut("b", null, 0, Set.of(), 0);
    assertThat(oracle.checkValueWithoutWriter("a")).isPresent();
    assertThat(oracle.checkValueWithoutWriter("b")).isEmpty();
  }

  /** A period of 61 s is rounded up by a sixteenth and 5 s, and the tolerance is 1 s. */
  @Test
  void rejectsSupersededOnceThePeriodHasEndedEvenDuringAnOutage() {
    healthySinceNanos = Long.MAX_VALUE;
    acknowledgeWrite(sendPut("high", "first", 9, Set.of(), 1), WriteOutcome.OK);
    advanceSeconds(70);
    assertThat(oracle.checkSuperseded(sendPut("a", "first", 1, Set.of(), 0))).isEmpty();
    advanceSeconds(1);
    assertThat(oracle.checkSuperseded(sendPut("b", "first", 2, Set.of(), 0))).isPresent();
    assertThat(oracle.checkSuperseded(sendPut("c", "second", 1, Set.of(), 0))).isPresent();
  }

  @Test
  void requiresLaterSequencesOnceAQuorumReadHasShownARestart() {
    acknowledgeWrite(sendPut("high", "first", 9, Set.of(), 1), WriteOutcome.OK);
    advanceSeconds(63);
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);
    assertThat(checkRead("a")).isEmpty();

    advanceSeconds(6);
    WriteAttempt next = sendPut("b", "first", 2, Set.of(), 0);
    assertThat(oracle.checkSuperseded(next)).isPresent();
    acknowledgeWrite(next, WriteOutcome.OK);
    assertThat(checkRead()).get().asString().contains("missing: put b");
  }

  @ParameterizedTest
  @CsvSource({"0, true", "100, true", "10, false"})
  void acceptsRemovalByAnUnacknowledgedHigherSequenceOnlyWithinItsPeriod(
      long ttlSeconds, boolean isAccepted) {
    sendPut("high", "first", 9, Set.of(), ttlSeconds);
    advanceSeconds(110);
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);
    assertThat(checkRead("a")).isEmpty();
    assertThat(relaxations).isEmpty();

    assertThat((ttlSeconds == 0 ? checkRead("high") : checkRead()).isEmpty()).isEqualTo(isAccepted);
    assertThat(relaxations.contains(Relaxation.UNACKNOWLEDGED_HIGHER_SEQUENCE))
        .isEqualTo(isAccepted);
  }

  @Test
  void explainsNoMissingValueByAWriteWithAContextThatGotSuperseded() {
    sendPut("seen", "second", 1, Set.of(), 0);
    acknowledgeWrite(sendPut("high", "first", 9, Set.of(), 1), WriteOutcome.OK);
    sendPut("refused", "first", 5, Set.of("seen"), 90).recordSuperseded();
    advanceSeconds(100);
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);

    assertThat(checkRead()).get().asString().contains("missing: put a");
  }

  @Test
  void explainsNoMissingValueByAnUnexpiredWriteThatNoReadShows() {
    acknowledgeWrite(sendPut("high", "first", 9, Set.of(), 1), WriteOutcome.OK);
    sendPut("unknown", "first", 10, Set.of(), 0);
    advanceSeconds(100);
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);

    assertThat(checkRead()).get().asString().contains("missing: put a");
  }

  @ParameterizedTest
  @CsvSource({"18, true, false", "19, true, true", "20, true, true", "21, false, true"})
  void requiresValueForItsTtlWithAToleranceOfOneSecond(
      long ageSeconds, boolean mayBeShown, boolean mayBeHidden) {
    acknowledgeWrite(sendPut("a", null, 0, Set.of(), 20), WriteOutcome.OK);
    advanceSeconds(ageSeconds);
    assertThat(checkRead("a").isEmpty()).isEqualTo(mayBeShown);
    assertThat(checkRead().isEmpty()).isEqualTo(mayBeHidden);
    assertThat(relaxations).isEmpty();
  }

  @Test
  void requiresTheWholeTtlOfAnAcknowledgedRetry() {
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 20), WriteOutcome.OK);
    advanceSeconds(15);
    WriteAttempt retry = sendPut("a", "first", 1, Set.of(), 20);
    assertThat(oracle.checkSuperseded(retry)).isPresent();
    acknowledgeWrite(retry, WriteOutcome.OK);
    advanceSeconds(10);

    assertThat(checkRead()).get().asString().contains("missing: put a");
    assertThat(checkDisks(Set.of("a"), Set.of())).isPresent();
    assertThat(checkRead("a")).isEmpty();
    assertThat(relaxations).containsExactly(Relaxation.RETRY_EXTENDS_TTL);
    advanceSeconds(11);
    assertThat(checkRead("a")).get().asString().contains("expired");
  }

  @ParameterizedTest
  @CsvSource({"30, 5", "5, 30", "0, 5", "5, 0"})
  void requiresTheLongerTtlOfTwoAttempts(long firstTtlSeconds, long retryTtlSeconds) {
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), firstTtlSeconds), WriteOutcome.OK);
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), retryTtlSeconds), WriteOutcome.OK);
    advanceSeconds(20);
    assertThat(checkRead()).get().asString().contains("missing: put a");
    assertThat(checkRead("a")).isEmpty();
    advanceSeconds(20);
    assertThat(checkRead("a").isEmpty()).isEqualTo(firstTtlSeconds == 0 || retryTtlSeconds == 0);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true"})
  void rejectsLateRetryOfAReplacedValueOnceReplicasHaveSynced(
      boolean isHealthy, boolean mayBeShown) {
    healthySinceNanos = isHealthy ? 0 : Long.MAX_VALUE;
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);
    acknowledgeWrite(sendPut("b", "first", 2, Set.of(), 1), WriteOutcome.OK);
    advanceSeconds(100);
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);

    assertThat(checkRead()).isEmpty();
    assertThat(checkRead("a").isEmpty()).isEqualTo(mayBeShown);
    assertThat(oracle.checkConverged(Set.of("a"), createInstant())).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"50, false, true", "100, true, false"})
  void letsAContextCoverRetriesOnlyForThePeriodOfTheValueThatItSaw(
      long delaySeconds, boolean mayBeShown, boolean mayBeHidden) {
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 10), WriteOutcome.OK);
    acknowledgeWrite(sendPut("b", null, 0, Set.of("a"), 0), WriteOutcome.OK);
    advanceSeconds(delaySeconds);
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 10), WriteOutcome.OK);

    assertThat(checkRead("b").isEmpty()).isEqualTo(mayBeHidden);
    assertThat(checkRead("a", "b").isEmpty()).isEqualTo(mayBeShown);
  }

  /** A TTL of 10 s and the grace period add up to 70 s, and the tolerance is 1 s. */
  @ParameterizedTest
  @CsvSource({
    "70, 70, 10, 0, true",
    "69, 69, 10, 0, false",
    "70, 0, 10, 0, false",
    "70, 70, 0, 0, false",
    "70, 70, 10, 1, false"
  })
  void acceptsSiblingOfASuccessorOnlyIfTwoNodesLaggedBeyondItsPeriod(
      long lagSeconds, long pairLagSeconds, long ttlSeconds, long gapSeconds, boolean isAccepted) {
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);
    advanceSeconds(gapSeconds);
    clocks =
        new ClockBounds(
            lagSeconds * SECOND_NANOS, pairLagSeconds * SECOND_NANOS, 0, 0, 0, 0, 0, 0, 0, true);
    acknowledgeWrite(sendPut("b", "first", 2, Set.of(), ttlSeconds), WriteOutcome.OK);

    assertThat(checkRead("a", "b").isEmpty()).isEqualTo(isAccepted);
    assertThat(relaxations.contains(Relaxation.CLOCK_LAG)).isEqualTo(isAccepted);
  }

  @ParameterizedTest
  @CsvSource({"50, false, true", "40, false, false", "50, true, false"})
  void acceptsAShortPeriodOnlyIfTheClockJumpedWithinIt(
      long jumpSeconds, boolean precedesWrite, boolean isAccepted) {
    long jumpNanos = jumpSeconds * SECOND_NANOS;
    var afterJump = new ClockBounds(0, 0, 0, 0, jumpNanos, jumpNanos, 0, 0, 0, true);
    clocks = precedesWrite ? afterJump : ClockBounds.EXACT;
    acknowledgeWrite(sendPut("high", "first", 9, Set.of(), 10), WriteOutcome.OK);
    advanceSeconds(25);
    clocks = afterJump;
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 0), WriteOutcome.OK);

    assertThat(checkRead("a").isEmpty()).isEqualTo(isAccepted);
    assertThat(relaxations.contains(Relaxation.CLOCK_JUMP)).isEqualTo(isAccepted);
  }

  @ParameterizedTest
  @CsvSource({"20, 20, true", "20, 10, false", "10, 20, false", "0, 1000, false"})
  void acceptsEarlyHidingOnlyIfBothClocksAreFastAtTheRead(
      long jumpSeconds, long fastWallSeconds, boolean isAccepted) {
    acknowledgeWrite(sendPut("a", null, 0, Set.of(), 20), WriteOutcome.OK);
    clocks =
        new ClockBounds(
            0, 0, 0, 0, jumpSeconds * SECOND_NANOS, 0, 0, 0, fastWallSeconds * SECOND_NANOS, true);

    assertThat(checkRead().isEmpty()).isEqualTo(isAccepted);
    assertThat(relaxations.contains(Relaxation.FAST_CLOCKS_AT_READ)).isEqualTo(isAccepted);
    assertThat(checkDisks(Set.of("a"), Set.of())).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"20, 20, true", "0, 20, false", "20, 10, false"})
  void acceptsEarlyHidingOnlyIfBothClocksWereSlowUndetectedAtTheWrite(
      long undetectedSeconds, long slowWallSeconds, boolean isAccepted) {
    long lagNanos = 20 * SECOND_NANOS;
    long undetectedNanos = undetectedSeconds * SECOND_NANOS;
    clocks =
        new ClockBounds(
            lagNanos,
            lagNanos,
            undetectedNanos,
            0,
            0,
            0,
            0,
            slowWallSeconds * SECOND_NANOS,
            0,
            true);
    acknowledgeWrite(sendPut("a", null, 0, Set.of(), 20), WriteOutcome.OK);
    clocks = ClockBounds.EXACT;

    assertThat(checkRead().isEmpty()).isEqualTo(isAccepted);
    assertThat(relaxations.contains(Relaxation.SLOW_CLOCKS_AT_WRITE)).isEqualTo(isAccepted);
  }

  @ParameterizedTest
  @CsvSource({"true, 10, true", "true, 5, false", "false, 10, false"})
  void acceptsLateExpiryOfAnUnconfirmedValueOnlyByLaterDowntime(
      boolean isUnconfirmed, long downtimeSeconds, boolean isAccepted) {
    healthySinceNanos = Long.MAX_VALUE;
    clocks = new ClockBounds(0, 0, 0, 0, 0, 0, 0, 0, 0, isUnconfirmed);
    acknowledgeWrite(sendPut("a", null, 0, Set.of(), 20), WriteOutcome.OK);
    advanceSeconds(30);
    clocks = new ClockBounds(0, 0, 0, 0, 0, 0, downtimeSeconds * SECOND_NANOS, 0, 0, false);

    assertThat(checkRead("a").isEmpty()).isEqualTo(isAccepted);
    assertThat(relaxations.contains(Relaxation.EXPIRY_BY_MEASURED_AGE)).isEqualTo(isAccepted);
  }

  @Test
  void rejectsExpiredValueUnderAnyWallClockOnceAHealthyClusterHasMeasuredItsTtl() {
    clocks = new ClockBounds(0, 0, 0, 0, 0, 0, 0, 1_000 * SECOND_NANOS, 0, true);
    acknowledgeWrite(sendPut("a", null, 0, Set.of(), 20), WriteOutcome.HINTED);
    advanceSeconds(31);
    assertThat(checkRead("a")).isEmpty();
    advanceSeconds(1);
    assertThat(checkRead("a")).get().asString().contains("expired");
  }

  @Test
  void requiresTwoDurableCopiesUntilTheTtlHasPassed() {
    acknowledgeWrite(sendPut("a", "first", 1, Set.of(), 20), WriteOutcome.HINTED);
    sendPut("b", "first", 2, Set.of(), 0);
    advanceSeconds(19);
    assertThat(checkDisks(Set.of("a"), Set.of("b"))).isEmpty();
    assertThat(checkDisks(Set.of("a"), Set.of())).get().asString().contains("fewer than two disks");
    advanceSeconds(1);
    assertThat(checkDisks(Set.of(), Set.of())).isEmpty();
  }

  private void advanceSeconds(long seconds) {
    nowNanos += seconds * SECOND_NANOS;
  }

  private RequestInterval createInstant() {
    var interval = new RequestInterval(++nowNanos, healthySinceNanos, 0, clocks);
    interval.recordEnd(nowNanos);
    return interval;
  }

  private Optional<String> checkDisks(Set<String> first, Set<String> second) {
    return oracle.checkDurability(
        List.of(new DiskContent("first", first, -1), new DiskContent("second", second, -1)),
        nowNanos);
  }

  private WriteAttempt sendPut(
      String value, String writer, long sequence, Set<String> context, long ttlSeconds) {
    return sendWrite(
        new WriteRecord(
            value,
            false,
            writer,
            0,
            sequence,
            context.isEmpty() ? null : new ContextRead(context, nowNanos),
            ttlSeconds));
  }

  private WriteAttempt sendDelete(long sequence) {
    return sendWrite(new WriteRecord("delete", true, "first", 0, sequence, null, 0));
  }

  private WriteAttempt sendWrite(WriteRecord write) {
    return oracle.addAttempt(write, createInstant());
  }

  private static void acknowledgeWrite(WriteAttempt attempt, WriteOutcome outcome) {
    attempt.recordAcknowledgement(outcome);
  }

  private Optional<String> checkRead(String... values) {
    return oracle.checkQuorumRead(Set.of(values), createInstant());
  }
}
