package dev.weir.core.cluster.dataloss;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.weir.core.net.NodeId;
import java.util.List;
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
 * @param laggingPeers those from which the node may lack writes
 */
public record CopyStatus(
    @Nullable Long hintAgeMs,
    @Nullable Long syncLagMs,
    boolean unsyncedOutage,
    int unconfirmedNodeCount,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<NodeId> laggingPeers) {
  /**
   * Under load, the exchange needs up to 3 rounds of 1 s to compare a write, and a sample as many
   * again.
   */
  private static final long MAX_LAG_MS = 10_000;

  public static boolean isLagging(@Nullable Long ageMs) {
    return ageMs == null || ageMs > MAX_LAG_MS;
  }
}
