package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.Reply;
import dev.weir.protocol.SlotTable;
import dev.weir.protocol.Slots;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The hosts a and b own every slot. Lookups and replies are mocks, and no socket is opened. */
@Timeout(30)
class TopologyRefresherTest {
  /** The last byte of each IP address of a host. */
  private volatile Map<String, List<Integer>> records =
      Map.of("seed", List.of(1, 2), "a", List.of(1), "b", List.of(2));

  private volatile List<Endpoint> targets;
  private final BlockingQueue<ClientTopology> topologies = new LinkedBlockingQueue<>();
  private final CoordinatorRouter router =
      new CoordinatorRouter(address -> new ServerNode(address, null));
  private final TopologyRefresher refresher =
      new TopologyRefresher(
          createAddresses("seed"), this::findAddresses, this::answerQuery, topologies::add);

  private static List<InetSocketAddress> createAddresses(String... hosts) {
    return Stream.of(hosts).map(host -> InetSocketAddress.createUnresolved(host, 1)).toList();
  }

  private InetAddress[] findAddresses(String host) throws UnknownHostException {
    List<Integer> lastBytes = records.get(host);
    if (lastBytes == null) {
      throw new UnknownHostException(host);
    }
    var addresses = new InetAddress[lastBytes.size()];
    for (int index = 0; index < addresses.length; index++) {
      addresses[index] =
          InetAddress.getByAddress(host, new byte[] {127, 0, 0, lastBytes.get(index).byteValue()});
    }
    return addresses;
  }

  private CompletableFuture<Reply> answerQuery(ClientOperation<Reply> query) {
    targets = query.targets;
    var range = new SlotTable.Range(0, Slots.SLOT_COUNT - 1, createAddresses("a", "b"));
    return CompletableFuture.completedFuture(
        new Reply.BulkString(new SlotTable(List.of(range)).encode()));
  }

  private List<String> refreshReplicas() throws InterruptedException {
    refresher.requestRefresh();
    router.installTopology(topologies.take());
    return Stream.of(router.getReplicas(0)).map(node -> node.address.toString()).toList();
  }

  @BeforeEach
  void loadFirstTopology() {
    refresher.start();
    router.installTopology(topologies.remove());
  }

  @AfterEach
  void closeRefresher() {
    refresher.close();
  }

  @Test
  void asksEveryAddressOfASeed() {
    assertThat(targets)
        .extracting(target -> target.address().toString())
        .contains("seed/127.0.0.1:1", "seed/127.0.0.2:1");
  }

  @Test
  void keepsTheAddressesDuringADnsOutage() throws InterruptedException {
    records = Map.of();
    assertThat(refreshReplicas()).containsExactly("a/127.0.0.1:1", "b/127.0.0.2:1");
  }

  @Test
  void usesTheNewHostNameOfAnAddress() throws InterruptedException {
    records = Map.of("a", List.of(2), "b", List.of(1));
    List<String> expected = List.of("a/127.0.0.2:1", "b/127.0.0.1:1");
    // A lookup that misses its timeout takes effect at the next refresh.
    refreshReplicas();
    assertThat(refreshReplicas()).isEqualTo(expected);
  }
}
