package dev.weir.core.replication;

import dev.weir.core.net.NodeId;
import dev.weir.core.replication.pull.PartitionPuller;
import dev.weir.core.replication.pull.PullOptions;
import dev.weir.core.replication.pull.RepairContext;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.ProgressMeter;
import dev.weir.core.runtime.WorkProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The repair that an operator starts: each owned partition is synced from both other replicas. A
 * full repair first rebuilds the partition's tree, and covers the data below the watermark too.
 *
 * <p>Thread ownership: the event loop.
 */
final class ManualRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(ManualRepair.class);

  /** About 1 ms of a low-priority reader thread, and at most 0.25 ms of the event loop. */
  private static final int REBUILD_STEP_KEY_COUNT = 1024;

  /** At the fleet's rate, a rebuild then takes about 5% of a core (journal/write-tail.md). */
  private static final long REBUILD_KEY_COST_BYTES = 64;

  private static final int MAX_SYNC_ATTEMPT_COUNT = 3;
  private static final long RETRY_DELAY_MS = 1_000;

  private final RepairContext context;
  private final PartitionPuller sync;
  private Round latestRound;
  private boolean isRerunRequested;
  private boolean isFullRerunRequested;

  private final class Round {
    /** One element per unfinished sync. */
    final List<NodeId> pendingSources = new ArrayList<>();

    final ProgressMeter meter = new ProgressMeter(context.loop());
    @Nullable String lastError;
    boolean isFull;
    int pendingRebuildCount;
    int pendingPartitionCount;
    int failedPartitionCount;
  }

  ManualRepair(RepairContext context, PartitionPuller sync) {
    this.context = context;
    this.sync = sync;
    this.latestRound = new Round();
  }

  boolean isRunning() {
    return latestRound.pendingPartitionCount > 0;
  }

  int getPendingPartitionCount() {
    return latestRound.pendingPartitionCount;
  }

  int getFailedPartitionCount() {
    return latestRound.failedPartitionCount;
  }

  WorkProgress getProgress() {
    WorkProgress progress = latestRound.meter.getProgress(getPendingPartitionCount());
    return isRunning() ? progress : new WorkProgress(progress.doneCount(), 0, 0, 0L);
  }

  @Nullable String getLastError() {
    return latestRound.lastError;
  }

  /**
   * Requests made during a repair are served together by one further repair. A repair that waits
   * only for cooled-down peers is replaced at once, so that a degraded host blocks no later repair.
   */
  void startRepair(boolean isFull) {
    isRerunRequested = true;
    isFullRerunRequested |= isFull;
    if (latestRound.pendingRebuildCount == 0
        && latestRound.pendingSources.stream().noneMatch(context.isPeerUsable())) {
      startRequestedRound();
    }
  }

  private void startRequestedRound() {
    // A replacement takes over the unfinished syncs, so it is at least as thorough.
    boolean isFull = isFullRerunRequested || (isRunning() && latestRound.isFull);
    isRerunRequested = false;
    isFullRerunRequested = false;
    List<Integer> partitionIndexes = context.getOwnedPartitions();
    var round = new Round();
    round.isFull = isFull;
    round.pendingRebuildCount = partitionIndexes.size();
    round.pendingPartitionCount = partitionIndexes.size();
    latestRound = round;
    List<CompletableFuture<Void>> repairs = new ArrayList<>();
    // Trees are rebuilt one at a time, while the syncs of the finished ones proceed.
    CompletableFuture<Void> previousRebuild = CompletableFuture.completedFuture(null);
    for (int partitionIndex : partitionIndexes) {
      CompletableFuture<Void> rebuild =
          isFull
              ? previousRebuild.thenCompose(result -> rebuildTree(partitionIndex))
              : previousRebuild;
      previousRebuild = rebuild.exceptionally(failure -> null);
      repairs.add(
          rebuild
              .whenComplete((result, failure) -> round.pendingRebuildCount--)
              .thenCompose(result -> syncPartition(round, partitionIndex))
              .handle(
                  (result, failure) -> {
                    round.pendingPartitionCount--;
                    if (failure == null) {
                      round.meter.recordDone(1);
                    } else {
                      round.failedPartitionCount++;
                      round.lastError = context.loop().failIfUnexpected(failure).getMessage();
                      LOGGER.warn(
                          "repair of partitionIndex={} failed: {}",
                          partitionIndex,
                          round.lastError);
                    }
                    return null;
                  }));
    }
    Futures.detachFuture(
        context.loop(), Futures.collectResults(repairs).thenRun(() -> finishRound(round)));
  }

  private void finishRound(Round round) {
    if (round == latestRound && isRerunRequested) {
      startRequestedRound();
    }
  }

  private CompletableFuture<Void> rebuildTree(int partitionIndex) {
    long keyCount = context.store().getKeyCount(partitionIndex);
    long stepKeyCount = Math.min(keyCount, REBUILD_STEP_KEY_COUNT);
    long lastStepKeyCount = (keyCount - 1) % REBUILD_STEP_KEY_COUNT + 1;
    return Futures.repeatUntilDone(
            context.loop(),
            () ->
                context
                    .scheduler()
                    .submit(
                        WorkClass.REBUILD,
                        REBUILD_KEY_COST_BYTES * stepKeyCount,
                        () ->
                            context.store().rebuildTreeStep(partitionIndex, REBUILD_STEP_KEY_COUNT))
                    .whenComplete(
                        (isDone, failure) ->
                            context.counters().keysScanned +=
                                Boolean.TRUE.equals(isDone) ? lastStepKeyCount : stepKeyCount))
        .thenRun(() -> context.counters().treesRebuilt++);
  }

  private CompletableFuture<List<Void>> syncPartition(Round round, int partitionIndex) {
    List<NodeId> sources = context.getOtherReplicas(partitionIndex);
    round.pendingSources.addAll(sources);
    return Futures.collectResults(
        sources.stream()
            .map(
                source ->
                    syncWithRetries(round, partitionIndex, source, 1)
                        .whenComplete((result, failure) -> round.pendingSources.remove(source)))
            .toList());
  }

  private CompletableFuture<Void> syncWithRetries(
      Round round, int partitionIndex, NodeId source, int attemptNumber) {
    BooleanSupplier isObsolete =
        () ->
            round != latestRound
                || !context.getPlacement(partitionIndex).isReplica(context.node().selfId());
    PullOptions options = PullOptions.of(WorkClass.COMPARISON).withCancellation(isObsolete);
    return sync.syncFrom(
            partitionIndex, source, round.isFull ? options.withLeafComparison() : options)
        .thenRun(() -> {})
        .exceptionallyCompose(
            failure -> {
              context.loop().failIfUnexpected(failure);
              if (isObsolete.getAsBoolean()) {
                return CompletableFuture.completedFuture(null);
              }
              if (attemptNumber == MAX_SYNC_ATTEMPT_COUNT) {
                return CompletableFuture.failedFuture(failure);
              }
              return context
                  .loop()
                  .delayMillis(RETRY_DELAY_MS)
                  .thenCompose(
                      elapsed -> syncWithRetries(round, partitionIndex, source, attemptNumber + 1));
            });
  }
}
