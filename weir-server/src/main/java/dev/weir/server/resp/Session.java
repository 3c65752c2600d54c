package dev.weir.server.resp;

import dev.weir.protocol.ErrorCode;
import java.util.concurrent.TimeUnit;

/** The state that one connection's commands share. Thread ownership: the event loop only. */
final class Session {
  /** With {@code request.timeout_ms}, this stays under the 2 s in which a write must fail. */
  static final long STALLED_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final int STALLED_LATENCY_MULTIPLE = 4;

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
  private long lastQuorumLatencyNanos;
  private long lastUnavailableNanos;

  Session(long id, ReplyQueue replies, boolean isPasswordRequired, long connectedNanos) {
    this.id = id;
    this.replies = replies;
    sequencer = new KeySequencer(replies::isOutputFull);
    isAuthenticated = !isPasswordRequired;
    progressNanos = connectedNanos;
    lastQuorumNanos = connectedNanos;
    lastUnavailableNanos = connectedNanos;
  }

  /**
   * Returns whether the command that blocks all later replies appears to have no quorum. A node
   * that is only slow still reaches quorums, each with a similar latency.
   */
  boolean isStalled(long nowNanos) {
    Call head = replies.getHead();
    if (head == null) {
      return false;
    }
    long runningNanos = nowNanos - head.startedNanos;
    head.isStalled |=
        runningNanos > STALLED_NANOS
            && (nowNanos - lastQuorumNanos > STALLED_NANOS
                || runningNanos > STALLED_LATENCY_MULTIPLE * lastQuorumLatencyNanos);
    return head.isStalled;
  }

  void recordFailure(ErrorCode code, long nowNanos) {
    if (code == ErrorCode.UNAVAILABLE) {
      lastUnavailableNanos = nowNanos;
    }
  }

  void recordQuorum(long startedNanos, long nowNanos) {
    lastQuorumNanos = nowNanos;
    lastQuorumLatencyNanos = nowNanos - startedNanos;
    if (startedNanos - progressNanos > 0) {
      progressNanos = startedNanos;
    }
  }

  /**
   * Returns where the deadline of an operation of {@code call} starts. On an ordered connection,
   * time spent behind operations that succeed is backpressure and does not count. An {@code
   * UNAVAILABLE} ends that for every call received before it; otherwise successes on other keys
   * would give each command in a chain of failures a new deadline.
   */
  long getDeadlineStartNanos(Call call) {
    return call.unorderedIndex < 0
            && !call.hasFixedDeadline
            && call.receivedNanos - lastUnavailableNanos > 0
            && progressNanos - call.receivedNanos > 0
        ? progressNanos
        : call.receivedNanos;
  }
}
