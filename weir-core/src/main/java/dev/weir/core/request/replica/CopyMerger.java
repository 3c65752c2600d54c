package dev.weir.core.request.replica;

import dev.weir.core.context.NodeContext;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.LateMarkers;
import dev.weir.core.version.ReplacedOriginals;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Combines replicas' copies into the state that a quorum read shows. Every read path uses it,
 * because {@link KeyState#merge} alone lets a late marker remove an acknowledged value.
 *
 * @param nowMs the stamp clock's time
 * @param keepsWriter see {@link LateMarkers#preserveValues}
 * @param maxCompleteMs no replica is complete beyond this time
 */
public record CopyMerger(long nowMs, boolean keepsWriter, long maxCompleteMs) {
  /** For copies that include the replica with the highest complete time. */
  public CopyMerger(long nowMs, boolean keepsWriter) {
    this(nowMs, keepsWriter, /* maxCompleteMs= */ 0);
  }

  /** The result is valid for one merge. */
  public static CopyMerger of(NodeContext context) {
    return new CopyMerger(
        context.stamps().getMillis(),
        /* keepsWriter= */ true,
        context.stamps().getHorizonFloorMs());
  }

  /** Returns what a replica stores once it has pulled from all of {@code copies}. */
  public KeyState mergeCopies(List<ReplicaCopy> copies) {
    KeyState merged = joinCopies(copies, /* skippedIndex= */ -1);
    for (int i = 0; i < copies.size(); i++) {
      ReplicaCopy copy = copies.get(i);
      KeyState others = joinCopies(copies, i);
      KeyState preserved =
          LateMarkers.preserveValues(copy.state(), copy.watermarkMs(), nowMs, others, keepsWriter);
      if (keepsWriter) {
        preserved =
            preserved.merge(
                ReplacedOriginals.preserveMarkers(copy.state(), copy.watermarkMs(), nowMs, others));
      }
      if (!preserved.isEmpty()) {
        merged = StateParts.attachValues(merged.merge(preserved), preserved::findVersion);
      }
    }
    for (int i = 0; i < copies.size(); i++) {
      merged = ReplacedOriginals.removeCopies(merged, copies.get(i).state());
    }
    return merged;
  }

  /**
   * Returns the one copy that would remove a version which repair keeps if no other holder has that
   * copy's marker, or if another replica has a higher complete time; or null. A read must not merge
   * it: only repair asks all holders.
   */
  public @Nullable ReplicaCopy findUndecidedCopy(List<ReplicaCopy> copies) {
    for (int i = 0; i < copies.size(); i++) {
      ReplicaCopy copy = copies.get(i);
      KeyState others = joinCopies(copies, i);
      for (Version version :
          LateMarkers.listUndecidedVersions(
              copy.state(), copy.watermarkMs(), maxCompleteMs, nowMs, others)) {
        List<ReplicaCopy> removers =
            copies.stream()
                .filter(it -> LateMarkers.removesVersion(copy.state(), version, it.state()))
                .toList();
        if (removers.size() == 1 && LateMarkers.removesVersion(copy.state(), version, others)) {
          return removers.get(0);
        }
      }
    }
    return null;
  }

  /** As {@link #mergeCopies}. Throws {@link UndecidedKeyException} for an undecided copy. */
  public KeyState mergeDecidedCopies(List<ReplicaCopy> copies) {
    ReplicaCopy undecided = findUndecidedCopy(copies);
    if (undecided != null) {
      throw new UndecidedKeyException(undecided.node());
    }
    return mergeCopies(copies);
  }

  private static KeyState joinCopies(List<ReplicaCopy> copies, int skippedIndex) {
    KeyState joined = KeyState.EMPTY;
    for (int i = 0; i < copies.size(); i++) {
      joined = i == skippedIndex ? joined : joined.merge(copies.get(i).state());
    }
    return joined;
  }

  /**
   * Merges pages that start at one position. The result ends where the shortest does, because only
   * so far has every replica reported. Throws as {@link #mergeDecidedCopies} does.
   */
  public KeyPage mergePages(List<ReplicaPage> pages, Comparator<Key> scanOrder) {
    Key lastKey =
        pages.stream()
            .map(it -> it.page().lastKey())
            .filter(Objects::nonNull)
            .min(scanOrder)
            .orElse(null);
    var copiesByKey = new TreeMap<Key, List<ReplicaCopy>>(scanOrder);
    for (ReplicaPage page : pages) {
      for (KeyEntry entry : page.page().entries()) {
        if (lastKey == null || scanOrder.compare(entry.key(), lastKey) <= 0) {
          copiesByKey
              .computeIfAbsent(entry.key(), key -> new ArrayList<>(pages.size()))
              .add(new ReplicaCopy(page.node(), entry.state(), page.watermarkMs()));
        }
      }
    }
    List<KeyEntry> entries = new ArrayList<>(copiesByKey.size());
    copiesByKey.forEach(
        (key, copies) -> entries.add(new KeyEntry(key, mergeDecidedCopies(copies))));
    return new KeyPage(entries, lastKey);
  }
}
