package dev.weir.storage.maintenance;

import dev.weir.core.store.Origin;
import dev.weir.storage.checkpoint.Checkpointer;
import dev.weir.storage.index.KeyFilters;
import dev.weir.storage.space.DiskSpace;
import dev.weir.storage.space.SpaceUse;
import dev.weir.storage.state.DataLossTracker;
import dev.weir.storage.write.DeltaWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Rotates through the deferrable jobs, one step at a time. Event loop only. */
public final class Maintenance {
  /** Keeps a step's share of the event loop under a millisecond. */
  private static final long MAX_STEP_BYTES = 1 << 20;

  private static final double PENDING_BACKLOG = 0.05;

  /** Every new key costs a lookup until the filters are rebuilt. */
  private static final double FILTER_BACKLOG = 0.3;

  private final KeyFilters filters;
  private final DeltaWriter writer;
  private final DataLossTracker dataLoss;
  private final SegmentCleaner cleaner;
  public final RunMerger merger;
  private final RunGarbageScan garbageScan;
  private final Checkpointer checkpointer;
  private final TombstoneCollector collector;
  private final List<LongFunction<CompletableFuture<Long>>> jobs;
  private int nextJobIndex;
  private boolean isRunning;
  private boolean needsFilterRebuild;
  private double collectionBacklog;

  public Maintenance(
      KeyFilters filters,
      Checkpointer checkpointer,
      DeltaWriter writer,
      DiskSpace diskSpace,
      DataLossTracker dataLoss,
      SegmentCleaner cleaner,
      TombstoneCollector collector,
      Scrubber scrubber,
      RunMerger merger,
      RunCollector runCollector,
      RunGarbageScan garbageScan,
      ValueRelocator relocator) {
    this.merger = merger;
    this.garbageScan = garbageScan;
    this.checkpointer = checkpointer;
    this.filters = filters;
    this.writer = writer;
    this.dataLoss = dataLoss;
    this.cleaner = cleaner;
    this.collector = collector;
    this.jobs =
        List.of(
            // Three turns, because only the cleaner's backlog holds recovery back.
            cleaner::runStep,
            cleaner::runStep,
            cleaner::runStep,
            maxBytes ->
                diskSpace.hasQuota(SpaceUse.DELETION)
                    ? collector.runStep(maxBytes)
                    : CompletableFuture.completedFuture(0L),
            garbageScan::runStep,
            merger::runStep,
            runCollector::runStep,
            relocator::runUnpinStep,
            checkpointer::runFilterStep,
            scrubber::runSweepStep,
            scrubber::runScrubStep);
  }

  public CompletableFuture<Long> runStep(long maxBytes) {
    if (isRunning || !writer.hasBufferSpace(Origin.REPAIR)) {
      return CompletableFuture.completedFuture(0L);
    }
    isRunning = true;
    return runNextJob(Math.max(1, Math.min(maxBytes, MAX_STEP_BYTES)), jobs.size())
        .whenComplete((unused, failure) -> isRunning = false);
  }

  private CompletableFuture<Long> runNextJob(long maxBytes, int remainingJobCount) {
    var job = jobs.get(nextJobIndex);
    nextJobIndex = (nextJobIndex + 1) % jobs.size();
    return job.apply(maxBytes)
        .thenCompose(
            byteCount ->
                byteCount > 0 || remainingJobCount == 1
                    ? CompletableFuture.completedFuture(byteCount)
                    : runNextJob(maxBytes, remainingJobCount - 1));
  }

  public boolean canFreeSpace() {
    return merger.isFreeingSpace() || cleaner.canFreeSegment();
  }

  public void refreshBacklog() {
    cleaner.selectVictim();
    collectionBacklog = collector.getBacklog();
    needsFilterRebuild = filters.needsRebuild();
  }

  /** Reaches 1 at twice the allowed garbage. */
  public double getUrgentBacklog() {
    double backlog = Math.max(cleaner.getPressure() - 1, collectionBacklog);
    return Math.min(1, Math.max(backlog, checkpointer.getFlushBacklog()));
  }

  public double getBacklog() {
    double backlog = Math.max(getUrgentBacklog(), merger.getBacklog());
    backlog = Math.max(backlog, needsFilterRebuild ? FILTER_BACKLOG : 0);
    boolean hasWork = backlog > 0 || garbageScan.hasWork() || !dataLoss.damagedSegmentIds.isEmpty();
    return hasWork ? Math.min(1, Math.max(PENDING_BACKLOG, backlog)) : 0;
  }
}
