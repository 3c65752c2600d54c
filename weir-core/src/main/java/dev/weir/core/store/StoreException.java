package dev.weir.core.store;

import dev.weir.core.runtime.OperationException;

/** The disk failed, is full or holds corrupt data, or a storage queue is full. */
public final class StoreException extends OperationException {
  private static final long serialVersionUID = 1L;

  /** Part of the message if one block is unreadable on a disk that reads others. */
  public static final String UNREADABLE_BLOCK_ERROR = "unreadable block: file=";

  /** Also holds for such a failure of another node, of which only the message arrives. */
  public static boolean isUnreadableBlock(Throwable failure) {
    return unwrap(failure) instanceof OperationException cause
        && String.valueOf(cause.getMessage()).contains(UNREADABLE_BLOCK_ERROR);
  }

  public StoreException(String message) {
    super(message);
  }
}
