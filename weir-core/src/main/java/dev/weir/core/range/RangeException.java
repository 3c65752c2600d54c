package dev.weir.core.range;

import dev.weir.core.runtime.OperationException;
import dev.weir.protocol.ErrorCode;

/** A range read failed, with the code that its client gets. */
final class RangeException extends OperationException {
  private static final long serialVersionUID = 1L;

  final ErrorCode code;

  RangeException(ErrorCode code, String message) {
    super(message);
    this.code = code;
  }
}
