package dev.weir.sim.repair;

import static dev.weir.sim.repair.RepairFixture.GRACE_MS;
import static dev.weir.sim.repair.RepairFixture.createWrite;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.backup.BackupPage;
import dev.weir.core.coordinator.WriteRequest;
import dev.weir.core.repair.sync.SyncOptions;
import dev.weir.core.scheduler.WorkClass;
import dev.weir.core.version.ContextToken;
import dev.weir.core.version.Dot;
import dev.weir.core.version.DotGenerator;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Replicas learn a watermark, and collect below it, at different moments. */
class CollectionLagTest {
  private static final String KEY = "key";
  private static final int BACKUP_READ_MESSAGE_ID = 110;
  private static final Duration TIMEOUT = Duration.ofSeconds(40);

  private final RepairFixture fixture =
      new RepairFixture(
          RepairFixture.configureThreeNodes()
              .setting("tombstone.grace_ms", Long.toString(GRACE_MS)));
  private final SimulatedCluster cluster = fixture.cluster;
  private final int partitionIndex = fixture.getPartitionIndex(KEY);

  @Test
  void quorumReadShowsRestartedSequenceDespiteLaggingWatermark() {
    SimulatedHost lagging = collectTombstoneOnTwoReplicas();
    storeRestartedSequence(lagging);
    listOtherHosts(lagging).get(0).crash();
    assertThat(cluster.readValues(lagging, KEY)).containsExactly("writer:1");
  }

  @Test
  void backupHoldsRestartedSequenceDespiteLaggingWatermark() {
    SimulatedHost lagging = collectTombstoneOnTwoReplicas();
    storeRestartedSequence(lagging);
    assertThat(listValues(readPage(lagging))).containsExactly("writer:1");
  }

  @Test
  void syncFetchesRestartedSequenceDespiteLaggingWatermark() {
    SimulatedHost lagging = collectTombstoneOnTwoReplicas();
    storeRestartedSequence(lagging);
    cluster.callNode(
        lagging,
        node ->
            node.getRepair()
                .getPartitionSync()
                .syncFrom(
                    partitionIndex,
                    listOtherHosts(lagging).get(0).getId(),
                    SyncOptions.of(WorkClass.EXCHANGE)));
    assertThat(fixture.getValues(lagging, KEY)).containsExactly("writer:1");
  }

  @Test
  void writeThatTwoReplicasStoreIsAcknowledgedDespiteEarlierRefusal() {
    SimulatedHost lagging = collectTombstoneOnTwoReplicas();
    listOtherHosts(lagging).forEach(host -> host.getDisk().setSyncLatency(Duration.ofMillis(10)));
    assertThat(writeSequence(lagging, 1).getResult()).isEqualTo(WriteOutcome.OK);
  }

  @Test
  void singleRefusalIsReportedWhenNoQuorumForms() {
    fixture.storeState(KEY, createWrite("writer", 2, fixture.getNowMs()), fixture.first);
    fixture.second.getLoop().pause();
    assertThat(writeSequence(fixture.first, 1).getErrorCode()).isEqualTo(ErrorCode.SUPERSEDED);
  }

