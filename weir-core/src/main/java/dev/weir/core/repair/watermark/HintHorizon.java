package dev.weir.core.repair.watermark;

/**
 * A time below which a set of nodes holds no hint and will accept none.
 *
 * <p>What counts as a hint depends on the ring, so the claim is valid only for a partition whose
 * placement did not change from {@code minViewEpoch} to {@code maxViewEpoch}, the views in which
 * the nodes checked their data.
 */
record HintHorizon(long timeMs, long minViewEpoch, long maxViewEpoch) {
  /** Returns the claim for the union of both sets of nodes. */
  HintHorizon merge(HintHorizon other) {
    return new HintHorizon(
        Math.min(timeMs, other.timeMs),
        Math.min(minViewEpoch, other.minViewEpoch),
        Math.max(maxViewEpoch, other.maxViewEpoch));
  }
}
