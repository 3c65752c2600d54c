package dev.weir.sim.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A start raises the log position above the peers' records, and must not hide a rollback. */
class DataLossReportTest extends SingleKeyScenario {
  DataLossReportTest() {
    super(3);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void lossIsReportedAfterAStartThatReachedNoPeer(boolean isEmpty, boolean isCopyUnchecked) {
    List<SimulatedHost> holders = List.of(first, second);
    if (isCopyUnchecked) {
      third.crash();
      holders.forEach(SimulatedHost::crash);
      holders.forEach(SimulatedHost::start);
      fixture.runSeconds(3);
      third.start();
    }
    Map<SimulatedHost, DiskImage> images = new HashMap<>();
    holders.forEach(
        host -> images.put(host, isEmpty ? new DiskImage() : host.getDisk().getImage().copy()));
    putSequence(first, 1, 0).getResult();
    fixture.runSeconds(3);
    for (SimulatedHost host : holders) {
      cluster.isolateHost(host);
      host.replaceDisk(images.get(host));
      host.start();
    }
    fixture.runSeconds(3);
    holders.forEach(SimulatedHost::crash);
    cluster.getNetwork().heal();
    holders.forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();

    assertThat(cluster.callNode(third, node -> node.getAdmin().getClusterStatus()).dataLosses())
        .hasSize(cluster.getView().getPartitionCount());
  }
}
