package dev.weir.core.cluster.absence;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Map;

/**
 * A member's answer to the metadata leader's poll.
 *
 * @param working whether the process is the member, and its disk syncs or is merely full
 * @param degraded whether its copies must be restored elsewhere if its condition lasts, although it
 *     works
 * @param missesMostPeers whether more than half of its replication peers are unreachable from it
 * @param restoring whether a restore holds collection on this node
 * @param watermarkMs the highest of its partitions
 * @param sizesByPartition in a unit that is common only to this map; empty unless a member is
 *     absent
 */
public record MemberReport(
    boolean working,
    boolean degraded,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean missesMostPeers,
    long diskBytes,
    long freeDiskBytes,
    boolean diskLow,
    boolean restoring,
    long durableEpoch,
    long watermarkMs,
    HolderReport holders,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Integer, Long> sizesByPartition) {
  boolean isPresent() {
    return working && !degraded;
  }
}
