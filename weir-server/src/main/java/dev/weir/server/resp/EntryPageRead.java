package dev.weir.server.resp;

import dev.weir.core.request.range.RangeResult;
import dev.weir.core.runtime.EventLoop;
import dev.weir.server.data.FieldSelection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's read of a page of entries, which can have the option {@code FIELDS}. */
abstract class EntryPageRead<T> extends RespPageRead<T> {
  /** The option {@code FIELDS}, and the queue that applies it. */
  record Projection(ProjectionQueue queue, @Nullable FieldSelection fields) {}

  private final Projection projection;

  EntryPageRead(EventLoop loop, Session session, Call call, long blockMs, Projection projection) {
    super(loop, session, call, blockMs);
    this.projection = projection;
  }

  /** With {@code FIELDS}, {@link #describePage} runs on the thread of the queue. */
  @Override
  final void buildReply(T page, Consumer<ReplyWriter> receiver) {
    if (projection.fields == null) {
      super.buildReply(page, receiver);
    } else {
      projection.queue.submitProjection(session, () -> describePage(page), receiver);
    }
  }

  final List<RangeResult.Entry> projectEntries(List<RangeResult.Entry> entries) {
    return projection.fields == null ? entries : projection.fields.projectEntries(entries);
  }
}
