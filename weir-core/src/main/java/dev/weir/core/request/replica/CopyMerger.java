package dev.weir.core.request.replica;

import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** Joins the copies of a quorum read. */
public final class CopyMerger {
  private CopyMerger() {}

  public static KeyState mergeCopies(List<ReplicaCopy> copies) {
    KeyState joined = KeyState.EMPTY;
    for (int i = 0; i < copies.size(); i++) {
      joined = joined.merge(copies.get(i).state());
    }
    return joined;
  }

  /**
   * Merges pages that start at one position. The result ends where the shortest does, because only
   * so far has every replica reported.
   */
  public static KeyPage mergePages(List<ReplicaPage> pages, Comparator<Key> scanOrder) {
    Key lastKey =
        pages.stream()
            .map(it -> it.page().lastKey())
            .filter(Objects::nonNull)
            .min(scanOrder)
            .orElse(null);
    var statesByKey = new TreeMap<Key, KeyState>(scanOrder);
    for (ReplicaPage page : pages) {
      for (KeyEntry entry : page.page().entries()) {
        if (lastKey == null || scanOrder.compare(entry.key(), lastKey) <= 0) {
          statesByKey.merge(entry.key(), entry.state(), KeyState::merge);
        }
      }
    }
    List<KeyEntry> entries = new ArrayList<>(statesByKey.size());
    statesByKey.forEach((key, state) -> entries.add(new KeyEntry(key, state)));
    return new KeyPage(entries, lastKey);
  }
}
