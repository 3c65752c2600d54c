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
import org.junitpioneer.jupiter.ExpectedToFail;

/** A store offers a write that an earlier start could not read. */
class SkippedWriteTest extends SingleKeyScenario {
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

    CompletableFuture<Void> merge = offerWrite(prepareHolder(holder), skipped);

    fixture.waitUntil(merge::isDone, TIMEOUT);
    assertThat(merge).isCompleted();
    assertReplicasHold();
  }

  @Test
  void mergeWaitsForACaughtUpReplica() {
    KeyState skipped = writeAndForgetValue();
    replicas.forEach(SimulatedHost::cutPower);
    SimulatedHost holder = prepareHolder(Holder.REPLICA_AFTER_LOSS);

    CompletableFuture<Void> merge = offerWrite(holder, skipped);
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

  @Test
  @ExpectedToFail("ST-33: no DATA_LOSS keeps the watermark from passing a lost HINTED write")
  void lastCopyOfAHintedWriteReturnsAfterTheWatermarkHasPassedIt() {
    SimulatedHost fallback = fallbacks.get(0);
    KeyState skipped = writeAndLoseDisks(fallback);
    waitUntilWatermarkPassesNow();

    CompletableFuture<Void> merge = offerWrite(first, skipped);

    fixture.waitUntil(merge::isDone, TIMEOUT);
    assertReplicasHold("writer:1");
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
    KeyState state = writeAndLoseDisks(second);
    fixture.runSeconds(60);
    assertThat(listLostPartitions(third)).contains(fixture.getPartitionIndex(KEY));
    assertThat(cluster.readValues(third, KEY)).isEmpty();
    return state;
  }

  /** Returns a write that {@link #first} and {@code otherHolder} have acknowledged. */
  private KeyState writeAndLoseDisks(SimulatedHost otherHolder) {
    List<SimulatedHost> holders = List.of(first, otherHolder);
    waitUntilWatermarkPassesNow();
    fixture.runSeconds(7);
    separateHosts(holders);
    putSequence(first, 1, 0).getResult();
    KeyState state = getState(first);
    holders.forEach(holder -> holder.replaceDisk(new DiskImage()));
    cluster.getNetwork().heal();
    holders.forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();
    return state;
  }

  private SimulatedHost prepareHolder(Holder holder) {
    if (holder == Holder.REPLICA_AFTER_LOSS) {
      first.replaceDisk(new DiskImage());
      first.start();
    }
    return holder == Holder.FALLBACK ? fallbacks.get(0) : first;
  }

  private CompletableFuture<Void> offerWrite(SimulatedHost host, KeyState skipped) {
    List<KeyEntry> deltas = List.of(new KeyEntry(Key.of(KEY), skipped));
    return cluster.submitCall(
        host,
        node ->
            host.getStore()
                .getSkippedWriteSink()
                .mergeWrites(fixture.getPartitionIndex(KEY), deltas));
  }
}
