package dev.weir.sim.random;

import dev.weir.core.net.NodeId;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** When each host last lost durable data. A reply that it sent before then was still truthful. */
final class DataLossLog {
  private final Map<NodeId, Long> lossNanos = new HashMap<>();
  private final List<Consumer<DiskImage>> oldDiskListeners = new ArrayList<>();
  private ObjLongConsumer<SimulatedHost> clockRollbackListener = (host, imageNanos) -> {};
  private boolean hasHadRollback;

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

  void setClockRollbackListener(ObjLongConsumer<SimulatedHost> listener) {
    clockRollbackListener = listener;
  }

  /**
   * Reports that {@code host} will start from the clock that it had saved by {@code imageNanos}.
   */
  void recordClockRollback(SimulatedHost host, long imageNanos) {
    hasHadRollback = true;
    clockRollbackListener.accept(host, imageNanos);
  }

  boolean hasHadRollback() {
    return hasHadRollback;
  }

  /** Returns -1 if no host has lost anything. */
  long getLastLossNanos() {
    return lossNanos.values().stream().mapToLong(Long::longValue).max().orElse(-1);
  }

  /** Returns -1 if the host has lost nothing. */
  long getLastLossNanos(SimulatedHost host) {
    return lossNanos.getOrDefault(host.getAddress(), -1L);
  }
}
