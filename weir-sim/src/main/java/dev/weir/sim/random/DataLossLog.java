package dev.weir.sim.random;

import dev.weir.core.net.NodeId;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** When each host last lost durable data. A reply that it sent before then was still truthful. */
final class DataLossLog {
  private final Map<NodeId, Long> lossNanos = new HashMap<>();
  private final List<Consumer<DiskImage>> oldDiskListeners = new ArrayList<>();

  void recordLoss(SimulatedHost host, long nowNanos) {
    lossNanos.put(host.getAddress(), nowNanos);
  }

  void addOldDiskListener(Consumer<DiskImage> listener) {
    oldDiskListeners.add(listener);
  }

  /** Reports that {@code image} returns to service after its node has run on another disk. */
  void recordOldDisk(DiskImage image) {
    oldDiskListeners.forEach(listener -> listener.accept(image));
  }

  /** Returns -1 if the host has lost nothing. */
  long getLastLossNanos(SimulatedHost host) {
    return lossNanos.getOrDefault(host.getAddress(), -1L);
  }
}
