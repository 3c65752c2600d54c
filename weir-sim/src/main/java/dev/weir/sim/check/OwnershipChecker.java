package dev.weir.sim.check;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Transfer;
import dev.weir.core.ring.TransferState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that all views that any node ever holds form one history, in which a partition's replicas
 * change only by the commit of a fenced transfer.
 */
public final class OwnershipChecker {
  private record Ownership(Set<NodeId> replicas, Set<NodeId> nextReplicas, long fencedTransferId) {
    static final long NOT_FENCED = -1;

    static Ownership of(Placement placement) {
      Transfer transfer = placement.transfer();
      Set<NodeId> replicas = new HashSet<>(placement.replicas());
      return transfer != null && transfer.state() == TransferState.FENCED
          ? new Ownership(replicas, new HashSet<>(placement.getNextReplicas()), transfer.id())
          : new Ownership(replicas, replicas, NOT_FENCED);
    }

    boolean canPrecede(Ownership next) {
      return next.replicas.equals(replicas) || next.replicas.equals(nextReplicas);
    }
  }

  private final Map<Long, ClusterView> viewsByEpoch = new HashMap<>();
  private final Map<Integer, NavigableMap<Long, Ownership>> histories = new HashMap<>();

  /**
   * Returns how {@code view} contradicts an earlier one, if it does.
   *
   * @param previous a view that has passed. What the two share is not compared again.
   */
  public Optional<String> checkView(ClusterView view, @Nullable ClusterView previous) {
    ClusterView known = viewsByEpoch.get(view.getEpoch());
    ClusterView knownPrevious = previous == null ? null : viewsByEpoch.get(previous.getEpoch());
    List<Placement> changed = view.listChangedPlacements(previous);
    if (known == null) {
      // The known views share their unchanged placements, whichever node had each first.
      viewsByEpoch.put(
          view.getEpoch(),
          knownPrevious == null
              ? view
              : knownPrevious.withChanges(
                  view.getEpoch(), view.getMemberList(), view.getControl(), changed));
      return changed.stream().flatMap(it -> checkPlacement(it).stream()).findFirst();
    }
    return known.getMembers().equals(view.getMembers())
            && Stream.concat(changed.stream(), known.listChangedPlacements(knownPrevious).stream())
                .map(Placement::partitionIndex)
                .allMatch(index -> known.getPlacement(index).equals(view.getPlacement(index)))
        ? Optional.empty()
        : Optional.of("two different views have epoch=" + view.getEpoch());
  }

  private Optional<String> checkPlacement(Placement placement) {
    var history = histories.computeIfAbsent(placement.partitionIndex(), index -> new TreeMap<>());
    Ownership ownership = Ownership.of(placement);
    Ownership known = history.putIfAbsent(placement.epoch(), ownership);
    Ownership previous = history.get(placement.epoch() - 1);
    Ownership next = history.get(placement.epoch() + 1);
    if (ownership.replicas.size() != Placement.REPLICA_COUNT) {
      return Optional.of("the replicas are not 3 distinct nodes: " + placement);
    }
    if (known != null && !known.equals(ownership)) {
      return Optional.of("two owners: " + known + " and " + placement);
    }
    if ((previous != null && !previous.canPrecede(ownership))
        || (next != null && !ownership.canPrecede(next))) {
      return Optional.of("replicas changed without a fence: " + placement + " in " + history);
    }
    return Optional.empty();
  }
}
