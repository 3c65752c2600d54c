package dev.weir.core.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weir.core.codec.Codec;
import dev.weir.core.version.LegacyExpiry;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ClusterMonotonicClock} on disk. The first four components are those of {@link
 * StampState}.
 *
 * @param offsetMs stamp minus wall time when the clock last ran
 * @param lastSkip as of {@code stampMs}
 * @param hostTime the host's clocks at {@code stampMs}; null if they are unknown
 * @param uptimeId names the directory's uptime in a {@link CopyAges#encodeCopyAge}; 0 if none yet
 * @param pendingLag the writes that an earlier release stamped with this unconfirmed clock
 */
public record SavedClock(
    long stampMs,
    long measuredMs,
    long horizonMs,
    long horizonFloorMs,
    long offsetMs,
    ClockSkip lastSkip,
    boolean isStopped,
    boolean isConfirmed,
    @Nullable HostTime hostTime,
    AgeSnapshot ages,
    long uptimeMs,
    int uptimeId,
    LegacyExpiry legacyExpiry,
    LegacyExpiry.@Nullable Lag pendingLag) {

  /**
   * Processes with one {@code lineageId} ran in one boot.
   *
   * @param monotonicClockId see {@code EventLoop.getMonotonicClockId}; 0 if it is unknown
   * @param suspendedMs see {@code EventLoop.readSuspendedMillis}; null if it is unknown
   */
  public record HostTime(
      long lineageId,
      long monotonicClockId,
      long monotonicNanos,
      long wallMs,
      @Nullable Long suspendedMs) {}

  public static final String BLOB_NAME = "stamp-clock";
  public static final Codec<SavedClock> CODEC = Codec.json(SavedClock.class);

  public static final SavedClock NOT_STARTED =
      new SavedClock(
          0,
          0,
          0,
          0,
          0,
          new ClockSkip(0, 0),
          false,
          false,
          null,
          AgeSnapshot.EMPTY,
          0,
          0,
          LegacyExpiry.NONE,
          null);

  /**
   * Below the 5 s for which a rebooted replica counts for no read. The clock has then passed its
   * value before a power loss, so no expiry that a quorum read has shown is undone.
   */
  static final long SAVE_INTERVAL_MS = 3_000;

  /** How far a reboot can set the clock back, with the 10 s between two saves of 0.2.0. */
  private static final long MAX_UNSAVED_MS = 15_000;

  boolean isPlausible() {
    return new StampState(
            stampMs, measuredMs, horizonMs, horizonFloorMs, lastSkip.stampMs(), 0, false)
        .isPlausible();
  }

  /**
   * Returns the stamp from which a new process starts. In the same boot it counts the monotonic
   * time, or in another time namespace the time that both host clocks have measured. Otherwise it
   * reaches at least {@code storedMs}, which the clock had passed before it stopped.
   */
  long computeStartStampMs(HostTime now, long storedMs) {
    long startMs = stampMs + computeCountedMs(now);
    return isMeasured(now)
        ? startMs
        : Math.max(startMs, Math.min(storedMs, stampMs + MAX_UNSAVED_MS));
  }

  private long computeCountedMs(HostTime now) {
    if (hostTime == null || hostTime.lineageId != now.lineageId) {
      return 0;
    }
    long monotonicMs = computeMonotonicMs(hostTime, now);
    return Math.max(
        0, hasSameClocks(now) ? monotonicMs : Math.min(monotonicMs, now.wallMs - hostTime.wallMs));
  }

  private boolean isMeasured(HostTime now) {
    if (hostTime == null || hostTime.lineageId != now.lineageId) {
      return false;
    }
    long monotonicMs = computeMonotonicMs(hostTime, now);
    return monotonicMs >= 0
        && monotonicMs - computeCountedMs(now) <= ClusterMonotonicClock.TOLERANCE_MS;
  }

  /** Returns whether the clock lacks the time of a reboot or of a suspension of the kernel. */
  boolean isStoppedAt(HostTime now) {
    Long savedSuspendedMs = hostTime != null && hasSameClocks(now) ? hostTime.suspendedMs : null;
    return isStopped
        || !isMeasured(now)
        || (savedSuspendedMs != null
            && now.suspendedMs != null
            && now.suspendedMs - savedSuspendedMs >= ClusterWallClock.MIN_STEP_MS);
  }

  /** A forward step of the wall clock since the save may have been a pause of the host. */
  boolean isConfirmedAt(HostTime now) {
    return isConfirmed
        && hostTime != null
        && hasSameClocks(now)
        && !isStoppedAt(now)
        && now.wallMs - hostTime.wallMs - computeElapsedMs(now) < ClusterWallClock.MIN_STEP_MS;
  }

  /** Returns the time since the save if one monotonic clock has measured it, or else 0. */
  long computeElapsedMs(HostTime now) {
    return hasSameClocks(now) ? computeCountedMs(now) : 0;
  }

  private boolean hasSameClocks(HostTime now) {
    return hostTime != null
        && hostTime.lineageId == now.lineageId
        && hostTime.monotonicClockId == now.monotonicClockId;
  }

  private static long computeMonotonicMs(HostTime start, HostTime end) {
    return NANOSECONDS.toMillis(end.monotonicNanos - start.monotonicNanos);
  }
}
