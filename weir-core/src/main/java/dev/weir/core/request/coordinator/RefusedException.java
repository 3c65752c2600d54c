package dev.weir.core.request.coordinator;

import dev.weir.core.runtime.OperationException;
import dev.weir.protocol.ErrorCode;

/** A request is refused before anything was sent for it. */
final class RefusedException extends OperationException {
  private static final long serialVersionUID = 1L;

  final ErrorCode code;
  final String reason;

  RefusedException(ErrorCode code, String reason) {
    super(reason);
    this.code = code;
    this.reason = reason;
  }
}
