package dev.weir.server.resp;

import dev.weir.core.coordinator.ResultCallback;
import dev.weir.core.range.RangeQuery;
import dev.weir.core.range.RangeResult;
import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import dev.weir.protocol.ErrorCode;
import dev.weir.server.data.DataService;
import dev.weir.server.data.RangeArguments;
import java.util.List;

/** One {@code KV.RANGE}. Thread ownership: the event loop only. */
final class RangeRead extends KeySequencer.Operation implements ResultCallback<RangeResult> {
  private static final List<String> OPTIONS =
      List.of("PREFIX", "FROM", "TO", "ORDER", "LIMIT", "CURSOR");

  private final EventLoop loop;
  private final DataService service;
  private final Session session;
  private final Call call;
  private final RangeQuery query;
  private Cancellable stallTimer = () -> {};

  RangeRead(EventLoop loop, DataService service, Session session, Call call, RangeQuery query) {
    super(query.tagKey().getHash(), false);
    this.loop = loop;
    this.service = service;
    this.session = session;
    this.call = call;
    this.query = query;
  }

  static RangeQuery parseQuery(byte[][] arguments) {
    byte[][] values = CommandOptions.parseOptions(OPTIONS, arguments, 2);
    return new RangeArguments(
            arguments[1], values[0], values[1], values[2], values[3], values[4], values[5])
        .toQuery();
  }

  @Override
  void start() {
    if (!isAbandoned()) {
      call.startedNanos = loop.getNanos();
      stallTimer =
          loop.schedule(
              session.deadlines.getStallNanos(), () -> session.sequencer.recordStall(this));
      service.readRange(
          query, call.receipt.receivedNanos(), session.getDeadlineStartNanos(call), this);
    } else {
      onFailure(ErrorCode.ERR, ABANDONED_MESSAGE);
    }
  }

  @Override
  public boolean isAbandoned() {
    return !session.replies.isOpen();
  }

  @Override
  public void onSuccess(RangeResult page) {
    session.progress.recordSuccess(call.startedNanos, loop.getNanos());
    long replyBytes = 0;
    for (RangeResult.Entry entry : page.entries()) {
      replyBytes +=
          entry.key().getBytes().length + DataCommands.estimateResultBytes(entry.result());
    }
    session.sequencer.recordResult(replyBytes);
    finishRead(
        session.replies.tryReserve(call, replyBytes)
            ? describePage(page)
            : ReplyQueue.REPLIES_FULL);
  }

  @Override
  public void onFailure(ErrorCode code, String message) {
    session.recordFailure(session.progress, code, call.startedNanos, loop.getNanos());
    finishRead(ReplyWriter.ofError(code, message));
  }

  private void finishRead(ReplyWriter reply) {
    stallTimer.cancel();
    session.replies.finishCall(call, reply);
    session.sequencer.finishOperation(this);
  }

  private static ReplyWriter describePage(RangeResult page) {
    String cursor = RangeArguments.encodeCursor(page);
    return ReplyWriter.ofArray(
        cursor == null ? ReplyWriter.NULL : ReplyWriter.ofText(cursor),
        ReplyWriter.ofArray(page.entries().stream().map(RangeRead::describeEntry).toList()));
  }

  private static ReplyWriter describeEntry(RangeResult.Entry entry) {
    return ReplyWriter.ofArray(
        ReplyWriter.ofBytes(entry.key().getBytes()), DataCommands.describeResult(entry.result()));
  }
}
