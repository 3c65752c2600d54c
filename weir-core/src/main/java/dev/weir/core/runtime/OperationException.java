package dev.weir.core.runtime;

import java.util.concurrent.CompletionException;

/**
 * An operating error, such as a timeout, a refusal or a disk error. Any other exception in protocol
 * code is a bug. It has no stack trace, because a fault can produce thousands per second.
 */
public class OperationException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public OperationException(String message) {
    super(message, null, false, false);
  }

  /** Removes the wrappers that {@code CompletableFuture} puts around {@code failure}. */
  public static Throwable unwrap(Throwable failure) {
    Throwable cause = failure;
    while (cause instanceof CompletionException && cause.getCause() != null) {
      cause = cause.getCause();
    }
    return cause;
  }
}
