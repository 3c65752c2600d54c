package dev.weir.core.scheduler;

/** One rate limit, with additive increase and multiplicative decrease, and its token bucket. */
final class RateLimit {
  private static final double INITIAL_BYTES_PER_SECOND = 16 << 20;

  /** A limit that is far above the rate in use would admit the next burst unthrottled. */
  private static final double MAX_UNUSED_RATIO = 1.5;

  final TokenBucket bucket = new TokenBucket();
  private double bytesPerSecond;

  RateLimit() {
    this(INITIAL_BYTES_PER_SECOND);
  }

  RateLimit(double bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  double getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Doubles the limit too if {@code isIdle}, since there is no client to protect. */
  void increaseRate(double usedBytesPerSecond, double stepBytesPerSecond, boolean isIdle) {
    double factor = isIdle ? 2 : 1;
    bytesPerSecond =
        Math.min(
            factor * bytesPerSecond + stepBytesPerSecond,
            INITIAL_BYTES_PER_SECOND + factor * MAX_UNUSED_RATIO * usedBytesPerSecond);
  }

  /** Scales the rate in use, because scaling a limit that was not reached would have no effect. */
  void decreaseRate(double usedBytesPerSecond, double factor, double minBytesPerSecond) {
    bytesPerSecond =
        Math.max(minBytesPerSecond, Math.min(bytesPerSecond, usedBytesPerSecond) * factor);
  }
}
