package dev.weir.core.coordinator;

import dev.weir.protocol.ErrorCode;

/** Receives exactly one call, on the event loop, possibly before the request's method returns. */
public interface ResultCallback<T> {
  void onSuccess(T result);

  /** {@code message} may contain a client's key or writer id. */
  void onFailure(ErrorCode code, String message);
}
