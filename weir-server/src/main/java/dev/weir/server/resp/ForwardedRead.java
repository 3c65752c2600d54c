package dev.weir.server.resp;

import dev.weir.core.request.range.FutureCallback;
import dev.weir.core.runtime.EventLoop;
import dev.weir.protocol.Reply;
import dev.weir.protocol.RespWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A read that a proxy passes to a node unparsed. Thread ownership: the event loop only. */
final class ForwardedRead extends RespPageRead<Reply> {
  private final Upstream upstream;
  private final @Nullable String userName;
  private final List<byte[]> arguments;

  ForwardedRead(
      EventLoop loop,
      Upstream upstream,
      Session session,
      Call call,
      @Nullable String userName,
      List<byte[]> arguments,
      long blockMs) {
    super(loop, session, call, blockMs);
    this.upstream = upstream;
    this.userName = userName;
    this.arguments = arguments;
  }

  @Override
  void readPage(long deadlineStartNanos) {
    if (blockMs == 0) {
      upstream.forwardQuery(userName, arguments, deadlineStartNanos, this);
    } else {
      var changes = new ForwardedChanges(loop, upstream, userName, arguments, blockMs, this);
      FutureCallback.forwardResult(loop, changes::awaitPage, this);
    }
  }

  @Override
  long estimateReplyBytes(Reply reply) {
    return reply.estimateSizeBytes();
  }

  @Override
  ReplyWriter describePage(Reply reply) {
    if (reply instanceof Reply.BulkString bulk) {
      return ReplyWriter.ofBytes(bulk.bytes());
    }
    if (reply instanceof Reply.Array array) {
      return ReplyWriter.ofArray(array.elements().stream().map(this::describePage).toList());
    }
    if (reply instanceof Reply.Int integer) {
      return ReplyWriter.ofInteger(integer.value());
    }
    if (reply instanceof Reply.SimpleError error) {
      return (output, version) -> RespWriter.writeError(output, error.text());
    }
    return reply instanceof Reply.SimpleString status
        ? ReplyWriter.ofStatus(status.text())
        : ReplyWriter.NULL;
  }
}
