package dev.weir.sim.replication;

import static dev.weir.sim.RepairFixture.createWrite;
import static dev.weir.sim.RepairFixture.getStatus;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import dev.weir.core.replication.RepairStatus;
import dev.weir.core.replication.pull.PullOptions;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.TransferState;
import dev.weir.core.store.LogPosition;
import dev.weir.core.version.Key;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpTest {
  private static final String KEY = "key";

  private final RepairFixture fixture =
      new RepairFixture(SimulatedCluster.builder().nodeCount(5).partitionCount(16));
  private final SimulatedCluster cluster = fixture.cluster;
  private final List<SimulatedHost> replicas = cluster.getReplicas(KEY);
  private final SimulatedHost returning = replicas.get(0);
  private final SimulatedHost holder = replicas.get(1);
  private final SimulatedHost thirdReplica = replicas.get(2);

  @Test
  void newClusterServesReadsWithinOneSecondOfItsFirstView() {
    SimulatedCluster fresh = SimulatedCluster.builder().partitionCount(64).buildUninitialized();
    fresh.submitCall(fresh.getHost(0), node -> node.getOperations().initCluster(5, 64, false));
    fresh.runUntil(
        () -> fresh.getHosts().stream().allMatch(host -> host.getView() != null),
        Duration.ofSeconds(30));
    fresh.runFor(Duration.ofSeconds(1));

    assertThat(fresh.getHosts()).allMatch(host -> getStatus(host).notCaughtUpPartitionCount() == 0);
  }

  @Test
  void emptyDiskCountsOnlyAfterSyncsFromBothOtherReplicas() {
    storeAcknowledgedWrite();
    holder.crash();
    returning.replaceDisk(new DiskImage());
    returning.start();

    assertStaysBehindUntilHolderReturns();
  }

  @Test
  void copyThatIsNotCaughtUpIsReadOnlyForStaleReads() {
    storeAcknowledgedWrite();
    holder.crash();
    returning.cutPower();
    returning.start();
    fixture.runSeconds(3);

    assertThat(cluster.waitForResponse(cluster.submitRead(thirdReplica, KEY, false)).isSuccess())
        .isFalse();
    assertThat(returning.getNode().getReplica().getStatus().readCount()).isZero();

    assertThat(cluster.waitForResponse(cluster.submitRead(thirdReplica, KEY, true)).isSuccess())
        .isTrue();
    assertThat(returning.getNode().getReplica().getStatus().readCount()).isPositive();
  }

  @Test
  void coversWriteInFlightFromAProcessThatRanDuringTheReplay() {
    fixture.disableExchange();
    returning.cutPower();
    returning.startWithReplay(Duration.ofSeconds(10));
    fixture.runSeconds(4);
    fixture.storeState(KEY, createWrite("writer", 1, fixture.getNowMs() - 4_000), holder);

    cluster.runUntil(() -> fixture.isCaughtUp(returning, KEY), Duration.ofSeconds(2));

    assertThat(cluster.getDurableValues(returning, KEY)).containsExactly("writer:1");
  }

  @Test
  void intactDiskCountsWhileAnotherReplicaIsDown() {
    storeAcknowledgedWrite();
    holder.cutPower();
    restartHost(returning);

    cluster.runUntil(() -> fixture.isCaughtUp(returning, KEY), Duration.ofSeconds(1));
    assertThat(cluster.readValues(returning, KEY)).containsExactly("writer:1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void watermarkSyncsDoNotListUnsyncedCopy(boolean isPowerLoss) {
    var threeNodes = new RepairFixture(RepairFixture.configureThreeNodes());
    SimulatedHost source = threeNodes.third;
    threeNodes.storeKeys("old", 100, threeNodes.first, threeNodes.second, source);
    if (isPowerLoss) {
      source.cutPower();
    } else {
      source.crash();
    }
    threeNodes.storeKeys("new", 100, threeNodes.first, threeNodes.second);
    threeNodes
        .cluster
        .getNetwork()
        .delayFrames(source.getId(), RepairFixture.FETCH_MESSAGE_ID, 5_000);
    source.start();
    threeNodes.runSeconds(2);

    var result =
        threeNodes
            .first
            .getNode()
            .getRepair()
            .getPuller()
            .syncFrom(0, source.getId(), PullOptions.of(WorkClass.WATERMARK));
    threeNodes.runSeconds(1);

    assertThat(getStatus(threeNodes.first).keysScanned()).isZero();
    assertThat(result).isCompletedExceptionally();
  }

  @Test
  void intactDiskKeepsRecoveryRateUntilSynced() {
    storeAcknowledgedWrite();
    cluster.getNetwork().delayFrames(returning.getId(), RepairFixture.DESCRIBE_MESSAGE_ID, 9_000);
    restartHost(returning);

    for (int i = 0; i < 30; i++) {
      returning.getLoop().pause();
      fixture.runSeconds(0.15);
      returning.getLoop().resume();
      fixture.runSeconds(0.002);
    }

    assertThat(getStatus(returning).notCaughtUpPartitionCount()).isZero();
    assertThat(returning.getNode().getScheduler().getStatus().recoveryLimitBytesPerSecond())
        .isGreaterThan(64L << 20);
  }

  @Test
  void intactDiskCountsAfterRestartsThatReachedNoReplica() {
    storeAcknowledgedWrite();
    holder.cutPower();
    thirdReplica.crash();
    for (int i = 0; i < 3; i++) {
      restartHost(returning);
      fixture.runSeconds(3 * i);
    }
    thirdReplica.start();
    fixture.runSeconds(2);

    assertThat(cluster.readValues(thirdReplica, KEY)).containsExactly("writer:1");
  }

  @Test
  void rebootedHostAcceptsWritesButCountsOnlyAfterSyncsFromBothOtherReplicas() {
    storeAcknowledgedWrite();
    holder.crash();
    returning.cutPower();
    returning.start();
    fixture.runSeconds(3);

    assertThat(cluster.writeValue(returning, "{" + KEY + "}", "value"))
        .isEqualTo(WriteOutcome.HINTED);
    assertStaysBehindUntilHolderReturns();
  }

  @ParameterizedTest
  @CsvSource({"0.005, false", "0.005, true", "20, false", "20, true"})
  void rollbackThatNoReachablePeerSawStaysBehind(double rollbackSeconds, boolean isRebooted) {
    fixture.runSeconds(2);
    List<NodeId> minority = List.of(returning.getId(), holder.getId());
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) -> minority.contains(sender) == minority.contains(receiver));
    DiskImage oldImage = returning.getDisk().getImage().copy();
    fixture.storeState(KEY, createWrite("writer", 1, fixture.getNowMs()), returning, holder);
    fixture.runSeconds(rollbackSeconds);
    holder.crash();
    if (isRebooted) {
      returning.cutPower();
    }
    returning.replaceDisk(oldImage);
    cluster.getNetwork().heal();
    returning.start();

    assertStaysBehindUntilHolderReturns();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rolledBackDiskStaysBehindAfterItsLogPassesTheOldPosition(boolean isFromEarlierProcess) {
    DiskImage oldImage = returning.getDisk().getImage().copy();
    if (isFromEarlierProcess) {
      restartHost(returning);
      fixture.waitUntilCaughtUp();
    }
    storeAcknowledgedWrite();
    holder.crash();
    returning.replaceDisk(oldImage);
    returning.start();
    fixture.storeKeys("{" + KEY + "}", 100, returning);
    fixture.runSeconds(3);
    assertThat(fixture.isCaughtUp(returning, KEY)).isFalse();
    restartHost(returning);

    assertStaysBehindUntilHolderReturns();
  }

  @Test
  void rolledBackDiskThatCrashesBeforeTheCheckStaysBehind() {
    fixture.runSeconds(1);
    DiskImage oldImage = returning.getDisk().getImage().copy();
    storeAcknowledgedWrite();
    holder.crash();
    returning.replaceDisk(oldImage);
    returning.start();
    restartHost(returning);

    assertStaysBehindUntilHolderReturns();
  }

  @Test
  void peersRememberThePositionAcrossTheirOwnRestart() {
    fixture.runSeconds(1);
    DiskImage oldImage = returning.getDisk().getImage().copy();
    storeAcknowledgedWrite();
    fixture.runSeconds(6);
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    returning.replaceDisk(oldImage);
    cluster.getHosts().stream().filter(host -> !host.equals(holder)).forEach(SimulatedHost::start);

    assertStaysBehindUntilHolderReturns();
  }

  @Test
  void coversWriteThatWasInFlightWhenTheDiskWasLost() {
    fixture.disableExchange();
    returning.replaceDisk(new DiskImage());
    returning.start();
    fixture.runSeconds(1.5);
    fixture.storeState(KEY, createWrite("writer", 1, fixture.getNowMs() - 1_500), holder);

    cluster.runUntil(() -> fixture.isCaughtUp(returning, KEY), Duration.ofSeconds(10));
    assertThat(cluster.getDurableValues(returning, KEY)).containsExactly("writer:1");
  }

  @Test
  void emptyDiskInFencedPlacementAlsoSyncsFromTheTarget() {
    SimulatedHost target = cluster.addHost();
    // Without its final syncs the target cannot commit.
    cluster.addViewListener(
        view -> {
          if (findFencedPlacement().isPresent()) {
            cluster
                .getNetwork()
                .setFrameFilter(
                    (sender, receiver, id) ->
                        !sender.equals(target.getId()) || id != RepairFixture.DESCRIBE_MESSAGE_ID);
          }
        });
    cluster.submitCall(
        returning, node -> node.getOperations().addNodes(List.of(target.getId()), false));
    cluster.runUntil(() -> findFencedPlacement().isPresent(), Duration.ofSeconds(30));
    Placement placement = findFencedPlacement().orElseThrow();
    String key =
        IntStream.range(0, 1_000)
            .mapToObj(index -> KEY + index)
            .filter(candidate -> fixture.getPartitionIndex(candidate) == placement.partitionIndex())
            .findFirst()
            .orElseThrow();
    SimulatedHost wiped = cluster.getHost(placement.replicas().get(0));
    fixture.storeState(key, createWrite("writer", 1, fixture.getNowMs()), target);
    wiped.replaceDisk(new DiskImage());
    wiped.start();

    cluster.runUntil(() -> fixture.isCaughtUp(wiped, key), Duration.ofSeconds(15));
    assertThat(cluster.getPlacement(key).epoch()).isEqualTo(placement.epoch());
    assertThat(cluster.getDurableValues(wiped, key)).containsExactly("writer:1");
  }

  @Test
  void corruptionSuspendsReadsUntilTheKeyIsRestored() {
    storeAcknowledgedWrite();
    holder.crash();
    returning.getStore().corruptKey(fixture.getPartitionIndex(KEY), Key.of(KEY));

    assertStaysBehindUntilHolderReturns();
  }

  @ParameterizedTest
  @CsvSource({", false", "last-copies, true", "repair-caught-up, true"})
  void restartRepeatsARepairedCorruptionOnlyUntilItsRecordsAreDurable(
      String stalledBlobPrefix, boolean isLossExpected) {
    storeAcknowledgedWrite();
    returning.getStore().pauseMaintenance();
    returning.getDisk().setStalledBlobPrefix(stalledBlobPrefix);
    returning.getStore().corruptKey(fixture.getPartitionIndex(KEY), Key.of(KEY));
    cluster.runUntil(() -> fixture.isCaughtUp(returning, KEY), Duration.ofSeconds(15));
    fixture.runSeconds(1);
    returning.crash();
    returning.start();

    assertThat(returning.getStore().getRecoveredPosition().equals(LogPosition.EMPTY))
        .isEqualTo(isLossExpected);
  }

  /** The old disk has seen more lineages of its peer than the empty one that followed it. */
  @Test
  void peerStaysCaughtUpWhenAnOldDiskReturns() {
    fixture.runSeconds(2);
    DiskImage oldImage = returning.getDisk().getImage().copy();
    holder.cutPower();
    returning.replaceDisk(new DiskImage());
    List.of(holder, returning).forEach(SimulatedHost::start);
    cluster.runUntil(() -> fixture.isCaughtUp(holder, KEY), Duration.ofSeconds(15));

    returning.replaceDisk(oldImage);
    returning.start();
    fixture.runSeconds(3);

    assertThat(fixture.isCaughtUp(holder, KEY)).isTrue();
  }

  @Test
  void nodesThatAllRestartCatchUpFromEachOther() {
    storeAcknowledgedWrite();
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    returning.replaceDisk(new DiskImage());
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(7));

    assertThat(fixture.sumStatus(RepairStatus::notCaughtUpPartitionCount)).isZero();
    assertThat(cluster.getDurableValues(returning, KEY)).containsExactly("writer:1");
  }

  /** Leaves the write on two replicas, and gives the peers time to learn the log positions. */
  private void storeAcknowledgedWrite() {
    fixture.disableExchange();
    fixture.storeState(KEY, createWrite("writer", 1, fixture.getNowMs()), returning, holder);
    fixture.runSeconds(1.5);
  }

  private void assertStaysBehindUntilHolderReturns() {
    assertThat(
            cluster
                .getSimulator()
                .tryRunUntil(() -> fixture.isCaughtUp(returning, KEY), Duration.ofSeconds(20)))
        .isFalse();
    assertThat(cluster.waitForResponse(cluster.submitRead(thirdReplica, KEY, false)).isSuccess())
        .isFalse();
    holder.start();
    cluster.runUntil(() -> fixture.isCaughtUp(returning, KEY), Duration.ofSeconds(15));
    assertThat(cluster.getDurableValues(returning, KEY)).containsExactly("writer:1");
  }

  private Optional<Placement> findFencedPlacement() {
    return cluster.getView().getPlacements().stream()
        .filter(it -> it.transfer() != null && it.transfer().state() == TransferState.FENCED)
        .findFirst();
  }

  private static void restartHost(SimulatedHost host) {
    host.crash();
    host.start();
  }
}
