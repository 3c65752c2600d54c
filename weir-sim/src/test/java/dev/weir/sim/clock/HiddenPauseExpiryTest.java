package dev.weir.sim.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.clock.StampNonce;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Arrival;
import dev.weir.core.version.Key;
import dev.weir.core.version.Version;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.DirectClient;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.version.SingleKeyScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A hidden pause of two replicas prolongs no value that a running node can date (VE-41). */
class HiddenPauseExpiryTest extends SingleKeyScenario {
  private static final int TTL_SECONDS = 30;
  private static final int PAUSE_SECONDS = 40;
  private static final int HEARTBEAT_MESSAGE_ID = 6;
  private static final int RECEIPTS_MESSAGE_ID = 124;
  private static final int ARRIVALS_MESSAGE_ID = 123;

  private final List<SimulatedHost> pair = List.of(first, second);

  HiddenPauseExpiryTest() {
    super(5);
    fixture.runSeconds(15);
  }

  @Test
  void directWriteThatARunningReplicaReceivedExpires() {
    restrictFramesOfThePair(Set.of());
    writeDirectly(replicas, "earlier");
    pausePair();
    rejoinPair();

    assertExpired("earlier");
  }

  @Test
  void directWriteBetweenTwoWithoutAReceiptExpires() {
    restrictFramesOfThePair(Set.of());
    writeDirectly(pair, "undated");
    writeDirectly(replicas, "earlier");
    pausePair();
    writeDirectly(pair, "lagging");
    rejoinPair();

    assertExpired("earlier");
    assertLive("lagging");
  }

