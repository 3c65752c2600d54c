package dev.weir.core.ring;

import static dev.weir.core.ring.Placement.REPLICA_COUNT;

import dev.weir.core.net.NodeId;
import dev.weir.protocol.Slots;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Computes the placements that a member list should have, as close as possible to the current ones.
 * It repairs replica sets that violate a constraint, equalizes replicas, then first replicas, and
 * chooses fallbacks. The result is deterministic, and carries no epochs or transfers.
 */
public final class PlacementSolver {

  private static final int MIN_PARTITIONS_PER_NODE = 64;

  private static final int GROWTH_FACTOR = 20;
  private static final int MAX_GROWN_NODE_COUNT = 1_000;

  /** One replica more or less then changes a node's load by about {@link #TOLERANCE}. */
  private static final int MIN_PARTITIONS_PER_GROWN_NODE = 12;

  /** Replicas move only for a larger deviation than this. Every move copies a partition. */
  private static final double TOLERANCE = 0.08;

  private static final double INITIAL_TOLERANCE = 0.02;

  /** Offsets of the second and third replica. Distinct modulo 3, to suit 3 interleaved zones. */
  private static final int[][] OFFSET_PATTERNS = {
    {1, 2}, {2, 4}, {1, 5}, {4, 5}, {2, 7}, {5, 7}, {3, 6}, {1, 3}, {2, 5}
  };

  private static final int PREFERRED_PATTERN_COUNT = 6;

  private final NodeLayout layout;
  private final int partitionCount;

  /** Empty for a new cluster. */
  private final List<Placement> current;

  private final ReplicaTable table;
  private final FallbackChooser fallbackChooser;
  private final List<int[]> peersByNode = new ArrayList<>();
  private final List<Placement> result = new ArrayList<>();

  /** Each phase runs one step per call, and returns false when it has finished. */
  private final Deque<BooleanSupplier> phases = new ArrayDeque<>();

  private PlacementSolver(MemberList memberList, int partitionCount, List<Placement> current) {
    this.layout = new NodeLayout(memberList);
    this.fallbackChooser = new FallbackChooser(layout);
    this.partitionCount = partitionCount;
    this.current = current;
    this.table = new ReplicaTable(layout, partitionCount);
    double tolerance = current.isEmpty() ? INITIAL_TOLERANCE : TOLERANCE;
    addLoopPhase(partitionCount, index -> table.addPartition(index, getStartingReplicas(index)));
    addLoopPhase(partitionCount, this::repairPartition);
    addEqualizerPhases(table.replicaAssignment, partitionCount, tolerance);
    addEqualizerPhases(
        table.firstReplicaAssignment, (double) partitionCount / REPLICA_COUNT, tolerance);
    addLoopPhase(layout.getActiveCount(), node -> peersByNode.add(table.computePeers(node)));
    addLoopPhase(partitionCount, index -> result.add(buildPlacement(index)));
  }

  public static PlacementSolver forNewCluster(MemberList memberList, int partitionCount) {
    return new PlacementSolver(memberList, partitionCount, List.of());
  }

  /** Starts from the replica sets that hold once the running transfers have committed. */
  public static PlacementSolver forChange(MemberList memberList, List<Placement> current) {
    return new PlacementSolver(memberList, current.size(), current);
  }

  public static int getDefaultPartitionCount(int nodeCount) {
    double minReplicaCount =
        Math.max(
            MIN_PARTITIONS_PER_NODE * nodeCount / (1 - TOLERANCE),
            MIN_PARTITIONS_PER_GROWN_NODE
                * Math.min(MAX_GROWN_NODE_COUNT, GROWTH_FACTOR * nodeCount));
    int count = 1;
    while (count < Slots.SLOT_COUNT && count * REPLICA_COUNT < minReplicaCount) {
      count *= 2;
    }
    return count;
  }

  /** Takes 100 ms or more in a new process, so it must not run on the event loop. */
  public List<Placement> solve() {
    while (!phases.isEmpty()) {
      if (!phases.getFirst().getAsBoolean()) {
        phases.removeFirst();
      }
    }
    return result;
  }

