package dev.weir.sim.membership;

import static dev.weir.core.cluster.membership.ClusterOperationException.Code.INVALID;
import static dev.weir.core.cluster.membership.ClusterOperationException.Code.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.admin.ClusterStatus;
import dev.weir.core.admin.HealthCode;
import dev.weir.core.cluster.membership.ChangeFlags;
import dev.weir.core.cluster.membership.OperationResult;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Member;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of several members at once, and the changes that are refused for their risks. */
class MembershipChangeTest {
  private static final ChangeFlags PLAIN = ChangeFlags.of(false, false, false);
  private static final ChangeFlags DRY_RUN = ChangeFlags.of(false, false, true);
  private static final ChangeFlags ACCEPT_RISK = new ChangeFlags(false, false, true, false);

  private ClusterDriver driver;
  private SimulatedCluster cluster;

  private void startCluster(SimulatedCluster.Builder builder) {
    driver = new ClusterDriver(builder.partitionCount(32));
    cluster = driver.cluster;
  }

  private static List<NodeId> createIds(int... indexes) {
    return IntStream.of(indexes).mapToObj(index -> new NodeId("n" + index)).toList();
  }

  private static void setSpace(SimulatedHost host, long usedMib, long capacityMib) {
    host.getDisk().setSpace(usedMib << 20, (capacityMib - usedMib) << 20);
  }

  private ClusterStatus getStatus() {
    return cluster.callNode(driver.getResponsiveHost(), node -> node.getAdmin().getClusterStatus());
  }

  private void waitForRebalance() {
    for (int count = 0; count < 120 && getStatus().rebalancing(); count++) {
      cluster.runFor(Duration.ofSeconds(1));
    }
    assertThat(getStatus().rebalancing()).isFalse();
  }

  private List<String> listMessages(HealthCode code) {
    return getStatus().health().stream()
        .filter(it -> it.code() == code)
        .map(ClusterStatus.HealthCheck::message)
        .toList();
  }

  @Test
  void removalIsRefusedIfTheRemainingDisksWouldFill() {
    startCluster(SimulatedCluster.builder().nodeCount(4));
    cluster.getHosts().forEach(host -> setSpace(host, 70_000, 100_000));

    for (ChangeFlags flags : List.of(DRY_RUN, PLAIN)) {
      assertThat(driver.expectFailure(REFUSED, it -> it.removeNodes(createIds(3), flags)))
          .contains("n0 would use about 93333 of its 100000 MiB", "--accept-risk");
    }
    assertThat(getStatus().rebalancing()).isFalse();

    cluster.getHosts().forEach(host -> setSpace(host, 55_000, 100_000));
    assertThat(driver.runOperation(it -> it.removeNodes(createIds(3), DRY_RUN)).message())
        .endsWith("24 replicas to move");

    cluster.getHosts().forEach(host -> setSpace(host, 70_000, 100_000));
    assertThat(driver.runOperation(it -> it.removeNodes(createIds(3), ACCEPT_RISK)).message())
        .startsWith("started to remove n3")
        .contains("Warning: the data does not fit");
  }

  @ParameterizedTest
  @CsvSource({
    "40000, 30000, false",
    "40000, 40000, true",
    "40000, 51000, true",
    "95000, 100000, true",
    "95000, 70000, false"
  })
  void newNodeNeedsSpaceForItsShare(long usedMib, long newCapacityMib, boolean isAccepted) {
    startCluster(SimulatedCluster.builder().nodeCount(3));
    cluster.getHosts().forEach(host -> setSpace(host, usedMib, 100_000));
    setSpace(cluster.addHost(), 400, newCapacityMib);

    if (isAccepted) {
      assertThat(driver.runOperation(it -> it.addNodes(createIds(3), DRY_RUN)).message())
          .doesNotContain("Warning");
    } else {
      assertThat(driver.expectFailure(REFUSED, it -> it.addNodes(createIds(3), PLAIN)))
          .contains("n3 would use");
      assertThat(
              driver.expectFailure(
                  REFUSED, it -> it.replaceNodes(createIds(2), createIds(3), PLAIN)))
          .contains("n3 would use");
    }
  }

  @Test
  void nearlyFullNodeIsReplacedByOneOfItsSize() {
    startCluster(SimulatedCluster.builder().nodeCount(3));
    cluster.getHosts().forEach(host -> setSpace(host, 90_000, 100_000));
    setSpace(cluster.addHost(), 400, 100_000);

    assertThat(
            driver.runOperation(it -> it.replaceNodes(createIds(2), createIds(3), PLAIN)).message())
        .doesNotContain("Warning");
  }

