package dev.weir.storage.space;

import dev.weir.storage.index.IndexDatabase.DiskUsage;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.CommitLog;
import dev.weir.storage.log.SegmentTable.Segment;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.ReserveFile;
import dev.weir.storage.state.StorageSettings;
import dev.weir.storage.state.StoreResources;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits each use of disk space, and creates and removes files. Event loop only.
 *
 * <p>Invariant: after all admitted work has been written, there is room for a checkpoint and for
 * the copy of any one segment's live values. Those two steps turn garbage into free space. Each
 * {@link SpaceUse} has a floor that leaves room for the uses after it, and the {@link ReserveFile}
 * holds the room of the last three against other processes.
 */
public final class DiskSpace {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);

  private static final long REMOVAL_RETRY_DELAY_MS = 5_000;
  private static final long MAX_RESERVE_GROWTH_BYTES = 8 << 20;

  /** {@code checkpointBytes} belong to the checkpoint that follows {@code durableGeneration}. */
  private record Measurement(
      long freeBytes,
      long reserveBytes,
      DiskUsage indexUsage,
      long durableGeneration,
      long checkpointBytes) {}

  private interface FileRemoval {
    void removeFile(int segmentId, boolean shouldRecycle) throws IOException;
  }

  private final StoreResources resources;
  private final KeyIndex index;
  private final CommitLog log;
  private final long maxSpareCount;
  private final long minUnitBytes;
  private Measurement measurement;

  /** The bytes that may have been written, or will be, since {@link #measurement} began. */
  private long chargedBytes;

  private long chargedSinceRefreshBytes;

  /** {@link #getSyncedLogBytes} at the start of the last refresh. */
  private long refreshedLogBytes;

  /** The most that the cleaner must copy before it frees a segment. The floors are multiples. */
  private long unitBytes;

  /**
   * By how much the log's compressed values would exceed their segments once they are copied. New
   * values leave that room, so a delete frees space even while its segment cannot be cleaned.
   */
  private long expansionBytes;

  private long runningCompactionBytes;
  private long unwrittenMergeBytes;
  private LongSupplier unwrittenFlushBytes = () -> 0;
  private long extraDeletionBytes;
  private CompletableFuture<Void> refresh = CompletableFuture.completedFuture(null);
  private boolean isPrewriting;
  private @Nullable String measurementError;

  /** Blocks. */
  public DiskSpace(StoreResources resources, KeyIndex index, CommitLog log) throws IOException {
    this.resources = resources;
    this.index = index;
    this.log = log;
    long checkpointBytes = resources.settings.get(StorageSettings.CHECKPOINT_KIB) << 10;
    maxSpareCount = checkpointBytes / resources.segments.getSegmentBytes() + 3;
    long maxSegmentBytes = (long) resources.settings.get(StorageSettings.SEGMENT_KIB) << 10;
    minUnitBytes =
        Math.max(
                resources.segments.getSegmentBytes(),
                Math.min(maxSegmentBytes, resources.reservedBytes))
            / 8;
    chargedBytes = getUnwrittenBytes();
    measureSegments();
    measurement =
        measureDisk(index.cache.getDurableGeneration(), resources.database.getIngestedBytes());
  }

  public boolean hasQuota(SpaceUse use) {
    // The reserve file's part of a quota can be used only once it is released.
    return getQuotaBytes(use) >= 0
        && getFreeBytes() + getWrittenCheckpointBytes() >= getHeadroomBytes() - unitBytes / 2;
  }

  /** Returns the part of the headroom that the running checkpoint had used when it was measured. */
  private long getWrittenCheckpointBytes() {
    return measurement.durableGeneration() == index.cache.getDurableGeneration()
        ? measurement.checkpointBytes()
        : 0;
  }

  /** Returns what {@code use} may still take. It is negative below the floor of {@code use}. */
  public long getQuotaBytes(SpaceUse use) {
    return getFreeBytes()
        + measurement.reserveBytes()
        - index.estimateCheckpointBytes()
        - getFloorBytes(use);
  }

  /**
   * Probes and blobs are never refused, and have the lowest half unit. Deletions leave one unit for
   * the cleaner's copy, and half a unit for the garbage that waits for a checkpoint.
   */
  private long getFloorBytes(SpaceUse use) {
    return switch (use) {
      case COMPACTION -> unitBytes / 2 + getCompactionOutputBytes();
      case CLEANING -> unitBytes / 2 + Math.max(getCompactionOutputBytes(), getMergeBytes());
      case DELETION ->
          getFloorBytes(SpaceUse.CLEANING) + Math.max(0, unitBytes * 3 / 2 - extraDeletionBytes);
      case METADATA -> getIndexRewriteBytes() + getReservedBytes() * 3 / 4;
      case CATCH_UP_VALUE -> getIndexRewriteBytes() + expansionBytes + getReservedBytes() * 13 / 16;
      case CLIENT_VALUE -> getIndexRewriteBytes() + expansionBytes + getReservedBytes();
      case BACKGROUND_VALUE -> getIndexRewriteBytes() + expansionBytes + 2 * getReservedBytes();
    };
  }

  private long getCompactionOutputBytes() {
    return Math.min(runningCompactionBytes, measurement.indexUsage().compactionBytes());
  }

  /** Returns the room to merge the last few checkpoints, each of which repeats the summaries. */
  private long getMergeBytes() {
    return unitBytes / 2 + 3 * index.estimateSummaryBytes();
  }

  /** All nodes on the disk may rewrite their indexes at once, and have about equal ones. */
  private long getIndexRewriteBytes() {
    return resources.diskNodeCount
        * (measurement.indexUsage().compactionBytes() + index.estimateCheckpointBytes());
  }

  /** Returns the space in which deletions, cleaning and compaction all make progress. */
  private long getWorkingBytes() {
    return 3 * unitBytes + getMergeBytes();
  }

  private long getReservedBytes() {
    return Math.max(resources.reservedBytes, getWorkingBytes() * 4 / 3);
  }

  /**
   * Returns the index bytes per value byte if the old index rows of moved values would stay,
   * because the whole index cannot be compacted. Otherwise returns 0.
   */
  public double getRelocationOverhead() {
    long indexBytes = measurement.indexUsage().compactionBytes();
    return getQuotaBytes(SpaceUse.COMPACTION) + getCompactionOutputBytes() >= indexBytes
        ? 0
        : (double) indexBytes / Math.max(1, resources.segments.getTotalFileBytes());
  }

  /**
   * Returns how much the cleaner may copy now. If another process has taken the room above the
   * floor, a segment is still cleaned if its whole copy fits and its garbage pays for a checkpoint.
   */
  public long getCopyLimitBytes(long liveBytes, long garbageBytes) {
    long checkpointBytes = index.estimateCheckpointBytes();
    boolean isCertainGain =
        garbageBytes > 2 * checkpointBytes
            && getFreeBytes() - getCompactionOutputBytes() - 2 * checkpointBytes
                > (1 + getRelocationOverhead()) * liveBytes;
    boolean isWithinQuota =
        hasQuota(SpaceUse.CLEANING) && getQuotaBytes(SpaceUse.CLEANING) >= liveBytes;
    return isWithinQuota || isCertainGain ? unitBytes / 8 : 0;
  }

  /** Returns whether more copies await their write than the reserve file has room for. */
  public boolean hasCopyBacklog() {
    return resources.valueWriter.getSubmittedBytes() > unitBytes / 4;
  }

  /** Returns the free space that the reserve file does not take. */
  private long getHeadroomBytes() {
    return index.estimateCheckpointBytes() + getFloorBytes(SpaceUse.COMPACTION) + unitBytes / 4;
  }

  /**
   * While nothing is being reclaimed, only more deletes can free space. They then get the cleaner's
   * room, an eighth of a unit per call.
   */
  public void adjustDeletionFloor(boolean isReclaiming) {
    extraDeletionBytes = 0;
    if (!isReclaiming) {
      extraDeletionBytes = Math.max(0, unitBytes / 8 - getQuotaBytes(SpaceUse.DELETION));
    }
  }

  /** Charges admitted bytes until a measurement includes them. */
  public void chargeBytes(long byteCount) {
    chargedBytes += byteCount;
    chargedSinceRefreshBytes += byteCount;
  }

  /** A checkpoint would then take the trial release, and so look like a competing process. */
  public boolean isCheckpointRoomUnreleased() {
    return measurement.reserveBytes() > 0
        && measurement.freeBytes() < index.estimateCheckpointBytes();
  }

  public boolean isLow() {
    return !hasQuota(SpaceUse.BACKGROUND_VALUE);
  }

  /** Returns 0 until the disk is low, and 1 from halfway to the refusal of client values. */
  public double getShortage() {
    return Math.max(
        0, Math.min(1, -2.0 * getQuotaBytes(SpaceUse.BACKGROUND_VALUE) / getReservedBytes()));
  }

  /** Returns the garbage that justifies a checkpoint or a compaction while the disk is low. */
  public long getReclamationBatchBytes() {
    return Math.max(unitBytes / 4, (getQuotaBytes(SpaceUse.CLIENT_VALUE) + getReservedBytes()) / 8);
  }

  /**
   * Returns the garbage above which cleaning runs before the disk is low. A burst can fill a room
   * of a few checkpoints faster than cleaning frees it, so a store that is larger than such a room
   * keeps only one segment of garbage.
   */
  public long getGarbageLimitBytes() {
    long roomBytes = getQuotaBytes(SpaceUse.CLIENT_VALUE);
    long burstBytes = StorageSettings.getAllowedGarbageBytes(resources.settings);
    return roomBytes < Math.min(burstBytes, getUsedBytes())
        ? Math.min(roomBytes, resources.segments.getSegmentBytes())
        : roomBytes;
  }

  public long getFreeBytes() {
    return measurement.freeBytes() - chargedBytes;
  }

  public long getUsedBytes() {
    return resources.segments.getTotalFileBytes()
        + (long) resources.files.getSpareCount() * resources.segments.getSegmentBytes()
        + measurement.reserveBytes()
        + resources.changeStore.getDiskBytes()
        + measurement.indexUsage().fileBytes();
  }

  /** Keeps {@code outputBytes} from all other uses, until {@link #finishCompaction}. */
  public CompletableFuture<Void> reserveForCompaction(long outputBytes) {
    runningCompactionBytes = outputBytes;
    long headroomBytes = getHeadroomBytes();
    return resources.fileThread.run(() -> resources.reserve.topUpFreeSpace(headroomBytes, 0));
  }

  public void finishCompaction() {
    runningCompactionBytes = 0;
    refreshUsage();
  }

  private long getUnwrittenBytes() {
    return log.getUnsyncedBytes()
        + index.valueLog.getUnsyncedBytes()
        + unwrittenMergeBytes
        + unwrittenFlushBytes.getAsLong();
  }

  /** Keeps room for the rest of a flush through all measurements, until the next call. */
  public void setUnwrittenFlushBytes(LongSupplier byteCount) {
    chargeBytes(byteCount.getAsLong());
    unwrittenFlushBytes = byteCount;
  }

  /** Keeps room for the rest of a merge. The next measurement takes it from the reserve file. */
  public void setUnwrittenMergeBytes(long byteCount) {
    chargeBytes(Math.max(0, byteCount - unwrittenMergeBytes));
    unwrittenMergeBytes = byteCount;
  }

  private long getSyncedLogBytes() {
    return log.getAppendedBytes() - resources.logWriter.getSubmittedBytes();
  }

  private void measureSegments() {
    unitBytes = minUnitBytes;
    expansionBytes = 0;
    for (Segment segment : resources.segments.listSegments()) {
      // The cleaner skips a segment whose copy would exceed its file.
      unitBytes = Math.max(unitBytes, Math.min(segment.liveBytes(), segment.fileBytes()));
      expansionBytes += Math.max(0, segment.liveBytes() - segment.fileBytes());
    }
    expansionBytes *= resources.diskNodeCount;
  }

  private Measurement measureDisk(long durableGeneration, long ingestedBytes) throws IOException {
    DiskUsage indexUsage = resources.database.measureUsage();
    // In this order, a concurrent release is never counted twice.
    long freeBytes = resources.files.getFreeBytes();
    long reserveBytes = Math.max(0, resources.reserve.getFileBytes() - ReserveFile.START_BYTES);
    return new Measurement(
        freeBytes,
        reserveBytes,
        indexUsage,
        durableGeneration,
        resources.database.measureCheckpointBytes(ingestedBytes));
  }

  /** Charges are upper bounds, so near a floor they must not accumulate for a whole tick. */
  public void refreshIfStale() {
    if (chargedSinceRefreshBytes >= unitBytes / 8 && isLow()) {
      refreshUsage();
    }
  }

  /** Resizes the reserve file, measures the disk, and adjusts the index's compaction rate. */
  public void refreshUsage() {
    if (!refresh.isDone()) {
      return;
    }
    measureSegments();
    chargedSinceRefreshBytes = 0;
    long unwrittenBytes = getUnwrittenBytes();
    long loggedBytes = getSyncedLogBytes() - refreshedLogBytes;
    refreshedLogBytes += loggedBytes;
    long headroomBytes = unwrittenBytes + getHeadroomBytes();
    long growthHeadroomBytes = headroomBytes + unitBytes / 2;
    // Twice the headroom, because another process may take the first release too.
    long reserveBytes =
        Math.min(
            measurement.reserveBytes() + MAX_RESERVE_GROWTH_BYTES,
            index.getKeyCount() == 0
                ? 0
                : getWorkingBytes()
                    + 2 * index.estimateCheckpointBytes()
                    + unitBytes
                    + unwrittenBytes);
    long durableGeneration = index.cache.getDurableGeneration();
    long ingestedBytes = resources.database.getIngestedBytes();
    long lowBytes = getFreeBytes() - getQuotaBytes(SpaceUse.BACKGROUND_VALUE);
    refresh =
        resources
            .fileThread
            .call(
                () -> {
                  // First, or the space of a spare would pass for a trial that nobody took.
                  resources.reserve.topUpFreeSpace(headroomBytes, loggedBytes);
                  if (resources.files.getFreeBytes() < lowBytes) {
                    resources.files.deleteSpares();
                  }
                  resources.reserve.claimSpace(
                      ReserveFile.START_BYTES + reserveBytes, growthHeadroomBytes);
                  resources.database.adjustCompactionRate();
                  return measureDisk(durableGeneration, ingestedBytes);
                })
            .thenAccept(
                result -> {
                  measurement = result;
                  chargedBytes = unwrittenBytes + chargedSinceRefreshBytes;
                });
    refresh
        .whenComplete(
            (unused, failure) ->
                measurementError =
                    failure == null ? null : resources.translateFailure(failure).getMessage())
        .thenRun(this::refreshIfStale);
  }

  /** Returns why the last measurement failed, or null. */
  public @Nullable String getMeasurementError() {
    return measurementError;
  }

  /** Completes after a measurement that began after this call. */
  public CompletableFuture<Void> awaitMeasurement() {
    return refresh.thenRun(this::refreshUsage).thenCompose(unused -> refresh);
  }

  /** Prewrites the next log segment, unless a spare exists. */
  public void prepareSpare() {
    int segmentBytes = resources.segments.getSegmentBytes();
    if (isPrewriting
        || resources.files.getSpareCount() > 0
        || getQuotaBytes(SpaceUse.BACKGROUND_VALUE) < segmentBytes) {
      return;
    }
    isPrewriting = true;
    chargeBytes(segmentBytes);
    resources
        .fileThread
        .run(() -> resources.files.prewriteSpare(segmentBytes, resources.fileThread::isClosed))
        .exceptionallyCompose(
            failure -> {
              LOG.warn("cannot prewrite a log segment: {}", failure.getMessage());
              return resources.loop.delayMillis(10_000);
            })
        .thenRun(() -> isPrewriting = false);
  }

  /** Deletes the expiry markers that a checkpoint with {@code durableSegments} does not need. */
  public CompletableFuture<Void> deleteExpiryMarkers(List<Segment> durableSegments) {
    Set<Integer> durableIds = durableSegments.stream().map(Segment::id).collect(Collectors.toSet());
    return resources
        .fileThread
        .run(() -> resources.files.retainExpiryMarkers(durableIds))
        .exceptionally(failure -> null); // The next checkpoint tries again.
  }

  /** Removes segments that the durable index may list, and whose values have all expired. */
  public CompletableFuture<Void> removeExpiredSegments(List<Segment> segments) {
    return removeSegments(segments, resources.files::removeExpiredSegment);
  }

  /** Removes segments that the durable index no longer lists. */
  public CompletableFuture<Void> removeSegments(List<Segment> segments) {
    return removeSegments(segments, resources.files::removeSegment);
  }

  private CompletableFuture<Void> removeSegments(List<Segment> segments, FileRemoval removal) {
    segments.forEach(segment -> resources.segments.removeSegment(segment.id()));
    return removeFiles(segments, removal);
  }

  /** Completes after the first attempt. A failed one is repeated. */
  private CompletableFuture<Void> removeFiles(List<Segment> segments, FileRemoval removal) {
    // A spare is no room for new values, so most of the reclaimed space must not become spares.
    long spareLimit =
        Math.min(
            maxSpareCount,
            getQuotaBytes(SpaceUse.BACKGROUND_VALUE) / 8 / resources.segments.getSegmentBytes());
    boolean mayRecycle = !isLow();
    long minSpareBytes = resources.segments.getSegmentBytes() * 3L / 4;
    return resources
        .fileThread
        .run(
            () -> {
              for (Segment segment : segments) {
                removal.removeFile(
                    segment.id(),
                    Addresses.isLogSegment(segment.id())
                        && segment.fileBytes() >= minSpareBytes
                        && resources.files.getSpareCount() < spareLimit
                        && mayRecycle);
              }
            })
        .thenRun(
            () -> {
              if (isLow()) {
                refreshUsage();
              }
            })
        .exceptionally(
            failure -> {
              LOG.warn("cannot remove a segment, and will retry: {}", failure.getMessage());
              resources.loop.scheduleMillis(
                  REMOVAL_RETRY_DELAY_MS, () -> removeFiles(segments, removal));
              return null;
            });
  }
}
