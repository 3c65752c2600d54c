package dev.weir.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.bench.findings.MissingReplies;
import dev.weir.client.ChangePage;
import dev.weir.client.ChangeQuery;
import dev.weir.client.ClientStats;
import dev.weir.client.OverdueListener;
import dev.weir.client.WeirClient;
import dev.weir.client.WeirClientBuilder;
import dev.weir.client.WeirException;
import dev.weir.client.WriteOptions;
import dev.weir.protocol.ErrorCode;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A Weir cluster, through the Java client. The checks' reads and {@code INFO} use a second client,
 * so that they do not share connections, limits or node health with the measured load.
 */
public final class WeirStore implements BenchmarkTarget {
  private static final Logger LOG = LoggerFactory.getLogger(WeirStore.class);

  private final ErrorSampler errorSampler;
  private final WeirClient loadClient;
  private final WeirClient inspectionClient;
  private final WeirClientBuilder feedClientBuilder;
  private @Nullable WeirClient feedClient;

  /** Only grows, because the topology omits a node while it is degraded. */
  private final Set<InetSocketAddress> knownAddresses = ConcurrentHashMap.newKeySet();

  private final Map<String, InetSocketAddress> addressesByName = new ConcurrentHashMap<>();

  private final Map<String, Long> overdueCountsByRunningNode = new ConcurrentHashMap<>();
  private final Map<String, Long> overdueCountsBySilentNode = new ConcurrentHashMap<>();

  /** Null if the caller does not know which nodes are paused or unreachable. */
  private final @Nullable Outages outages;

  private WeirStore(
      WeirClientBuilder builder, @Nullable Outages outages, Consumer<String> errorLog) {
    errorSampler = new ErrorSampler(errorLog);
    this.outages = outages;
    feedClientBuilder = builder;
    loadClient = builder.overdueListener(this::recordOverdueRequest).build();
    try {
      inspectionClient =
          builder.overdueListener((node, wasResponsive) -> {}).eventLoopThreadCount(1).build();
    } catch (RuntimeException e) {
      loadClient.close();
      throw e;
    }
  }

  /**
   * Connects to {@code hosts}, given as {@code HOST:PORT,...}.
   *
   * @throws WeirException if none answers
   */
  public static WeirStore connect(String hosts, @Nullable String password) {
    WeirClientBuilder builder = WeirClient.builder().seeds(hosts);
    return connect(password == null ? builder : builder.password(password));
  }

  /** Connects with the settings of {@code builder}, which it then modifies. */
  public static WeirStore connect(WeirClientBuilder builder) {
    return new WeirStore(builder, null, WeirStore::logError);
  }

  /** As {@link #connect(WeirClientBuilder)}, for a caller that expects failed requests. */
  public static WeirStore connectWithoutErrorLog(WeirClientBuilder builder) {
    return new WeirStore(builder, null, message -> {});
  }

  /**
   * Connects for a caller that injects every fault itself. Any node without an entry in {@code
   * outages} counts as running, so one that hangs fails promise 5.
   */
  public static WeirStore connectWithKnownOutages(String hosts, Outages outages) {
    return new WeirStore(WeirClient.builder().seeds(hosts), outages, WeirStore::logError);
  }

  static void logError(String message) {
    LOG.warn("first error of its kind: {}", message);
  }

  private void recordOverdueRequest(InetSocketAddress node, boolean wasResponsive) {
    String address = node.getHostString() + ":" + node.getPort();
    if (outages == null && !wasResponsive) {
      overdueCountsBySilentNode.merge(address, 1L, Long::sum);
    } else if (outages == null
        || !outages.hadOutageWithin(node.getPort(), OverdueListener.REPLY_LIMIT)) {
      overdueCountsByRunningNode.merge(address, 1L, Long::sum);
    }
  }

  @Override
  public synchronized CompletableFuture<ChangePage> getChanges(ChangeQuery query) {
    if (feedClient == null) {
      feedClient = feedClientBuilder.build();
    }
    return feedClient.getChanges(query);
  }

  @Override
  public Traffic getTraffic() {
    ClientStats stats = loadClient.getStats();
    return new Traffic(stats.sentBytes(), stats.flushCount(), stats.directCount());
  }

  @Override
  public MissingReplies getMissingReplies() {
    return new MissingReplies(
        loadClient.getStats().timeoutCount(),
        Map.copyOf(overdueCountsByRunningNode),
        Map.copyOf(overdueCountsBySilentNode));
  }

