package dev.weir.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.admin.ClusterStatus;
import dev.weir.core.admin.HealthCode;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When {@code weir status} reports {@link HealthCode#METADATA_QUORUM_LOST}. */
class QuorumHealthTest {
  private ClusterDriver driver;
  private SimulatedCluster cluster;
  private SimulatedHost leader;
  private List<SimulatedHost> followers;

  @BeforeEach
  void startDefaultCluster() {
    startCluster(5);
  }

  private void startCluster(int nodeCount) {
    driver = new ClusterDriver(SimulatedCluster.builder().nodeCount(nodeCount));
    cluster = driver.cluster;
    cluster.runFor(Duration.ofSeconds(10));
    leader = driver.waitForLeader();
    followers = driver.getVoters().stream().filter(voter -> voter != leader).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void electionIsNotReported(boolean isPowerLoss) {
    if (isPowerLoss) {
      leader.cutPower();
    } else {
      leader.crash();
    }

    List<ClusterStatus> statuses = sampleStatuses(Duration.ofSeconds(10));

    assertThat(statuses.get(0).metadata().available()).isFalse();
    assertThat(statuses.get(statuses.size() - 1).metadata().available()).isTrue();
    assertThat(statuses.stream().filter(QuorumHealthTest::isQuorumLost).count()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6})
  void removalOfTheLeaderIsNotReported(int nodeCount) {
    startCluster(nodeCount);
    driver.runOperation(it -> it.removeNode(leader.getId(), false, false));

    List<ClusterStatus> statuses = sampleStatuses(Duration.ofSeconds(15));

    assertThat(statuses).anyMatch(status -> status.metadata().electing());
    assertThat(statuses.stream().filter(QuorumHealthTest::isQuorumLost).count()).isZero();
  }

  @Test
  void commandReachesLeaderThatIsElectedWhileItsRetryAwaitsTheOldOne() {
    int raftMessageId = 25;
    leader.cutPower();
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> id != raftMessageId);
    cluster.getSimulator().scheduleMillis(4_500, cluster.getNetwork()::heal);

    assertThat(driver.runOperation(it -> it.hangTransfers(null, 1)).changed()).isTrue();
  }

  @Test
  void lossOfMajorityIsReportedAtOnce() {
    List.of(leader, followers.get(1), followers.get(2)).forEach(SimulatedHost::crash);

    assertThat(sampleStatuses(Duration.ofSeconds(10))).allMatch(QuorumHealthTest::isQuorumLost);
  }

  @Test
  void majorityThatAnswersButCannotElectIsReported() {
    followers
        .subList(1, 3)
        .forEach(voter -> voter.getDisk().setCondition(SimulatedDisk.Condition.STALLED));
    leader.crash();
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(sampleStatuses(Duration.ofSeconds(30))).allMatch(QuorumHealthTest::isQuorumLost);
  }

  private List<ClusterStatus> sampleStatuses(Duration duration) {
    Duration interval = Duration.ofMillis(200);
    List<CompletableFuture<ClusterStatus>> calls = new ArrayList<>();
    for (int i = 0; i < duration.dividedBy(interval); i++) {
      calls.add(cluster.submitCall(followers.get(0), node -> node.getAdmin().getClusterStatus()));
      cluster.runFor(interval);
    }
    cluster.runUntil(
        () -> calls.stream().allMatch(CompletableFuture::isDone), Duration.ofSeconds(10));
    return calls.stream().map(CompletableFuture::join).toList();
  }

  private static boolean isQuorumLost(ClusterStatus status) {
    return status.health().stream()
        .anyMatch(check -> check.code() == HealthCode.METADATA_QUORUM_LOST);
  }
}
