package dev.weir.sim.version;

import static dev.weir.sim.RepairFixture.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.backup.BackupPage;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two replicas still hold a delete that the third has collected. No answer depends on that. */
class CollectionLagTest extends SingleKeyScenario {
  CollectionLagTest() {
    super(3);
    first.getStore().pauseCollection();
    second.getStore().pauseCollection();
    putSequence(first, 100, 1).getResult();
    fixture.storeExpiringDelete(KEY, 101, replicas);
    fixture.runSeconds(1);
    waitUntilCollected(List.of(third));
    assertThat(getState(first).versions()).hasSize(1);
  }

  @Test
  void restartedSequenceIsAcknowledgedAndSurvivesPowerLoss() {
    third.getLoop().pause();
    assertThat(putSequence(first, 1, 0).getResult()).isEqualTo(WriteOutcome.OK);
    replicas.forEach(SimulatedHost::cutPower);
    replicas.forEach(SimulatedHost::start);

    assertReplicasHold("writer:1");
  }

  @Test
  void coordinatorWithOldHorizonDoesNotReportRestartedSequenceAsSuperseded() {
    assertThat(putSequence(second, 1, 0).getResult()).isEqualTo(WriteOutcome.OK);
    fixture.storeExpiringDelete(KEY, 200, replicas);
    fixture.runSeconds(1);
    first.getLoop().pause();
    cluster.isolateHost(first);
    cluster.startClone(first, first.getDisk().getImage().copy());
    fixture.runSeconds(60);
    assertThat(putSequence(second, 2, 0).getResult()).isEqualTo(WriteOutcome.OK);
    first.getLoop().resume();
    fixture.runSeconds(3);

    assertThat(putSequence(first, 3, 0).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void quorumReadShowsRestartedSequence() {
    restartSequenceWithoutFirstReplica();
    second.crash();

    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:1");
  }

  @Test
  void backupHoldsRestartedSequence() {
    restartSequenceWithoutFirstReplica();
    BackupPage page =
        cluster.callNode(
            first,
            node ->
                node.getBackup().readPage(cluster.getView(), fixture.getPartitionIndex(KEY), null));

    assertThat(page.entries())
        .flatMap(entry -> SimulatedCluster.decodeValues(entry.state().versions()))
        .containsExactly("writer:1");
  }

  @Test
  void repairStoresRestartedSequence() {
    restartSequenceWithoutFirstReplica();

    assertReplicasHold("writer:1");
  }

  @Test
  void deleteThatReturnsBesideNewSiblingDoesNotReplaceRestartedSequence() {
    restartSequenceWithoutFirstReplica();
    fixture.storeState(KEY, createWrite("other", 1, fixture.getNowMs()), first);

    assertReplicasHold("other:1", "writer:1");
  }

  @Test
  void deleteThatReturnsInContextDoesNotReplaceRestartedSequence() {
    byte[] context = readContext(first);
    putSequence(first, 1, 0).getResult();
    writeKey(first, "other", 1, "other:1", context, 0).getResult();

    assertReplicasHold("other:1", "writer:1");
  }

  private void restartSequenceWithoutFirstReplica() {
    cluster
        .getNetwork()
        .setFrameFilter((from, to, id) -> id != WRITE_MESSAGE_ID || !to.equals(first.getId()));
    assertThat(putSequence(third, 1, 0).getResult()).isEqualTo(WriteOutcome.OK);
  }
}
