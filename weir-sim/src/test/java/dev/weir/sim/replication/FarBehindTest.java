package dev.weir.sim.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.cluster.health.PeerState;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node returns with a backlog, and its pages arrive late. */
class FarBehindTest {
  private final RepairFixture fixture =
      new RepairFixture(
          RepairFixture.configureThreeNodes().setting("cool_down.far_behind_keys", "2000"));
  private final SimulatedCluster cluster = fixture.cluster;
  private final SimulatedHost returning = fixture.third;

  @Test
  void getsClientWritesWhileItPullsItsBacklog() {
    restartWithBacklog(3_000);
    assertThat(returning.getNode().getRepair().isFarBehind()).isTrue();

    assertThat(cluster.writeValue(fixture.first, "key", "value")).isEqualTo(WriteOutcome.OK);
    fixture.runSeconds(0.1);

    assertThat(returning.getNode().getReplica().getStatus().writeCount()).isOne();
    assertThat(fixture.getValues(returning, "key")).containsExactly("value");
    cluster.getNetwork().heal();
    fixture.waitUntil(
        () -> RepairFixture.getStatus(returning).keysRepaired() >= 3_000, Duration.ofSeconds(10));
  }

  @Test
  void isReportedAsSlowWhileItsDiskIs() {
    restartWithBacklog(3_000);

    returning.getDisk().setSyncLatency(Duration.ofMillis(50));
    for (int index = 0; index < 8; index++) {
      cluster.submitWrite(returning, "key" + index, "value");
      fixture.runSeconds(0.1);
    }

    assertThat(returning.getNode().getRepair().isFarBehind()).isTrue();
    assertThat(returning.getNode().getAdmin().getNodeReport().diskSlow()).isTrue();
  }

  @Test
  void isNotReportedAsSlow() {
    restartWithBacklog(3_000);

    assertThat(returning.getNode().getAdmin().getNodeReport().diskSlow()).isFalse();
    assertThat(fixture.first.getNode().getAdmin().getNodeReport().cooledPeers()).isEmpty();
  }

  @Test
  void getsClientWritesWithSmallBacklog() {
    restartWithBacklog(1_900);

    assertThat(getState(fixture.first)).isEqualTo(PeerState.HEALTHY);
  }

  @Test
  void getsClientWritesWhenQuorumNeedsIt() {
    restartWithBacklog(3_000);

    fixture.second.getDisk().setSyncLatency(Duration.ofMillis(100));
    fixture.runSeconds(3);

    assertThat(returning.getNode().getRepair().isFarBehind()).isTrue();
    assertThat(getState(fixture.first)).isEqualTo(PeerState.HEALTHY);
  }

  @Test
  void getsClientWritesWhileItsPullsFail() {
    restartWithBacklog(3_000);

    cluster
        .getNetwork()
        .setFrameFilter((sender, receiver, id) -> id != RepairFixture.FETCH_MESSAGE_ID);

    fixture.waitUntil(() -> getState(fixture.first) == PeerState.HEALTHY, Duration.ofSeconds(20));
    assertThat(RepairFixture.getStatus(returning).keysRepaired()).isLessThan(1_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void peersPullAWriteThatOnlyItHolds(boolean isRefilling) {
    var lagging =
        new RepairFixture(
            RepairFixture.configureThreeNodes()
                .setting("tombstone.grace_ms", Long.toString(RepairFixture.GRACE_MS)));
    lagging.storeKeys("old", 100, lagging.first, lagging.second, lagging.third);
    lagging.waitUntilWatermarkPasses("key", lagging.getNowMs());
    lagging
        .cluster
        .getNetwork()
        .delayFrames(lagging.third.getId(), RepairFixture.FETCH_MESSAGE_ID, 9_000);
    lagging.third.crash();
    if (isRefilling) {
      lagging.third.replaceDisk(new DiskImage());
    }
    KeyState write = RepairFixture.createWrite("writer", 1, lagging.getNowMs());
    for (int index = 0; index < 30_000; index++) {
      lagging.storeState("{key}" + index, write, lagging.first, lagging.second);
    }
    lagging.third.start();
    lagging.runSeconds(5);

    lagging.storeState("key", write, lagging.third);
    lagging.runSeconds(45);

    assertThat(RepairFixture.getStatus(lagging.third).keysRepaired()).isLessThan(30_000);
    assertThat(lagging.getValues(lagging.first, "key")).containsExactly("writer:1");
    assertThat(lagging.getValues(lagging.second, "key")).containsExactly("writer:1");
  }

  private void restartWithBacklog(int keyCount) {
    returning.crash();
    fixture.runSeconds(keyCount / 100.0);
    fixture.storeKeys("missed", keyCount, fixture.first, fixture.second);
    cluster.getNetwork().delayFrames(returning.getId(), RepairFixture.FETCH_MESSAGE_ID, 8_000);
    returning.start();
    fixture.runSeconds(4);
  }

  private PeerState getState(SimulatedHost observer) {
    return observer.getNode().getHealth().getState(returning.getId());
  }
}
