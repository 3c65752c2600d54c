package dev.weir.core.request.range;

import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Converts between a read's callback and a future that fails with {@link RangeException}. */
public final class FutureCallback<T> implements ResultCallback<T> {
  public final CompletableFuture<T> future = new CompletableFuture<>();

  /** Runs {@code read}. Any other exception is reported, and fails this request alone. */
  public static <T> void forwardResult(
      EventLoop loop, Supplier<CompletableFuture<T>> read, ResultCallback<T> callback) {
    Futures.detachFuture(
        loop,
        Futures.startAction(read)
            .handle(
                (result, failure) -> {
                  if (failure == null) {
                    callback.onSuccess(result);
                  } else if (OperationException.unwrap(failure) instanceof RangeException error) {
                    callback.onFailure(error.getCode(), String.valueOf(error.getMessage()));
                  } else {
                    loop.reportRequestFailure("read of a page", OperationException.unwrap(failure));
                    callback.onFailure(ErrorCode.UNAVAILABLE, INTERNAL_ERROR_MESSAGE);
                  }
                  return true;
                }));
  }

  @Override
  public void onSuccess(T result) {
    future.complete(result);
  }

  @Override
  public void onFailure(ErrorCode code, String message) {
    future.completeExceptionally(new RangeException(code, message));
  }
}
