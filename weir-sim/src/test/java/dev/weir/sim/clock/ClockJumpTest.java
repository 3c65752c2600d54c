package dev.weir.sim.clock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.version.Key;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.DirectClient;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.version.SingleKeyScenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When the stamp clock skips time, and how it returns to wall time. */
class ClockJumpTest extends SingleKeyScenario {
  private static final int OUTAGE_SECONDS = 100;

  private final List<SimulatedHost> pair = List.of(first, second);

  ClockJumpTest() {
    super(5);
    fixture.runSeconds(15);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, HOUR_MS, -HOUR_MS})
  void outageCountsAlthoughOneHostHasAWrongClock(long skewMs) {
    first.setClockSkewMs(skewMs);

    rebootHosts(cluster.getHosts(), cluster.getHosts());

    assertClocksShowRealTime(cluster.getHosts());
    assertThat(cluster.getHosts()).allMatch(host -> getStamps(host).isConfirmed());
  }

  @Test
  void twoNodesTakeTheLowerEstimate() {
    first.setClockSkewMs(HOUR_MS);

    rebootHosts(cluster.getHosts(), pair);

    assertClocksShowRealTime(pair);
    assertThat(pair).noneMatch(host -> getStamps(host).isConfirmed());
  }

  @Test
  void oneNodeAloneCountsNoDowntime() {
    rebootHosts(cluster.getHosts(), List.of(first));

    assertThat(getStamps(first).isStopped()).isTrue();
    assertThat(getLeadMs(first)).isLessThan(-OUTAGE_SECONDS * 1_000 + 100);
  }

  @Test
  void runningPeerThatAnswersLaterPreventsTheEstimateOfTwoFastClocks() {
    pair.forEach(host -> host.setClockSkewMs(HOUR_MS));
    cluster.getHosts().stream()
        .filter(host -> !pair.contains(host))
        .forEach(
            host -> cluster.getNetwork().delayFrames(host.getId(), GET_TIME_MESSAGE_ID + 128, 200));

    rebootHosts(pair, pair);

    assertClocksShowRealTime(cluster.getHosts());
  }

  @Test
  void nodeWithAnEmptyDiskCountsTheOutageWithOneOther() {
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    second.replaceDisk(new DiskImage());

    rebootHosts(cluster.getHosts(), pair);

    assertClocksShowRealTime(pair);
  }

  @Test
  void quickRebootsMoveNoClockAhead() {
    for (int sequence = 1; sequence <= 20; sequence++) {
      putSequence(second, sequence, 60).getResult();
      fixture.runSeconds(0.02);
      first.cutPower();
      first.start();
      fixture.runSeconds(1.1);
    }

    assertClocksShowRealTime(cluster.getHosts());
  }

  @Test
  void writeAtTheStartWaitsForTheEstimate() {
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    fixture.runSeconds(OUTAGE_SECONDS);
    cluster.getHosts().forEach(SimulatedHost::start);

    putSequence(first, 1, 60).getResult();

    assertThat(fixture.getNowMs() - getState(first).versions().get(0).timestampMs())
        .isBetween(0L, 200L);
  }

  /** The two may have resumed from images, and their estimate must not hide that. */
  @Test
  void suspendedPairThatHasEstimatedItsDowntimeCatchesUpWhenItRejoins() {
    pair.forEach(host -> host.getLoop().suspendKernel());
    separateHosts(pair);
    fixture.runSeconds(OUTAGE_SECONDS);
    pair.forEach(host -> host.getLoop().resume());
    fixture.runSeconds(3);
    assertClocksShowRealTime(pair);

    cluster.getNetwork().heal();
    fixture.runSeconds(3);

    assertThat(pair).allMatch(host -> getStamps(host).getSuspensionCount() > 0);
    assertThat(getStamps(third).getSuspensionCount()).isZero();
  }

  @Test
  void clockOfARestoresSourceSpreadsAndStopsNoReadWhileAReplicaIsDown() {
    putSequence(first, 1, 60).getResult();
    third.cutPower();

    cluster.callNode(
        first,
        node ->
            getStamps(first)
                .adoptSourceStamp(fixture.getNowMs() + HOUR_MS)
                .thenApply(saved -> true));

    for (int i = 0; i < 50; i++) {
      assertThat(cluster.readValues(second, KEY)).containsExactly("writer:1");
      fixture.runSeconds(1);
    }
    assertThat(fallbacks)
        .allMatch(host -> getStamps(host).getWallLeadMs() > HOUR_MS - 1_000)
        .allMatch(host -> getStamps(host).getSuspensionCount() == 0);
  }

  @Test
  void refusesASourceStampThatNoClockCanHave() {
    assertThatThrownBy(() -> getStamps(first).adoptSourceStamp(Long.MAX_VALUE))
        .isInstanceOf(OperationException.class);
    assertClocksShowRealTime(List.of(first));
  }

  @Test
  void clockThatIsAheadReturnsToWallTime() {
    getStamps(first).adoptSourceStamp(fixture.getNowMs() + 5_000);

    fixture.runSeconds(128);
    assertThat(getLeadMs(third)).isBetween(2_950L, 3_050L);
    putSequence(third, 1, 60).getResult();
    assertThat(getState(third).versions().get(0).isUnconfirmed()).isTrue();

    fixture.runSeconds(200);
    assertThat(getLeadMs(third)).isBetween(900L, 1_050L);
    putSequence(third, 2, 60).getResult();
    assertThat(getState(third).versions().get(0).isUnconfirmed()).isFalse();
  }

  /** The stopped process counts its stop at the full rate, and returns 5 s ahead of the others. */
  @Test
  void restartInASlowedClusterLooksLikeNoStandstillOfTheOthers() {
    getStamps(first).adoptSourceStamp(fixture.getNowMs() + HOUR_MS);
    fixture.runSeconds(10);
    first.crash();
    fixture.runSeconds(320);

    first.start();
    fixture.runSeconds(5);

    assertThat(cluster.getHosts()).allMatch(host -> getStamps(host).getSuspensionCount() == 0);
  }

  @Test
  void slowedClockAcceptsADirectWriteWithAnOldSample() {
    getStamps(first).adoptSourceStamp(fixture.getNowMs() + HOUR_MS);
    fixture.runSeconds(5);
    var client = new DirectClient(cluster.getSimulator(), () -> 100_000);
    client.pollClocks(replicas);
    fixture.runSeconds(1.49);
    var response = new Response<WriteOutcome>();

    client.write(
        replicas, new WriteRequest(Key.of(KEY), new byte[1], new byte[1], 1, null, 60), response);

    assertThat(cluster.waitForResponse(response).getResult()).isEqualTo(WriteOutcome.OK);
  }

  private void rebootHosts(List<SimulatedHost> stoppedHosts, List<SimulatedHost> startedHosts) {
    stoppedHosts.forEach(SimulatedHost::cutPower);
    fixture.runSeconds(OUTAGE_SECONDS);
    startedHosts.forEach(SimulatedHost::start);
    fixture.runSeconds(5);
  }

  private void assertClocksShowRealTime(List<SimulatedHost> hosts) {
    assertThat(hosts).allSatisfy(host -> assertThat(getLeadMs(host)).isBetween(-100L, 100L));
  }

  private long getLeadMs(SimulatedHost host) {
    return getStamps(host).getMillis() - fixture.getNowMs();
  }
}
