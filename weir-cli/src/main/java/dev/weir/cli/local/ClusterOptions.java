package dev.weir.cli.local;

import dev.weir.cli.api.NodeAddress;
import dev.weir.core.ring.ClusterView;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * How the processes of a local cluster are started.
 *
 * @param partitionCount 0 selects the server's default
 * @param settings server settings of every node
 * @param cpusPerNode 0 lets every node inherit the caller's CPU affinity
 * @param small selects a small heap and small buffers, for many nodes on one machine
 */
public record ClusterOptions(
    int nodeCount,
    int basePort,
    int partitionCount,
    Map<String, String> settings,
    int cpusPerNode,
    int firstCpu,
    boolean small) {
  public static final int PORT_STRIDE = 10;
  public static final int MIN_NODE_COUNT = 3;
  public static final ClusterOptions DEFAULTS =
      new ClusterOptions(MIN_NODE_COUNT, 7400, 0, Map.of(), 0, 0, false);

  public ClusterOptions {
    if (nodeCount < MIN_NODE_COUNT) {
      throw new IllegalArgumentException(
          "--nodes must be at least " + MIN_NODE_COUNT + ", one per copy, got " + nodeCount);
    }
    if (basePort < 1 || basePort + PORT_STRIDE * (nodeCount - 1L) > NodeAddress.MAX_CLIENT_PORT) {
      throw new IllegalArgumentException(
          "--base-port %d with %d nodes needs ports outside 1-65535"
              .formatted(basePort, nodeCount));
    }
    if (partitionCount != 0) {
      ClusterView.checkPartitionCount(partitionCount);
    }
    if (cpusPerNode < 0 || firstCpu < 0) {
      throw new IllegalArgumentException(
          "--cpus-per-node and --first-cpu must not be negative, got %d and %d"
              .formatted(cpusPerNode, firstCpu));
    }
    settings = Collections.unmodifiableMap(new TreeMap<>(settings));
  }

  ClusterOptions withNodeCount(int count) {
    return new ClusterOptions(
        count, basePort, partitionCount, settings, cpusPerNode, firstCpu, small);
  }

  int getClientPort(int nodeIndex) {
    return basePort + PORT_STRIDE * nodeIndex;
  }
}
