package dev.weir.core.version;

/** Compares the writer entries that a write carries in its context with those of a stored state. */
public final class ContextEntries {
  private ContextEntries() {}

  /**
   * Returns whether merging {@code write} into {@code state} adds or prolongs an entry of a writer
   * other than its own. Such an entry replaces lower sequences that {@code state} would accept.
   *
   * @param horizonMs entries with a lower bound are ignored, since they cover no new write
   */
  public static boolean addsEntry(KeyState state, KeyState write, long horizonMs) {
    Actor writer = write.versions().get(0).dot().actor();
    return state.merge(write).vector().coverages.stream()
        .filter(coverage -> coverage instanceof WriterCoverage && !coverage.actor().equals(writer))
        .flatMap(coverage -> ((WriterCoverage) coverage).entries.stream())
        .anyMatch(entry -> entry.localBoundMs() >= horizonMs && !hasBound(state.vector(), entry));
  }

  private static boolean hasBound(VersionVector vector, WriterEntry entry) {
    WriterEntry known = vector.findEntry(entry.dot());
    return (known != null && known.coverBoundMs() >= entry.coverBoundMs())
        || vector.findCoveringDot(entry.dot(), entry.coverBoundMs()) != null;
  }
}
