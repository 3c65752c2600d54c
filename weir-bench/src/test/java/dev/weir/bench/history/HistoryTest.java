package dev.weir.bench.history;

import static dev.weir.bench.findings.Violations.Type.DROPPED_SIBLING;
import static dev.weir.bench.findings.Violations.Type.INVALID_VALUE;
import static dev.weir.bench.findings.Violations.Type.OBSOLETE_VALUE;
import static dev.weir.bench.findings.Violations.Type.STALE_READ;
import static dev.weir.bench.findings.Violations.Type.UNJUSTIFIED_SUPERSEDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.bench.findings.Violations;
import dev.weir.bench.payload.RandomPayload;
import dev.weir.bench.store.DataOperations;
import dev.weir.bench.store.DataOperations.ReadResult;
import dev.weir.bench.store.DataOperations.Sibling;
import dev.weir.bench.store.DataOperations.Write;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Scripted histories on one vehicle's keys, each with a right and a wrong answer. */
class HistoryTest {
  private static final int TTL_SECONDS = 60;
  private static final String UNAVAILABLE = "UNAVAILABLE";

  private final History history = createHistory();
  private long nowMs;

  @Test
  void quorumReadMustSeeOkWriteOrSuccessor() {
    Write first = sendReport(KeyKind.LATEST, DataOperations.OK);
    Write second = sendReport(KeyKind.LATEST, DataOperations.OK);
    Write unknown = sendReport(KeyKind.LATEST, UNAVAILABLE);
    assertThat(checkRead(second, second)).isEmpty();
    assertThat(checkRead(second, unknown)).isEmpty();
    assertThat(checkRead(second, first)).containsExactly(STALE_READ);
    assertThat(checkRead(second)).containsExactly(STALE_READ);
    assertThat(checkRead(second, second, first)).containsExactly(OBSOLETE_VALUE);
  }

  @Test
  void readNeedNotSeeWriteAnsweredAfterItsStart() {
    Write write = history.sendReport(history.log.append(KeyKind.LATEST, 0, nowMs), nowMs);
    History.Read read = beginRead(write);
    history.recordWriteReply(write.sequence(), DataOperations.OK, nowMs);
    assertThat(history.checkQuorumRead(read, List.of(), STALE_READ, nowMs)).isTrue();
  }

  @Test
  void hintedWriteIsRequiredOnlyBySweeps() {
    Write hinted = sendReport(KeyKind.LATEST, DataOperations.HINTED);
    assertThat(checkRead(hinted)).isEmpty();
    assertThat(history.findDiscrepancy(beginRead(hinted), List.of(), true, nowMs))
        .isEqualTo(new Discrepancy(Discrepancy.Type.MISSING, hinted.sequence()));
  }

  @Test
  void rejectsValuesThatWereNotWrittenToTheKey() {
    Write write = sendReport(KeyKind.LATEST, DataOperations.OK);
    Write otherKey = sendReport(KeyKind.HISTORY, DataOperations.OK);
    long unsentIndex = history.log.append(KeyKind.LATEST, 0, nowMs);
    byte[] corrupted = write.value().clone();
    corrupted[corrupted.length - 1] ^= 1;
    for (Sibling sibling :
        List.of(
            toSibling(otherKey),
            new Sibling(corrupted, write.writer(), write.sequence()),
            new Sibling(new byte[0], write.writer(), write.sequence()),
            new Sibling(write.value(), "other", write.sequence()),
            new Sibling(write.value(), write.writer(), write.sequence() + 1),
            createSibling(write, unsentIndex),
            createSibling(write, 1_000_000))) {
      assertThat(checkSiblings(write, List.of(sibling))).containsExactly(INVALID_VALUE);
    }
  }

  @Test
  void supersededNeedsLaterSequenceThatWasSent() {
    long earlierIndex = history.log.append(KeyKind.LATEST, 0, nowMs);
    sendReport(KeyKind.LATEST, UNAVAILABLE);
    history.sendReport(earlierIndex, nowMs);
    history.recordWriteReply(earlierIndex, DataOperations.SUPERSEDED, nowMs);
    assertThat(takeViolations()).isEmpty();

    long newestSentIndex = history.log.append(KeyKind.LATEST, 0, nowMs);
    history.log.append(KeyKind.LATEST, 0, nowMs);
    history.sendReport(newestSentIndex, nowMs);
    history.recordWriteReply(newestSentIndex, DataOperations.SUPERSEDED, nowMs);
    assertThat(takeViolations()).containsExactly(UNJUSTIFIED_SUPERSEDED);
  }

  @Test
  void laterContextMaySupersedeDeleteButNotValueThatItsReadLacked() {
    Write delete = history.sendSharedWrite(0, "cab", null, true, nowMs);
    Write value = history.sendSharedWrite(0, "trailer", null, false, nowMs);
    history.recordWriteReply(delete.sequence(), DataOperations.SUPERSEDED, nowMs);
    assertThat(takeViolations()).containsExactly(UNJUSTIFIED_SUPERSEDED);

    sendShared("dispatcher", false, DataOperations.OK);
    history.recordWriteReply(delete.sequence(), DataOperations.SUPERSEDED, nowMs);
    assertThat(takeViolations()).isEmpty();
    history.recordWriteReply(value.sequence(), DataOperations.SUPERSEDED, nowMs);
    assertThat(takeViolations()).containsExactly(UNJUSTIFIED_SUPERSEDED);
  }

