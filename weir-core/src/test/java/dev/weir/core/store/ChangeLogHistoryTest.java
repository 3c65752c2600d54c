package dev.weir.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A process starts with a log that ends before the resolved stamp of a cursor. */
class ChangeLogHistoryTest implements ChangeBlockStore {
  private static final long RESOLVED_MS = 100_000;
  private static final ChangePosition LOST_POSITION = new ChangePosition(1, 1, 0, 0);

  private long elapsedMs;
  private long stampMs;
  private final ChangeLog log =
      new ChangeLog(
          this,
          new ChangeLog.Recovered(List.of(new ChangeBlock(0, 1, 0, 0, 0, 50_000, 0)), 0),
          /* runId= */ 2,
          /* blockBytes= */ 2_000,
          () -> TimeUnit.MILLISECONDS.toNanos(elapsedMs));

  private void startLog(long startStampMs) {
    stampMs = startStampMs;
    log.attachStampClock(() -> stampMs);
    log.configure(Long.MAX_VALUE, partitionIndex -> true);
  }

  private void sealChange(long changeStampMs) {
    Version delete =
        Version.ofTombstone(new Dot(new Actor(true, new byte[1]), 1, 0), changeStampMs);
    log.addChange(0, Key.of("k"), KeyState.ofWrite(delete, VersionVector.EMPTY));
    log.sealBlock();
  }

  private boolean hasOtherHistory() {
    return log.hasOtherHistory(LOST_POSITION, /* isKnown= */ true, RESOLVED_MS, /* skippedMs= */ 0);
  }

  @Test
  void slowReplayAcrossTheStampIsTheSameHistory() {
    elapsedMs = 20_000;
    sealChange(RESOLVED_MS + 1);
    startLog(RESOLVED_MS + 5_000);

    assertThat(hasOtherHistory()).isFalse();
  }

  @Test
  void refillAcrossTheStampIsTheSameHistory() {
    startLog(60_000);
    elapsedMs = 500;
    stampMs = RESOLVED_MS + 5_000;
    sealChange(RESOLVED_MS + 1);

    assertThat(hasOtherHistory()).isFalse();
  }

  @Test
  void clockThatRunsThroughTheStampIsAnotherHistory() {
    startLog(60_000);
    assertThat(hasOtherHistory()).isTrue();

    elapsedMs = 100_000;
    stampMs += elapsedMs;
    assertThat(hasOtherHistory()).isTrue();
  }

  @Test
  void onlyAnUntrimmedPositionOfThisProcessShowsAMemorySnapshot() {
    startLog(60_000);
    ChangePosition end = log.getEndPosition();
    var undone = new ChangePosition(end.runId(), end.blockNumber() + 1, 0, 0);
    assertThat(log.readEntries(undone).join()).isEmpty();

    assertThat(log.hasDivergedInMemory(undone)).isTrue();
    assertThat(log.hasDivergedInMemory(LOST_POSITION)).as("an earlier process").isFalse();

    sealChange(60_001);
    sealChange(60_002);
    log.trimBlocksBefore(end.blockNumber() + 1);
    assertThat(log.hasDivergedInMemory(end)).as("a trimmed position").isFalse();
  }

  @Override
  public void appendBlock(ChangeBlock block, byte[] content) {}

  @Override
  public CompletableFuture<byte[]> readBlock(ChangeBlock block) {
    throw new UnsupportedOperationException("the tests read no block");
  }

  @Override
  public void removeBlocksBefore(long blockNumber) {}
}