  @Override
  public void write(Write write, Consumer<String> onReply) {
    WriteOptions options =
        write.writer() == null
            ? WriteOptions.NONE
            : WriteOptions.ofWriter(write.writer(), write.sequence());
    if (write.context() != null) {
      options = options.withContext(write.context());
    }
    if (write.ttlSeconds() > 0) {
      options = options.withTtl(Duration.ofSeconds(write.ttlSeconds()));
    }
    if (write.latestKey() != null) {
      options = options.withLatestKey(write.latestKey());
    }
    var future =
        write.value() == null
            ? loadClient.delete(write.key(), options)
            : loadClient.put(write.key(), write.value(), options);
    // Unlike whenComplete, handle does not wrap each error in an exception with a stack trace.
    future.handle(
        (outcome, error) -> {
          onReply.accept(error == null ? outcome.name() : recordError(error));
          return null;
        });
  }

  @Override
  public CompletableFuture<ReadResult> get(byte[] key) {
    return convertResult(loadClient.get(key));
  }

  @Override
  public CompletableFuture<ReadResult> getForCheck(byte[] key) {
    return convertResult(inspectionClient.get(key));
  }

  @Override
  public CompletableFuture<List<ReadResult>> getAll(List<byte[]> keys) {
    List<CompletableFuture<ReadResult>> futures =
        loadClient.multiGet(keys).stream().map(this::convertResult).toList();
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> futures.stream().map(CompletableFuture::join).toList());
  }

  @Override
  public CompletableFuture<ReadResult> getLocal(String nodeName, byte[] key) {
    InetSocketAddress address = addressesByName.get(nodeName);
    return address == null
        ? CompletableFuture.completedFuture(ReadResult.ofError("UNKNOWN_ADDRESS"))
        : convertResult(inspectionClient.getLocal(address, key));
  }

  @Override
  public CompletableFuture<long[]> getLocalSequences(String nodeName, List<byte[]> keys) {
    InetSocketAddress address = addressesByName.get(nodeName);
    return address == null
        ? CompletableFuture.failedFuture(new IllegalStateException("unknown nodeName=" + nodeName))
        : inspectionClient.getLocalSequences(address, keys);
  }

  @Override
  public CompletableFuture<List<String>> getReplicaNames(byte[] key) {
    return inspectionClient.getReplicas(key);
  }

  @Override
  public List<CompletableFuture<NodeInfo>> getNodeInfos() {
    knownAddresses.addAll(loadClient.getNodeAddresses());
    knownAddresses.addAll(inspectionClient.getNodeAddresses());
    return knownAddresses.stream().map(this::getNodeInfo).toList();
  }

  private CompletableFuture<NodeInfo> getNodeInfo(InetSocketAddress address) {
    return inspectionClient
        .getInfo(address)
        .thenApply(
            text -> {
              NodeInfo info = parseInfo(text);
              addressesByName.put(info.name(), address);
              return info;
            });
  }

  static NodeInfo parseInfo(String text) {
    Map<String, String> fields = new HashMap<>();
    text.lines()
        .map(line -> line.split(":", 2))
        .filter(parts -> parts.length == 2)
        .forEach(parts -> fields.put(parts[0], parts[1]));
    return new NodeInfo(
        getField(fields, "weir_node_name"),
        Long.parseLong(getField(fields, "weir_epoch")),
        Integer.parseInt(getField(fields, "weir_partition_count")),
        Double.parseDouble(getField(fields, "used_cpu_sys"))
            + Double.parseDouble(getField(fields, "used_cpu_user")),
        Long.parseLong(getField(fields, "used_memory_rss")));
  }

  private static String getField(Map<String, String> fields, String name) {
    String value = fields.get(name);
    if (value == null) {
      throw new IllegalStateException("the INFO reply has no field " + name);
    }
    return value;
  }

  private CompletableFuture<ReadResult> convertResult(
      CompletableFuture<dev.weir.client.ReadResult> future) {
    return future.handle(
        (result, error) ->
            error != null
                ? ReadResult.ofError(recordError(error))
                : new ReadResult(
                    OK,
                    result.context(),
                    result.siblings().stream().map(WeirStore::convertSibling).toList()));
  }

  private static Sibling convertSibling(dev.weir.client.Sibling sibling) {
    String writer = sibling.writer() == null ? null : new String(sibling.writer(), UTF_8);
    return new Sibling(sibling.value(), writer, sibling.sequence());
  }

  /** Returns the code of {@code error}. */
  private String recordError(Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    ErrorCode code = cause instanceof WeirException failure ? failure.getCode() : ErrorCode.ERR;
    if (code != ErrorCode.SUPERSEDED) {
      errorSampler.recordError(String.valueOf(cause));
    }
    return code.name();
  }

  @Override
  public synchronized void close() {
    if (feedClient != null) {
      feedClient.close();
    }
    loadClient.close();
    inspectionClient.close();
  }
}
