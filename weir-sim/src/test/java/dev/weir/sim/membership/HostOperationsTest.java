package dev.weir.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.admin.ClusterStatus;
import dev.weir.core.admin.StopCheck;
import dev.weir.core.cluster.membership.ChangeFlags;
import dev.weir.core.cluster.membership.Hosts;
import dev.weir.core.cluster.membership.OperationResult;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Member;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class HostOperationsTest {
  private SimulatedCluster cluster;

  @Test
  void hostMayStopOnlyIfItsQuorumsHoldWithoutIt() {
    startCluster(24);
    cluster.runFor(Duration.ofSeconds(12));
    Set<String> voterHosts =
        cluster
            .callNode(cluster.getHost(0), node -> node.getOperations().getQuorumStatus())
            .voters()
            .stream()
            .map(voter -> getHostId(new NodeId(voter.name())))
            .collect(Collectors.toSet());
    NodeId victim =
        listMembers().stream()
            .filter(node -> !node.name().equals("n0") && !voterHosts.contains(getHostId(node)))
            .findFirst()
            .orElseThrow();
    Set<String> relatedHosts =
        cluster.getView().getOwnedPartitions(victim).stream()
            .flatMap(index -> cluster.getView().getPlacement(index).replicas().stream())
            .map(this::getHostId)
            .collect(Collectors.toSet());
    List<String> hostIds = listMembers().stream().map(this::getHostId).distinct().toList();
    assertThat(relatedHosts).hasSizeLessThan(hostIds.size());
    assertThat(hostIds).allSatisfy(hostId -> assertThat(checkStop(hostId).reasons()).isEmpty());

    cluster.getHost(victim).getLoop().pause();
    cluster.runFor(Duration.ofSeconds(15));

    for (String hostId : hostIds) {
      StopCheck check = checkStop(hostId);
      if (relatedHosts.contains(hostId) && !hostId.equals(getHostId(victim))) {
        assertThat(check.canStop()).isFalse();
        assertThat(check.message()).contains(victim + " is down");
      } else {
        assertThat(check.canStop()).as(check.message()).isTrue();
      }
    }
  }

  @Test
  void nodesOfAHostLeaveAndReturnTogether() {
    startCluster(8);
    String hostId = getHostId(cluster.getHost(7).getId());
    List<NodeId> nodes = Hosts.requireMemberIds(cluster.getView(), hostId);
    cluster.callNode(cluster.getHost(0), node -> node.getOperations().hangTransfers(null, 1000));

    assertThat(removeHost(hostId).moves())
        .isNotEmpty()
        .noneMatch(move -> nodes.contains(new NodeId(move.target())));
    assertThat(removeHost(hostId).changed()).isFalse();
    assertThatThrownBy(() -> removeHost(getHostId(cluster.getHost(0).getId())))
        .hasMessageContaining("fewer than 3 hosts");
    assertThat(nodes).hasSize(2).allMatch(cluster.getView().getMemberList()::isLeaving);

    cluster.callNode(
        cluster.getHost(0),
        node ->
            node.getOperations().addHosts(List.of(hostId), ChangeFlags.of(false, false, false)));
    assertThat(nodes).noneMatch(cluster.getView().getMemberList()::isLeaving);
  }

  @Test
  void destroyedHostIsRemovedOnceItIsFenced() {
    cluster =
        SimulatedCluster.builder()
            .nodeCount(8)
            .nodesPerHost(2)
            .setting("node.absence_timeout_ms", "20000")
            .build();
    cluster.runFor(Duration.ofSeconds(12));
    String hostId = getHostId(cluster.getHost(7).getId());
    List<NodeId> nodes = Hosts.requireMemberIds(cluster.getView(), hostId);
    nodes.forEach(node -> cluster.getHost(node).getLoop().pause());
    assertThatThrownBy(() -> removeHost(hostId)).hasMessageContaining("does not answer");
    cluster.runFor(Duration.ofMinutes(2));

    cluster.callNode(
        cluster.getHost(0),
        node ->
            node.getOperations().removeHosts(List.of(hostId), ChangeFlags.of(true, false, false)));

    assertThat(nodes).allMatch(cluster.getView()::isBanned);
  }

  private void startCluster(int nodeCount) {
    cluster = SimulatedCluster.builder().nodeCount(nodeCount).nodesPerHost(2).build();
  }

  private OperationResult removeHost(String hostId) {
    return cluster.callNode(
        cluster.getHost(0),
        node ->
            node.getOperations().removeHosts(List.of(hostId), ChangeFlags.of(false, false, false)));
  }

  private StopCheck checkStop(String hostId) {
    SimulatedHost host = cluster.getHost(0);
    var startView = host.getView();
    ClusterStatus status = cluster.callNode(host, node -> node.getAdmin().getClusterStatus());
    return StopCheck.evaluate(startView, host.getView(), status, hostId);
  }

  private List<NodeId> listMembers() {
    return cluster.getView().getMembers().stream().map(Member::id).toList();
  }

  private String getHostId(NodeId node) {
    return cluster.getView().getHostId(cluster.getView().getMember(node));
  }
}
