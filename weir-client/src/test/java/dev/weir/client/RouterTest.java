package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.SlotTable;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Slot 0 has replicas on ports 1 to 3, and port 4 is a further member. No socket is opened. */
class RouterTest {
  private final ClientConfig config =
      new ClientConfig(List.of(), null, 0, 1, 0, 0, 0, true, null, null, false);
  private final Dispatcher dispatcher =
      new Dispatcher(null, config, new Counters(), null, new SlowReplies(), () -> {});
  private final Router router = new Router(address -> new Node(address, dispatcher));
  private final Operation<?> operation =
      new Operation<>(QueryCommand.create(Replies::getText, "PING"), 0, List.of());

  @BeforeEach
  void silenceAllReplicas() {
    List<Endpoint> seeds =
        List.of(new Endpoint(new InetSocketAddress(InetAddress.getLoopbackAddress(), 4)));
    var table = new SlotTable(List.of(createRange(1, 2, 3)));
    router.installTopology(Topology.createFromSeeds(seeds).applyTable(table, Endpoint::new, seeds));
    for (Node replica : router.getReplicas(0)) {
      replica.health.recordUnresponsive(0);
    }
  }

  private static SlotTable.Range createRange(int... ports) {
    return new SlotTable.Range(
        0,
        0,
        IntStream.of(ports)
            .mapToObj(port -> InetSocketAddress.createUnresolved("127.0.0.1", port))
            .toList());
  }

  @Test
  void prefersHealthyMemberToUnresponsiveReplicas() {
    assertThat(router.selectNode(operation, 0).address.getPort()).isEqualTo(4);
  }

  @Test
  void prefersCoolingReplicaToHealthyMember() {
    router.getReplicas(0)[1].health.recordBytesReceived();

    assertThat(router.selectNode(operation, 0).address.getPort()).isEqualTo(2);
  }
}
