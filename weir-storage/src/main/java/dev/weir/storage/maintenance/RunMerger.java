package dev.weir.storage.maintenance;

import dev.weir.core.runtime.OperationException;
import dev.weir.storage.checkpoint.Checkpointer;
import dev.weir.storage.checkpoint.MergePlanner;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.run.LostEntriesException;
import dev.weir.storage.run.RunWriter;
import dev.weir.storage.run.StoredRun;
import dev.weir.storage.space.DiskSpace;
import dev.weir.storage.space.SpaceUse;
import dev.weir.storage.state.DataLossTracker;
import dev.weir.storage.state.StoreResources;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs the merges of {@link MergePlanner} as maintenance. Event loop only; one step at a time. */
public final class RunMerger {
  /** After this many checkpoints, the next merges are due. */
  private static final int FULL_BACKLOG_CHECKPOINT_COUNT = 16;

  /** A busy node runs few steps, so they grow with the backlog, up to this factor. */
  private static final int MAX_STEP_FACTOR = 16;

  private static final long LOW_DISK_PLAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final StoreResources resources;
  private final MergePlanner planner;
  private final Checkpointer checkpointer;
  private final DiskSpace diskSpace;
  private final DataLossTracker dataLoss;
  private final ArrayDeque<MergePlanner.Merge> queue = new ArrayDeque<>();

  /** They stay here until they are removed, which can be after the scrubber's sweep. */
  private final IntSet damagedIds = new IntOpenHashSet();

  private @Nullable MergeJob job;

  /** Whether the queue frees space or removes damage, and so may use a low disk. */
  private boolean isRewriting;

  private long plannedRevision = -1;
  private long plannedCheckpointCount;
  private long plannedNanos = System.nanoTime();

  public RunMerger(
      StoreResources resources,
      MergePlanner planner,
      Checkpointer checkpointer,
      DiskSpace diskSpace,
      DataLossTracker dataLoss) {
    this.resources = resources;
    this.planner = planner;
    this.checkpointer = checkpointer;
    this.diskSpace = diskSpace;
    this.dataLoss = dataLoss;
  }

  public double getBacklog() {
    double checkpointCount = planner.getCheckpointCount() - plannedCheckpointCount + 1.0;
    return job == null && queue.isEmpty()
        ? 0
        : Math.min(1, checkpointCount / FULL_BACKLOG_CHECKPOINT_COUNT);
  }

  boolean isFreeingSpace() {
    return job != null && isRewriting;
  }

  /** Returns the bytes processed, or 0 if no merge is due or has room. */
  CompletableFuture<Long> runStep(long maxBytes) {
    for (int segmentId : dataLoss.damagedSegmentIds) {
      if (Addresses.isRunSegment(segmentId)
          && resources.segments.hasSegment(segmentId)
          && damagedIds.add(segmentId)) {
        discardPlan();
      }
    }
    if (job == null) {
      planIfChanged();
      job = startJob();
      if (job != null) {
        diskSpace.setUnwrittenMergeBytes(job.estimateUnwrittenBytes());
        return diskSpace.awaitMeasurement().thenApply(unused -> 1L);
      }
    }
    MergeJob running = job;
    if (running == null) {
      return CompletableFuture.completedFuture(0L);
    }

    if (!running.merges.stream().allMatch(this::isCurrent)) {
      return abortJob(running);
    }
    if (!diskSpace.hasQuota(getSpaceUse())) {
      return abortJob(running).thenApply(unused -> 0L);
    }

    long stepBytes = (long) (maxBytes * Math.pow(MAX_STEP_FACTOR, getBacklog()));
    return resources
        .mergeThread
        .call(() -> running.writeEntries(stepBytes))
        .thenCompose(
            byteCount -> {
              diskSpace.setUnwrittenMergeBytes(running.estimateUnwrittenBytes());
              if (running.isWritten()) {
                if (!running.merges.stream().allMatch(this::isCurrent)) {
                  return abortJob(running);
                }
                job = null;
                running.commitRuns(dataLoss);
                checkpointer.startIfSegmentsAreFree();
              }
              return CompletableFuture.completedFuture(byteCount);
            })
        .exceptionallyCompose(failure -> handleFailure(running, failure));
  }

