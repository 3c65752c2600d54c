package dev.weir.core.hint;

import java.util.concurrent.TimeUnit;

/** Flow control and backoff for the offers to one node, across all partitions. */
final class Recipient {
  private static final int MAX_SCAN_OFFER_COUNT = 4;
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The scan pages that are being read for it or offered to it. */
  int scanOfferCount;

  /** 0 while its last offer of hints succeeded. A successful probe does not reset it. */
  private long backoffNanos;

  private long failedAtNanos;
  private boolean needsProbe;
  private boolean isProbing;

  void recordSuccess() {
    backoffNanos = 0;
  }

  void recordFailure(long nowNanos) {
    backoffNanos = Math.max(MIN_BACKOFF_NANOS, Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos));
    failedAtNanos = nowNanos;
    needsProbe = true;
  }

  boolean hasFailed() {
    return backoffNanos > 0;
  }

  /** Returns whether it gets no hints until it has answered an empty offer. */
  boolean needsProbe() {
    return needsProbe;
  }

  boolean tryStartProbe(long nowNanos) {
    boolean isDue = needsProbe && !isProbing && nowNanos - failedAtNanos >= backoffNanos;
    isProbing |= isDue;
    return isDue;
  }

  void finishProbe(boolean wasAnswered, long nowNanos) {
    isProbing = false;
    needsProbe = false;
    if (!wasAnswered) {
      recordFailure(nowNanos);
    }
  }

  /** A recipient that is not responsive gets one page at a time. */
  boolean canTakeScanPage(boolean isResponsive) {
    return !needsProbe && scanOfferCount < (isResponsive ? MAX_SCAN_OFFER_COUNT : 1);
  }
}
