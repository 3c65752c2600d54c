package dev.weir.core.store;

import dev.weir.core.version.KeyState;
import java.util.List;

/**
 * Ends a batch of states by the size of their metadata. A count of keys does not bound it: one key
 * within the limits takes up to 200 KB of heap without its values.
 */
public final class MetadataLimit {
  /** This many entries of each key are bounded by the batch's count of keys. */
  private static final int UNCOUNTED_ENTRY_COUNT = 8;

  private static final int MAX_ENTRY_COUNT = 2048;

  private int entryCount;

  /** Returns {@code states} through the one that reaches the limit. */
  public static List<KeyState> selectPrefix(List<KeyState> states) {
    var limit = new MetadataLimit();
    for (int i = 0; i < states.size(); i++) {
      if (limit.isReached()) {
        return List.copyOf(states.subList(0, i));
      }
      limit.addState(states.get(i));
    }
    return states;
  }

  public void addState(KeyState state) {
    entryCount += countEntries(state);
  }

  /** Returns the entries of {@code state} that count towards the limit. */
  public static int countEntries(KeyState state) {
    return Math.max(0, state.countMetadataEntries() - UNCOUNTED_ENTRY_COUNT);
  }

  public boolean isReached() {
    return entryCount >= MAX_ENTRY_COUNT;
  }
}