  @Test
  void refusalByLaggingReplicaIsNotReportedWhenNoQuorumForms() {
    SimulatedHost lagging = collectTombstoneOnTwoReplicas();
    assertThat(writeSequence(lagging, 1).getResult()).isEqualTo(WriteOutcome.OK);
    listOtherHosts(lagging).get(0).getLoop().pause();
    assertThat(writeSequence(lagging, 2).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void slowQuorumOverridesRefusalByLaggingReplica() {
    SimulatedHost lagging = collectTombstoneOnTwoReplicas();
    listOtherHosts(lagging).get(0).getDisk().setSyncLatency(Duration.ofMillis(400));
    assertThat(writeSequence(lagging, 1).getResult()).isEqualTo(WriteOutcome.OK);
  }

  @Test
  void refusalByTwoLaggingReplicasIsNotReportedWhenThirdStoresWrite() {
    long deleteMs = fixture.getNowMs() - 2 * GRACE_MS;
    fixture.disableExchange();
    fixture.storeState(KEY, createTombstone(deleteMs), fixture.first, fixture.second);
    assertThat(writeSequence(fixture.first, 1).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void refusalByRolledBackReplicaIsNotReported() {
    SimulatedHost restored = fixture.first;
    assertThat(writeSequence(restored, 100).getResult()).isEqualTo(WriteOutcome.OK);
    fixture.runSeconds(1);
    DiskImage backup = restored.getDisk().getImage().copy();
    fixture.deleteKey(restored, KEY, 101);
    fixture.waitUntilWatermarkPasses(KEY, fixture.getNowMs() + KeyState.COLLECTION_DELAY_MS);
    assertThat(writeSequence(restored, 1).getResult()).isEqualTo(WriteOutcome.OK);

    fixture.second.getLoop().pause();
    fixture.disableExchange();
    cluster.getNetwork().delayFrames(restored.getId(), RepairFixture.DESCRIBE_MESSAGE_ID, 5_000);
    restored.replaceDisk(backup);
    restored.start();
    fixture.runSeconds(2);
    assertThat(writeSequence(fixture.third, 2).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(fixture.getValues(restored, KEY)).containsExactly("writer:100");
  }

  @Test
  void refusalByOldValueIsReportedWhenNoQuorumForms() {
    assertThat(writeSequence(fixture.first, 2).getResult()).isEqualTo(WriteOutcome.OK);
    fixture.waitUntilWatermarkPasses(KEY, fixture.getNowMs() + KeyState.COLLECTION_DELAY_MS);
    listOtherHosts(fixture.first).forEach(host -> host.getLoop().pause());
    assertThat(writeSequence(fixture.first, 1).getErrorCode()).isEqualTo(ErrorCode.SUPERSEDED);
  }

  @Test
  void refusalByOldTombstoneIsReportedWhenAllReplicasHoldIt() {
    fixture.disableExchange();
    fixture.deleteKey(fixture.first, KEY, 101);
    fixture.runSeconds(15);
    assertThat(writeSequence(fixture.first, 1).getErrorCode()).isEqualTo(ErrorCode.SUPERSEDED);
  }

  @Test
  void tombstoneBelowWatermarkRefusesNoWriteBeforeItsCollection() {
    fixture.first.getStore().pauseCollection();
    fixture.second.getStore().pauseCollection();
    fixture.deleteKey(fixture.first, KEY, 101);
    fixture.waitUntilWatermarkPasses(KEY, fixture.getNowMs() + KeyState.COLLECTION_DELAY_MS);

    assertThat(writeSequence(fixture.first, 1).getResult()).isEqualTo(WriteOutcome.OK);
    fixture.runSeconds(0.1);
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    for (SimulatedHost host : cluster.getHosts()) {
      assertThat(cluster.getDurableValues(host, KEY)).containsExactly("writer:1");
    }
  }

  /** Read repair and a restore merge a whole state, whatever the replica has yet to collect. */
  @Test
  void mergeIntoUncollectedTombstoneDoesNotReplaceRestartedSequence() {
    SimulatedHost lagging = collectTombstoneOnTwoReplicas();
    KeyState restarted = storeRestartedSequence(lagging);
    fixture.storeState(KEY, restarted.merge(createWrite("other", 1, fixture.getNowMs())), lagging);
    fixture.runSeconds(3);
    cluster.getNetwork().heal();
    cluster.waitUntilConverged();
    assertThat(cluster.readValues(lagging, KEY)).containsExactlyInAnyOrder("other:1", "writer:1");
  }

  /** A replica that lacks a tombstone stores a lower sequence that the others refuse. */
  @Test
  void refusedSequenceOnOneReplicaDoesNotReplaceRestartedSequence() {
    long deleteMs = fixture.getNowMs();
    checkRestartAfterUnequalEntryTimes(deleteMs, createWrite("writer", 7, deleteMs + 60_000));
  }

  @Test
  void retriedDeleteOnOneReplicaDoesNotReplaceRestartedSequence() {
    long deleteMs = fixture.getNowMs();
    checkRestartAfterUnequalEntryTimes(deleteMs, createTombstone(deleteMs + 60_000));
  }

  /** The third replica gets {@code laterWrite} before the tombstone; the others never get it. */
  private void checkRestartAfterUnequalEntryTimes(long deleteMs, KeyState laterWrite) {
    KeyState deleted = createTombstone(deleteMs).merge(createWrite("other", 1, deleteMs));
    fixture.storeState(KEY, laterWrite, fixture.third);
    fixture.storeState(KEY, deleted, fixture.first, fixture.second, fixture.third);
    fixture.waitUntilWatermarkPasses(KEY, deleteMs + KeyState.COLLECTION_DELAY_MS);

    assertThat(writeSequence(fixture.first, 1).getResult()).isEqualTo(WriteOutcome.OK);
    fixture.runSeconds(15);
    for (SimulatedHost host : cluster.getHosts()) {
      assertThat(fixture.getValues(host, KEY)).containsExactlyInAnyOrder("other:1", "writer:1");
    }
  }

  /** The value and the tombstone have one writer and sequence, so they share a vector entry. */
  @Test
  void contextOutlivesCollectedTombstoneOfTheSameSequence() {
    long deleteMs = fixture.getNowMs();
    KeyState value = createWrite("writer", 101, deleteMs);
    KeyState tombstone = createSiblingTombstone(deleteMs);
    fixture.first.getStore().pauseCollection();
    fixture.second.getStore().pauseCollection();
    fixture.storeState(KEY, value.merge(tombstone), fixture.first, fixture.second, fixture.third);
    fixture.waitUntilWatermarkPasses(KEY, deleteMs + KeyState.COLLECTION_DELAY_MS);

    long nowMs = fixture.getNowMs();
    VersionVector context = createContext(value);
    fixture.storeState(KEY, createWrite("other", 1, nowMs, context), fixture.first, fixture.second);
    fixture.waitUntilWatermarkPasses(KEY, nowMs + KeyState.COLLECTION_DELAY_MS);
    for (SimulatedHost host : cluster.getHosts()) {
      assertThat(fixture.getValues(host, KEY)).containsExactly("other:1");
    }
  }

  /**
   * The source lacks the tombstone, and keeps its vector entry for a value of the same sequence.
   */
  @Test
  void repairKeepsContextDespiteTombstoneThatOnlyTheSourceHasCollected() {
    long deleteMs = fixture.getNowMs();
    KeyState replaced = createWrite("replaced", 1, deleteMs);
    KeyState siblings =
        createWrite("writer", 101, deleteMs)
            .merge(createSiblingTombstone(deleteMs))
            .merge(replaced);
    fixture.third.getStore().pauseCollection();
    fixture.storeState(KEY, siblings, fixture.first, fixture.second, fixture.third);
    fixture.waitUntil(() -> getState(fixture.first).versions().size() == 2, TIMEOUT);
    fixture.waitUntil(() -> getState(fixture.second).versions().size() == 2, TIMEOUT);

    KeyState write = createWrite("other", 1, fixture.getNowMs(), createContext(replaced));
    fixture.storeState(KEY, write, fixture.first, fixture.second);
    fixture.runSeconds(15);
    assertThat(fixture.getValues(fixture.third, KEY)).containsExactly("other:1", "writer:101");
  }

  @Test
  void backupOmitsValueWhoseTombstoneIsCollectedBetweenTwoReplies() {
    SimulatedHost stale = fixture.first;
    KeyState value = createWrite("writer", 100, fixture.getNowMs());
    fixture.storeState(KEY, value, stale, fixture.second, fixture.third);
    fixture.storeState("{key}kept", value, stale, fixture.second, fixture.third);
    // The first replica misses the delete until it has answered the backup.
    var hasAnswered = new AtomicBoolean();
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) -> {
              if (id == BACKUP_READ_MESSAGE_ID && !to.equals(stale.getId())) {
                return hasAnswered.getAndSet(true);
              }
              return hasAnswered.get() || id != RepairFixture.FETCH_MESSAGE_ID;
            });
    fixture.storeState(KEY, createTombstone(fixture.getNowMs()), fixture.second, fixture.third);
    fixture.runSeconds(10);

    assertThat(listValues(readPage(stale))).containsExactly("writer:100");
  }

  /** Returns the replica that still holds the tombstone, because it gets no exchange summaries. */
  private SimulatedHost collectTombstoneOnTwoReplicas() {
    fixture.deleteKey(fixture.first, KEY, 101);
    long deleteMs = getState(fixture.first).getCollectionTimeMs();
    cluster.runUntil(() -> !listSettledHosts(deleteMs).isEmpty(), TIMEOUT);
    SimulatedHost lagging = listSettledHosts(deleteMs).get(0);
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                id != RepairFixture.SUMMARIZE_MESSAGE_ID || !from.equals(lagging.getId()));
    fixture.waitUntil(
        () -> listOtherHosts(lagging).stream().allMatch(host -> getState(host).isEmpty()), TIMEOUT);
    assertThat(fixture.getWatermarkMs(lagging, KEY)).isLessThanOrEqualTo(deleteMs);
    return lagging;
  }

  private List<SimulatedHost> listSettledHosts(long timeMs) {
    return cluster.getHosts().stream()
        .filter(
            host ->
                host.getNode().getRepair().getPartitionStates().getSettledTimeMs(partitionIndex)
                    > timeMs)
        .toList();
  }

  private KeyState storeRestartedSequence(SimulatedHost lagging) {
    KeyState write = createWrite("writer", 1, fixture.getNowMs());
    listOtherHosts(lagging).forEach(host -> fixture.storeState(KEY, write, host));
    fixture.runSeconds(0.01);
    return write;
  }

  private static KeyState createTombstone(long timestampMs) {
    return createWrite("writer", 101, timestampMs)
        .mapVersions(version -> Version.ofTombstone(version.dot(), timestampMs));
  }

  /** Returns a delete with another dot than the value of sequence 101. */
  private static KeyState createSiblingTombstone(long timestampMs) {
    Dot dot =
        DotGenerator.createWriterDot("writer".getBytes(UTF_8), 101, null, VersionVector.EMPTY);
    return KeyState.ofWrite(Version.ofTombstone(dot, timestampMs), VersionVector.EMPTY);
  }

  /** Returns the context of a write that is stamped now, after a read of {@code state}. */
  private VersionVector createContext(KeyState state) {
    byte[] token = ContextToken.encode(1, Key.of(KEY), state);
    return ContextToken.decode(1, Key.of(KEY), token, fixture.getNowMs());
  }

  private Response<WriteOutcome> writeSequence(SimulatedHost coordinator, long sequence) {
    byte[] value = ("writer:" + sequence).getBytes(UTF_8);
    var request = new WriteRequest(Key.of(KEY), value, "writer".getBytes(UTF_8), sequence, null, 0);
    return cluster.waitForResponse(cluster.submitWrite(coordinator, request));
  }

  private BackupPage readPage(SimulatedHost coordinator) {
    CompletableFuture<BackupPage> page =
        cluster.submitCall(
            coordinator,
            node -> node.getBackup().readPage(cluster.getView(), partitionIndex, null));
    cluster.runUntil(page::isDone, TIMEOUT);
    return page.join();
  }

  private static List<String> listValues(BackupPage page) {
    return page.entries().stream()
        .flatMap(entry -> SimulatedCluster.decodeValues(entry.state().versions()).stream())
        .toList();
  }

  private List<SimulatedHost> listOtherHosts(SimulatedHost excluded) {
    return cluster.getHosts().stream().filter(host -> !host.equals(excluded)).toList();
  }

  private KeyState getState(SimulatedHost host) {
    return host.getStore().getState(partitionIndex, Key.of(KEY));
  }
}
