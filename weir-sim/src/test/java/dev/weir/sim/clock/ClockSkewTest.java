package dev.weir.sim.clock;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockSkewTest {
  private static final String KEY = "vehicle";
  private static final long HOUR_MS = 3_600_000;

  @Test
  void keepsExpiringValueWrittenRightAfterStartWithSlowClock() {
    SimulatedCluster cluster = SimulatedCluster.builder().build();
    restartWithSkew(cluster.getHost(0), -HOUR_MS);
    assertThat(writeExpiringValue(cluster, cluster.getHost(0)).isSuccess()).isTrue();
    assertThat(cluster.readValues(cluster.getHost(1), KEY)).containsExactly("a");
  }

  @Test
  void replicaWithFastClockFreesNoLiveValue() {
    SimulatedCluster cluster = SimulatedCluster.builder().build();
    SimulatedHost skewed = cluster.getReplicas(KEY).get(0);
    writeExpiringValue(cluster, skewed);
    cluster.waitUntilConverged();
    skewed.setClockSkewMs(HOUR_MS);
    cluster.runFor(Duration.ofSeconds(10));
    restartWithSkew(skewed, HOUR_MS);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getDurableValues(skewed, KEY)).containsExactly("a");
    assertThat(cluster.readValues(skewed, KEY)).containsExactly("a");
  }

  @Test
  void restartedReplicaFreesExpiredValueWithOneRunningPeer() {
    SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).build();
    SimulatedHost restarted = cluster.getHost(0);
    writeExpiringValue(cluster, restarted).getResult();
    cluster.waitUntilConverged();
    cluster.getHost(2).crash();
    restartWithSkew(restarted, 0);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getDurableValues(restarted, KEY)).containsExactly("a");
    cluster.runFor(Duration.ofSeconds(70));

    assertThat(cluster.getDurableValues(cluster.getHost(1), KEY)).as("running peer").isEmpty();
    assertThat(cluster.getDurableValues(restarted, KEY)).as("restarted replica").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {-5_000, 5_000, HOUR_MS})
  void replicaWithWrongClockFreesExpiredValueByItsPeersTime(long skewMs) {
    SimulatedCluster cluster =
        SimulatedCluster.builder().nodeCount(3).setting("tombstone.grace_ms", "3600000").build();
    SimulatedHost skewed = cluster.getHost(0);
    writeExpiringValue(cluster, cluster.getHost(1)).getResult();
    cluster.waitUntilConverged();
    skewed.setClockSkewMs(skewMs);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getDurableValues(skewed, KEY)).containsExactly("a");
    cluster.runFor(Duration.ofSeconds(70));

    assertThat(cluster.getDurableValues(skewed, KEY)).isEmpty();
  }

  @Test
  void correctsClockOfNodeWithoutPartitions() {
    SimulatedCluster cluster = SimulatedCluster.builder().partitionCount(1).build();
    SimulatedHost fallback = cluster.getFallbacks(KEY).get(0);
    writeExpiringValue(cluster, fallback);
    fallback.setClockSkewMs(HOUR_MS);
    assertThat(cluster.readValues(fallback, KEY)).containsExactly("a");
  }

  @Test
  void acceptsWriteButRefusesTimeDependentReadWhenOnlyPeerDisagrees() {
    SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).build();
    SimulatedHost skewed = cluster.getHost(0);
    writeExpiringValue(cluster, skewed);
    cluster.getNetwork().setFrameFilter((from, to, id) -> id != 19 || !to.name().equals("n2"));
    restartWithSkew(skewed, HOUR_MS);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(cluster.waitForResponse(cluster.submitRead(skewed, KEY, false)).getErrorCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(
            cluster.waitForResponse(cluster.submitRead(skewed, KEY, true)).getResult().siblings())
        .hasSize(1);

    restartWithSkew(skewed, -HOUR_MS);
    assertThat(writeExpiringValue(cluster, skewed).isSuccess()).isTrue();
    assertThat(cluster.readValues(cluster.getHost(1), KEY)).containsExactly("a", "a");
  }

  @Test
  void acceptsOnlyOwnStampsFromBeforeForwardStepUntilPeerAnswers() {
    SimulatedCluster cluster = SimulatedCluster.builder().build();
    SimulatedHost host = cluster.getHost(0);
    ClusterMonotonicClock stamps = host.getNode().getContext().stamps();
    long earlierStampMs = stamps.getMillis();
    cluster.runFor(Duration.ofMillis(5));

    host.setClockSkewMs(HOUR_MS);
    long laterStampMs = stamps.getState().stampMs();

    assertThat(stamps.tryAcceptOwnStamp(earlierStampMs)).isTrue();
    assertThat(stamps.tryAcceptOwnStamp(laterStampMs)).isFalse();
  }

  @Test
  void ignoresPeerTimesThatWaitedDuringPause() {
    SimulatedCluster cluster = SimulatedCluster.builder().build();
    SimulatedHost paused = cluster.getHost(0);
    long requestCount = cluster.getNetwork().getFrameCount(19);
    cluster.runUntil(
        () -> cluster.getNetwork().getFrameCount(19) >= requestCount + 20, Duration.ofSeconds(5));
    paused.getLoop().pause();
    cluster.runFor(Duration.ofSeconds(30));
    paused.getLoop().resume();
    cluster.runFor(Duration.ZERO);
    assertThat(paused.getNode().getContext().clock().isSkewed()).isFalse();
  }

  @Test
  void samplesOfUnreachablePeersDoNotOverruleCorrectedClocks() {
    SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(6).build();
    cluster.getHosts().forEach(host -> host.setClockSkewMs(HOUR_MS));
    cluster.runFor(Duration.ofSeconds(5));
    cluster.getHosts().subList(2, 6).forEach(cluster::isolateHost);
    cluster.getHosts().forEach(host -> host.setClockSkewMs(0));
    cluster.runFor(Duration.ofSeconds(4));

    assertThat(cluster.getHost(0).getNode().getContext().clock().getExpiryCutoffMillis())
        .isEqualTo(cluster.getSimulator().getWallClockMillis());
  }

  @Test
  void valueWrittenUnderFastClocksEndsAtItsBoundOnEveryReplica() {
    SimulatedCluster cluster = startClusterWithFastClocks();
    SimulatedHost uncollected = cluster.getReplicas(KEY).get(0);
    uncollected.getStore().pauseCollection();
    writeExpiringValue(cluster, uncollected).getResult();
    cluster.getHosts().forEach(host -> host.setClockSkewMs(0));

    cluster.runFor(Duration.ofSeconds(90));

    assertThat(cluster.getDurableValues(uncollected, KEY)).containsExactly("a");
    assertThat(cluster.getDurableValues(cluster.getReplicas(KEY).get(1), KEY)).isEmpty();
    assertThat(cluster.readValues(uncollected, KEY)).isEmpty();
  }

  @Test
  void keepsTtlOfHintFromNodesThatWereDownDuringClockCorrection() {
    checkHintOfLaggingNodes(startClusterWithFastClocks(), 0);
  }

  @Test
  void forwardStepFreesNoValueWithLaggingStamp() {
    checkHintOfLaggingNodes(SimulatedCluster.builder().build(), HOUR_MS);
  }

  private static void checkHintOfLaggingNodes(SimulatedCluster cluster, long laterSkewMs) {
    cluster.runFor(Duration.ofSeconds(1));
    List<SimulatedHost> fallbacks = cluster.getFallbacks(KEY);
    fallbacks.forEach(SimulatedHost::crashAndResetMonotonicClock);
    cluster.getHosts().forEach(host -> host.setClockSkewMs(0));
    cluster.runFor(Duration.ofSeconds(90));
    cluster.getReplicas(KEY).forEach(cluster::isolateHost);
    fallbacks.forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(2));

    writeExpiringValue(cluster, fallbacks.get(0)).getResult();
    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(5));
    cluster.getHosts().forEach(host -> host.setClockSkewMs(laterSkewMs));
    cluster.runFor(Duration.ofSeconds(30));
    cluster.getHosts().forEach(host -> host.setClockSkewMs(0));
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.readValues(fallbacks.get(0), KEY)).containsExactly("a");
  }

  @Test
  void hidesExpiredValueAfterOutageThatFollowsFrequentRestarts() {
    SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).build();
    for (int i = 0; i < 15; i++) {
      cluster.runFor(Duration.ofSeconds(2));
      restartWithSkew(cluster.getHost(i % 3), 0);
    }
    writeExpiringValue(cluster, cluster.getHost(0)).getResult();
    cluster.getHosts().forEach(SimulatedHost::crashAndResetMonotonicClock);
    cluster.runFor(Duration.ofSeconds(70));
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.waitUntilConverged();

    assertThat(cluster.readValues(cluster.getHost(0), KEY)).isEmpty();
  }

  @Test
  void hidesExpiredValueBeforeAnyPeerHasSentItsStampClock() {
    SimulatedCluster cluster = SimulatedCluster.builder().partitionCount(1).build();
    SimulatedHost replica = cluster.getReplicas(KEY).get(0);
    SimulatedHost emptyPeer = cluster.getFallbacks(KEY).get(0);
    writeExpiringValue(cluster, replica).getResult();
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getHosts().forEach(SimulatedHost::crashAndResetMonotonicClock);
    emptyPeer.replaceDisk(new DiskImage());
    cluster.runFor(Duration.ofSeconds(70));
    cluster
        .getNetwork()
        .setFrameFilter((sender, receiver, id) -> id != 19 || sender.equals(replica.getId()));
    replica.start();
    emptyPeer.start();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(
            cluster.waitForResponse(cluster.submitRead(replica, KEY, true)).getResult().siblings())
        .isEmpty();
  }

  @Test
  void emptyCoordinatorHidesValueThatExpiredDuringOutage() {
    SimulatedCluster cluster = SimulatedCluster.builder().partitionCount(1).build();
    SimulatedHost coordinator = cluster.getFallbacks(KEY).get(0);
    writeExpiringValue(cluster, coordinator).getResult();
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getHosts().forEach(SimulatedHost::crashAndResetMonotonicClock);
    coordinator.replaceDisk(new DiskImage());
    cluster.runFor(Duration.ofSeconds(70));
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(cluster.readValues(coordinator, KEY)).isEmpty();
  }

  /** With a skew of minus the suspension, the peer's new sample equals its previous one. */
  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MS, -30_000})
  void samplesFromBeforeSuspensionShortenNoTtl(long peerSkewMs) {
    SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(4).build();
    SimulatedHost coordinator = cluster.getHost(0);
    cluster.runFor(Duration.ofSeconds(5));
    coordinator.getLoop().suspend();
    cluster.runFor(Duration.ofSeconds(30));
    cluster.getHosts().subList(2, 4).forEach(cluster::isolateHost);
    cluster.getHost(1).setClockSkewMs(peerSkewMs);
    coordinator.getLoop().resume();
    cluster.runFor(Duration.ofMillis(400));

    assertThat(coordinator.getNode().getContext().stamps().getWriteTime().wallMs())
        .isCloseTo(cluster.getSimulator().getWallClockMillis(), within(100L));
  }

  private static SimulatedCluster startClusterWithFastClocks() {
    SimulatedCluster cluster =
        SimulatedCluster.builder().setting("tombstone.grace_ms", "5000").build();
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getHosts().forEach(host -> host.setClockSkewMs(HOUR_MS));
    cluster.runFor(Duration.ofSeconds(10));
    return cluster;
  }

  private static void restartWithSkew(SimulatedHost host, long skewMs) {
    host.crashAndResetMonotonicClock();
    host.setClockSkewMs(skewMs);
    host.start();
  }

  private static Response<WriteOutcome> writeExpiringValue(
      SimulatedCluster cluster, SimulatedHost coordinator) {
    var request = new WriteRequest(Key.of(KEY), "a".getBytes(UTF_8), null, 0, null, 60);
    return cluster.waitForResponse(cluster.submitWrite(coordinator, request));
  }
}
