package dev.weir.client;

import java.util.concurrent.TimeUnit;

/**
 * Limits the unanswered requests to one node while large results exceed the client's link. They
 * would otherwise share the link until all of them are late.
 *
 * <p>Invariant: the limit starts only when a large result has taken half of the timeout, and the
 * unanswered requests would take more than the whole. Only further slow and large results prolong
 * it, so it ends on an idle link however many reads wait for a quorum. Event loop only.
 */
final class ResultWindow {
  /** Enough to keep a link busy while the node prepares the next results. */
  static final int MIN_REQUEST_COUNT = 3;

  /** Exceeds a TCP retransmission timeout. */
  static final long MAX_RESULT_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The limit is the replies of one interval. Before that, a request waits for up to four. */
  private static final int INTERVALS_PER_TIMEOUT = 8;

  /** The nodes of a dispatcher share it, since one without a limit would get all requests. */
  static final class Overload {
    private long endNanos;

    Overload(long nowNanos) {
      endNanos = nowNanos;
    }

    private void extendBy(long durationNanos, long nowNanos) {
      endNanos = nowNanos + Math.max(durationNanos, endNanos - nowNanos);
    }
  }

  private final Overload overload;
  private final long timeoutNanos;
  private final long intervalNanos;
  private long intervalStartNanos;
  private int replyCount;
  private int previousReplyCount;

  ResultWindow(Overload overload, long timeoutNanos, long nowNanos) {
    this.overload = overload;
    this.timeoutNanos = timeoutNanos;
    intervalNanos = Math.max(1, timeoutNanos / INTERVALS_PER_TIMEOUT);
    intervalStartNanos = nowNanos;
  }

  boolean isLimited(long nowNanos) {
    return nowNanos - overload.endNanos < 0;
  }

  boolean hasRoom(int unansweredCount, long nowNanos) {
    return !isLimited(nowNanos) || unansweredCount < getCountLimit();
  }

  private int getCountLimit() {
    return Math.max(MIN_REQUEST_COUNT, Math.max(replyCount, previousReplyCount));
  }

  void recordReply(long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos >= intervalNanos) {
      previousReplyCount = elapsedNanos / 2 < intervalNanos ? replyCount : 0;
      replyCount = 0;
      intervalStartNanos = nowNanos;
    }
    replyCount++;
  }

  void recordLargeResult(
      long latencyNanos, int unansweredCount, boolean hasUnsentRequests, long nowNanos) {
    if (latencyNanos >= timeoutNanos / 2
        && unansweredCount / INTERVALS_PER_TIMEOUT >= getCountLimit()) {
      overload.extendBy(timeoutNanos, nowNanos);
    } else if (isLimited(nowNanos) && hasUnsentRequests && latencyNanos >= intervalNanos / 2) {
      overload.extendBy(MAX_RESULT_GAP_NANOS, nowNanos);
    }
  }
}