  @Test
  void receiptOfALaterWriteDatesAnEarlierOneOfTheSameCoordinator() {
    restrictFramesOfThePair(Set.of());
    writeThrough(first, "earlier");
    restrictFramesOfThePair(Set.of(WRITE_MESSAGE_ID));
    writeThrough(first, "later");
    pausePair();
    writeThrough(first, "lagging");
    rejoinPair();

    assertExpired("earlier");
    assertExpired("later");
    assertLive("lagging");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void heartbeatOfEitherNodeDatesAWriteThatOnlyThePairStored(int senderIndex) {
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                !pair.contains(cluster.getHost(from))
                    || pair.contains(cluster.getHost(to))
                    || (id == HEARTBEAT_MESSAGE_ID && from.equals(pair.get(senderIndex).getId())));
    writeDirectly(pair, "earlier");
    fixture.runSeconds(0.35);
    pausePair();
    rejoinPair();

    assertExpired("earlier");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void valuesOfRunningNodesWithTheStampsOfLaggingOnesExpire(boolean isDirect) {
    List<String> keys = new ArrayList<>();
    suspendPair();
    fixture.runSeconds(2);
    for (int index = 0; keys.size() < 3; index++) {
      String key = "other" + index;
      List<SimulatedHost> running =
          cluster.getReplicas(key).stream().filter(host -> !pair.contains(host)).toList();
      if (running.size() >= 2) {
        keys.add(key);
        if (isDirect) {
          submitDirectWrite(running, key);
        } else {
          cluster.waitForResponse(cluster.submitWrite(third, createRequest(key))).getResult();
        }
      }
    }
    resumePair();
    for (int index = 0; index < 5; index++) {
      writeDirectly(pair, "direct" + index);
      writeThrough(first, "lagging" + index);
      fixture.runSeconds(1);
    }
    rejoinPair();

    assertThat(keys).allMatch(key -> cluster.readValues(third, key).isEmpty());
    assertLive("direct2");
    assertLive("lagging2");
  }

  /** No link fails, so the pair reads the frames of the whole pause when it resumes. */
  @Test
  void steadyLoadOnAllCoordinatorsLeavesNoExpiredValue() {
    List<String> keys = new ArrayList<>();
    submitWrites(cluster.getHosts(), keys);
    fixture.runSeconds(0.01);
    pair.forEach(host -> host.getLoop().suspend());
    submitWrites(fallbacks, keys);
    resumePair();
    submitWrites(cluster.getHosts(), new ArrayList<>(keys));
    rejoinPair();

    assertThat(keys).allMatch(key -> cluster.readValues(first, key).isEmpty());
    assertThat(cluster.readValues(first, "load" + (keys.size() + 199))).hasSize(1);
  }

  private void submitWrites(List<SimulatedHost> coordinators, List<String> keys) {
    for (int index = 0; index < 200; index++) {
      String key = "load" + keys.size();
      keys.add(key);
      cluster.submitWrite(coordinators.get(index % coordinators.size()), createRequest(key));
      fixture.runSeconds(0.001);
    }
  }

  @Test
  void lateReceiptWithdrawsAPublishedLag() {
    restrictFramesOfThePair(Set.of());
    writeDirectly(replicas, "earlier");
    pausePair();
    writeDirectly(pair, "lagging");
    cluster.getNetwork().heal();
    cluster
        .getNetwork()
        .setFrameFilter((from, to, id) -> id != RECEIPTS_MESSAGE_ID && id != ARRIVALS_MESSAGE_ID);
    fixture.runSeconds(12);
    Key key = Key.of(findKey("earlier"));
    Version copy = getDurableCopy(first, "earlier");
    assertThat(replicas).allMatch(host -> getStamps(host).getReadTime().withKey(key).isLive(copy));

    dropMessages(ARRIVALS_MESSAGE_ID);
    fixture.runSeconds(6);
    pair.forEach(host -> host.setClockSkewMs(0));
    fixture.runSeconds(4);

    assertExpired("earlier");
    assertLive("lagging");
  }

  @Test
  void eachOfTwoPausesHasItsOwnLength() {
    fallbacks.get(0).cutPower();
    pausePair();
    writeThrough(first, "first");
    rejoinPair();
    assertLive("first");
    pausePair();
    writeThrough(first, "second");
    rejoinPair();

    assertExpired("first");
    assertLive("second");
    fixture.runSeconds(TTL_SECONDS - 8);
    assertExpired("second");
  }

  /** The running node has heartbeats from after the snapshots, whose stamps are issued again. */
  @Test
  void heartbeatsThatMemorySnapshotsUndidDateNoWrite() {
    suspendPair();
    fixture.runSeconds(5);
    ClusterMonotonicClock stamps = getStamps(third);
    for (SimulatedHost host : pair) {
      var nonce = new StampNonce(stamps.getMillis(), /* value= */ 1);
      stamps.getHiddenPauses().recordPeerNonce(host.getId(), nonce, stamps.getMillis());
    }
    resumePair();
    writeThrough(first, "lagging");
    fixture.runSeconds(6);
    rejoinPair();

    assertLive("lagging");
  }

  /** A limit: both orders leave all nodes in the same state (journal/bugs/VE-41.md). */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeThatNoRunningNodeCanDateIsShownAndStored(boolean precedesPause) {
    separateHosts(pair);
    if (!precedesPause) {
      pausePair();
    }
    writeThrough(first, "undated");
    if (precedesPause) {
      pausePair();
    }
    rejoinPair();
    fixture.runSeconds(TTL_SECONDS - 12);

    assertLive("undated");
    assertThat(pair)
        .allMatch(host -> cluster.getDurableValues(host, findKey("undated")).size() == 1);
    fixture.runSeconds(4);
    assertExpired("undated");
  }

  @Test
  void directWriteThatThePairNeverReceivedExpires() {
    assertUnseenDirectWriteExpires(/* delaySeconds= */ 0.2);
  }

  @Test
  void laterDirectWriteThatThePairNeverReceivedExpires() {
    assertUnseenDirectWriteExpires(/* delaySeconds= */ 6);
  }

  /** Only one node of the pair is a replica of these keys. */
  private void assertUnseenDirectWriteExpires(double delaySeconds) {
    List<SimulatedHost> running = new ArrayList<>();
    String hashTag = "";
    for (int index = 0; !running.remove(first) || running.contains(second); index++) {
      hashTag = "{" + index + "}";
      running = new ArrayList<>(cluster.getReplicas(hashTag));
    }
    suspendPair();
    fixture.runSeconds(delaySeconds);
    submitDirectWrite(running, hashTag + "unseen");
    Key key = Key.of(hashTag + "unseen");
    var copy =
        running.get(0).getDisk().getImage().getState(fixture.getPartitionIndex(hashTag), key);
    assertThat(getStamps(third).getReadTime().withKey(key).hasLiveVersion(copy)).isTrue();
    resumePair();
    var client = new DirectClient(cluster.getSimulator(), () -> 100_000);
    long pauseMs = getStamps(third).getMillis() - getStamps(first).getMillis();
    for (int index = 0; index < 80; index++) {
      // Jitter widens the offsets of the lagging range, so that they include that of the copy.
      long skewMs = -pauseMs + (index % 2 == 0 ? 5 : -5);
      pair.forEach(host -> host.setClockSkewMs(skewMs));
      client.pollClocks(pair);
      fixture.runSeconds(0.005);
      client.write(pair, createRequest(hashTag + index), new Response<>());
      fixture.runSeconds(0.1);
    }
    assertThat(cluster.getDurableValues(first, hashTag + 79)).hasSize(1);
    writeThrough(first, "lagging");
    rejoinPair();

    assertLive("lagging");
    // The simulated store has freed the value by now, but a file with later values would keep it.
    assertThat(getStamps(third).getReadTime().withKey(key).hasLiveVersion(copy)).isFalse();
  }

  @Test
  void reportThatIsDatedInOnlyOneOfTwoKeysExpiresThere() {
    restrictFramesOfThePair(Set.of());
    var client = new DirectClient(cluster.getSimulator(), () -> 100_000);
    client.pollClocks(replicas);
    fixture.runSeconds(0.005);
    for (String prefix : List.of("undated", "earlier")) {
      client.write(
          prefix.equals("undated") ? pair : replicas,
          new WriteRequest(Key.of(findKey(prefix)), new byte[1], new byte[1], 1, null, TTL_SECONDS),
          new Response<>());
    }
    fixture.runSeconds(0.1);
    pausePair();
    rejoinPair();

    assertExpired("earlier");
    assertLive("undated");
  }

  @Test
  void valueWithTheStampAndTagOfAnUndatedOneExpires() {
    restrictFramesOfThePair(Set.of());
    var client = new DirectClient(cluster.getSimulator(), () -> 100_000);
    client.pollClocks(replicas);
    for (int index = 0; index < 5; index++) {
      fixture.runSeconds(0.001);
      client.write(pair, createRequest(findKey("undated" + index)), new Response<>());
      client.write(replicas, createRequest(findKey("earlier" + index)), new Response<>());
    }
    fixture.runSeconds(0.1);
    pausePair();
    rejoinPair();

    for (int index = 0; index < 5; index++) {
      assertExpired("earlier" + index);
      assertLive("undated" + index);
    }
  }

  /** With 3, no node that witnessed the start of the pause keeps its monotonic clock. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void valueExpiresAlthoughRunningHostsRebootInTurnDuringThePause(int rebootCount) {
    restrictFramesOfThePair(Set.of());
    writeDirectly(replicas, "earlier");
    suspendPair();
    for (SimulatedHost host :
        List.of(third, fallbacks.get(0), fallbacks.get(1)).subList(0, rebootCount)) {
      rebootHost(host);
    }
    rebootHost(third);
    resumePair();
    writeDirectly(pair, "lagging");
    rejoinPair();

    assertExpired("earlier");
    assertLive("lagging");
  }

  private void rebootHost(SimulatedHost host) {
    fixture.runSeconds(5);
    host.cutPower();
    fixture.runSeconds(3);
    host.start();
  }

  /** The third replica pauses too, and stores the arrival of a lagging write. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savedReceiptOfALaggingClockDatesNoWrite(boolean reboots) {
    replicas.forEach(host -> host.getLoop().suspend());
    separateHosts(replicas);
    fixture.runSeconds(PAUSE_SECONDS);
    replicas.forEach(host -> host.setClockSkewMs(-PAUSE_SECONDS * 1_000));
    replicas.forEach(host -> host.getLoop().resume());
    writeDirectly(replicas, "lagging");
    fixture.runSeconds(5);
    assertThat(getDurableCopy(third, "lagging").arrival()).isNotEqualTo(Arrival.NONE);
    if (reboots) {
      third.cutPower();
    } else {
      third.crash();
    }
    third.start();
    fixture.runSeconds(3);
    rejoinPair();
    third.setClockSkewMs(0);
    fixture.runSeconds(3);

    assertLive("lagging");
  }

  @Test
  void valueExpiresAlthoughItsRunningReplicaRestartsAsThePauseStarts() {
    restrictFramesOfThePair(Set.of());
    writeDirectly(replicas, "earlier");
    suspendPair();
    fixture.runSeconds(0.1);
    third.crash();
    third.start();
    resumePair();
    rejoinPair();

    assertExpired("earlier");
  }

  @Test
  void valueExpiresAlthoughItsRunningReplicaRestartsDuringThePause() {
    restrictFramesOfThePair(Set.of());
    writeDirectly(replicas, "earlier");
    suspendPair();
    fixture.runSeconds(5);
    third.crash();
    third.start();
    resumePair();
    rejoinPair();

    assertExpired("earlier");
  }

  /** The second node reports its jump, but stops before it has the first one's report. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laggingDirectWriteIsLiveIfOnlyOneRecipientPublishesItsLag(boolean isPairSeparated) {
    suspendPair();
    if (isPairSeparated) {
      separateHosts(List.of(first));
    }
    resumePair();
    fixture.runSeconds(2);
    writeDirectly(pair, "lagging");
    cluster.getNetwork().heal();
    separateHosts(List.of(first));
    fixture.runSeconds(6);
    second.crash();
    second.start();
    rejoinPair();

    assertLive("lagging");
  }

  @Test
  void valueExpiresIfItsRunningReplicaReturnsAfterThePairHasRestarted() {
    restrictFramesOfThePair(Set.of());
    writeDirectly(replicas, "earlier");
    fixture.runSeconds(0.1);
    third.crash();
    pausePair();
    writeDirectly(pair, "lagging");
    rejoinPair();
    assertThat(getStamps(first).getReadTime().isLive(getDurableCopy(first, "earlier"))).isTrue();
    for (SimulatedHost host : pair) {
      host.crash();
      host.start();
    }
    third.start();
    fixture.runSeconds(8);

    assertExpired("earlier");
    assertLive("lagging");
    assertThat(pair)
        .allMatch(host -> Arrival.getRank(getDurableCopy(host, "earlier").forwardedArrival()) > 0);
  }

  /** The third replica loses power before it compares its clock again, and is down for 5 s. */
  @Test
  void rebootOfTheRunningReplicaLimitsTheLagToItsDowntime() {
    restrictFramesOfThePair(Set.of());
    writeDirectly(replicas, "earlier");
    suspendPair();
    fixture.runSeconds(0.1);
    third.cutPower();
    fixture.runSeconds(5);
    third.start();
    resumePair();
    writeDirectly(pair, "lagging");
    rejoinPair();

    assertExpired("earlier");
    assertLive("lagging");
  }

  /** A limit: both orders leave all nodes in the same state (journal/bugs/VE-41.md). */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeWhoseThirdReplicaHasNoPowerUntilThePauseEndsIsShownAndStored(boolean precedesPause) {
    separateHosts(replicas);
    List<SimulatedHost> paused = precedesPause ? pair : replicas;
    Runnable writeAndCutPower =
        () -> {
          writeDirectly(replicas, "undated");
          fixture.runSeconds(0.1);
          third.cutPower();
        };
    if (precedesPause) {
      writeAndCutPower.run();
    }
    paused.forEach(host -> host.getLoop().suspend());
    fixture.runSeconds(PAUSE_SECONDS);
    paused.forEach(host -> host.setClockSkewMs(-PAUSE_SECONDS * 1_000));
    paused.forEach(host -> host.getLoop().resume());
    if (!precedesPause) {
      writeAndCutPower.run();
    }
    third.setClockSkewMs(0);
    third.start();
    rejoinPair();
    fixture.runSeconds(TTL_SECONDS - 12);

    assertLive("undated");
    assertThat(replicas)
        .allMatch(host -> cluster.getDurableValues(host, findKey("undated")).size() == 1);
    fixture.runSeconds(4);
    assertExpired("undated");
  }

  private Version getDurableCopy(SimulatedHost host, String prefix) {
    return host.getDisk()
        .getImage()
        .getState(fixture.getPartitionIndex(KEY), Key.of(findKey(prefix)))
        .versions()
        .get(0);
  }

  /** The first node's own arrival shortens the second one's lag, so the pair forwards it too. */
  @ParameterizedTest
  @ValueSource(ints = {0, 250})
  void valueExpiresAfterPausesOfUnequalLength(int startDelayMs) {
    restrictFramesOfThePair(Set.of());
    writeDirectly(replicas, "earlier");
    fixture.runSeconds(0.1);
    third.crash();
    suspendPair();
    fixture.runSeconds(PAUSE_SECONDS);
    for (SimulatedHost host : pair) {
      host.setClockSkewMs(getStamps(host).getMillis() - getStamps(fallbacks.get(1)).getMillis());
      host.getLoop().resume();
      fixture.runSeconds(2);
    }
    rejoinPair();
    fixture.runSeconds(startDelayMs / 1_000.0);
    third.start();
    fixture.runSeconds(8);

    assertExpired("earlier");
  }

  @Test
  void arrivalOfALaterWriteDatesAnEarlierOneOfTheSameCoordinator() {
    restrictFramesOfThePair(Set.of());
    writeThrough(first, "earlier");
    restrictFramesOfThePair(Set.of(WRITE_MESSAGE_ID));
    writeThrough(first, "later");
    suspendPair();
    for (SimulatedHost host : List.of(third, fallbacks.get(0), fallbacks.get(1))) {
      fixture.runSeconds(5);
      host.crash();
      host.start();
    }
    resumePair();
    writeThrough(first, "lagging");
    rejoinPair();

    assertExpired("later");
    assertLive("lagging");
    assertExpired("earlier");
  }

  /** The second history of the proof, for a downtime that is shorter than the pause. */
  @Test
  void writeAfterAShortPauseOfAllReplicasLastsForItsTtl() {
    separateHosts(replicas);
    replicas.forEach(host -> host.getLoop().suspend());
    fixture.runSeconds(15);
    replicas.forEach(host -> host.setClockSkewMs(-15_000));
    replicas.forEach(host -> host.getLoop().resume());
    writeDirectly(replicas, "lagging");
    fixture.runSeconds(0.1);
    third.cutPower();
    cluster.getNetwork().heal();
    suspendPair();
    third.setClockSkewMs(0);
    third.start();
    fixture.runSeconds(12);
    pair.forEach(host -> host.setClockSkewMs(-27_000));
    pair.forEach(host -> host.getLoop().resume());
    rejoinPair();
    fixture.runSeconds(TTL_SECONDS - 24);

    assertLive("lagging");
    fixture.runSeconds(5);
    assertExpired("lagging");
  }

  /** Only the pair's node with {@code ownerIndex} is a replica of the later write. */
  @ParameterizedTest
  @CsvSource({"0,false", "0,true", "1,false", "1,true"})
  void laterWriteThatOneOfThePairStoredDatesAnEarlierOne(int ownerIndex, boolean restarts) {
    int index = 0;
    while (!cluster.getReplicas("later" + index).contains(pair.get(ownerIndex))
        || cluster.getReplicas("later" + index).contains(pair.get(1 - ownerIndex))) {
      assertThat(index++).isLessThan(1_000);
    }
    restrictFramesOfThePair(Set.of());
    writeThrough(first, "earlier");
    restrictFramesOfThePair(Set.of(WRITE_MESSAGE_ID));
    cluster.waitForResponse(cluster.submitWrite(first, createRequest("later" + index))).getResult();
    suspendPair();
    for (SimulatedHost host : List.of(third, fallbacks.get(0), fallbacks.get(1))) {
      fixture.runSeconds(5);
      if (restarts) {
        host.crash();
        host.start();
      }
    }
    resumePair();
    rejoinPair();

    assertExpired("earlier");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pauseOfOneHostShowsNoValueThatHadExpired(boolean followsLag) {
    if (followsLag) {
      pausePair();
      putSequence(first, 1, /* ttlSeconds= */ 3_600).getResult();
      rejoinPair();
    }
    fixture.runSeconds(60);
    writeThrough(first, "expired");
    fixture.runSeconds(TTL_SECONDS + 8);
    assertExpired("expired");
    writeThrough(first, "recent");
    first.getLoop().suspend();
    fixture.runSeconds(5);
    first.setClockSkewMs(-5_000);
    first.getLoop().resume();

    List<Integer> shownSteps = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      var read = cluster.waitForResponse(cluster.submitRead(first, findKey("expired"), false));
      if (read.isSuccess() && !read.getResult().siblings().isEmpty()) {
        shownSteps.add(step);
      }
      fixture.runSeconds(0.01);
    }
    assertThat(shownSteps).isEmpty();
  }

  private void restrictFramesOfThePair(Set<Integer> messageIds) {
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                !pair.contains(cluster.getHost(from))
                    || pair.contains(cluster.getHost(to))
                    || messageIds.contains(id));
  }

