package dev.weir.core.cluster.transfer;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberList;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.PlacementSolver;
import dev.weir.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The placements that the solver chose for a set of active members. */
public record PlacementGoal(List<ActiveNode> activeNodes, List<Placement> placements) {
  /** What the solver knows of a member. A reboot changes none of it. */
  public record ActiveNode(NodeId id, String zone, String hostId) {}

  /** One replica's move. */
  public record Step(NodeId source, NodeId target) {}

  /** Solves for {@code memberList}, starting from the placements of {@code view}. */
  public static CompletableFuture<PlacementGoal> solve(
      EventLoop loop, MemberList memberList, ClusterView view) {
    List<Placement> current = view.getPlacements();
    return loop.computeAsync(() -> PlacementSolver.forChange(memberList, current).solve())
        .thenApply(placements -> new PlacementGoal(listActiveNodes(memberList), placements));
  }

  public boolean isValidFor(MemberList memberList) {
    return activeNodes.equals(listActiveNodes(memberList));
  }

  private static List<ActiveNode> listActiveNodes(MemberList memberList) {
    return memberList.getMembers(MemberState.ACTIVE).stream()
        .map(Member::descriptor)
        .map(it -> new ActiveNode(it.id(), it.zone(), memberList.getHosts().getHostId(it)))
        .toList();
  }

  /**
   * Returns the moves from {@code current} to the goal, lost replicas first. Each source is paired
   * with a target on its host or in its zone where possible, so the sets in between stay spread.
   */
  public List<Step> listSteps(Placement current, MemberList memberList) {
    List<NodeId> goal = placements.get(current.partitionIndex()).replicas();
    if (goal.containsAll(current.replicas())) {
      return List.of();
    }
    List<Step> pairs = new ArrayList<>();
    for (NodeId source : current.replicas()) {
      for (NodeId target : goal) {
        if (!goal.contains(source) && !current.isReplica(target)) {
          pairs.add(new Step(source, target));
        }
      }
    }
    pairs.sort(
        Comparator.<Step, Boolean>comparing(step -> !memberList.isBanned(step.source()))
            .thenComparingInt(
                step -> countConflicts(current, step, memberList, memberList.getHosts()::getHostId))
            .thenComparingInt(
                step -> countConflicts(current, step, memberList, NodeDescriptor::zone)));
    List<Step> steps = new ArrayList<>();
    for (Step pair : pairs) {
      if (steps.stream()
          .noneMatch(
              it -> it.source().equals(pair.source()) || it.target().equals(pair.target()))) {
        steps.add(pair);
      }
    }
    return steps;
  }

  private static int countConflicts(
      Placement current,
      Step step,
      MemberList memberList,
      Function<NodeDescriptor, String> getDomain) {
    Function<NodeId, String> getNodeDomain =
        node -> getDomain.apply(Objects.requireNonNull(memberList.getMember(node)).descriptor());
    return (int)
        current.replicas().stream()
            .filter(replica -> !replica.equals(step.source()))
            .map(getNodeDomain)
            .filter(getNodeDomain.apply(step.target())::equals)
            .count();
  }
}
