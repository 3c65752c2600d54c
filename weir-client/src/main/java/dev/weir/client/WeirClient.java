package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.FieldsKeyword;
import dev.weir.protocol.LatestKeyRule;
import dev.weir.protocol.Limits;
import dev.weir.protocol.Reply;
import dev.weir.protocol.Slots;
import dev.weir.protocol.WriteOutcome;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous client for a Weir cluster. Thread-safe; a process needs one.
 *
 * <pre>{@code
 * try (WeirClient client = WeirClient.builder().seeds("127.0.0.1:7400").build()) {
 *   client.put(key, report, WriteOptions.ofWriter("vehicle-17", reportTimeMs)).join();
 *   List<Sibling> siblings = client.get(key).join().siblings();
 * }
 * }</pre>
 *
 * <p>No operation blocks. Its future completes within the timeout, or fails with a {@link
 * WeirException}. Futures complete on an I/O thread: a callback that blocks needs an executor of
 * its own. Cancelling a future does not cancel the operation.
 *
 * <p>Arrays are copied before a call returns. Operations that overlap in time may take effect in
 * any order.
 */
public final class WeirClient implements AutoCloseable {
  /** Bounds the delay that an unresponsive node adds to {@link WeirClientBuilder#build}. */
  private static final long MAX_CONNECT_WAIT_MS = 500;

  /** No attempt to load the first topology starts later than this. */
  private static final long MAX_START_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A longer list is a bulk read, for which CPU time matters more than latency. */
  private static final int MAX_DIRECT_KEY_COUNT = 64;

  private static final byte[] LOCAL = "KV.LOCAL".getBytes(UTF_8);
  private static final byte[] LOCAL_SEQUENCES = "KV.LOCALSEQ".getBytes(UTF_8);
  private static final byte[] REPLICAS = "KV.REPLICAS".getBytes(UTF_8);

  /** The commands of {@link #forwardQuery}. None changes data. */
  private static final Set<String> QUERY_NAMES =
      Set.of("KV.RANGE", "KV.REPLICAS", "KV.SCAN", "KV.CHANGES", "KV.USERS", "KV.PROXYREPORT");

  private final ClientCounters counters = new ClientCounters();
  private final ClientAdmission admission;
  private final ClientCredentials credentials;
  private final TopologyRefresher refresher;
  final EventLoopGroup eventLoops;

  /**
   * Writes have their own connections. On a shared one, their replies would wait behind large
   * results. They carry only the few small reads of {@link DirectRouter#trySendSharedRead}.
   */
  final OperationDispatcher[] writeDispatchers;

  final OperationDispatcher[] readDispatchers;
  private final List<OperationDispatcher> dispatchers;
  private final boolean directRequests;

  WeirClient(ClientConfig config) {
    admission = new ClientAdmission(config);
    directRequests = config.directRequests();
    credentials = config.credentials();
    writeDispatchers = new OperationDispatcher[config.eventLoopThreadCount()];
    readDispatchers = new OperationDispatcher[config.eventLoopThreadCount()];
    refresher =
        new TopologyRefresher(
            config.seeds(),
            InetAddress::getAllByName,
            this::submitToTargets,
            this::installTopology);
    eventLoops = Transport.createEventLoops(config.eventLoopThreadCount(), config.isInProcess());
    var slowReplies = new SlowReplies();
    for (int index = 0; index < config.eventLoopThreadCount(); index++) {
      var loop = (SingleThreadEventLoop) eventLoops.next();
      for (OperationDispatcher[] group : List.of(writeDispatchers, readDispatchers)) {
        group[index] =
            new OperationDispatcher(
                loop, config, counters, admission, slowReplies, refresher::requestRefresh);
      }
      writeDispatchers[index].pairWith(readDispatchers[index]);
    }
    dispatchers = Stream.of(writeDispatchers, readDispatchers).flatMap(Stream::of).toList();
    dispatchers.forEach(OperationDispatcher::startTimer);
  }

