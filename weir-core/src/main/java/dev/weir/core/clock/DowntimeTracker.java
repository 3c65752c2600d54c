package dev.weir.core.clock;

import dev.weir.core.version.Downtime;
import dev.weir.core.version.OffsetHistory;
import dev.weir.core.version.RestorePeriod;

/**
 * Records the {@link Downtime}. A process that could not measure its own stop assumes an outage of
 * all nodes until it hears of one that kept running. The outage is recorded once all members have
 * reported. Until then its first measurement is saved and shared, so that no later start measures
 * it again by other wall clocks.
 *
 * <p>Invariant: the outage covers every stamp that a rebooted node held at its start, in whatever
 * order the nodes stop and start.
 *
 * <p>Thread ownership: the event loop.
 */
final class DowntimeTracker {
  private final ClusterWallClock wallClock;
  private Downtime recorded;
  private OffsetHistory offsets;
  private boolean mayHaveStopped;

  /** Whether frames from before a kernel suspension may still arrive. */
  private boolean isAwaitingSample;

  /** The stamp and offset at which a confirmed wall clock first measured the assumed outage. */
  private Downtime outage;

  /** The versions from before the assumed outage have lower stamps. */
  private long outageEndStampMs;

  private RestorePeriod restores;

  DowntimeTracker(ClusterWallClock wallClock, StampState start, SavedClock saved) {
    this.wallClock = wallClock;
    recorded = start.downtime();
    offsets = saved.offsets().addDowntime(recorded);
    mayHaveStopped = start.mayHaveStopped();
    outage = start.extension().assumedOutage();
    outageEndStampMs = start.extension().outageEndStampMs();
    restores = start.extension().restores();
    if (!isOutageMeasured()) {
      recordEarlierMeasurement(saved.assumedOutage());
    }
  }

  /**
   * A further stop replaces {@code measurement}, which still dates the writes since it. If a member
   * had kept running, the entry only makes them expire later after a downtime.
   */
  private void recordEarlierMeasurement(Downtime measurement) {
    if (measurement.endStampMs() != 0) {
      offsets = offsets.addDowntime(measurement);
    }
  }

  Downtime getRecorded() {
    return recorded;
  }

  OffsetHistory getOffsets() {
    return offsets;
  }

  void adoptOffsets(OffsetHistory peerOffsets) {
    offsets = offsets.merge(peerOffsets);
  }

  private void recordDowntime(Downtime downtime) {
    Downtime merged = recorded.merge(downtime);
    if (!merged.equals(recorded)) {
      recorded = merged;
      offsets = offsets.addDowntime(merged);
    }
  }

  /** The kernel was suspended just before {@code stampMs}, which counts as a reboot does. */
  void recordSuspension(long stampMs) {
    recordEarlierMeasurement(getAssumedOutage());
    mayHaveStopped = true;
    isAwaitingSample = true;
    outage = Downtime.NONE;
    outageEndStampMs = Math.max(outageEndStampMs, stampMs + 1);
  }

  boolean mayHaveStopped() {
    return mayHaveStopped;
  }

  Downtime getAssumedOutage() {
    return mayHaveStopped ? outage : Downtime.NONE;
  }

  long getOutageEndStampMs() {
    return mayHaveStopped ? outageEndStampMs : 0;
  }

  RestorePeriod getRestores() {
    return restores;
  }

  private boolean isOutageMeasured() {
    return outage.endStampMs() != 0;
  }

  /** Includes the assumed outage. */
  Downtime getDowntime(long stampMs) {
    if (!mayHaveStopped) {
      return recorded;
    }
    return isOutageMeasured() ? addMeasuredOutage() : assumeOutage(stampMs);
  }

  private Downtime addMeasuredOutage() {
    return recorded.merge(
        new Downtime(Math.max(outageEndStampMs, recorded.endStampMs()), outage.offsetMs(), 0));
  }

  /** Returns a downtime that makes up the whole difference from wall time. */
  Downtime assumeOutage(long stampMs) {
    return recorded.merge(new Downtime(Long.MAX_VALUE, computeOffsetMs(stampMs), 0));
  }

  /** {@code stampMs} has just been compared with the clock of {@code peer}. */
  void recordSample(StampState peer, long stampMs) {
    isAwaitingSample = false;
    mayHaveStopped &= peer.mayHaveStopped();
    // Peer protocol 4 does not say at which stamp a node started.
    if (peer.mayHaveStopped() && peer.extension().outageEndStampMs() == 0) {
      outageEndStampMs = Math.max(outageEndStampMs, peer.stampMs() + SavedClock.MAX_UNSAVED_MS);
    }
    if (mayHaveStopped && !isOutageMeasured() && wallClock.isConfirmed()) {
      outage = new Downtime(stampMs, computeOffsetMs(stampMs), 0);
    }
  }

  /** Keeps the earlier measurement. {@code peerOutage} is from a clock that equals this one. */
  void adoptMeasurement(Downtime peerOutage) {
    if (peerOutage.endStampMs() != 0
        && (!isOutageMeasured() || peerOutage.endStampMs() < outage.endStampMs())) {
      outage = peerOutage;
    }
  }

  void discardMeasurement() {
    outage = Downtime.NONE;
  }

  void adoptState(StampState peer) {
    recordDowntime(peer.downtime());
    restores = restores.merge(peer.extension().restores());
    outageEndStampMs = Math.max(outageEndStampMs, peer.extension().outageEndStampMs());
    mayHaveStopped &= isAwaitingSample || peer.mayHaveStopped();
  }

  /** No member's clock is ahead, so none kept running. */
  void confirmOutage() {
    if (mayHaveStopped && isOutageMeasured()) {
      recordDowntime(addMeasuredOutage());
      mayHaveStopped = false;
    }
  }

  /**
   * The imports stamped up to {@code stampMs} have only wall times for their expiry. An import is
   * no downtime, which would make an earlier step of the wall clocks count for clients' values.
   *
   * @param mayHaveProtocol6Member whether a member may read imports only from the {@link Downtime}.
   *     That record then keeps the offset of the last downtime, so it counts no forward step
   *     either.
   */
  void recordImport(long stampMs, boolean mayHaveProtocol6Member) {
    long offsetMs = Math.max(computeOffsetMs(stampMs), getDowntime(stampMs).offsetMs());
    recordDowntime(
        mayHaveProtocol6Member
            ? new Downtime(Math.max(stampMs + 1, recorded.endStampMs()), offsetMs, stampMs + 1)
            : new Downtime(recorded.endStampMs(), recorded.offsetMs(), stampMs + 1));
    restores =
        restores.merge(
            new RestorePeriod(
                stampMs - ClusterMonotonicClock.FLOOR_LAG_MS, stampMs, computeOffsetMs(stampMs)));
  }

  private long computeOffsetMs(long stampMs) {
    return stampMs - wallClock.getMillis();
  }
}
