package dev.weir.sim.random;

import dev.weir.core.net.NodeId;
import dev.weir.sim.SimulatedHost;
import java.util.HashMap;
import java.util.Map;

/** When each host last lost durable data. A reply that it sent before then was still truthful. */
final class DataLossLog {
  private final Map<NodeId, Long> lossNanos = new HashMap<>();

  /** Whether a loss that no node can detect has occurred since the last convergence. */
  boolean hasUndetectableLoss;

  void recordLoss(SimulatedHost host, long nowNanos) {
    lossNanos.put(host.getId(), nowNanos);
  }

  boolean hasLostDataSince(SimulatedHost host, long sinceNanos) {
    return lossNanos.getOrDefault(host.getId(), -1L) >= sinceNanos;
  }
}
