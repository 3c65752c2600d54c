package dev.weir.sim.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.clock.StampState;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyTransfer;
import dev.weir.core.version.PartRequest;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.version.SingleKeyScenario;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two nodes acknowledge a write after a stop that is longer than its TTL. */
class LaggingStampTest extends SingleKeyScenario {
  private static final int OUTAGE_SECONDS = 100;

  private static final int TTL_SECONDS = 60;

  /** The uptime that a power loss discards. */
  private static final int UNSAVED_SECONDS = 3;

  private final List<SimulatedHost> pair = List.of(first, second);

  LaggingStampTest() {
    super(5);
    fixture.runSeconds(15);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -OUTAGE_SECONDS * 1_000, -HOUR_MS})
  void valueLastsForItsTtlAndLeavesNothing(long skewMs) {
    restartInIsolation(pair, skewMs);
    assertThat(putSequence(first, 1, TTL_SECONDS).getResult()).isEqualTo(WriteOutcome.OK);
    healFaults();

    long expiryMs = fixture.getNowMs() + TTL_SECONDS * 1_000;
    fixture.runSeconds(0.1);
    fixture.waitUntilCaughtUp();
    while (fixture.getNowMs() < expiryMs - 2_000) {
      assertThat(cluster.readValues(third, KEY)).containsExactly("writer:1");
      fixture.runSeconds(1);
    }
    fixture.runSeconds(3);
    assertThat(cluster.readValues(third, KEY)).isEmpty();
    waitUntilCollected(replicas);
  }

  @Test
  void readsSucceedWhileThePairRejoins() {
    checkReadsDuringRejoin(/* skewMs= */ 0);
  }

  @Test
  @ExpectedToFail(
      value = "VE-94: the jump of the pair's stamp clocks restarts their catch-up",
      withExceptions = AssertionError.class)
  void readsSucceedWhileThePairRejoinsUnderSlowClocks() {
    checkReadsDuringRejoin(-HOUR_MS);
  }

  private void checkReadsDuringRejoin(long skewMs) {
    restartInIsolation(pair, skewMs);
    putSequence(first, 1, TTL_SECONDS).getResult();
    healFaults();

    for (int readIndex = 0; readIndex < 40; readIndex++) {
      assertThat(cluster.waitForResponse(cluster.submitRead(third, KEY, false)).getErrorCode())
          .as("readIndex=%d", readIndex)
          .isNull();
      fixture.runSeconds(0.25);
    }
  }

  /** The other hosts have rebooted too, so the fallback that is cut off has the only true clock. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lagOfAPairProlongsNoEarlierValueOfAnUnconfirmedCluster(boolean fallbackReturns) {
    List<SimulatedHost> rebooted = List.of(first, second, third, fallbacks.get(0));
    restartInIsolation(rebooted, 0);
    writeKey(third, "earlier", 1, "earlier", null, OUTAGE_SECONDS + 20).getResult();
    fixture.runSeconds(1);
    restartInIsolation(pair, 0);
    putSequence(first, 1, TTL_SECONDS).getResult();
    healFaults();
    separateHosts(rebooted);
    fixture.runSeconds(5);

    if (fallbackReturns) {
      healFaults();
      fixture.runSeconds(5);
      assertThat(cluster.readValues(third, KEY)).containsExactlyInAnyOrder("earlier", "writer:1");
    } else {
      fixture.runSeconds(15);
      assertThat(cluster.readValues(third, KEY)).containsExactly("writer:1");
    }
  }

  @Test
  void backupReadsAPartOfAKeyAfterALag() {
    restartInIsolation(pair, 0);
    putSequence(first, 1, TTL_SECONDS).getResult();
    healFaults();
    fixture.runSeconds(20);

    PartRequest request = new KeyTransfer(Key.of(KEY)).createRequest(KeyState.EMPTY);
    assertThat(cluster.callNode(third, node -> node.getBackup().readPart(request)).versions())
        .hasSize(1);
  }

  @Test
  void laggingValueOutlastsPowerLossOfBothNodesBeforeTheyRejoin() {
    restartInIsolation(pair, -HOUR_MS);
    putSequence(first, 1, TTL_SECONDS).getResult();
    pair.forEach(SimulatedHost::cutPower);
    healFaults();
    pair.forEach(SimulatedHost::start);
    fixture.runSeconds(TTL_SECONDS - 10);

    assertReplicasHold("writer:1");
  }

  @Test
  void unconfirmedWriteWaitsForNoSave() {
    restartInIsolation(pair, -HOUR_MS);
    pair.forEach(host -> host.getDisk().setStalledBlobPrefix("stamp-clock"));

    assertThat(putSequence(first, 1, TTL_SECONDS).getResult()).isEqualTo(WriteOutcome.OK);
  }

  @Test
  void laggingHintIsShownAlthoughClockSamplesAreLost() {
    restartInIsolation(fallbacks, -HOUR_MS);
    assertThat(putSequence(fallbacks.get(0), 1, TTL_SECONDS).getResult())
        .isEqualTo(WriteOutcome.HINTED);
    healFaults();
    dropMessages(GET_TIME_MESSAGE_ID, HORIZON_MESSAGE_ID);
    fixture.runSeconds(30);
    cluster.getNetwork().heal();

    assertReplicasHold("writer:1");
  }

  @ParameterizedTest
  @EnumSource(ReadPath.class)
  void everyReadShowsALaggingValueForItsTtl(ReadPath path) {
    restartInIsolation(pair, -HOUR_MS);
    putSequence(first, 1, TTL_SECONDS).getResult();
    healFaults();

    fixture.runSeconds(TTL_SECONDS - 1);
    assertThat(readValues(path, List.of(third, first))).containsExactly("writer:1");
    // The third replica's copy has passed two stores, each of which rounds its age down by 250 ms.
    fixture.runSeconds(1.6);
    assertThat(readValues(path, List.of(third, first))).isEmpty();
  }

  @Test
  void valueOfSuspendedNodesLastsForItsTtl() {
    pair.forEach(host -> host.getLoop().suspend());
    separateHosts(pair);
    fixture.runSeconds(OUTAGE_SECONDS);
    pair.forEach(host -> host.getLoop().resume());
    fixture.runSeconds(2);
    pair.forEach(host -> host.setClockSkewMs(-HOUR_MS));
    fixture.runSeconds(5);
    putSequence(first, 1, TTL_SECONDS).getResult();
    healFaults();
    fixture.runSeconds(TTL_SECONDS - 10);

    assertReplicasHold("writer:1");
  }

  /** The first node later reads a frame of the second, then unconfirmed, and then the write. */
  @Test
  void writeThatWasSentDuringASuspensionProlongsNoValue() {
    second.getLoop().suspend();
    fixture.runSeconds(1);
    first.getLoop().suspend();
    second.getLoop().resume();
    fixture.runSeconds(0.1);
    putSequence(third, 1, 11).getResult();
    fixture.runSeconds(10);
    first.getLoop().resume();
    fixture.runSeconds(2);

    assertThat(cluster.readValues(third, KEY)).isEmpty();
  }

  /** The third node later reads the frames that name the pair's unconfirmed writes. */
  @Test
  void suspensionOfAThirdNodeProlongsNoValueOfThePair() {
    restartInIsolation(pair, 0);
    putSequence(first, 1, 11).getResult();
    third.getLoop().suspend();
    cluster.getNetwork().heal();
    separateFallbacks();
    fixture.runSeconds(3);
    cluster.getNetwork().heal();
    fixture.runSeconds(7);
    third.getLoop().resume();
    fixture.runSeconds(3);

    assertThat(cluster.readValues(first, KEY)).isEmpty();
  }

  @Test
  void forwardStepOfAReplicaFailsNoSequenceCheck() {
    separateHosts(pair);
    pair.forEach(host -> host.setClockSkewMs(600));
    fixture.runSeconds(3);
    putSequence(first, 1, TTL_SECONDS).getResult();
    byte[] context = readContext(first);
    cluster.getNetwork().delayFrames(second.getId(), GET_TIME_MESSAGE_ID, 900);
    second.setClockSkewMs(1_200);

    assertThat(writeKey(first, "writer", 2, "writer:2", context, TTL_SECONDS).getResult())
        .isEqualTo(WriteOutcome.OK);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -HOUR_MS})
  void unconfirmedValueExpiresLateByALaterOutage(long skewMs) {
    restartInIsolation(pair, skewMs);
    putSequence(first, 1, TTL_SECONDS).getResult();
    healFaults();
    fixture.runSeconds(10);
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    fixture.runSeconds(30);
    cluster.getHosts().forEach(SimulatedHost::start);

    fixture.runSeconds(TTL_SECONDS - 42);
    assertThat(cluster.readValues(third, KEY)).containsExactly("writer:1");
    // The value is unconfirmed, so neither the outage nor the unsaved uptime counts.
    fixture.runSeconds(4 + 30 + UNSAVED_SECONDS);
    assertThat(cluster.readValues(third, KEY)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesWhoseClocksStepApartAcceptEachOthersWrites(boolean dropsClockRequests) {
    separateHosts(pair);
    first.setClockSkewMs(HOUR_MS);
    second.setClockSkewMs(HOUR_MS + 1_500);
    fixture.runSeconds(3);
    if (dropsClockRequests) {
      dropMessages(GET_TIME_MESSAGE_ID);
    }

    assertThat(putSequence(first, 1, TTL_SECONDS).getResult()).isEqualTo(WriteOutcome.OK);
  }

  @Test
  void resumedNodeStoresNoOwnWriteWhileItIsCutOff() {
    first.getLoop().suspend();
    cluster.isolateHost(first);
    fixture.runSeconds(OUTAGE_SECONDS);
    first.getLoop().resume();
    fixture.runSeconds(3);

    assertThat(putSequence(first, 1, TTL_SECONDS).isSuccess()).isFalse();
    assertThat(getState(first).isEmpty()).isTrue();
  }

  @Test
  void writeSucceedsWhenOnlyOneNodeOfThePairHasJumped() {
    restartInIsolation(pair, 0);
    putSequence(first, 1, TTL_SECONDS).getResult();
    getStamps(second).adoptState(getStamps(third).getState());

    assertThat(putSequence(first, 2, TTL_SECONDS).isSuccess()).isTrue();
  }

  @Test
  void writeWithoutWriterSucceedsWhileTwoResumedNodesRejoin() {
    pauseBothClocks(pair);
    var write = submitWrite(first, null, 0, "value", null, 0);
    cluster.getNetwork().delayFrames(second.getId(), ReplicaProtocol.WRITE_REPLY.id(), 3);
    fixture.runSeconds(0.002);

    getStamps(first).adoptState(getStamps(third).getState());

    assertThat(cluster.waitForResponse(write).isSuccess()).isTrue();
  }

  @Test
  void laterStartUnderFastClocksFreesNothingEarly() {
    restartInIsolation(pair, 0);
    putSequence(first, 1, TTL_SECONDS).getResult();
    healFaults();
    fixture.runSeconds(5);
    cluster.getHosts().forEach(host -> host.setClockSkewMs(HOUR_MS));
    for (SimulatedHost replica : replicas) {
      replica.crash();
      replica.start();
      fixture.runSeconds(10);
    }

    assertReplicasHold("writer:1");
  }

  @Test
  void lagProlongsNoValueOfTheOtherNodesUnderCorrectClocks() {
    pair.forEach(SimulatedHost::cutPower);
    fixture.runSeconds(2);
    writeKey(third, "other", 1, "other:1", null, OUTAGE_SECONDS + 20).getResult();
    restartInIsolation(pair, 0);
    putSequence(first, 1, TTL_SECONDS).getResult();
    healFaults();
    fixture.runSeconds(20);

    assertThat(cluster.readValues(third, KEY)).containsExactly("writer:1");
    fixture.runSeconds(10);
    assertThat(cluster.getDurableValues(third, KEY)).containsExactly("writer:1");
  }

  @Test
  void lagUnderSlowClocksProlongsNoValueThatIsWrittenAfterTheJump() {
    pair.forEach(SimulatedHost::crashAndResetMonotonicClock);
    fixture.runSeconds(15);
    separateHosts(pair);
    pair.forEach(host -> host.setClockSkewMs(-HOUR_MS));
    pair.forEach(SimulatedHost::start);
    fixture.runSeconds(3);
    putSequence(first, 1, TTL_SECONDS).getResult();
    healFaults();
    fixture.runSeconds(3);

    writeKey(third, "other", 1, "other:1", null, 5).getResult();
    fixture.runSeconds(5.5);

    assertThat(cluster.readValues(third, KEY)).containsExactly("writer:1");
  }

  @Test
  void lagUnderSlowClocksProlongsNoValueThatOtherNodesStampedDuringTheStop() {
    pair.forEach(SimulatedHost::crashAndResetMonotonicClock);
    fixture.runSeconds(2);
    writeKey(third, "other", 1, "other:1", null, OUTAGE_SECONDS + 30).getResult();
    restartInIsolation(pair, -HOUR_MS);
    putSequence(first, 1, TTL_SECONDS).getResult();
    fixture.runSeconds(15);
    healFaults();
    fixture.runSeconds(20);

    assertThat(cluster.readValues(third, KEY)).containsExactly("writer:1");
  }

  @Test
  void valueOfARestartedNodeAndOneWithAHiddenPauseIsStoredForItsTtl() {
    checkValueAfterHiddenPause(/* isPartnerRestarted= */ true);
  }

  @Test
  void valueOfTwoNodesWithHiddenPausesIsStoredForItsTtl() {
    checkValueAfterHiddenPause(/* isPartnerRestarted= */ false);
  }

  @Test
  void valueOfTwoNodesWithHiddenPausesLastsForItsTtlWhileNoClockIsConfirmed() {
    rebootAllHostsExceptOneFallback();
    pauseBothClocks(pair);
    putSequence(first, 1, TTL_SECONDS).getResult();
    pair.forEach(host -> getStamps(host).adoptState(getStamps(third).getState()));
    healFaults();
    fixture.runSeconds(20);

    assertThat(cluster.readValues(third, KEY)).containsExactly("writer:1");
  }

  @Test
  void lagUnderClocksThatAreSlowByTheStopProlongsNoValueOfTheOtherNodes() {
    checkLagUnderClocksThatAreSlowByTheStop();
  }

  @Test
  void lagProlongsNoValueOfTheOtherNodesWhileNoClockIsConfirmed() {
    rebootAllHostsExceptOneFallback();
    checkLagUnderClocksThatAreSlowByTheStop();
  }

  /** The retry follows after 30 s: within the first attempt's period, or after it. */
  @ParameterizedTest
  @ValueSource(ints = {27, 2})
  void unconfirmedRetryOfAnExpiredValueGetsItsWholeTtl(int ttlSeconds) {
    putSequence(first, 1, ttlSeconds).getResult();
    rebootAllHostsExceptOneFallback();

    putSequence(first, 1, ttlSeconds).getResult();

    fixture.runSeconds(ttlSeconds - 0.1);
    assertThat(cluster.readValues(third, KEY)).containsExactly("writer:1");
    fixture.runSeconds(0.4);
    assertThat(cluster.readValues(third, KEY)).isEmpty();
  }

  /** No horizon passes the write until the third replica returns, and gets a copy by repair. */
  @Test
  void repairedCopyOfAnUnconfirmedValueKeepsItsAge() {
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    cluster.getHosts().stream().filter(host -> host != third).forEach(SimulatedHost::start);
    fixture.runSeconds(10);
    putSequence(first, 1, 3 * TTL_SECONDS).getResult();
    fixture.runSeconds(2 * TTL_SECONDS);
    third.start();
    fixture.runSeconds(TTL_SECONDS - 1);
    assertThat(readValues(ReadPath.DIRECT, List.of(third, first))).containsExactly("writer:1");
    fixture.runSeconds(2);

    for (int seconds = 0; seconds < TTL_SECONDS; seconds++) {
      assertThat(readValues(ReadPath.DIRECT, List.of(third, first))).isEmpty();
      fixture.runSeconds(1);
    }
  }

  @Test
  void oldDiskWithUnconfirmedWritesRevivesNoExpiredValue() {
    rebootAllHostsExceptOneFallback();
    checkOldDiskRevivesNoExpiredValue(/* ttlSeconds= */ 2, /* rebootCount= */ 2, () -> {});
  }

  @Test
  void oldDiskWithWritesOfAMiddleTimelineRevivesNoExpiredValue() {
    checkOldDiskOfAMiddleTimeline(/* rebootCount= */ 2);
  }

  @Test
  void oldDiskRevivesNoExpiredValueAfterManyReboots() {
    checkOldDiskOfAMiddleTimeline(/* rebootCount= */ 17);
  }

  /** The second replica jumps by the true lag, and the first by its own outage too. */
  @Test
  void nodeThatReturnsAfterItsPeersJumpRevivesNoExpiredValue() {
    expireValueAfterTheJumpOfItsSecondReplica();

    first.start();

    assertValueStaysHidden(third);
  }

  @Test
  void pairThatWritesBeforeItRejoinsAfterItsPeersJumpRevivesNoExpiredValue() {
    expireValueAfterTheJumpOfItsSecondReplica();

    returnInIsolationAndRejoin(List.of(first, fallbacks.get(0)), /* takesWrite= */ true);

    assertPairsValueLastsForItsTtl(third);
  }

  /** The third replica has only the writes of the earlier timeline. */
  @Test
  void pairWithWritesOfTwoTimelinesRevivesNoExpiredValue() {
    expireValueOfTheSecondTimeline();

    returnInIsolationAndRejoin(List.of(second, third), /* takesWrite= */ false);

    assertValueStaysHidden(first);
  }

  @Test
  void pairThatWritesInAThirdTimelineRevivesNoExpiredValue() {
    expireValueOfTheSecondTimeline();

    returnInIsolationAndRejoin(List.of(second, third), /* takesWrite= */ true);

    assertPairsValueLastsForItsTtl(first);
  }

  /** Only the first replica has run since the write. */
  private void expireValueOfTheSecondTimeline() {
    rebootAllHostsExceptOneFallback();
    writeKey(first, "other", 1, "other:1", null, 1).getResult();
    fixture.runSeconds(1);
    fallbacks.get(1).cutPower();
    replicas.forEach(SimulatedHost::cutPower);
    fixture.runSeconds(5);
    pair.forEach(SimulatedHost::start);
    fixture.runSeconds(3);
    putSequence(first, 1, /* ttlSeconds= */ 15).getResult();
    fixture.runSeconds(1);
    second.cutPower();
    fixture.runSeconds(40);
    assertThat(readStaleValues(first)).isEmpty();
  }

  private void expireValueAfterTheJumpOfItsSecondReplica() {
    cluster.getHosts().stream().filter(host -> host != third).forEach(SimulatedHost::cutPower);
    fixture.runSeconds(12);
    third.cutPower();
    List.of(first, second).forEach(SimulatedHost::start);
    fixture.runSeconds(3);
    putSequence(first, 1, /* ttlSeconds= */ 15).getResult();
    fixture.runSeconds(1);
    List.of(first, second).forEach(SimulatedHost::cutPower);
    List.of(second, third).forEach(SimulatedHost::start);
    fixture.runSeconds(13);

    assertThat(readStaleValues(third)).containsExactly("writer:1");
    fixture.runSeconds(27);
  }

  private void returnInIsolationAndRejoin(List<SimulatedHost> hosts, boolean takesWrite) {
    separateHosts(hosts);
    hosts.forEach(SimulatedHost::start);
    fixture.runSeconds(3);
    if (takesWrite) {
      writeKey(hosts.get(0), "pair", 1, "pair:1", null, /* ttlSeconds= */ 15).getResult();
    }
    healFaults();
  }

  private void assertValueStaysHidden(SimulatedHost reader) {
    for (int seconds = 0; seconds < 8; seconds++) {
      fixture.runSeconds(1);
      assertThat(readStaleValues(reader)).doesNotContain("writer:1");
    }
  }

  private void assertPairsValueLastsForItsTtl(SimulatedHost reader) {
    assertValueStaysHidden(reader);
    fixture.runSeconds(5);
    assertThat(readStaleValues(reader)).containsExactly("pair:1");
    fixture.runSeconds(6);
    assertThat(readStaleValues(reader)).isEmpty();
  }

  private void checkOldDiskOfAMiddleTimeline(int rebootCount) {
    rebootAllHostsExceptOneFallback();
    writeKey(first, "other", 2, "other:2", null, 1).getResult();
    rebootAllHostsExceptOneFallback();
    checkOldDiskRevivesNoExpiredValue(
        /* ttlSeconds= */ 15,
        rebootCount,
        () -> writeKey(second, "other", 3, "other:3", null, 1).getResult());
  }

  private void checkOldDiskRevivesNoExpiredValue(
      long ttlSeconds, int rebootCount, Runnable afterReboot) {
    putSequence(first, 1, ttlSeconds).getResult();
    fixture.runSeconds(0.5);
    DiskImage oldImage = first.getDisk().getImage().copy();
    fixture.runSeconds(20);
    first.cutPower();
    for (int i = 0; i < rebootCount; i++) {
      for (SimulatedHost host : List.of(second, third, fallbacks.get(1))) {
        host.cutPower();
        host.start();
      }
      fixture.runSeconds(1);
      afterReboot.run();
    }

    first.replaceDisk(oldImage);
    first.start();

    assertValueStaysHidden(third);
  }

  @Test
  @ExpectedToFail(
      value = "VE-15: a write after a pause of both clocks is hidden early by that pause",
      withExceptions = AssertionError.class)
  void valueLastsForItsTtlAfterAShortHiddenPause() {
    long writeTimeMs = writeAfterShortHiddenPause();
    fixture.runSeconds((writeTimeMs - fixture.getNowMs()) / 1_000.0 + TTL_SECONDS - 0.4);

    assertThat(cluster.readValues(third, KEY)).containsExactly("writer:1");
  }

  /** Returns the true time of the write. */
  private long writeAfterShortHiddenPause() {
    separateHosts(pair);
    pair.forEach(host -> host.getLoop().suspend());
    fixture.runSeconds(0.9);
    pair.forEach(host -> host.setClockSkewMs(-900));
    pair.forEach(host -> host.getLoop().resume());
    long writeTimeMs = fixture.getNowMs();
    putSequence(first, 1, TTL_SECONDS).getResult();
    healFaults();
    fixture.runSeconds(10);
    return writeTimeMs;
  }

  @Test
  void queuedFramesOfRunningNodesEraseNoKernelSuspension() {
    putSequence(first, 1, TTL_SECONDS).getResult();
    writeKey(third, "other", 1, "other:1", null, OUTAGE_SECONDS + 10).getResult();
    pair.forEach(host -> host.getLoop().suspendKernel());
    fixture.runSeconds(3); // The pair later reads the frames of running nodes from this period.
    separateHosts(pair);
    fixture.runSeconds(OUTAGE_SECONDS);
    pair.forEach(host -> host.getLoop().resume());
    fixture.runSeconds(3);

    assertThat(readStaleValues(first)).containsExactly("other:1");
  }

  private List<String> readStaleValues(SimulatedHost coordinator) {
    return SimulatedCluster.decodeValues(
        cluster.waitForResponse(cluster.submitRead(coordinator, KEY, true)).getResult().siblings());
  }

  @Test
  void quorumReadOfTwoResumedNodesInIsolationShowsNoExpiredValue() {
    putSequence(first, 1, TTL_SECONDS).getResult();
    pair.forEach(host -> host.getLoop().suspendKernel());
    separateHosts(pair);
    fixture.runSeconds(OUTAGE_SECONDS);
    pair.forEach(host -> host.getLoop().resume());
    fixture.runSeconds(3);

    assertThat(cluster.readValues(first, KEY)).isEmpty();
  }

  /** A limit (VE-29): this equals a forward step of both wall clocks. */
  @Test
  void hypervisorPauseOfTwoIsolatedNodesHidesNoValueUntilTheyRejoin() {
    putSequence(first, 1, TTL_SECONDS).getResult();
    pauseBothClocks(pair);
    pair.forEach(host -> host.setClockSkewMs(0));
    fixture.runSeconds(3);
    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:1");

    healFaults();
    fixture.runSeconds(10);
    assertThat(cluster.readValues(first, KEY)).isEmpty();
  }

  private void checkValueIsHiddenButStoredForItsTtl(Runnable secondFault) {
    pauseBothClocks(pair);
    long expiryMs = fixture.getNowMs() + TTL_SECONDS * 1_000;
    putSequence(first, 1, TTL_SECONDS).getResult();
    secondFault.run();
    healFaults();
    pair.forEach(SimulatedHost::start);
    fixture.runSeconds((expiryMs - fixture.getNowMs() - 100) / 1_000.0);

    assertThat(cluster.readValues(third, KEY)).isEmpty();
    for (SimulatedHost host : pair) {
      assertThat(cluster.getDurableValues(host, KEY)).containsExactly("writer:1");
    }
    waitUntilCollected(replicas);
  }

  private void checkLagUnderClocksThatAreSlowByTheStop() {
    pair.forEach(SimulatedHost::crashAndResetMonotonicClock);
    fixture.runSeconds(2);
    writeKey(third, "other", 1, "other:1", null, OUTAGE_SECONDS + 10).getResult();
    restartInIsolation(pair, 0);
    long lagMs = getStamps(third).getMillis() - getStamps(first).getMillis();
    pair.forEach(host -> host.setClockSkewMs(-lagMs));
    fixture.runSeconds(0.5);
    putSequence(first, 1, TTL_SECONDS).getResult();
    healFaults();
    fixture.runSeconds(20);

    assertThat(cluster.readValues(third, KEY)).containsExactly("writer:1");
  }

  /** A limit (VE-12): a second stop equals a longer first one under slow wall clocks. */
  @Test
  void secondStopOfThePairDoesNotCountTowardsItsOwnWrites() {
    restartInIsolation(pair, 0);
    putSequence(first, 1, TTL_SECONDS).getResult();
    restartInIsolation(pair, 0);
    healFaults();
    fixture.runSeconds(TTL_SECONDS - 10);
    assertReplicasHold("writer:1");

    fixture.runSeconds(10 + UNSAVED_SECONDS);
    assertThat(cluster.readValues(third, KEY)).isEmpty();
  }

  /** The second node's copy has not aged, so the others must not collect theirs yet. */
  @Test
  void secondStopOfOneNodeOfThePairRevivesNoValue() {
    restartInIsolation(pair, 0);
    putSequence(first, 1, TTL_SECONDS).getResult();
    second.cutPower();
    healFaults();
    fixture.runSeconds(OUTAGE_SECONDS);
    separateHosts(List.of(first));
    second.start();
    fixture.runSeconds(3);
    healFaults();
    fixture.runSeconds(10);

    for (int seconds = 0; seconds < 2 * TTL_SECONDS; seconds++) {
      assertThat(cluster.readValues(second, KEY)).isEmpty();
      fixture.runSeconds(1);
    }
    waitUntilCollected(replicas);
  }

  @Test
  void secondStopOfOneNodeOfThePairChangesNoExpiry() {
    restartInIsolation(pair, 0);
    putSequence(first, 1, TTL_SECONDS).getResult();
    second.cutPower();
    fixture.runSeconds(30);
    healFaults();
    separateHosts(List.of(first));
    second.start();
    fixture.runSeconds(10);

    healFaults();
    fixture.runSeconds(TTL_SECONDS - 42);
    assertThat(cluster.readValues(third, KEY)).containsExactly("writer:1");

    fixture.runSeconds(4);
    assertThat(cluster.readValues(third, KEY)).isEmpty();
    rebootAllHosts(1);
    assertThat(cluster.readValues(third, KEY)).isEmpty();
  }

  @Test
  void measurementOfOneTimelineShortensNoLagOfAnother() {
    fallbacks.forEach(SimulatedHost::crashAndResetMonotonicClock);
    restartInIsolation(pair, 0);
    writeKey(first, "other", 1, "other:1", null, 3 * OUTAGE_SECONDS).getResult();
    healFaults();
    fixture.runSeconds(5);
    restartInIsolation(fallbacks, 0);
    putSequence(fallbacks.get(0), 1, TTL_SECONDS).getResult();
    fallbacks.forEach(SimulatedHost::cutPower);
    healFaults();
    fallbacks.forEach(SimulatedHost::start);
    fixture.runSeconds(TTL_SECONDS - 10);

    assertThat(cluster.readValues(third, KEY)).contains("writer:1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longerLagOfTwoOtherNodesProlongsNoValue(boolean isHiddenPause) {
    fallbacks.forEach(SimulatedHost::crashAndResetMonotonicClock);
    fixture.runSeconds(30);
    restartInIsolation(fallbacks, -HOUR_MS);
    writeKey(fallbacks.get(0), "other", 1, "other:1", null, 3_600).getResult();
    healFaults();
    fixture.runSeconds(10);
    if (isHiddenPause) {
      pauseBothClocks(pair);
    } else {
      restartInIsolation(pair, 0);
    }
    putSequence(first, 1, TTL_SECONDS).getResult();
    cluster.getNetwork().heal();
    fixture.runSeconds(10);
    healFaults();
    fixture.runSeconds(TTL_SECONDS - 12);
    assertThat(
            isHiddenPause ? cluster.getDurableValues(third, KEY) : cluster.readValues(third, KEY))
        .contains("writer:1");

    fixture.runSeconds(4);
    assertThat(cluster.readValues(third, KEY)).containsExactly("other:1");
  }

  @Test
  void measurementErasesNoHiddenPauseOfTwoNodesOfItsTimeline() {
    restartInIsolation(List.of(first, second, fallbacks.get(0)), 0);
    putSequence(first, 1, TTL_SECONDS).getResult();
    fixture.runSeconds(3);
    cluster.getNetwork().heal();
    pauseBothClocks(pair);
    putSequence(first, 2, TTL_SECONDS).getResult();
    cluster.getNetwork().heal();
    fixture.runSeconds(10);
    healFaults();
    fixture.runSeconds(TTL_SECONDS - 20);

    assertThat(cluster.readValues(third, KEY)).containsExactly("writer:2");
  }

  private void checkValueAfterHiddenPause(boolean isPartnerRestarted) {
    List<SimulatedHost> paused = isPartnerRestarted ? List.of(first) : pair;
    paused.forEach(host -> host.getLoop().suspend());
    if (isPartnerRestarted) {
      second.crashAndResetMonotonicClock();
    }
    separateHosts(pair);
    fixture.runSeconds(OUTAGE_SECONDS);
    paused.forEach(host -> host.setClockSkewMs(-OUTAGE_SECONDS * 1_000));
    paused.forEach(host -> host.getLoop().resume());
    second.start();
    fixture.runSeconds(3);
    putSequence(first, 1, TTL_SECONDS).getResult();
    cluster.getNetwork().heal();
    fixture.runSeconds(10);
    healFaults();
    fixture.runSeconds(10);

    assertThat(replicas).allMatch(host -> cluster.getDurableValues(host, KEY).contains("writer:1"));
  }

  @Test
  void hintOfTwoNodesWithHiddenPausesIsStoredForItsTtl() {
    pauseBothClocks(fallbacks);
    assertThat(putSequence(fallbacks.get(0), 1, TTL_SECONDS).getResult())
        .isEqualTo(WriteOutcome.HINTED);
    cluster.getNetwork().heal();
    fixture.runSeconds(10);
    healFaults();
    fixture.runSeconds(TTL_SECONDS - 15);
    assertThat(replicas).allMatch(host -> cluster.getDurableValues(host, KEY).contains("writer:1"));

    fixture.runSeconds(6);
    assertThat(cluster.readValues(third, KEY)).isEmpty();
  }

  @Test
  void hintOfTwoNodesWithHiddenPausesIsNotFreedWhileTheyGetNoClockSample() {
    List<SimulatedHost> paused = writeHintAfterHiddenPausesAndBlockLink();
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) -> id != GET_TIME_MESSAGE_ID || !paused.contains(cluster.getHost(from)));
    fixture.runSeconds(40);
    cluster.getNetwork().heal();
    fixture.runSeconds(5);

    assertThat(replicas).allMatch(host -> cluster.getDurableValues(host, KEY).contains("writer:1"));
  }

  /** Both hosts are leaves of the horizon's tree, which therefore does not need their link. */
  private List<SimulatedHost> writeHintAfterHiddenPausesAndBlockLink() {
    List<SimulatedHost> hosts =
        Stream.concat(fallbacks.stream(), replicas.stream())
            .filter(host -> host != cluster.getHost(0))
            .limit(2)
            .toList();
    pauseBothClocks(hosts);
    putSequence(hosts.get(0), 1, TTL_SECONDS).getResult();
    cluster.getNetwork().heal();
    cluster.getNetwork().blockLink(hosts.get(0).getId(), hosts.get(1).getId());
    cluster.getNetwork().blockLink(hosts.get(1).getId(), hosts.get(0).getId());
    return hosts;
  }

  @Test
  void hiddenPauseOfOneNodeProlongsNoValue() {
    putSequence(first, 1, TTL_SECONDS).getResult();
    fixture.runSeconds(0.1);
    pauseBothClocks(List.of(first));
    cluster.getNetwork().heal();
    fixture.runSeconds(3);
    assertThat(cluster.readValues(first, KEY)).isEmpty();
  }

  /** A limit (VE-15): this equals a write that precedes an ordinary power loss of the two. */
  @Test
  void valueOfTwoNodesWithHiddenPausesIsHiddenButStoredAfterTheirPowerLoss() {
    checkValueIsHiddenButStoredForItsTtl(() -> pair.forEach(SimulatedHost::cutPower));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoHiddenPausesProlongNoValueBetweenThem(boolean isCoordinatorPaused) {
    fallbacks.get(0).cutPower();
    fixture.runSeconds(10);
    for (int sequence = 1; sequence <= 2; sequence++) {
      pauseBothClocks(pair);
      putSequence(first, sequence, TTL_SECONDS).getResult();
      cluster.getNetwork().heal();
      fixture.runSeconds(10);
      healFaults();
      fixture.runSeconds(10);
      if (sequence == 1) {
        writeKey(isCoordinatorPaused ? first : third, "other", 1, "other:1", null, TTL_SECONDS)
            .getResult();
      }
      fixture.runSeconds(10);
    }

    assertThat(cluster.readValues(third, KEY)).doesNotContain("other:1");
    assertThat(cluster.getDurableValues(first, KEY)).contains("writer:2");
  }

  @Test
  void hiddenPauseOfTwoNodesProlongsNoEarlierValue() {
    fixture.runSeconds(10);
    putSequence(third, 1, TTL_SECONDS).getResult();
    checkExpiryAfterHiddenPauseOfThePair();
  }

  @Test
  void hiddenPauseProlongsNoEarlierValueIfTheCoordinatorsSampleCausesTheJump() {
    putSequence(third, 1, TTL_SECONDS).getResult();
    fixture.runSeconds(0.1);
    pauseBothClocks(pair);
    cluster.getNetwork().heal();
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                pair.contains(cluster.getHost(from))
                    || (from.equals(third.getId()) && id % 128 == GET_TIME_MESSAGE_ID));
    fixture.runSeconds(5);
    healFaults();
    fixture.runSeconds(20);

    assertThat(cluster.readValues(third, KEY)).isEmpty();
  }

  @Test
  void hiddenPauseOfTwoNodesProlongsNoOlderValueWhileAMemberIsDown() {
    fallbacks.get(0).cutPower();
    fixture.runSeconds(10);
    putSequence(first, 1, TTL_SECONDS).getResult();
    fixture.runSeconds(5);
    checkExpiryAfterHiddenPauseOfThePair();
  }

  @Test
  void hiddenPauseOfTwoNodesProlongsNoEarlierValueOfTheirOwn() {
    putSequence(first, 1, TTL_SECONDS).getResult();
    checkExpiryAfterHiddenPauseOfThePair();
  }

  @Test
  void valueOfAThirdCoordinatorWithAHiddenPauseLastsForItsTtl() {
    SimulatedHost coordinator = fallbacks.get(1);
    // The other fallback takes the spare copy, so the coordinator reports no write.
    pauseBothClocks(List.of(first, second, fallbacks.get(0), coordinator));
    putSequence(coordinator, 1, TTL_SECONDS).getResult();
    fixture.runSeconds(10);
    cluster.getNetwork().heal();
    fixture.runSeconds(TTL_SECONDS - 20);

    assertReplicasHold("writer:1");
  }

  @Test
  void oneLaggingCopyAfterHiddenPausesShortensNoTtlOfTheRetry() {
    pauseBothClocks(pair);
    dropMessages(WRITE_MESSAGE_ID);
    assertThat(putSequence(first, 1, TTL_SECONDS).isSuccess()).isFalse();
    assertThat(getState(first).isEmpty()).isFalse();
    cluster.getNetwork().heal();
    putSequence(third, 1, TTL_SECONDS).getResult();
    fixture.runSeconds(TTL_SECONDS - 15);

    assertReplicasHold("writer:1");
  }

  /** The coordinator has measured the pair's first jump, and then jumps with it. */
  @Test
  void valueLastsForItsTtlIfItsCoordinatorHadAShorterHiddenPause() {
    SimulatedHost coordinator = fallbacks.get(1);
    // The other fallback takes the spare copy, so the coordinator reports no write.
    pauseBothClocks(List.of(first, second, fallbacks.get(0), coordinator));
    putSequence(coordinator, 1, TTL_SECONDS).getResult();
    pair.forEach(host -> host.getLoop().suspend());
    fixture.runSeconds(10);
    pair.forEach(host -> host.setClockSkewMs(host.getClockSkewMs() - 10_000));
    pair.forEach(host -> host.getLoop().resume());
    fixture.runSeconds(5);
    cluster.getNetwork().heal();
    fixture.runSeconds(TTL_SECONDS - 25);

    assertReplicasHold("writer:1");
  }

  private void checkExpiryAfterHiddenPauseOfThePair() {
    fixture.runSeconds(0.1);
    pair.forEach(host -> host.getLoop().suspend());
    fixture.runSeconds(OUTAGE_SECONDS);
    pair.forEach(host -> host.setClockSkewMs(-OUTAGE_SECONDS * 1_000));
    pair.forEach(host -> host.getLoop().resume());
    fixture.runSeconds(10);
    pair.forEach(host -> host.setClockSkewMs(0));
    fixture.runSeconds(20);

    assertThat(cluster.readValues(third, KEY)).isEmpty();
  }

  @Test
  void unconfirmedValueOutlastsFastClocksAtAReboot() {
    restartInIsolation(pair, 0);
    putSequence(first, 1, TTL_SECONDS).getResult();
    healFaults();
    fixture.runSeconds(10);
    cluster.getHosts().forEach(host -> host.setClockSkewMs(HOUR_MS));
    rebootAllHosts(0);
    healFaults();
    fixture.runSeconds(TTL_SECONDS - 22);
    assertThat(cluster.readValues(third, KEY)).containsExactly("writer:1");

    fixture.runSeconds(4 + UNSAVED_SECONDS);
    assertThat(cluster.readValues(third, KEY)).isEmpty();
  }

  private void rebootAllHosts(int outageSeconds) {
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    fixture.runSeconds(outageSeconds);
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.runSeconds(10);
  }

  @Test
  void sampleThatWaitedDuringAProcessPauseStartsNoClock() {
    SimulatedHost empty = fallbacks.get(1);
    for (SimulatedHost host : cluster.getHosts()) {
      cluster.getNetwork().delayFrames(host.getId(), GET_TIME_MESSAGE_ID + 128, 800);
    }
    empty.replaceDisk(new DiskImage());
    empty.start();
    fixture.runSeconds(0.5);
    assertThat(getStamps(empty).isStarted()).isFalse();
    empty.getLoop().pause();
    cluster.isolateHost(empty);
    fixture.runSeconds(10);
    empty.getLoop().resume();
    fixture.runSeconds(0.1);

    assertThat(getStamps(empty).isStarted()).isFalse();
  }

  @Test
  void jumpInManySmallStepsShortensNoTtl() {
    restartInIsolation(pair, -HOUR_MS);
    putSequence(first, 1, TTL_SECONDS).getResult();
    for (SimulatedHost host : pair) {
      ClusterMonotonicClock stamps = getStamps(host);
      while (getStamps(third).getMillis() - stamps.getMillis() > 500) {
        stamps.adoptState(StampState.createInitial(stamps.getMillis() + 500, 0));
      }
    }
    healFaults();
    fixture.runSeconds(TTL_SECONDS - 10);

    assertReplicasHold("writer:1");
  }

  /** Leaves {@code hosts} cut off from the others. */
  private void pauseBothClocks(List<SimulatedHost> hosts) {
    hosts.forEach(host -> host.getLoop().suspend());
    separateHosts(hosts);
    fixture.runSeconds(OUTAGE_SECONDS);
    hosts.forEach(host -> host.setClockSkewMs(-OUTAGE_SECONDS * 1_000));
    hosts.forEach(host -> host.getLoop().resume());
    fixture.runSeconds(3);
  }

  @Test
  void earlierJumpProlongsNoLaterWriteUnderCorrectClocks() {
    pair.forEach(SimulatedHost::crashAndResetMonotonicClock);
    fixture.runSeconds(40);
    third.crash();
    fixture.runSeconds(10);
    separateHosts(pair);
    pair.forEach(SimulatedHost::start);
    fixture.runSeconds(3);
    fixture.deleteKey(first, KEY, 1);
    cluster.getNetwork().heal();
    separateFallbacks();
    third.start();
    fixture.runSeconds(3);
    putSequence(first, 2, 10).getResult();
    healFaults();
    fixture.runSeconds(8);
    assertThat(cluster.readValues(third, KEY)).containsExactly("writer:2");

    fixture.runSeconds(3);
    assertThat(cluster.readValues(third, KEY)).isEmpty();
  }

  @Test
  void downtimeOfOneNodeProlongsNoValueWhileAnotherStaysDownAfterAnOutage() {
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    replicas.forEach(SimulatedHost::start);
    fixture.runSeconds(5);
    putSequence(first, 1, 30).getResult();
    first.cutPower();
    fixture.runSeconds(30);
    first.start();
    fixture.runSeconds(5);

    assertThat(cluster.readValues(first, KEY)).isEmpty();
  }

  @Test
  void twoRebootedNodesThatMeetFirstProlongNoValueWhileNoClockIsConfirmed() {
    rebootAllHostsExceptOneFallback();
    putSequence(first, 1, 30).getResult();
    for (SimulatedHost host : pair) {
      host.cutPower();
      fixture.runSeconds(20);
    }
    separateHosts(pair);
    pair.forEach(SimulatedHost::start);
    fixture.runSeconds(1);
    healFaults();
    fixture.runSeconds(10);

    assertThat(cluster.readValues(third, KEY)).isEmpty();
  }

  @Test
  void restartedProcessAndRebootedHostProlongNoValue() {
    separateHosts(pair);
    second.crash();
    first.cutPower();
    pair.forEach(SimulatedHost::start);
    fixture.runSeconds(3);
    putSequence(first, 1, 30).getResult();
    second.crash();
    first.cutPower();
    fixture.runSeconds(40);
    healFaults();
    first.start();
    fixture.runSeconds(1);
    second.start();
    fixture.runSeconds(10);

    assertThat(cluster.readValues(third, KEY)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedProcessStaysConfirmedUnlessItsHostWasSuspended(boolean isSuspended) {
    cluster.isolateHost(first);
    if (isSuspended) {
      first.getLoop().suspend();
      fixture.runSeconds(OUTAGE_SECONDS);
      first.getLoop().resume();
    }

    first.crash();
    first.start();

    assertThat(getStamps(first).isConfirmed()).isEqualTo(!isSuspended);
  }

  @Test
  void secondRebootOfOneCoordinatorProlongsNoValue() {
    first.cutPower();
    fixture.runSeconds(10);
    dropMessages(GET_TIME_MESSAGE_ID, HORIZON_MESSAGE_ID);
    first.start();
    fixture.runSeconds(2);
    putSequence(first, 1, 30).getResult();
    fixture.runSeconds(0.1);
    first.cutPower();
    fixture.runSeconds(40);
    healFaults();
    first.start();
    fixture.runSeconds(10);

    assertThat(cluster.readValues(third, KEY)).isEmpty();
  }

  @Test
  void forwardStepWhileOneMemberIsDownProlongsNoMarker() {
    fallbacks.get(0).crash();
    cluster.getHosts().forEach(host -> host.setClockSkewMs(HOUR_MS));
    fixture.runSeconds(5);
    putSequence(first, 9, 1).getResult();
    fallbacks.get(0).start();

    waitUntilCollected(replicas);
    assertThat(putSequence(first, 1, 0).getResult()).isEqualTo(WriteOutcome.OK);
  }

  private void restartInIsolation(List<SimulatedHost> hosts, long skewMs) {
    hosts.forEach(SimulatedHost::crashAndResetMonotonicClock);
    fixture.runSeconds(OUTAGE_SECONDS);
    separateHosts(hosts);
    hosts.forEach(host -> host.setClockSkewMs(skewMs));
    hosts.forEach(SimulatedHost::start);
    fixture.runSeconds(3);
  }

  private void healFaults() {
    cluster.getHosts().forEach(host -> host.setClockSkewMs(0));
    cluster.getNetwork().heal();
  }

  /** The first node reads a frame of the second, then unconfirmed, and then the queued write. */
  @Test
  void pauseAtARebootProlongsNoValue() {
    pair.forEach(SimulatedHost::cutPower);
    fixture.runSeconds(OUTAGE_SECONDS);
    cluster.getNetwork().setFrameFilter((from, to, id) -> !pair.contains(cluster.getHost(to)));
    pair.forEach(SimulatedHost::start);
    fixture.runSeconds(2);
    first.getLoop().pause();
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                pair.contains(cluster.getHost(from)) || !pair.contains(cluster.getHost(to)));
    fixture.runSeconds(0.5);
    cluster.getNetwork().heal();
    putSequence(third, 1, 11).getResult();
    fixture.runSeconds(10);
    first.getLoop().resume();
    fixture.runSeconds(5);

    fixture.waitUntilCaughtUp();
    assertThat(cluster.readValues(third, KEY)).isEmpty();
  }
}
