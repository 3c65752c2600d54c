package dev.weir.bench;

/** Evenly spaced send times that do not depend on when earlier requests were sent or answered. */
final class Schedule {
  private long originNanos;
  private double intervalNanos;
  private long count;

  Schedule(long startNanos, double ratePerSecond) {
    restartAt(startNanos, ratePerSecond);
  }

  void restartAt(long startNanos, double ratePerSecond) {
    originNanos = startNanos;
    intervalNanos = 1e9 / ratePerSecond;
    count = 0;
  }

  boolean isDue(long nowNanos) {
    return Double.isFinite(intervalNanos) && getNextNanos() - nowNanos <= 0;
  }

  long takeNextNanos() {
    long nextNanos = getNextNanos();
    count++;
    return nextNanos;
  }

  private long getNextNanos() {
    return originNanos + (long) (count * intervalNanos);
  }
}
