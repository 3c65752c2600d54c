package dev.weir.core.absence;

/**
 * A member's answer to the metadata leader's poll.
 *
 * @param working whether the process is the member, and its disk syncs or is merely full
 * @param degraded whether its copies must be restored elsewhere if its condition lasts, although it
 *     works
 * @param restoring whether a restore holds collection on this node
 * @param watermarkMs the highest of its partitions
 */
public record MemberReport(
    boolean working,
    boolean degraded,
    long diskBytes,
    long freeDiskBytes,
    boolean diskLow,
    boolean restoring,
    long durableEpoch,
    long watermarkMs,
    HolderReport holders) {
  boolean isPresent() {
    return working && !degraded;
  }
}
