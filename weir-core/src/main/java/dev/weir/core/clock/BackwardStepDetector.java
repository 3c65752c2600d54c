package dev.weir.core.clock;

import dev.weir.core.version.BackwardStep;

/**
 * Records when the cluster's wall time is set back, so that no expiry is undone.
 *
 * <p>Thread ownership: the event loop.
 */
final class BackwardStepDetector {
  private BackwardStep step;

  /** Wall time minus monotonic time at the latest reading. */
  private long offsetMs;

  BackwardStepDetector(BackwardStep savedStep, long offsetMs) {
    this.step = savedStep;
    this.offsetMs = offsetMs;
  }

  /** Takes a reading of the three clocks, and returns one record for all steps so far. */
  BackwardStep detectStep(long wallMs, long monotonicMs, long stampMs) {
    long expectedWallMs = monotonicMs + offsetMs;
    if (expectedWallMs - wallMs >= ClusterWallClock.MIN_STEP_MS) {
      step = step.merge(new BackwardStep(expectedWallMs, stampMs));
    }
    offsetMs = wallMs - monotonicMs;
    return step;
  }
}
