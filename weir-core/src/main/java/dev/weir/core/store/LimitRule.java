package dev.weir.core.store;

import dev.weir.core.version.Downtime;
import dev.weir.core.version.KeyLimits;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.StampLag;
import dev.weir.core.version.Version;

/**
 * Decides whether the client write {@code write}, which turns {@code current} into {@code merged},
 * exceeds a limit.
 *
 * <p>Invariant: no limit refuses the write that would reduce the key.
 */
record LimitRule(KeyState current, KeyState merged, Version write, KeyLimits limits) {
  boolean hasTooManySiblings() {
    if (merged.versions().size() <= limits.maxSiblingCount()) {
      return false;
    }
    long siblingCount = countSiblings(merged);
    return siblingCount > limits.maxSiblingCount() && siblingCount > countSiblings(current);
  }

  /** Both states are collected. */
  boolean hasTooMuchMetadata() {
    int entryCount = merged.countMetadataEntries();
    return entryCount > current.countMetadataEntries()
        && countSiblings(merged) >= countSiblings(current)
        && entryCount
            > (isReplacing() ? limits.getMaxReplacingEntryCount() : limits.maxEntryCount());
  }

  /** The last case is the current context of a key that has only expired values. */
  private boolean isReplacing() {
    return current.vector().isSuccessor(write.dot())
        || current.versions().stream().anyMatch(it -> merged.findVersion(it.dot()) == null)
        || current.versions().stream()
            .noneMatch(it -> it.kind() == Version.Kind.TOMBSTONE || isSibling(it));
  }

  private long countSiblings(KeyState state) {
    return state.versions().stream().filter(this::isSibling).count();
  }

  /** No context covers a value that reads hide, so such a value must not count. */
  private boolean isSibling(Version version) {
    var time = new ReadTime(write.writtenAtMs(), write.timestampMs(), StampLag.NONE, Downtime.NONE);
    return version.isLive(time.wallMs()) && time.isLive(version);
  }
}
