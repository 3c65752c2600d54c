package dev.weir.sim.dataloss;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.replication.catchup.DataLoss;
import dev.weir.core.version.KeyState;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A store offers a write that an earlier start could not read. */
class SkippedWriteTest extends SkippedWriteScenario {
  private static final long ABSENCE_TIMEOUT_MS = 150_000;

  enum Holder {
    REPLICA,
    REPLICA_AFTER_LOSS,
    FALLBACK
  }

  SkippedWriteTest() {
    super(
        SimulatedCluster.builder()
            .nodeCount(5)
            .partitionCount(8)
            .setting("node.absence_timeout_ms", Long.toString(ABSENCE_TIMEOUT_MS)));
  }

  @ParameterizedTest
  @EnumSource
  void writeWhoseSuccessorIsForgottenDoesNotReturn(Holder holder) {
    KeyState skipped = writeAndForgetValue();

    CompletableFuture<Integer> merge = offerWrite(prepareHolder(holder), skipped);

    fixture.waitUntil(merge::isDone, TIMEOUT);
    assertThat(merge).isCompletedWithValue(1);
    assertReplicasHold();
  }

  @Test
  void replacedWriteDoesNotReturnIfAStallEndsAfterTheQuery() {
    mergeReplacedWriteDuringStall();

    assertReplicasHold();
  }

  @Test
  void lastCopyReachesAllReplicasWithoutTheExchange() {
    KeyState skipped = writeAndLoseValue();
    fixture.disableExchange();

    CompletableFuture<Integer> merge = offerWrite(fallbacks.get(0), skipped);

    fixture.waitUntil(() -> replicas.stream().noneMatch(it -> getState(it).isEmpty()), TIMEOUT);
    assertThat(merge).isCompletedWithValue(0);
  }

  @Test
  void mergeAvoidsAReplicaWithAFullDisk() {
    KeyState skipped = writeAndLoseValue();
    List.of(first, second).forEach(it -> it.getDisk().setSpace(SimulatedDisk.Space.EXHAUSTED));

    CompletableFuture<Integer> merge = offerWrite(fallbacks.get(0), skipped);

    fixture.waitUntil(merge::isDone, TIMEOUT);
    assertThat(cluster.getDurableValues(third, KEY)).containsExactly("writer:1");
  }

  @Test
  void mergeWaitsForACaughtUpReplica() {
    KeyState skipped = writeAndForgetValue();
    replicas.forEach(SimulatedHost::cutPower);
    SimulatedHost holder = prepareHolder(Holder.REPLICA_AFTER_LOSS);

    CompletableFuture<Integer> merge = offerWrite(holder, skipped);
    fixture.runSeconds(20);
    assertThat(merge).isNotDone();
    replicas.forEach(SimulatedHost::start);

    fixture.waitUntil(merge::isDone, TIMEOUT);
    assertReplicasHold();
  }

  @ParameterizedTest
  @EnumSource
  void lastCopyReturnsWhileItsLossIsUnacknowledged(Holder holder) {
    KeyState skipped = writeAndLoseValue();

    offerWrite(prepareHolder(holder), skipped);

    fixture.waitUntil(() -> !getState(third).isEmpty(), TIMEOUT);
    assertReplicasHold("writer:1");
  }

