package dev.weir.sim.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.replication.catchup.CatchUp;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.ring.InSyncState;
import dev.weir.core.store.DirectoryEpoch;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.DirectClient;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.version.SingleKeyScenario;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One replica reboots while another is down. See journal/in-sync-replicas.md. */
class InSyncReplicasTest extends SingleKeyScenario {
  enum Disk {
    INTACT,
    ROLLED_BACK,
    EMPTY
  }

  private static final Duration RESUME_TIMEOUT = Duration.ofSeconds(15);
  private static final int RING_COMMAND_ID = 28;
  private static final int FETCH_MESSAGE_ID = 54;

  InSyncReplicasTest() {
    super(
        SimulatedCluster.builder()
            .nodeCount(7)
            .partitionCount(4)
            .setting("hint.spare_copy", "false"));
    putSequence(first, 1, 0).getResult();
    fixture.runSeconds(1);
  }

  @ParameterizedTest
  @EnumSource
  void quorumResumesAfterAReboot(Disk disk) {
    DiskImage oldImage = second.getDisk().getImage().copy();
    writeWithoutFirst();
    third.crash();
    waitUntilExcluded(third);

    second.cutPower();
    if (disk != Disk.INTACT) {
      second.replaceDisk(disk == Disk.EMPTY ? new DiskImage() : oldImage);
    }
    second.start();

    fixture.waitUntil(() -> hasVote(second), RESUME_TIMEOUT);
    for (ReadPath path : ReadPath.values()) {
      assertThat(readValues(path, List.of(first, second))).containsExactly("writer:2");
    }
    assertThat(putSequence(first, 3, 0).getResult()).isEqualTo(WriteOutcome.OK);
    assertThat(writeDirectly(first, second)).isEqualTo(WriteOutcome.OK);
    assertThat(listLostPartitions(first)).isEmpty();
  }

  @Test
  void slowStartCountsAsTheWaitForWritesInFlight() {
    third.crash();
    waitUntilExcluded(third);
    second.cutPower();
    cluster.runFor(Duration.ofNanos(CatchUp.IN_FLIGHT_NANOS));

    second.start();

    fixture.waitUntil(() -> hasVote(second), Duration.ofSeconds(2));
  }

  @Test
  void slowlyStartedCloneWaitsForTheLeaseOfItsOriginal() {
    cluster.runFor(Duration.ofNanos(CatchUp.IN_FLIGHT_NANOS));
    second.cutPower();

    second.start(/* startupNanos= */ 2 * CatchUp.IN_FLIGHT_NANOS);

    // The last report of the original can be 1 s old.
    cluster.runFor(Duration.ofNanos(CatchUp.IN_FLIGHT_NANOS).minusSeconds(1));
    assertThat(hasVote(second)).isFalse();
    fixture.waitUntil(() -> hasVote(second), RESUME_TIMEOUT);
  }

  @Test
  void excludedReplicaCatchesUpFromTheOnlyRunningOne() {
    third.cutPower();
    putSequence(first, 2, 0).getResult();
    waitUntilExcluded(third);
    second.crash();

    third.start();

    fixture.waitUntil(() -> hasVote(third) && hasVote(first), RESUME_TIMEOUT);
    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:2");
    assertThat(cluster.getDurableValues(third, KEY)).containsExactly("writer:2");
  }

  @Test
  void excludedReplicaAndAnOldDiskFormNoQuorum() {
    third.cutPower();
    waitUntilExcluded(third);
    waitUntilVoterIsReplaced(third);
    DiskImage oldImage = first.getDisk().getImage().copy();
    putSequence(first, 2, 0).getResult();
    second.crash();

    rebootWithDisk(first, oldImage);
    third.start();
    cluster.runFor(RESUME_TIMEOUT);

    assertThat(getInSyncState().findClaim(third.getId())).isPresent();
    assertReadIsUnavailable(first);
    second.start();
    assertReplicasHold("writer:2");
  }

  @Test
  void oldDiskDoesNotCountBeforeTheExclusionIsComplete() {
    DiskImage oldImage = second.getDisk().getImage().copy();
    writeWithoutFirst();
    dropMessages(FETCH_MESSAGE_ID);
    third.crash();
    fixture.waitUntil(() -> !getInSyncState().syncedReplicas().isEmpty(), TIMEOUT);

    rebootWithDisk(second, oldImage);
    dropMessages();
    fixture.runSeconds(20);

    assertReadIsUnavailable(first);
    assertThat(writeKey(first, "other", 1, "other", null, 0).getResult())
        .isEqualTo(WriteOutcome.HINTED);
    third.start();
    assertReplicasHold("writer:2", "other");
  }

