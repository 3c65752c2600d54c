package dev.weir.sim.clock;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.protocol.Limits;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.ConvergenceChecker;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.runtime.SimulatedLoop;
import dev.weir.sim.version.SingleKeyScenario;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Only wall clocks can measure an outage of all nodes, so the estimate hides values but frees none.
 */
class DowntimeTest {
  private static final String KEY = "key";
  private static final int TTL_SECONDS = 80;

  /** How long a horizon takes to pass a stamp and to be saved, with the default grace period. */
  private static final int MAX_AGE_ERROR_SECONDS = 25;

  private SimulatedCluster cluster;

  /** A limit (VE-11): this equals a long outage under correct clocks. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fastClocksAtTheRestartDestroyNoValue(boolean countsDowntime) {
    writeValueAndCutPower(countsDowntime);
    setClockSkews(SingleKeyScenario.HOUR_MS);
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(40));
    assertThat(readValues()).hasSize(countsDowntime ? 0 : 1);

    setClockSkews(0);
    cluster.runFor(Duration.ofSeconds(35));
    assertThat(readValues()).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outageCountsOnlyWithTheSetting(boolean countsDowntime) {
    writeValueAndCutPower(countsDowntime);
    cluster.runFor(Duration.ofSeconds(TTL_SECONDS));
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(TTL_SECONDS - 5));
    assertThat(readValues()).hasSize(countsDowntime ? 0 : 1);

    cluster.runFor(Duration.ofSeconds(6));
    assertThat(readValues()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeWithoutStampClockRefusesQuorumRead(boolean countsDowntime) {
    writeValueAndCutPower(countsDowntime);
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(5));
    List<SimulatedHost> fallbacks = cluster.getFallbacks(KEY);
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                id != SingleKeyScenario.GET_TIME_MESSAGE_ID
                    || fallbacks.contains(cluster.getHost(to)));
    fallbacks.forEach(host -> host.replaceDisk(new DiskImage()));
    fallbacks.forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(3));

    var read = cluster.waitForResponse(cluster.submitRead(fallbacks.get(0), KEY, false));
    assertThat(read.getErrorMessage()).contains("clock");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartOfAllProcessesUnderFastClocksChangesNoExpiryTime(boolean countsDowntime) {
    startCluster(countsDowntime, 600_000);
    writeValue();
    cluster.getHosts().forEach(SimulatedHost::crash);
    cluster.runFor(Duration.ofSeconds(30));
    setClockSkews(SingleKeyScenario.HOUR_MS);
    cluster.getHosts().forEach(SimulatedHost::start);

    cluster.runFor(Duration.ofSeconds(TTL_SECONDS - 31));
    assertThat(readValues()).containsExactly("a");
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(readValues()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartOfAllProcessesUnderSlowClocksCountsTheOutage(boolean countsDowntime) {
    startCluster(countsDowntime, 600_000);
    writeValue();
    cluster.runFor(Duration.ofSeconds(MAX_AGE_ERROR_SECONDS));
    cluster.getHosts().forEach(SimulatedHost::crash);
    cluster.runFor(Duration.ofSeconds(TTL_SECONDS));
    setClockSkews(-SingleKeyScenario.HOUR_MS);

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      cluster.getHosts().forEach(SimulatedHost::start);
      cluster.runFor(Duration.ofSeconds(2));
      assertThat(readValues()).isEmpty();
      cluster.getHosts().forEach(SimulatedHost::crash);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backwardStepOfAllWallClocksRevivesNoValueWhoseAgeIsMeasured(boolean cutsPower) {
    checkBackwardStep(TTL_SECONDS + MAX_AGE_ERROR_SECONDS, cutsPower);
  }

  @Test
  void backwardStepOfAllWallClocksRevivesNoValueThatHasJustExpired() {
    checkBackwardStep(TTL_SECONDS, /* cutsPower= */ false);
    checkBackwardStep(TTL_SECONDS, /* cutsPower= */ true);
  }

  @Test
  void backwardStepProlongsNoValueWhileAMemberIsDown() {
    startCluster(true, 600_000);
    cluster.getFallbacks(KEY).get(0).cutPower();
    writeValue(cluster.getReplicas(KEY).get(0)).getResult();
    cluster.getReplicas(KEY).forEach(SimulatedHost::cutPower);
    cluster.runFor(Duration.ofSeconds(30));
    setClockSkews(-SingleKeyScenario.HOUR_MS);
    cluster.getReplicas(KEY).forEach(SimulatedHost::start);

    cluster.runFor(Duration.ofSeconds(TTL_SECONDS - 32));
    assertThat(cluster.readValues(cluster.getReplicas(KEY).get(0), KEY)).containsExactly("a");
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(cluster.readValues(cluster.getReplicas(KEY).get(0), KEY)).isEmpty();
  }

  private void checkBackwardStep(int ageSeconds, boolean cutsPower) {
    startCluster(true, 600_000);
    writeValue();
    cluster.runFor(Duration.ofSeconds(ageSeconds));
    assertThat(readValues()).isEmpty();

    if (cutsPower) {
      cluster.getHosts().forEach(SimulatedHost::cutPower);
    }
    setClockSkews(-SingleKeyScenario.HOUR_MS);
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofMillis(6_500));

    assertThat(readValues()).isEmpty();
  }

  @Test
  void restartOfAllProcessesUnderSlowClocksRevivesNoValueWithoutAMeasuredAge() {
    startCluster(true, 600_000);
    writeValue();
    cluster.getHosts().forEach(SimulatedHost::crash);
    cluster.runFor(Duration.ofSeconds(TTL_SECONDS));
    setClockSkews(-SingleKeyScenario.HOUR_MS);
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(readValues()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartUnderFastClocksHidesNoValueWhileAMemberIsDown(boolean rebootsOneHost) {
    startCluster(true, 600_000);
    List<SimulatedHost> replicas = cluster.getReplicas(KEY);
    SimulatedHost coordinator = replicas.get(0);
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    replicas.forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(30));
    writeValue(coordinator).getResult();

    if (rebootsOneHost) {
      coordinator.cutPower();
    } else {
      replicas.forEach(SimulatedHost::crash);
    }
    setClockSkews(SingleKeyScenario.HOUR_MS);
    cluster.runFor(Duration.ofSeconds(5));
    replicas.forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.readValues(coordinator, KEY)).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void siblingLimitCountsWhatReadsShowAfterAnOutage(boolean countsDowntime) {
    startCluster(countsDowntime, 600_000);
    for (int i = 0; i < Limits.MAX_SIBLING_COUNT; i++) {
      writeValue();
    }
    cluster.waitUntilConverged();
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    cluster.runFor(Duration.ofSeconds(TTL_SECONDS));
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(writeValue(cluster.getHost(0)).isSuccess()).isEqualTo(countsDowntime);
    assertThat(readValues()).hasSize(countsDowntime ? 1 : Limits.MAX_SIBLING_COUNT);
  }

  /** A limit (VE-29): this equals an outage of all hosts, which the setting does not count. */
  @Test
  void staleReadOfTwoRebootedNodesHidesNoValueWithoutCountingDowntime() {
    startCluster(false, 600_000);

    List<SimulatedHost> pair =
        List.of(cluster.getReplicas(KEY).get(0), cluster.getFallbacks(KEY).get(0));
    writeValue();
    cluster.runFor(Duration.ofSeconds(1));
    pair.forEach(SimulatedHost::cutPower);
    cluster.runFor(Duration.ofSeconds(TTL_SECONDS));
    cluster.getHosts().stream().filter(host -> !pair.contains(host)).forEach(cluster::isolateHost);
    pair.forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(20));

    ReadResult read =
        cluster.waitForResponse(cluster.submitRead(pair.get(0), KEY, true)).getResult();

    assertThat(read.siblings()).hasSize(1);

    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.readValues(pair.get(0), KEY)).isEmpty();
  }

  @Test
  void outageShortensNoTtlOfTheTwoHostsThatStartFirstWithSlowClocks() {
    startCluster(true, 600_000);
    List<SimulatedHost> pair = cluster.getFallbacks(KEY);
    pair.forEach(SimulatedHost::cutPower);
    cluster.runFor(Duration.ofSeconds(10));
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    cluster.runFor(Duration.ofSeconds(TTL_SECONDS));
    pair.forEach(host -> host.setClockSkewMs(-SingleKeyScenario.HOUR_MS));
    pair.forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(3));
    writeValue(pair.get(0)).getResult();
    cluster.runFor(Duration.ofSeconds(15));
    cluster.getHosts().forEach(SimulatedHost::start);
    setClockSkews(0);
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(readValues()).containsExactly("a");
  }

  /** A limit (VE-38): see the next test. */
  @Test
  void outageHidesNoValueIfTheTwoHostsThatStartFirstHaveSlowClocks() {
    writeValueAndCutPower(true);
    cluster.runFor(Duration.ofSeconds(TTL_SECONDS));
    cluster.getFallbacks(KEY).forEach(host -> host.setClockSkewMs(-SingleKeyScenario.HOUR_MS));
    cluster.getFallbacks(KEY).forEach(SimulatedHost::start);
    for (SimulatedHost host : cluster.getReplicas(KEY)) {
      cluster.runFor(Duration.ofSeconds(2));
      host.start();
    }
    setClockSkews(0);
    cluster.runFor(Duration.ofSeconds(10));

    assertValueExpiresWithinItsTtl();
  }

  /** Every node reads the same clocks as in the test above, but there was no downtime. */
  @Test
  void fastClocksOfTheHostsThatStartLaterHideNoValue() {
    writeValueAndCutPower(true);
    setClockSkews(TTL_SECONDS * 1_000);
    for (SimulatedHost host : cluster.getFallbacks(KEY)) {
      host.setClockSkewMs(TTL_SECONDS * 1_000 - SingleKeyScenario.HOUR_MS);
      host.start();
    }
    for (SimulatedHost host : cluster.getReplicas(KEY)) {
      cluster.runFor(Duration.ofSeconds(2));
      host.start();
    }
    setClockSkews(TTL_SECONDS * 1_000);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(readValues()).containsExactly("a");
  }

  /** A limit (VE-43): see the next test. */
  @Test
  void backwardStepShowsAValueThatOnlyAnOutageHadHidden() {
    assertThat(readAfterRebootAndBackwardStep(0, TTL_SECONDS)).containsExactly("a");
  }

  @Test
  void correctionOfClocksThatWereAlwaysFastShowsTheLiveValue() {
    long initialSkewMs = SingleKeyScenario.HOUR_MS - TTL_SECONDS * 1_000;

    assertThat(readAfterRebootAndBackwardStep(initialSkewMs, 0)).containsExactly("a");
  }

  /** With any arguments, the wall clocks gain the TTL in the reboot, and then lose an hour. */
  private List<String> readAfterRebootAndBackwardStep(long initialSkewMs, int outageSeconds) {
    cluster = SimulatedCluster.builder().nodeCount(5).buildUninitialized();
    setClockSkews(initialSkewMs);
    cluster.callNode(cluster.getHost(0), node -> node.getOperations().initCluster(5, 1, false));
    cluster.runFor(Duration.ofSeconds(10));
    writeValue();
    cluster.runFor(Duration.ofSeconds(1));
    List<SimulatedHost> pair = cluster.getReplicas(KEY).subList(0, 2);
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    cluster.runFor(Duration.ofSeconds(outageSeconds));
    long rebootSkewMs = initialSkewMs + (TTL_SECONDS - outageSeconds) * 1_000L;
    setClockSkews(rebootSkewMs);
    pair.forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(15));
    setClockSkews(rebootSkewMs - SingleKeyScenario.HOUR_MS);
    cluster.runFor(Duration.ofSeconds(8));
    return SimulatedCluster.decodeValues(
        cluster.waitForResponse(cluster.submitRead(pair.get(0), KEY, true)).getResult().siblings());
  }

  @Test
  void outageCountsIfOneHostWasSuspended() {
    suspendOneHostDuringAnOutage(SimulatedLoop::suspendKernel);

    assertThat(readValues()).isEmpty();
  }

  /** A limit (VE-39): this equals a quick reboot while all wall clocks step forward. */
  @Test
  void outageHidesNoValueIfAHypervisorPausedOneHost() {
    suspendOneHostDuringAnOutage(SimulatedLoop::suspend);

    assertValueExpiresWithinItsTtl();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void kernelSuspensionOfAllHostsHidesAValueButFreesNone(boolean restartsProcesses) {
    startCluster(true, 5_000);
    writeValue();
    cluster.waitUntilConverged();
    cluster.getHosts().forEach(host -> host.getLoop().suspendKernel());
    cluster.runFor(Duration.ofSeconds(TTL_SECONDS));
    cluster.getHosts().forEach(host -> host.getLoop().resume());
    if (restartsProcesses) {
      cluster.getHosts().forEach(SimulatedHost::crash);
      cluster.getHosts().forEach(SimulatedHost::start);
    }
    cluster.runFor(Duration.ofSeconds(40));

    assertThat(readValues()).isEmpty();
    assertThat(cluster.getReplicas(KEY))
        .allMatch(host -> cluster.getDurableValues(host, KEY).size() == 1);
  }

  @Test
  void valueIsFreedWhileTwoMembersAreDown() {
    startCluster(true, 5_000);
    cluster.getFallbacks(KEY).forEach(SimulatedHost::cutPower);
    writeValue(cluster.getReplicas(KEY).get(0)).getResult();
    cluster.runFor(Duration.ofSeconds(TTL_SECONDS + 30));

    assertThat(cluster.getReplicas(KEY))
        .allMatch(host -> cluster.getDurableValues(host, KEY).isEmpty());
  }

  private void suspendOneHostDuringAnOutage(Consumer<SimulatedLoop> suspender) {
    startCluster(true, 600_000);
    writeValue();
    SimulatedHost suspended = cluster.getHost(4);
    suspender.accept(suspended.getLoop());
    cluster.getHosts().subList(0, 4).forEach(SimulatedHost::cutPower);
    cluster.runFor(Duration.ofSeconds(TTL_SECONDS));
    suspended.getLoop().resume();
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(10));
  }

  private void assertValueExpiresWithinItsTtl() {
    assertThat(readValues()).containsExactly("a");
    cluster.runFor(Duration.ofSeconds(TTL_SECONDS - 5));
    assertThat(readValues()).isEmpty();
  }

  @Test
  void writeIsUnconfirmedUntilEveryMemberHasAnswered() {
    cluster = SimulatedCluster.builder().nodeCount(5).buildUninitialized();
    cluster.callNode(cluster.getHost(0), node -> node.getOperations().initCluster(5, 4, false));
    cluster.runFor(Duration.ofSeconds(5));
    cluster.getHosts().forEach(SimulatedHost::cutPower);

    List<SimulatedHost> pair = cluster.getReplicas(KEY).subList(0, 2);
    pair.forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(3));

    writeValue(pair.get(0)).getResult();

    assertThat(
            pair.get(0)
                .getStore()
                .getState(cluster.getPlacement(KEY).partitionIndex(), Key.of(KEY))
                .versions())
        .singleElement()
        .matches(version -> version.isUnconfirmed() && version.getTtlMs() == TTL_SECONDS * 1_000);
  }

  @Test
  void outageCountsIfTheHostsThatStoppedFirstStartFirst() {
    startCluster(true, 600_000);
    cluster.getFallbacks(KEY).forEach(SimulatedHost::cutPower);
    cluster.runFor(Duration.ofSeconds(20));
    writeValue(cluster.getReplicas(KEY).get(0)).getResult();
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    cluster.runFor(Duration.ofSeconds(TTL_SECONDS));
    cluster.getFallbacks(KEY).forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(25));
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(readValues()).isEmpty();
  }

  @Test
  void outageShortensNoTtlOfALaterWriteUnderSlowClocks() {
    writeValueUnderSlowClocksAfterAnOutage();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(readValues()).containsExactly("a");
  }

  @Test
  void secondOutageShortensNoTtlOfAWriteUnderSlowClocks() {
    writeValueUnderSlowClocksAfterAnOutage();
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(readValues()).containsExactly("a");
  }

  /** A limit (VE-11): the offsets equal those of a write under slow clocks after an outage. */
  @Test
  void secondOutageHidesNoValueIfFastClocksMeasuredTheFirst() {
    startCluster(true, 600_000);
    setClockSkews(SingleKeyScenario.HOUR_MS);
    rebootHosts(cluster.getHosts(), 0);
    setClockSkews(0);
    cluster.runFor(Duration.ofSeconds(3));
    writeValue();
    rebootHosts(cluster.getHosts(), TTL_SECONDS);

    assertValueExpiresWithinItsTtl();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondOutageHidesNoWriteUnderSlowClocksWhileAMemberIsDown(boolean isSuspension) {
    startCluster(true, 600_000);
    List<SimulatedHost> replicas = cluster.getReplicas(KEY);
    cluster.getFallbacks(KEY).forEach(SimulatedHost::cutPower);
    rebootHosts(replicas, TTL_SECONDS);
    setClockSkews(-SingleKeyScenario.HOUR_MS);
    cluster.runFor(Duration.ofSeconds(3));
    writeValue(replicas.get(0)).getResult();
    setClockSkews(0);
    if (isSuspension) {
      replicas.forEach(host -> host.getLoop().suspendKernel());
      cluster.runFor(Duration.ofSeconds(5));
      replicas.forEach(host -> host.getLoop().resume());
      cluster.runFor(Duration.ofSeconds(5));
    } else {
      rebootHosts(replicas, 0);
    }
    assertThat(cluster.readValues(replicas.get(0), KEY)).containsExactly("a");
    cluster.getFallbacks(KEY).forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(TTL_SECONDS - 11));

    for (SimulatedHost host : cluster.getHosts()) {
      assertThat(cluster.readValues(host, KEY)).as("on %s", host).containsExactly("a");
    }
    assertThat(replicas).allMatch(host -> cluster.getDurableValues(host, KEY).size() == 1);
    cluster.runFor(Duration.ofSeconds(15));
    assertThat(cluster.readValues(replicas.get(0), KEY)).isEmpty();
  }

  private void rebootHosts(List<SimulatedHost> hosts, int outageSeconds) {
    hosts.forEach(SimulatedHost::cutPower);
    cluster.runFor(Duration.ofSeconds(outageSeconds));
    hosts.forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(10));
  }

  private void writeValueUnderSlowClocksAfterAnOutage() {
    startCluster(true, 600_000);
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    cluster.runFor(Duration.ofSeconds(TTL_SECONDS));
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(3));
    setClockSkews(-SingleKeyScenario.HOUR_MS);
    cluster.runFor(Duration.ofSeconds(3));
    writeValue();
    setClockSkews(0);
  }

  @Test
  void retryAfterPowerLossOfAllHostsGetsItsWholeTtl() {
    // One of these delays puts the write long after the last save of the stamp clocks.
    for (int delaySeconds = 1; delaySeconds < 12; delaySeconds += 2) {
      startCluster(true, 600_000);
      cluster.runFor(Duration.ofSeconds(delaySeconds));
      var request = new WriteRequest(Key.of(KEY), new byte[1], new byte[1], 1, null, 2);
      cluster.waitForResponse(cluster.submitWrite(cluster.getHost(0), request)).getResult();
      cluster.getHosts().forEach(SimulatedHost::cutPower);
      cluster.runFor(Duration.ofSeconds(30));
      cluster.getHosts().forEach(SimulatedHost::start);
      cluster.runFor(Duration.ofSeconds(4));

      cluster.waitForResponse(cluster.submitWrite(cluster.getHost(0), request)).getResult();

      // The value expires again before the replicas count for quorum reads.
      cluster.runFor(Duration.ofMillis(1_900));
      for (SimulatedHost host : cluster.getReplicas(KEY)) {
        assertThat(
                ConvergenceChecker.getLiveVersions(host, host.getStore().getState(0, Key.of(KEY))))
            .as("delaySeconds=%d", delaySeconds)
            .hasSize(1);
      }
      cluster.runFor(Duration.ofSeconds(1));
      cluster.waitUntilConverged();

      assertThat(readValues()).as("delaySeconds=%d", delaySeconds).isEmpty();
    }
  }

  @Test
  void powerLossOfAllHostsRevivesNoExpiredValueWithoutCountingDowntime() {
    startCluster(false, 600_000);
    cluster.runFor(Duration.ofSeconds(30));
    // Some of these TTLs end long after the last save of the stamp clocks.
    for (int ttlSeconds = 12; ttlSeconds < 22; ttlSeconds++) {
      var request = new WriteRequest(Key.of(KEY), new byte[1], null, 0, null, ttlSeconds);
      cluster.waitForResponse(cluster.submitWrite(cluster.getHost(0), request)).getResult();
      cluster.runFor(Duration.ofSeconds(ttlSeconds));
      cluster.getHosts().forEach(SimulatedHost::cutPower);
      cluster.getHosts().forEach(SimulatedHost::start);
      cluster.runFor(Duration.ofMillis(6_500));

      assertThat(readValues()).isEmpty();
    }
  }

  /** A limit (VE-20): this equals a short outage under correct clocks. */
  @Test
  void rebootOfAllHostsUnderSlowClocksHidesNoValue() {
    writeValueAndCutPower(true);
    cluster.runFor(Duration.ofSeconds(TTL_SECONDS));
    setClockSkews(-TTL_SECONDS * 1_000L);
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(10));

    assertValueExpiresWithinItsTtl();
  }

  /** A limit (VE-20): this equals a power loss just after the last save. */
  @Test
  void unsavedUptimeHidesNoValueWithoutCountingDowntime() {
    startCluster(false, 600_000);
    writeValue();
    cluster.getHosts().forEach(host -> host.getDisk().setStalledBlobPrefix("stamp-clock"));
    cluster.runFor(Duration.ofSeconds(TTL_SECONDS));
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    cluster.getHosts().forEach(host -> host.getDisk().setStalledBlobPrefix(null));
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(10));

    assertValueExpiresWithinItsTtl();
  }

  private void writeValueAndCutPower(boolean countsDowntime) {
    startCluster(countsDowntime, 5_000);
    writeValue();
    cluster.getHosts().forEach(SimulatedHost::cutPower);
  }

  private void startCluster(boolean countsDowntime, long graceMs) {
    cluster =
        SimulatedCluster.builder()
            .nodeCount(5)
            .partitionCount(1)
            .setting("tombstone.grace_ms", Long.toString(graceMs))
            .setting("ttl.count_downtime", String.valueOf(countsDowntime))
            .build();
    cluster.runFor(Duration.ofSeconds(2));
  }

  private void writeValue() {
    writeValue(cluster.getHost(0)).getResult();
  }

  private Response<WriteOutcome> writeValue(SimulatedHost coordinator) {
    var request = new WriteRequest(Key.of(KEY), "a".getBytes(UTF_8), null, 0, null, TTL_SECONDS);
    return cluster.waitForResponse(cluster.submitWrite(coordinator, request));
  }

  private void setClockSkews(long skewMs) {
    cluster.getHosts().forEach(host -> host.setClockSkewMs(skewMs));
  }

  private List<String> readValues() {
    return cluster.readValues(cluster.getHost(0), KEY);
  }
}
