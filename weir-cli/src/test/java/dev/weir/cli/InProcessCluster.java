package dev.weir.cli;

import dev.weir.cli.api.Polling;
import dev.weir.cli.local.Ports;
import dev.weir.client.WeirClient;
import dev.weir.server.ServerOptions;
import dev.weir.server.WeirServer;
import dev.weir.storage.state.StorageSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Three small nodes in this process, and a client. The constructor waits until they serve reads.
 */
final class InProcessCluster implements AutoCloseable {
  final WeirClient client;

  private final Path directory;
  private final int basePort = Ports.findBasePort(3);
  private final List<WeirServer> nodes = new ArrayList<>();

  InProcessCluster(Path directory) {
    this.directory = directory;
    nodes.add(startNode(0));
    startMajority();
    nodes.get(0).queryNode(node -> node.getOperations().initCluster(3, 8, false)).join();
    client = WeirClient.builder().seeds(getAddress(0)).warmUp(false).build();
    List<byte[]> keys =
        IntStream.range(0, 64).mapToObj(index -> new byte[] {(byte) index}).toList();
    while (client.multiGet(keys).stream()
        .anyMatch(read -> read.handle((result, failure) -> failure != null).join())) {
      Polling.sleep(Duration.ofMillis(100));
    }
  }

  String getAddress(int nodeIndex) {
    return "127.0.0.1:" + (basePort + 10 * nodeIndex);
  }

  /** Leaves only node 0, so that no write is acknowledged. */
  void stopMajority() {
    nodes.remove(2).close();
    nodes.remove(1).close();
  }

  void startMajority() {
    nodes.addAll(List.of(startNode(1), startNode(2)));
  }

  private WeirServer startNode(int index) {
    return WeirServer.start(
        ServerOptions.builder(directory.resolve("n" + index), "n" + index, getAddress(index))
            .seeds(List.of(getAddress(0)))
            .overrides(
                StorageSettings.SMALL_FOOTPRINT.entrySet().stream().map(Object::toString).toList())
            .build());
  }

  @Override
  public void close() {
    client.close();
    nodes.forEach(WeirServer::close);
  }
}
