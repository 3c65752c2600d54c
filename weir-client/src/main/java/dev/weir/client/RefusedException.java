package dev.weir.client;

import dev.weir.protocol.ErrorCode;

/** No attempt of the operation stored anything, so sending it again cannot create a duplicate. */
public final class RefusedException extends WeirException {
  private static final long serialVersionUID = 1L;

  RefusedException(ErrorCode code, String message) {
    super(code, message);
  }
}
