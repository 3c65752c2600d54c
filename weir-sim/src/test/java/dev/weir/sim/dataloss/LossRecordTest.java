package dev.weir.sim.dataloss;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.version.SingleKeyScenario;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The record of a data loss belongs to its partition, and not to the nodes that found it. */
class LossRecordTest extends SingleKeyScenario {
  LossRecordTest() {
    super(6);
  }

  @BeforeEach
  void eraseTwoReplicas() {
    putSequence(first, 1, 0).getResult();
    fixture.runSeconds(3);
    eraseDisks(List.of(first, second));
    assertThat(listLostPartitions(third)).contains(fixture.getPartitionIndex(KEY));
  }

  @Test
  void lossStopsTheWatermarkAfterAllReplicasHaveLeft() {
    SimulatedHost survivor = fallbacks.get(0);
    long lossMs = getStamps(survivor).getMillis();

    for (SimulatedHost host : replicas) {
      cluster.callNode(
          survivor, node -> node.getOperations().removeNode(host.getId(), false, false, false));
      fixture.waitUntil(() -> cluster.getView().getMember(host.getId()) == null, TIMEOUT);
      host.crash();
    }
    fixture.runSeconds(30);

    assertThat(listLostPartitions(survivor)).contains(fixture.getPartitionIndex(KEY));
    assertThat(fixture.getWatermarkMs(survivor, KEY)).isLessThan(lossMs);
    acknowledgeLoss(survivor);
    assertThat(listLostPartitions(survivor)).isEmpty();
    fixture.waitUntilWatermarkPasses(KEY, lossMs);
  }

  @Test
  void lossOutlastsTheDisksOfTheNodesThatFoundIt() {
    replicas.forEach(host -> eraseDisks(List.of(host)));

    assertThat(listLostPartitions(third)).contains(fixture.getPartitionIndex(KEY));
  }

  @Test
  void acknowledgedLossDoesNotReturnWithAnOldDirectory() {
    DiskImage image = first.getDisk().getImage().copy();
    acknowledgeLoss(third);

    first.replaceDisk(image);
    first.start();
    fixture.waitUntilCaughtUp();

    assertThat(listLostPartitions(third)).isEmpty();
  }

  @Test
  void acknowledgementDoesNotCoverALaterLossOfTheSameNodes() {
    acknowledgeLoss(third);

    eraseDisks(List.of(first, second));

    assertThat(listLostPartitions(third)).contains(fixture.getPartitionIndex(KEY));
  }

  @Test
  void acknowledgedLossDoesNotReturnWithTheOldDirectoryOfAFormerReplica() {
    List<NodeId> addedIds =
        Stream.generate(cluster::addHost).limit(12).map(SimulatedHost::getId).toList();
    fixture.runSeconds(2);
    cluster.callNode(third, node -> node.getOperations().addNodes(addedIds, false));
    cluster.waitUntilConverged();
    SimulatedHost former =
        replicas.stream()
            .filter(it -> !cluster.getReplicas(KEY).contains(it))
            .findFirst()
            .orElseThrow();
    DiskImage image = former.getDisk().getImage().copy();
    acknowledgeLoss(third);

    former.replaceDisk(image);
    former.start();
    fixture.runSeconds(10);

    assertThat(listLostPartitions(third)).isEmpty();
  }

  private void eraseDisks(List<SimulatedHost> hosts) {
    hosts.forEach(host -> host.replaceDisk(new DiskImage()));
    hosts.forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();
    fixture.runSeconds(10);
  }

  private void acknowledgeLoss(SimulatedHost host) {
    cluster.callNode(host, node -> node.getAdmin().acknowledgeDataLoss());
  }
}
