package dev.weir.sim.dataloss;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import dev.weir.core.version.KeyState;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.version.SingleKeyScenario;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both disks of an acknowledged write are away while the watermark passes it, and then return. */
class RemountedVolumeTest extends SingleKeyScenario {
  private final Map<SimulatedHost, DiskImage> volumes = new LinkedHashMap<>();

  private boolean rebootsBeforeRollback = true;

  RemountedVolumeTest() {
    super(5);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false", "1, true", "2, false", "2, true"})
  void acknowledgedWriteReturnsWithItsVolumes(int replicaCount, boolean isRolling) {
    runWithoutVolumes(replicaCount);
    if (!isRolling) {
      volumes.keySet().forEach(SimulatedHost::crash);
    }
    volumes.keySet().forEach(this::mountVolume);

    assertReplicasHold("writer:1");
  }

  @Test
  void acknowledgedWriteReturnsWithOneVolumeAfterTheOtherNodeHasLeft() {
    runWithoutVolumes(1);
    NodeId leaving = fallbacks.get(0).getId();
    cluster.callNode(third, node -> node.getOperations().removeNode(leaving, false, false));
    cluster.runUntil(() -> cluster.getView().isBanned(leaving), TIMEOUT);
    mountVolume(first);

    cluster.waitUntilConverged();
    assertThat(cluster.readValues(third, KEY)).containsExactly("writer:1");
  }

  @Test
  void acknowledgedWriteReturnsWithOneVolumeAfterAnUnobservedRollbackOfTheOther() {
    unmountOneVolumeAndRollBackTheOther(0);

    mountVolume(first);

    assertReplicasHold("writer:1");
  }

  @Test
  void acknowledgedWriteReturnsWithOneVolumeAfterALocallyDetectedRollbackOfTheOther() {
    rebootsBeforeRollback = false;
    unmountOneVolumeAndRollBackTheOther(0);

    mountVolume(first);

    assertReplicasHold("writer:1");
  }

  @Test
  void returningVolumeRevealsTheRollbackOfTheOtherDisk() {
    unmountOneVolumeAndRollBackTheOther(7);

    mountVolume(first);

    assertReplicasHold("writer:1");
  }

  /** With a slow clock, both starts from the snapshot derive their incarnation from its own. */
  @Test
  void rollbackUnderASlowClockIsDetected() {
    waitUntilWatermarkPassesNow();
    second.crash();
    second.setClockSkewMs(-HOUR_MS);
    DiskImage snapshot = second.getDisk().getImage().copy();
    second.start();
    fixture.runSeconds(5);
    separateHosts(List.of(first, second));
    putSequence(first, 1, 0).getResult();
    unmountFirstVolumeAndRestore(snapshot);

    mountVolume(first);

    assertReplicasHold("writer:1");
  }

  private void unmountOneVolumeAndRollBackTheOther(int secondsAfterWrite) {
    waitUntilWatermarkPassesNow();
    separateHosts(List.of(first, second));
    fixture.runSeconds(5);
    DiskImage snapshot = second.getDisk().getImage().copy();
    putSequence(first, 1, 0).getResult();
    fixture.runSeconds(secondsAfterWrite);
    unmountFirstVolumeAndRestore(snapshot);
  }

  private void unmountFirstVolumeAndRestore(DiskImage secondSnapshot) {
    volumes.put(first, first.getDisk().getImage().copy());
    first.replaceDisk(new DiskImage());
    if (rebootsBeforeRollback) {
      second.cutPower(); // Otherwise it detects the rollback itself.
    }
    second.replaceDisk(secondSnapshot);
    cluster.getNetwork().heal();
    replicas.forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();
    cluster.callNode(third, node -> node.getAdmin().acknowledgeDataLoss());
    waitUntilWatermarkPassesNow();
  }

  /** The members cannot tell this history from that of the unobserved rollback. */
  @Test
  void orphanWhoseSuccessorIsForgottenStaysUntilItsWriterReplacesIt() {
    createOrphanOnUnmountedVolume();
    second.cutPower();
    second.start();
    fixture.runSeconds(15);

    mountVolume(first);

    assertReplicasHold("writer:1");
    putSequence(third, 3, 0).getResult();
    assertReplicasHold("writer:3");
  }

  @Test
  void volumeWhoseKeysExceedTheMetadataLimitOfOneLookupCatchesUp() {
    waitUntilWatermarkPassesNow();
    List<String> keys = IntStream.range(0, 40).mapToObj(index -> "{" + KEY + "}" + index).toList();
    keys.forEach(
        key ->
            fixture.storeState(
                key,
                RepairFixture.createWrite("writer", 1, fixture.getNowMs()),
                first,
                second,
                third));
    fixture.runSeconds(0.1);
    volumes.put(first, first.getDisk().getImage().copy());
    KeyState siblings =
        IntStream.range(0, 60)
            .mapToObj(index -> RepairFixture.createWrite("writer" + index, 1, fixture.getNowMs()))
            .reduce(KeyState.EMPTY, KeyState::merge);
    keys.forEach(key -> fixture.storeState(key, siblings, first, second, third));
    waitUntilWatermarkPassesNow();

    mountVolume(first);

    fixture.waitUntilCaughtUp();
    assertThat(keys).allMatch(key -> fixture.getValues(first, key).size() == 61);
  }

  private void createOrphanOnUnmountedVolume() {
    waitUntilWatermarkPassesNow();
    cluster.isolateHost(first);
    assertThat(putSequence(first, 1, 0).isSuccess()).isFalse();
    assertThat(cluster.getDurableValues(first, KEY)).containsExactly("writer:1");
    volumes.put(first, first.getDisk().getImage().copy());
    first.replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    first.start();
    putSequence(second, 2, 1).getResult();
    waitUntilCollected(replicas);
  }

  private void runWithoutVolumes(int replicaCount) {
    List<SimulatedHost> holders = new ArrayList<>(replicas.subList(0, replicaCount));
    holders.addAll(fallbacks.subList(0, 2 - replicaCount));
    waitUntilWatermarkPassesNow();
    separateHosts(holders);
    fixture.runSeconds(5);
    putSequence(holders.get(0), 1, 0).getResult();
    for (SimulatedHost holder : holders) {
      volumes.put(holder, holder.getDisk().getImage().copy());
      holder.replaceDisk(new DiskImage());
    }
    cluster.getNetwork().heal();
    holders.forEach(SimulatedHost::start);
    waitUntilWatermarkPassesNow();
    cluster.callNode(third, node -> node.getAdmin().acknowledgeDataLoss());
  }

  private void mountVolume(SimulatedHost host) {
    host.replaceDisk(volumes.get(host));
    host.start();
    fixture.runSeconds(5);
  }
}
