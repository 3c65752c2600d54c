package dev.weir.storage;

import dev.weir.core.store.Origin;
import dev.weir.storage.index.IndexDatabase.DiskUsage;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.SegmentTable.Segment;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks free disk space, and creates and removes files. Writes are refused while space is left for
 * checkpoints and garbage collection, which are what frees it again. Event loop only.
 */
final class DiskSpace {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);

  private final StoreResources resources;
  private final FileStore fileStore;
  private final long reservedBytes;
  private final long maxSpareCount;

  /** The last measurement, less what has been appended since. */
  private long freeBytes;

  private DiskUsage indexUsage = new DiskUsage(0, 0);
  private boolean isRefreshing;
  private boolean isPrewriting;

  DiskSpace(StoreResources resources) throws IOException {
    this.resources = resources;
    fileStore = Files.getFileStore(resources.directory);
    freeBytes = fileStore.getUsableSpace();
    reservedBytes =
        Math.min(
            resources.settings.get(StorageSettings.RESERVED_DISK_MIB) << 20,
            fileStore.getTotalSpace() / 10);
    long checkpointBytes = resources.settings.get(StorageSettings.CHECKPOINT_KIB) << 10;
    maxSpareCount = checkpointBytes / resources.segments.getSegmentBytes() + 3;
  }

  /** Hints and repair stop first, then client values, and deletes last. */
  boolean hasQuota(Origin origin, long valueBytes) {
    if (origin != Origin.CLIENT) {
      return !isLow();
    }
    return freeBytes >= getReservedBytes() - (valueBytes == 0 ? reservedBytes / 2 : 0);
  }

  /** Charges an append, whose values may be written twice, until the next measurement. */
  void chargeAppend(long valueBytes) {
    freeBytes -= 2 * valueBytes;
  }

  boolean isLow() {
    return freeBytes < getReservedBytes() + reservedBytes;
  }

  long getFreeBytes() {
    return freeBytes;
  }

  /** Includes room for a compaction that rewrites the whole index. */
  long getReservedBytes() {
    return reservedBytes + indexUsage.compactionBytes();
  }

  long getUsedBytes() {
    return resources.segments.getTotalFileBytes()
        + (long) resources.files.getSpareCount() * resources.segments.getSegmentBytes()
        + indexUsage.fileBytes();
  }

  /** Measures the free space and the index, and adjusts the index's compaction rate. */
  void refreshUsage() {
    if (isRefreshing) {
      return;
    }
    isRefreshing = true;
    boolean shouldDeleteSpares = !hasQuota(Origin.CLIENT, 1);
    resources
        .fileThread
        .call(
            () -> {
              if (shouldDeleteSpares) {
                resources.files.deleteSpares();
              }
              return fileStore.getUsableSpace();
            })
        .thenAccept(usableBytes -> freeBytes = usableBytes)
        .thenCompose(unused -> resources.fileThread.call(resources.database::adjustCompactionRate))
        .thenAccept(usage -> indexUsage = usage)
        .whenComplete((unused, failure) -> isRefreshing = false);
  }

  /** Prewrites the next log segment, unless a spare exists. */
  void prepareSpare() {
    int segmentBytes = resources.segments.getSegmentBytes();
    if (isPrewriting
        || resources.files.getSpareCount() > 0
        || freeBytes - segmentBytes < getReservedBytes() + reservedBytes) {
      return;
    }
    isPrewriting = true;
    freeBytes -= segmentBytes;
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

  /** Removes segments that the durable index no longer refers to, or whose values have expired. */
  CompletableFuture<Void> removeSegments(List<Segment> segments) {
    segments.forEach(segment -> resources.segments.removeSegment(segment.id()));
    boolean mayRecycle = !isLow();
    long minSpareBytes = resources.segments.getSegmentBytes() * 3L / 4;
    return resources
        .fileThread
        .run(
            () -> {
              for (Segment segment : segments) {
                resources.files.removeSegment(
                    segment.id(),
                    Addresses.isLogSegment(segment.id())
                        && segment.fileBytes() >= minSpareBytes
                        && resources.files.getSpareCount() < maxSpareCount
                        && mayRecycle);
              }
            })
        .exceptionally(
            failure -> {
              LOG.warn("cannot remove a segment before the next start: {}", failure.getMessage());
              return null;
            });
  }
}