  @Test
  void growthOfOneZoneIsRefusedWhenItEndsZoneRedundancy() {
    startCluster(SimulatedCluster.builder().nodeCount(3).zoneCount(3));
    IntStream.range(0, 10).forEach(unused -> cluster.addHost());
    driver.runOperation(it -> it.addNodes(createIds(3, 6, 9), PLAIN));
    waitForRebalance();
    assertThat(listMessages(HealthCode.ZONE_REDUNDANCY_LOST)).isEmpty();

    assertThat(driver.expectFailure(REFUSED, it -> it.addNodes(createIds(12), PLAIN)))
        .contains("zone redundancy ends", "{z0=5, z1=1, z2=1}");
    assertThat(driver.runOperation(it -> it.addNodes(createIds(12, 4, 5), DRY_RUN)).message())
        .doesNotContain("Warning");

    driver.runOperation(it -> it.addNodes(createIds(12), ACCEPT_RISK));
    waitForRebalance();
    assertThat(listMessages(HealthCode.ZONE_REDUNDANCY_LOST))
        .singleElement()
        .asString()
        .contains("32 of 32 partitions");

    driver.runOperation(it -> it.addNodes(createIds(4, 5), PLAIN));
    waitForRebalance();
    assertThat(listMessages(HealthCode.ZONE_REDUNDANCY_LOST)).isEmpty();
  }

  @Test
  void severalNodesLeaveInOneUpdateOrNotAtAll() {
    startCluster(SimulatedCluster.builder().nodeCount(6));
    driver.writeKeys(50, "value");
    assertThat(driver.expectFailure(REFUSED, it -> it.removeNodes(createIds(2, 3, 4, 5), PLAIN)))
        .contains("fewer than 3");
    assertThat(driver.expectFailure(INVALID, it -> it.removeNodes(createIds(5, 9), PLAIN)))
        .contains("no node named n9");
    assertThat(getStatus().rebalancing()).isFalse();

    OperationResult result = driver.runOperation(it -> it.removeNodes(createIds(3, 4, 5), PLAIN));

    assertThat(result.moves())
        .extracting(OperationResult.Move::target)
        .containsOnly("n0", "n1", "n2");
    assertThat(getStatus().rebalancing()).isTrue();
    waitForRebalance();
    assertThat(cluster.getView().getMembers())
        .extracting(Member::id)
        .containsExactlyInAnyOrderElementsOf(createIds(0, 1, 2));
    driver.verifyKeys(50, "value");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void hostIsReplacedByOneWithAnyNumberOfNodes(int newNodeCount) {
    startCluster(SimulatedCluster.builder().nodeCount(6).nodesPerHost(2));
    driver.writeKeys(50, "value");
    List<NodeId> added =
        Stream.generate(cluster::addHost).limit(newNodeCount).map(SimulatedHost::getId).toList();

    assertThat(
            driver
                .runOperation(it -> it.replaceHosts(List.of("h2"), List.of("h3"), PLAIN))
                .changed())
        .isTrue();

    waitForRebalance();
    assertThat(cluster.getView().getMembers())
        .extracting(Member::id)
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(createIds(0, 1, 2, 3).stream(), added.stream()).toList());
    driver.verifyKeys(50, "value");
  }

  @Test
  void severalNodesAreReplacedInOneUpdate() {
    startCluster(SimulatedCluster.builder().nodeCount(3));
    driver.writeKeys(50, "value");
    cluster.addHost();
    cluster.addHost();
    driver.expectFailure(INVALID, it -> it.replaceNodes(createIds(1, 2), createIds(3), PLAIN));
    driver.expectFailure(INVALID, it -> it.replaceNodes(createIds(1, 2), createIds(3, 3), PLAIN));

    assertThat(
            driver
                .runOperation(it -> it.replaceNodes(createIds(1, 2), createIds(3, 4), PLAIN))
                .moves())
        .hasSize(64);

    assertThat(
            driver
                .runOperation(it -> it.replaceNodes(createIds(1, 2), createIds(3, 4), PLAIN))
                .changed())
        .isFalse();
    waitForRebalance();
    driver.verifyKeys(50, "value");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void busyNodeIsNeitherRefusedNorBanned(boolean isReplaced) {
    startCluster(SimulatedCluster.builder().nodeCount(4));
    cluster.addHost();
    SimulatedHost busy = cluster.getHost(driver.waitForLeader() == cluster.getHost(3) ? 2 : 3);
    List<NodeId> nodes = List.of(busy.getId());
    busy.getLoop().pause();

    var result =
        cluster.submitCall(
            cluster.getHost(0),
            node ->
                isReplaced
                    ? node.getOperations().replaceNodes(nodes, createIds(4), PLAIN)
                    : node.getOperations().removeNodes(nodes, PLAIN));
    cluster.runFor(Duration.ofSeconds(3));
    busy.getLoop().resume();
    cluster.runUntil(result::isDone, ClusterDriver.TIMEOUT);

    assertThat(result.join().message()).startsWith("started").doesNotContain("force");
    assertThat(cluster.getView().getMemberList().isLeaving(busy.getId())).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"3, `weir node replace n2 --with NEW_NAME`", "4, `weir node remove n2 --force`"})
  void statusRecommendsACommandThatIsAccepted(int nodeCount, String expectedCommand) {
    startCluster(SimulatedCluster.builder().nodeCount(nodeCount));
    cluster.getHost(2).cutPower();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(listMessages(HealthCode.NODE_DOWN))
        .singleElement()
        .asString()
        .endsWith(expectedCommand);
  }
}
