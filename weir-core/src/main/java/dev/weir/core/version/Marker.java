package dev.weir.core.version;

/**
 * What a key remembers of one write of a writer. It covers that dot and the writer's earlier
 * positions, but only for versions whose horizon has not passed {@code boundMs}.
 */
record Marker(Dot dot, long timestampMs, long boundMs) {
  /** Merges the markers of a write and its retry. */
  Marker merge(Marker other) {
    boolean isOtherPreferred =
        other.boundMs > boundMs || (other.boundMs == boundMs && other.timestampMs < timestampMs);
    return isOtherPreferred ? other : this;
  }
}
