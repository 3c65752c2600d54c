package dev.weir.sim.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.DirectClient;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.version.SingleKeyScenario;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A hypervisor pauses both clocks of two replicas. That prolongs no earlier value. A write between
 * the pause and the next contact with a running node is hidden early, but is not freed early.
 */
class HiddenPauseExpiryTest extends SingleKeyScenario {
  private static final int TTL_SECONDS = 30;
  private static final int PAUSE_SECONDS = 40;

  private final List<SimulatedHost> pair = List.of(first, second);

  HiddenPauseExpiryTest() {
    super(5);
    fixture.runSeconds(15);
  }

  @Test
  void directWriteBeforeThePauseExpires() {

    writeDirectly(replicas, "earlier");
    pausePair();
    writeDirectly(pair, "lagging");
    rejoinPair();

    assertExpired("earlier");
    assertStored("lagging");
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
    assertStored("direct2");
    assertStored("lagging2");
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

  /** A limit (VE-15): a write before the pause has the same times, and has expired. */
  @Test
  void laggingWriteIsHiddenEarlyButStoredForItsTtl() {
    pausePair();
    writeThrough(first, "lagging");
    rejoinPair();

    fixture.runSeconds(TTL_SECONDS - 10.1);
    assertExpired("lagging");
    assertStored("lagging");
    fixture.waitUntil(
        () ->
            replicas.stream()
                .allMatch(
                    host ->
                        host.getStore()
                            .getState(fixture.getPartitionIndex(KEY), Key.of(findKey("lagging")))
                            .isEmpty()),
        TIMEOUT);
  }

  @Test
  void writeBeforeThePauseOfAnIsolatedPairExpires() {
    separateHosts(pair);
    writeThrough(first, "earlier");
    pausePair();
    rejoinPair();

    assertExpired("earlier");
  }

  /** With 3, no node that witnessed the start of the pause keeps its monotonic clock. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void valueExpiresAlthoughRunningHostsRebootInTurnDuringThePause(int rebootCount) {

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
    assertStored("lagging");
  }

  private void rebootHost(SimulatedHost host) {
    fixture.runSeconds(5);
    host.cutPower();
    fixture.runSeconds(3);
    host.start();
  }

  /** The first node's own arrival shortens the second one's lag, so the pair forwards it too. */
  @ParameterizedTest
  @ValueSource(ints = {0, 250})
  void valueExpiresAfterPausesOfUnequalLength(int startDelayMs) {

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

  private void assertStored(String prefix) {
    for (SimulatedHost host : pair) {
      assertThat(cluster.getDurableValues(host, findKey(prefix))).as(prefix).hasSize(1);
    }
  }

  private void assertExpired(String prefix) {
    for (SimulatedHost host : replicas) {
      assertThat(cluster.readValues(host, findKey(prefix))).as(prefix).isEmpty();
    }
  }
}
