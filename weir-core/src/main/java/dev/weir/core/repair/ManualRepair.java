package dev.weir.core.repair;

import dev.weir.core.net.NodeId;
import dev.weir.core.repair.sync.AsyncLoops;
import dev.weir.core.repair.sync.PartitionSync;
import dev.weir.core.repair.sync.RepairContext;
import dev.weir.core.repair.sync.SyncOptions;
import dev.weir.core.repair.sync.SyncQueue;
import dev.weir.core.scheduler.WorkClass;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The repair that an operator starts: each owned partition is synced from both other replicas. A
 * full repair first rebuilds the partition's tree, and then compares by key hash.
 *
 * <p>Thread ownership: the event loop.
 */
final class ManualRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(ManualRepair.class);

  /** About 1 ms of index scan. */
  private static final int REBUILD_STEP_KEY_COUNT = 1024;

  private static final long REBUILD_STEP_COST_BYTES = REBUILD_STEP_KEY_COUNT * 64L;
  private static final int MAX_SYNC_ATTEMPT_COUNT = 3;
  private static final long RETRY_DELAY_MS = 1_000;

  private final RepairContext context;
  private final PartitionSync sync;
  private final SyncQueue queue;
  private boolean isRunning;
  private boolean isRerunRequested;
  private boolean isFullRerunRequested;
  private int pendingPartitionCount;
  private int failedPartitionCount;

  ManualRepair(RepairContext context, PartitionSync sync) {
    this.context = context;
    this.sync = sync;
    this.queue = sync.createQueue();
  }

  boolean isRunning() {
    return isRunning;
  }

  int getPendingPartitionCount() {
    return pendingPartitionCount;
  }

  int getFailedPartitionCount() {
    return failedPartitionCount;
  }

  /** Requests made during a repair are served together by one further repair. */
  void startRepair(boolean isFull) {
    if (isRunning) {
      isRerunRequested = true;
      isFullRerunRequested |= isFull;
      return;
    }
    List<Integer> partitionIndexes = context.getOwnedPartitions();
    isRunning = true;
    pendingPartitionCount = partitionIndexes.size();
    failedPartitionCount = 0;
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
              .thenCompose(result -> syncPartition(partitionIndex, isFull))
              .handle(
                  (result, failure) -> {
                    pendingPartitionCount--;
                    if (failure != null) {
                      failedPartitionCount++;
                      LOGGER.warn(
                          "repair of partitionIndex={} failed: {}",
                          partitionIndex,
                          context.loop().failIfUnexpected(failure).getMessage());
                    }
                    return null;
                  }));
    }
    AsyncLoops.detachFuture(
        context.loop(), AsyncLoops.collectResults(repairs).thenRun(this::finishRepair));
  }

  private void finishRepair() {
    isRunning = false;
    if (isRerunRequested) {
      boolean isFull = isFullRerunRequested;
      isRerunRequested = false;
      isFullRerunRequested = false;
      startRepair(isFull);
    }
  }

  private CompletableFuture<Void> rebuildTree(int partitionIndex) {
    long keyCount = context.store().getKeyCount(partitionIndex);
    long stepKeyCount = Math.min(keyCount, REBUILD_STEP_KEY_COUNT);
    return AsyncLoops.repeatUntilDone(
            context.loop(),
            () ->
                context
                    .scheduler()
                    .submit(
                        WorkClass.REBUILD,
                        REBUILD_STEP_COST_BYTES * stepKeyCount / REBUILD_STEP_KEY_COUNT,
                        () ->
                            context.store().rebuildTreeStep(partitionIndex, REBUILD_STEP_KEY_COUNT))
                    .whenComplete(
                        (isDone, failure) -> context.counters().keysScanned += stepKeyCount))
        .thenRun(() -> context.counters().treesRebuilt++);
  }

  private CompletableFuture<List<Void>> syncPartition(int partitionIndex, boolean isFull) {
    SyncOptions options = SyncOptions.of(WorkClass.EXCHANGE);
    return AsyncLoops.collectResults(
        context.getOtherReplicas(partitionIndex).stream()
            .map(
                source ->
                    syncWithRetries(
                        partitionIndex, source, isFull ? options.withLeafComparison() : options, 1))
            .toList());
  }

  private CompletableFuture<Void> syncWithRetries(
      int partitionIndex, NodeId source, SyncOptions options, int attemptNumber) {
    return queue
        .submitSync(
            partitionIndex,
            source,
            () ->
                context.getPlacement(partitionIndex).isReplica(context.node().selfId())
                    ? sync.syncFrom(partitionIndex, source, options).thenRun(() -> {})
                    : CompletableFuture.<Void>completedFuture(null))
        .exceptionallyCompose(
            failure -> {
              context.loop().failIfUnexpected(failure);
              if (attemptNumber == MAX_SYNC_ATTEMPT_COUNT) {
                return CompletableFuture.failedFuture(failure);
              }
              return context
                  .loop()
                  .delayMillis(RETRY_DELAY_MS)
                  .thenCompose(
                      elapsed ->
                          syncWithRetries(partitionIndex, source, options, attemptNumber + 1));
            });
  }
}