  /** Returns a builder with the default settings. */
  public static WeirClientBuilder builder() {
    return new WeirClientBuilder();
  }

  static WeirClient connect(ClientConfig config) {
    WeirClient client = new WeirClient(config);
    try {
      client.loadFirstTopology();
      client.credentials.startReloading();
      return client;
    } catch (RuntimeException failure) {
      client.close();
      throw failure instanceof WeirException cause ? cause.captureStackTrace() : failure;
    }
  }

  /**
   * A cold JVM loads its network and TLS classes on the event loop, which can take seconds. A
   * timeout in which the loop was blocked for long says nothing about the seeds.
   */
  void loadFirstTopology() {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        refresher.start();
        return;
      } catch (WeirException failure) {
        long elapsedNanos = System.nanoTime() - startNanos;
        long blockedNanos =
            dispatchers.stream()
                .mapToLong(OperationDispatcher::getBlockedNanos)
                .max()
                .orElseThrow();
        long timeoutNanos = dispatchers.get(0).config.timeoutNanos();
        boolean isTimeout = counters.timeouts.sumThenReset() > 0;
        if (!isTimeout
            || elapsedNanos - blockedNanos > timeoutNanos - timeoutNanos / 4
            || elapsedNanos > MAX_START_NANOS) {
          throw failure;
        }
      }
    }
  }

  /** Stores {@code value}. The future succeeds once the write is durable on 2 distinct nodes. */
  public CompletableFuture<WriteOutcome> put(byte[] key, byte[] value, WriteOptions options) {
    if (value.length > Limits.MAX_VALUE_BYTES) {
      return refuseTooLarge("value", value, Limits.MAX_VALUE_BYTES);
    }
    return submitWrite(key, value.clone(), options);
  }

  /**
   * Deletes the versions that the writer or the context in {@code options} covers.
   *
   * @throws IllegalArgumentException if {@code options} has a TTL, or neither writer nor context
   */
  public CompletableFuture<WriteOutcome> delete(byte[] key, WriteOptions options) {
    if ((options.writer == null && options.context == null) || options.ttlSeconds != 0) {
      throw new IllegalArgumentException(
          "options of a delete need a writer or a context, and no ttl");
    }
    return submitWrite(key, null, options);
  }

  /** Reads from a quorum. The result reflects every write that was answered {@code OK} before. */
  public CompletableFuture<ReadResult> get(byte[] key) {
    return submitByKey(key, keyCopy -> new GetCommand(keyCopy, /* allowsStale= */ false));
  }

  /** As {@link #get}, but without a quorum it returns a result whose source is {@code STALE}. */
  public CompletableFuture<ReadResult> getStale(byte[] key) {
    return submitByKey(key, keyCopy -> new GetCommand(keyCopy, /* allowsStale= */ true));
  }

  /**
   * Reads any number of keys as {@link #get} does. A long list is sent in batches per node.
   *
   * @return one future per key, in the order of {@code keys}; each succeeds or fails by itself
   */
  public List<CompletableFuture<ReadResult>> multiGet(List<byte[]> keys) {
    return submitReads(keys, /* allowsStale= */ false, List.of());
  }

  /** As {@link #multiGet}, with the values that {@link ScanQuery#fields} gives. */
  public List<CompletableFuture<ReadResult>> multiGetFields(List<byte[]> keys, String... paths) {
    return submitReads(
        keys,
        /* allowsStale= */ false,
        List.of(FieldsKeyword.NAME.getBytes(UTF_8), PageOptions.joinFieldPaths(paths)));
  }

  /** As {@link #multiGet}, but reads each key as {@link #getStale} does. */
  public List<CompletableFuture<ReadResult>> multiGetStale(List<byte[]> keys) {
    return submitReads(keys, /* allowsStale= */ true, List.of());
  }

  private List<CompletableFuture<ReadResult>> submitReads(
      List<byte[]> keys, boolean allowsStale, List<byte[]> options) {
    if (options.isEmpty() && directRequests && keys.size() <= MAX_DIRECT_KEY_COUNT) {
      return keys.stream()
          .map(key -> allowsStale ? getStale(key) : get(key))
          .collect(Collectors.toCollection(ArrayList::new));
    }
    ClientTopology topology = refresher.getTopology();
    List<CompletableFuture<ReadResult>> futures = new ArrayList<>(keys.size());
    Map<Integer, MultiGetBatch> batchesByNodeIndex = new HashMap<>();
    for (byte[] key : keys) {
      if (key.length > Limits.MAX_KEY_BYTES) {
        futures.add(refuseTooLarge("key", key, Limits.MAX_KEY_BYTES));
        continue;
      }
      if (options.isEmpty() && FieldsKeyword.matchesKey(key)) {
        futures.add(allowsStale ? getStale(key) : get(key));
        continue;
      }
      int slot = Slots.getSlot(key);
      int nodeIndex = topology.getFirstNodeIndex(slot);
      MultiGetBatch batch =
          batchesByNodeIndex.computeIfAbsent(
              nodeIndex, unused -> new MultiGetBatch(slot, allowsStale, options));
      futures.add(batch.addKey(key.clone()));
      if (batch.isFull()) {
        batchesByNodeIndex.remove(nodeIndex);
        submitBatch(batch);
      }
    }
    batchesByNodeIndex.values().forEach(this::submitBatch);
    return futures;
  }

  /**
   * Reads one page of the keys that {@code query} selects. Each key is read as by {@link #get}, but
   * a page is not a snapshot.
   */
  public CompletableFuture<RangePage> getRange(RangeQuery query) {
    return submitByKey(query.tag, unused -> query.createCommand());
  }

  /**
   * Reads one page of a scan. Its pages reflect every write that was answered {@code OK} before the
   * first page, and hold no key twice.
   */
  public CompletableFuture<RangePage> scan(ScanQuery query) {
    return submitBySlot(selectScanSlot(), query.createCommand());
  }

  /**
   * Reads one page of the change feed. It has each acknowledged write, or a state that replaces it,
   * at least once. After a failure other than {@code CURSOREXPIRED}, repeat the query. The time of
   * {@link ChangeQuery#block} adds to the timeout.
   */
  public CompletableFuture<ChangePage> getChanges(ChangeQuery query) {
    return query.awaitPage(command -> submitBySlot(query.selectSlot(), command));
  }

  /** Any node coordinates any such page, so a random slot spreads that work. */
  private static int selectScanSlot() {
    return ThreadLocalRandom.current().nextInt(Slots.SLOT_COUNT);
  }

  /**
   * Reads the copy on {@code node} alone, with no coordination, read repair or failover. An
   * unresolved {@code node} is looked up on the calling thread.
   */
  public CompletableFuture<ReadResult> getLocal(InetSocketAddress node, byte[] key) {
    if (key.length > Limits.MAX_KEY_BYTES) {
      return refuseTooLarge("key", key, Limits.MAX_KEY_BYTES);
    }
    return submitToNode(
        node, new QueryCommand<>(List.of(LOCAL, key.clone()), Replies::parseReadResult));
  }

  /**
   * Returns the highest sequence among the siblings of each of 1 to 1,024 {@code keys} on {@code
   * node}, or {@link Sibling#NO_SEQUENCE}. It is like {@link #getLocal}, but reads no value.
   */
  public CompletableFuture<long[]> getLocalSequences(InetSocketAddress node, List<byte[]> keys) {
    List<byte[]> arguments = new ArrayList<>(keys.size() + 1);
    arguments.add(LOCAL_SEQUENCES);
    for (byte[] key : keys) {
      if (key.length > Limits.MAX_KEY_BYTES) {
        return refuseTooLarge("key", key, Limits.MAX_KEY_BYTES);
      }
      arguments.add(key.clone());
    }
    return submitToNode(node, new QueryCommand<>(arguments, Replies::parseSequences));
  }

  /**
   * Returns the {@code INFO} text of {@code node}, which is addressed as in {@link #getLocal}. It
   * uses a connection for writes, so it fails if the node refuses that connection.
   */
  public CompletableFuture<String> getInfo(InetSocketAddress node) {
    return submitToNode(writeDispatchers, node, QueryCommand.create(Replies::getText, "INFO"));
  }

  /** As {@link #getInfo}, for {@code CLUSTER INFO} and a connection for reads. */
  public CompletableFuture<String> getClusterInfo(InetSocketAddress node) {
    return submitToNode(node, ClusterIdentity.QUERY);
  }

  /**
   * Sends a query such as {@code KV.RANGE} with failover, and returns its unparsed reply. It is
   * meant for proxies. {@code arguments} starts with the command name; its arrays are not copied.
   *
   * @throws IllegalArgumentException if the command is not a supported query
   */
  public CompletableFuture<Reply> forwardQuery(List<byte[]> arguments) {
    return forwardQuery(null, arguments);
  }

  /**
   * As {@link #forwardQuery(List)}. Unless {@code user} is null, the node limits a range read, a
   * scan or the change feed to that user's keys. This needs the client password.
   */
  public CompletableFuture<Reply> forwardQuery(@Nullable String user, List<byte[]> arguments) {
    String name =
        arguments.isEmpty() ? "" : new String(arguments.get(0), UTF_8).toUpperCase(Locale.ROOT);
    boolean hasKey = name.equals("KV.RANGE") || name.equals("KV.REPLICAS");
    if (!QUERY_NAMES.contains(name) || (hasKey && arguments.size() < 2)) {
      throw new IllegalArgumentException("arguments must be a command among " + QUERY_NAMES);
    }
    List<byte[]> command = new ArrayList<>(arguments);
    if (user != null) {
      command.addAll(0, List.of("KV.AS".getBytes(UTF_8), user.getBytes(UTF_8)));
    }
    return submitBySlot(
        hasKey ? Slots.getSlot(arguments.get(1)) : selectScanSlot(),
        new QueryCommand<>(command, Function.identity(), /* isHedged= */ false, 0));
  }

  /** Returns the name from {@link WeirClientBuilder#user}. */
  public @Nullable String getUser() {
    return credentials.getUser();
  }

  /** Asks the cluster for the names of the preferred replicas of {@code key}. */
  public CompletableFuture<List<String>> getReplicas(byte[] key) {
    return submitByKey(
        key, keyCopy -> new QueryCommand<>(List.of(REPLICAS, keyCopy), Replies::parseTextList));
  }

  /** Returns the addresses of the replicas of {@code key} in the cached topology. */
  public List<InetSocketAddress> getReplicaAddresses(byte[] key) {
    return refresher.getTopology().getReplicas(Slots.getSlot(key)).stream()
        .map(Endpoint::address)
        .toList();
  }

  /** Returns the address of every node in the cached topology. */
  public List<InetSocketAddress> getNodeAddresses() {
    return refresher.getTopology().getNodes().stream().map(Endpoint::address).toList();
  }

  /** Returns the current counters. */
  public ClientStats getStats() {
    return counters.takeSnapshot();
  }

  /**
   * Refuses new operations, waits for the pending ones to complete and stops the threads. Called
   * from a future's callback, it returns at once and does this in the background.
   */
  @Override
  public void close() {
    if (dispatchers.stream().anyMatch(dispatcher -> dispatcher.eventLoop.inEventLoop())) {
      new Thread(this::close, "weir-client-close").start();
      return;
    }
    refresher.close();
    credentials.close();
    admission.closeAndWait();
    if (!eventLoops.isShuttingDown()) {
      Stream.of(writeDispatchers).forEach(OperationDispatcher::flushBatches);
    }
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
  }

  private CompletableFuture<WriteOutcome> submitWrite(
      byte[] key, byte @Nullable [] valueCopy, WriteOptions options) {
    byte[] writer = options.writer;
    if (writer != null && writer.length > Limits.MAX_WRITER_BYTES) {
      return refuseTooLarge("writer", writer, Limits.MAX_WRITER_BYTES);
    }
    byte[] latestKey = options.latestKey;
    if (latestKey != null) {
      if (latestKey.length > Limits.MAX_KEY_BYTES) {
        return refuseTooLarge("the LATEST key", latestKey, Limits.MAX_KEY_BYTES);
      }
      String violation = LatestKeyRule.findViolation(key, latestKey);
      if (violation != null) {
        return CompletableFuture.failedFuture(new RefusedException(ErrorCode.ERR, violation));
      }
    }
    return submitByKey(key, keyCopy -> new WriteCommand(keyCopy, valueCopy, options));
  }

  private void submitBatch(MultiGetBatch batch) {
    submitBySlot(batch.getFirstSlot(), batch.createCommand()).whenComplete(batch::completeFutures);
  }

  private <T> CompletableFuture<T> submitByKey(
      byte[] key, Function<byte[], ClientCommand<T>> commandFactory) {
    if (key.length > Limits.MAX_KEY_BYTES) {
      return refuseTooLarge("key", key, Limits.MAX_KEY_BYTES);
    }
    return submitBySlot(Slots.getSlot(key), commandFactory.apply(key.clone()));
  }

  private <T> CompletableFuture<T> submitBySlot(int slot, ClientCommand<T> command) {
    OperationDispatcher[] group =
        command instanceof WriteCommand ? writeDispatchers : readDispatchers;
    int index = refresher.getTopology().getEventLoopIndex(slot, group.length);
    Long startNanos = command instanceof WriteCommand write ? write.options().startNanos : null;
    return group[index].submit(
        new ClientOperation<>(
            command, slot, List.of(), startNanos == null ? System.nanoTime() : startNanos));
  }

  private <T> CompletableFuture<T> submitToNode(InetSocketAddress node, ClientCommand<T> command) {
    return submitToNode(readDispatchers, node, command);
  }

  private <T> CompletableFuture<T> submitToNode(
      OperationDispatcher[] group, InetSocketAddress node, ClientCommand<T> command) {
    InetSocketAddress resolved =
        node.isUnresolved() ? new InetSocketAddress(node.getHostString(), node.getPort()) : node;
    Endpoint target = refresher.getTopology().findEndpoint(resolved);
    return submitToTargets(
        group, new ClientOperation<>(command, ClientOperation.NO_SLOT, List.of(target)));
  }

  private <T> CompletableFuture<T> submitToTargets(ClientOperation<T> operation) {
    return submitToTargets(readDispatchers, operation);
  }

  private static <T> CompletableFuture<T> submitToTargets(
      OperationDispatcher[] group, ClientOperation<T> operation) {
    return group[Math.floorMod(operation.targets.get(0).hashCode(), group.length)].submit(
        operation);
  }

  private void installTopology(ClientTopology topology) {
    CompletableFuture<?>[] handshakes = new CompletableFuture<?>[dispatchers.size()];
    Arrays.setAll(
        handshakes,
        index -> dispatchers.get(index).installTopology(topology, index % readDispatchers.length));
    CompletableFuture.allOf(handshakes)
        .completeOnTimeout(null, MAX_CONNECT_WAIT_MS, TimeUnit.MILLISECONDS)
        .join();
  }

  private static <T> CompletableFuture<T> refuseTooLarge(String name, byte[] bytes, int limit) {
    return CompletableFuture.failedFuture(
        new RefusedException(
            ErrorCode.TOOLARGE, name + " has " + bytes.length + " bytes; the limit is " + limit));
  }
}
