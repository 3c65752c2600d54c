package dev.weir.core.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.weir.core.codec.Codec;
import dev.weir.core.version.BackwardStep;
import dev.weir.core.version.Downtime;
import dev.weir.core.version.OffsetHistory;
import dev.weir.core.version.RestorePeriod;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The form of a {@link StampState} on disk.
 *
 * @param hostTime the host's clocks at {@code stampMs}; null if 0.2.0 saved it
 * @param ages null if a release before 0.4.0 saved it
 */
public record SavedClock(
    long stampMs,
    long horizonMs,
    long horizonFloorMs,
    Timeline timeline,
    Downtime downtime,
    boolean mayHaveStopped,
    Downtime assumedOutage,
    long outageEndStampMs,
    RestorePeriod restores,
    BackwardStep backwardStep,
    @Nullable HostTime hostTime,
    @Nullable AgeSnapshot ages,
    long uptimeMs,
    OffsetHistory offsets,
    List<ClockPeriods.Period> periods) {

  /**
   * Processes with one {@code lineageId} ran in one boot.
   *
   * @param monotonicClockId see {@code EventLoop.getMonotonicClockId}; 0 if the blob has none
   * @param suspendedMs see {@code EventLoop.readSuspendedMillis}; null before release 0.4.0
   */
  public record HostTime(
      long lineageId,
      long monotonicClockId,
      long monotonicNanos,
      long wallMs,
      @Nullable Long suspendedMs) {
    private boolean hasSameClocks(HostTime other) {
      return lineageId == other.lineageId && monotonicClockId == other.monotonicClockId;
    }
  }

  public static final Codec<SavedClock> CODEC =
      Codec.json(
          JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES).build(),
          SavedClock.class);

  /**
   * Below the 5 s for which a rebooted replica counts for no read. The clock has then passed its
   * value before a power loss, so no expiry that a quorum read has shown is undone.
   */
  static final long SAVE_INTERVAL_MS = 3_000;

  /** How far a reboot can set the clock back, with the 10 s between two saves of 0.2.0. */
  static final long MAX_UNSAVED_MS = 15_000;

  /** An older blob omits these records. */
  public SavedClock {
    periods = Objects.requireNonNullElse(periods, List.of());
    offsets = Objects.requireNonNullElse(offsets, OffsetHistory.EMPTY);
    assumedOutage = Objects.requireNonNullElse(assumedOutage, Downtime.NONE);
    restores = Objects.requireNonNullElse(restores, RestorePeriod.NONE);
    backwardStep = Objects.requireNonNullElse(backwardStep, BackwardStep.NONE);
  }

  public static SavedClock of(
      StampState state,
      BackwardStep backwardStep,
      @Nullable HostTime hostTime,
      @Nullable AgeSnapshot ages,
      long uptimeMs,
      OffsetHistory offsets,
      List<ClockPeriods.Period> periods) {
    return new SavedClock(
        state.stampMs(),
        state.horizonMs(),
        state.horizonFloorMs(),
        state.timeline(),
        state.downtime(),
        state.mayHaveStopped(),
        state.extension().assumedOutage(),
        state.extension().outageEndStampMs(),
        state.extension().restores(),
        backwardStep,
        hostTime,
        ages,
        uptimeMs,
        offsets,
        periods);
  }

  /**
   * Returns the state from which a new process starts. In the same boot it counts the monotonic
   * time, or in another time namespace the time that both host clocks have measured. Otherwise it
   * passes at least the stored stamps, since the copy of a write with the lower stamp wins.
   *
   * @param storedEndMs all stored versions have a lower stamp
   */
  StampState computeStartState(HostTime now, long storedEndMs) {
    var saved =
        new StampState(
            stampMs,
            horizonMs,
            horizonFloorMs,
            timeline,
            downtime,
            mayHaveStopped,
            StampExtension.NONE);
    if (stampMs == 0 || !saved.isPlausible()) {
      return StampState.NOT_STARTED;
    }
    long startMs = stampMs;
    boolean isMeasured = false;
    if (hostTime != null && hostTime.lineageId == now.lineageId) {
      long monotonicMs = NANOSECONDS.toMillis(now.monotonicNanos - hostTime.monotonicNanos);
      long elapsedMs =
          Math.max(
              0,
              hostTime.monotonicClockId == now.monotonicClockId
                  ? monotonicMs
                  : Math.min(monotonicMs, now.wallMs - hostTime.wallMs));
      startMs += elapsedMs;
      isMeasured = monotonicMs >= 0 && monotonicMs - elapsedMs <= LagTracker.TOLERANCE_MS;
    }

    // With unconfirmed writes, a higher stored stamp may follow a jump whose lag was not saved.
    if (!isMeasured && !saved.timeline().hasUnconfirmedWrites()) {
      startMs = Math.max(startMs, Math.min(storedEndMs, stampMs + MAX_UNSAVED_MS));
    }
    long endStampMs = Math.max(startMs, Math.min(storedEndMs, startMs + MAX_UNSAVED_MS));
    boolean mayHaveJumped =
        !isMeasured && startMs - stampMs > SAVE_INTERVAL_MS + LagTracker.TOLERANCE_MS;
    return new StampState(
        startMs,
        horizonMs,
        horizonFloorMs,
        timeline,
        downtime,
        mayHaveStopped || !isMeasured,
        new StampExtension(
            isMeasured ? assumedOutage : Downtime.NONE,
            isMeasured && outageEndStampMs != 0 ? outageEndStampMs : endStampMs,
            restores,
            HiddenPauseTracker.Report.NONE,
            mayHaveJumped ? 0 : saved.timeline().id(),
            /* continuousSinceMs= */ 0,
            /* isJumpCheckPending= */ false,
            List.of()));
  }

  /** Returns the time since the save if one monotonic clock has measured it, or else 0. */
  long computeElapsedMs(HostTime now) {
    return hostTime != null && hostTime.hasSameClocks(now)
        ? Math.max(0, NANOSECONDS.toMillis(now.monotonicNanos - hostTime.monotonicNanos))
        : 0;
  }

  /** Returns the saved suspension time if it is comparable with that of {@code now}. */
  Optional<Long> findSuspendedMs(HostTime now) {
    return Optional.ofNullable(hostTime).filter(now::hasSameClocks).map(HostTime::suspendedMs);
  }

  /** Returns whether the clock has not stopped since the save, by a reboot or a suspension. */
  boolean isContinuous(HostTime now) {
    return hostTime != null
        && hostTime.hasSameClocks(now)
        && now.wallMs
                - hostTime.wallMs
                - NANOSECONDS.toMillis(now.monotonicNanos - hostTime.monotonicNanos)
            < ClusterWallClock.MIN_STEP_MS;
  }

  /**
   * Includes a step between the save and the start, at which the stamp clock is {@code startMs}.
   */
  BackwardStep computeBackwardStep(HostTime now, long startMs) {
    if (hostTime == null || startMs == 0) {
      return backwardStep;
    }
    long minWallMs = hostTime.wallMs + startMs - stampMs;
    return minWallMs - now.wallMs < ClusterWallClock.MIN_STEP_MS
        ? backwardStep
        : backwardStep.merge(
            new BackwardStep(minWallMs + SAVE_INTERVAL_MS, startMs + SAVE_INTERVAL_MS));
  }
}