  @Test
  void lastCopyReturnsWhileAReplicaIsDown() {
    KeyState skipped = writeAndLoseValue();
    second.crash();

    offerWrite(first, skipped);

    fixture.waitUntil(() -> !getState(third).isEmpty(), TIMEOUT);
    assertThat(cluster.readValues(third, KEY)).containsExactly("writer:1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastCopyOfAHintedWriteReturnsWhileALossIsUnacknowledged(boolean isOnFallback) {
    SimulatedHost fallback = fallbacks.get(0);
    SimulatedHost holder = isOnFallback ? fallback : first;
    KeyState skipped = writeValue(fallback);
    fixture.runSeconds(60);
    holder.replaceDisk(createDiskWithSkippedWrites());
    (isOnFallback ? first : fallback).replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    dropMessages(DESCRIBE_MESSAGE_ID); // Delays the detection of the loss.
    List.of(first, fallback).forEach(SimulatedHost::start);
    fixture.runSeconds(30);
    cluster.getNetwork().heal();
    fixture.runSeconds(60);
    assertThat(listLostPartitions(third)).contains(fixture.getPartitionIndex(KEY));
    holder.cutPower();
    holder.start();
    fixture.runSeconds(60);

    assertWriteReturns(holder, skipped);

    holder.getDisk().getImage().setSkippedWrites(false);
    cluster.callNode(third, node -> node.getAdmin().acknowledgeDataLoss());
    waitUntilWatermarkPassesNow();
  }

  /** A partner of release 0.4.0 leaves the partition of a {@code HINTED} write without a record. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skippedWritesStopAllWatermarksUntilTheyAreMerged(boolean isOnFallback) {
    SimulatedHost holder = isOnFallback ? fallbacks.get(0) : first;
    holder.replaceDisk(createDiskWithSkippedWrites());
    startHosts(List.of(holder));
    fixture.runSeconds(10);
    int otherIndex =
        cluster.getView().getOwnedPartitions(holder.getId()).stream()
            .filter(index -> index != fixture.getPartitionIndex(KEY))
            .findFirst()
            .orElseThrow();
    var loss = new DataLoss(otherIndex, List.of(holder.getId(), second.getId()), 0);
    holder
        .getLoop()
        .execute(() -> holder.getNode().getRepair().getCatchUp().getLossRecords().addLoss(loss));
    long lossMs = getStamps(holder).getMillis();

    fixture.runSeconds(60);
    assertThat(fixture.getWatermarkMs(third, KEY)).isLessThan(lossMs);

    holder.cutPower();
    holder.start();
    fixture.runSeconds(60);
    assertThat(fixture.getWatermarkMs(third, KEY)).isLessThan(lossMs);

    holder.getDisk().getImage().setSkippedWrites(false);
    waitUntilWatermarkPassesNow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastCopyOfAHintedWriteReturnsWithoutALossRecordOfItsPartition(boolean isOnFallback) {
    SimulatedHost fallback = fallbacks.get(0);
    SimulatedHost holder = isOnFallback ? fallback : first;
    KeyState skipped = writeValue(fallback);
    holder.replaceDisk(createDiskWithSkippedWrites());
    (isOnFallback ? first : fallback).replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    dropQueriesBetween(first, fallback);
    List.of(first, fallback).forEach(SimulatedHost::start);
    fixture.runSeconds(60);
    holder.cutPower();
    holder.start();
    fixture.runSeconds(60);
    assertThat(listLostPartitions(third))
        .isNotEmpty()
        .doesNotContain(fixture.getPartitionIndex(KEY));

    cluster.getNetwork().heal();
    assertWriteReturns(holder, skipped);
  }

  /** The disk of the fallback is intact, so it has neither a loss record nor a lost partner. */
  @Test
  void skippedWritesStopAllWatermarksUntilTheNodeIsCaughtUp() {
    SimulatedHost holder = fallbacks.get(0);
    holder.cutPower();
    holder.getDisk().getImage().setSkippedWrites(true);
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                id != DESCRIBE_MESSAGE_ID || !List.of(from, to).contains(holder.getId()));
    long startMs = getStamps(third).getMillis();
    holder.start();

    fixture.runSeconds(60);
    assertThat(listLostPartitions(third)).isEmpty();
    assertThat(holder.getNode().getLastCopyTracker().listLastCopyHolders()).isEmpty();
    assertThat(fixture.getWatermarkMs(third, KEY)).isLessThan(startMs);

    cluster.getNetwork().heal();
    waitUntilWatermarkPassesNow();
  }

  @Test
  void removalOfANodeWithSkippedWritesFinishes() {
    startRemovalOfStoppedNode();

    first.start();

    waitUntilRemoved(first);
    waitUntilWatermarkPassesNow();
    assertThat(listLostPartitions(third)).isEmpty();
  }

