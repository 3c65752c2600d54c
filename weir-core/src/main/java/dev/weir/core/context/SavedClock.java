package dev.weir.core.context;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.weir.core.codec.Codec;
import dev.weir.core.version.Downtime;
import org.jspecify.annotations.Nullable;

/**
 * The form of a {@link StampState} on disk.
 *
 * @param hostTime the host's clocks at {@code stampMs}; null if 0.2.0 saved it
 */
public record SavedClock(
    long stampMs,
    long horizonMs,
    long horizonFloorMs,
    Timeline timeline,
    Downtime downtime,
    boolean mayHaveStopped,
    @Nullable HostTime hostTime) {
  /** Processes with one {@code lineageId} ran in one boot, so they share the monotonic clock. */
  public record HostTime(long lineageId, long monotonicNanos, long wallMs) {}

  public static final Codec<SavedClock> CODEC =
      Codec.json(
          JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES).build(),
          SavedClock.class);

  /** Exceeds the interval between two saves, by which a reboot can set the clock back. */
  static final long MAX_UNSAVED_MS = 15_000;

  public static SavedClock of(StampState state, @Nullable HostTime hostTime) {
    return new SavedClock(
        state.stampMs(),
        state.horizonMs(),
        state.horizonFloorMs(),
        state.timeline(),
        state.downtime(),
        state.mayHaveStopped(),
        hostTime);
  }

  /**
   * Returns the state from which a new process starts. In the same boot it counts the time that
   * both host clocks have measured, because a container can offset the monotonic one. Otherwise it
   * passes at least the stored stamps, since the copy of a write with the lower stamp wins.
   *
   * @param storedEndMs all stored versions have a lower stamp
   */
  StampState computeStartState(HostTime now, long storedEndMs) {
    var saved =
        new StampState(stampMs, horizonMs, horizonFloorMs, timeline, downtime, mayHaveStopped);
    if (stampMs == 0 || !saved.isPlausible()) {
      return StampState.NOT_STARTED;
    }
    long startMs = stampMs;
    boolean isMeasured = false;
    if (hostTime != null && hostTime.lineageId == now.lineageId) {
      long monotonicMs = NANOSECONDS.toMillis(now.monotonicNanos - hostTime.monotonicNanos);
      long elapsedMs = Math.max(0, Math.min(monotonicMs, now.wallMs - hostTime.wallMs));
      startMs += elapsedMs;
      isMeasured = monotonicMs >= 0 && monotonicMs - elapsedMs <= LagTracker.TOLERANCE_MS;
    }
    // With unconfirmed writes, a higher stored stamp may follow a jump whose lag was not saved.
    if (!isMeasured && !saved.timeline().hasUnconfirmedWrites()) {
      startMs = Math.max(startMs, Math.min(storedEndMs, stampMs + MAX_UNSAVED_MS));
    }
    return new StampState(
        startMs, horizonMs, horizonFloorMs, timeline, downtime, mayHaveStopped || !isMeasured);
  }
}
