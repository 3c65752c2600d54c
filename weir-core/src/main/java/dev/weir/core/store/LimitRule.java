package dev.weir.core.store;

import dev.weir.core.version.KeyLimits;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;

/**
 * Decides whether the client write {@code write}, which turns {@code current} into {@code merged},
 * exceeds a limit.
 *
 * <p>Invariant: no limit refuses a write that has the key's current context and adds no entry.
 */
record LimitRule(
    KeyState current, KeyState merged, Version write, KeyLimits limits, ReadTime readTime) {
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
    boolean lowersSiblingCount = countSiblings(merged) < countSiblings(current);
    return hasTooManyEntries(lowersSiblingCount)
        || (entryCount > current.countMetadataEntries()
            && entryCount - countExemptEntries() > limits.maxEntryCount()
            && !lowersSiblingCount
            && !isReplacing());
  }

  /** New writers fill only half of the capacity, so that deletes and known writers have room. */
  private boolean hasTooManyEntries(boolean lowersSiblingCount) {
    int entryCount = merged.vector().countWriterEntries();
    boolean usesReserve =
        lowersSiblingCount
            || !write.dot().actor().isWriter()
            || current.vector().isSuccessor(write.dot());
    return entryCount > current.vector().countWriterEntries()
        && entryCount > (usesReserve ? 2 : 1) * limits.getMaxWriterEntryCount();
  }

  /**
   * Counts the frozen ranges, and the entries of replaced writes beyond {@code
   * retainedWriterCount}. No context reduces them, so they would refuse every write without one for
   * ever.
   */
  private long countExemptEntries() {
    long heldCount = current.versions().stream().filter(it -> it.dot().actor().isWriter()).count();
    return current.vector().countFrozenRanges()
        + Math.max(
            0, current.vector().countWriterEntries() - heldCount - limits.retainedWriterCount());
  }

  /** The last case is the current context of a key that has only expired values. */
  private boolean isReplacing() {
    return current.vector().isSuccessor(write.dot())
        || current.versions().stream().anyMatch(it -> merged.findVersion(it.dot()) == null)
        || current.selectVisibleVersions(0).versions().stream()
            .noneMatch(it -> it.kind() == Version.Kind.TOMBSTONE || isSibling(it));
  }

  private long countSiblings(KeyState state) {
    return state.selectVisibleVersions(0).versions().stream().filter(this::isSibling).count();
  }

  /**
   * Counts no value that reads hide, because no context covers it. A value whose measured age has
   * reached its TTL has expired on the stamp clock too.
   */
  private boolean isSibling(Version version) {
    return version.kind() == Version.Kind.VALUE
        && readTime.getExpiryStampMs(version) > write.timestampMs();
  }
}
