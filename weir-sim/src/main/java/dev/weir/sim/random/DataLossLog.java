package dev.weir.sim.random;

import dev.weir.core.net.NodeId;
import dev.weir.sim.SimulatedHost;
import java.util.HashMap;
import java.util.Map;

/** When each host last lost durable data. A reply that it sent before then was still truthful. */
final class DataLossLog {
  private final Map<NodeId, Long> lossNanos = new HashMap<>();

  void recordLoss(SimulatedHost host, long nowNanos) {
    lossNanos.put(host.getAddress(), nowNanos);
  }

  /** Returns -1 if the host has lost nothing. */
  long getLastLossNanos(SimulatedHost host) {
    return lossNanos.getOrDefault(host.getAddress(), -1L);
  }
}
