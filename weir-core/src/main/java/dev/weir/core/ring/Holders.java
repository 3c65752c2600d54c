package dev.weir.core.ring;

import dev.weir.core.net.NodeId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Which nodes can have an acknowledged copy of a write, in one view. See
 * journal/bounded-holders.md.
 *
 * <p>The <em>holders</em> of a partition are its owners and fallbacks that are neither banned nor
 * {@linkplain #isWithdrawn withdrawn}. They and its {@link FormerHolders} are <em>listed</em>. Two
 * nodes that one partition lists are <em>related</em>.
 *
 * <p>Invariant: once {@link #areBounded}, every acknowledged write is on two listed nodes of its
 * partition, or on one after a disk is lost.
 */
public record Holders(ClusterView view) {
  /** Returns false while any two members may have a write, as the previous release allowed. */
  public boolean areBounded() {
    return areEnforced() && !view.getControl().absence().unboundedHints();
  }

  /** Returns false during a rolling upgrade, in which any member's copy counts. */
  public boolean areEnforced() {
    return view.getControl().protocol().isUpgraded();
  }

  /** Returns whether a copy of a new write on {@code node} counts towards its acknowledgement. */
  public boolean countsCopy(int partitionIndex, NodeId node) {
    Placement placement = view.getPlacement(partitionIndex);
    return (placement.isOwner(node)
            || placement.fallbacks().contains(node)
            || view.getLeavingFallbacks().contains(node)
            || !areEnforced())
        && !view.isBanned(node)
        && !isWithdrawn(placement, node);
  }

  /**
   * A silent member stops being a holder long before its copies are restored, so that the reboot of
   * a related node does not prevent its fence. An owner stays one while an {@code OK} write may
   * depend on it.
   */
  public boolean isWithdrawn(Placement placement, NodeId node) {
    return !view.getWithdrawnNodes().isEmpty()
        && view.getWithdrawnNodes().contains(node)
        && (!placement.isOwner(node)
            || (placement.inSync().isExcluded(node) && placement.inSync().isExclusionComplete()));
  }

  /** Returns the holders in order of preference. */
  public List<NodeId> listHolders(Placement placement) {
    Set<NodeId> nodes = new LinkedHashSet<>(placement.replicas());
    nodes.addAll(placement.fallbacks());
    nodes.addAll(placement.getNextReplicas());
    nodes.addAll(view.getLeavingFallbacks());
    nodes.removeIf(node -> view.isBanned(node) || isWithdrawn(placement, node));
    return List.copyOf(nodes);
  }

  public List<NodeId> getListedNodes(Placement placement) {
    return Stream.concat(
            listHolders(placement).stream(), placement.formerHolders().nodes().stream())
        .toList();
  }

  /**
   * Returns the placements that list or have withdrawn {@code node}, which are all until {@link
   * #areBounded}.
   */
  public List<Placement> findListingPlacements(NodeId node) {
    if (!areBounded() || view.getLeavingFallbacks().contains(node)) {
      return view.getPlacements();
    }
    return view.getNamingPartitions(node).stream().map(view::getPlacement).toList();
  }

  /**
   * Returns the nodes that may have acknowledged a write together with {@code node}, and itself.
   */
  public Set<NodeId> findRelatedNodes(NodeId node) {
    Set<NodeId> nodes = new TreeSet<>(List.of(node));
    if (areBounded()) {
      findListingPlacements(node).forEach(placement -> nodes.addAll(getListedNodes(placement)));
    } else {
      nodes.addAll(view.getMemberList().getSortedUnbannedIds());
    }
    return nodes;
  }

  /** Returns {@code placement} with the holders that it has lost since {@code previous}. */
  Placement recordFormerHolders(Holders previous, Placement placement) {
    if (!previous.areEnforced()) {
      return placement.withFormerHolders(new FormerHolders(view.getEpoch(), List.of()));
    }
    List<NodeId> holders = listHolders(placement);
    List<NodeId> previousHolders =
        previous.listHolders(previous.view.getPlacement(placement.partitionIndex()));
    FormerHolders former = placement.formerHolders();
    // A client pairs any direct votes of one placement epoch.
    boolean withdrawsReplica =
        placement.replicas().stream()
            .anyMatch(node -> isWithdrawn(placement, node) && previousHolders.contains(node));
    return (withdrawsReplica ? placement.toNextEpoch() : placement)
        .withFormerHolders(
            new FormerHolders(
                holders.containsAll(previousHolders) ? former.viewEpoch() : view.getEpoch(),
                Stream.concat(former.nodes().stream(), previousHolders.stream())
                    .filter(node -> !holders.contains(node))
                    // A member that is deleted without a forced removal has handed off all its
                    // data.
                    .filter(node -> view.getMember(node) != null || previous.view.isBanned(node))
                    .toList()));
  }
}
