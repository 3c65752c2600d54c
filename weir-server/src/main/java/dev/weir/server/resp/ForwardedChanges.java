package dev.weir.server.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.request.range.FutureCallback;
import dev.weir.core.request.range.RangeException;
import dev.weir.core.runtime.EventLoop;
import dev.weir.protocol.ChangePoller;
import dev.weir.protocol.CursorFlags;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A proxy's {@code KV.CHANGES} with {@code BLOCK}. The proxy waits itself, so that each read keeps
 * the client's timeout and failover. Thread ownership: the event loop only.
 */
final class ForwardedChanges extends ChangePoller<Reply> {
  private final EventLoop loop;
  private final Upstream upstream;
  private final @Nullable String userName;
  private final List<byte[]> arguments;
  private final ResultCallback<?> callback;

  /** {@code arguments} has no {@code BLOCK}. */
  ForwardedChanges(
      EventLoop loop,
      Upstream upstream,
      @Nullable String userName,
      List<byte[]> arguments,
      long blockMs,
      ResultCallback<?> callback) {
    super(blockMs, loop::getNanos, loop::delayMillis);
    this.loop = loop;
    this.upstream = upstream;
    this.userName = userName;
    this.arguments = arguments;
    this.callback = callback;
  }

  @Override
  protected CompletableFuture<Reply> readPage(@Nullable Reply previous) {
    if (callback.isAbandoned()) {
      throw new RangeException(ErrorCode.ERR, ResultCallback.ABANDONED_MESSAGE);
    }
    List<byte[]> next = new ArrayList<>(arguments);
    next.set(1, getCursor(previous));
    var result = new FutureCallback<Reply>();
    upstream.forwardQuery(userName, next, loop.getNanos(), result);
    return result.future;
  }

  @Override
  protected boolean hasEntries(Reply page) {
    return !getElements(getElements(page).get(1)).isEmpty();
  }

  @Override
  protected boolean hasBacklog(@Nullable Reply previous) {
    return CursorFlags.hasBacklog(new String(getCursor(previous), US_ASCII));
  }

  @Override
  protected boolean mayBlock() {
    return callback.mayBlock();
  }

  private byte[] getCursor(@Nullable Reply previous) {
    return previous == null
        ? arguments.get(1)
        : ((Reply.BulkString) getElements(previous).get(0)).bytes();
  }

  private static List<Reply> getElements(Reply reply) {
    return ((Reply.Array) reply).elements();
  }
}
