package dev.weir.server.resp;

import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import dev.weir.protocol.ErrorCode;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A read of keys that its command does not name. Thread ownership: the event loop only. */
abstract class RespPageRead<T> extends KeySequencer.Operation implements ResultCallback<T> {
  final Session session;
  final Call call;
  final EventLoop loop;
  final long blockMs;
  private Cancellable stallTimer = () -> {};

  /** The read may wait for {@code blockMs} without being late. */
  RespPageRead(EventLoop loop, Session session, Call call, long blockMs) {
    super(/* keyHash= */ 0, /* isWrite= */ false);
    this.loop = loop;
    this.session = session;
    this.call = call;
    this.blockMs = blockMs;
  }

  /** Starts the read, with this object as its callback. */
  abstract void readPage(long deadlineStartNanos);

  abstract long estimateReplyBytes(T page);

  abstract ReplyWriter describePage(T page);

  /** Passes the reply for {@code page}, whose bytes are reserved, to {@code receiver}. */
  void buildReply(T page, Consumer<ReplyWriter> receiver) {
    receiver.accept(describePage(page));
  }

  @Override
  final void start() {
    if (!isAbandoned()) {
      // A stall would count against the deadlines of the connection's later commands.
      call.startedNanos = loop.getNanos() + TimeUnit.MILLISECONDS.toNanos(blockMs);
      stallTimer =
          loop.schedule(
              session.deadlines.getStallNanos(), () -> session.sequencer.recordStall(this));
      readPage(session.getDeadlineStartNanos(call));
    } else {
      onFailure(ErrorCode.ERR, ABANDONED_MESSAGE);
    }
  }

  @Override
  public boolean mayBlock() {
    return !session.isInputEnded;
  }

  @Override
  public boolean isAbandoned() {
    return !session.replies.isOpen();
  }

  @Override
  public void onSuccess(T page) {
    session.progress.recordSuccess(getStartedNanos(), loop.getNanos());
    long replyBytes = estimateReplyBytes(page);
    session.sequencer.recordResult(replyBytes);
    if (session.replies.tryReserve(call, replyBytes)) {
      buildReply(page, this::finishRead);
    } else {
      finishRead(ReplyQueue.REPLIES_FULL);
    }
  }

  @Override
  public void onFailure(ErrorCode code, String message) {
    session.recordFailure(session.progress, code, getStartedNanos(), loop.getNanos());
    finishRead(ReplyWriter.ofError(code, message));
  }

  private long getStartedNanos() {
    return blockMs == 0 ? call.startedNanos : loop.getNanos();
  }

  private void finishRead(ReplyWriter reply) {
    stallTimer.cancel();
    session.replies.finishCall(call, reply);
    session.sequencer.finishOperation(this);
  }
}
