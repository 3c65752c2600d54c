package dev.weir.core.ring;

import static dev.weir.core.ring.Placement.REPLICA_COUNT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The replicas of every partition as node numbers of a {@link NodeLayout}, while they are placed.
 */
final class ReplicaTable {
  private final NodeLayout layout;
  private final int[] replicas;

  /** Received partitions are last and are given away first, which costs no further transfer. */
  private final IntArrayList[] partitionsByNode;

  private final int[] firstCounts;

  /** Moves replicas, never to a set with a higher penalty. */
  final LoadEqualizer.Assignment replicaAssignment =
      new LoadEqualizer.Assignment() {
        @Override
        public int getLoad(int node) {
          return partitionsByNode[node].size();
        }

        @Override
        public int findMovablePartition(int from, int to) {
          IntArrayList partitions = partitionsByNode[from];
          for (int i = partitions.size() - 1; i >= 0; i--) {
            int partitionIndex = partitions.getInt(i);
            int penalty = getPenaltyAfterMove(partitionIndex, from, to);
            if (penalty == 0 || penalty <= getPenalty(partitionIndex)) {
              return partitionIndex;
            }
          }
          return -1;
        }

        @Override
        public void moveUnit(int partitionIndex, int from, int to) {
          moveReplica(partitionIndex, from, to);
        }
      };

  /** Reorders replicas, which moves no data. */
  final LoadEqualizer.Assignment firstReplicaAssignment =
      new LoadEqualizer.Assignment() {
        @Override
        public int getLoad(int node) {
          return firstCounts[node];
        }

        @Override
        public int findMovablePartition(int from, int to) {
          IntArrayList partitions = partitionsByNode[from];
          for (int i = partitions.size() - 1; i >= 0; i--) {
            int partitionIndex = partitions.getInt(i);
            if (getReplica(partitionIndex, 0) == from && findRank(partitionIndex, to) > 0) {
              return partitionIndex;
            }
          }
          return -1;
        }

        @Override
        public void moveUnit(int partitionIndex, int from, int to) {
          replicas[partitionIndex * REPLICA_COUNT + findRank(partitionIndex, to)] = from;
          replicas[partitionIndex * REPLICA_COUNT] = to;
          firstCounts[from]--;
          firstCounts[to]++;
        }
      };

  ReplicaTable(NodeLayout layout, int partitionCount) {
    this.layout = layout;
    this.replicas = new int[partitionCount * REPLICA_COUNT];
    this.firstCounts = new int[layout.getNodeCount()];
    this.partitionsByNode = new IntArrayList[layout.getNodeCount()];
    Arrays.setAll(partitionsByNode, node -> new IntArrayList());
  }

  void addPartition(int partitionIndex, int[] nodes) {
    System.arraycopy(nodes, 0, replicas, partitionIndex * REPLICA_COUNT, REPLICA_COUNT);
    firstCounts[nodes[0]]++;
    for (int node : nodes) {
      partitionsByNode[node].add(partitionIndex);
    }
  }

  int getReplica(int partitionIndex, int rank) {
    return replicas[partitionIndex * REPLICA_COUNT + rank];
  }

  /** Returns the index of {@code node} among the partition's replicas, or -1. */
  int findRank(int partitionIndex, int node) {
    for (int rank = 0; rank < REPLICA_COUNT; rank++) {
      if (getReplica(partitionIndex, rank) == node) {
        return rank;
      }
    }
    return -1;
  }

  int getPenalty(int partitionIndex) {
    return layout.getPenalty(
        getReplica(partitionIndex, 0),
        getReplica(partitionIndex, 1),
        getReplica(partitionIndex, 2));
  }

  /** Returns {@link Integer#MAX_VALUE} if {@code to} is a replica already. */
  int getPenaltyAfterMove(int partitionIndex, int from, int to) {
    int rank = findRank(partitionIndex, from);
    int second = getReplica(partitionIndex, (rank + 1) % REPLICA_COUNT);
    int third = getReplica(partitionIndex, (rank + 2) % REPLICA_COUNT);
    return to == from || to == second || to == third
        ? Integer.MAX_VALUE
        : layout.getPenalty(to, second, third);
  }

  void moveReplica(int partitionIndex, int from, int to) {
    int rank = findRank(partitionIndex, from);
    replicas[partitionIndex * REPLICA_COUNT + rank] = to;
    partitionsByNode[from].removeInt(partitionsByNode[from].lastIndexOf(partitionIndex));
    partitionsByNode[to].add(partitionIndex);
    if (rank == 0) {
      firstCounts[from]--;
      firstCounts[to]++;
    }
  }

  /** Returns, ascending, the other nodes that share a partition with {@code node}. */
  int[] computePeers(int node) {
    return partitionsByNode[node]
        .intStream()
        .flatMap(
            index -> Arrays.stream(replicas, index * REPLICA_COUNT, (index + 1) * REPLICA_COUNT))
        .filter(peer -> peer != node)
        .distinct()
        .sorted()
        .toArray();
  }
}
