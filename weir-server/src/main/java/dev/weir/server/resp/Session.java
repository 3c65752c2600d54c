package dev.weir.server.resp;

import dev.weir.protocol.ErrorCode;
import dev.weir.server.config.Credentials.Permission;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** The state that one connection's commands share. Thread ownership: the event loop only. */
final class Session {
  final long id;
  final ReplyQueue replies;
  final KeySequencer sequencer;
  final DeadlinePolicy deadlines;
  final Progress progress;
  byte[] name = new byte[0];
  final @Nullable SocketAddress remoteAddress;

  /** The last accepted password, from which {@link #permission} is derived again at each tick. */
  byte[] password = new byte[0];

  Permission permission;
  int failedAuthenticationCount;

  /** No further command is read, and the connection closes after the outstanding replies. */
  boolean isClosing;

  Session(
      long id,
      ReplyQueue replies,
      KeySequencer sequencer,
      DeadlinePolicy deadlines,
      @Nullable SocketAddress remoteAddress,
      boolean isPasswordRequired,
      long connectedNanos) {
    this.id = id;
    this.replies = replies;
    this.sequencer = sequencer;
    this.deadlines = deadlines;
    progress = new Progress(connectedNanos);
    this.remoteAddress = remoteAddress;
    permission = isPasswordRequired ? Permission.NONE : Permission.READ_WRITE;
  }

  boolean isAuthenticated() {
    return permission != Permission.NONE;
  }

  /** Records a failed operation in {@code target} if it has delayed the operations behind it. */
  void recordFailure(Progress target, ErrorCode code, long startedNanos, long nowNanos) {
    if (deadlines.endsRenewal(code, nowNanos - startedNanos)) {
      target.recordFailure(nowNanos);
    }
  }

  long getDeadlineStartNanos(Call call) {
    return DeadlinePolicy.getDeadlineStartNanos(call.receipt, progress);
  }

  /** Returns whether the command that blocks all later replies appears to have no quorum. */
  boolean isStalled(long nowNanos) {
    Call head = replies.getHead();
    if (head == null) {
      return false;
    }
    head.isStalled |= deadlines.isStalled(head.startedNanos, progress, nowNanos);
    return head.isStalled;
  }

  /** Returns whether the connection is stalled, and its later commands find no quorum either. */
  boolean isWithoutQuorum(long nowNanos) {
    Call head = replies.getHead();
    return head != null
        && isStalled(nowNanos)
        && !deadlines.isOvertaken(head.startedNanos, progress);
  }
}
