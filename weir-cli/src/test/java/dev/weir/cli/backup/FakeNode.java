package dev.weir.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.NodeAddress;
import dev.weir.cli.api.Polling;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.backup.ChangedStates;
import dev.weir.core.request.backup.Export;
import dev.weir.core.request.backup.RestorePage;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.store.KeyEntry;
import dev.weir.protocol.CursorFlags;
import dev.weir.server.backup.BackupManifest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The operator API of a cluster with one partition, whose replies a test sets. */
final class FakeNode implements AutoCloseable {
  final List<String> requestedPaths = new CopyOnWriteArrayList<>();
  final List<String> requestedCursors = new CopyOnWriteArrayList<>();
  final List<RestorePage> restoredPages = new CopyOnWriteArrayList<>();
  final List<KeyEntry> changes = new CopyOnWriteArrayList<>();

  /** This many further pages of changes report a backlog instead of being caught up. */
  final AtomicInteger backlogPageCount = new AtomicInteger();

  volatile int restartCount;
  volatile int presumedReplacedCount;
  volatile boolean refusesProbes;
  volatile String clusterId;
  volatile boolean isUpgraded = true;

  volatile boolean hasGap;
  volatile List<KeyEntry> entries = List.of();
  volatile List<NodeId> soleHolders = List.of();
  volatile Duration restoreDelay = Duration.ZERO;
  volatile String password = "";

  /** The answer to every request, unless it is 0. */
  volatile int errorStatus;

  /** A cursor expires when this changes. */
  volatile int lossCount;

  /** Runs before each page of a full copy is sent. */
  volatile Runnable pageListener = () -> {};

  /** The cluster's wall time and stamp offset, or null if the node reports none. */
  volatile @Nullable BackupSource clocks;

  private final HttpServer server;

  FakeNode(String clusterId) throws IOException {
    this.clusterId = clusterId;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  NodeAddress getAddress() {
    int httpOffset = new NodeAddress("127.0.0.1", 1).getHttpPort() - 1;
    return new NodeAddress("127.0.0.1", server.getAddress().getPort() - httpOffset);
  }

  AdminClient createClient() {
    return new AdminClient(getAddress(), Duration.ofSeconds(1), password);
  }

  ClusterSeeds createSeeds() {
    return new ClusterSeeds(List.of(getAddress()), this::createClient);
  }

  long countRequests(String path) {
    return requestedPaths.stream().filter(path::equals).count();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String query = String.valueOf(exchange.getRequestURI().getQuery());
    String credentials =
        Base64.getEncoder().encodeToString(("default:" + password).getBytes(UTF_8));
    List<KeyEntry> allChanges = List.copyOf(changes);
    String start = "start" + restartCount;
    boolean hasBacklog =
        path.equals("/v1/backup/changes") && backlogPageCount.getAndDecrement() > 0;
    String cursor =
        CursorFlags.encodePrefix(hasBacklog, !hasBacklog)
            + start
            + "loss"
            + lossCount
            + "index"
            + allChanges.size();
    BackupSource source = clocks;
    requestedPaths.add(path);
    Matcher requestedCursor = Pattern.compile("cursor=([^&]*)").matcher(query);
    if (requestedCursor.find()) {
      requestedCursors.add(requestedCursor.group(1));
    }
    if (query.contains("confirm=true")) {
      cursor =
          requestedCursor.group(1)
              + (query.contains("sole_holders=n2") ? "sole" : "")
              + "confirmed";
    }
    if (errorStatus != 0) {
      sendJson(exchange, errorStatus, "{}");
    } else if (!("Basic " + credentials)
        .equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
      sendJson(exchange, 401, "{}");
    } else if (path.equals("/v1/backup/layout")) {
      sendJson(
          exchange,
          200,
          "{'cluster_id': '%s', 'replicas': [[]]%s%s}"
              .formatted(
                  clusterId,
                  source == null
                      ? ""
                      : ", 'time_ms': %d, 'stamp_offset_ms': %d"
                          .formatted(source.startedAtMs(), source.stampOffsetMs()),
                  isUpgraded ? ", 'format_version': " + BackupManifest.FORMAT_VERSION : ""));
    } else if (!query.contains("cluster_id=" + clusterId)) {
      sendJson(exchange, 409, "{'message': 'another cluster'}");
    } else if (path.equals("/v1/backup/delivery")) {
      sendJson(
          exchange,
          200,
          hasGap ? "{'gaps': [{'partition_index': 0, 'nodes': ['n0', 'n1']}]}" : "{'gaps': []}");
    } else if (path.equals("/v1/backup/page")) {
      pageListener.run();
      sendReply(
          exchange,
          200,
          BackupPage.encodeBody(
              Export.PAGE_CODEC, new Export<>(new BackupPage(entries, null), soleHolders), 0));
    } else if (path.equals("/v1/backup/part")) {
      var part = new Export<>(entries.get(0).state(), soleHolders);
      sendReply(exchange, 200, BackupPage.encodeBody(Export.PART_CODEC, part, 0));
    } else if (path.equals("/v1/restore/check")) {
      sendReply(exchange, 200, new BackupPage(List.of(), null).toBytes());
    } else if (!path.equals("/v1/backup/changes")) {
      if (path.equals("/v1/restore/page")) {
        restoredPages.add(RestorePage.fromBytes(exchange.getRequestBody().readAllBytes()));
      }
      Polling.sleep(restoreDelay);
      sendJson(exchange, 200, "{'presumed_replaced_count': %d}".formatted(presumedReplacedCount));
    } else if (refusesProbes) {
      sendJson(exchange, 503, "{'message': 'no quorum'}");
    } else if (query.contains("cursor=NOW") || query.contains("loss" + lossCount)) {
      Matcher index = Pattern.compile("index([0-9]+)").matcher(query);
      List<KeyEntry> unread =
          allChanges.subList(
              index.find() ? Integer.parseInt(index.group(1)) : allChanges.size(),
              allChanges.size());
      sendReply(
          exchange,
          200,
          ChangedStates.of(
                  cursor,
                  source == null ? new BackupSource(1, 0, BackupSource.NO_OFFSET) : source,
                  unread)
              .withRestart(query.contains("start") && !query.contains(start))
              .toBytes());
    } else {
      sendJson(exchange, 410, "{'message': 'node n2 has lost a write; read again from START'}");
    }
  }

  private static void sendJson(HttpExchange exchange, int status, String json) throws IOException {
    sendReply(exchange, status, json.replace('\'', '"').getBytes(UTF_8));
  }

  private static void sendReply(HttpExchange exchange, int status, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
