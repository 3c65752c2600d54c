package dev.weir.server.resp;

/** The state that one connection's commands share. Thread ownership: the event loop only. */
final class Session {
  final long id;
  final ReplyQueue replies;
  final KeySequencer sequencer;
  byte[] name = new byte[0];
  boolean isAuthenticated;
  int failedAuthenticationCount;

  /** No further command is read, and the connection closes after the outstanding replies. */
  boolean isClosing;

  /** When the latest operation that reached a quorum started. */
  private long progressNanos;

  private long lastQuorumNanos;

  Session(long id, ReplyQueue replies, boolean isPasswordRequired, long connectedNanos) {
    this.id = id;
    this.replies = replies;
    sequencer = new KeySequencer(replies::isOutputFull);
    isAuthenticated = !isPasswordRequired;
    progressNanos = connectedNanos;
    lastQuorumNanos = connectedNanos;
  }

  long getLastQuorumNanos() {
    return lastQuorumNanos;
  }

  void recordQuorum(long startedNanos, long nowNanos) {
    lastQuorumNanos = nowNanos;
    if (startedNanos - progressNanos > 0) {
      progressNanos = startedNanos;
    }
  }

  /**
   * Returns where the deadline of an operation of {@code call} starts. On an ordered connection,
   * time spent behind operations that succeed is backpressure and does not count. Time behind ones
   * that fail does, so that a pipeline without a quorum fails within one deadline.
   */
  long getDeadlineStartNanos(Call call) {
    return call.unorderedIndex < 0 && progressNanos - call.receivedNanos > 0
        ? progressNanos
        : call.receivedNanos;
  }
}
