package dev.weir.storage.run;

import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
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
  public @Nullable KeyState findFollowingState(int keyPartitionIndex, Key key) {
    if (keyPartitionIndex == partitionIndex) {
      for (RunCursor cursor : cursors) {
        if (cursor.tryAdvanceTo(key)) {
          return cursor.getState();
        }
      }
    }
    return null;
  }

  /** As {@link RunReader#findState}. */
  public KeyState findState(int keyPartitionIndex, Key key) throws IOException {
    RunCursor entry = runs.findEntry(keyPartitionIndex, key);
    if (entry == null) {
      return KeyState.EMPTY;
    }
    if (keyPartitionIndex != partitionIndex) {
      partitionIndex = keyPartitionIndex;
      cursors.clear();
    } else if (cursors.size() == MAX_CURSOR_COUNT) {
      cursors.removeLast();
    }
    cursors.addFirst(entry);
    return entry.getState();
  }
}
