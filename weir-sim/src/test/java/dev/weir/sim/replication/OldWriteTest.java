package dev.weir.sim.replication;

import static dev.weir.sim.RepairFixture.createWrite;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriteTime;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.DirectClient;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk.Condition;
import dev.weir.sim.feed.ChangeFeedTest;
import dev.weir.sim.version.SingleKeyScenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that return after the watermark has passed them, from disks, hints and clients. */
class OldWriteTest extends SingleKeyScenario {
  private static final int CORRECTION_MESSAGE_ID = 81;

  OldWriteTest() {
    super(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDiskDoesNotUndoDelete(boolean isReplica) {
    SimulatedHost restored = isReplica ? first : fallbacks.get(0);
    separateFallbacks();
    putSequence(restored, 100, 0).getResult();
    fixture.runSeconds(1);
    DiskImage oldImage = restored.getDisk().getImage().copy();
    cluster.getNetwork().heal();
    fixture.deleteKey(second, KEY, 101);
    fixture.runSeconds(40);
    restored.replaceDisk(oldImage);
    restored.start();

    assertThat(fixture.getValues(restored, KEY)).containsExactly("writer:100");
    assertThat(cluster.readValues(restored, KEY)).isEmpty();
    assertReplicasHold();
  }

  @Test
  void oldDiskDoesNotLeaveDeletedValueOnNewCopy() {
    putSequence(first, 100, 0).getResult();
    waitUntilWatermarkPassesNow();
    DiskImage oldImage = first.getDisk().getImage().copy();
    fixture.deleteKey(second, KEY, 101);
    fixture.runSeconds(40);
    cluster.isolateHost(second);
    first.replaceDisk(oldImage);
    third.replaceDisk(new DiskImage());
    first.start();
    third.start();
    fixture.waitUntil(() -> !fixture.getValues(third, KEY).isEmpty(), TIMEOUT);
    cluster.getNetwork().heal();

    assertReplicasHold();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDiskDoesNotReplaceRestartedSequence(boolean holdsTombstone) {
    writeKey(first, "other", 1, "other:1", null, 0).getResult();
    putSequence(first, 100, 2).getResult();
    if (holdsTombstone) {
      fixture.storeExpiringDelete(KEY, 101, replicas);
    }
    fixture.runSeconds(1);
    DiskImage oldImage = first.getDisk().getImage().copy();
    fixture.runSeconds(40);
    putSequence(second, 1, 0).getResult();
    waitUntilWatermarkPassesNow();
    first.replaceDisk(oldImage);
    first.start();
    cluster.runUntil(() -> fixture.isCaughtUp(first, KEY), TIMEOUT);

    assertThat(cluster.getDurableValues(first, KEY)).contains("other:1", "writer:1");
    fixture.runSeconds(20);
    assertReplicasHold("other:1", "writer:1");
  }

  /** After the grace period of the delete, the lower sequence is a new write. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oldDiskDoesNotReturnWriteThatArrivedAfterItsDelete(boolean isWithinPeriod) {
    fixture.runSeconds(15);
    cluster.isolateHost(first);
    fixture.storeExpiringDelete(KEY, 2, List.of(second, third));
    fixture.runSeconds(isWithinPeriod ? 7 : 20);
    assertThat(putSequence(first, 1, 0).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cluster.getDurableValues(first, KEY)).containsExactly("writer:1");
    DiskImage oldImage = first.getDisk().getImage().copy();
    cluster.getNetwork().heal();
    fixture.runSeconds(40);
    first.replaceDisk(oldImage);
    first.start();

    assertReplicasHold(isWithinPeriod ? new String[0] : new String[] {"writer:1"});
  }

  /**
   * The disk is replaced before it has sent the write, and returns after the key has forgotten the
   * successor. The write then takes effect as a late request does, with its context.
   */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void onlyCopyOfAWriteReturnsOnceItsSuccessorIsForgotten(boolean isReplica, boolean isDelete) {
    SimulatedHost restored = isReplica ? first : fallbacks.get(0);
    writeKey(second, "other", 1, "other:1", null, 0).getResult();
    byte[] context = readContext(second);
    waitUntilWatermarkPassesNow();
    dropMessages(WRITE_MESSAGE_ID);
    var write = submitWrite(restored, "writer", 1, "writer:1", context, 0);
    cluster.runUntil(() -> fixture.getValues(restored, KEY).contains("writer:1"), TIMEOUT);
    cluster.isolateHost(restored);
    assertThat(cluster.waitForResponse(write).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cluster.getDurableValues(restored, KEY)).containsExactly("writer:1");
    DiskImage oldImage = restored.getDisk().getImage().copy();
    restored.replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    restored.start();
    if (isDelete) {
      fixture.storeExpiringDelete(KEY, 2, List.of(second, third));
    } else {
      putSequence(second, 2, 1).getResult();
    }
    fixture.waitUntil(
        () -> getState(second).versions().size() == 1 && getState(third).versions().size() == 1,
        TIMEOUT);

    restored.replaceDisk(oldImage);
    restored.start();

    assertReplicasHold("writer:1");
  }

  @Test
  void onlyCopyOfADeleteOnAnOldDiskRemovesARestartedSequence() {
    waitUntilWatermarkPassesNow();
    cluster.isolateHost(first);
    assertThat(writeKey(first, "writer", 50, null, null, 0).getErrorCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    DiskImage oldImage = first.getDisk().getImage().copy();
    first.replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    first.start();
    putSequence(second, 100, 1).getResult();
    fixture.runSeconds(40);
    putSequence(second, 1, 0).getResult();

    first.replaceDisk(oldImage);
    first.start();

    assertReplicasHold();
  }

  /** The first attempt of sequence 2 has a horizon that sequence 100 covers. */
  private WriteOutcome retryRestartBesideItsEarlierAttempt() {
    SimulatedHost holder = fallbacks.get(0);
    fixture.runSeconds(1);
    cluster.isolateHost(holder);
    assertThat(putSequence(holder, 2, 0).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    cluster.getNetwork().heal();
    waitUntilHorizonPassesHighSequence(RepairFixture.HINT_OFFER_MESSAGE_ID);
    storeRestart(first, second, third);
    return putSequence(first, 2, 0).getResult();
  }

  @ParameterizedTest
  @EnumSource
  void quorumReadReturnsNoRestartThatTheHigherSequenceCanStillReplace(ReadPath path) {
    retryRestartBesideItsEarlierAttempt();
    assertThat(fixture.getValues(first, KEY)).containsExactly("writer:2");
    var returnedValues = readValues(path, replicas);

    cluster.getNetwork().heal();
    waitUntilWatermarkPassesNow();

    assertThat(readValues(path, replicas)).isEqualTo(returnedValues);
  }

  /** Sequence 100 has replaced sequence 50, whose only copy is on a fallback. */
  @Test
  void hintWithoutATtlRemovesARestartThatReadsShow() {
    fixture.storeState(KEY, createWrite("writer", 50, fixture.getNowMs()), fallbacks.get(0));

    waitUntilHorizonPassesHighSequence(RepairFixture.HINT_OFFER_MESSAGE_ID);
    storeRestart(first, second, third);
    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:1");

    cluster.getNetwork().heal();

    assertReplicasHold();
    putSequence(first, 101, 0).getResult();
    assertReplicasHold("writer:101");
  }

  @Test
  void restartThatGotOkSurvivesItsEarlierAttempt() {
    assertThat(retryRestartBesideItsEarlierAttempt()).isEqualTo(WriteOutcome.OK);

    cluster.getNetwork().heal();
    waitUntilWatermarkPassesNow();
    assertReplicasHold("writer:2");
    assertThat(putSequence(first, 3, 0).getResult()).isEqualTo(WriteOutcome.OK);
    assertReplicasHold("writer:3");
  }

  @Test
  void restartedSequenceContinuesAfterAContextReplacesItsValue() {
    admitRestartOnOneWatermark();
    writeKey(second, null, 0, "merged", readContext(second), 0).getResult();

    assertThat(putSequence(second, 2, 0).getResult()).isEqualTo(WriteOutcome.OK);
    assertThat(cluster.readValues(second, KEY)).containsExactlyInAnyOrder("merged", "writer:2");
  }

  @Test
  void restartedSequenceContinuesOnAReplicaThatMissedTheRestart() {
    waitUntilHorizonPassesHighSequence(
        RepairFixture.DESCRIBE_MESSAGE_ID, RepairFixture.SUMMARIZE_MESSAGE_ID);
    storeRestart(first, second);
    first.crash();

    assertThat(putSequence(third, 2, 0).getResult()).isEqualTo(WriteOutcome.OK);
    first.start();
    cluster.getNetwork().heal();
    waitUntilWatermarkPassesNow();
    assertReplicasHold("writer:2");
  }

  @Test
  void directWriteContinuesARestartAboveTheWatermark() {
    waitUntilHorizonPassesHighSequence(RepairFixture.DESCRIBE_MESSAGE_ID);
    storeRestart(first, second, third);
    var client = new DirectClient(cluster.getSimulator(), () -> 200_000);
    client.pollClocks(replicas);
    fixture.runSeconds(0.005);
    byte[] writer = "writer".getBytes(UTF_8);
    var response = new Response<WriteOutcome>();

    client.write(
        replicas, null, new WriteRequest(Key.of(KEY), writer, writer, 2, null, 0), response);

    assertThat(cluster.waitForResponse(response).getResult()).isEqualTo(WriteOutcome.OK);
    cluster.getNetwork().heal();
    waitUntilWatermarkPassesNow();
    assertReplicasHold("writer");
  }

  @Test
  void rolledBackReplicaStoresTheSuccessorOfARestartThatItLost() {
    waitUntilHorizonPassesHighSequence(
        RepairFixture.DESCRIBE_MESSAGE_ID, RepairFixture.SUMMARIZE_MESSAGE_ID);
    DiskImage oldImage = second.getDisk().getImage().copy();
    storeRestart(first, second);
    first.crash();
    second.replaceDisk(oldImage);
    second.start();
    fixture.runSeconds(5);

    assertThat(putSequence(third, 2, 0).getResult()).isEqualTo(WriteOutcome.HINTED);
    first.start();
    cluster.getNetwork().heal();
    assertReplicasHold("writer:2");
  }

  private void storeRestart(SimulatedHost... hosts) {
    WriteTime time = getStamps(first).getWriteTime();
    KeyState restart =
        createWrite("writer", 1, time.stampMs())
            .mapVersions(version -> version.withStamp(time.stampMs(), time.horizonMs()));
    fixture.storeState(KEY, restart, hosts);
    fixture.runSeconds(0.1);
  }

  @Test
  void erasedReplicaAndTheOthersAcceptTheSameRestart() {
    waitUntilHorizonPassesHighSequence(
        RepairFixture.DESCRIBE_MESSAGE_ID, RepairFixture.SUMMARIZE_MESSAGE_ID);
    third.replaceDisk(new DiskImage());
    third.start();
    fixture.runSeconds(10);

    assertThat(putSequence(third, 1, 0).getResult()).isEqualTo(WriteOutcome.OK);
    cluster.getNetwork().heal();
    assertReplicasHold("writer:1");
  }

  @Test
  void restartThatOneWatermarkAdmittedIsReadableWithoutThatReplica() {
    admitRestartOnOneWatermark();

    assertThat(cluster.readValues(second, KEY)).containsExactly("writer:1");
  }

  /** The first replica admits sequence 1 and crashes, before the others' watermarks pass 100. */
  private void admitRestartOnOneWatermark() {
    long boundMs = waitUntilHorizonPassesHighSequence();
    // Only the first replica learns the complete times of both others.
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                id != RepairFixture.SUMMARIZE_MESSAGE_ID
                    || from.equals(first.getId())
                    || to.equals(first.getId()));
    int partitionIndex = fixture.getPartitionIndex(KEY);
    cluster.runUntil(() -> first.getStore().getWatermarkMs(partitionIndex) > boundMs, TIMEOUT);
    dropMessages(RepairFixture.SUMMARIZE_MESSAGE_ID, RepairFixture.DESCRIBE_MESSAGE_ID);
    putSequence(first, 1, 0).getResult();
    first.crash();

    assertThat(List.of(second, third))
        .allMatch(it -> it.getStore().getWatermarkMs(partitionIndex) <= boundMs);
  }

  /** Returns the bound of sequence 100. */
  private long waitUntilHorizonPassesHighSequence(Integer... droppedMessageIds) {
    putSequence(first, 100, 1).getResult();
    long boundMs = getState(first).getCollectionTimeMs();
    dropMessages(droppedMessageIds);
    fixture.waitUntil(() -> getStamps(first).getState().horizonMs() > boundMs, TIMEOUT);
    return boundMs;
  }

  @ParameterizedTest
  @EnumSource
  void hintedRestartIsReadableWhileAMemberIsDown(ReadPath path) {
    restartSequenceOnFallbacks();
    third.crash();
    cluster.getNetwork().heal();
    fixture.runSeconds(60);

    assertThat(readValues(path, List.of(first, second))).containsExactly("writer:1");
    putSequence(first, 2, 0).getResult();
    assertThat(readValues(path, List.of(first, second))).containsExactly("writer:2");
    third.start();
    waitUntilWatermarkPassesNow();

    assertReplicasHold("writer:2");
  }

  @Test
  void startOfTheFeedDeliversAnEarlyRestart() {
    restartSequenceOnFallbacks();
    third.crash();
    cluster.getNetwork().heal();
    fixture.runSeconds(5);

    assertThat(ChangeFeedTest.readFromStart(cluster, first, KEY)).containsOnly(KEY + "=[writer:1]");
  }

  @Test
  void restartThatGotOkStaysVisibleAfterEachReplicaIsRefilled() {
    admitRestartOnOneWatermark();
    assertThat(putSequence(second, 2, 0).getResult()).isEqualTo(WriteOutcome.OK);
    fallbacks.get(0).crash();
    first.start();
    cluster.getNetwork().heal();

    for (SimulatedHost replica : List.of(second, third, first)) {
      fixture.waitUntil(
          () -> replicas.stream().allMatch(it -> fixture.isCaughtUp(it, KEY)), TIMEOUT);
      replica.replaceDisk(new DiskImage());
      replica.start();
      fixture.waitUntil(() -> fixture.isCaughtUp(replica, KEY), TIMEOUT);
      for (ReadPath path : ReadPath.values()) {
        assertThat(readValues(path, replicas)).containsExactly("writer:2");
      }
    }
  }

  /** Hands the replicas sequence 1 before their watermarks have passed sequence 100. */
  private void restartSequenceOnFallbacks() {
    waitUntilHorizonPassesHighSequence(RepairFixture.DESCRIBE_MESSAGE_ID);
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                id != RepairFixture.DESCRIBE_MESSAGE_ID
                    || !cluster.getPlacement(KEY).isReplica(to));
    replicas.forEach(host -> host.getDisk().setCondition(Condition.FULL));
    assertThat(putSequence(first, 1, 0).getResult()).isEqualTo(WriteOutcome.HINTED);
    replicas.forEach(host -> host.getDisk().setCondition(Condition.HEALTHY));
    fixture.waitUntil(
        () -> replicas.stream().noneMatch(host -> fixture.getValues(host, KEY).isEmpty()), TIMEOUT);
  }

  /** The marker has no version above the watermark, and all corrections are lost for a while. */
  @Test
  void replicaThatMissedAMarkerDropsTheValueThatItCovers() {
    fixture.storeState(KEY, createWrite("other", 1, fixture.getNowMs()), first, second, third);
    fixture.runSeconds(5);
    waitUntilWatermarkPassesNow();
    KeyState marker = createWrite("writer", 9, fixture.getNowMs()).retainVersions(version -> false);
    fixture.storeState(KEY, marker, first, second);
    dropMessages(CORRECTION_MESSAGE_ID);

    fixture.storeState(KEY, createWrite("writer", 1, fixture.getNowMs()), third);
    fixture.runSeconds(20);
    cluster.getNetwork().heal();

    assertReplicasHold("other:1");
  }

  @Test
  void lateRetryDoesNotUndoDeleteByContext() {
    putSequence(first, 7, 0).getResult();
    writeKey(first, "other", 1, null, readContext(first), 0).getResult();
    fixture.runSeconds(60);

    assertThat(putSequence(first, 7, 0).getErrorCode()).isEqualTo(ErrorCode.SUPERSEDED);
    assertReplicasHold();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void contextOfSupersededWriteReachesTheReplicaThatMissedIt(boolean losesPower) {
    writeKey(first, "other", 1, "other:1", null, 0).getResult();
    VersionVector context = getState(first).vector();
    putSequence(first, 2, 0).getResult();
    fixture.runSeconds(5);
    waitUntilWatermarkPassesNow();
    cluster.isolateHost(third);
    fixture.storeState(KEY, createWrite("writer", 1, fixture.getNowMs(), context), first, second);
    fixture.runSeconds(0.01);
    if (losesPower) {
      replicas.forEach(SimulatedHost::cutPower);
      replicas.forEach(SimulatedHost::start);
    }
    fixture.runSeconds(5);
    cluster.getNetwork().heal();

    assertReplicasHold("writer:2");
    fixture.waitUntil(
        () -> replicas.stream().allMatch(host -> getState(host).versions().size() == 1), TIMEOUT);
  }

  @Test
  void hintedDeleteSurvivesOverwritesOfTheHint() {
    SimulatedHost coordinator = fallbacks.get(0);
    putSequence(coordinator, 1, 0).getResult();
    byte[] context = readContext(coordinator);
    replicas.forEach(host -> host.getDisk().setCondition(Condition.FULL));
    assertThat(writeKey(coordinator, "other", 1, null, context, 0).getResult())
        .isEqualTo(WriteOutcome.HINTED);
    for (int sequence = 2; sequence < 40; sequence++) {
      fixture.runSeconds(1);
      writeKey(coordinator, "other", sequence, "latest", null, 0).getResult();
    }
    replicas.forEach(host -> host.getDisk().setCondition(Condition.HEALTHY));

    assertReplicasHold("latest");
  }

  @Test
  void replicasBehindTheWatermarkKeepValueThatTheirSourceReplaced() {
    putSequence(first, 1, 0).getResult();
    waitUntilWatermarkPassesNow();
    List<SimulatedHost> lagging = List.of(second, third);
    lagging.forEach(host -> host.getDisk().setStalledBlobPrefix("complete-times"));
    fixture.runSeconds(5);
    cluster.runUntil(
        () ->
            lagging.stream()
                .allMatch(
                    host -> fixture.getWatermarkMs(host, KEY) < fixture.getWatermarkMs(first, KEY)),
        TIMEOUT);
    lagging.forEach(SimulatedHost::cutPower);
    fixture.storeState(KEY, createWrite("writer", 2, fixture.getNowMs()), first);
    dropMessages(RepairFixture.FETCH_MESSAGE_ID);
    lagging.forEach(host -> host.getDisk().setStalledBlobPrefix(null));
    lagging.forEach(SimulatedHost::start);
    fixture.runSeconds(3);
    first.replaceDisk(new DiskImage());
    first.start();
    cluster.getNetwork().heal();

    assertReplicasHold("writer:1");
  }

  @Test
  void singleRefusalCountsAsACopyWhenNoQuorumForms() {
    fixture.runSeconds(1);
    fixture.storeState(KEY, createWrite("writer", 2, fixture.getNowMs()), first);
    second.getLoop().pause();

    assertThat(putSequence(first, 1, 0).getResult()).isEqualTo(WriteOutcome.HINTED);
    assertThat(cluster.getDurableValues(first, KEY)).containsExactly("writer:2");
    assertThat(cluster.getDurableValues(third, KEY)).containsAnyOf("writer:1", "writer:2");
  }

  @Test
  void supersededWriteKeepsTheValuesThatItHadRead() {
    writeKey(first, "other", 1, "other:1", null, 0).getResult();
    byte[] context = readContext(first);
    cluster.isolateHost(third);
    fixture.deleteKey(first, KEY, 2);
    cluster.getNetwork().heal();

    assertThat(writeKey(third, "writer", 1, "late", context, 0).getErrorCode())
        .isEqualTo(ErrorCode.SUPERSEDED);
    assertReplicasHold("other:1");
  }

  @Test
  void writeWhoseContextTakesEffectIsNotReportedAsSuperseded() {
    writeKey(first, "other", 1, "other:1", null, 0).getResult();
    byte[] context = readContext(first);
    cluster.getNetwork().delayFrames(third.getId(), WRITE_MESSAGE_ID, 50);
    var write = submitWrite(third, "writer", 1, "late", context, 0);
    fixture.runSeconds(0.03);
    fixture.storeState(KEY, createWrite("writer", 2, fixture.getNowMs()), first, second);

    assertThat(cluster.waitForResponse(write).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertReplicasHold("writer:2");
  }

  @Test
  void laterWriteDoesNotOvertakeASequenceCheck() {
    writeKey(first, "other", 1, "other:1", null, 0).getResult();
    byte[] writer = "writer".getBytes(UTF_8);
    var checked =
        cluster.submitWrite(
            first, new WriteRequest(Key.of(KEY), writer, writer, 1, readContext(first), 0));

    putSequence(first, 2, 0).getResult();

    assertThat(cluster.waitForResponse(checked).getResult()).isEqualTo(WriteOutcome.OK);
    assertReplicasHold("writer:2");
  }

  @Test
  void writeWithContextThatAllReplicasRefuseIsSuperseded() {
    writeKey(first, "other", 1, "other:1", null, 0).getResult();
    byte[] context = readContext(first);
    fixture.storeState(KEY, createWrite("writer", 2, fixture.getNowMs()), first, second, third);

    assertThat(writeKey(first, "writer", 1, "late", context, 0).getErrorCode())
        .isEqualTo(ErrorCode.SUPERSEDED);
    assertReplicasHold("other:1", "writer:2");
  }
}
