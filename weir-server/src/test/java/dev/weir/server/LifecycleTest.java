package dev.weir.server;

import static dev.weir.server.RespTestClient.asList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.clock.SavedClock;
import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.Settings;
import dev.weir.protocol.RoutingNotice;
import dev.weir.server.config.ConfigurationException;
import dev.weir.server.config.Tls;
import dev.weir.server.loop.Listener;
import dev.weir.server.loop.NettyEventLoop;
import dev.weir.storage.FileBlobStore;
import dev.weir.storage.io.DiskFaults;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class LifecycleTest {
  @TempDir Path directory;
  private final int port = TestSupport.findFreePorts();

  private WeirServer startNode(String... overrides) {
    return WeirServer.start(
        TestCluster.createOptions(directory, "n0", port, List.of(overrides)).build());
  }

  @Test
  void refusesCachesThatExceedTheDirectMemory() {
    assertThatThrownBy(() -> startNode("storage.value_cache_mib=1000000"))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("-XX:MaxDirectMemorySize");
  }

  @Test
  void namesAPortInUseAndReleasesEverything() throws IOException {
    try (ServerSocket conflictingSocket = TestSupport.bindLoopback(port + 2)) {
      assertThatThrownBy(this::startNode)
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContainingAll(
              "peer port 127.0.0.1:" + conflictingSocket.getLocalPort(), "in use");
    }
    startNode().close();
    assertThat(List.of(port, port + 1, port + 2)).allMatch(TestSupport::isPortFree);
  }

  @Test
  void sendsARoutingNoticeWhenItStartsToDrain() throws IOException {
    WeirServer server = startNode();
    try (server;
        var client = new RespTestClient(port)) {
      client.call("CLIENT", "SETINFO", RoutingNotice.CLIENT_FIELD, "1");
      client.call("KV.UNORDERED");

      server.close();

      assertThat(client.readReply()).isEqualTo(List.of(RoutingNotice.INDEX, 1L));
    }
  }

  @Test
  void isAliveButNotReadyBeforeItJoins() throws IOException {
    WeirServer server = startNode("client.max_connections=1");
    try (server;
        var client = new RespTestClient(port)) {
      var http = new HttpTestClient(port);
      for (String method : List.of("GET", "HEAD", "OPTIONS")) {
        assertThat(http.send(method + " /healthz", "").status()).isEqualTo(200);
        assertThat(http.send(method + " /readyz", "").status()).isEqualTo(503);
      }
      assertThat(http.send("HEAD /healthz", "").getBody()).isEmpty();
      assertThat(client.call("PING")).isEqualTo("+PONG");
      assertThat(client.callForText("INFO")).contains("role:none", "weir_readiness:NOT_JOINED");
      assertThat(http.get("/metrics/cluster").getBody())
          .contains("NOT_JOINED")
          .doesNotContain("METADATA_QUORUM_LOST", "PARTITIONS_UNAVAILABLE");
      assertThat(client.callForText("KV.PUT", "k", "v")).startsWith("-UNAVAILABLE");
      assertThat(client.callForText("CLUSTER", "INFO")).contains("cluster_state:fail");
      try (var excess = new RespTestClient(port)) {
        assertThat((String) excess.readReply()).startsWith("-OVERLOADED client.max_connections=1");
      }
    }
  }

  @Test
  void drainsOnCloseRedirectsClientsAndRejoins() throws Exception {
    try (var cluster = new TestCluster(directory, Map.of())) {
      cluster.formRing();
      try (RespTestClient client = cluster.connect(2)) {
        client.appendRaw("KV.UNORDERED\r\nKV.PUT drained v\r\nPING\r\n").flush();
        client.readReply();
        assertThat(asList(client.readReply())).isEqualTo(List.of(1L, "+PONG"));
        cluster.stopNode(2);
        assertThat(asList(client.readReply())).isEqualTo(List.of(0L, "+OK"));
      }
      try (RespTestClient client = cluster.connect(0)) {
        long stoppedPort = cluster.getPort(2);
        TestSupport.waitUntil(
            "n2 is no primary", () -> !listPrimaryPorts(client).contains(stoppedPort));
        assertThat(client.call("GET", "drained")).isEqualTo("v");
        cluster.restartNode(2);
        TestSupport.waitUntil(
            "n2 is a primary", () -> listPrimaryPorts(client).contains(stoppedPort));
      }
    }
  }

  @Test
  void isReadyOnlyWhileItHasAWriteQuorum() throws Exception {
    try (var cluster = new TestCluster(directory, Map.of())) {
      cluster.formRing();
      var http = new HttpTestClient(cluster.getPort(0));
      try (RespTestClient client = cluster.connect(0)) {
        assertThat(http.send("HEAD /readyz", "").status()).isEqualTo(200);
        assertThat(client.callForText("INFO", "replication")).contains("role:master");

        cluster.stopNode(1);
        cluster.stopNode(2);
        TestSupport.waitUntil("n0 is not ready", () -> http.get("/readyz").status() == 503);
        assertThat(client.callForText("INFO")).contains("role:none", "NO_WRITE_QUORUM");
        assertThat(http.get("/healthz").status()).isEqualTo(200);

        cluster.restartNode(1);
        TestSupport.waitUntil("n0 is ready", () -> http.get("/readyz").status() == 200);
      }
    }
  }

  @Test
  void reportsAHeldLockAsAFailureThatARestartMayEnd() {
    WeirServer server = startNode();
    try (server) {
      assertThatThrownBy(this::startNode)
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("in use by another running node");
    }
  }

  @Test
  void savesTheStampClockAtACleanStop() throws Exception {
    try (var cluster = new TestCluster(directory, Map.of())) {
      cluster.formRing();
      Path blobDirectory = directory.resolve("n2").resolve("blobs");
      TestSupport.waitUntil(
          "the stamp clock is confirmed",
          () -> cluster.getServer(2).queryNode(node -> node.getContext().stamps().isConfirmed()));
      long stampMs = cluster.getServer(2).queryNode(node -> node.getContext().stamps().getMillis());

      cluster.stopNode(2);

      try (var loop = new NettyEventLoop("blob-reader", Settings.DEFAULTS);
          var blobs = FileBlobStore.open(blobDirectory, loop, new DiskFaults())) {
        assertThat(SavedClock.CODEC.fromBytes(blobs.get("stamp-clock")).stampMs())
            .isGreaterThan(stampMs);
      }
    }
  }

  @Test
  void removedNodeRedirectsClusterClientsWithoutFailingAWrite() throws Exception {
    try (var cluster = new TestCluster(directory, Map.of())) {
      cluster.formRing();
      ServerOptions options =
          TestCluster.createOptions(directory, "n3", port, List.of())
              .seeds(List.of("127.0.0.1:" + cluster.getPort(0)))
              .build();
      WeirServer replacement = WeirServer.start(options);
      try (replacement;
          RespTestClient client = cluster.connect(2)) {
        var removedId = new NodeId("n2");
        cluster
            .getServer(0)
            .queryNode(node -> node.getOperations().replaceNode(removedId, new NodeId("n3"), false))
            .join();
        TestSupport.waitUntil(
            "n2 is banned",
            () -> {
              assertThat(
                      client.callForText("KV.PUT", "key", "value", "WRITER", "writer", "SEQ", "1"))
                  .matches("[+]OK|[+]HINTED|-MOVED .*");
              return cluster
                  .getServer(2)
                  .queryNode(node -> node.getTopology().getView().isBanned(removedId));
            });

        assertThat(client.callForText("PING")).startsWith("-CLUSTERDOWN");
        assertThat(client.callForText("INFO", "replication")).contains("role:none");
        assertThat(client.callForText("CLUSTER", "INFO")).contains("cluster_state:fail");
        assertThat(getReadinessStatus(cluster.getPort(2))).isEqualTo(503);

        String redirect = client.callForText("KV.GET", "key");
        assertThat(redirect).startsWith("-MOVED 12539 127.0.0.1:");
        try (var redirected =
            new RespTestClient(Integer.parseInt(redirect.substring(redirect.indexOf(':') + 1)))) {
          assertThat(redirected.call("GET", "key")).isEqualTo("value");
        }

        client.call("CLIENT", "SETINFO", RoutingNotice.CLIENT_FIELD, "1");
        client.call("KV.UNORDERED");
        assertThat(client.readReply()).isEqualTo(List.of(RoutingNotice.INDEX, 1L));
        assertThat(client.callForList("KV.PUT", "key", "value").get(1))
            .asString()
            .startsWith("-MOVED");
        assertThat(client.callForList("KV.GET", "key").get(1)).asString().startsWith("-MOVED");
      }
    }
  }

  @Test
  void processWhoseNameIsInUseElsewhereIsNotReady() throws Exception {
    try (var cluster = new TestCluster(directory, Map.of())) {
      cluster.formRing();
      cluster.stopNode(2);
      ServerOptions options =
          TestCluster.createOptions(directory.resolve("successor"), "n2", port, List.of())
              .seeds(List.of("127.0.0.1:" + cluster.getPort(0)))
              .build();
      try (WeirServer successor = WeirServer.start(options)) {
        WeirServer first = cluster.getServer(0);
        TestSupport.waitUntil(
            "the successor is discovered",
            () ->
                !first
                    .queryNode(node -> node.getOperations().listDiscoveredNodes())
                    .join()
                    .isEmpty());
        first
            .queryNode(
                node -> node.getOperations().replaceNode(new NodeId("n2"), null, true, false))
            .join();
        TestSupport.waitUntil(
            "the successor has caught up",
            () -> successor.queryNode(node -> node.getRepair().getCatchUp().isCaughtUp(0)));

        cluster.restartNode(2);

        TestSupport.waitUntil(
            "the replaced process is not ready",
            () -> getReadinessStatus(cluster.getPort(2)) == 503);
        assertThat(getReadinessStatus(port)).isEqualTo(200);
      }
    }
  }

  private static int getReadinessStatus(int clientPort) throws Exception {
    return new HttpTestClient(clientPort).get("/readyz").status();
  }

  private static List<Long> listPrimaryPorts(RespTestClient client) throws IOException {
    return client.callForList("CLUSTER", "SLOTS").stream()
        .map(range -> (Long) asList(asList(range).get(2)).get(1))
        .toList();
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void bindEndsWhenTheLoopHasFailed() throws InterruptedException {
    var settings = new Settings(Map.of());
    try (var loop = new NettyEventLoop("loop", settings)) {
      var cause = new IOException("the index is corrupt");
      Thread thread = CompletableFuture.supplyAsync(Thread::currentThread, loop).join();
      loop.fail(cause);
      thread.join();
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);

      assertThatThrownBy(
              () ->
                  new Listener("client", address, loop.getGroup(), Tls.DISABLED, loop.getFailure()))
          .hasCause(cause);
    }
  }

  @Test
  void idleNodeFailsWhenItsDirectoryIsGone() throws Exception {
    try (WeirServer server = startNode()) {
      var loop = (NettyEventLoop) server.queryNode(node -> node.getContext().loop());
      Files.move(directory.resolve("n0"), directory.resolve("moved"));

      assertThat(loop.getFailure().get(60, TimeUnit.SECONDS))
          .hasMessageContaining("was deleted or replaced");
    }
  }

  @Test
  void reportsAnIoErrorInTheStartAsAFailureThatARestartMayEnd() throws IOException {
    startNode().close();
    Path indexLock = directory.resolve("n0/store/index/LOCK");
    Files.delete(indexLock);
    Files.createDirectory(indexLock);
    Files.move(directory.resolve("n0/store/index/CURRENT"), directory.resolve("CURRENT"));
    assertThatThrownBy(this::startNode).isInstanceOf(UncheckedIOException.class);
  }
}