  @Test
  void removalOfANodeWithSkippedWritesWaitsForTheAcknowledgementOfALostPartner() {
    startRemovalOfStoppedNode();
    long stopMs = getStamps(third).getMillis();
    second.replaceDisk(new DiskImage());

    List.of(first, second).forEach(SimulatedHost::start);

    fixture.runSeconds(60);
    assertThat(listLostPartitions(third)).contains(fixture.getPartitionIndex(KEY));
    assertThat(cluster.getView().getMember(first.getId())).isNotNull();
    assertThat(fixture.getWatermarkMs(third, KEY)).isLessThan(stopMs);
    cluster.callNode(third, node -> node.getAdmin().acknowledgeDataLoss());
    waitUntilRemoved(first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeWithSkippedWritesIsNotFencedBeforeTheAcknowledgement(boolean isPartnerRemoved) {
    SimulatedHost fallback = fallbacks.get(0);
    KeyState skipped = writeValue(fallback);
    first.replaceDisk(createDiskWithSkippedWrites());
    fallback.replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    first.start();
    if (isPartnerRemoved) {
      fixture.runSeconds(10);
      cluster.callNode(
          third, it -> it.getOperations().removeNode(fallback.getId(), true, true, false));
    } else {
      fallback.start();
    }
    fixture.runSeconds(60);
    first.crash();
    fixture.runSeconds(20);

    var removal =
        cluster.submitCall(
            third, it -> it.getOperations().removeNode(first.getId(), true, false, true));
    fixture.waitUntil(removal::isDone, TIMEOUT);
    assertThatThrownBy(removal::join).hasMessageContaining("--accept-data-loss");
    fixture.runSeconds(ABSENCE_TIMEOUT_MS / 1000 + 60);
    assertThat(cluster.getView().getOwnedPartitions(first.getId())).isEmpty();
    assertThat(cluster.getView().getFences().fencedNodes()).isEmpty();

    first.start();
    fixture.runSeconds(60);
    CompletableFuture<Integer> merge = offerWrite(first, skipped);
    fixture.runSeconds(10);
    assertThat(merge).isCompletedWithValue(0);
    assertThat(cluster.readValues(third, KEY)).containsExactly("writer:1");
    assertThat(listLostPartitions(third)).contains(fixture.getPartitionIndex(KEY));
  }

  @Test
  void acknowledgementLetsTwoNodesWithSkippedWritesConfirmEachOther() {
    List<SimulatedHost> holders = List.of(first, fallbacks.get(0));
    holders.forEach(holder -> holder.replaceDisk(createDiskWithSkippedWrites()));
    startHosts(holders);
    fixture.runSeconds(30);
    first.crash();
    startHosts(List.of(first));
    fixture.runSeconds(30);

    cluster.callNode(third, node -> node.getAdmin().acknowledgeDataLoss());

    waitUntilWatermarkPassesNow();
    assertThat(holders).noneMatch(it -> it.getNode().getLastCopyTracker().isTrackingLoss());
    assertThat(listLostPartitions(third)).isEmpty();
  }

  @Test
  void laterFaultsRaiseNoLossOnceThePartnersAreConfirmed() {
    SimulatedHost fallback = fallbacks.get(0);
    first.replaceDisk(createDiskWithSkippedWrites());
    startHosts(List.of(first));
    fixture.runSeconds(20);

    first.cutPower();
    fallback.replaceDisk(new DiskImage());
    startHosts(List.of(first, fallback));

    waitUntilWatermarkPassesNow();
    assertThat(listLostPartitions(third)).isEmpty();
  }

  @Test
  void skippedWritesStopNoWatermarkAfterTheAcknowledgement() {
    first.replaceDisk(createDiskWithSkippedWrites());
    fallbacks.get(0).replaceDisk(new DiskImage());
    startHosts(List.of(first, fallbacks.get(0)));
    assertThat(listLostPartitions(third)).isNotEmpty();

    cluster.callNode(third, node -> node.getAdmin().acknowledgeDataLoss());

    waitUntilWatermarkPassesNow();
  }

  @Test
  void skippedWritesStopNoWatermarkWithoutALoss() {
    first.replaceDisk(createDiskWithSkippedWrites());
    startHosts(List.of(first));

    waitUntilWatermarkPassesNow();
  }

  @Test
  void lastCopyOfAHintedWriteReturnsAfterTheWatermarkHasPassedIt() {
    SimulatedHost fallback = fallbacks.get(0);
    KeyState skipped = writeValue(fallback);
    first.replaceDisk(createDiskWithSkippedWrites());
    cluster.getNetwork().heal();
    dropMessages(HINT_OFFER_MESSAGE_ID);
    first.start();
    fixture.waitUntilCaughtUp();
    fixture.runSeconds(10);
    fallback.replaceDisk(new DiskImage());
    startHosts(List.of(fallback));
    fixture.runSeconds(60);

    assertWriteReturns(first, skipped);
  }

  private KeyState writeAndForgetValue() {
    KeyState state = writeAndLoseValue();
    cluster.callNode(third, node -> node.getAdmin().acknowledgeDataLoss());
    putSequence(first, 2, 1).getResult();
    fixture.runSeconds(1);
    waitUntilCollected(replicas);
    return state;
  }

  private SimulatedHost prepareHolder(Holder holder) {
    if (holder == Holder.REPLICA_AFTER_LOSS) {
      first.replaceDisk(new DiskImage());
      first.start();
    }
    return holder == Holder.FALLBACK ? fallbacks.get(0) : first;
  }
}
