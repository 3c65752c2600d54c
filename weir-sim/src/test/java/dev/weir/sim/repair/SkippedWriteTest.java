package dev.weir.sim.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A store offers a write that an earlier start could not read. */
class SkippedWriteTest extends SingleKeyScenario {
  private static final int DESCRIBE_MESSAGE_ID = 50;
  private static final int HINT_OFFER_MESSAGE_ID = 80;

  enum Holder {
    REPLICA,
    REPLICA_AFTER_LOSS,
    FALLBACK
  }

  SkippedWriteTest() {
    super(5);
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
    assertThat(listLostPartitions(third))
        .isNotEmpty()
        .doesNotContain(fixture.getPartitionIndex(KEY));
    holder.cutPower();
    holder.start();
    fixture.runSeconds(60);

    assertWriteReturns(holder, skipped);

    holder.getDisk().getImage().setSkippedWrites(false);
    waitUntilWatermarkPassesNow();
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
  @ExpectedToFail("ST-33: no DATA_LOSS keeps the watermark from passing a lost HINTED write")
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

  private void assertWriteReturns(SimulatedHost holder, KeyState skipped) {
    CompletableFuture<Integer> merge = offerWrite(holder, skipped);
    fixture.waitUntil(merge::isDone, TIMEOUT);
    assertReplicasHold("writer:1");
    assertThat(merge).isCompletedWithValue(0);
  }

  private static DiskImage createDiskWithSkippedWrites() {
    var image = new DiskImage();
    image.setSkippedWrites(true);
    return image;
  }

  private KeyState writeAndForgetValue() {
    KeyState state = writeAndLoseValue();
    cluster.callNode(third, node -> node.getAdmin().acknowledgeDataLoss());
    putSequence(first, 2, 1).getResult();
    fixture.runSeconds(1);
    waitUntilCollected(replicas);
    return state;
  }

  private KeyState writeAndLoseValue() {
    KeyState state = writeValue(second);
    List<SimulatedHost> holders = List.of(first, second);
    holders.forEach(holder -> holder.replaceDisk(new DiskImage()));
    startHosts(holders);
    fixture.runSeconds(60);
    assertThat(listLostPartitions(third)).contains(fixture.getPartitionIndex(KEY));
    assertThat(cluster.readValues(third, KEY)).isEmpty();
    return state;
  }

  /** Returns a write that {@link #first} and {@code otherHolder} have acknowledged. */
  private KeyState writeValue(SimulatedHost otherHolder) {
    waitUntilWatermarkPassesNow();
    fixture.runSeconds(7);
    separateHosts(List.of(first, otherHolder));
    putSequence(first, 1, 0).getResult();
    return getState(first);
  }

  private void startHosts(List<SimulatedHost> hosts) {
    cluster.getNetwork().heal();
    hosts.forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();
  }

  private SimulatedHost prepareHolder(Holder holder) {
    if (holder == Holder.REPLICA_AFTER_LOSS) {
      first.replaceDisk(new DiskImage());
      first.start();
    }
    return holder == Holder.FALLBACK ? fallbacks.get(0) : first;
  }

  private CompletableFuture<Integer> offerWrite(SimulatedHost host, KeyState skipped) {
    List<KeyEntry> deltas = List.of(new KeyEntry(Key.of(KEY), skipped));
    return cluster.submitCall(
        host,
        node ->
            host.getStore()
                .getSkippedWriteSink()
                .mergeWrites(fixture.getPartitionIndex(KEY), deltas));
  }
}
