package dev.weir.sim.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.clock.SavedClock;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.runtime.Settings;
import dev.weir.core.store.BlobStore;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.Origin;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk.Condition;
import dev.weir.sim.version.SingleKeyScenario;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Directories with watermarks and without a stamp clock, as format 1 left them. */
class UpgradeTest extends SingleKeyScenario {
  UpgradeTest() {
    super(5);
    putSequence(first, 1, 0).getResult();
    waitUntilWatermarkPassesNow();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -HOUR_MS})
  void stampClockStartsAboveTheWatermarksWhileOneNodeIsDown(long skewMs) {
    cluster.getHosts().forEach(this::stopInFormat1);
    cluster.getHosts().forEach(host -> host.setClockSkewMs(skewMs));
    cluster.getHosts().stream().filter(host -> !host.equals(third)).forEach(SimulatedHost::start);
    fixture.runSeconds(3);

    assertThat(putSequence(first, 2, 0).isSuccess()).isTrue();
    third.start();
    assertReplicasHold("writer:2");
  }

  @Test
  void fastClocksAtTheFirstStartEndNoValueEarly() {
    putSequence(first, 2, 100).getResult();
    cluster.getHosts().forEach(this::stopInFormat1);
    cluster.getHosts().forEach(host -> host.setClockSkewMs(HOUR_MS));
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.runSeconds(40);
    cluster.getHosts().forEach(host -> host.setClockSkewMs(0));
    fixture.runSeconds(50);
    assertReplicasHold("writer:2");

    fixture.runSeconds(10);
    assertThat(cluster.readValues(first, KEY)).isEmpty();
    waitUntilWatermarkPassesNow();
  }

  @Test
  void stampClockStartsAfterTheFirstReadsOfTheDisksFail() {
    cluster.getHosts().forEach(this::stopInFormat1);
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.getHosts().forEach(host -> host.getDisk().setCondition(Condition.FAILING));
    fixture.runSeconds(1);
    cluster.getHosts().forEach(host -> host.getDisk().setCondition(Condition.HEALTHY));
    fixture.runSeconds(3);

    assertThat(putSequence(first, 2, 0).isSuccess()).isTrue();
  }

  @Test
  void valueExpiresDuringTheUpgrade() {
    putSequence(first, 2, 100).getResult();
    cluster.getHosts().forEach(this::stopInFormat1);
    fixture.runSeconds(103);
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(3));
    var earlyRead = cluster.submitRead(first, KEY, false);
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(earlyRead.isDone()).isTrue();
    assertThat(earlyRead.isSuccess() && !earlyRead.getResult().siblings().isEmpty()).isFalse();

    assertThat(cluster.readValues(first, KEY)).isEmpty();
  }

  @Test
  void directoryFromLongBeforeTheUpgradeStopsItsNode() {
    stopInFormat1(first);
    DiskImage oldImage = first.getDisk().getImage().copy();
    first.start();
    fixture.runSeconds(40);
    cluster.getHosts().forEach(this::stopInFormat1);
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.runSeconds(5);
    first.replaceDisk(oldImage);
    first.start();

    assertThatThrownBy(() -> fixture.runSeconds(2))
        .hasStackTraceContaining("start the node with an empty directory");
  }

  @Test
  void raisedGracePeriodEndsNoValueEarly() {
    putSequence(first, 2, 100).getResult();
    cluster.getHosts().forEach(this::stopInFormat1);
    cluster
        .getHosts()
        .forEach(host -> host.setSettings(new Settings(Map.of("tombstone.grace_ms", "86400000"))));
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.runSeconds(90);

    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:2");
  }

  /** A refill of {@code first} stops the watermarks of its partitions on all their replicas. */
  @Test
  void nodeWhosePartitionsAllHadStoppedWatermarksStarts() {
    long stoppedMs = first.getStore().getWatermarkMs(fixture.getPartitionIndex(KEY));
    fixture.runSeconds(40);
    List<Integer> partitions = cluster.getView().getOwnedPartitions(first.getId());
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> false);
    for (SimulatedHost host : cluster.getHosts()) {
      host.crash(); // It forgets its peers' complete times, so no watermark rises again.
      host.start();
      for (int index : partitions) {
        cluster.callNode(host, node -> host.getStore().setWatermarkMs(index, stoppedMs));
      }
      stopInFormat1(host);
    }
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> true);
    cluster.getHosts().stream().filter(host -> !host.equals(first)).forEach(SimulatedHost::start);
    fixture.runSeconds(5);
    first.start();
    fixture.runSeconds(3);

    assertThat(putSequence(first, 2, 0).isSuccess()).isTrue();
    assertReplicasHold("writer:2");
  }

  /** One replica has derived a permanent bound from a write that the others had replaced. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicasMergeTheBoundsThatTheyMigrated(boolean isInterrupted) {
    cluster.waitForResponse(
        cluster.submitWrite(
            first, new WriteRequest(Key.of("ttl"), new byte[1], null, 0, null, 60)));
    waitUntilWatermarkPassesNow();
    int partitionIndex = fixture.getPartitionIndex("ttl");
    SimulatedHost replayed = cluster.getReplicas("ttl").get(0);
    Version version = replayed.getStore().getState(partitionIndex, Key.of("ttl")).versions().get(0);
    KeyState permanent = KeyState.ofWrite(version, Bounds.PERMANENT, VersionVector.EMPTY);
    replayed
        .getStore()
        .applyRepairs(
            partitionIndex,
            List.of(new KeyEntry(Key.of("ttl"), permanent)),
            Origin.REPAIR,
            result -> {});
    fixture.runSeconds(1);
    assertThat(cluster.getReplicas("ttl"))
        .extracting(host -> host.getStore().getState(partitionIndex, Key.of("ttl")).vector())
        .containsOnlyOnce(permanent.vector());
    cluster.getHosts().forEach(this::stopInFormat1);
    if (isInterrupted) {
      cluster.getHosts().stream()
          .filter(host -> !host.equals(replayed))
          .forEach(SimulatedHost::start);
      fixture.runSeconds(10);
      cluster.getHosts().forEach(SimulatedHost::cutPower);
    }
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.runSeconds(20);

    assertThat(cluster.getReplicas("ttl"))
        .extracting(host -> host.getStore().getState(partitionIndex, Key.of("ttl")).vector())
        .containsOnly(permanent.vector());
    fixture.runSeconds(100);
    assertThat(
            cluster
                .callNode(first, node -> node.getAdmin().verifyReplicas(cluster.getView(), 30_000))
                .problems())
        .isEmpty();
  }

  private void stopInFormat1(SimulatedHost host) {
    BlobStore blobs = host.getNode().getContext().blobs();
    cluster.callNode(host, node -> blobs.put("repair-times", new byte[0]));
    cluster.callNode(
        host,
        node -> blobs.put(SavedClock.BLOB_NAME, SavedClock.CODEC.toBytes(SavedClock.NOT_STARTED)));
    host.cutPower();
  }
}