  @Test
  void historyKeyIsRequiredBeforeExpiryAndForbiddenAfter() {
    Write write = sendReport(KeyKind.HISTORY, DataOperations.OK);
    nowMs = TTL_SECONDS * 1000 - History.CLOCK_TOLERANCE_MS - 1;
    assertThat(checkRead(write)).containsExactly(STALE_READ);
    nowMs = TTL_SECONDS * 1000;
    assertThat(checkRead(write)).isEmpty();
    assertThat(checkRead(write, write)).isEmpty();
    nowMs += History.CLOCK_TOLERANCE_MS + 101;
    assertThat(checkRead(write)).isEmpty();
    assertThat(checkRead(write, write)).containsExactly(OBSOLETE_VALUE);
  }

  @Test
  void concurrentWritesMustStaySiblings() {
    Write cab = sendShared("cab", false, DataOperations.OK);
    Write trailer = sendShared("trailer", false, DataOperations.OK);
    assertThat(checkRead(cab, cab, trailer)).isEmpty();
    assertThat(checkRead(cab, trailer)).contains(DROPPED_SIBLING);
    assertThat(checkRead(cab, cab, trailer, trailer)).containsExactly(INVALID_VALUE);
  }

  @Test
  void contextCoversOnlyWhatItsReadSaw() {
    Write seen = sendShared("cab", false, DataOperations.OK);
    Write unseen = sendShared("trailer", false, DataOperations.OK);
    Write merged = sendShared(null, false, DataOperations.OK, seen);
    assertThat(checkRead(seen, merged, unseen)).isEmpty();
    assertThat(checkRead(seen, merged)).contains(DROPPED_SIBLING);
    assertThat(checkRead(seen, merged, unseen, seen)).containsExactly(OBSOLETE_VALUE);
  }

  @Test
  void failedWriteExplainsAbsenceOnlyIfItOrItsSuccessorIsVisible() {
    Write original = sendShared("cab", false, DataOperations.OK);
    Write failed = sendShared(null, false, UNAVAILABLE, original);
    Write successor = sendShared(null, false, UNAVAILABLE, failed);
    assertThat(checkRead(original, original)).isEmpty();
    assertThat(checkRead(original, failed)).isEmpty();
    assertThat(checkRead(original, successor)).isEmpty();
    assertThat(checkRead(original)).contains(DROPPED_SIBLING);
    assertThat(checkRead(original, original, failed)).containsExactly(OBSOLETE_VALUE);
  }

  @Test
  void prunedWriteStillExplainsWhatItCovered() {
    Write original = sendShared("cab", false, DataOperations.OK);
    Write failed = sendShared(null, false, UNAVAILABLE, original);
    Write successor = sendShared(null, false, DataOperations.OK, failed);
    assertThat(checkRead(original, successor)).isEmpty();
  }

  @Test
  void deletedValueMayRemainOnlyWhileTheDeleteIsUnconfirmed() {
    Write value = sendShared("cab", false, DataOperations.OK);
    sendShared(null, true, UNAVAILABLE, value);
    assertThat(checkRead(value)).isEmpty();
    assertThat(checkRead(value, value)).isEmpty();
    sendShared("cab", true, DataOperations.OK);
    assertThat(checkRead(value, value)).containsExactly(OBSOLETE_VALUE);
  }

  @Test
  void contextOfHintedWriteAppliesEvenIfItsValueIsSuperseded() {
    Write seen = sendShared("trailer", false, DataOperations.OK);
    sendShared("cab", false, DataOperations.HINTED, seen);
    Write successor = sendShared("cab", false, DataOperations.HINTED);
    assertThat(history.findDiscrepancy(beginRead(seen), toSiblings(successor, seen), true, nowMs))
        .isEqualTo(new Discrepancy(Discrepancy.Type.OBSOLETE, seen.sequence()));
  }

  private static History createHistory() {
    return new History(
        TTL_SECONDS,
        new KeySpace("test", new int[] {0, 1}, new RandomPayload(1024)),
        new WriteLog(0));
  }

  private Write sendReport(KeyKind kind, String code) {
    Write write = history.sendReport(history.log.append(kind, 0, nowMs), nowMs);
    history.recordWriteReply(write.sequence(), code, nowMs);
    return write;
  }

  private Write sendShared(String writer, boolean delete, String code, Write... seenWrites) {
    ReadResult basis = new ReadResult(DataOperations.OK, "context", toSiblings(seenWrites));
    Write write = history.sendSharedWrite(0, writer, basis, delete, nowMs);
    history.recordWriteReply(write.sequence(), code, nowMs);
    return write;
  }

  private History.Read beginRead(Write target) {
    return history.beginRead(history.log.getKind(target.sequence()), 0, target.sequence(), nowMs);
  }

  /** Checks a quorum read of the key of {@code target} that returns {@code visibleWrites}. */
  private Set<Violations.Type> checkRead(Write target, Write... visibleWrites) {
    return checkSiblings(target, toSiblings(visibleWrites));
  }

  private Set<Violations.Type> checkSiblings(Write target, List<Sibling> siblings) {
    History.Read read = beginRead(target);
    history.checkQuorumRead(read, siblings, STALE_READ, nowMs);
    history.endRead(read);
    return takeViolations();
  }

  private Set<Violations.Type> takeViolations() {
    Set<Violations.Type> types = Set.copyOf(history.results.violations.getCounts().keySet());
    history.results.violations.getCounts().clear();
    return types;
  }

  private Sibling createSibling(Write target, long writeIndex) {
    return new Sibling(
        history.keySpace.createValue(
            history.log.getVehicleIndex(target.sequence()), target.key(), writeIndex),
        target.writer(),
        writeIndex);
  }

  private static List<Sibling> toSiblings(Write... writes) {
    return Stream.of(writes).map(HistoryTest::toSibling).toList();
  }

  private static Sibling toSibling(Write write) {
    return new Sibling(write.value(), write.writer(), write.sequence());
  }
}
