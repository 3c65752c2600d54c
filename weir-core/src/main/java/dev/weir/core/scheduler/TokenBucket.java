package dev.weir.core.scheduler;

/** A byte budget that may go into debt, so that a step of any size is admitted in finite time. */
final class TokenBucket {
  /** Makes up for a late timer. More would start steps in bursts, which client writes wait for. */
  private static final double BURST_SECONDS = 0.002;

  private static final double MAX_BURST_SECONDS = 0.05;

  private double burstSeconds = BURST_SECONDS;
  private double bytesPerSecond;
  private double balanceBytes;

  void refill(double newBytesPerSecond, double elapsedSeconds) {
    bytesPerSecond = newBytesPerSecond;
    balanceBytes =
        Math.min(bytesPerSecond * burstSeconds, balanceBytes + bytesPerSecond * elapsedSeconds);
  }

  /** Keeps the tokens that accrue while a timer is late by {@code lagNanos}. */
  void setToleratedLag(double lagNanos) {
    burstSeconds = Math.min(MAX_BURST_SECONDS, BURST_SECONDS + lagNanos / 1e9);
  }

  long getNanosUntilTokens() {
    return (long) (Math.max(0, -balanceBytes) / bytesPerSecond * 1e9);
  }

  boolean hasTokens() {
    return balanceBytes >= 0;
  }

  /**
   * Deducts {@code bytes}. The debt stays within about one step, even when another bucket admits
   * the steps, so this one recovers soon after they stop.
   */
  void charge(long bytes) {
    balanceBytes = Math.min(balanceBytes, Math.max(0, balanceBytes) - bytes);
  }
}
