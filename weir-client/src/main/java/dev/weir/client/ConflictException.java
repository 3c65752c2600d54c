package dev.weir.client;

import dev.weir.protocol.ErrorCode;

/**
 * The key's state rejects the write: {@code SUPERSEDED} or {@code SIBLINGS}. The write is not
 * acknowledged and repeating it does not help. After {@code SUPERSEDED} no attempt takes effect.
 * After {@code SIBLINGS}, a write without a context may still appear.
 */
public final class ConflictException extends WeirException {
  private static final long serialVersionUID = 1L;

  ConflictException(ErrorCode code, String message) {
    super(code, message);
  }
}
