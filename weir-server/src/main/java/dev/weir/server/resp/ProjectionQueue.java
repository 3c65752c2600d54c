package dev.weir.server.resp;

import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.request.range.FutureCallback;
import dev.weir.core.request.range.RangeException;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.ReadQueue;
import dev.weir.protocol.ErrorCode;
import dev.weir.storage.io.ThreadClass;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Builds the replies with {@code FIELDS} on a thread that no write uses. Their calls have reserved
 * the whole values. Thread ownership: the event loop only.
 */
final class ProjectionQueue {
  /** The thread need not wait for the loop between two replies. */
  private static final int MAX_SUBMITTED_COUNT = 4;

  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long THREAD_IDLE_SECONDS = 60;

  private final EventLoop loop;
  private final ReadQueue queue;
  private final Executor executor;

  ProjectionQueue(EventLoop loop) {
    this.loop = loop;
    queue = new ReadQueue(loop, MAX_SUBMITTED_COUNT, RangeException::createOverloaded);
    var threads = new DefaultThreadFactory("projection", /* daemon= */ true);
    executor =
        new ThreadPoolExecutor(
            0,
            1,
            THREAD_IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            task -> threads.newThread(ThreadClass.BATCH.wrapTask(task)));
  }

  /** Passes the result of {@code projection}, or an error, to {@code receiver} on the loop. */
  void submitProjection(
      Session session, Supplier<ReplyWriter> projection, Consumer<ReplyWriter> receiver) {
    FutureCallback.forwardResult(
        loop,
        () -> queue.submitRead(MAX_WAIT_NANOS, () -> startProjection(session, projection)),
        new ResultCallback<>() {
          @Override
          public void onSuccess(ReplyWriter reply) {
            receiver.accept(reply);
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            receiver.accept(ReplyWriter.ofError(code, message));
          }
        });
  }

  private CompletableFuture<ReplyWriter> startProjection(
      Session session, Supplier<ReplyWriter> projection) {
    if (!session.replies.isOpen()) {
      throw new RangeException(ErrorCode.ERR, ResultCallback.ABANDONED_MESSAGE);
    }
    return CompletableFuture.supplyAsync(projection, executor)
        .whenCompleteAsync((reply, failure) -> {}, loop);
  }
}
