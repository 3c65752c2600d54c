package dev.weir.sim.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.health.PeerState;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A node returns with a backlog, and its pages arrive late. */
class FarBehindTest {
  private final RepairFixture fixture =
      new RepairFixture(
          RepairFixture.configureThreeNodes().setting("cool_down.far_behind_keys", "2000"));
  private final SimulatedCluster cluster = fixture.cluster;
  private final SimulatedHost returning = fixture.third;

  @Test
  void getsNoClientWritesUntilItHasPulledItsBacklog() {
    restartWithBacklog(3_000);

    assertThat(getState(fixture.first)).isEqualTo(PeerState.COOLING);
    assertThat(getState(returning)).isEqualTo(PeerState.COOLING);
    assertThat(cluster.writeValue(fixture.first, "key", "value")).isEqualTo(WriteOutcome.OK);
    assertThat(returning.getNode().getReplica().getStatus().writeCount()).isZero();

    cluster.getNetwork().heal();
    fixture.waitUntil(() -> getState(fixture.first) == PeerState.HEALTHY, Duration.ofSeconds(10));
    fixture.waitUntil(() -> !fixture.getValues(returning, "key").isEmpty(), Duration.ofSeconds(10));
    assertThat(RepairFixture.getStatus(returning).keysRepaired()).isGreaterThanOrEqualTo(3_001);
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
        .setFrameFilter((sender, receiver, id) -> id != RepairFixture.SCAN_MESSAGE_ID);

    fixture.waitUntil(() -> getState(fixture.first) == PeerState.HEALTHY, Duration.ofSeconds(20));
    assertThat(RepairFixture.getStatus(returning).keysRepaired()).isLessThan(1_000);
  }

  private void restartWithBacklog(int keyCount) {
    returning.crash();
    fixture.runSeconds(keyCount / 100.0);
    fixture.storeKeys("missed", keyCount, fixture.first, fixture.second);
    cluster.getNetwork().delayFrames(returning.getId(), RepairFixture.SCAN_MESSAGE_ID, 5_000);
    returning.start();
    fixture.runSeconds(4);
  }

  private PeerState getState(SimulatedHost observer) {
    return observer.getNode().getHealth().getState(returning.getId());
  }
}
