package dev.weir.core.version;

import org.jspecify.annotations.Nullable;

/**
 * The write path's entry to the rules for a key that has one actor id in several origins, or a
 * preserved copy. Writers have such origins only in data of releases up to 0.4.1. For any other
 * key, each method returns its argument or null.
 */
public final class OriginRules {
  private OriginRules() {}

  /** Returns a client's {@code write} in the branch that its writer continues. */
  public static KeyState routeWrite(KeyState current, KeyState write) {
    if (!current.vector().hasOrigins()) {
      return write;
    }
    return PreservedCopies.hasCopy(current, write.versions().get(0))
        ? PreservedCopies.moveRetry(current, write)
        : PreservedCopies.extendContext(current, WriterBranches.routeWrite(current, write));
  }

  /** As {@link #routeWrite}, for the version alone. */
  public static Version routeVersion(KeyState current, Version write) {
    return current.vector().hasOrigins()
        ? routeWrite(current, KeyState.ofWrite(write, VersionVector.EMPTY)).versions().get(0)
        : write;
  }

  /**
   * Returns the entry of another origin that refuses the routed {@code write}, which turns {@code
   * current} into {@code joined}.
   */
  public static @Nullable WriterEntry findHidingEntry(
      KeyState current, KeyState joined, Version write) {
    if (!joined.vector().hasOrigins()) {
      return null;
    }
    WriterEntry entry = CrossOriginRule.findHidingEntry(joined, write);
    // A replica with a later watermark may have collected the restart, and would free the write.
    return entry == null && WriterBranches.continuesRestart(current, write)
        ? CrossOriginRule.findHidingEntry(current.collect(write.horizonMs()), write)
        : entry;
  }

  /** Returns an entry of another origin that refuses {@code write} only in its grace period. */
  public static @Nullable WriterEntry findEndingEntry(KeyState current, Version write) {
    return current.vector().hasOrigins()
        ? CrossOriginRule.findRememberedEntry(current, write)
        : null;
  }

  /** Removes from the join of both states the versions that another origin has replaced. */
  public static KeyState removeVersions(KeyState current, KeyState delta, KeyState joined) {
    if (!joined.vector().hasSharedActorId() && !PreservedCopies.hasCopyWithoutWriter(joined)) {
      return joined;
    }
    return CrossOriginRule.freeVersions(
        PreservedCopies.removeCopies(PreservedCopies.removeCopies(joined, current), delta));
  }
}
