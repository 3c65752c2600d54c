package dev.weir.server.resp;

/** Bounds one connection's unanswered commands. Thread ownership: the event loop only. */
final class PipelineLimits {
  /** An ordered pipeline that makes progress gains nothing from more depth. */
  private static final int MAX_CALL_COUNT = 1024;

  private static final long MAX_REQUEST_BYTES = 8 << 20;

  /** Behind a blocked command, later ones are read so that their deadlines run concurrently. */
  private static final int MAX_BLOCKED_CALL_COUNT = 16 * MAX_CALL_COUNT;

  /** Replaces both limits while the node's requests hold too much memory. */
  private static final int GUARANTEED_CALL_COUNT = 128;

  private static final long MAX_STALLED_REQUEST_BYTES = 64 << 20;

  private final ConnectionResources resources;
  private final Session session;
  private final ReplyQueue replies;

  PipelineLimits(ConnectionResources resources, Session session) {
    this.resources = resources;
    this.session = session;
    replies = session.replies;
  }

  /** Returns whether a further data command must be refused, so that it does not wait to fail. */
  boolean isOverflowing(long nowNanos) {
    return !isWithinStalledLimits(1) && session.isWithoutQuorum(nowNanos);
  }

  private int getMaxCallCount(boolean isBlocked) {
    if (resources.requestBudget().isExhausted()) {
      return GUARANTEED_CALL_COUNT;
    }
    return isBlocked ? MAX_BLOCKED_CALL_COUNT : MAX_CALL_COUNT;
  }

  /**
   * Past these limits, a connection without any quorum is refused. At twice them, reading stops.
   */
  private boolean isWithinStalledLimits(int factor) {
    return replies.getCallCount() < factor * getMaxCallCount(/* isBlocked= */ true)
        && replies.getRequestBytes() < factor * MAX_STALLED_REQUEST_BYTES;
  }

  /** Returns false while the connection gets backpressure. */
  boolean hasCapacity(long nowNanos) {
    if (session.isClosing
        || replies.isOutputFull()
        || (!session.isAuthenticated() && replies.hasPendingOutput())) {
      return false;
    }
    if (replies.isUnordered()) {
      return true;
    }
    if (session.isStalled(nowNanos)) {
      return isWithinStalledLimits(2);
    }
    Call head = replies.getHead();
    boolean isBlocked =
        head != null && session.deadlines.isBlocked(nowNanos - head.receipt.deadlineStartNanos());
    return replies.getCallCount() < getMaxCallCount(isBlocked)
        && session.sequencer.getOperationCount()
            < Math.min(MAX_CALL_COUNT, resources.writeWindows().getPipelineLimit())
        && session.writeWindow.hasCapacity()
        && replies.getRequestBytes() < MAX_REQUEST_BYTES;
  }
}
