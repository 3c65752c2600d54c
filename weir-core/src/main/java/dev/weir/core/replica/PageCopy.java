package dev.weir.core.replica;

import dev.weir.core.net.NodeId;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** One replica's page of a key range, in a quorum. */
public record PageCopy(NodeId node, CopyTimes times, KeyPage page) {
  /**
   * Merges pages that start at one position. The result ends where the shortest does, because only
   * so far has every replica reported. A key that a page lacks has the empty state there.
   */
  public static KeyPage mergeCopies(List<PageCopy> copies, Comparator<Key> scanOrder) {
    Key lastKey =
        copies.stream()
            .map(copy -> copy.page.lastKey())
            .filter(Objects::nonNull)
            .min(scanOrder)
            .orElse(null);
    var statesByKey = new TreeMap<Key, KeyState[]>(scanOrder);
    for (int i = 0; i < copies.size(); i++) {
      for (KeyEntry entry : copies.get(i).page.entries()) {
        if (lastKey == null || scanOrder.compare(entry.key(), lastKey) <= 0) {
          statesByKey.computeIfAbsent(entry.key(), key -> new KeyState[copies.size()])[i] =
              entry.state();
        }
      }
    }
    List<KeyEntry> entries = new ArrayList<>();
    statesByKey.forEach(
        (key, states) -> {
          KeyState merged = mergeStates(copies, states);
          if (!merged.versions().isEmpty()) {
            entries.add(new KeyEntry(key, merged));
          }
        });
    return new KeyPage(entries, lastKey);
  }

  private static KeyState mergeStates(List<PageCopy> copies, KeyState[] states) {
    List<ReplicaCopy> keyCopies = new ArrayList<>();
    for (int i = 0; i < states.length; i++) {
      PageCopy copy = copies.get(i);
      keyCopies.add(
          new ReplicaCopy(
              copy.node, Objects.requireNonNullElse(states[i], KeyState.EMPTY), copy.times));
    }
    return ReplicaCopy.mergeCopies(keyCopies);
  }
}
