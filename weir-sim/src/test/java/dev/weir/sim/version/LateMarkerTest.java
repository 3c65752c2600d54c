package dev.weir.sim.version;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.CopyMerger;
import dev.weir.core.request.replica.ReplicaCopy;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.request.replica.WriteBack;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.ContextToken;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriteTime;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A disk returns with the only copy of sequence 50, after the writer has restarted below it. */
class LateMarkerTest extends SingleKeyScenario {
  enum Orphan {
    VALUE,
    DELETE,
    /** Sequence 60 has replaced the value on the old disk, and has expired. */
    MARKER
  }

  LateMarkerTest() {
    super(5);
  }

  @ParameterizedTest
  @CsvSource({
    "true, VALUE",
    "true, DELETE",
    "true, MARKER",
    "false, VALUE",
    "false, DELETE",
    "false, MARKER"
  })
  void everyQuorumReadReturnsTheRestartedSequence(boolean isReplica, Orphan orphan) {
    SimulatedHost restored = isReplica ? first : fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, orphan);
    assertThat(putSequence(second, 1, 0).getResult()).isEqualTo(WriteOutcome.OK);

    restored.replaceDisk(oldImage);
    restored.start();

    for (int i = 0; i < 200; i++) {
      fixture.runSeconds(0.05);
      assertThat(cluster.readValues(replicas.get(1 + i % 2), KEY)).containsOnlyOnce("writer:1");
    }
    if (orphan == Orphan.VALUE) {
      assertReplicasHold("writer:1", "writer:50");
    } else {
      assertReplicasHold("writer:1");
    }
    assertThat(putSequence(second, 2, 0).getErrorCode()).isEqualTo(ErrorCode.SUPERSEDED);
    writeKey(second, null, 0, "merged", readContext(second), 0).getResult();
    assertReplicasHold("merged");
  }

  @ParameterizedTest
  @EnumSource
  void higherSequenceOfTheWriterReplacesThePreservedValue(Orphan orphan) {
    SimulatedHost restored = fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, orphan);
    putSequence(second, 1, 0).getResult();
    restored.replaceDisk(oldImage);
    restored.start();
    cluster.waitUntilConverged();

    assertThat(
            cluster.waitForResponse(cluster.submitRead(second, KEY, false)).getResult().siblings())
        .allMatch(it -> it.dot().actor().isWriter())
        .anyMatch(it -> it.dot().sequence() == 1);
    assertThat(putSequence(second, 61, 0).getResult()).isEqualTo(WriteOutcome.OK);
    assertReplicasHold("writer:61");
  }

  @ParameterizedTest
  @EnumSource
  void everyReadPathKeepsTheRestartWhileOneReplicaHasTheOrphan(ReadPath path) {
    storeOrphanOnFirstReplica();
    third.crash();

    assertThat(readValues(path, List.of(first, second)))
        .containsExactlyInAnyOrder("writer:1", "writer:50");
  }

  @Test
  void contextThatHasSeenOnlyTheOrphanKeepsTheRestart() {
    storeOrphanOnFirstReplica();
    byte[] context =
        ContextToken.encode(
            cluster.getView().getClusterId(), Key.of(KEY), getState(first).vector());

    writeKey(second, null, 0, "other", context, 0).getResult();
    cluster.getNetwork().heal();

    assertReplicasHold("writer:1", "other");
  }

  @Test
  void contextThatPrecedesTheOrphanReplacesTheRestart() {
    SimulatedHost restored = fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, Orphan.VALUE);
    putSequence(second, 1, 0).getResult();
    byte[] context = readContext(second);
    restored.replaceDisk(oldImage);
    restored.start();
    cluster.waitUntilConverged();

    writeKey(second, null, 0, "merged", context, 0).getResult();

    assertThat(cluster.readValues(second, KEY)).doesNotContain("writer:1");
  }

  @Test
  void hintedContextThatPrecedesTheOrphanReplacesTheRestart() {
    SimulatedHost restored = fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, Orphan.VALUE);
    putSequence(second, 1, 0).getResult();
    byte[] context = readContext(second);
    restored.replaceDisk(oldImage);
    restored.start();
    cluster.waitUntilConverged();
    separateFallbacks();

    assertThat(writeKey(restored, null, 0, "merged", context, 0).getResult())
        .isEqualTo(WriteOutcome.HINTED);
    cluster.getNetwork().heal();

    assertReplicasHold("merged", "writer:50");
  }

  /** {@code receiverIndex} selects the replica that gets the orphan before any repair. */
  @ParameterizedTest
  @CsvSource({"0, VALUE", "2, VALUE", "0, DELETE", "2, DELETE"})
  void orphanRevivesNoRestartWhoseDeleteOneReplicaMissed(int receiverIndex, Orphan orphan) {
    SimulatedHost restored = fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, orphan);
    putSequence(second, 1, 0).getResult();
    byte[] context = readContext(second);
    separateHosts(List.of(third, restored));
    assertThat(writeKey(second, null, 0, null, context, 0).getResult()).isEqualTo(WriteOutcome.OK);
    if (receiverIndex == 0) {
      cluster.getNetwork().heal();
      cluster.isolateHost(third);
    }
    restored.replaceDisk(oldImage);
    restored.start();
    Dot orphanDot =
        oldImage.getState(fixture.getPartitionIndex(KEY), Key.of(KEY)).versions().get(0).dot();
    fixture.waitUntil(() -> getState(replicas.get(receiverIndex)).hasVersion(orphanDot), TIMEOUT);
    fixture.runSeconds(5);

    cluster.getNetwork().heal();

    for (int i = 0; i < 50; i++) {
      fixture.runSeconds(0.1);
      assertThat(cluster.readValues(replicas.get(i % 2), KEY)).doesNotContain("writer:1");
    }
    assertReplicasHold(orphan == Orphan.VALUE ? new String[] {"writer:50"} : new String[0]);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicasAgreeOnTheMarkersOfARestartThatWasDeletedBeforeTheOrphan(boolean isReplica) {
    SimulatedHost restored = isReplica ? first : fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, Orphan.VALUE);
    putSequence(second, 1, 0).getResult();
    writeKey(second, null, 0, null, readContext(second), 0).getResult();
    fixture.runSeconds(30);

    restored.replaceDisk(oldImage);
    restored.start();

    assertReplicasHold("writer:50");
    assertThat(replicas)
        .map(this::getState)
        .map(KeyState::vector)
        .containsOnly(getState(second).vector());
  }

  @Test
  void hintedContextReplacesARestartThatOutlastsTheOrphan() {
    hintContextThatPrecedesTheOrphan(/* orphanTtlSeconds= */ 600, /* waitSeconds= */ 0);

    assertReplicasHold("merged", "writer:50");
  }

  @Test
  @ExpectedToFail(
      value = "VE-64: a hint with the original's marker may have collected the higher sequence",
      withExceptions = AssertionError.class)
  void hintedContextReplacesARestartAfterThePeriodOfTheOrphan() {
    hintContextThatPrecedesTheOrphan(/* orphanTtlSeconds= */ 60, /* waitSeconds= */ 90);

    assertReplicasHold("merged");
  }

  /** A replica drops the restart for the orphan, and collects the orphan at its bound. */
  @ParameterizedTest
  @ValueSource(ints = {0, 90})
  void stateThatDroppedTheRestartForTheOrphanRemovesNoCopy(int waitSeconds) {
    SimulatedHost restored = fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, Orphan.VALUE, /* ttlSeconds= */ 60);
    putSequence(second, 1, 0).getResult();
    writeKey(second, "other", 1, "other:1", null, 0).getResult();
    KeyState dropped =
        getState(second).merge(oldImage.getState(fixture.getPartitionIndex(KEY), Key.of(KEY)));
    restored.replaceDisk(oldImage);
    restored.start();
    cluster.waitUntilConverged();
    KeyState uncollected = getState(second);
    fixture.runSeconds(waitSeconds);
    long nowMs = getStamps(second).getMillis();

    KeyState merged =
        new CopyMerger(nowMs, /* keepsWriter= */ true)
            .mergeCopies(
                List.of(
                    new ReplicaCopy(first.getId(), dropped.collect(nowMs), nowMs),
                    new ReplicaCopy(second.getId(), uncollected, nowMs)));

    assertThat(merged.versions()).anyMatch(it -> it.dot().actor().origin().branch() == 1);
  }

  /** Two replicas get the context, and the third the orphan, before any repair. */
  @Test
  void orphanWithATtlRevivesNoRestartWhoseDeleteOneReplicaMissed() {
    SimulatedHost restored = fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, Orphan.VALUE, /* ttlSeconds= */ 600);
    putSequence(second, 1, 0).getResult();
    byte[] context = readContext(second);
    separateHosts(List.of(third, restored));
    assertThat(writeKey(second, null, 0, null, context, 0).getResult()).isEqualTo(WriteOutcome.OK);
    restored.replaceDisk(oldImage);
    restored.start();
    fixture.waitUntil(() -> fixture.getValues(third, KEY).contains("writer:50"), TIMEOUT);

    cluster.getNetwork().heal();

    assertReplicasHold("writer:50");
  }

  private void hintContextThatPrecedesTheOrphan(long orphanTtlSeconds, int waitSeconds) {
    SimulatedHost restored = fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, Orphan.VALUE, orphanTtlSeconds);
    putSequence(second, 1, 0).getResult();
    byte[] context = readContext(second);
    restored.replaceDisk(oldImage);
    restored.start();
    cluster.waitUntilConverged();
    fixture.runSeconds(waitSeconds);
    separateFallbacks();

    writeKey(restored, null, 0, "merged", context, 0).getResult();
    cluster.getNetwork().heal();
  }

  @Test
  void retryOfAPreservedValueGetsOk() {
    SimulatedHost restored = fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, Orphan.VALUE);
    putSequence(second, 1, 0).getResult();
    restored.replaceDisk(oldImage);
    restored.start();
    cluster.waitUntilConverged();

    assertThat(putSequence(second, 1, 0).getResult()).isEqualTo(WriteOutcome.OK);
    assertReplicasHold("writer:1", "writer:50");

    putSequence(second, 51, 0).getResult();
    assertThat(putSequence(second, 1, 0).getErrorCode()).isEqualTo(ErrorCode.SUPERSEDED);
    assertReplicasHold("writer:51");
  }

  /** A dot's digest includes the context, so the first attempt has applied that of the retry. */
  @Test
  void retryOfAPreservedValueKeepsItsContextApplied() {
    SimulatedHost restored = fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, Orphan.VALUE);
    writeKey(second, "other", 1, "other:1", null, 0).getResult();
    byte[] context = readContext(second);
    cluster.isolateHost(third);
    writeKey(second, "writer", 1, "writer:1", context, 0).getResult();
    restored.replaceDisk(oldImage);
    restored.start();
    fixture.waitUntil(
        () -> getState(first).vector().hasOrigins() && getState(second).vector().hasOrigins(),
        TIMEOUT);
    writeKey(second, "later", 1, "later:1", null, 0).getResult();
    assertThat(writeKey(second, "writer", 1, "writer:1", readContext(second), 0).getErrorCode())
        .as("another context makes another write")
        .isEqualTo(ErrorCode.SUPERSEDED);

    assertThat(writeKey(second, "writer", 1, "writer:1", context, 0).getResult())
        .isEqualTo(WriteOutcome.OK);
    cluster.getNetwork().heal();

    assertReplicasHold("writer:1", "writer:50", "later:1");
  }

  /** The first attempt expires after 30 s, and its period ends 5 s later. */
  @ParameterizedTest
  @CsvSource({"10, 3600, true", "10, 0, true", "31, 3600, true", "10, 30, false"})
  void retryExtendsAPreservedValueOnlyWithALongerTtl(
      int retrySeconds, long retryTtlSeconds, boolean isExtended) {
    SimulatedHost restored = fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, Orphan.VALUE);
    putSequence(second, 1, 30).getResult();
    restored.replaceDisk(oldImage);
    restored.start();
    fixture.runSeconds(retrySeconds);
    assertThat(replicas).allMatch(it -> getState(it).vector().hasOrigins());
    cluster.isolateHost(third);

    assertThat(putSequence(second, 1, retryTtlSeconds).getResult()).isEqualTo(WriteOutcome.OK);
    cluster.getNetwork().heal();
    fixture.runSeconds(33 - retrySeconds);

    assertThat(cluster.readValues(second, KEY).contains("writer:1")).isEqualTo(isExtended);
    fixture.runSeconds(60);
    assertReplicasHold(
        isExtended ? new String[] {"writer:1", "writer:50"} : new String[] {"writer:50"});
    putSequence(second, 51, 0).getResult();
    assertReplicasHold("writer:51");
  }

  /**
   * With large siblings, the key moves in parts. After a wait of 22 s the replicas have freed the
   * first attempt.
   */
  @ParameterizedTest
  @CsvSource({"0, 0, 3600", "3, 0, 3600", "0, 22, 3600", "3, 22, 0", "0, 0, 30", "3, 0, 30"})
  void hintedRetryExtendsAPreservedValueOnlyWithALongerTtl(
      int largeValueCount, int waitSeconds, long retryTtlSeconds) {
    SimulatedHost restored = fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, Orphan.VALUE);
    putSequence(second, 1, 30).getResult();
    restored.replaceDisk(oldImage);
    restored.start();
    fixture.runSeconds(10);
    cluster.waitUntilConverged();
    assertThat(replicas).allMatch(it -> getState(it).vector().hasOrigins());
    separateFallbacks();
    for (int i = 0; i < largeValueCount; i++) {
      writeKey(restored, "large" + i, 1, "x".repeat(900_000), null, 0).getResult();
    }

    assertThat(putSequence(restored, 1, retryTtlSeconds).getResult())
        .isEqualTo(WriteOutcome.HINTED);
    fixture.runSeconds(waitSeconds);
    cluster.getNetwork().heal();
    fixture.runSeconds(60);

    assertThat(fallbacks).allMatch(it -> it.getNode().getHandoff().getStatus().hintCount() == 0);
    for (int i = 0; i < largeValueCount; i++) {
      writeKey(second, "large" + i, 2, null, null, 0).getResult();
    }
    assertReplicasHold(
        retryTtlSeconds == 30
            ? new String[] {"writer:50"}
            : new String[] {"writer:1", "writer:50"});
  }

  @Test
  void hintedRetryRevivesNoPreservedValueThatWasDeleted() {
    SimulatedHost restored = fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, Orphan.VALUE);
    putSequence(second, 1, 30).getResult();
    restored.replaceDisk(oldImage);
    restored.start();
    fixture.runSeconds(10);
    byte[] context = readContext(second);
    separateHosts(List.of(first, second));
    separateFallbacks();
    assertThat(putSequence(restored, 1, 3_600).getResult()).isEqualTo(WriteOutcome.HINTED);
    assertThat(writeKey(second, null, 0, null, context, 0).getResult()).isEqualTo(WriteOutcome.OK);
    cluster.getNetwork().heal();
    separateHosts(List.of(first, second));
    fixture.runSeconds(60);

    cluster.getNetwork().heal();

    assertReplicasHold();
  }

  /** The third replica stores the lower sequence, and preserves it when the orphan arrives. */
  @Test
  void lowerSequenceIsNotSupersededWhileAReplicaLacksTheOrphan() {
    SimulatedHost restored = fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, Orphan.VALUE);
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) -> id != RepairFixture.FETCH_MESSAGE_ID || !from.equals(third.getId()));
    restored.replaceDisk(oldImage);
    restored.start();
    fixture.waitUntil(() -> !getState(first).isEmpty() && !getState(second).isEmpty(), TIMEOUT);
    fixture.runSeconds(5);

    Response<WriteOutcome> response = putSequence(third, 1, 0);
    cluster.getNetwork().heal();

    assertReplicasHold("writer:1", "writer:50");
    assertThat(response.getResult()).isEqualTo(WriteOutcome.HINTED);
  }

  /** The replica with the higher complete time gets the orphan first, or not at all. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicasWithALowerCompleteTimePreserveTheRestartToo(boolean isPreservedFirst) {
    KeyState orphan = storeRestartWithUnequalCompleteTimes(replicas);
    if (isPreservedFirst) {
      deliverOrphan(orphan, List.of(third));
    }

    deliverOrphan(orphan, List.of(first, second));

    for (SimulatedHost replica : List.of(first, second)) {
      assertThat(fixture.getValues(replica, KEY)).contains("writer:1");
    }
    cluster.getNetwork().heal();
    assertReplicasHold("writer:1", "writer:50");
  }

  @ParameterizedTest
  @EnumSource(names = {"COORDINATOR", "DIRECT"})
  void readOfReplicasWithALowerCompleteTimeShowsTheRestart(ReadPath path) {
    KeyState orphan = storeRestartWithUnequalCompleteTimes(List.of(first, third));
    fixture.storeState(KEY, orphan, second);

    for (SimulatedHost coordinator : List.of(first, second)) {
      for (int i = 0; i < 10; i++) {
        assertThat(readValues(path, List.of(coordinator, coordinator == first ? second : first)))
            .contains("writer:1");
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "VE-78: the replica that is down may have the second copy of an acknowledged write",
      withExceptions = AssertionError.class)
  void readShowsTheRestartWhileTheReplicaWithTheHigherCompleteTimeIsDown() {
    KeyState orphan = storeRestartWithUnequalCompleteTimes(replicas);
    third.crash();

    deliverOrphan(orphan, List.of(first, second));

    assertThat(cluster.readValues(first, KEY)).contains("writer:1");
  }

  /**
   * Returns an orphan below the complete time of the third replica alone. No other replica syncs,
   * and none fetches.
   */
  private KeyState storeRestartWithUnequalCompleteTimes(List<SimulatedHost> holders) {
    waitUntilWatermarkPassesNow();
    cluster.getNetwork().setFrameFilter(this::allowsOnlySyncsOfThirdReplica);
    fixture.runSeconds(1);
    long stampMs = getStamps(first).getMillis();
    int partitionIndex = fixture.getPartitionIndex(KEY);
    fixture.waitUntil(
        () -> third.getNode().getRepair().getCompleteTimeMs(partitionIndex) > stampMs, TIMEOUT);
    assertThat(List.of(first, second))
        .allMatch(it -> it.getNode().getRepair().getCompleteTimeMs(partitionIndex) < stampMs);
    fixture.storeState(
        KEY,
        RepairFixture.createWrite("writer", 1, getStamps(first).getMillis()),
        holders.toArray(SimulatedHost[]::new));
    dropMessages(RepairFixture.DESCRIBE_MESSAGE_ID, RepairFixture.FETCH_MESSAGE_ID);
    fixture.runSeconds(0.1);
    return RepairFixture.createWrite("writer", 50, stampMs);
  }

  private boolean allowsOnlySyncsOfThirdReplica(NodeId sender, NodeId receiver, int messageId) {
    return messageId != RepairFixture.DESCRIBE_MESSAGE_ID || sender.equals(third.getId());
  }

  /** Only {@code receivers} fetch, and only from the fallback that holds {@code orphan}. */
  private void deliverOrphan(KeyState orphan, List<SimulatedHost> receivers) {
    SimulatedHost fallback = fallbacks.get(0);
    List<NodeId> receiverIds = receivers.stream().map(SimulatedHost::getId).toList();
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                id != RepairFixture.DESCRIBE_MESSAGE_ID
                    && (id != RepairFixture.FETCH_MESSAGE_ID
                        || (receiverIds.contains(from) && to.equals(fallback.getId()))));
    fixture.storeState(KEY, orphan, fallback);
    fixture.waitUntil(
        () -> receivers.stream().allMatch(it -> fixture.getValues(it, KEY).contains("writer:50")),
        TIMEOUT);
  }

  @Test
  void delayedReadRepairKeepsARestartThatFollowedTheRead() {
    storeUnfetchedOrphan();
    cluster.getNetwork().delayFrames(first.getId(), ReplicaProtocol.READ_REPAIR.id(), 1_000);
    for (SimulatedHost unread : List.of(second, third)) {
      cluster
          .getNetwork()
          .setFrameFilter(
              (from, to, id) ->
                  id != RepairFixture.FETCH_MESSAGE_ID
                      && !(id == ReplicaProtocol.READ.id() && to.equals(unread.getId())));
      assertThat(cluster.readValues(first, KEY)).containsExactly("writer:50");
    }
    assertThat(putSequence(second, 1, 0).getResult()).isEqualTo(WriteOutcome.OK);

    fixture.runSeconds(3);
    cluster.getNetwork().heal();

    assertReplicasHold("writer:1", "writer:50");
  }

  @Test
  void writeBackKeepsARestartThatFollowedTheRead() {
    storeUnfetchedOrphan();
    var merged = new KeyEntry(Key.of(KEY), getState(first));
    List<ReplicaCopy> copies =
        replicas.stream().map(it -> new ReplicaCopy(it.getId(), getState(it), 0)).toList();
    assertThat(putSequence(second, 1, 0).getResult()).isEqualTo(WriteOutcome.OK);

    boolean isStored =
        cluster.callNode(
            first,
            node ->
                new WriteBack(node.getContext(), 1_000)
                    .storeOnQuorum(cluster.getPlacement(KEY), merged, copies));
    fixture.runSeconds(1);
    cluster.getNetwork().heal();

    assertReplicasHold("writer:1", "writer:50");
    assertThat(isStored).isFalse();
  }

  @Test
  void markerMergeKeepsARestart() {
    storeOrphanOnFirstReplica();
    var marker = new KeyEntry(Key.of(KEY), getState(first));

    for (SimulatedHost owner : List.of(second, third)) {
      cluster.callNode(
          first,
          node ->
              node.getContext()
                  .rpc()
                  .call(owner.getId(), ReplicaProtocol.MERGE_MARKER, marker, 1_000));
    }
    cluster.getNetwork().heal();

    assertReplicasHold("writer:1", "writer:50");
  }

  /** The other replicas have acknowledged sequence 1, and fetch nothing. */
  private void storeOrphanOnFirstReplica() {
    storeUnfetchedOrphan();
    assertThat(putSequence(second, 1, 0).getResult()).isEqualTo(WriteOutcome.OK);
  }

  private void storeUnfetchedOrphan() {
    DiskImage oldImage = createOrphan(fallbacks.get(0), Orphan.VALUE);
    dropMessages(RepairFixture.FETCH_MESSAGE_ID, RepairFixture.HINT_OFFER_MESSAGE_ID);
    fixture.storeState(KEY, oldImage.getState(fixture.getPartitionIndex(KEY), Key.of(KEY)), first);
  }

  /** Range reads and backups of release 0.4.0 merge copies as they are. */
  @Test
  void oldReplicaCountsOnlyOnceTheOthersHavePreservedTheValue() {
    DiskImage oldImage = createOrphan(first, Orphan.VALUE);
    putSequence(second, 1, 0).getResult();
    dropMessages(RepairFixture.HINT_OFFER_MESSAGE_ID);
    first.replaceDisk(oldImage);
    first.start();

    for (int i = 0; i < 1_000 && !fixture.isCaughtUp(first, KEY); i++) {
      fixture.runSeconds(0.02);
      if (i == 500) {
        cluster.getNetwork().heal();
      }
    }

    assertThat(fixture.isCaughtUp(first, KEY)).isTrue();
    assertThat(List.of(second, third))
        .allMatch(host -> getState(first).merge(getState(host)).versions().size() == 2);
  }

  /** The replica that gets the orphan lacks the restart, and the other gets it by read repair. */
  @Test
  void readOfAReplicaThatMissedTheRestartKeepsIt() {
    SimulatedHost restored = fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, Orphan.VALUE);
    cluster.isolateHost(third);
    assertThat(putSequence(second, 1, 0).getResult()).isEqualTo(WriteOutcome.OK);
    first.crash();
    restored.crash();
    fallbacks.get(1).crash();
    fixture.storeState(KEY, oldImage.getState(fixture.getPartitionIndex(KEY), Key.of(KEY)), third);
    cluster.getNetwork().heal();
    dropMessages(RepairFixture.FETCH_MESSAGE_ID);
    fixture.runSeconds(3);

    assertThat(cluster.readValues(second, KEY)).containsExactlyInAnyOrder("writer:1", "writer:50");
    fixture.runSeconds(1);
    assertThat(cluster.getDurableValues(second, KEY))
        .containsExactlyInAnyOrder("writer:1", "writer:50");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orphanReplacesTheSequenceThatPrecededIt(boolean isReplica) {
    SimulatedHost restored = isReplica ? first : fallbacks.get(0);
    putSequence(second, 49, 0).getResult();
    DiskImage oldImage = unmountOrphan(restored, Orphan.VALUE, /* ttlSeconds= */ 0);
    waitUntilWatermarkPassesNow();

    restored.replaceDisk(oldImage);
    restored.start();

    assertReplicasHold("writer:50");
  }

  /** Returns the old disk, once the key has forgotten sequence 100. */
  private DiskImage createOrphan(SimulatedHost host, Orphan orphan) {
    return createOrphan(host, orphan, /* ttlSeconds= */ 0);
  }

  private DiskImage createOrphan(SimulatedHost host, Orphan orphan, long ttlSeconds) {
    DiskImage oldImage = unmountOrphan(host, orphan, ttlSeconds);
    putSequence(second, 100, 1).getResult();
    fixture.runSeconds(1);
    waitUntilCollected(replicas);
    return oldImage;
  }

  private DiskImage unmountOrphan(SimulatedHost host, Orphan orphan, long ttlSeconds) {
    waitUntilWatermarkPassesNow();
    cluster.isolateHost(host);
    String value = orphan == Orphan.DELETE ? null : "writer:50";
    assertThat(writeKey(host, "writer", 50, value, null, ttlSeconds).getErrorCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    if (ttlSeconds != 0) {
      storeExpiringOrphan(host, ttlSeconds);
    }
    if (orphan == Orphan.MARKER) {
      fixture.storeExpiringDelete(KEY, 60, List.of(host));
      fixture.runSeconds(0.1);
    }
    DiskImage oldImage = host.getDisk().getImage().copy();
    host.replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    host.start();
    return oldImage;
  }

  /** An isolated coordinator keeps no copy of a write with a TTL, unlike a replica that got it. */
  private void storeExpiringOrphan(SimulatedHost host, long ttlSeconds) {
    WriteTime time = getStamps(host).getWriteTime();
    var dot = new Dot(new Actor(true, "writer".getBytes(UTF_8)), 50, 0);
    Version value =
        Version.ofValue(
                dot, time.wallMs(), time.wallMs() + ttlSeconds * 1_000, "writer:50".getBytes(UTF_8))
            .withStamp(time.stampMs(), time.horizonMs());
    long boundMs = Bounds.computeBoundMs(value, time.stampMs(), RepairFixture.GRACE_MS);
    fixture.storeState(KEY, KeyState.ofDatedWrite(value, boundMs, VersionVector.EMPTY), host);
    fixture.runSeconds(0.1);
  }
}
