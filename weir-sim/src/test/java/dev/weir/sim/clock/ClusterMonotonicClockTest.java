package dev.weir.sim.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.clock.StampState;
import dev.weir.core.codec.Codec;
import dev.weir.core.net.Rpc;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk;
import dev.weir.sim.version.SingleKeyScenario;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Wall-clock errors, suspensions and outages neither lose nor block a write. */
class ClusterMonotonicClockTest extends SingleKeyScenario {
  ClusterMonotonicClockTest() {
    super(5);
    fixture.runSeconds(15);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void writeSucceedsAfterFastClocksAreCorrected(int fastHostCount) {
    cluster.getHosts().subList(0, fastHostCount).forEach(host -> host.setClockSkewMs(HOUR_MS));
    fixture.runSeconds(30);
    cluster.getHosts().forEach(host -> host.setClockSkewMs(0));

    assertThat(putSequence(first, 1, 600).getResult()).isEqualTo(WriteOutcome.OK);
    waitUntilWatermarkPassesNow();
    assertReplicasHold("writer:1");
  }

  /** The isolated node has the only copy of a write whose context saw the first value. */
  @Test
  void contextOfAReadUnderFastClocksRemovesNoValueThatOnlyAHiddenWriteReplaced() {
    writeKey(second, "other", 1, "other:1", null, 0).getResult();
    cluster.isolateHost(first);
    fixture.storeState(KEY, createExpiringReplacement(getState(second)), first);
    fixture.runSeconds(1);
    first.setClockSkewMs(HOUR_MS);
    fixture.runSeconds(1);
    var staleRead = cluster.waitForResponse(cluster.submitRead(first, KEY, true)).getResult();
    assertThat(staleRead.siblings()).isEmpty();

    writeKey(second, null, 0, "later", staleRead.context(), 0).getResult();
    first.setClockSkewMs(0);
    first.replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    first.start();

    assertReplicasHold("other:1", "later");
  }

  private KeyState createExpiringReplacement(KeyState replaced) {
    long nowMs = getStamps(first).getMillis();
    var dot = new Dot(new Actor(true, new byte[] {1}), 1, 0);
    return KeyState.ofWrite(
        Version.ofValue(dot, nowMs, nowMs + 600_000, new byte[1]), replaced.vector());
  }

  @Test
  void fastClocksOnAllHostsNeitherHideNorFreeLiveValue() {
    putSequence(first, 1, 600).getResult();
    cluster.getHosts().forEach(host -> host.setClockSkewMs(HOUR_MS));
    fixture.runSeconds(40);
    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:1");
    cluster.getHosts().forEach(host -> host.setClockSkewMs(0));
    fixture.runSeconds(3);

    assertReplicasHold("writer:1");
  }

  @Test
  void valueWrittenUnderSlowClocksLastsForItsTtlAfterTheCorrection() {
    cluster.getHosts().forEach(host -> host.setClockSkewMs(-HOUR_MS));
    fixture.runSeconds(10);
    putSequence(first, 1, 30).getResult();
    cluster.getHosts().forEach(host -> host.setClockSkewMs(0));
    fixture.runSeconds(29.9);
    assertThat(cluster.readValues(second, KEY)).containsExactly("writer:1");
    fixture.runSeconds(0.4);
    assertThat(cluster.readValues(second, KEY)).isEmpty();
  }

  @Test
  void valueWrittenUnderFastClocksEndsByItsAgeWhileTheWatermarkIsStalled() {
    fallbacks.get(0).crash();
    cluster.getHosts().forEach(host -> host.setClockSkewMs(HOUR_MS));
    fixture.runSeconds(5);
    putSequence(first, 1, 40).getResult();
    cluster.getHosts().forEach(host -> host.setClockSkewMs(0));
    fixture.runSeconds(40 + 5 + 2.1);

    assertThat(cluster.readValues(second, KEY)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void valueExpiresWhileAllNodesAreDown(int restartedHostCount) {
    putSequence(first, 1, 30).getResult();
    cluster.getHosts().forEach(SimulatedHost::crashAndResetMonotonicClock);
    fixture.runSeconds(30);
    (restartedHostCount == 3 ? replicas : cluster.getHosts()).forEach(SimulatedHost::start);

    for (int i = 0; i < 20; i++) {
      assertThat(cluster.readValues(first, KEY)).isEmpty();
      fixture.runSeconds(1);
    }
  }

  @Test
  void keepsWriteOfTwoNodesThatRestartWithSlowClocks() {
    separateFallbacks();
    for (SimulatedHost host : fallbacks) {
      host.crash();
      host.setClockSkewMs(-HOUR_MS);
      host.start();
    }
    fixture.runSeconds(5);
    assertThat(putSequence(fallbacks.get(0), 1, 0).getResult()).isEqualTo(WriteOutcome.HINTED);
    cluster.getNetwork().heal();

    assertReplicasHold("writer:1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteOfTwoNodesThatRestartInIsolationReplacesWritesOfTheOutage(boolean isPermanent) {
    restartFallbacksInIsolation(/* skewMs= */ 0);
    deleteOnFallbacks(isPermanent);
    cluster.getNetwork().heal();

    assertReplicasHold();
  }

  @ParameterizedTest
  @CsvSource({"30, 0", "70, -60000"})
  void valueOfTwoNodesThatRestartInIsolationReplacesWritesOfTheOutage(int ttlSeconds, long skewMs) {
    checkLaggingValueReplacesPredecessor(ttlSeconds, skewMs);
  }

  @Test
  @ExpectedToFail(
      value = "VE-53: under slow wall clocks, a value can lag by more than its period",
      withExceptions = AssertionError.class)
  void valueThatLagsBeyondItsPeriodReplacesWritesOfTheOutage() {
    checkLaggingValueReplacesPredecessor(/* ttlSeconds= */ 30, /* skewMs= */ -60_000);
  }

  private void checkLaggingValueReplacesPredecessor(int ttlSeconds, long skewMs) {
    restartFallbacksInIsolation(skewMs);
    assertThat(putSequence(fallbacks.get(0), 9, ttlSeconds).getResult())
        .isEqualTo(WriteOutcome.HINTED);
    cluster.getNetwork().heal();

    assertReplicasHold("writer:9");
  }

  /** The replicas store sequence 8 at the end of an outage of 60 s. */
  private void restartFallbacksInIsolation(long skewMs) {
    fallbacks.forEach(SimulatedHost::cutPower);
    fixture.runSeconds(60);
    putSequence(first, 8, 0).getResult();
    separateFallbacks();
    fallbacks.forEach(host -> host.setClockSkewMs(skewMs));
    fallbacks.forEach(SimulatedHost::start);
    fixture.runSeconds(3);
    assertThat(getStamps(first).getMillis() - getStamps(fallbacks.get(0)).getMillis())
        .isBetween(-skewMs - 100, -skewMs + 100);
  }

  private void deleteOnFallbacks(boolean isPermanent) {
    if (isPermanent) {
      fixture.deleteKey(fallbacks.get(0), KEY, 9);
    } else {
      fixture.storeExpiringDelete(KEY, 9, fallbacks);
      fallbacks.forEach(
          host -> host.getNode().getHandoff().recordHint(fixture.getPartitionIndex(KEY), false));
    }
  }

  @Test
  void valueFromBeforeAnOutageOfAllHostsOutlastsFastClocksAndExpiresOnTime() {
    putSequence(first, 1, 200).getResult();
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    fixture.runSeconds(100);
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.runSeconds(30);

    cluster.getHosts().forEach(host -> host.setClockSkewMs(HOUR_MS));
    fixture.runSeconds(10);
    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:1");

    cluster.getHosts().forEach(host -> host.setClockSkewMs(0));
    fixture.runSeconds(61);
    assertThat(cluster.readValues(first, KEY)).isEmpty();
  }

  @Test
  void valueWrittenUnderSlowClocksOutlastsAnOutageOfAllHosts() {
    cluster.getHosts().forEach(host -> host.setClockSkewMs(-HOUR_MS));
    fixture.runSeconds(10);
    putSequence(first, 1, 60).getResult();
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    cluster.getHosts().forEach(host -> host.setClockSkewMs(0));
    fixture.runSeconds(20);
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.runSeconds(39);
    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:1");

    // The value is unconfirmed, so neither the outage nor the unsaved uptime counts.
    fixture.runSeconds(21 + 4);
    assertThat(cluster.readValues(first, KEY)).isEmpty();
  }

  @Test
  void clockResumesAboveTheHorizonAfterPowerLossOnAllHosts() {
    long horizonMs = getStamps(first).getWriteTime().horizonMs();
    long stampMs = getStamps(first).getMillis();
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    fixture.runSeconds(100);
    cluster.getHosts().forEach(SimulatedHost::start);

    assertThat(cluster.getHosts())
        .allSatisfy(
            host -> assertThat(getStamps(host).getMillis()).isBetween(horizonMs, stampMs + 10));
    fixture.runSeconds(15);
    writeKey(first, null, 0, null, readContext(first), 0).getResult();
    assertThat(getState(first).getCollectionTimeMs() - getStamps(first).getMillis())
        .isLessThan(RepairFixture.GRACE_MS * 17 / 16);
  }

  @ParameterizedTest
  @CsvSource({"false,", "true,", "true,writer"})
  void expiringWriteAfterSuspensionIsReadable(boolean hasWallClockStopped, String writer) {
    first.getLoop().suspend();
    fixture.runSeconds(120);
    first.setClockSkewMs(hasWallClockStopped ? -120_000 : 0);
    first.getLoop().resume();

    // The coordinator has not learned the epoch of its exclusion.
    assertThat(writeKey(first, writer, 0, "report", null, 60).getResult())
        .isEqualTo(WriteOutcome.HINTED);
    assertReplicasHold("report");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staleReadOfANodeThatResumesInIsolationShowsNoExpiredValue(boolean isSuspended) {
    putSequence(first, 1, 20).getResult();
    writeKey(first, "other", 1, "other:1", null, 600).getResult();
    fixture.runSeconds(0.1);
    if (isSuspended) {
      first.getLoop().suspend();
    } else {
      first.cutPower();
    }
    cluster.isolateHost(first);
    fixture.runSeconds(30);
    first.start();
    first.getLoop().resume();
    fixture.runSeconds(2);

    ReadResult read = cluster.waitForResponse(cluster.submitRead(first, KEY, true)).getResult();

    assertThat(read.siblings()).extracting(Version::getTtlMs).containsExactly(600_000L);
  }

  /** A limit (VE-29): no clock that the node can read has measured its stop. */
  @Test
  void staleReadOfAnIsolatedNodeCountsNoHiddenPause() {
    putSequence(first, 1, 20).getResult();
    fixture.runSeconds(0.1);
    first.getLoop().suspend();
    cluster.isolateHost(first);
    fixture.runSeconds(30);
    first.setClockSkewMs(-30_000);
    first.getLoop().resume();
    fixture.runSeconds(2);
    assertThat(cluster.waitForResponse(cluster.submitRead(first, KEY, true)).getResult().siblings())
        .hasSize(1);

    cluster.getNetwork().heal();
    fixture.runSeconds(5);

    assertThat(cluster.waitForResponse(cluster.submitRead(first, KEY, true)).getResult().siblings())
        .isEmpty();
  }

  @Test
  void retryThroughStartingNodeGetsItsWholeTtl() {
    putSequence(first, 1, 3).getResult();
    first.crashAndResetMonotonicClock();
    fixture.runSeconds(6);
    first.start();

    assertRetryGetsItsWholeTtl();
  }

  @Test
  void retryWithRefusedStampGetsItsWholeTtl() {
    putSequence(first, 1, 3).getResult();
    first.cutPower();
    fixture.runSeconds(6);
    dropMessages(
        GET_TIME_MESSAGE_ID,
        HORIZON_MESSAGE_ID,
        RepairFixture.DESCRIBE_MESSAGE_ID,
        RAFT_MESSAGE_ID);
    first.start();
    fixture.runSeconds(2);

    assertRetryGetsItsWholeTtl();
  }

  @Test
  void retryJustAfterHiddenPauseGetsItsWholeTtl() {
    putSequence(first, 1, 3).getResult();
    first.getLoop().suspend();
    fixture.runSeconds(6);
    first.setClockSkewMs(-6_000);
    first.getLoop().resume();

    assertRetryGetsItsWholeTtl();
  }

  private void assertRetryGetsItsWholeTtl() {
    putSequence(first, 1, 3).getResult();

    fixture.runSeconds(2.5);
    assertThat(cluster.readValues(second, KEY)).containsExactly("writer:1");
    fixture.runSeconds(1);
    assertThat(cluster.readValues(second, KEY)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void coordinatorWithOldDiskRestampsWriteAndStoresItOnce(boolean hasWriter) {
    DiskImage oldImage = first.getDisk().getImage().copy();
    second.getStore().pauseCollection();
    fixture.storeExpiringDelete(KEY, 101, replicas);
    fixture.runSeconds(40);
    dropMessages(
        GET_TIME_MESSAGE_ID,
        HORIZON_MESSAGE_ID,
        RepairFixture.DESCRIBE_MESSAGE_ID,
        RAFT_MESSAGE_ID);
    first.replaceDisk(oldImage);
    first.start();
    assertThat(getStamps(first).getMillis()).isLessThan(fixture.getWatermarkMs(second, KEY));

    assertThat(writeKey(first, hasWriter ? "writer" : null, 1, "report", null, 0).isSuccess())
        .isTrue();
    cluster.getNetwork().heal();
    assertReplicasHold("report");
  }

  @Test
  void contextThatSawTheFirstCopyReplacesRestampedWriteWithoutWriter() {
    List<SimulatedHost> lagging = List.of(first, second);
    lagging.forEach(SimulatedHost::crashAndResetMonotonicClock);
    fixture.runSeconds(10);
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                id == ReplicaProtocol.WRITE.id()
                    || id == ReplicaProtocol.WRITE_REPLY.id()
                    || id % Rpc.RESPONSE_ID_OFFSET == TOKEN_REQUEST_ID
                    || lagging.contains(cluster.getHost(sender))
                        == lagging.contains(cluster.getHost(receiver)));
    cluster.getHosts().stream()
        .filter(host -> !lagging.contains(host))
        .forEach(
            host ->
                cluster
                    .getNetwork()
                    .delayFrames(host.getId(), ReplicaProtocol.WRITE_REPLY.id(), 400));
    first.getDisk().setCondition(SimulatedDisk.Condition.FULL);
    lagging.forEach(SimulatedHost::start);
    fixture.runSeconds(2);

    var write =
        cluster.submitWrite(
            first, new WriteRequest(Key.of(KEY), new byte[] {'a'}, null, 0, null, 0));
    fixture.runSeconds(0.05);
    ReadResult read = cluster.waitForResponse(cluster.submitRead(first, KEY, true)).getResult();
    assertThat(read.siblings()).hasSize(1);
    cluster.waitForResponse(write).getResult();
    cluster.getNetwork().heal();
    first.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY);
    writeKey(first, null, 0, "merged", read.context(), 0).getResult();

    assertReplicasHold("merged");
  }

  @Test
  void nodeWithEmptyDiskTakesItsClockFromPeers() {
    cluster.getHosts().forEach(host -> host.setClockSkewMs(HOUR_MS));
    first.replaceDisk(new DiskImage());
    first.start();

    assertThat(putSequence(first, 1, 0).isSuccess()).isTrue();
    assertThat(fixture.getNowMs() - getStamps(first).getMillis()).isBetween(0L, 100L);
  }

  @Test
  void horizonAboveItsOwnStampIsNotAdopted() {
    long stampMs = getStamps(first).getMillis();

    assertThat(getStamps(first).tryAcceptWrite(stampMs, Long.MAX_VALUE)).isFalse();
    getStamps(first).adoptState(StampState.createInitial(stampMs, Long.MAX_VALUE));

    assertThat(getStamps(first).getState().horizonMs()).isLessThan(stampMs);
  }

  @Test
  void stateWithStampAndHorizonFarAheadBlocksNoWrite() {
    getStamps(first).adoptState(StampState.createInitial(Long.MAX_VALUE - 1, Long.MAX_VALUE - 2));
    fixture.runSeconds(15);

    assertThat(getStamps(second).tryAcceptWrite(Long.MAX_VALUE - 1, Long.MAX_VALUE - 2)).isFalse();
    assertThat(putSequence(first, 1, 60).getResult()).isEqualTo(WriteOutcome.OK);
  }

  @Test
  void savedHorizonAboveItsStampIsReplacedByThePeersState() {
    byte[] blob =
        Codec.json(Object.class)
            .toBytes(Map.of("stampMs", getStamps(first).getMillis(), "horizonMs", 1L << 60));
    cluster.callNode(first, node -> node.getContext().blobs().put("stamp-clock", blob));
    first.crash();
    first.start();

    assertThat(putSequence(first, 1, 60).isSuccess()).isTrue();
  }

  @Test
  void healthyClusterSendsEachWriteOnce() {
    long startFrameCount = cluster.getNetwork().getFrameCount(WRITE_MESSAGE_ID);
    for (int sequence = 0; sequence < 200; sequence++) {
      putSequence(fallbacks.get(sequence % 2), sequence, 0).getResult();
      fixture.runSeconds(0.1);
    }

    assertThat(cluster.getNetwork().getFrameCount(WRITE_MESSAGE_ID) - startFrameCount)
        .isEqualTo(3 * 200);
  }
}
