package dev.weir.sim.version;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes without a writer, through a coordinator that is no replica and may be rolled back. */
class GeneratedDotTest extends SingleKeyScenario {
  private final SimulatedHost coordinator = fallbacks.get(0);

  GeneratedDotTest() {
    super(6);
    // A member that is down stops the horizon, as a new one would separate the writes too.
    fallbacks.get(2).crash();
    fixture.runSeconds(10);
  }

  /** No node that stores the write after the snapshot's restore has seen those before it. */
  @ParameterizedTest
  @CsvSource({
    "1, 0, true",
    "1, 0, false",
    "200, 0, true",
    "200, 0, false",
    "1, 200, true",
    "1, 200, false"
  })
  void resumedCoordinatorLosesNoWrite(int writeCount, long ttlSeconds, boolean reachesIssuer)
      throws ReflectiveOperationException {
    startSession(reachesIssuer ? third : first, ttlSeconds);

    assertSnapshotsLoseNoWrite(
        List.of(first, second),
        List.of(new DotAllocatorSnapshot(coordinator)),
        writeCount,
        ttlSeconds);
  }

  /** Neither resumed node stored the write, so both of its disks are intact. */
  @Test
  void resumedCoordinatorAndIssuerLoseNoWrite() throws ReflectiveOperationException {
    startSession(third, 0);

    assertSnapshotsLoseNoWrite(
        List.of(first, second),
        List.of(new DotAllocatorSnapshot(coordinator), new DotAllocatorSnapshot(third)),
        1,
        0);
  }

  /** The holders are the hosts at two indexes of the replicas and the running fallback. */
  @ParameterizedTest
  @CsvSource({"0, 1, 200, 0", "1, 2, 1, 200", "0, 3, 1, 0"})
  void allResumedNodesExceptOneHolderLoseNoWrite(
      int resumedHolderIndex, int intactHolderIndex, int writeCount, long ttlSeconds)
      throws ReflectiveOperationException {
    List<SimulatedHost> peers = List.of(first, second, third, fallbacks.get(1));
    writeKey(coordinator, null, 0, "before", null, ttlSeconds).getResult();
    fixture.runSeconds(1);
    List<DotAllocatorSnapshot> snapshots = new ArrayList<>();
    snapshots.add(new DotAllocatorSnapshot(coordinator));
    for (SimulatedHost peer : peers) {
      if (peer != peers.get(intactHolderIndex)) {
        snapshots.add(new DotAllocatorSnapshot(peer));
      }
    }

    assertSnapshotsLoseNoWrite(
        List.of(peers.get(resumedHolderIndex), peers.get(intactHolderIndex)),
        snapshots,
        writeCount,
        ttlSeconds);
  }

