package dev.weir.server.admin;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Transfer;
import dev.weir.protocol.Slots;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replies that describe ownership. */
final class RingReplies {
  record Ring(long epoch, List<Partition> partitions) {}

  /**
   * @param moving {@code SOURCE->TARGET} during a transfer
   * @param excluded the replica that counts in no quorum
   * @param exclusionComplete whether another replica can catch up without {@code excluded}
   */
  record Partition(
      int index,
      long epoch,
      String slots,
      List<NodeId> replicas,
      List<NodeId> fallbacks,
      @Nullable String moving,
      @Nullable NodeId excluded,
      boolean exclusionComplete) {}

  record Location(
      long epoch, int slot, int partition, List<NodeId> replicas, List<NodeId> fallbacks) {}

  private RingReplies() {}

  static Ring describeRing(@Nullable ClusterView view) {
    if (view == null) {
      return new Ring(0, List.of());
    }
    return new Ring(
        view.getEpoch(),
        view.getPlacements().stream()
            .map(placement -> describePartition(view, placement))
            .toList());
  }

  static Location locateKey(ClusterView view, byte[] key) {
    int slot = Slots.getSlot(key);
    Placement placement = view.getPlacement(view.getPartitionIndex(slot));
    return new Location(
        view.getEpoch(),
        slot,
        placement.partitionIndex(),
        placement.replicas(),
        placement.fallbacks());
  }

  private static Partition describePartition(ClusterView view, Placement placement) {
    int index = placement.partitionIndex();
    Transfer transfer = placement.transfer();
    return new Partition(
        index,
        placement.epoch(),
        view.getFirstSlot(index) + "-" + (view.getFirstSlot(index + 1) - 1),
        placement.replicas(),
        placement.fallbacks(),
        transfer == null ? null : transfer.source() + "->" + transfer.target(),
        placement.inSync().excluded(),
        placement.inSync().isExclusionComplete());
  }
}
