package dev.weir.core.scheduler;

/** A byte budget that may go into debt, so that a step of any size is admitted in finite time. */
final class TokenBucket {
  /** Makes up for a late timer. More would start steps in bursts, which client writes wait for. */
  private static final double BURST_SECONDS = 0.002;

  private double minBurstBytes;
  private double bytesPerSecond;
  private double balanceBytes;

  void refill(double newBytesPerSecond, double elapsedSeconds) {
    bytesPerSecond = newBytesPerSecond;
    double burstBytes = Math.max(minBurstBytes, bytesPerSecond * BURST_SECONDS);
    balanceBytes = Math.min(burstBytes, balanceBytes + bytesPerSecond * elapsedSeconds);
  }

  void setMinBurstBytes(double bytes) {
    minBurstBytes = bytes;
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
