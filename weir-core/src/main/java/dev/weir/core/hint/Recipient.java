package dev.weir.core.hint;

import java.util.concurrent.TimeUnit;

/** Flow control and backoff for the offers to one node, across all partitions. */
final class Recipient {
  private static final int MAX_SCAN_OFFER_COUNT = 4;
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The scan pages that are being read for it or offered to it. */
  int scanOfferCount;

  /** 0 while its last offer succeeded. */
  private long backoffNanos;

  private long failedAtNanos;

  void recordSuccess() {
    backoffNanos = 0;
  }

  void recordFailure(long nowNanos) {
    backoffNanos = Math.max(MIN_BACKOFF_NANOS, Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos));
    failedAtNanos = nowNanos;
  }

  boolean hasFailed() {
    return backoffNanos > 0;
  }

  /** A recipient that is not responsive gets one page at a time, which also serves as a probe. */
  boolean canTakeScanPage(boolean isResponsive, long nowNanos) {
    return isResponsive
        ? scanOfferCount < MAX_SCAN_OFFER_COUNT
        : scanOfferCount == 0 && (!hasFailed() || nowNanos - failedAtNanos >= backoffNanos);
  }
}
