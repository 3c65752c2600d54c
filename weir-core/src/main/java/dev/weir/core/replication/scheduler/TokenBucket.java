package dev.weir.core.replication.scheduler;

/** A byte budget that may go into debt, so that a step of any size is admitted in finite time. */
final class TokenBucket {
  /** Makes up for a late timer. More would start steps in bursts, which client writes wait for. */
  private static final double BURST_SECONDS = 0.002;

  /** A longer gap between two passes of the event loop is a pause, and earns no larger burst. */
  private static final double MAX_BURST_SECONDS = 0.1;

  private double bytesPerSecond;
  private double balanceBytes;

  /** Keeps the tokens of one pass of the event loop, which takes {@code passSeconds}. */
  void refill(double newBytesPerSecond, double elapsedSeconds, double passSeconds) {
    bytesPerSecond = newBytesPerSecond;
    double burstBytes =
        bytesPerSecond * Math.min(MAX_BURST_SECONDS, Math.max(BURST_SECONDS, passSeconds));
    balanceBytes = Math.min(burstBytes, balanceBytes + bytesPerSecond * elapsedSeconds);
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

  /** Cancels up to {@code bytes} of debt. */
  void refund(long bytes) {
    balanceBytes = Math.max(balanceBytes, Math.min(0, balanceBytes + bytes));
  }
}
