package dev.weir.client;

import dev.weir.protocol.ErrorCode;

/**
 * The operation was sent and has no definite result: a write may or may not appear later. A read or
 * a write with a writer is safe to repeat. Repeating a write with no writer can add a sibling.
 */
public final class OutcomeUnknownException extends WeirException {
  private static final long serialVersionUID = 1L;

  OutcomeUnknownException(ErrorCode code, String message) {
    super(code, message);
  }
}
