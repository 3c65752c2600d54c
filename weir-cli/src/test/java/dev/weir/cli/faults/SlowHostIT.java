package dev.weir.cli.faults;

import static dev.weir.cli.faults.Keys.createKeys;
import static dev.weir.cli.faults.Parameters.scaleCount;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.api.Polling;
import dev.weir.cli.fault.ContinuousRepair;
import dev.weir.cli.fault.HungTransfers;
import dev.weir.cli.faults.Disks.Counter;
import dev.weir.cli.faults.Keys.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** One slow or stalled host must not affect the writes of the cluster. */
class SlowHostIT extends Scenario {
  private static final String SICK_NODE = "n2";

  @LongTest
  void nodeWithOneMegabitNetworkDoesNotSlowWrites() throws IOException {
    enableNetworkFaults();
    startClusterWithLoad();

    load.beginCheckedPhase("slow-network");
    network.limitBandwidth(SICK_NODE, 1_000_000);
    runWithFullRepair(300);
    network.heal();

    verifyRecovery();
    nodes.assertMemoryBounded();
  }

  @LongTest
  void repairToNodeWithSlowDiskDoesNotSlowWrites() throws IOException {
    enableDiskFaults();
    startClusterWithLoad();
    load.beginPhase("backlog");
    nodes.kill(SICK_NODE);
    List<String> missed = keys.writeAll("missed", scaleCount(100_000));
    load.runForSeconds(15);
    disks.setFault(SICK_NODE, Disks.SLOW);

    load.beginCheckedPhase("slow-disk");
    nodes.start(SICK_NODE);
    runWithFullRepair(300);
    assertThat(nodes.getReport(SICK_NODE).at("/repair/keys_repaired").asLong()).isPositive();
    assertThat(nodes.listHealthCodes()).contains("DISK_SLOW");
    disks.heal(SICK_NODE);

    verifyRecovery();
    nodes.assertMemoryBounded();
    keys.assertNodeHolds(SICK_NODE, missed);
  }

  @Test
  void nodeWithStalledDiskAnswersAndRecovers() throws IOException {
    enableDiskFaults();
    startClusterWithLoad();

    load.beginCheckedPhase("stalled-disk");
    disks.setFault(SICK_NODE, Disks.STALLED);
    load.runForSeconds(30);
    List<String> probes = createKeys("through-stalled-node", 100);
    assertThat(keys.putAllThrough(SICK_NODE, probes)).anyMatch(Outcome::isAcknowledged);
    assertThat(nodes.getApi(SICK_NODE).get("/v1/status").path("health").findValuesAsText("code"))
        .contains("DISK_SLOW");
    assertThat(disks.getCount(SICK_NODE, Counter.WAITING_CALLS)).isPositive();
    load.runForSeconds(30);
    disks.heal(SICK_NODE);

    verifyRecovery();
  }

  @LongTest
  void intermittentStallsDoNotSlowWrites() throws IOException {
    enableDiskFaults();
    startClusterWithLoad();

    load.beginCheckedPhase("intermittent");
    Random random = new Random(Parameters.SEED);
    for (int i = 0; i < scaleCount(20); i++) {
      disks.setFault(SICK_NODE, Disks.STALLED);
      Polling.sleep(Duration.ofMillis(200 + random.nextInt(2_000)));
      disks.heal(SICK_NODE);
      Polling.sleep(Duration.ofMillis(200 + random.nextInt(4_000)));
    }

    verifyRecovery();
  }

  @LongTest
  void tripleFaultWithExternalDiskDelayDoesNotSlowWrites() throws IOException {
    partitionCount = 128;
    settings.put("transfer.stall_timeout_ms", "off");
    enableDiskFaults();
    startCluster();
    String spare = nodes.startSpare();
    keys.writeAll("stored", scaleCount(100_000));
    startLoad();

    load.beginCheckedPhase("triple-fault");
    var transfers = new HungTransfers(nodes.cluster, nodes.cluster.getNode(spare), nodes.getApi());
    disks.setFault(SICK_NODE, Disks.SLOW);
    transfers.waitUntilHung(Waits.TIMEOUT);
    runWithFullRepair(60);
    disks.heal(SICK_NODE);
    transfers.heal();

    nodes.waitForTransfers();
    verifyRecovery();
  }

  private void runWithFullRepair(int seconds) {
    ContinuousRepair repair = new ContinuousRepair(nodes.getApi());
    load.runForSeconds(seconds);
    assertThat(repair.stop().treesRebuilt()).isPositive();
  }
}
