package dev.weir.storage.log;

import dev.weir.core.store.StoreException;
import java.io.IOException;

/** A block of {@link BadSectors} that may still recover. */
public final class UnreadableBlockException extends IOException {
  private static final long serialVersionUID = 1L;

  UnreadableBlockException(String file, int offset) {
    super(StoreException.UNREADABLE_BLOCK_ERROR + file + ", offset=" + offset);
  }
}
