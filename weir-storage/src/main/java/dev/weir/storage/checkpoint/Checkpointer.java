package dev.weir.storage.checkpoint;

import dev.weir.core.runtime.ProcessShare;
import dev.weir.core.store.ExpiryTime;
import dev.weir.core.store.StoreException;
import dev.weir.storage.index.CheckpointWriter;
import dev.weir.storage.index.CheckpointWriter.Checkpoint;
import dev.weir.storage.index.FlushedRuns;
import dev.weir.storage.index.Generation;
import dev.weir.storage.index.Manifest;
import dev.weir.storage.index.PartitionSummary;
import dev.weir.storage.index.RunCandidates;
import dev.weir.storage.io.Pacer;
import dev.weir.storage.log.CommitLog;
import dev.weir.storage.log.CommitWriter;
import dev.weir.storage.log.PageReader;
import dev.weir.storage.log.ReplayPosition;
import dev.weir.storage.log.SegmentTable.Segment;
import dev.weir.storage.recovery.Recovery;
import dev.weir.storage.run.StoredRun;
import dev.weir.storage.space.DiskSpace;
import dev.weir.storage.space.SpaceUse;
import dev.weir.storage.state.DataLossTracker;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.StorageSettings;
import dev.weir.storage.state.StoreResources;
import dev.weir.storage.write.ClientWrites;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the index durable, which bounds the replay and frees segments. In order: snapshot the
 * cache, the summaries and the segment table in one task; sync every value that they refer to;
 * ingest them atomically; remove the segments that they no longer refer to. Event loop only.
 */
