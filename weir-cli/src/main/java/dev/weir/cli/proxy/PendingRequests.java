package dev.weir.cli.proxy;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weir.client.OutcomeUnknownException;
import dev.weir.client.WeirException;
import dev.weir.core.request.coordinator.ResultCallback;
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
      callback.onFailure(
          ErrorCode.OVERLOADED,
          "the request waited "
              + NANOSECONDS.toMillis(nowNanos - deadlineStartNanos)
              + " ms to start");
      return;
    }
    if (requests.isEmpty()) {
      loop.schedule(TICK_NANOS, this::runTick);
    }
    var request = new Request<>(callback, nowNanos, deadlineStartNanos);
    requests.add(request);
    activeCount++;
    Futures.startAction(sender)
        .whenComplete(
            (result, failure) ->
                queueResult(
                    request,
                    result,
                    failure,
                    failure == null ? sizeEstimator.applyAsLong(result) : 0));
  }

  /** Runs on the client's thread, which can decode results faster than the loop encodes them. */
  private <T> void queueResult(
      Request<T> request, T result, @Nullable Throwable failure, long resultBytes) {
    ValueBudget.Reservation reservation = budget.createReservation(ValueBudget.Use.RESULT);
    if (reservation.tryAddBytes(resultBytes)) {
      loop.execute(
          () -> {
            reservation.release(); // The callback reserves what it keeps.
            request.finishRequest(result, failure);
          });
    } else {
      loop.execute(request::refuseResult);
    }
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
    if (!requests.isEmpty()) {
      loop.schedule(TICK_NANOS, this::runTick);
    }
  }

  private final class Request<T> {
    private final long startedNanos;
    private final long deadlineStartNanos;
    private boolean isStalled;

    /** Null once it has its result. */
    private @Nullable ResultCallback<T> callback;

    Request(ResultCallback<T> callback, long startedNanos, long deadlineStartNanos) {
      this.callback = callback;
      this.startedNanos = startedNanos;
      this.deadlineStartNanos = deadlineStartNanos;
    }

    void checkDeadline(long nowNanos) {
      ResultCallback<T> receiver = callback;
      if (receiver == null) {
        return;
      }
      if (nowNanos - deadlineStartNanos > timeoutNanos) {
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
