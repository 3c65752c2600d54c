package dev.weir.core.request.coordinator;

import dev.weir.protocol.ErrorCode;

/** Receives exactly one result, on the event loop, possibly before the request's method returns. */
public interface ResultCallback<T> {
  /** The {@code UNAVAILABLE} message of a request that a bug has failed. */
  String INTERNAL_ERROR_MESSAGE = "internal error; the node's log has the cause";

  /** The {@code ERR} message of a read that did not start because of {@link #isAbandoned}. */
  String ABANDONED_MESSAGE = "the connection is closed";

  void onSuccess(T result);

  /** {@code message} may contain a client's key or writer id. */
  void onFailure(ErrorCode code, String message);

  /** Takes the place of {@link #onFailure} for a write that a replica has refused. */
  default void onRefusal(ErrorCode code, RefusalCause cause, String message) {
    onFailure(code, message);
  }

  /**
   * Runs at most once before the result of a read, when only unresponsive replicas could complete
   * its quorum. The caller must then stop counting the read against any limit that delays others.
   */
  default void onStalled() {}

  /** Returns false once the client has closed its sending side, as it does when it leaves. */
  default boolean mayBlock() {
    return true;
  }

  /** Returns whether no client can receive the result, so that a queued read need not start. */
  default boolean isAbandoned() {
    return false;
  }
}
