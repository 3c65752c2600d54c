package dev.weir.sim.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Writes without a writer, through a coordinator that is no replica and may be rolled back. */
class GeneratedDotTest extends SingleKeyScenario {
  private static final int TOKEN_REQUEST_ID = 16;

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
        List.of(new DotAllocatorSnapshot(coordinator)), writeCount, ttlSeconds);
  }

  /** Neither resumed node stored the write, so both of its disks are intact. */
  @Test
  @ExpectedToFail("VE-16: the resumed issuer redeems a spent token")
  void resumedCoordinatorAndIssuerLoseNoWrite() throws ReflectiveOperationException {
    startSession(third, 0);

    assertSnapshotsLoseNoWrite(
        List.of(new DotAllocatorSnapshot(coordinator), new DotAllocatorSnapshot(third)), 1, 0);
  }

  private void assertSnapshotsLoseNoWrite(
      List<DotAllocatorSnapshot> snapshots, int writeCount, long ttlSeconds)
      throws ReflectiveOperationException {
    List<SimulatedHost> holders = List.of(first, second);
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                (from.equals(coordinator.getId()) && id == TOKEN_REQUEST_ID)
                    || to.equals(coordinator.getId())
                    || holders.stream().anyMatch(host -> host.getId().equals(to)));
    for (int i = 0; i < writeCount; i++) {
      writeKey(coordinator, null, 0, "forgotten", readContext(coordinator), ttlSeconds).getResult();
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
    switch (fault) {
      case "pause" -> first.getLoop().pause();
      case "crash" -> first.crash();
      case "partition" -> cluster.isolateHost(first);
      default -> first.getDisk().setCondition(SimulatedDisk.Condition.STALLED);
    }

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
    assertThat(requestCount[0]).isEqualTo(2);

    putSequence(coordinator, 1, 0).getResult();
    assertThat(requestCount[0]).as("after a write with a writer").isEqualTo(2);
  }

  @Test
  void isolatedCoordinatorStoresNothing() {
    startSession(first, 0);
    cluster.isolateHost(coordinator);

    assertThat(writeKey(coordinator, null, 0, "lost", null, 0).getErrorCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(getState(coordinator).isEmpty()).isTrue();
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
