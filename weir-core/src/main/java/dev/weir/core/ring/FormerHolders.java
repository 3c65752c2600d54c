package dev.weir.core.ring;

import dev.weir.core.net.NodeId;
import java.util.List;

/**
 * The nodes that have stopped being {@link Holders} of a partition, and may still have one of the
 * two acknowledged copies of a write. They may be banned.
 *
 * @param viewEpoch that of the last view in which the partition lost a holder or which set {@link
 *     AbsenceState#sameHostCopies}, or 0. A coordinator with an older view counts no copy on a node
 *     that has this one.
 */
public record FormerHolders(long viewEpoch, List<NodeId> nodes) {
  public static final FormerHolders NONE = new FormerHolders(0, List.of());

  public FormerHolders {
    nodes = List.copyOf(nodes);
  }
}
