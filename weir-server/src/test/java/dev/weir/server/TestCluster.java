package dev.weir.server;

import dev.weir.core.Node;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.ring.ClusterView;
import dev.weir.storage.state.StorageSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three nodes in this process, on real sockets and a real disk. */
final class TestCluster implements AutoCloseable {
  static final int NODE_COUNT = 3;
  static final int PARTITION_COUNT = 8;

  private final Path directory;
  private final Map<String, String> environment;
  private final List<String> overrides;
  private final int[] ports;
  private final List<WeirServer> servers = new ArrayList<>();
  private final CompletableFuture<Boolean> isClosing = new CompletableFuture<>();

  TestCluster(Path directory, Map<String, String> environment, String... overrides) {
    this(
        directory,
        IntStream.generate(TestSupport::findFreePorts).limit(NODE_COUNT).toArray(),
        environment,
        overrides);
  }

  TestCluster(Path directory, int[] ports, Map<String, String> environment, String... overrides) {
    this.ports = ports;
    this.directory = directory;
    this.environment = environment;
    this.overrides = List.of(overrides);
    IntStream.range(0, ports.length).forEach(index -> servers.add(startNode(index)));
  }

  static ServerOptions.Builder createOptions(
      Path directory, String name, int port, List<String> overrides) {
    Stream<String> footprint =
        StorageSettings.SMALL_FOOTPRINT.entrySet().stream()
            .map(entry -> entry.getKey() + "=" + entry.getValue());
    return ServerOptions.builder(directory.resolve(name), name, "127.0.0.1:" + port)
        .overrides(Stream.concat(footprint, overrides.stream()).toList())
        .environment(Map.of());
  }

  private WeirServer startNode(int index) {
    return WeirServer.start(
        createOptions(directory, "n" + index, ports[index], overrides)
            .seeds(List.of("127.0.0.1:" + ports[0]))
            .environment(environment)
            .build());
  }

  void formRing() throws Exception {
    formRing(() -> connect(0));
  }

  /** Returns when every partition answers quorum reads and every node knows the ring. */
  void formRing(Callable<RespTestClient> connector) throws Exception {
    servers
        .get(0)
        .queryNode(node -> node.getOperations().initCluster(ports.length, PARTITION_COUNT, false))
        .get(60, TimeUnit.SECONDS);
    for (WeirServer server : servers) {
      TestSupport.waitUntil(
          "the node has caught up", () -> server.queryNode(TestCluster::isCaughtUp));
    }
    try (RespTestClient client = connector.call()) {
      for (int index = 0; index < 16 * PARTITION_COUNT; index++) {
        String key = "probe" + index;
        TestSupport.waitUntil(key + " is readable", () -> client.call("GET", key) == null);
      }
    }
  }

  /** Until then, a write is {@code HINTED} whenever one of the other two replicas is slow. */
  private static boolean isCaughtUp(Node node) {
    ClusterView view = node.getTopology().getDurableView();
    return view != null
        && IntStream.range(0, view.getPartitionCount())
            .filter(index -> view.getPlacement(index).isReplica(node.getContext().selfId()))
            .allMatch(index -> node.getReplica().getQuorumEpoch(index) != ReplicaProtocol.NO_EPOCH);
  }

  WeirServer getServer(int index) {
    return servers.get(index);
  }

  int getPort(int index) {
    return ports[index];
  }

  RespTestClient connect(int index) throws IOException {
    return new RespTestClient(ports[index]);
  }

  /** Blocks the node's event loop, as SIGSTOP would, until this cluster is closed. */
  void freezeNode(int index) {
    freezeNodeUntil(index, isClosing);
  }

  void freezeNodeUntil(int index, CompletableFuture<?> end) {
    var isFrozen = new CompletableFuture<Boolean>();
    servers
        .get(index)
        .queryNode(node -> node.getContext().loop())
        .execute(
            () -> {
              isFrozen.complete(true);
              end.join();
            });
    isFrozen.join();
  }

  void stopNode(int index) {
    servers.get(index).close();
  }

  void restartNode(int index) {
    stopNode(index);
    servers.set(index, startNode(index));
  }

  @Override
  public void close() {
    isClosing.complete(true);
    servers.forEach(WeirServer::close);
  }
}
