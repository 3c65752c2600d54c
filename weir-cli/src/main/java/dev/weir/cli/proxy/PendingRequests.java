package dev.weir.cli.proxy;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weir.client.OutcomeUnknownException;
import dev.weir.client.WeirException;
import dev.weir.core.coordinator.ResultCallback;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.ValueBudget;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.RetryAdvice;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Passes the client's results to the event loop. The client's timeout starts at the call, so this
 * class enforces the earlier deadline of a command that has waited behind another.
 *
 * <p>Invariant: each callback gets exactly one result, at most one tick after its deadline. The
 * budget counts every result that waits for the loop.
 *
 * <p>Thread ownership: the event loop only.
 */
final class PendingRequests {
  private static final long TICK_NANOS = 20_000_000;

  private final EventLoop loop;
  private final ValueBudget budget;
  private final long timeoutNanos;

  /** A tick is scheduled exactly while this is not empty. It removes the finished requests. */
  private final ArrayDeque<Request<?>> requests = new ArrayDeque<>();

  private final ResultWindow window = new ResultWindow();

  /** Empty while the window is open. Each one is also in {@link #requests}. */
  private final ArrayDeque<Request<?>> unsentRequests = new ArrayDeque<>();

  private int activeCount;

  PendingRequests(EventLoop loop, ValueBudget budget, long timeoutNanos) {
    this.budget = budget;
    this.loop = loop;
    this.timeoutNanos = timeoutNanos;
  }

  /** Returns the number of requests that have neither finished nor stalled. */
  int getActiveCount() {
    return activeCount;
  }

  /** With less than a tenth of its timeout left, a request would only get an unknown outcome. */
  boolean isExpired(long deadlineStartNanos, long nowNanos) {
    return nowNanos - deadlineStartNanos > timeoutNanos - timeoutNanos / 10;
  }

  /** {@code sizeEstimator} gives the heap of a result in bytes, on any thread. */
  <T> void startRequest(
      Supplier<CompletableFuture<T>> sender,
      ToLongFunction<T> sizeEstimator,
      long deadlineStartNanos,
      ResultCallback<T> callback) {
    long nowNanos = loop.getNanos();
    if (isExpired(deadlineStartNanos, nowNanos)) {
      callback.onFailure(ErrorCode.OVERLOADED, describeWait(nowNanos - deadlineStartNanos));
      return;
    }
    if (requests.isEmpty()) {
      loop.schedule(TICK_NANOS, this::runTick);
    }
    var request = new Request<>(sender, sizeEstimator, callback, deadlineStartNanos);
    requests.add(request);
    activeCount++;
    unsentRequests.add(request);
    sendRequests();
  }

  private static String describeWait(long waitNanos) {
    return "the request waited " + NANOSECONDS.toMillis(waitNanos) + " ms to start";
  }

  private void sendRequests() {
    while (!unsentRequests.isEmpty() && window.isOpen()) {
      unsentRequests.remove().sendRequest();
    }
  }

  /** Runs on the client's thread, which can decode results faster than the loop encodes them. */
  private <T> void queueResult(
      Request<T> request, T result, @Nullable Throwable failure, long resultBytes) {
    ValueBudget.Reservation reservation = budget.createReservation(ValueBudget.Use.RESULT);
    if (reservation.tryAddBytes(resultBytes)) {
      loop.execute(
          () -> {
            reservation.release(); // The callback reserves what it keeps.
            recordResult(resultBytes);
            request.finishRequest(result, failure);
          });
    } else {
      loop.execute(
          () -> {
            recordResult(resultBytes);
            request.refuseResult();
          });
    }
  }

  private void recordResult(long resultBytes) {
    window.recordResult(resultBytes);
    sendRequests();
  }

  private void runTick() {
    long nowNanos = loop.getNanos();
    for (int count = requests.size(); count > 0; count--) {
      requests.element().checkDeadline(nowNanos);
      Request<?> request = requests.remove();
      if (request.callback != null) {
        requests.add(request);
      }
    }
    unsentRequests.removeIf(request -> request.callback == null);
    if (!requests.isEmpty()) {
      loop.schedule(TICK_NANOS, this::runTick);
    }
  }

  private final class Request<T> {
    private final ToLongFunction<T> sizeEstimator;
    private final long deadlineStartNanos;
    private long startedNanos;

    /** Null once it is sent. */
    private @Nullable Supplier<CompletableFuture<T>> sender;

    private boolean isStalled;

    /** Null once it has its result. */
    private @Nullable ResultCallback<T> callback;

    Request(
        Supplier<CompletableFuture<T>> sender,
        ToLongFunction<T> sizeEstimator,
        ResultCallback<T> callback,
        long deadlineStartNanos) {
      this.sender = sender;
      this.sizeEstimator = sizeEstimator;
      this.callback = callback;
      this.deadlineStartNanos = deadlineStartNanos;
    }

    void sendRequest() {
      Supplier<CompletableFuture<T>> action = sender;
      if (action == null || callback == null) {
        return;
      }
      sender = null;
      startedNanos = loop.getNanos();
      window.recordRequest();
      Futures.startAction(action)
          .whenComplete(
              (result, failure) ->
                  queueResult(
                      this,
                      result,
                      failure,
                      failure == null ? sizeEstimator.applyAsLong(result) : 0));
    }

    void checkDeadline(long nowNanos) {
      ResultCallback<T> receiver = callback;
      if (receiver == null) {
        return;
      }
      if (sender != null) {
        // What is sent has half of its timeout left, so that the link's capacity is not wasted.
        if (nowNanos - deadlineStartNanos > timeoutNanos / 2) {
          releaseCallback();
          receiver.onFailure(ErrorCode.OVERLOADED, describeWait(nowNanos - deadlineStartNanos));
        }
      } else if (nowNanos - deadlineStartNanos > timeoutNanos) {
        releaseCallback();
        receiver.onFailure(
            ErrorCode.UNAVAILABLE,
            "no result within proxy.timeout_ms=" + NANOSECONDS.toMillis(timeoutNanos));
      } else if (!isStalled && nowNanos - startedNanos > timeoutNanos / 5) {
        isStalled = true;
        activeCount--;
        receiver.onStalled();
      }
    }

    void finishRequest(T result, @Nullable Throwable failure) {
      ResultCallback<T> receiver = callback;
      if (receiver == null) {
        return;
      }
      releaseCallback();
      if (failure == null) {
        receiver.onSuccess(result);
      } else if (OperationException.unwrap(failure) instanceof WeirException error) {
        receiver.onFailure(getErrorCode(error), error.getDetail());
      } else {
        loop.reportRequestFailure("the proxy's client", failure);
        receiver.onFailure(ErrorCode.UNAVAILABLE, ResultCallback.INTERNAL_ERROR_MESSAGE);
      }
    }

    void refuseResult() {
      ResultCallback<T> receiver = callback;
      if (receiver != null) {
        releaseCallback();
        receiver.onFailure(
            ErrorCode.OVERLOADED, "too many result bytes are queued" + RetryAdvice.READ_FEWER_KEYS);
      }
    }

    private void releaseCallback() {
      callback = null;
      activeCount -= isStalled ? 0 : 1;
    }
  }

  /** Over RESP, only {@code UNAVAILABLE} says that a write may still take effect. */
  private static ErrorCode getErrorCode(WeirException error) {
    return error instanceof OutcomeUnknownException ? ErrorCode.UNAVAILABLE : error.getCode();
  }
}
