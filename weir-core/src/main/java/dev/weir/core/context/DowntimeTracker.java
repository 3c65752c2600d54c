package dev.weir.core.context;

import dev.weir.core.version.Downtime;
import org.jspecify.annotations.Nullable;

/**
 * Records the {@link Downtime}. A process that could not measure its own stop assumes an outage of
 * all nodes until it hears of one that kept running. It tells its peers of that outage only once
 * all members have reported.
 *
 * <p>Thread ownership: the event loop.
 */
final class DowntimeTracker {
  private final ClusterClock wallClock;
  private Downtime recorded;
  private boolean mayHaveStopped;

  /** The assumed outage, once a confirmed wall clock has measured it. */
  private @Nullable Downtime outage;

  DowntimeTracker(ClusterClock wallClock, StampState start) {
    this.wallClock = wallClock;
    recorded = start.downtime();
    mayHaveStopped = start.mayHaveStopped();
  }

  Downtime getRecorded() {
    return recorded;
  }

  boolean mayHaveStopped() {
    return mayHaveStopped;
  }

  /** Includes the assumed outage. */
  Downtime getDowntime(long stampMs) {
    if (!mayHaveStopped) {
      return recorded;
    }
    return recorded.merge(
        outage != null ? outage : new Downtime(Long.MAX_VALUE, computeOffsetMs(stampMs), 0));
  }

  /** {@code stampMs} has just been compared with a peer's. */
  void measureOutage(long stampMs) {
    if (mayHaveStopped && outage == null && wallClock.isConfirmed()) {
      outage = new Downtime(stampMs + SavedClock.MAX_UNSAVED_MS, computeOffsetMs(stampMs), 0);
    }
  }

  void discardMeasurement() {
    outage = null;
  }

  void adoptState(StampState peer) {
    recorded = recorded.merge(peer.downtime());
    mayHaveStopped &= peer.mayHaveStopped();
  }

  /** No member's clock is ahead, so none kept running. */
  void confirmOutage() {
    if (mayHaveStopped && outage != null) {
      recorded = recorded.merge(outage);
      mayHaveStopped = false;
    }
  }

  /** The versions stamped up to {@code stampMs} have only wall times for their expiry. */
  void recordImport(long stampMs) {
    long endMs = Math.max(stampMs + 1, recorded.endStampMs());
    recorded = recorded.merge(new Downtime(endMs, computeOffsetMs(stampMs), stampMs + 1));
  }

  private long computeOffsetMs(long stampMs) {
    return stampMs - wallClock.getMillis();
  }
}
