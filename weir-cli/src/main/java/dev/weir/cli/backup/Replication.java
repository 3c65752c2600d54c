package dev.weir.cli.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.Polling;
import dev.weir.cli.api.RequestRefusedException;
import dev.weir.cli.backup.ReplicationState.Cluster;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.server.backup.SlotRange;
import dev.weir.storage.io.DurableFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.HttpURLConnection;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs the streams from one cluster to another, and saves their progress in a directory. */
public record Replication(
    ClusterSeeds sourceSeeds,
    ClusterSeeds targetSeeds,
    Set<BackupSource.Flag> flags,
    Path directory,
    PrintWriter log) {
  /** The most restore requests that one node queues. */
  private static final int SENDER_COUNT = 64;

  private static final Duration SAVE_INTERVAL = Duration.ofMillis(100);
  private static final int SAVES_PER_METRICS_FILE = 10;

  /** Ends only with an exception. {@code streamCount} applies to a new directory. */
  public void runStreams(SlotRange slots, int streamCount) {
    try {
      DurableFiles.createDirectories(directory);
      try (FileChannel lock = FileChannel.open(directory.resolve("lock"), CREATE, WRITE)) {
        if (lock.tryLock() == null) {
          throw new CommandException("another `weir replication run` uses " + directory);
        }
        connectAndRun(slots, streamCount);
      }
    } catch (IOException e) {
      throw new CommandException("cannot write " + directory + ": " + e, e);
    }
  }

  private void connectAndRun(SlotRange slots, int streamCount) throws IOException {
    ReplicationState saved =
        ReplicationState.exists(directory) ? ReplicationState.readFrom(directory) : null;
    PageClient source =
        sourceSeeds.connectToCluster(saved == null ? Cluster.UNKNOWN : saved.source(), log);
    PageClient target = connectToTarget(saved == null ? Cluster.UNKNOWN : saved.target());
    if (source.getClusterId().equals(target.getClusterId())) {
      throw new CommandException("--host and --target belong to the same cluster");
    }
    if (saved != null
        && !(saved.source().id().equals(source.getClusterId())
            && saved.target().id().equals(target.getClusterId())
            && saved.slots().equals(slots))) {
      throw new CommandException(
          "%s replicates slots %s from cluster %s to cluster %s; use a new --dir for other slots or clusters"
              .formatted(directory, saved.slots(), saved.source().id(), saved.target().id()));
    }
    runFrom(
        source,
        target,
        saved != null
            ? saved
            : new ReplicationState(
                Cluster.of(source),
                Cluster.of(target),
                slots,
                slots.splitRange(source.getPartitionCount(), streamCount).stream()
                    .map(
                        it ->
                            createStream(it, it.listPartitions(source.getPartitionCount()).size()))
                    .toList(),
                ReplicationState.Confirmation.NONE));
  }

  private PageClient connectToTarget(Cluster known) {
    try {
      return targetSeeds.connectToCluster(known, log);
    } catch (RequestRefusedException e) {
      if (e.getHttpStatus() != HttpURLConnection.HTTP_UNAUTHORIZED) {
        throw e;
      }
      throw new CommandException(
          "the standby needs its own operator password; set WEIR_TARGET_OPERATOR_PASSWORD or pass --target-password-file",
          e);
    }
  }

  private static ReplicationState.Stream createStream(SlotRange slots, int partitionCount) {
    return new ReplicationState.Stream(
        slots,
        PageClient.NOW_CURSOR,
        new ReplicationState.PendingCopy(partitionCount, List.of()),
        /* caughtUpAtMs= */ 0,
        /* keyCount= */ 0,
        /* lossCount= */ 0,
        /* error= */ "");
  }

  private void runFrom(PageClient source, PageClient target, ReplicationState saved)
      throws IOException {
    ExecutorService threads = Executors.newCachedThreadPool();
    ExecutorService senders = Executors.newFixedThreadPool(SENDER_COUNT);
    try {
      var standby = new RestoreTarget(target, flags, directory, log);
      var monitor = new LinkMonitor(source, target, directory, log, saved);
      List<ReplicationStream> streams =
          saved.streams().stream()
              .map(
                  it ->
                      new ReplicationStream(
                          source, standby, monitor::awaitLossCount, senders, log, it))
              .toList();
      List<Runnable> tasks =
          new ArrayList<>(List.of(() -> monitor.watchTarget(streams), monitor::serveRequests));
      streams.forEach(stream -> tasks.add(stream::runSteps));
      CompletableFuture<?> failure =
          CompletableFuture.anyOf(
              tasks.stream()
                  .map(task -> CompletableFuture.runAsync(task, threads))
                  .toArray(CompletableFuture<?>[]::new));
      long reportedCount = 0;
      for (long saveCount = 0; !failure.isDone(); saveCount++) {
        ReplicationState state = monitor.createState(streams);
        long count = standby.getPresumedReplacedCount();
        if (count > 2 * reportedCount) { // Bounds the log of a writer that keeps restarting.
          reportedCount = count;
          log.println(
              "weir: the standby has skipped or removed %,d values that it presumes replaced; a writer that restarted its sequence needs a higher EPOCH"
                  .formatted(count));
          log.flush();
        }
        state.writeTo(directory);
        if (saveCount % SAVES_PER_METRICS_FILE == 0) {
          state.writeMetricsTo(directory);
        }
        Polling.sleep(SAVE_INTERVAL);
      }
      failure.join();
    } finally {
      threads.shutdownNow();
      senders.shutdownNow();
    }
  }

  /**
   * Returns whether the link that uses {@code directory} confirms, within {@code timeout}, that the
   * target has every write that was acknowledged before this call.
   */
  public static boolean awaitCompleteness(Path directory, Duration timeout) {
    String id = UUID.randomUUID().toString();
    try {
      return Polling.waitUntil(
          timeout,
          () -> {
            if (!ReplicationState.exists(directory)) {
              return false;
            }
            WaitRequests.renewRequest(directory, id);
            return ReplicationState.readFrom(directory)
                .confirmation()
                .answeredRequests()
                .contains(id);
          });
    } finally {
      WaitRequests.cancelRequest(directory, id);
    }
  }
}
