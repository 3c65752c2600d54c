package dev.weir.cli.api;

/** A node answered an operator request with an HTTP error status. */
public final class RequestRefusedException extends CommandException {
  private static final long serialVersionUID = 1L;

  private final int httpStatus;

  RequestRefusedException(int httpStatus, String message) {
    super(message);
    this.httpStatus = httpStatus;
  }

  public int getHttpStatus() {
    return httpStatus;
  }
}
