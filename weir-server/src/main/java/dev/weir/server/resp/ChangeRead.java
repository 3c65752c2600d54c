package dev.weir.server.resp;

import dev.weir.core.request.feed.ChangeQuery;
import dev.weir.core.request.feed.ChangeResult;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.runtime.EventLoop;
import dev.weir.server.auth.Principal;
import dev.weir.server.data.DataService;
import java.util.List;

/** One {@code KV.CHANGES} on a node. Thread ownership: the event loop only. */
final class ChangeRead extends EntryPageRead<ChangeResult> {
  private static final int CURSOR_BYTES_PER_NODE = 48;

  private final DataService service;
  private final Principal principal;
  private final ChangeQuery query;
  private final boolean showsExpiry;

  ChangeRead(
      EventLoop loop,
      DataService service,
      Session session,
      Call call,
      Principal principal,
      ChangeQuery query,
      boolean showsExpiry,
      Projection projection) {
    super(loop, session, call, query.blockMs(), projection);
    this.service = service;
    this.principal = principal;
    this.query = query;
    this.showsExpiry = showsExpiry;
  }

  @Override
  void readPage(long deadlineStartNanos) {
    service.readChanges(query, deadlineStartNanos, this);
  }

  /** The query has the user's patterns, so the wait ends when they may have changed. */
  @Override
  public boolean mayBlock() {
    return super.mayBlock() && principal.isCurrent();
  }

  @Override
  long estimateReplyBytes(ChangeResult page) {
    return RangeRead.estimateEntryBytes(page.entries(), showsExpiry)
        + (long) CURSOR_BYTES_PER_NODE * page.cursor().components().size();
  }

  @Override
  ReplyWriter describePage(ChangeResult page) {
    List<RangeResult.Entry> entries = projectEntries(page.entries());
    return ReplyWriter.ofArray(
        ReplyWriter.ofText(principal.getReadScope().encodeCursor(page.cursor())),
        RangeRead.describeEntries(entries, showsExpiry));
  }
}