  @Test
  void copyOnANodeThatConfirmedNoDotAcknowledgesNothing() {
    cluster
        .getNetwork()
        .setFrameFilter((from, to, id) -> id != TOKEN_REQUEST_ID || !to.equals(first.getId()));
    List.of(third, coordinator, fallbacks.get(1))
        .forEach(host -> host.getDisk().setCondition(SimulatedDisk.Condition.STALLED));

    assertThat(writeKey(coordinator, null, 0, "value", null, 0).getErrorCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cluster.getDurableValues(first, KEY)).containsExactly("value");
    assertThat(cluster.getDurableValues(second, KEY)).containsExactly("value");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pause", "crash", "partition", "disk stall"})
  void fallbacksAcknowledgeWritesFromTheStartOfAFaultOfAllReplicas(String fault) {
    startSession(first, 0);
    replicas.forEach(host -> injectFault(host, fault));

    for (int i = 0; i < 30; i++) {
      assertThat(writeKey(coordinator, null, 0, "value", null, 0).getResult())
          .isEqualTo(WriteOutcome.HINTED);
      fixture.runSeconds(0.1);
    }
  }

  private void assertSnapshotsLoseNoWrite(
      List<SimulatedHost> holders,
      List<DotAllocatorSnapshot> snapshots,
      int writeCount,
      long ttlSeconds)
      throws ReflectiveOperationException {
    byte[] firstContext = readContext(coordinator);
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                (from.equals(coordinator.getId()) && id == TOKEN_REQUEST_ID)
                    || to.equals(coordinator.getId())
                    || holders.stream().anyMatch(host -> host.getId().equals(to)));
    for (int i = 0; i < writeCount; i++) {
      byte[] context = i == 0 ? firstContext : readContext(coordinator);
      writeKey(coordinator, null, 0, "forgotten", context, ttlSeconds).getResult();
    }
    holders.forEach(SimulatedHost::crash);
    cluster.getNetwork().heal();

    for (DotAllocatorSnapshot snapshot : snapshots) {
      snapshot.restoreMemory();
    }
    writeKey(coordinator, null, 0, "after", null, ttlSeconds).getResult();

    holders.forEach(SimulatedHost::start);
    fallbacks.get(2).start();
    assertReplicasHold("forgotten", "after");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pause", "crash", "partition", "disk stall"})
  void faultOfTheIssuerDelaysOneWriteByTheHedgeDelay(String fault) {
    startSession(first, 0);
    injectFault(first, fault);

    assertThat(measureWriteMs()).isLessThan(30);
    assertThat(measureWriteMs()).isLessThan(8);
  }

  @Test
  void chainKeepsItsActorsWhileTheIssuersTakeTurnsToPause() {
    startSession(first, 0);
    for (int i = 0; i < 10; i++) {
      SimulatedHost paused = replicas.get(i % 2);
      paused.getLoop().pause();
      writeKey(coordinator, null, 0, "value", readContext(third), 0).getResult();
      paused.getLoop().resume();
      fixture.runSeconds(0.1);
    }

    assertThat(getState(third).vector().getActorCount()).isLessThanOrEqualTo(3);
    assertThat(cluster.readValues(third, KEY)).containsExactly("value");
  }

  @Test
  void concurrentWritesShareTokenRequests() {
    startSession(first, 0);
    int[] requestCount = {0};
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) -> {
              requestCount[0] += id == TOKEN_REQUEST_ID ? 1 : 0;
              return true;
            });

    IntStream.range(0, 50)
        .mapToObj(index -> submitWrite(coordinator, null, 0, "value" + index, null, 0))
        .toList()
        .forEach(write -> cluster.waitForResponse(write).getResult());
    int peerCount = replicas.size() + 1;
    assertThat(requestCount[0]).isEqualTo(2 * peerCount);

    putSequence(coordinator, 1, 0).getResult();
    assertThat(requestCount[0]).as("after a write with a writer").isEqualTo(2 * peerCount);
  }

  @Test
  void isolatedCoordinatorStoresNothing() {
    startSession(first, 0);
    cluster.isolateHost(coordinator);

    assertThat(writeKey(coordinator, null, 0, "lost", null, 0).getErrorCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(getState(coordinator).isEmpty()).isTrue();
  }

  private void injectFault(SimulatedHost host, String fault) {
    switch (fault) {
      case "pause" -> host.getLoop().pause();
      case "crash" -> host.crash();
      case "partition" -> cluster.isolateHost(host);
      default -> host.getDisk().setCondition(SimulatedDisk.Condition.STALLED);
    }
  }

  private long measureWriteMs() {
    long startMs = fixture.getNowMs();
    assertThat(writeKey(coordinator, null, 0, "value", null, 0).getResult())
        .isEqualTo(WriteOutcome.OK);
    return fixture.getNowMs() - startMs;
  }

  private void startSession(SimulatedHost issuer, long ttlSeconds) {
    List<SimulatedHost> others =
        cluster.getHosts().stream()
            .filter(host -> host != issuer && host != coordinator && host != fallbacks.get(2))
            .toList();
    others.forEach(host -> host.getLoop().pause());
    var write = submitWrite(coordinator, null, 0, "before", null, ttlSeconds);
    fixture.runSeconds(0.06);
    others.forEach(host -> host.getLoop().resume());
    cluster.waitForResponse(write).getResult();
    fixture.runSeconds(2);
  }
}
