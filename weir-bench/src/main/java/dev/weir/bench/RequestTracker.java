package dev.weir.bench;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The requests in flight, oldest first, so that one which never gets a reply is still counted.
 * Owned by the worker's thread, except for {@link Request#accept}.
 */
final class RequestTracker {
  static final String NO_REPLY = "NO_REPLY";

  /** Five times the limit of promise 5. */
  private static final long NO_REPLY_TIMEOUT_NANOS = 10_000_000_000L;

  /** One request with a reply of type {@code T}. Exactly one of its handlers runs. */
  abstract class Request<T> implements Consumer<T>, Runnable {
    final long sendNanos = System.nanoTime();
    long replyNanos;
    private @Nullable T reply;
    private @Nullable Request<?> previous;
    private @Nullable Request<?> next;
    private boolean finished;

    abstract void handleReply(T reply);

    abstract void handleMissingReply();

    /** Takes the reply on the client's thread, where the latency measurement ends. */
    @Override
    public final void accept(T newReply) {
      replyNanos = System.nanoTime();
      reply = newReply;
      worker.execute(this);
    }

    @Override
    public final void run() {
      if (!finished && reply != null) {
        remove(this);
        handleReply(reply);
      }
    }
  }

  private final Executor worker;
  private @Nullable Request<?> oldest;
  private @Nullable Request<?> newest;
  private int inFlightCount;

  RequestTracker(Executor worker) {
    this.worker = worker;
  }

  int getInFlightCount() {
    return inFlightCount;
  }

  <T> Request<T> add(Request<T> request) {
    request.previous = newest;
    if (newest == null) {
      oldest = request;
    } else {
      newest.next = request;
    }
    newest = request;
    inFlightCount++;
    return request;
  }

  void expireRequests(long nowNanos) {
    while (oldest != null && nowNanos - oldest.sendNanos > NO_REPLY_TIMEOUT_NANOS) {
      Request<?> request = oldest;
      remove(request);
      request.replyNanos = nowNanos;
      request.handleMissingReply();
    }
  }

  private void remove(Request<?> request) {
    if (request.previous == null) {
      oldest = request.next;
    } else {
      request.previous.next = request.next;
    }
    if (request.next == null) {
      newest = request.previous;
    } else {
      request.next.previous = request.previous;
    }
    // A promoted request that still pointed to its neighbours would keep them all alive.
    request.previous = null;
    request.next = null;
    request.finished = true;
    inFlightCount--;
  }
}
