package dev.weir.server.resp;

import dev.weir.core.feed.ChangeQuery;
import dev.weir.core.feed.ChangeResult;
import dev.weir.core.runtime.EventLoop;
import dev.weir.server.data.DataService;

/** One {@code KV.CHANGES} on a node. Thread ownership: the event loop only. */
final class ChangeRead extends PageRead<ChangeResult> {
  private static final int CURSOR_BYTES_PER_NODE = 48;

  private final DataService service;
  private final ChangeQuery query;

  ChangeRead(EventLoop loop, DataService service, Session session, Call call, ChangeQuery query) {
    super(loop, session, call, query.blockMs());
    this.service = service;
    this.query = query;
  }

  @Override
  void readPage(long deadlineStartNanos) {
    service.readChanges(query, deadlineStartNanos, this);
  }

  @Override
  long estimateReplyBytes(ChangeResult page) {
    return RangeRead.estimateEntryBytes(page.entries())
        + (long) CURSOR_BYTES_PER_NODE * page.cursor().components().size();
  }

  @Override
  ReplyWriter describePage(ChangeResult page) {
    return ReplyWriter.ofArray(
        ReplyWriter.ofText(page.cursor().encodeToken()), RangeRead.describeEntries(page.entries()));
  }
}
