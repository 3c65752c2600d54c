package dev.weir.core.admin;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.MemberState;
import dev.weir.core.store.StoreStatus;
import java.util.function.BooleanSupplier;

/**
 * Decides whether this node's disk is too full for its partitions. The writes that it refuses wait
 * as hints, which stop the watermark of every partition.
 *
 * <p>Thread ownership: the event loop.
 */
final class FullDiskCheck {
  /** What filled the disk then takes at most 80% of it, as on the target of a restoration. */
  private static final double MIN_GROWTH_FACTOR = 1.25;

  private final NodeId selfId;

  /** The usable space that ends the absence; 0 unless a full disk began the restoration. */
  private long requiredBytes;

  FullDiskCheck(NodeId selfId) {
    this.selfId = selfId;
  }

  /** Giving up its partitions empties the disk, which would fill again after a readmission. */
  boolean isTooFull(ClusterView view, StoreStatus store, BooleanSupplier isLagging) {
    boolean isRefusingBacklog = store.hasFullDisk() && isLagging.getAsBoolean();
    long usableBytes = store.diskBytes() + store.freeDiskBytes();
    if (!view.getMemberList().hasState(selfId, MemberState.ABSENT)) {
      requiredBytes = isRefusingBacklog ? 1 + (long) (MIN_GROWTH_FACTOR * usableBytes) : 0;
      return isRefusingBacklog;
    }
    return isRefusingBacklog
        || (requiredBytes > 0 && (store.diskLow() || usableBytes < requiredBytes));
  }
}