public final class Checkpointer {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);
  private static final long RETRY_DELAY_MS = 500;

  /** About 0.5 ms of work. */
  private static final int ROWS_PER_SLICE = 512;

  /** A checkpoint runs without pauses once the next one is this close to due. */
  private static final double URGENT_BACKLOG = 0.25;

  /** What a scanned key costs the scheduler. */
  private static final int FILTER_BYTES_PER_KEY = 32;

  /**
   * Each checkpoint advances a filter rebuild by about 6 keys per changed key. That costs less than
   * the lookups that it saves, and goes on when a saturated node has no time for maintenance.
   */
  private static final int FILTER_BYTES_PER_CACHE_BYTE = 2;

  /** A flush needs its values in the value cache, which also takes those that arrive meanwhile. */
  private static final double FLUSH_FRACTION_OF_CACHE = 0.375;

  /** With the other records in them, the pages of those values may fill 70% of the cache. */
  private static final double MAX_PAGE_BYTES_PER_FLUSH_BYTE = 1.875;

  private static final long MIN_FLUSH_BYTES = 8 << 20;

  /**
   * Each pass of a flush loads the values that are not cached into at most this fraction of the
   * heap.
   */
  private static final int FLUSH_HEAP_DIVISOR = 16;

  /** If merges are this far behind in a partition, more runs would make its reads too slow. */
  private static final int MAX_UNMERGED_RUN_COUNT = 256;

  /** A replay takes about as long for an imported key as for this much of the log. */
  private static final int LOG_BYTES_PER_IMPORTED_KEY = 1024;

  public final MergePlanner mergePlanner;
  private final long maxFlushBytes;
  private final StoreResources resources;
  private final KeyIndex index;
  private final CommitLog log;
  private final DiskSpace diskSpace;
  private final DataLossTracker dataLoss;
  private final ClientWrites clientWrites;
  private final long maxLogBytes;
  private final long maxCacheBytes;
  private final long maxRepairedBytes;
  private final long intervalNanos;
  private Manifest durableManifest;

  private boolean isRequested;

  /** {@link CommitLog#getAppendedBytes} at the last snapshot; negative for replayed bytes. */
  private long snapshotLogBytes;

  private long snapshotSavedBytes;
  private long snapshotNanos = System.nanoTime();
  private ExpiryTime expiryTime = ExpiryTime.NONE;
  private @Nullable CompletableFuture<Void> running;
  private @Nullable String error;
  private boolean isRebuildingFilters;
  private volatile boolean isUrgent;

  /**
   * A full state cache refuses writes, so a flush ends early once the next generation has a quarter
   * of it.
   */
  private volatile boolean isCacheFilling;

  /** {@link CommitLog#getAppendedBytes}, for the checkpoint thread. */
  private volatile long appendedLogBytes;

  private final class FlushPressure implements RunFlush.Pressure {
    @Override
    public boolean isUrgent() {
      return isUrgent;
    }

    @Override
    public boolean mustFinish() {
      return isCacheFilling || resources.checkpointThread.isClosed();
    }

    @Override
    public double getLogProgress() {
      return (double) appendedLogBytes / maxLogBytes;
    }
  }

  public Checkpointer(
      StoreResources resources,
      Recovery recovery,
      CommitLog log,
      DiskSpace diskSpace,
      ClientWrites clientWrites) {
    this.resources = resources;
    this.index = recovery.index;
    this.dataLoss = recovery.dataLoss;
    this.durableManifest = recovery.manifest;
    this.snapshotLogBytes = -recovery.getReplayedBytes();
    this.log = log;
    this.diskSpace = diskSpace;
    this.clientWrites = clientWrites;
    mergePlanner = new MergePlanner(resources);
    maxFlushBytes =
        Math.max(
            MIN_FLUSH_BYTES,
            (long)
                (FLUSH_FRACTION_OF_CACHE
                    * (resources.settings.get(StorageSettings.VALUE_CACHE_MIB) << 20)));
    maxLogBytes = resources.settings.get(StorageSettings.CHECKPOINT_KIB) << 10;
    // Fewer, larger files spare a filling node most index compactions (journal/bulk-fill.md).
    maxRepairedBytes = (resources.settings.get(StorageSettings.STATE_CACHE_MIB) << 20) / 4;
    // A replay may look up any other changed key, so their number bounds its time.
    maxCacheBytes = Math.min(maxRepairedBytes, Math.max(1 << 20, maxLogBytes / 20));
    intervalNanos =
        TimeUnit.MILLISECONDS.toNanos(
            resources.settings.get(StorageSettings.CHECKPOINT_INTERVAL_MS));
  }

  public void setExpiryTime(ExpiryTime time) {
    expiryTime = time;
  }

  public ExpiryTime getExpiryTime() {
    return expiryTime;
  }

  /**
   * Returns the work since the last snapshot, where 1 is the limit at which a checkpoint is due.
   */
  double getBacklog() {
    double repairedBytes = (double) index.cache.getRepairedBytes();
    return Math.max(
        Math.max(
            (double) (log.getAppendedBytes() - snapshotLogBytes) / maxLogBytes + getImportBacklog(),
            getFlushFraction()),
        (index.cache.getActiveBytes() - repairedBytes) / maxCacheBytes
            + repairedBytes / maxRepairedBytes);
  }

  /** Returns the part of {@link #getBacklog} that is imported keys. */
  public double getImportBacklog() {
    return (double) LOG_BYTES_PER_IMPORTED_KEY
        * index.cache.getImportedKeys().getKeyCount()
        / maxLogBytes;
  }

  /** Rises from 0 when a flush is due to 1 before its values exceed what it can borrow. */
  public double getFlushBacklog() {
    return 4 * (getFlushFraction() - 1);
  }

  private double getFlushFraction() {
    RunCandidates candidates = index.cache.getRunCandidates();
    long pageBytes = (long) candidates.getPageAddresses().size() * resources.pages.getPageBytes();
    return Math.max((double) candidates.getByteCount(), pageBytes / MAX_PAGE_BYTES_PER_FLUSH_BYTE)
        / maxFlushBytes;
  }

  public void startIfLarge() {
    double backlog = getBacklog();
    if (running != null) {
      appendedLogBytes = log.getAppendedBytes();
      isCacheFilling = index.cache.getActiveBytes() > maxRepairedBytes;
      isUrgent = backlog > URGENT_BACKLOG || !diskSpace.hasQuota(SpaceUse.CLIENT_VALUE);
    } else if (backlog >= resources.dueFraction
        || isWorthReclaiming(
            log.getAppendedBytes() - snapshotLogBytes + index.cache.getDirtyRowBytes())) {
      startIfRoomIsReleased();
    }
  }

  /** Frees the segments that the cleaner has emptied, before its next copies need their room. */
  public void startIfSegmentsAreFree() {
    if (running == null
        && isWorthReclaiming(
            listFreeSegments(clientWrites.getReplayStart()).stream()
                .mapToLong(Segment::fileBytes)
                .sum())) {
      startIfRoomIsReleased();
    }
  }

  private void startIfRoomIsReleased() {
    if (!diskSpace.isCheckpointRoomUnreleased()) {
      startCheckpoint();
    }
  }

  private boolean isWorthReclaiming(long garbageBytes) {
    return diskSpace.isLow() && garbageBytes >= diskSpace.getReclamationBatchBytes();
  }

  public void requestCheckpoint() {
    isRequested = true;
    startIfDue();
  }

  public void startIfDue() {
    boolean isDue =
        System.nanoTime() - snapshotNanos >= resources.dueFraction * intervalNanos
            || (diskSpace.isLow() && !listFreeSegments(clientWrites.getReplayStart()).isEmpty());
    if (running == null && (isRequested || (isDue && hasChanges()))) {
      startIfRoomIsReleased();
    }
    startIfLarge();
  }

  /** Needs no checkpoint, so it also frees a disk that is too full to write one. */
  public void removeExpiredSegments() {
    index.valueLog.closeExpiringSegments(expiryTime.wallMs());
    List<Segment> expired =
        resources.segments.listReclaimable(durableManifest.replayStart()).stream()
            .filter(segment -> segment.hasExpired(expiryTime))
            .filter(segment -> !resources.valueWriter.hasPendingCommit(segment.id()))
            .toList();
    if (!expired.isEmpty()) {
      diskSpace.removeExpiredSegments(expired);
    }
  }

  private boolean hasChanges() {
    return log.getAppendedBytes() > snapshotLogBytes
        || durableManifest.hasDataLoss() != dataLoss.isLossRecent()
        || index.summaries.values().stream().anyMatch(PartitionSummary::isDirty)
        || !listFreeSegments(clientWrites.getReplayStart()).isEmpty();
  }

  public boolean isFree(Segment segment) {
    return segment.liveBytes() == 0 || segment.hasExpired(expiryTime);
  }

  private List<Segment> listFreeSegments(ReplayPosition replayStart) {
    return resources.segments.listReclaimable(replayStart).stream().filter(this::isFree).toList();
  }

  /** Completes when a checkpoint of the present state is durable and its segments are removed. */
  public CompletableFuture<Void> forceCheckpoint() {
    return running == null ? startCheckpoint() : running.thenCompose(unused -> forceCheckpoint());
  }

  private CompletableFuture<Void> startCheckpoint() {
    var completion = new CompletableFuture<Void>();
    running = completion;
    log.flush();
    if (diskSpace.isLow()) {
      log.closeSegmentEarly(diskSpace.getReclamationBatchBytes() / 2);
    }
    index.valueLog.closeExpiringSegments(expiryTime.wallMs());
    index.valueLog.flush();
    long loggedBytes =
        log.getAppendedBytes() - snapshotLogBytes + log.getSavedBytes() - snapshotSavedBytes;
    snapshotSavedBytes = log.getSavedBytes();
    snapshotLogBytes = log.getAppendedBytes();
    appendedLogBytes = snapshotLogBytes;
    snapshotNanos = System.nanoTime();
    isUrgent = false;
    isCacheFilling = false;
    isRequested = false;

    var partitions = new ArrayList<PartitionSummary.Snapshot>();
    for (int partitionIndex : index.listPartitionIndexes()) {
      PartitionSummary summary = index.summaries.get(partitionIndex);
      if (summary.isDirty()) {
        partitions.add(summary.takeSnapshot(partitionIndex, expiryTime.stampMs()));
      }
    }
    ReplayPosition replayStart = clientWrites.getReplayStart();
    index.changeLog.sealBlock();
    List<Segment> freeSegments = listFreeSegments(replayStart);
    List<Segment> retainedSegments = resources.segments.listSegments();
    retainedSegments.removeAll(new HashSet<>(freeSegments));
    // Without the limit, a long step would enlarge the next checkpoint, and so the next step.
    long filterBytes =
        FILTER_BYTES_PER_CACHE_BYTE * Math.min(maxCacheBytes, index.cache.getActiveBytes());
    Generation generation = index.cache.freezeGeneration();
    var manifest =
        new Manifest(
            generation.number,
            replayStart,
            log.getPosition().address(),
            clientWrites.listUnmergedAddresses(),
            index.valueLog.getNextSegmentId(),
            dataLoss.isLossRecent(),
            retainedSegments,
            /* hasExpiryMarkers= */ true,
            index.withheldMarkers.copyEncodedStates());

    flushRuns(
            new Checkpoint(
                generation, partitions, manifest, resources.runs.takeChanges(), new FlushedRuns()))
        .thenCompose(checkpoint -> writeUntilDurable(checkpoint).thenApply(unused -> checkpoint))
        .thenCompose(
            checkpoint -> {
              error = null;
              durableManifest = checkpoint.manifest();
              index.finishCheckpoint(checkpoint);
              mergePlanner.recordCheckpoint(checkpoint.flushed());
              log.recordFlush(checkpoint.flushed().getFlushedBytes(), loggedBytes);
              rebuildFilters(filterBytes)
                  .exceptionally(
                      failure -> {
                        resources.translateFailure(failure); // The next step tries again.
                        return 0L;
                      });
              // Some may have expired, and been removed, during the checkpoint.
              return diskSpace.removeSegments(
                  Stream.concat(freeSegments.stream(), listFlushedSegments().stream())
                      .filter(segment -> resources.segments.hasSegment(segment.id()))
                      .toList());
            })
        .thenCompose(unused -> diskSpace.deleteExpiryMarkers(durableManifest.segments()))
        .whenComplete(
            (unused, failure) -> {
              if (failure != null) {
                resources.loop.fail(failure);
              }
              running = null;
              completion.complete(null);
              startIfLarge();
            });
    return completion;
  }

  /** Returns {@code checkpoint} with as much of its new history in runs as is possible now. */
  private CompletableFuture<Checkpoint> flushRuns(Checkpoint checkpoint) {
    RunCandidates candidates = checkpoint.generation().runCandidates;
    int[] partitionIndexes =
        Arrays.stream(candidates.listPartitionIndexes())
            .filter(partitionIndex -> !hasUnmergedRuns(partitionIndex, MAX_UNMERGED_RUN_COUNT))
            .toArray();
    if (candidates.selectWindows().isEmpty()
        || diskSpace.getQuotaBytes(SpaceUse.BACKGROUND_VALUE) < candidates.getByteCount()
        || partitionIndexes.length == 0) {
      return CompletableFuture.completedFuture(checkpoint);
    }
    var pages =
        new PageReader(
            resources.files,
            resources.format,
            resources.pages.getPageBytes(),
            candidates.getPageAddresses(),
            resources.pages.borrowPages(candidates.getPageAddresses()),
            Math.min(maxLogBytes / 4, ProcessShare.getHeapBytes() / FLUSH_HEAP_DIVISOR));
    var flush =
        new RunFlush(
            resources,
            checkpoint,
            pages,
            createPacer(ROWS_PER_SLICE),
            new FlushPressure(),
            partitionIndexes,
            expiryTime.wallMs());
    diskSpace.setUnwrittenFlushBytes(flush::estimateUnwrittenBytes);
    return CompletableFuture.allOf(
            awaitCommits(resources.logWriter), awaitCommits(resources.valueWriter))
        .thenCompose(unused -> resources.checkpointThread.call(flush::flushRuns))
        .handle(
            (flushed, failure) -> {
              resources.pages.returnPages();
              diskSpace.setUnwrittenFlushBytes(() -> 0);
              return failure == null ? flushed : checkpoint;
            });
  }

  /** Imports stop before flushes do, so that a refill leaves new history its compression. */
  public boolean hasRoomForImport(int partitionIndex) {
    return !hasUnmergedRuns(partitionIndex, MAX_UNMERGED_RUN_COUNT * 3 / 4);
  }

  private boolean hasUnmergedRuns(int partitionIndex, int minCount) {
    List<StoredRun> runs = resources.runs.listActiveRuns(partitionIndex);
    return runs.size() >= minCount
        && runs.stream()
                .filter(stored -> mergePlanner.awaitsValueMerge(stored, expiryTime.wallMs()))
                .count()
            >= minCount;
  }

  /** Returns the segments that the last checkpoint lists as empty, and that still are. */
  private List<Segment> listFlushedSegments() {
    Set<Integer> emptyIds =
        durableManifest.segments().stream()
            .filter(segment -> segment.liveBytes() == 0)
            .map(Segment::id)
            .collect(Collectors.toSet());
    return listFreeSegments(durableManifest.replayStart()).stream()
        .filter(segment -> emptyIds.contains(segment.id()))
        .toList();
  }

  private CompletableFuture<Void> writeUntilDurable(Checkpoint checkpoint) {
    return CompletableFuture.allOf(
            awaitCommits(resources.logWriter),
            awaitCommits(resources.valueWriter),
            resources.changeStore.syncBlocks())
        .thenCompose(
            unused ->
                resources.checkpointThread.run(
                    () ->
                        new CheckpointWriter(
                                resources.database,
                                resources.filters,
                                checkpoint,
                                createPacer(ROWS_PER_SLICE))
                            .writeCheckpoint(resources.faults::awaitSyncDelay)))
        .exceptionallyCompose(
            failure -> {
              String message = resources.translateFailure(failure).getMessage();
              if (error == null) {
                LOG.error("checkpoint failed and will be retried: {}", message);
              }
              error = message;
              return resources
                  .loop
                  .delayMillis(RETRY_DELAY_MS)
                  .thenCompose(unused -> writeUntilDurable(checkpoint));
            });
  }

  private Pacer createPacer(int rowsPerSlice) {
    return new Pacer(rowsPerSlice, () -> isUrgent || resources.checkpointThread.isClosed());
  }

  /** Advances the rebuild of the key filters, on the thread that owns them. */
  public CompletableFuture<Long> runFilterStep(long maxBytes) {
    return running == null ? rebuildFilters(maxBytes) : CompletableFuture.completedFuture(0L);
  }

  private CompletableFuture<Long> rebuildFilters(long maxBytes) {
    if (isRebuildingFilters || !resources.filters.needsRebuild()) {
      return CompletableFuture.completedFuture(0L);
    }
    isRebuildingFilters = true;
    return resources
        .checkpointThread
        .call(
            () ->
                resources.filters.runRebuildStep(
                    maxBytes / FILTER_BYTES_PER_KEY + 1, createPacer(4 * ROWS_PER_SLICE)))
        .whenComplete((unused, failure) -> isRebuildingFilters = false)
        .thenApply(keyCount -> (keyCount + 1) * FILTER_BYTES_PER_KEY);
  }

  /** Completes when the commits that {@code writer} has begun are durable. */
  public static CompletableFuture<Void> awaitCommits(CommitWriter writer) {
    var future = new CompletableFuture<Void>();
    writer.awaitDurable(
        writer.getLastSequence(),
        isDurable -> {
          if (isDurable) {
            future.complete(null);
          } else {
            future.completeExceptionally(new StoreException("sync failed: " + writer.getError()));
          }
        });
    return future;
  }

  public boolean isRunning() {
    return running != null;
  }

  public Manifest getDurableManifest() {
    return durableManifest;
  }

  /** Returns why the running checkpoint is being retried, or null. */
  public @Nullable String getError() {
    return error;
  }
}
