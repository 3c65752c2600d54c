package dev.weir.client;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Tracks whether a reply is arriving slowly on any connection. The batches of one {@code multiGet}
 * share the client's link, so a silent connection may only have lost its packets. Thread-safe.
 */
final class SlowReplies {
  private final AtomicLong endNanos = new AtomicLong(System.nanoTime());

  void extendUntil(long newEndNanos) {
    endNanos.accumulateAndGet(newEndNanos, (left, right) -> left - right > 0 ? left : right);
  }

  boolean isArriving(long nowNanos) {
    return nowNanos - endNanos.get() < 0;
  }
}
