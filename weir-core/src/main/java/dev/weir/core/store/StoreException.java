package dev.weir.core.store;

import dev.weir.core.runtime.OperationException;

/** The disk failed, is full or holds corrupt data, or a storage queue is full. */
public final class StoreException extends OperationException {
  private static final long serialVersionUID = 1L;

  public StoreException(String message) {
    super(message);
  }
}
