package dev.weir.client;

import java.util.concurrent.TimeUnit;

/**
 * Estimates the lasting delay that the path adds to the round trips of all nodes. A node's lowest
 * latency shows no such rise.
 *
 * <p>The client's own queues also delay every reply. An estimate that followed them would widen the
 * {@link SendWindow}, and so lengthen them without limit. A rise is therefore adopted on trial, and
 * withdrawn if the latency then rises further.
 *
 * <p>Event loop only.
 */
final class PathDelay {
  static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The first interval of a trial still has replies to requests from before it. */
  private static final int TRIAL_INTERVAL_COUNT = 3;

  /**
   * A failed trial lengthens the queues of an overload for a second, so each doubles the backoff.
   */
  private static final int MAX_BACKOFF_INTERVAL_COUNT = 16;

  private long delayNanos;
  private long previousDelayNanos;
  private int remainingTrialCount;
  private int remainingBackoffCount;
  private int backoffCount = 1;

  long getDelayNanos() {
    return delayNanos;
  }

  /**
   * @param latencyNanos the lowest latency of any node in this interval
   * @param areAllLate whether no node's reply has been in time by the present estimate
   */
  void recordInterval(long latencyNanos, boolean areAllLate) {
    delayNanos = Math.min(delayNanos, latencyNanos);
    if (remainingTrialCount > 0 && latencyNanos > delayNanos + delayNanos / 2) {
      delayNanos = Math.min(delayNanos, previousDelayNanos);
      remainingTrialCount = 0;
      remainingBackoffCount = backoffCount;
      backoffCount = Math.min(2 * backoffCount, MAX_BACKOFF_INTERVAL_COUNT);
    } else if (remainingTrialCount > 0) {
      remainingTrialCount--;
    } else if (remainingBackoffCount > 0) {
      remainingBackoffCount--;
    } else if (areAllLate) {
      previousDelayNanos = delayNanos;
      delayNanos = latencyNanos;
      remainingTrialCount = TRIAL_INTERVAL_COUNT;
    } else {
      backoffCount = 1;
    }
  }
}
