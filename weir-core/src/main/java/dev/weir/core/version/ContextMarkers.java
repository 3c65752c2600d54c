package dev.weir.core.version;

/** Compares the writer markers that a write carries in its context with those of a stored state. */
public final class ContextMarkers {
  private ContextMarkers() {}

  /**
   * Returns whether merging {@code write} into {@code state} adds a marker of a writer other than
   * its own. Such a marker replaces lower sequences that {@code state} would still accept.
   *
   * @param horizonMs markers with a lower bound are ignored, since they cover no new write
   */
  public static boolean addsMarker(KeyState state, KeyState write, long horizonMs) {
    Actor writer = write.versions().get(0).dot().actor();
    return state.merge(write).vector().coverages.stream()
        .filter(coverage -> coverage instanceof WriterCoverage && !coverage.actor().equals(writer))
        .flatMap(coverage -> ((WriterCoverage) coverage).markers.stream())
        .anyMatch(
            marker ->
                marker.localBoundMs() >= horizonMs
                    && state.vector().findCoveringDot(marker.dot(), marker.coverBoundMs()) == null);
  }
}
