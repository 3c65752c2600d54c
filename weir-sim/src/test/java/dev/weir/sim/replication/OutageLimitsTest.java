package dev.weir.sim.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.version.SingleKeyScenario;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Outages that cost more than the promises allow. Each test is a known issue. */
class OutageLimitsTest extends SingleKeyScenario {
  OutageLimitsTest() {
    super(SimulatedCluster.builder().setting("node.absence_timeout_ms", "10000"));
  }

  @Test
  @ExpectedToFail("TI-9: one dead and one rebooted voter of three cannot commit a claim")
  void readsOfThreeNodesSurviveARebootWhileAReplicaIsDown() {
    var small = new RepairFixture(RepairFixture.configureThreeNodes());
    small.cluster.writeValue(small.first, KEY, "value");
    small.third.crash();
    small.runSeconds(30);
    small.second.cutPower();
    small.second.start();
    small.runSeconds(30);

    assertThat(small.cluster.readValues(small.first, KEY)).containsExactly("value");
  }

  @Test
  @ExpectedToFail("TI-9: a process at a new address may be a clone, so it is no copy of a write")
  void writesSurviveAnAddressChangeWhileOnlyOneOtherNodeRuns() {
    stopAllButFirst();
    cluster.startClone(second, second.getDisk().getImage().copy());
    fixture.runSeconds(60);

    assertThat(putSequence(first, 1, 0).isSuccess()).isTrue();
  }

  @Test
  @ExpectedToFail("TI-9: empty nodes have neither the ring nor the stamp clock")
  void twoEmptyNodesAcceptWritesWhileAllOthersAreDown() {
    stopAllButFirst();
    List.of(first, second).forEach(host -> host.replaceDisk(new DiskImage()));
    List.of(first, second).forEach(SimulatedHost::start);
    fixture.runSeconds(60);

    assertThat(putSequence(first, 1, 0).isSuccess()).isTrue();
  }

  private void stopAllButFirst() {
    cluster.getHosts().stream().filter(host -> host != first).forEach(SimulatedHost::crash);
  }

  @Test
  void expiredKeyIsCollectedWhileAnotherMemberIsDown() {
    fallbacks.get(0).crash();
    putSequence(first, 1, 1).getResult();

    waitUntilCollected(replicas);
  }

  /** The rate limit stands for a slow disk or link. */
  @Test
  @ExpectedToFail("TI-8: a refill takes as long as the hardware needs to move the data")
  void emptyDiskIsRefilledWithinSixtySeconds() {
    var limited =
        new RepairFixture(
            RepairFixture.configureThreeNodes()
                .setting("scheduler.max_bytes_per_second", "65536")
                .setting("scheduler.floor_bytes_per_second", "65536"));
    limited.third.crash();
    limited.third.replaceDisk(new DiskImage());
    List<String> keys = IntStream.range(0, 100).mapToObj(index -> "key" + index).toList();
    keys.forEach(key -> limited.cluster.writeValue(limited.first, key, "x".repeat(100_000)));
    limited.third.start();
    limited.runSeconds(60);

    assertThat(keys).allMatch(key -> !limited.getValues(limited.third, key).isEmpty());
  }
}
