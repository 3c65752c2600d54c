package dev.weir.server.resp;

import dev.weir.core.request.range.PageQuery;
import dev.weir.core.request.range.RangeQuery;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.version.Version;
import dev.weir.server.data.DataService;
import dev.weir.server.data.RangeArguments;
import dev.weir.server.data.ReadScope;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One {@code KV.RANGE} or {@code KV.SCAN}. Thread ownership: the event loop only. */
final class RangeRead extends EntryPageRead<RangeResult> {
  private static final List<String> OPTIONS =
      List.of("PREFIX", "FROM", "TO", "ORDER", "LIMIT", "CURSOR", "FIELDS");

  private static final int EXPIRY_BYTES_PER_SIBLING = 24;

  private final DataService service;
  private final ReadScope scope;
  private final PageQuery query;
  private final boolean showsExpiry;

  RangeRead(
      EventLoop loop,
      DataService service,
      Session session,
      Call call,
      ReadScope scope,
      PageQuery query,
      boolean showsExpiry,
      Projection projection) {
    super(loop, session, call, /* blockMs= */ 0, projection);
    this.service = service;
    this.scope = scope;
    this.query = query;
    this.showsExpiry = showsExpiry;
  }

  static RangeQuery parseQuery(byte[][] arguments, ReadScope scope) {
    byte[][] values = CommandOptions.parseOptions(OPTIONS, arguments, 2);
    return new RangeArguments(
            arguments[1], values[0], values[1], values[2], values[3], values[4], values[5])
        .toQuery(scope);
  }

  static byte @Nullable [] findFieldList(byte[][] arguments) {
    return CommandOptions.parseOptions(OPTIONS, arguments, 2)[OPTIONS.indexOf("FIELDS")];
  }

  @Override
  boolean hasBacklog() {
    return service.hasRangeBacklog(query);
  }

  @Override
  void readPage(long deadlineStartNanos) {
    service.readRange(query, call.receipt.receivedNanos(), deadlineStartNanos, this);
  }

  @Override
  long estimateReplyBytes(RangeResult page) {
    return estimateEntryBytes(page.entries(), showsExpiry);
  }

  static long estimateEntryBytes(List<RangeResult.Entry> entries, boolean showsExpiry) {
    return RangeResult.estimateHeapBytes(entries)
        + (showsExpiry
            ? EXPIRY_BYTES_PER_SIBLING
                * entries.stream().mapToLong(it -> it.result().siblings().size() + 1L).sum()
            : 0);
  }

  @Override
  ReplyWriter describePage(RangeResult page) {
    String cursor = scope.encodeCursor(page);
    return ReplyWriter.ofArray(
        cursor == null ? ReplyWriter.NULL : ReplyWriter.ofText(cursor),
        describeEntries(projectEntries(page.entries()), showsExpiry));
  }

  static ReplyWriter describeEntries(List<RangeResult.Entry> entries, boolean showsExpiry) {
    return ReplyWriter.ofArray(
        entries.stream()
            .map(showsExpiry ? RangeRead::describeEntryWithExpiry : RangeRead::describeEntry)
            .toList());
  }

  private static ReplyWriter describeEntryWithExpiry(RangeResult.Entry entry) {
    return ReplyWriter.ofArray(
        ReplyWriter.ofBytes(entry.key().getBytes()),
        DataCommands.describeResult(entry.result()),
        ReplyWriter.ofArray(
            entry.result().siblings().stream()
                .map(it -> describeExpiry(entry.result().time().estimateExpiryMs(it)))
                .toList()));
  }

  private static ReplyWriter describeExpiry(long expiryMs) {
    return expiryMs == Version.NEVER_EXPIRES ? ReplyWriter.NULL : ReplyWriter.ofInteger(expiryMs);
  }

  private static ReplyWriter describeEntry(RangeResult.Entry entry) {
    return ReplyWriter.ofArray(
        ReplyWriter.ofBytes(entry.key().getBytes()), DataCommands.describeResult(entry.result()));
  }
}