  @Test
  void oldDiskDoesNotCountByAnExclusionThatHasEnded() {
    third.crash();
    waitUntilExcluded(third);
    DiskImage oldImage = second.getDisk().getImage().copy();
    first.crash();
    third.start();
    fixture.waitUntil(() -> hasVote(third) && hasVote(second), TIMEOUT);
    assertThat(putSequence(third, 2, 0).getResult()).isEqualTo(WriteOutcome.OK);

    separateHosts(List.of(first, second));
    rebootWithDisk(second, oldImage);
    first.start();
    cluster.runFor(RESUME_TIMEOUT);

    assertReadIsUnavailable(first);
  }

  @Test
  void originalDoesNotCountAfterItsCloneHasClaimedItsName() {
    third.crash();
    waitUntilExcluded(third);
    DirectoryEpoch lineage = second.getProcess().context().lineage();
    second.cutPower();
    DiskImage originalImage = second.getDisk().getImage().copy();
    second.start();
    fixture.waitUntil(() -> hasVote(second), RESUME_TIMEOUT);
    assertThat(putSequence(first, 2, 0).getResult()).isEqualTo(WriteOutcome.OK);
    second.crash();
    dropMessages(FETCH_MESSAGE_ID);
    third.start();
    fixture.waitUntil(() -> hasVote(third), RESUME_TIMEOUT);
    first.crash();

    second.replaceDisk(originalImage);
    second.getDisk().getEvidence().recordExit(lineage, originalImage, /* isPowerLoss= */ false);
    second.start();
    cluster.runFor(RESUME_TIMEOUT);

    assertThat(second.getProcess().context().lineage().isContinued()).isTrue();
    assertThat(fixture.isCaughtUp(second, KEY)).isFalse();
    assertReadIsUnavailable(third);
  }

  @Test
  void excludedReplicaIsACopyButGivesNoVote() {
    third.crash();
    waitUntilExcluded(third);
    dropMessages(RING_COMMAND_ID);
    third.start();
    fixture.runSeconds(3);
    separateHosts(List.of(first, third));

    assertThat(putSequence(first, 2, 0).getResult()).isEqualTo(WriteOutcome.HINTED);
    assertThat(writeDirectly(first, third)).isEqualTo(WriteOutcome.HINTED);
    assertReadIsUnavailable(first);
    assertThat(third.getNode().getRepair().getCatchUp().countPartitionsNotCaughtUp()).isPositive();

    cluster.getNetwork().heal();
    dropMessages();
    fixture.waitUntil(() -> hasVote(third) && hasVote(first), RESUME_TIMEOUT);
    assertThat(writeDirectly(first, third)).isEqualTo(WriteOutcome.OK);
  }

  @Test
  void noReplicaIsExcludedAmongThreeNodes() {
    SimulatedCluster other = SimulatedCluster.builder().nodeCount(3).partitionCount(2).build();
    other.getReplicas(KEY).get(0).crash();
    other.runFor(Duration.ofSeconds(25));

    assertThat(other.getPlacement(KEY).inSync()).isEqualTo(InSyncState.FULL);
  }

  private void writeWithoutFirst() {
    cluster
        .getNetwork()
        .setFrameFilter((from, to, id) -> id != WRITE_MESSAGE_ID || !to.equals(first.getId()));
    assertThat(putSequence(second, 2, 0).getResult()).isEqualTo(WriteOutcome.OK);
    dropMessages();
    assertThat(cluster.getDurableValues(first, KEY)).containsExactly("writer:1");
  }

  private WriteOutcome writeDirectly(SimulatedHost... hosts) {
    var client = new DirectClient(cluster.getSimulator(), () -> 100_000);
    client.pollClocks(List.of(hosts));
    fixture.runSeconds(0.005);
    var response = new Response<WriteOutcome>();
    byte[] bytes = {'d'};
    client.write(
        List.of(hosts),
        new WriteRequest(Key.of(KEY), bytes, bytes, fixture.getNowMs(), null, 0),
        response);
    return cluster.waitForResponse(response).getResult();
  }

  private static void rebootWithDisk(SimulatedHost host, DiskImage image) {
    host.cutPower();
    host.replaceDisk(image);
    host.start();
  }

  private InSyncState getInSyncState() {
    return cluster.getPlacement(KEY).inSync();
  }

  private boolean hasVote(SimulatedHost host) {
    return host.getNode().getReplica().getQuorumEpoch(fixture.getPartitionIndex(KEY))
        == cluster.getPlacement(KEY).epoch();
  }

  private void waitUntilExcluded(SimulatedHost host) {
    fixture.waitUntil(
        () -> getInSyncState().isExcluded(host.getId()) && getInSyncState().isExclusionComplete(),
        TIMEOUT);
    fixture.runSeconds(1);
  }

  private void waitUntilVoterIsReplaced(SimulatedHost host) {
    fixture.waitUntil(() -> !cluster.getView().getControl().isVoter(host.getId()), TIMEOUT);
  }

  private void assertReadIsUnavailable(SimulatedHost coordinator) {
    assertThat(cluster.waitForResponse(cluster.submitRead(coordinator, KEY, false)).getErrorCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }
}
