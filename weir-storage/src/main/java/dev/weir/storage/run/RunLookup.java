package dev.weir.storage.run;

import dev.weir.core.version.KeyState;
import dev.weir.storage.index.PartitionKey;
import java.io.IOException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Looks up a batch of keys in runs. Hint offers and repair pages are in key order, so most of their
 * keys directly follow an earlier one in its run, and need no search. Blocking; one thread.
 */
public final class RunLookup {
  private static final int MAX_CURSOR_COUNT = 32;

  private final RunReader runs;

  /** The latest is first. */
  private final ArrayDeque<RunCursor> cursors = new ArrayDeque<>();

  private int partitionIndex;

  public RunLookup(RunReader runs) {
    this.runs = runs;
  }

  /**
   * Returns the state of the key's live entry if it follows one that was found, and otherwise null.
   */
  public @Nullable KeyState findFollowingState(PartitionKey key) {
    if (key.partitionIndex() == partitionIndex) {
      for (RunCursor cursor : cursors) {
        if (cursor.tryAdvanceTo(key.key())) {
          return cursor.getState();
        }
      }
    }
    return null;
  }

  /** As {@link RunReader#findState}. */
  public KeyState findState(PartitionKey key) throws IOException {
    RunCursor entry = runs.findEntry(key.partitionIndex(), key.key());
    if (entry == null) {
      return KeyState.EMPTY;
    }
    if (key.partitionIndex() != partitionIndex) {
      partitionIndex = key.partitionIndex();
      cursors.clear();
    } else if (cursors.size() == MAX_CURSOR_COUNT) {
      cursors.removeLast();
    }
    cursors.addFirst(entry);
    return entry.getState();
  }
}
