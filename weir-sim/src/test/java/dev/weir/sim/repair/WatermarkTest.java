package dev.weir.sim.repair;

import static dev.weir.sim.repair.RepairFixture.GRACE_MS;
import static dev.weir.sim.repair.RepairFixture.createWrite;
import static dev.weir.sim.repair.RepairFixture.getStatus;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.coordinator.WriteRequest;
import dev.weir.core.repair.RepairStatus;
import dev.weir.core.scheduler.WorkClass;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.ContextToken;
import dev.weir.core.version.Dot;
import dev.weir.core.version.DotGenerator;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatermarkTest {
  private static final String KEY = "key";

  /** 12 nodes give the horizon's aggregation tree three levels. */
  private final RepairFixture fixture =
      new RepairFixture(
          SimulatedCluster.builder()
              .nodeCount(12)
              .partitionCount(8)
              .setting("tombstone.grace_ms", Long.toString(GRACE_MS)));

  private final SimulatedCluster cluster = fixture.cluster;
  private final List<SimulatedHost> replicas = cluster.getReplicas(KEY);
  private final SimulatedHost[] allReplicas = replicas.toArray(new SimulatedHost[0]);
  private final SimulatedHost returning = replicas.get(0);
  private final SimulatedHost survivor = replicas.get(1);
  private final SimulatedHost fallback = cluster.getFallbacks(KEY).get(0);

  @Test
  void followsTheClockAtTheGracePeriodDespiteOneFastClock() {
    returning.setClockSkewMs(3_600_000);
    fixture.runSeconds(20);

    for (SimulatedHost replica : replicas) {
      assertThat(fixture.getNowMs() - fixture.getWatermarkMs(replica, KEY))
          .isBetween(GRACE_MS, GRACE_MS + 8_000);
    }
    assertThat(fixture.getWatermarkMs(fallback, KEY)).isZero();
  }

  @Test
  void stopsWhileAnyMemberIsDown() {
    fixture.runSeconds(10);
    long crashMs = fixture.getNowMs();
    fallback.crash();
    fixture.runSeconds(20);

    assertThat(fixture.getWatermarkMs(survivor, KEY)).isLessThanOrEqualTo(crashMs - GRACE_MS);
    fallback.start();
    waitUntilWatermarkPasses(crashMs);
  }

  @Test
  void waitsForAnUndeliveredHint() {
    assertWatermarkWaitsForWrite(RepairFixture.HINT_OFFER_MESSAGE_ID, fallback);
  }

  @Test
  void hintOfRetriedWriteDoesNotOutliveItsDelete() {
    cluster
        .getNetwork()
        .setFrameFilter((from, to, id) -> id != RepairFixture.HINT_OFFER_MESSAGE_ID);
    fixture.deleteKey(survivor, KEY, 2);
    fixture.runSeconds(3);
    fixture.storeState(KEY, createWrite("writer", 1, fixture.getNowMs()), fallback);
    fixture.runSeconds(20);
    cluster.getNetwork().heal();
    cluster.waitUntilConverged();

    assertThat(cluster.readValues(survivor, KEY)).isEmpty();
  }

  /** The crash comes when the watermark could lie between the delete and the hint. */
  @ParameterizedTest
  @ValueSource(ints = {12, 15, 18, 21})
  void hintThatCrashRestoresDoesNotOutliveItsDelete(int crashDelaySeconds) {
    var slow =
        new RepairFixture(
            SimulatedCluster.builder()
                .nodeCount(5)
                .partitionCount(8)
                .setting("tombstone.grace_ms", "20000"));
    SimulatedHost replica = slow.cluster.getReplicas(KEY).get(0);
    SimulatedHost holder = slow.cluster.getFallbacks(KEY).get(0);
    holder.getStore().pauseMaintenance();
    slow.deleteKey(replica, KEY, 2);
    slow.runSeconds(18);
    slow.storeState(KEY, createWrite("writer", 1, slow.getNowMs()), holder);
    slow.runSeconds(crashDelaySeconds);
    assertThat(holder.getStore().getKeyCount(slow.getPartitionIndex(KEY))).isZero();

    holder.crash();
    slow.runSeconds(12);
    holder.start();
    slow.runSeconds(10);

    assertThat(slow.cluster.readValues(replica, KEY)).isEmpty();
  }

  @Test
  void waitsForReplicaThatLacksWrite() {
    assertWatermarkWaitsForWrite(RepairFixture.FETCH_MESSAGE_ID, survivor);
  }

  @Test
  void oldDiskDoesNotRestoreKeyWhoseTombstoneWasCollected() {
    fixture.storeState(KEY, createWrite("writer", 100, fixture.getNowMs()), allReplicas);
    fixture.storeKeys("{" + KEY + "}kept", 300, allReplicas);
    waitUntilWatermarkPasses(fixture.getNowMs());
    DiskImage oldImage = returning.getDisk().getImage().copy();
    deleteAndCollectKey();
    returning.replaceDisk(oldImage);
    returning.start();

    cluster.runUntil(() -> fixture.isCaughtUp(returning, KEY), Duration.ofSeconds(10));
    assertThat(cluster.getDurableValues(returning, KEY)).isEmpty();
    fixture.runSeconds(5);
    assertThat(fixture.sumStatus(RepairStatus::versionsDiscarded)).isEqualTo(1);
    for (SimulatedHost replica : replicas) {
      assertThat(replica.getStore().getStates(fixture.getPartitionIndex(KEY))).hasSize(300);
    }
  }

  /** While a node adopts a watermark, it has set it but still holds its stale versions. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDiskDoesNotPassDeletedValueToNewCopy(boolean isAdoptingWatermark) {
    fixture.storeState(KEY, createWrite("writer", 100, fixture.getNowMs()), allReplicas);
    waitUntilWatermarkPasses(fixture.getNowMs());
    fixture.runSeconds(2);
    DiskImage oldImage = returning.getDisk().getImage().copy();
    deleteAndCollectKey();
    SimulatedHost emptied = replicas.get(2);
    cluster.isolateHost(survivor);
    returning.replaceDisk(oldImage);
    emptied.replaceDisk(new DiskImage());
    returning.start();
    emptied.start();
    fixture.waitUntil(() -> !fixture.getValues(emptied, KEY).isEmpty(), Duration.ofSeconds(10));
    if (isAdoptingWatermark) {
      returning
          .getStore()
          .setWatermarkMs(fixture.getPartitionIndex(KEY), fixture.getWatermarkMs(survivor, KEY));
    }
    fixture.runSeconds(3);
    cluster.getNetwork().unblockLink(emptied.getId(), survivor.getId());
    cluster.getNetwork().unblockLink(survivor.getId(), emptied.getId());
    fixture.runSeconds(10);

    assertThat(fixture.getValues(emptied, KEY)).isEmpty();
  }

  @Test
  void oldContextFromLostWriteLeavesReplicasEqual() {
    fixture.storeState(KEY, createWrite("first", 1, fixture.getNowMs()), allReplicas);
    VersionVector seen = createWrite("first", 1, fixture.getNowMs()).vector();
    KeyState lostWrite = createWrite("second", 1, fixture.getNowMs(), seen);
    byte[] token = ContextToken.encode(cluster.getView().getClusterId(), Key.of(KEY), lostWrite);
    waitUntilWatermarkPasses(fixture.getNowMs());
    cluster
        .getNetwork()
        .setFrameFilter((from, to, id) -> id >= 20 || !to.equals(returning.getId()));
    var request = new WriteRequest(Key.of(KEY), new byte[] {'a'}, null, 0, token, 0);
    cluster.waitForResponse(cluster.submitWrite(survivor, request)).getResult();
    cluster.getNetwork().heal();
    cluster.waitUntilConverged();

    assertThat(cluster.readValues(returning, KEY)).containsExactly("a", "first:1");
  }

  @Test
  void oldDiskDoesNotReplaceWriteWithRestartedSequence() {
    fixture.storeState(KEY, createWrite("writer", 100, fixture.getNowMs()), allReplicas);
    fixture.runSeconds(1);
    DiskImage oldImage = returning.getDisk().getImage().copy();
    deleteAndCollectKey();
    fixture.storeState(KEY, createWrite("writer", 1, fixture.getNowMs()), allReplicas);
    waitUntilWatermarkPasses(fixture.getNowMs());
    returning.replaceDisk(oldImage);
    returning.start();
    fixture.runSeconds(10);

    for (SimulatedHost replica : replicas) {
      assertThat(fixture.getValues(replica, KEY)).containsExactly("writer:1");
    }
  }

  /** The old disk covers the restarted sequence with a stale value or with a tombstone. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDiskFetchesRestartedSequenceBesideSibling(boolean holdsTombstone) {
    fixture.storeState(KEY, createWrite("other", 1, fixture.getNowMs()), allReplicas);
    fixture.storeState(KEY, createWrite("writer", 100, fixture.getNowMs()), allReplicas);
    fixture.runSeconds(1);
    DiskImage imageWithValue = returning.getDisk().getImage().copy();
    fixture.deleteKey(survivor, KEY, 101);
    fixture.runSeconds(1);
    DiskImage imageWithTombstone = returning.getDisk().getImage().copy();
    fixture.waitUntil(
        () -> replicas.stream().allMatch(host -> getState(host).vector().getActorCount() == 1),
        Duration.ofSeconds(40));
    fixture.storeState(KEY, createWrite("writer", 1, fixture.getNowMs()), allReplicas);
    waitUntilWatermarkPasses(fixture.getNowMs());
    returning.replaceDisk(holdsTombstone ? imageWithTombstone : imageWithValue);
    returning.start();
    cluster.runUntil(() -> fixture.isCaughtUp(returning, KEY), Duration.ofSeconds(10));

    assertThat(cluster.getDurableValues(returning, KEY)).containsExactly("other:1", "writer:1");
    fixture.runSeconds(10);
    for (SimulatedHost replica : replicas) {
      assertThat(cluster.getDurableValues(replica, KEY)).containsExactly("other:1", "writer:1");
    }
  }

  /** An old disk offers its hint {@code delayMs} after an empty replica has compared all keys. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 40})
  void staleHintDuringAdoptionDoesNotReplaceRestartedSequence(int delayMs) {
    KeyState stale = createWrite("writer", 100, fixture.getNowMs());
    fixture.storeState(KEY, stale, allReplicas);
    deleteAndCollectKey();
    fixture.storeState(KEY, createWrite("writer", 1, fixture.getNowMs()), allReplicas);
    waitUntilWatermarkPasses(fixture.getNowMs());
    fixture.runSeconds(3);
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                id != RepairFixture.HINT_OFFER_MESSAGE_ID
                    && (id != RepairFixture.DESCRIBE_MESSAGE_ID || to.equals(survivor.getId())));
    fixture.storeState(KEY, stale, fallback);
    returning.replaceDisk(new DiskImage());
    returning.start();
    cluster.runUntil(() -> !getState(returning).isEmpty(), Duration.ofSeconds(10));
    returning.getDisk().setSyncLatency(Duration.ofMillis(50));
    cluster.runFor(Duration.ofMillis(delayMs));
    var unused =
        returning
            .getNode()
            .getRepair()
            .getPartitionSync()
            .fetchMissing(
                fixture.getPartitionIndex(KEY),
                fallback.getId(),
                List.of(new KeyEntry(Key.of(KEY), stale)),
                WorkClass.HANDOFF);
    fixture.runSeconds(2);
    cluster.getNetwork().heal();
    waitUntilWatermarkPasses(fixture.getNowMs());

    for (SimulatedHost replica : replicas) {
      assertThat(cluster.getDurableValues(replica, KEY)).containsExactly("writer:1");
    }
  }

  @Test
  void staleSequenceBesideNewSiblingDoesNotReplaceRestartedSequence() {
    KeyState stale = createWrite("writer", 100, fixture.getNowMs());
    fixture.storeState(KEY, stale, allReplicas);
    deleteAndCollectKey();
    fixture.storeState(KEY, createWrite("writer", 1, fixture.getNowMs()), allReplicas);
    waitUntilWatermarkPasses(fixture.getNowMs());
    fixture.storeState(KEY, stale.merge(createWrite("other", 1, fixture.getNowMs())), fallback);
    cluster.waitUntilConverged();

    assertThat(cluster.readValues(survivor, KEY)).containsExactlyInAnyOrder("other:1", "writer:1");
  }

  @Test
  void restartedSequenceSurvivesPowerLossBeforeTheCheckpointOfACollection() {
    fixture.deleteKey(survivor, KEY, 101);
    fixture.runSeconds(1);
    List<SimulatedHost> waiting = new ArrayList<>(replicas);
    while (!waiting.isEmpty()) {
      cluster.runUntil(
          () -> waiting.stream().anyMatch(host -> getState(host).isEmpty()),
          Duration.ofSeconds(40));
      List<SimulatedHost> collected =
          waiting.stream().filter(host -> getState(host).isEmpty()).toList();
      collected.forEach(host -> host.getStore().pauseMaintenance());
      waiting.removeAll(collected);
    }
    fixture.storeState(KEY, createWrite("writer", 1, fixture.getNowMs()), allReplicas);
    fixture.runSeconds(0.1);
    replicas.forEach(SimulatedHost::cutPower);
    replicas.forEach(SimulatedHost::start);

    for (SimulatedHost replica : replicas) {
      assertThat(fixture.getValues(replica, KEY)).containsExactly("writer:1");
    }
  }

  @Test
  void repairStoresRestartedSequenceOverUncollectedTombstone() {
    long deleteMs = fixture.getNowMs();
    fixture.deleteKey(survivor, KEY, 101);
    returning.getStore().pauseMaintenance();
    waitUntilWatermarkPasses(deleteMs + 1_000);
    fixture.waitUntil(() -> getState(survivor).isEmpty(), Duration.ofSeconds(40));
    assertThat(getState(returning).versions()).hasSize(1);
    fixture.storeState(KEY, createWrite("writer", 1, fixture.getNowMs()), survivor);
    waitUntilWatermarkPasses(fixture.getNowMs());

    for (SimulatedHost replica : replicas) {
      assertThat(cluster.getDurableValues(replica, KEY)).containsExactly("writer:1");
    }
  }

  /** Both siblings have one actor, so the survivor's vector entry records the replacement. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardedWriteDoesNotReplaceOneOfTwoSiblings(boolean isReplica) {
    var generator = new DotGenerator(new SplittableRandom(1));
    KeyState replaced = createSibling(generator, 'a', fixture.getNowMs());
    KeyState acknowledged = replaced.merge(createSibling(generator, 'b', fixture.getNowMs()));
    fixture.storeState(KEY, acknowledged, allReplicas);
    KeyState lost = createWrite("writer", 1, fixture.getNowMs(), replaced.vector());
    restoreOldWrite(isReplica ? returning : fallback, acknowledged.merge(lost));

    assertThat(cluster.readValues(survivor, KEY)).containsExactlyInAnyOrder("a", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDiskWithEarlierStampOfRetriedWriteLeavesReplicasEqual(boolean isReplica) {
    KeyState retry = createWrite("writer", 1, fixture.getNowMs());
    KeyState firstAttempt = createWrite("writer", 1, fixture.getNowMs() - 1_000);
    fixture.storeState(KEY, retry, allReplicas);
    restoreOldWrite(isReplica ? returning : fallback, firstAttempt);

    assertThat(replicas).map(this::getState).containsOnly(retry);
  }

  @Test
  void sealedReplicaCatchesUpFromUnsealedOnesWithOlderWrite() {
    waitUntilWatermarkPasses(fixture.getNowMs());
    int partitionIndex = fixture.getPartitionIndex(KEY);
    SimulatedHost[] unsealed = {survivor, replicas.get(2)};
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                id != RepairFixture.DESCRIBE_MESSAGE_ID || from.equals(returning.getId()));
    // Ends the syncs in flight, and seals a time that the others have not reached.
    fixture.runSeconds(2);
    long sealMs = fixture.getNowMs() - GRACE_MS;
    var unused =
        returning
            .getNode()
            .getRepair()
            .getPartitionStates()
            .getTimes(partitionIndex)
            .raiseCompleteTime(sealMs);
    fixture.runSeconds(0.1);
    returning.crash();
    var generator = new DotGenerator(new SplittableRandom(1));
    fixture.storeState(KEY, createSibling(generator, 'a', sealMs - 1), unsealed);
    fixture.storeState(KEY, createSibling(generator, 'b', fixture.getNowMs()), unsealed);
    returning.start();
    fixture.waitUntil(() -> !getState(returning).isEmpty(), Duration.ofSeconds(10));
    cluster.getNetwork().heal();
    cluster.waitUntilConverged();

    assertThat(cluster.getDurableValues(returning, KEY)).containsExactly("a", "b");
  }

  private static KeyState createSibling(DotGenerator generator, char value, long timestampMs) {
    Dot dot = generator.generateDot(Key.of(KEY));
    return KeyState.ofWrite(
        Version.ofValue(dot, timestampMs, Version.NEVER_EXPIRES, new byte[] {(byte) value}),
        VersionVector.EMPTY);
  }

  /** Restores a present backup of {@code host}, with {@code state}, once the watermark is later. */
  private void restoreOldWrite(SimulatedHost host, KeyState state) {
    DiskImage backup = host.getDisk().getImage().copy();
    backup.mergeState(fixture.getPartitionIndex(KEY), Key.of(KEY), state);
    waitUntilWatermarkPasses(fixture.getNowMs());
    host.replaceDisk(backup);
    host.start();
    cluster.waitUntilConverged();
  }

  @Test
  void uncollectedTombstoneDoesNotHideRestartedSequenceFromQuorumRead() {
    returning.getStore().pauseCollection();
    fixture.deleteKey(survivor, KEY, 101);
    waitUntilWatermarkPasses(fixture.getNowMs());
    SimulatedHost other = replicas.get(2);
    fixture.waitUntil(
        () -> getState(survivor).isEmpty() && getState(other).isEmpty(), Duration.ofSeconds(40));
    fixture.storeState(KEY, createWrite("writer", 1, fixture.getNowMs()), survivor, other);
    other.crash();

    assertThat(cluster.readValues(returning, KEY)).containsExactly("writer:1");
  }

  @Test
  void oldHintDoesNotRestoreKeyWhoseTombstoneWasCollected() {
    fixture.storeState(KEY, createWrite("writer", 100, fixture.getNowMs()), fallback);
    fixture.runSeconds(0.01);
    DiskImage imageWithHint = fallback.getDisk().getImage().copy();
    cluster.waitUntilConverged();
    deleteAndCollectKey();
    fallback.replaceDisk(imageWithHint);
    fallback.start();
    assertThat(fixture.getValues(fallback, KEY)).containsExactly("writer:100");

    cluster.waitUntilConverged();
    assertThat(fixture.getValues(survivor, KEY)).isEmpty();
  }

  @Test
  void emptyAndCorruptedDisksRecoverDataBelowTheWatermark() {
    fixture.storeState(KEY, createWrite("writer", 1, fixture.getNowMs()), allReplicas);
    waitUntilWatermarkPasses(fixture.getNowMs());
    returning.replaceDisk(new DiskImage());
    returning.start();
    survivor.getStore().corruptKey(fixture.getPartitionIndex(KEY), Key.of(KEY));
    fixture.waitUntilCaughtUp();

    for (SimulatedHost replica : replicas) {
      assertThat(cluster.getDurableValues(replica, KEY)).containsExactly("writer:1");
    }
    waitUntilWatermarkPasses(fixture.getNowMs());
  }

  @Test
  void ordinaryRestartListsNoDataBelowTheWatermark() {
    fixture.storeKeys("{" + KEY + "}", 500, allReplicas);
    waitUntilWatermarkPasses(fixture.getNowMs());
    returning.cutPower();
    fixture.storeKeys("{" + KEY + "}new", 1, survivor, replicas.get(2));
    fixture.runSeconds(10);
    returning.start();
    fixture.waitUntilCaughtUp();

    assertThat(getStatus(returning).keysScanned()).isEqualTo(1);
  }

  private void assertWatermarkWaitsForWrite(int droppedMessageId, SimulatedHost holder) {
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> id != droppedMessageId);
    long timestampMs = fixture.getNowMs();
    fixture.storeState(KEY, createWrite("writer", 1, timestampMs), holder);
    fixture.runSeconds(30);

    for (SimulatedHost replica : replicas) {
      assertThat(fixture.getWatermarkMs(replica, KEY)).isLessThanOrEqualTo(timestampMs);
    }
    cluster.getNetwork().heal();
    waitUntilWatermarkPasses(timestampMs);
    for (SimulatedHost replica : replicas) {
      assertThat(cluster.getDurableValues(replica, KEY)).containsExactly("writer:1");
    }
  }

  private KeyState getState(SimulatedHost host) {
    return host.getStore().getState(fixture.getPartitionIndex(KEY), Key.of(KEY));
  }

  private void deleteAndCollectKey() {
    fixture.deleteKey(survivor, KEY, 101);
    fixture.waitUntil(
        () -> replicas.stream().allMatch(host -> getState(host).isEmpty()), Duration.ofSeconds(40));
  }

  private void waitUntilWatermarkPasses(long timeMs) {
    fixture.waitUntilWatermarkPasses(KEY, timeMs + KeyState.COLLECTION_DELAY_MS);
  }
}
