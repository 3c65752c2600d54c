package dev.weir.core.coordinator;

import dev.weir.protocol.ErrorCode;

/** Receives exactly one result, on the event loop, possibly before the request's method returns. */
public interface ResultCallback<T> {
  /** The {@code UNAVAILABLE} message of a request that a bug has failed. */
  String INTERNAL_ERROR_MESSAGE = "internal error; the node's log has the cause";

  void onSuccess(T result);

  /** {@code message} may contain a client's key or writer id. */
  void onFailure(ErrorCode code, String message);

  /**
   * Runs at most once before the result of a read, when only unresponsive replicas could complete
   * its quorum. The caller must then stop counting the read against any limit that delays others.
   */
  default void onStalled() {}
}
