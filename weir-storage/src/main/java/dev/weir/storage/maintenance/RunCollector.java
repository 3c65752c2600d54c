package dev.weir.storage.maintenance;

import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.ExpiryTime;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.store.tree.TermSum;
import dev.weir.storage.run.BlockReader;
import dev.weir.storage.run.LostEntriesException;
import dev.weir.storage.run.RunCursor;
import dev.weir.storage.run.RunLayout;
import dev.weir.storage.run.StoredRun;
import dev.weir.storage.state.DataLossTracker;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.StoreResources;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Retires the runs whose values have reached their TTL and whose markers the watermark has passed.
 * A reader thread sums the terms of a run's live entries, and the event loop subtracts that sum
 * from the tree. Nothing is written for any key. Event loop only; one step at a time.
 */
public final class RunCollector {
  /** What an entry costs the scheduler. */
  private static final int BYTES_PER_ENTRY = 64;

  /** A collection restarts a rebuild of the tree, so it waits for one that is making progress. */
  private static final long REBUILD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** {@code liveCount} and {@code tree} are those at its start. */
  private record Job(
      StoredRun stored, int liveCount, HashTree tree, TermSum terms, RunCursor cursor) {}

  private final StoreResources resources;
  private final KeyIndex index;
  private final DataLossTracker dataLoss;
  private final Supplier<ExpiryTime> expiryTime;
  private final ArrayDeque<StoredRun> dueRuns = new ArrayDeque<>();
  private boolean mayHaveDueRuns = true;
  private @Nullable Job job;

  public RunCollector(
      StoreResources resources,
      KeyIndex index,
      DataLossTracker dataLoss,
      Supplier<ExpiryTime> expiryTime) {
    this.expiryTime = expiryTime;
    this.resources = resources;
    this.index = index;
    this.dataLoss = dataLoss;
  }

  /** Makes a later step look for due runs. */
  public void requestSearch() {
    mayHaveDueRuns = true;
  }

  private boolean isDue(StoredRun stored) {
    int partitionIndex = stored.scope.partitionIndex();
    if (stored.isRetired()
        || stored.scope.lastCollectionMs()
            >= index.getOrCreateSummary(partitionIndex).getDueTimeMs()) {
      return false;
    }
    KeyIndex.TreeRebuild rebuild = index.rebuilds.get(partitionIndex);
    return stored.getLayout().valueShares().stream().allMatch(this::hasReachedTtl)
        && (rebuild == null || System.nanoTime() - rebuild.lastStepNanos > REBUILD_TIMEOUT_NANOS);
  }

  /** Below the watermark, wall time need not agree: a fast clock may have set the expiry. */
  private boolean hasReachedTtl(RunLayout.Share share) {
    return !resources.segments.hasSegment(share.segmentId())
        || expiryTime.get().hasReachedTtl(resources.segments.getExpiry(share.segmentId()));
  }

  private @Nullable Job startJob() {
    if (dueRuns.isEmpty() && mayHaveDueRuns) {
      mayHaveDueRuns = false;
      resources.runs.listRuns().stream().filter(this::isDue).forEach(dueRuns::add);
    }
    for (StoredRun stored; (stored = dueRuns.poll()) != null; ) {
      if (isDue(stored)) {
        HashTree tree = index.getOrCreateSummary(stored.scope.partitionIndex()).getTree();
        var blocks =
            new BlockReader(resources.files, resources.format, BlockReader.READ_AHEAD_BYTES);
        return new Job(
            stored,
            stored.getLiveCount(),
            tree,
            tree.createTermSum(),
            new RunCursor(stored.run, KeyRange.ALL, blocks));
      }
    }
    return null;
  }

  /** Returns the bytes processed, or 0 if no run is due. */
  CompletableFuture<Long> runStep(long maxBytes) {
    Job running = job != null ? job : startJob();
    job = null;
    if (running == null) {
      return CompletableFuture.completedFuture(0L);
    }
    long maxCount = maxBytes / BYTES_PER_ENTRY / 4 + 1;
    return resources
        .backgroundReaders
        .call(() -> addTerms(running, maxCount))
        .handle(
            (entryCount, failure) -> {
              if (failure != null) {
                if (OperationException.unwrap(failure) instanceof LostEntriesException loss) {
                  dataLoss.dropEntries(loss);
                  return 1L;
                }
                throw new CompletionException(failure);
              }
              if (entryCount == maxCount) {
                job = running;
              } else {
                finishJob(running);
              }
              return (entryCount + 1) * BYTES_PER_ENTRY;
            });
  }

  /** Blocks. */
  private static long addTerms(Job running, long maxCount) throws IOException {
    RunCursor cursor = running.cursor();
    long entryCount = 0;
    for (; entryCount < maxCount && cursor.nextEntry(); entryCount++) {
      running.terms().addKey(cursor.getKey(), cursor.getMetadata());
    }
    return entryCount;
  }

  @SuppressWarnings("ReferenceEquality") // A rebuilt tree may have other buckets.
  private void finishJob(Job finished) {
    StoredRun stored = finished.stored();
    HashTree tree = index.getOrCreateSummary(stored.scope.partitionIndex()).getTree();
    if (isDue(stored) && stored.getLiveCount() == finished.liveCount() && tree == finished.tree()) {
      tree.removeTerms(finished.terms());
      index.subtractKeys(stored.scope.partitionIndex(), finished.liveCount());
      index.retireCollectedRun(stored);
    } else {
      dueRuns.add(stored);
    }
  }
}