  private CompletableFuture<Long> handleFailure(MergeJob failed, Throwable failure) {
    Throwable cause = OperationException.unwrap(failure);
    if (cause instanceof LostEntriesException loss) {
      dataLoss.dropEntries(loss);
      return abortJob(failed);
    }
    return cause instanceof IOException
        ? abortJob(failed).thenCompose(unused -> CompletableFuture.failedFuture(cause))
        : CompletableFuture.failedFuture(cause);
  }

  private CompletableFuture<Long> abortJob(MergeJob aborted) {
    diskSpace.setUnwrittenMergeBytes(0);
    job = null;
    discardPlan();
    // After a failure, the next start deletes the files.
    return resources.mergeThread.run(aborted::deleteSegments).handle((unused, failure) -> 1L);
  }

  private void discardPlan() {
    queue.clear();
    plannedRevision = -1;
  }

  /** A segment that was removed at its expiry would read as corrupt. */
  private boolean isCurrent(MergePlanner.Merge merge) {
    return merge.inputs().stream().noneMatch(StoredRun::isRetired)
        && merge.copiedIds().intStream().allMatch(resources.segments::hasSegment);
  }

  private SpaceUse getSpaceUse() {
    return isRewriting ? SpaceUse.CLEANING : SpaceUse.CLIENT_VALUE;
  }

  private void planIfChanged() {
    if (!queue.isEmpty()) {
      return;
    }
    boolean isDue =
        planner.updateIdleWindows()
            || plannedRevision != resources.runs.getRevision()
            || (diskSpace.isLow()
                && System.nanoTime() - plannedNanos > LOW_DISK_PLAN_INTERVAL_NANOS);
    if (!isDue) {
      return;
    }
    plannedRevision = resources.runs.getRevision();
    plannedCheckpointCount = planner.getCheckpointCount();
    plannedNanos = System.nanoTime();
    damagedIds.removeIf(segmentId -> !resources.segments.hasSegment(segmentId));
    if (!damagedIds.isEmpty()) {
      queue.addAll(planner.planRewrites(damagedIds::contains));
    }
    if (queue.isEmpty() && !diskSpace.isLow()) {
      queue.addAll(planner.planMerges(checkpointer.getExpiryTime().wallMs()));
      isRewriting = queue.isEmpty();
    } else {
      isRewriting = true;
    }
    if (queue.isEmpty()) {
      queue.addAll(planner.planCleaning(diskSpace.isLow(), diskSpace.getGarbageLimitBytes()));
    }
  }

  /** Takes merges of one window from the queue, up to about a segment of output. */
  private @Nullable MergeJob startJob() {
    var merges = new ArrayList<MergePlanner.Merge>();
    long quotaBytes =
        diskSpace.hasQuota(getSpaceUse()) ? diskSpace.getQuotaBytes(getSpaceUse()) : 0;
    long outputBytes = 0;
    long entryCount = 0;
    for (MergePlanner.Merge merge; (merge = queue.peek()) != null; queue.remove()) {
      if (!merges.isEmpty()
          && (merge.computeScope().window() != merges.get(0).computeScope().window()
              || outputBytes + merge.outputBytes()
                  > Math.min(quotaBytes, resources.segments.getSegmentBytes())
              || entryCount >= RunWriter.MAX_ENTRY_COUNT)) {
        break;
      }
      if (isCurrent(merge) && merge.outputBytes() < quotaBytes) {
        merges.add(merge);
        outputBytes += merge.outputBytes();
        entryCount += merge.countEntries();
      }
    }
    return merges.isEmpty() ? null : new MergeJob(resources, merges);
  }
}