  private void addLoopPhase(int count, IntConsumer body) {
    var indexes = IntStream.range(0, count).iterator();
    phases.add(
        () -> {
          body.accept(indexes.nextInt());
          return indexes.hasNext();
        });
  }

  /** The second pass handles nodes that a broken path of the first left outside the tolerance. */
  private void addEqualizerPhases(
      LoadEqualizer.Assignment assignment, double totalPerShare, double tolerance) {
    for (int pass = 0; pass < 2; pass++) {
      phases.add(new LoadEqualizer(layout, assignment, totalPerShare, tolerance)::runStep);
    }
  }

  private int[] getStartingReplicas(int partitionIndex) {
    if (!current.isEmpty()) {
      List<NodeId> replicas = current.get(partitionIndex).getNextReplicas();
      return replicas.stream().mapToInt(layout::getNumber).toArray();
    }
    int nodeCount = layout.getActiveCount();
    // Consecutive partitions share a first replica, so a client of one slot range needs few nodes.
    int first = partitionIndex * nodeCount / partitionCount;
    int round = partitionIndex * nodeCount % partitionCount / nodeCount;
    for (int i = 0; i < OFFSET_PATTERNS.length; i++) {
      int[] offsets =
          OFFSET_PATTERNS[i < PREFERRED_PATTERN_COUNT ? (round + i) % PREFERRED_PATTERN_COUNT : i];
      int second = (first + offsets[0]) % nodeCount;
      int third = (first + offsets[1]) % nodeCount;
      if (first != second
          && first != third
          && second != third
          && layout.getPenalty(first, second, third) == 0) {
        return new int[] {first, second, third};
      }
    }
    return new int[] {first, (first + 1) % nodeCount, (first + 2) % nodeCount};
  }

  private void repairPartition(int partitionIndex) {
    boolean improved = true;
    while (improved && table.getPenalty(partitionIndex) > 0) {
      improved =
          replaceWorstReplica(partitionIndex, 2 * layout.getSpan())
              || (table.getPenalty(partitionIndex) >= NodeLayout.ZONE_PENALTY
                  && replaceWorstReplica(partitionIndex, layout.getActiveCount()));
    }
  }

  /** Makes the move within {@code distance} that lowers the penalty most, and then evens loads. */
  private boolean replaceWorstReplica(int partitionIndex, int distance) {
    int bestPenalty = table.getPenalty(partitionIndex);
    double bestGain = Double.POSITIVE_INFINITY;
    int bestFrom = -1;
    int bestTo = -1;
    for (int rank = 0; rank < REPLICA_COUNT; rank++) {
      int from = table.getReplica(partitionIndex, rank);
      int anchor = table.getReplica(partitionIndex, (rank + 1) % REPLICA_COUNT);
      // Index -1 is the node at the anchor's position, which differs from a departing anchor.
      for (int index = -1; index < layout.getNeighbourCount(distance); index++) {
        int to = layout.getNeighbour(anchor, index);
        int penalty = table.getPenaltyAfterMove(partitionIndex, from, to);
        double gain = getExcess(from) - getExcess(to);
        if (penalty < bestPenalty || (penalty == bestPenalty && gain > bestGain)) {
          bestPenalty = penalty;
          bestGain = gain;
          bestFrom = from;
          bestTo = to;
        }
      }
    }
    if (bestTo >= 0) {
      table.moveReplica(partitionIndex, bestFrom, bestTo);
    }
    return bestTo >= 0;
  }

  private double getExcess(int node) {
    double target = layout.isActive(node) ? layout.getShare(node) * partitionCount : 0;
    return table.replicaAssignment.getLoad(node) - target;
  }

  /** The first replica coordinates most writes, and has connections to its peers. */
  private Placement buildPlacement(int partitionIndex) {
    List<Integer> replicas =
        IntStream.range(0, REPLICA_COUNT)
            .mapToObj(rank -> table.getReplica(partitionIndex, rank))
            .toList();
    List<Integer> fallbacks =
        fallbackChooser.chooseFallbacks(
            partitionIndex, replicas, IntArrayList.wrap(peersByNode.get(replicas.get(0))));
    return new Placement(
        partitionIndex,
        0,
        replicas.stream().map(layout::getId).toList(),
        fallbacks.stream().map(layout::getId).toList(),
        null);
  }
}
