package dev.weir.sim;

import dev.weir.core.Node;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.Settings;
import dev.weir.core.store.DirectoryEpoch;
import dev.weir.sim.disk.MemoryBlobStore;
import dev.weir.sim.disk.MemoryStore;
import dev.weir.sim.disk.SimulatedDisk;
import dev.weir.sim.runtime.SimulatedLoop;
import dev.weir.sim.runtime.SimulatedNetwork;
import java.util.List;

/** One run of a server process. A test of a single component builds it on {@link #context}. */
public record SimulatedProcess(
    SimulatedLoop loop,
    SimulatedNetwork.Endpoint endpoint,
    SimulatedDisk disk,
    MemoryStore store,
    NodeContext context) {

  /** Recovers the stores from {@code disk} and starts listening. */
  public static SimulatedProcess start(
      NodeDescriptor self,
      Settings settings,
      SimulatedLoop loop,
      SimulatedNetwork network,
      SimulatedDisk disk,
      List<NodeId> seeds) {
    return start(self, settings, loop, network.createEndpoint(self, loop), disk, seeds);
  }

  static SimulatedProcess start(
      NodeDescriptor self,
      Settings settings,
      SimulatedLoop loop,
      SimulatedNetwork.Endpoint endpoint,
      SimulatedDisk disk,
      List<NodeId> seeds) {
    var store = new MemoryStore(loop, disk);
    DirectoryEpoch lineage =
        disk.getEvidence()
            .findLineage(disk.getImage(), store.getRecoveredPosition(), loop.getRandom());
    NodeContext context =
        Node.createContext(
            self,
            settings,
            loop,
            endpoint,
            store,
            new MemoryBlobStore(loop, disk),
            lineage,
            disk.getKeyLimits());
    endpoint.open(context.messenger(), seeds);
    return new SimulatedProcess(loop, endpoint, disk, store, context);
  }

  /** Ends the process and drops unsynced data. After a power loss, peers get no reset. */
  public void crash(boolean isPowerLoss) {
    loop.kill();
    endpoint.close(isPowerLoss);
    disk.dropUnsyncedRecords();
    disk.getEvidence().recordExit(context.lineage(), disk.getImage(), isPowerLoss);
  }
}
