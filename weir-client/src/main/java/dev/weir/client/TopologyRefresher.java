package dev.weir.client;

import static java.util.Objects.requireNonNull;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Reply;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the topology current, periodically and after a cool-down. Name lookups and parsing run on
 * its own thread, never on an event loop.
 */
final class TopologyRefresher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TopologyRefresher.class);
  private static final long PERIOD_MS = 10_000;

  /** Merges the requests of one incident, and lets the servers notice the failure first. */
  private static final long REQUEST_DELAY_MS = 500;

  private static final Command<Reply> SLOT_TABLE =
      QueryCommand.create(Function.identity(), "CLUSTER", "SLOTTABLE");

  private final List<InetSocketAddress> seeds;
  private final Function<Operation<Reply>, CompletableFuture<Reply>> submitter;
  private final Consumer<Topology> listener;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("weir-client-topology", true));
  private final AtomicBoolean refreshQueued = new AtomicBoolean();
  private volatile Topology topology;

  TopologyRefresher(
      List<InetSocketAddress> seeds,
      Function<Operation<Reply>, CompletableFuture<Reply>> submitter,
      Consumer<Topology> listener) {
    this.seeds = seeds;
    this.submitter = submitter;
    this.listener = listener;
    topology = Topology.createFromSeeds(resolveSeeds());
  }

  Topology getTopology() {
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
    List<InetSocketAddress> resolvedSeeds = resolveSeeds();
    List<InetSocketAddress> targets = new ArrayList<>(topology.getNodes());
    Collections.shuffle(targets);
    targets.addAll(resolvedSeeds);
    try {
      Reply reply = submitter.apply(new Operation<>(SLOT_TABLE, Operation.NO_SLOT, targets)).join();
      topology = topology.applyReply(reply, resolvedSeeds);
    } catch (CompletionException failure) {
      throw (WeirException) requireNonNull(failure.getCause());
    } catch (RuntimeException malformed) {
      throw new RefusedException(ErrorCode.ERR, "malformed CLUSTER SLOTTABLE reply: " + malformed);
    }
    listener.accept(topology);
  }

  private List<InetSocketAddress> resolveSeeds() {
    return seeds.stream().map(Topology::resolveAddress).toList();
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
