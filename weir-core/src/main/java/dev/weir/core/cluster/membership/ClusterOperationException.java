package dev.weir.core.cluster.membership;

import dev.weir.core.runtime.OperationException;
import java.util.concurrent.CompletableFuture;

/** An operator command did not succeed. The message is meant for the operator. */
public final class ClusterOperationException extends OperationException {
  private static final long serialVersionUID = 1L;

  /** Why the command did not succeed. */
  public enum Code {
    /** An argument is wrong. Nothing changed. */
    INVALID,
    /** The command is unsafe or impossible in the cluster's present state. Nothing changed. */
    REFUSED,
    /** No metadata leader confirmed the command in time. It may still take effect. */
    NO_QUORUM,
    /** This node knows no cluster. Nothing changed. */
    NOT_JOINED
  }

  private final Code code;

  public ClusterOperationException(Code code, String message) {
    super(message);
    this.code = code;
  }

  public Code getCode() {
    return code;
  }

  static <T> CompletableFuture<T> createFailedFuture(Code code, String message) {
    return CompletableFuture.failedFuture(new ClusterOperationException(code, message));
  }
}
