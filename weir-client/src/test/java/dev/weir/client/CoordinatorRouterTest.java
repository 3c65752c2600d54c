package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.SlotTable;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The first slots have replicas on ports 1 to 3, and port 4 is a further member. No socket is
 * opened.
 */
class CoordinatorRouterTest {
  private final ClientConfig config =
      new ClientConfig(List.of(), null, 0, 1, 0, 0, 0, null, true, null, null, false);
  private final OperationDispatcher dispatcher =
      new OperationDispatcher(
          null, config, new ClientCounters(), null, new SlowReplies(), () -> {});
  private final CoordinatorRouter router =
      new CoordinatorRouter(address -> new ServerNode(address, dispatcher));
  private final ClientOperation<?> operation =
      new ClientOperation<>(QueryCommand.create(Replies::getText, "PING"), 0, List.of());

  @BeforeEach
  void silenceAllReplicas() {
    List<Endpoint> seeds =
        List.of(new Endpoint(new InetSocketAddress(InetAddress.getLoopbackAddress(), 4)));
    var table = new SlotTable(List.of(createRange(1, 2, 3)));
    router.installTopology(
        ClientTopology.createFromSeeds(seeds).applyTable(table, Endpoint::new, seeds));
    for (ServerNode replica : router.getReplicas(0)) {
      replica.health.recordUnresponsive(0);
    }
  }

  private static SlotTable.Range createRange(int... ports) {
    return new SlotTable.Range(
        0,
        NodeHealth.SLOW_START_STEP_COUNT - 1,
        IntStream.of(ports)
            .mapToObj(port -> InetSocketAddress.createUnresolved("127.0.0.1", port))
            .toList());
  }

  @Test
  void prefersHealthyMemberToUnresponsiveReplicas() {
    assertThat(router.selectNode(operation, 0).address.getPort()).isEqualTo(4);
  }

  @Test
  void returnsSlotsGraduallyAfterConnectionLoss() {
    long returnNanos = reconnectFirstReplica();
    recordReturn(router.getReplicas(0)[1], returnNanos);

    assertThat(countSlotsOfFirstReplica(returnNanos)).isEqualTo(1);
    assertThat(countSlotsOfFirstReplica(returnNanos + NodeHealth.SLOW_START_NANOS / 2))
        .isEqualTo(33);
    assertThat(countSlotsOfFirstReplica(returnNanos + NodeHealth.SLOW_START_NANOS)).isEqualTo(64);
  }

  @Test
  void returnsAllSlotsAtOnceIfNoOtherReplicaIsHealthy() {
    assertThat(countSlotsOfFirstReplica(reconnectFirstReplica())).isEqualTo(64);
  }

  /** Returns the time at which the replica became healthy. */
  private long reconnectFirstReplica() {
    long returnNanos = TimeUnit.MINUTES.toNanos(1);
    router.getReplicas(0)[0].health.recordConnectionLoss(0);
    recordReturn(router.getReplicas(0)[0], returnNanos);
    return returnNanos;
  }

  private static void recordReturn(ServerNode node, long nowNanos) {
    node.health.recordBytesReceived();
    node.health.recordPingReply(0, nowNanos);
  }

  private long countSlotsOfFirstReplica(long nowNanos) {
    return IntStream.range(0, NodeHealth.SLOW_START_STEP_COUNT)
        .mapToObj(slot -> new ClientOperation<>(operation.command, slot, List.of()))
        .filter(each -> router.selectNode(each, nowNanos).address.getPort() == 1)
        .count();
  }

  @Test
  void prefersCoolingReplicaToHealthyMember() {
    router.getReplicas(0)[1].health.recordBytesReceived();

    assertThat(router.selectNode(operation, 0).address.getPort()).isEqualTo(2);
  }
}
