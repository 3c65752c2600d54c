package dev.weir.cli.warmup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weir.cli.api.Polling;
import dev.weir.cli.local.LocalCluster;
import dev.weir.core.Node;
import dev.weir.core.replication.RepairStatus;
import dev.weir.core.request.coordinator.Coordinator;
import dev.weir.core.request.replica.Replica;
import dev.weir.server.ServerSettings;
import dev.weir.server.WeirServer;
import dev.weir.server.logging.LogConfigurator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM compile a node's code while the node waits for its first load. A {@link
 * SyntheticCluster} in this process serves requests, loses a node and gets it back. See
 * journal/warm-up.md.
 *
 * <p>Invariant: the real node never waits for the warm-up, shares no state with it, and outlives
 * any failure of it. Real load ends it.
 */
public final class ServerWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(ServerWarmUp.class);

  private static final String DIRECTORY_NAME = "warm-up";

  /** Above the requests of an operator and of health checks. */
  static final int MAX_REAL_REQUEST_COUNT = 1_000;

  /** The time for clients to return to a restarted node. */
  private static final Duration RESTART_DELAY = Duration.ofSeconds(5);

  /** Keeps the synthetic nodes' last checkpoints out of the first seconds of real load. */
  private static final Duration CLOSE_DELAY = Duration.ofSeconds(5);

  /** The optimizing compiler takes a method after 5,000 to 15,000 calls. */
  private static final int WRITE_COUNT = 32_000;

  private final WeirServer server;
  private final Path directory;
  private final CompletableFuture<Long> result = new CompletableFuture<>();

  private ServerWarmUp(WeirServer server, Path dataDirectory) {
    this.server = server;
    directory = dataDirectory.resolve(DIRECTORY_NAME);
  }

  /** Starts the warm-up in the background, if the settings of {@code server} enable it. */
  public static void start(WeirServer server, Path dataDirectory, boolean isRestart) {
    var unused =
        start(server, dataDirectory, isRestart ? RESTART_DELAY : Duration.ZERO, WRITE_COUNT);
  }

  /** Returns the number of acknowledged synthetic writes, or the reason for an early end. */
  static CompletableFuture<Long> start(
      WeirServer server, Path dataDirectory, Duration delay, int writeCount) {
    var warmUp = new ServerWarmUp(server, dataDirectory);
    // Every synthetic thread inherits this group. The default handler would stop the real node.
    var group =
        new ThreadGroup(DIRECTORY_NAME) {
          @Override
          public void uncaughtException(Thread thread, Throwable cause) {
            warmUp.result.completeExceptionally(cause);
          }
        };
    var thread = new Thread(group, () -> warmUp.runAndCleanUp(delay, writeCount), DIRECTORY_NAME);
    LogConfigurator.muteThreads(group, LOG);
    thread.setDaemon(true);
    thread.start();
    return warmUp.result;
  }

  private void runAndCleanUp(Duration delay, int writeCount) {
    try {
      LocalCluster.deleteRecursively(directory); // The previous process may have been killed.
      if (!server.queryNode(node -> node.getContext().settings().get(ServerSettings.WARM_UP))) {
        result.complete(0L);
        return;
      }
      Polling.sleep(delay);
      long startNanos = System.nanoTime();
      long acknowledgedCount = runScenario(writeCount);
      LOG.info("warmed up the JVM in {} ms", NANOSECONDS.toMillis(System.nanoTime() - startNanos));
      result.complete(acknowledgedCount);
    } catch (IOException | RuntimeException e) {
      LOG.info("ended the JVM's warm-up early: {}", e.getMessage());
      result.completeExceptionally(e);
    }
  }

  private long runScenario(int writeCount) throws IOException {
    if (server.queryNode(node -> node.getContext().store().getStatus().diskLow())) {
      throw new CancellationException("the disk is nearly full");
    }
    try (var cluster = new SyntheticCluster(directory)) {
      for (int index = 0; index < SyntheticCluster.NODE_COUNT; index++) {
        checkIdle();
        cluster.addNode();
      }
      CompletableFuture<?> formation = cluster.initCluster();
      while (!formation.isDone()) {
        checkIdle();
        Polling.sleep(Duration.ofMillis(20));
      }
      formation.join();
      try (var load = new SyntheticLoad(cluster.createClientBuilder(), this::checkIdle)) {
        load.sendRequests(writeCount / 8);
        // Early, so that the first optimized code already has the branches of a fault.
        cluster.stopLastNode();
        load.sendRequests(writeCount / 8);
        cluster.startLastNode();
        load.sendRequests(writeCount * 3 / 4);
        return load.getAcknowledgedCount();
      } catch (CancellationException e) {
        Polling.sleep(CLOSE_DELAY);
        throw e;
      }
    } finally {
      LocalCluster.deleteRecursively(directory);
    }
  }

  private void checkIdle() {
    if (server.queryNode(ServerWarmUp::countRequests) > MAX_REAL_REQUEST_COUNT) {
      throw new CancellationException("the node has load of its own");
    }
    // Clients avoid a node that has just returned, so it can be busy without any request.
    RepairStatus repair = server.queryNode(node -> node.getRepair().getStatus());
    long missingKeyCount = repair.catchUp() == null ? 0 : repair.catchUp().remainingCount();
    if (repair.keysRepaired() + missingKeyCount > MAX_REAL_REQUEST_COUNT) {
      throw new CancellationException("the node is catching up");
    }
  }

  private static long countRequests(Node node) {
    Replica.Status replica = node.getReplica().getStatus();
    Coordinator.Status coordinator = node.getCoordinator().getStatus();
    long coordinatedCount =
        Stream.of(coordinator.writes(), coordinator.reads())
            .flatMap(status -> status.outcomeCounts().values().stream())
            .mapToLong(Long::longValue)
            .sum();
    return coordinatedCount + replica.writeCount() + replica.hintWriteCount() + replica.readCount();
  }
}
