package dev.weir.core.replication.watermark;

/**
 * What each node of a set has durably promised.
 *
 * <p>What counts as a hint depends on the ring, so {@code deliveredMs} is valid only for a
 * partition whose placement did not change from {@code minViewEpoch} to {@code maxViewEpoch}, the
 * views in which the nodes delivered their hints.
 *
 * @param stampFloorMs it refuses writes with a lower stamp
 * @param horizonMs it coordinates no new write with a lower horizon
 * @param deliveredMs it refuses writes with a lower horizon, and has delivered its hints of them
 */
record MemberTimeBounds(
    long stampFloorMs, long horizonMs, long deliveredMs, long minViewEpoch, long maxViewEpoch) {
  /** Returns the promises of the union of both sets of nodes. */
  MemberTimeBounds merge(MemberTimeBounds other) {
    return new MemberTimeBounds(
        Math.min(stampFloorMs, other.stampFloorMs),
        Math.min(horizonMs, other.horizonMs),
        Math.min(deliveredMs, other.deliveredMs),
        Math.min(minViewEpoch, other.minViewEpoch),
        Math.max(maxViewEpoch, other.maxViewEpoch));
  }
}
