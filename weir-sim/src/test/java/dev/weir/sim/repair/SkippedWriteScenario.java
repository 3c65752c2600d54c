package dev.weir.sim.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A cluster in which a store offers a write that an earlier start could not read. */
abstract class SkippedWriteScenario extends SingleKeyScenario {
  SkippedWriteScenario(SimulatedCluster.Builder builder) {
    super(builder);
  }

  void assertWriteReturns(SimulatedHost holder, KeyState skipped) {
    CompletableFuture<Integer> merge = offerWrite(holder, skipped);
    fixture.waitUntil(merge::isDone, TIMEOUT);
    assertReplicasHold("writer:1");
    assertThat(merge).isCompletedWithValue(0);
  }

  static DiskImage createDiskWithSkippedWrites() {
    var image = new DiskImage();
    image.setSkippedWrites(true);
    return image;
  }

  /** Returns a write that {@link #first} and {@code otherHolder} have acknowledged. */
  KeyState writeValue(SimulatedHost otherHolder) {
    waitUntilWatermarkPassesNow();
    fixture.runSeconds(7);
    separateHosts(List.of(first, otherHolder));
    putSequence(first, 1, 0).getResult();
    return getState(first);
  }

  void startHosts(List<SimulatedHost> hosts) {
    cluster.getNetwork().heal();
    hosts.forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();
  }

  CompletableFuture<Integer> offerWrite(SimulatedHost host, KeyState skipped) {
    List<KeyEntry> deltas = List.of(new KeyEntry(Key.of(KEY), skipped));
    return cluster.submitCall(
        host,
        node ->
            host.getStore()
                .getSkippedWriteSink()
                .mergeWrites(fixture.getPartitionIndex(KEY), deltas));
  }
}
