package dev.weir.cli.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.local.Ports;
import dev.weir.client.WeirClient;
import dev.weir.client.WriteOptions;
import dev.weir.core.admin.NodeReport;
import dev.weir.server.ServerOptions;
import dev.weir.server.WeirServer;
import dev.weir.storage.state.StorageSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerWarmUpTest {
  private static final int WRITE_COUNT = 400;

  private final int basePort = Ports.findBasePort(3);
  private final List<WeirServer> servers = new ArrayList<>();

  @TempDir Path directory;

  @AfterEach
  void stopServers() {
    servers.forEach(WeirServer::close);
  }

  @Test
  void acknowledgesSyntheticWritesAndLeavesRealNodeEmpty() {
    WeirServer server = startServer();

    assertThat(startWarmUp().join()).isPositive();

    NodeReport report = server.queryNode(node -> node.getAdmin().getNodeReport());
    assertThat(report.epoch()).isZero();
    assertThat(report.store().keyCount()).isZero();
    assertThat(directory.resolve("n0/warm-up")).doesNotExist();
  }

  @Test
  void disabledWarmUpDeletesFilesOfKilledProcess() throws IOException {
    startServer("jvm.warm_up=false");
    Files.createDirectories(directory.resolve("n0/warm-up/warm0"));

    assertThat(startWarmUp().join()).isZero();

    assertThat(directory.resolve("n0/warm-up")).doesNotExist();
  }

  @Test
  void realLoadCancelsWarmUp() {
    startServer();
    startServer();
    startServer().queryNode(node -> node.getAdmin().initCluster(3, 16, false)).join();
    try (WeirClient client =
        WeirClient.builder().seeds("127.0.0.1:" + basePort).warmUp(false).build()) {
      while (servers.get(0).queryNode(node -> node.getReplica().getStatus().writeCount())
          <= ServerWarmUp.MAX_REAL_REQUEST_COUNT) {
        writeBatch(client);
      }
    }

    assertThat(startWarmUp().handle((count, error) -> error).join())
        .hasMessage("the node has load of its own");
  }

  /** Ignores failures, which a slow host can cause. */
  private static void writeBatch(WeirClient client) {
    WriteOptions options = WriteOptions.ofWriter("writer", System.currentTimeMillis());
    IntStream.range(0, 100)
        .mapToObj(index -> client.put(("key" + index).getBytes(UTF_8), new byte[1], options))
        .toList()
        .forEach(write -> write.exceptionally(error -> null).join());
  }

  private CompletableFuture<Long> startWarmUp() {
    return ServerWarmUp.start(servers.get(0), directory.resolve("n0"), Duration.ZERO, WRITE_COUNT);
  }

  private WeirServer startServer(String... settings) {
    List<String> overrides = new ArrayList<>(List.of(settings));
    StorageSettings.SMALL_FOOTPRINT.forEach((name, value) -> overrides.add(name + "=" + value));
    String name = "n" + servers.size();
    String address = "127.0.0.1:" + (basePort + 10 * servers.size());
    WeirServer server =
        WeirServer.start(
            ServerOptions.builder(directory.resolve(name), name, address)
                .seeds(List.of("127.0.0.1:" + basePort))
                .overrides(overrides)
                .build());
    servers.add(server);
    return server;
  }
}
