package dev.weir.sim;

import dev.weir.core.request.coordinator.RefusalCause;
import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.protocol.ErrorCode;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The answer to a client request, which arrives while the simulation runs. */
public final class Response<T> implements ResultCallback<T> {
  private @Nullable T result;
  private @Nullable ErrorCode errorCode;
  private @Nullable RefusalCause refusalCause;
  private String errorMessage = "no answer yet";
  private Consumer<Response<T>> listener = response -> {};

  /** Returns a callback that passes its result or error to {@code listener}. */
  public static <T> ResultCallback<T> createCallback(Consumer<Response<T>> listener) {
    var response = new Response<T>();
    response.listener = listener;
    return response;
  }

  @Override
  public void onSuccess(T value) {
    result = value;
    listener.accept(this);
  }

  @Override
  public void onFailure(ErrorCode code, String message) {
    errorCode = code;
    errorMessage = code + " " + message;
    listener.accept(this);
  }

  @Override
  public void onRefusal(ErrorCode code, RefusalCause cause, String message) {
    refusalCause = cause;
    onFailure(code, message);
  }

  public @Nullable RefusalCause getRefusalCause() {
    return refusalCause;
  }

  public boolean isDone() {
    return result != null || errorCode != null;
  }

  public boolean isSuccess() {
    return result != null;
  }

  /** Throws {@link AssertionError} unless the request has succeeded. */
  public T getResult() {
    if (result == null) {
      throw new AssertionError("the request has not succeeded: " + errorMessage);
    }
    return result;
  }

  public String getErrorMessage() {
    return errorMessage;
  }

  public @Nullable ErrorCode getErrorCode() {
    return errorCode;
  }
}
