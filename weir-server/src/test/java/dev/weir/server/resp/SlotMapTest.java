package dev.weir.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.ControlState;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberList;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.PlacementSolver;
import dev.weir.core.ring.Topology;
import dev.weir.protocol.RespVersion;
import dev.weir.protocol.SlotTable;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SlotMapTest {
  private static final NodeId SLOW_ID = new NodeId("n2");

  private final ClusterView view = createView();

  /** Each node's host is its name. */
  private static ClusterView createView() {
    List<Member> members =
        IntStream.range(0, 6)
            .mapToObj(index -> new NodeDescriptor(new NodeId("n" + index), "n" + index, 7400, ""))
            .map(node -> new Member(node, MemberState.ACTIVE))
            .toList();
    var memberList = new MemberList(members, List.of());
    return new ClusterView(
        1,
        1,
        memberList,
        ControlState.EMPTY,
        PlacementSolver.forNewCluster(memberList, 256).solve());
  }

  private List<List<NodeId>> listRoutes(Set<NodeId> unusableIds) {
    return parseRoutes(
        new SlotMap(new NodeId("n0"), view, unusableIds, unusableIds).getTableReply());
  }

  private static List<List<NodeId>> parseRoutes(ReplyWriter table) {
    ByteBuf reply = Unpooled.buffer();
    table.writeTo(reply, RespVersion.RESP2);
    reply.skipBytes(reply.bytesBefore((byte) '\n') + 1).writerIndex(reply.writerIndex() - 2);
    return SlotTable.decode(ByteBufUtil.getBytes(reply)).ranges().stream()
        .map(range -> range.replicas().stream().map(InetSocketAddress::getHostString))
        .map(hosts -> hosts.map(NodeId::new).toList())
        .toList();
  }

  @Test
  void spreadsTheRangesOfAnUnusableNodeOverItsOtherReplicas() {
    Map<NodeId, Long> rangeCounts =
        listRoutes(Set.of(SLOW_ID)).stream().collect(groupingBy(route -> route.get(0), counting()));

    // Its 43 ranges have 4 other replicas: 43 + 43 / 4, rounded up.
    assertThat(rangeCounts).doesNotContainKey(SLOW_ID);
    assertThat(rangeCounts.values()).allSatisfy(count -> assertThat(count).isLessThanOrEqualTo(54));
  }

  @Test
  void keepsUsablePrimariesAndListsAnUnusableNodeLast() {
    List<List<NodeId>> routes = listRoutes(Set.of(SLOW_ID));

    for (Placement placement : view.getPlacements()) {
      List<NodeId> route = routes.get(placement.partitionIndex());
      assertThat(route).containsExactlyInAnyOrderElementsOf(placement.replicas());
      assertThat(route.subList(0, 2)).doesNotContain(SLOW_ID);
      if (!placement.replicas().get(0).equals(SLOW_ID)) {
        assertThat(route).startsWith(placement.replicas().get(0));
      }
    }
  }

  @Test
  void prefersASlowReplicaToAFailedOneAndReportsItOnline() {
    List<NodeId> replicas = view.getPlacement(0).replicas();
    var map =
        new SlotMap(
            new NodeId("other"), view, Set.copyOf(replicas), Set.copyOf(replicas.subList(0, 2)));
    ByteBuf nodes = Unpooled.buffer();
    map.getNodesReply().writeTo(nodes, RespVersion.RESP2);

    assertThat(parseRoutes(map.getTableReply()).get(0)).startsWith(replicas.get(2));
    assertThat(nodes.toString(UTF_8))
        .contains(replicas.get(2) + ":7400@7402 master - 0 0 1 connected 0-63");
  }

  private ReplyWriter askIsolatedNode(String subcommand) {
    return askIsolatedNode(subcommand, Set.of());
  }

  private ReplyWriter askIsolatedNode(String subcommand, Set<NodeId> stoppedIds) {
    // The commands call only getView.
    var topology =
        (Topology)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Topology.class},
                (proxy, method, arguments) -> view);
    return new NodeClusterCommands(
            SLOW_ID, topology, new FixedHealth(SLOW_ID::equals, stoppedIds), Runnable::run, false)
        .runSubcommand(new byte[][] {"CLUSTER".getBytes(UTF_8), subcommand.getBytes(UTF_8)});
  }

  @Test
  void isolatedNodeSendsTheJavaClientToItsPeers() {
    assertThat(parseRoutes(askIsolatedNode("SLOTTABLE")))
        .noneMatch(route -> route.get(0).equals(SLOW_ID));
  }

  @Test
  void isolatedNodeSendsStockClientsToItsPeers() {
    ByteBuf reply = Unpooled.buffer();
    askIsolatedNode("NODES").writeTo(reply, RespVersion.RESP2);

    assertThat(reply.toString(UTF_8)).containsPattern("myself,master .* connected\n");
  }

  @Test
  void isolatedNodeListsItsPeersInSlots() {
    assertIsolatedNodePrefersItsPeers("SLOTS");
  }

  @Test
  void isolatedNodeListsItsPeersInShards() {
    assertIsolatedNodePrefersItsPeers("SHARDS");
  }

  @Test
  void isolatedNodeNamesNoStoppedPeerAsAPrimary() {
    NodeId stoppedId = view.getPeers(SLOW_ID).get(0);
    ByteBuf reply = Unpooled.buffer();
    askIsolatedNode("NODES", Set.of(stoppedId)).writeTo(reply, RespVersion.RESP2);

    assertThat(reply.toString(UTF_8))
        .containsPattern("myself,master .* connected\n")
        .contains(stoppedId + ":7400@7402 master,fail - 0 0 1 disconnected\n");
  }

  @Test
  void lastRunningNodeNamesItselfThePrimaryOfItsRanges() {
    ByteBuf reply = Unpooled.buffer();
    askIsolatedNode("NODES", Set.copyOf(view.getPeers(SLOW_ID))).writeTo(reply, RespVersion.RESP2);

    assertThat(reply.toString(UTF_8))
        .containsPattern(
            "myself,master .* connected( \\d+-\\d+){"
                + view.getOwnedPartitions(SLOW_ID).size()
                + "}\n");
  }

  private void assertIsolatedNodePrefersItsPeers(String subcommand) {
    ByteBuf actual = Unpooled.buffer();
    ByteBuf expected = Unpooled.buffer();
    var peerMap = new SlotMap(SLOW_ID, view, Set.of(SLOW_ID), Set.of());
    (subcommand.equals("SLOTS") ? peerMap.getSlotsReply() : peerMap.createShardsReply(false))
        .writeTo(expected, RespVersion.RESP2);

    askIsolatedNode(subcommand).writeTo(actual, RespVersion.RESP2);

    assertThat(actual.toString(UTF_8)).isEqualTo(expected.toString(UTF_8));
  }

  /** The Java client compares it with the context that a node of release 0.2.0 returns. */
  @Test
  void fingerprintIsThatOfRelease020() {
    assertThat(NodeClusterCommands.computeFingerprint(42)).isEqualTo("AgD1a8WVYMGIag");
  }
}
