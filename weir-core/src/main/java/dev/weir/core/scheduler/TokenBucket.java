package dev.weir.core.scheduler;

/** A byte budget that may go into debt, so that a step of any size is admitted in finite time. */
final class TokenBucket {
  /** Two dispatch timer periods: enough to lose no tokens between timers, too little to burst. */
  private static final double BURST_SECONDS = 0.02;

  private double balanceBytes;

  void refill(double bytesPerSecond, double elapsedSeconds) {
    balanceBytes =
        Math.min(bytesPerSecond * BURST_SECONDS, balanceBytes + bytesPerSecond * elapsedSeconds);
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
