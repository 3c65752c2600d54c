package dev.weir.server.data;

import dev.weir.protocol.ErrorCode;

/** A client request that is refused before it has any effect. */
public final class RequestException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;

  public RequestException(ErrorCode code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  /** Creates a syntax error. */
  public RequestException(String message) {
    this(ErrorCode.ERR, message);
  }

  public ErrorCode getCode() {
    return code;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
