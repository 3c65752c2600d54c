package dev.weir.core.ring;

import dev.weir.core.net.NodeId;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Which nodes can have an acknowledged copy of a write, in one view. See
 * journal/bounded-holders.md.
 *
 * <p>The <em>holders</em> of a partition are its owners and fallbacks that are not banned. They and
 * its {@link FormerHolders} are <em>listed</em>. Two nodes that one partition lists are
 * <em>related</em>.
 *
 * <p>Invariant: once {@link #areBounded}, every acknowledged write is on two listed nodes of its
 * partition, or on one after a disk is lost.
 */
public record Holders(ClusterView view) {
  /** Returns false while any two members may have a write, as release 0.3.0 allowed. */
  public boolean areBounded() {
    return !view.getControl().protocol().allowsUnboundedHints()
        && !view.getControl().absence().unboundedHints();
  }

  /** Returns whether a copy of a new write on {@code node} counts towards its acknowledgement. */
  public boolean countsCopy(int partitionIndex, NodeId node) {
    Placement placement = view.getPlacement(partitionIndex);
    return (placement.isOwner(node)
            || placement.fallbacks().contains(node)
            || view.getLeavingFallbacks().contains(node))
        && !view.isBanned(node);
  }

  /**
   * A silent member is withdrawn long before its copies are restored. It becomes a former holder
   * too, so that its release proves its earlier writes replicated. It stays a holder, since it may
   * return while the metadata log has no quorum. An owner is not withdrawn while an {@code OK}
   * write may depend on it.
   */
  public boolean isWithdrawn(Placement placement, NodeId node) {
    return !view.getWithdrawnNodes().isEmpty()
        && view.getWithdrawnNodes().contains(node)
        && (!placement.isOwner(node)
            || (placement.inSync().isExcluded(node) && placement.inSync().isExclusionComplete()));
  }

  /** Returns the holders in order of preference. */
  public List<NodeId> listHolders(Placement placement) {
    List<NodeId> present = listPresentHolders(placement);
    return view.getWithdrawnNodes().isEmpty()
        ? present
        : Stream.concat(present.stream(), listAllHolders(placement).stream()).distinct().toList();
  }

  private List<NodeId> listPresentHolders(Placement placement) {
    Set<NodeId> nodes = listAllHolders(placement);
    nodes.removeIf(node -> isWithdrawn(placement, node));
    return List.copyOf(nodes);
  }

  private Set<NodeId> listAllHolders(Placement placement) {
    Set<NodeId> nodes = new LinkedHashSet<>(placement.replicas());
    nodes.addAll(placement.fallbacks());
    nodes.addAll(placement.getNextReplicas());
    nodes.addAll(view.getLeavingFallbacks());
    nodes.removeIf(view::isBanned);
    return nodes;
  }

  public List<NodeId> getListedNodes(Placement placement) {
    return Stream.concat(
            listAllHolders(placement).stream(), placement.formerHolders().nodes().stream())
        .distinct()
        .toList();
  }

  /** Returns the placements that list {@code node}, which are all until {@link #areBounded}. */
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

  /** See {@link AbsenceState#sameHostCopies}. */
  public boolean mayHaveSameHostCopies() {
    return view.getControl().absence().sameHostCopies();
  }

  /** Returns whether two members count as one host here, and as two copies in {@code previous}. */
  boolean mergesHosts(Holders previous) {
    if (!view.spansThreeHosts()) {
      return false;
    }
    Map<String, NodeId> firstNodesByHost = new HashMap<>();
    for (Member member : view.getMembers()) {
      if (previous.view.getMember(member.id()) != null) {
        NodeId first = firstNodesByHost.putIfAbsent(view.getHostId(member), member.id());
        if (first != null && !previous.view.sharesHost(first, member.id())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether the two are members of one host, and cannot be a write's two copies. */
  public boolean areOnOneHost(NodeId left, NodeId right) {
    return areBounded()
        && !mayHaveSameHostCopies()
        && view.getMember(left) != null
        && view.getMember(right) != null
        && view.sharesHost(left, right);
  }

  /** Returns {@code placement} with the holders that it has lost since {@code previous}. */
  Placement recordFormerHolders(Holders previous, Placement placement) {

    Placement previousPlacement = previous.view.getPlacement(placement.partitionIndex());
    List<NodeId> holders = listPresentHolders(placement);
    // A withdrawn node may have acknowledged writes since its first release, so it needs a second
    // one.
    Set<NodeId> droppedHolders = previous.listAllHolders(previousPlacement);
    droppedHolders.removeAll(listAllHolders(placement));
    List<NodeId> previousHolders =
        Stream.concat(
                previous.listPresentHolders(previousPlacement).stream(), droppedHolders.stream())
            .toList();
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
                    .distinct()
                    .filter(node -> !holders.contains(node))
                    // A member that is deleted without a forced removal has handed off all its
                    // data.
                    .filter(node -> view.getMember(node) != null || previous.view.isBanned(node))
                    .toList()));
  }
}
