package dev.weir.cli.warmup;

import dev.weir.cli.local.Ports;
import dev.weir.client.WeirClient;
import dev.weir.client.WeirClientBuilder;
import dev.weir.server.ServerOptions;
import dev.weir.server.WeirServer;
import dev.weir.storage.state.StorageSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Small nodes in this process. They listen on loopback, with random secrets. Not thread-safe. */
final class SyntheticCluster implements AutoCloseable {
  /** Three replicas and a fallback. */
  static final int NODE_COUNT = 4;

  /** On 127.0.0.1, an outgoing connection could take a port before its node binds it. */
  private static final String HOST = "127.0.0.2";

  private static final int PARTITION_COUNT = 16;
  private static final long INIT_TIMEOUT_SECONDS = 60;

  /** The short interval adds checkpoints, and so the index, to the run. */
  private static final List<String> OVERRIDES =
      Stream.concat(
              StorageSettings.SMALL_FOOTPRINT.entrySet().stream()
                  .map(entry -> entry.getKey() + "=" + entry.getValue()),
              Stream.of("storage.checkpoint_interval_ms=4000", "storage.reserved_disk_mib=0"))
          .toList();

  private final Path directory;
  private final String password = UUID.randomUUID().toString();
  private final Map<String, String> environment =
      Map.of(
          "WEIR_PASSWORD", password,
          "WEIR_OPERATOR_PASSWORD", UUID.randomUUID().toString(),
          "WEIR_PEER_SECRET", UUID.randomUUID().toString());
  private final List<String> addresses = new ArrayList<>();
  private final Deque<WeirServer> servers = new ArrayDeque<>();

  SyntheticCluster(Path directory) {
    this.directory = directory;
  }

  void addNode() throws IOException {
    addresses.add(HOST + ":" + Ports.findEphemeralPort(InetAddress.getAllByName(HOST)[0]));
    startLastNode();
  }

  void startLastNode() {
    int index = addresses.size() - 1;
    String name = "warm" + index;
    servers.add(
        WeirServer.start(
            ServerOptions.builder(directory.resolve(name), name, addresses.get(index))
                .seeds(addresses.subList(0, index))
                .environment(environment)
                .overrides(OVERRIDES)
                .synthetic()
                .build()));
  }

  void stopLastNode() {
    servers.removeLast().close();
  }

  CompletableFuture<?> initCluster() {
    return servers
        .getLast()
        .queryNode(node -> node.getOperations().initCluster(NODE_COUNT, PARTITION_COUNT, false))
        .copy()
        .orTimeout(INIT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  WeirClientBuilder createClientBuilder() {
    return WeirClient.builder()
        .seeds(addresses.get(0))
        .password(password)
        .eventLoopThreadCount(1)
        .warmUp(false);
  }

  @Override
  public void close() {
    while (!servers.isEmpty()) {
      stopLastNode();
    }
  }
}
