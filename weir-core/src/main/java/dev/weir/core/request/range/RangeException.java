package dev.weir.core.request.range;

import dev.weir.core.runtime.OperationException;
import dev.weir.protocol.ErrorCode;

/** The read of a page failed, with the code that its client gets. */
public class RangeException extends OperationException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;

  public RangeException(ErrorCode code, String message) {
    super(message);
    this.code = code;
  }

  public static RangeException createOverloaded() {
    return new RangeException(
        ErrorCode.OVERLOADED, "too many reads of pages are running; retry later");
  }

  public ErrorCode getCode() {
    return code;
  }
}
