package dev.weir.storage.run;

import dev.weir.storage.log.UnreadableBlockException;

/** Decides whether a scan of runs fails at an unreadable block. */
public interface ReadErrorHandler {
  ReadErrorHandler RETHROW =
      error -> {
        throw error;
      };

  /** If this returns, the scan omits the entries that need the block. Runs on a reader thread. */
  void handleError(UnreadableBlockException error) throws UnreadableBlockException;
}
