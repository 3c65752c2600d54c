package dev.weir.protocol;

/** A malformed frame. The stream position is lost, so the connection must be closed. */
public final class RespProtocolException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public RespProtocolException(String message) {
    super("Protocol error: " + message);
  }
}