  /** Leaves the pair cut off from the other hosts. */
  private void pausePair() {
    suspendPair();
    resumePair();
  }

  private void suspendPair() {
    pair.forEach(host -> host.getLoop().suspend());
    separateHosts(pair);
  }

  private void resumePair() {
    fixture.runSeconds(PAUSE_SECONDS);
    long pauseMs = getStamps(fallbacks.get(1)).getMillis() - getStamps(first).getMillis();
    pair.forEach(host -> host.setClockSkewMs(-pauseMs));
    pair.forEach(host -> host.getLoop().resume());
  }

  private void rejoinPair() {
    cluster.getNetwork().heal();
    fixture.runSeconds(6);
    pair.forEach(host -> host.setClockSkewMs(0));
    fixture.runSeconds(4);
  }

  /** Returns a key with {@code prefix} in the partition of {@link #KEY}. */
  private String findKey(String prefix) {
    int index = 0;
    while (fixture.getPartitionIndex(prefix + ":" + index) != fixture.getPartitionIndex(KEY)) {
      index++;
    }
    return prefix + ":" + index;
  }

  private static WriteRequest createRequest(String key) {
    return new WriteRequest(Key.of(key), Key.of(key).getBytes(), new byte[1], 1, null, TTL_SECONDS);
  }

  private void writeThrough(SimulatedHost coordinator, String prefix) {
    cluster
        .waitForResponse(cluster.submitWrite(coordinator, createRequest(findKey(prefix))))
        .getResult();
    fixture.runSeconds(0.005);
  }

  private void writeDirectly(List<SimulatedHost> recipients, String prefix) {
    submitDirectWrite(recipients, findKey(prefix));
  }

  private void submitDirectWrite(List<SimulatedHost> recipients, String key) {
    var client = new DirectClient(cluster.getSimulator(), () -> 100_000);
    client.pollClocks(recipients);
    fixture.runSeconds(0.005);
    var response = new Response<WriteOutcome>();
    client.write(recipients, createRequest(key), response);
    cluster.waitForResponse(response).getResult();
  }

  private void assertLive(String prefix) {
    for (SimulatedHost host : replicas) {
      assertThat(cluster.readValues(host, findKey(prefix))).as(prefix).hasSize(1);
    }
  }

  private void assertExpired(String prefix) {
    for (SimulatedHost host : replicas) {
      assertThat(cluster.readValues(host, findKey(prefix))).as(prefix).isEmpty();
    }
  }
}
