package dev.weir.client;

import dev.weir.protocol.ErrorCode;

/**
 * The key's state rejects the write: {@code SUPERSEDED} or {@code SIBLINGS}. The write is not
 * acknowledged and repeating it does not help. A replica that lacked that state may have stored it.
 */
public final class ConflictException extends WeirException {
  private static final long serialVersionUID = 1L;

  ConflictException(ErrorCode code, String message) {
    super(code, message);
  }
}
