package dev.weir.core.durability.copies;

import org.jspecify.annotations.Nullable;

/**
 * How far one node is from having, and from having passed on, every write. An age is null if it
 * reaches back before the start of the process.
 *
 * @param hintAgeMs the node has delivered all hints older than this
 * @param syncLagMs the node has all that its peers had of its partitions this long ago
 * @param unsyncedOutage whether writes may have bypassed the node since then
 * @param unconfirmedNodeCount members that may hold a last copy, and banned former holders; see
 *     {@link LastCopyTracker}
 */
public record CopyStatus(
    @Nullable Long hintAgeMs,
    @Nullable Long syncLagMs,
    boolean unsyncedOutage,
    int unconfirmedNodeCount) {}
