package dev.weir.cli.faults;

import static dev.weir.cli.faults.Parameters.scaleCount;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.api.Polling;
import dev.weir.cli.faults.Disks.Counter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Tree rebuilds, hints and overload must not stop writes. */
class BackgroundWorkIT extends Scenario {
  @LongTest
  void blockedTreeRebuildsDoNotBlockWrites() throws IOException {
    enableDiskFaults();
    settings.put("storage.checkpoint_interval_ms", "2000");
    settings.put("storage.block_cache_mib", "1");
    startCluster();
    keys.writeAll("stored", 200_000);
    startLoad();
    List<String> blockedNames = nodes.listReplicas("{partition}").subList(0, 2);

    load.beginCheckedPhase("rebuilds-blocked");
    for (String name : blockedNames) {
      disks.setFault(name, "read_delay_us=block");
    }
    nodes.startFullRepair();
    List<String> written = keys.writeAll("{partition}", scaleCount(10_000));
    load.runForSeconds(60);
    for (String name : blockedNames) {
      assertThat(nodes.getReport(name).at("/repair/running").asBoolean()).isTrue();
      assertThat(disks.getCount(name, Counter.WAITING_CALLS)).isPositive();
      disks.heal(name);
    }

    nodes.waitForRepair();
    verifyRecovery();
    nodes.listReplicas("{partition}").forEach(name -> keys.assertNodeHolds(name, written));
  }

  @LongTest
  void restartThatRebuilds64TreesPerNodeKeepsWritesFlowing() throws IOException {
    partitionCount = 128;
    enableDiskFaults();
    startCluster();
    List<String> stored = keys.writeAll("stored", scaleCount(300_000));
    startLoad();

    load.beginPhase("restart");
    nodes.kill(toArray(nodes.listNames()));
    nodes.startAll();
    for (String name : nodes.listNames()) {
      disks.setFault(name, "read_delay_us=2000");
    }
    nodes.startFullRepair();
    load.beginCheckedPhase("rebuild");
    nodes.waitForRepair();

    for (String name : nodes.listNames()) {
      assertThat(nodes.getReport(name).at("/repair/trees_rebuilt").asLong()).isEqualTo(64);
      disks.heal(name);
    }
    verifyRecovery();
    nodes.assertMemoryBounded();
    keys.assertReadable(stored);
  }

  @LongTest
  void restartWithoutAotCacheKeepsWritesFlowing() throws IOException {
    disableAotCache();
    restartThatRebuilds64TreesPerNodeKeepsWritesFlowing();
  }

  @LongTest
  void hintsOfAnOutageDoNotSlowWrites() throws IOException {
    startClusterWithLoad();

    load.beginCheckedPhase("outage");
    nodes.kill("n2");
    load.runForSeconds(120);
    assertThat(nodes.getRepairStatus().path("hint_key_count").asLong()).isPositive();

    load.beginCheckedPhase("replay");
    nodes.start("n2");
    verifyRecovery();
  }

  /** Slow syncs and small admission limits put the capacity within the generator's reach. */
  @LongTest
  void throughputRecoversAfterOverload() throws IOException {
    enableDiskFaults();
    settings.put("admission.max_requests", "128");
    startClusterWithLoad();

    load.beginPhase("overload");
    for (String name : nodes.listNames()) {
      disks.setFault(name, "sync_delay_us=100000");
    }
    // 6 nodes with 128 writes in flight for at least 100 ms each accept at most 7,680 writes/s.
    load.setWriteRate(16_000);
    load.runForSeconds(30);
    assertThat(load.getPhaseWrites().errors()).containsKey("OVERLOADED");
    assertThat(load.getPhaseWrites().accepted()).isPositive();
    load.setWriteRate(Parameters.WRITE_RATE);
    for (String name : nodes.listNames()) {
      disks.heal(name);
    }
    Polling.sleep(Duration.ofSeconds(10));

    load.beginCheckedPhase("after");
    load.runForSeconds(10);
    verifyRecovery();
  }
}
