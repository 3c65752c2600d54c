package dev.weir.client;

import static java.util.Objects.requireNonNull;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.HostResolver;
import dev.weir.protocol.Reply;
import dev.weir.protocol.SlotTable;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the topology current, periodically and after a cool-down. Name lookups and parsing never
 * run on an event loop.
 */
final class TopologyRefresher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TopologyRefresher.class);
  private static final long PERIOD_MS = 10_000;

  /** Merges the requests of one incident, and lets the servers notice the failure first. */
  private static final long REQUEST_DELAY_MS = 500;

  private static final ClientCommand<Reply> SLOT_TABLE =
      QueryCommand.create(Function.identity(), "CLUSTER", "SLOTTABLE");

  private final List<InetSocketAddress> seeds;
  private final HostResolver resolver;
  private final Function<ClientOperation<Reply>, CompletableFuture<Reply>> submitter;
  private final Consumer<ClientTopology> listener;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("weir-client-topology", true));
  private final AtomicBoolean refreshQueued = new AtomicBoolean();
  private volatile ClientTopology topology;

  TopologyRefresher(
      List<InetSocketAddress> seeds,
      HostResolver.Lookup lookup,
      Function<ClientOperation<Reply>, CompletableFuture<Reply>> submitter,
      Consumer<ClientTopology> listener) {
    this.seeds = seeds;
    resolver = new HostResolver(lookup);
    this.submitter = submitter;
    this.listener = listener;
    topology = ClientTopology.createFromSeeds(resolveSeeds());
  }

  ClientTopology getTopology() {
    return topology;
  }

  /** Loads the first topology on the calling thread, then starts the periodic refresh. */
  void start() {
    loadTopology();
    // The random phase keeps clients that start together from refreshing together.
    long initialDelayMs = ThreadLocalRandom.current().nextLong(PERIOD_MS / 2, PERIOD_MS);
    executor.scheduleWithFixedDelay(
        this::refreshTopology, initialDelayMs, PERIOD_MS, TimeUnit.MILLISECONDS);
  }

  void requestRefresh() {
    if (refreshQueued.compareAndSet(false, true)) {
      try {
        executor.schedule(this::refreshTopology, REQUEST_DELAY_MS, TimeUnit.MILLISECONDS);
      } catch (RejectedExecutionException closed) {
        LOGGER.debug("topology refresh skipped: the client is closed");
      }
    }
  }

  private void refreshTopology() {
    refreshQueued.set(false);
    try {
      loadTopology();
    } catch (WeirException failure) {
      LOGGER.debug("topology refresh failed: {}", failure.getMessage());
      requestRefresh();
    }
  }

  private synchronized void loadTopology() {
    List<Endpoint> resolvedSeeds = resolveSeeds();
    List<Endpoint> targets = new ArrayList<>(topology.getNodes());
    Collections.shuffle(targets);
    targets.addAll(resolvedSeeds);
    try {
      Reply reply =
          submitter
              .apply(new ClientOperation<>(SLOT_TABLE, ClientOperation.NO_SLOT, targets))
              .join();
      SlotTable table = SlotTable.decode(Replies.getBytes(reply));
      Map<InetSocketAddress, List<Endpoint>> endpoints =
          resolveAddresses(
              table.ranges().stream()
                  .flatMap(
                      range ->
                          Stream.concat(range.replicas().stream(), range.fallbacks().stream())));
      topology =
          topology.applyTable(
              table, address -> requireNonNull(endpoints.get(address)).get(0), resolvedSeeds);
    } catch (CompletionException failure) {
      throw (WeirException) requireNonNull(failure.getCause());
    } catch (RuntimeException malformed) {
      throw new RefusedException(ErrorCode.ERR, "malformed CLUSTER SLOTTABLE reply: " + malformed);
    }
    listener.accept(topology);
  }

  private List<Endpoint> resolveSeeds() {
    return resolveAddresses(seeds.stream()).values().stream().flatMap(List::stream).toList();
  }

  /** Runs the lookups in parallel, and waits for them. */
  private Map<InetSocketAddress, List<Endpoint>> resolveAddresses(
      Stream<InetSocketAddress> addresses) {
    Map<InetSocketAddress, CompletableFuture<List<Endpoint>>> lookups = new LinkedHashMap<>();
    addresses.forEachOrdered(address -> lookups.computeIfAbsent(address, this::resolveAddress));
    Map<InetSocketAddress, List<Endpoint>> endpoints = new LinkedHashMap<>();
    lookups.forEach((address, lookup) -> endpoints.put(address, lookup.join()));
    return endpoints;
  }

  /** Returns one endpoint per IP address, or an unresolved one if the host is unknown. */
  private CompletableFuture<List<Endpoint>> resolveAddress(InetSocketAddress address) {
    List<Endpoint> unchanged = List.of(new Endpoint(address));
    if (!address.isUnresolved()) {
      return CompletableFuture.completedFuture(unchanged);
    }
    return resolver
        .resolveHost(address.getHostString())
        .thenApply(
            found -> found.isEmpty() ? unchanged : createEndpoints(found, address.getPort()));
  }

  private static List<Endpoint> createEndpoints(List<InetAddress> addresses, int port) {
    return addresses.stream().map(each -> new Endpoint(new InetSocketAddress(each, port))).toList();
  }

  @Override
  public void close() {
    executor.shutdownNow();
    resolver.close();
  }
}
