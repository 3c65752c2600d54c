package dev.weir.core.cluster.absence;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.weir.core.net.NodeId;
import java.util.List;

/**
 * What one node has replicated of the writes that former holders may have acknowledged.
 *
 * @param partitions those for which it can vouch; only those with former holders, unless {@link
 *     dev.weir.core.ring.AbsenceState#sameHostCopies} is set
 * @param upgradeDelivered whether it has delivered its hints from before the upgrade, and tracks no
 *     loss of a copy
 * @param unconfirmedNodes the withdrawn nodes that may hold a last copy after such a loss
 * @param undelivered whether it is such a node itself, and has yet to hand off a partition that no
 *     longer lists it
 */
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public record HolderReport(
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Partition> partitions,
    boolean upgradeDelivered,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<NodeId> unconfirmedNodes,
    boolean undelivered) {
  public static final HolderReport EMPTY = new HolderReport(List.of(), false, List.of(), false);

  /**
   * The node has saved the view of {@code viewEpoch}. It has since delivered its hints or, as a
   * replica, pulled from the other replicas after they had saved that view.
   *
   * @param viewEpoch that of the {@link dev.weir.core.ring.FormerHolders}
   * @param unsyncedReplicas those from which it has yet to pull
   */
  public record Partition(
      int partitionIndex, long viewEpoch, long placementEpoch, List<NodeId> unsyncedReplicas) {}
}
