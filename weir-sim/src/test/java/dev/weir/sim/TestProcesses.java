package dev.weir.sim;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.Settings;
import dev.weir.sim.disk.SimulatedDisk;
import dev.weir.sim.runtime.SimulatedLoop;
import dev.weir.sim.runtime.SimulatedNetwork;
import dev.weir.sim.runtime.Simulator;
import java.util.List;

/** Starts bare processes, for tests that wire their own components. */
public final class TestProcesses {
  private TestProcesses() {}

  /** Starts node {@code n<index>} on its own host, with default settings and n0 as its seed. */
  public static SimulatedProcess startProcess(
      Simulator simulator, SimulatedNetwork network, int index) {
    var self = new NodeDescriptor(new NodeId("n" + index), "h" + index, 7400, "");
    return SimulatedProcess.start(
        self,
        Settings.DEFAULTS,
        new SimulatedLoop(simulator, self.id().name()),
        network,
        new SimulatedDisk(simulator.getRandom().split()),
        List.of(new NodeId("n0")));
  }
}
