package dev.weir.sim.check;

import dev.weir.protocol.WriteOutcome;
import org.jspecify.annotations.Nullable;

/** One send of a write. Unless it is acknowledged, it may take effect at any time or never. */
public final class WriteAttempt {
  final WriteRecord write;
  final RequestInterval interval;
  @Nullable WriteOutcome outcome;
  boolean isSuperseded;

  /** It names the key in {@code LATEST}, so it gets {@code OK} behind a higher sequence too. */
  boolean isForLatestKey;

  /** A disk with its value returned to service while this attempt was unacknowledged. */
  boolean wasOnOldDisk;

  /** The start of the latest restore of its value, or -1. */
  long restoreNanos = -1;

  /** A member was overdue after its start. */
  boolean precedesPurge;

  WriteAttempt(WriteRecord write, RequestInterval interval) {
    this.write = write;
    this.interval = interval;
  }

  public void recordAcknowledgement(WriteOutcome newOutcome) {
    outcome = newOutcome;
  }

  public void recordSuperseded() {
    isSuperseded = true;
  }

  public boolean isOkBefore(long nanos) {
    return outcome == WriteOutcome.OK && interval.endNanos < nanos;
  }

  boolean isAcknowledged() {
    return outcome != null;
  }

  @Override
  public String toString() {
    return write + " " + interval + (outcome == null ? "" : " " + outcome);
  }
}
