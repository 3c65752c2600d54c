package dev.weir.sim.dataloss;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.version.SingleKeyScenario;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A member without a partition is rolled back, and much later receives one. */
class RollbackWithoutPartitionTest extends SingleKeyScenario {
  RollbackWithoutPartitionTest() {
    super(SimulatedCluster.builder().nodeCount(4).partitionCount(1));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void laterLossOfOneReplicaIsNoDataLoss(boolean isForced, boolean rebootsTarget) {
    SimulatedHost target =
        cluster.getHosts().stream().filter(it -> !replicas.contains(it)).findFirst().orElseThrow();
    putSequence(first, 1, 0).getResult();
    DiskImage image = target.getDisk().getImage().copy();
    target.crash();
    target.start();
    fixture.runSeconds(5);
    target.replaceDisk(image);
    target.start();
    fixture.runSeconds(30);
    assertThat(target.getNode().getRepair().getCatchUp().hasOpenLoss()).isTrue();

    cluster.callNode(
        third, node -> node.getOperations().removeNode(first.getId(), isForced, false));
    fixture.waitUntil(() -> cluster.getReplicas(KEY).contains(target), TIMEOUT);
    if (rebootsTarget) {
      target.cutPower();
    }
    second.replaceDisk(new DiskImage());
    List.of(target, second).forEach(SimulatedHost::start);
    fixture.runSeconds(30);

    assertThat(cluster.readValues(third, KEY)).containsExactly("writer:1");
    assertThat(listLostPartitions(third)).isEmpty();
  }
}
