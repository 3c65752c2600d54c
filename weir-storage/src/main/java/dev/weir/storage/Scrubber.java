package dev.weir.storage;

import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.SegmentTable.Segment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Finds corrupt values that nobody reads, which the hash tree would otherwise vouch for forever. It
 * verifies closed segments slowly, in rotation. A corrupt frame does not name its key reliably, so
 * damage starts a sweep of the index that reads every value in the damaged segments. Event loop
 * only; one step at a time.
 */
final class Scrubber {
  /** 1 MiB/s covers 250 GB in three days. */
  private static final long SCRUB_BYTES_PER_SECOND = 1 << 20;

  private static final long MIN_SCRUB_BYTES = 256 << 10;
  private static final int BYTES_PER_SWEPT_KEY = 256;

  private final StoreResources resources;
  private final KeyIndex index;
  private final KeyScanner scanner;
  private final ValueReader reader;
  private final Checkpointer checkpointer;
  private final DataLossTracker dataLoss;
  private final SegmentScan scan;

  /**
   * Damaged segments whose corrupt values have been dropped; scrubbing them again finds nothing.
   */
  private final IntSet sweptSegmentIds = new IntOpenHashSet();

  private IntSet sweepSegmentIds = IntSet.of();
  private IntList sweepPartitions = IntList.of();
  private long sweepHash;
  private int lastScrubbedId;
  private long nextScrubNanos = System.nanoTime();

  Scrubber(
      StoreResources resources,
      Recovery recovery,
      KeyScanner scanner,
      ValueReader reader,
      Checkpointer checkpointer) {
    this.resources = resources;
    this.index = recovery.index;
    this.dataLoss = recovery.dataLoss;
    this.scanner = scanner;
    this.reader = reader;
    this.checkpointer = checkpointer;
    this.scan = new SegmentScan(resources);
  }

  /** Advances the sweep for damaged segments; returns 0 if there are none. */
  CompletableFuture<Long> runSweepStep(long maxBytes) {
    if (sweepPartitions.isEmpty()) {
      sweptSegmentIds.addAll(sweepSegmentIds);
      dataLoss.damagedSegmentIds.removeAll(sweepSegmentIds);
      sweepSegmentIds = new IntOpenHashSet(dataLoss.damagedSegmentIds);
      if (sweepSegmentIds.isEmpty() || index.summaries.isEmpty()) {
        return CompletableFuture.completedFuture(0L);
      }
      sweepPartitions = new IntArrayList(index.listPartitionIndexes());
    }
    int partitionIndex = sweepPartitions.getInt(sweepPartitions.size() - 1);
    return scanner
        .readPage(partitionIndex, sweepHash, -1, (int) Math.max(1, maxBytes / BYTES_PER_SWEPT_KEY))
        .thenCompose(
            page -> {
              List<Key> keys =
                  page.entries().stream()
                      .filter(this::isInSweptSegment)
                      .map(KeyEntry::key)
                      .toList();
              return reader
                  .readStates(
                      KeyIndex.toPartitionKeys(partitionIndex, keys), ValueReader.Purpose.SCRUB)
                  .thenApply(
                      unused -> {
                        sweepHash = page.lastHash() + 1;
                        if (sweepHash == 0) {
                          sweepPartitions.removeInt(sweepPartitions.size() - 1);
                        }
                        return (page.entries().size() + 1L) * BYTES_PER_SWEPT_KEY;
                      });
            });
  }

  private boolean isInSweptSegment(KeyEntry entry) {
    return entry.state().versions().stream()
        .anyMatch(version -> sweepSegmentIds.contains(Addresses.getSegmentId(version.location())));
  }

  /** Verifies the next slice if one is due; returns 0 otherwise. */
  CompletableFuture<Long> runScrubStep(long maxBytes) {
    if (System.nanoTime() - nextScrubNanos < 0) {
      return CompletableFuture.completedFuture(0L);
    }
    long sliceBytes = Math.max(MIN_SCRUB_BYTES, maxBytes);
    nextScrubNanos =
        System.nanoTime() + TimeUnit.SECONDS.toNanos(sliceBytes) / SCRUB_BYTES_PER_SECOND;
    if (resources.segments.getLiveBytes(scan.getSegmentId()) == 0) {
      lastScrubbedId = selectNextSegment();
      scan.selectSegment(lastScrubbedId);
    }
    int segmentId = scan.getSegmentId();
    if (segmentId == 0) {
      return CompletableFuture.completedFuture(0L);
    }
    return scan.readSlice(sliceBytes, false)
        .thenApply(
            slice -> {
              if (slice.isLast()) {
                if (slice.verifiedBytes() < resources.segments.getFileBytes(segmentId)) {
                  dataLoss.damagedSegmentIds.add(segmentId);
                }
                scan.selectSegment(0);
              }
              return slice.byteCount();
            });
  }

  /** Returns the next higher id among the segments of the last checkpoint, or 0 after the last. */
  private int selectNextSegment() {
    var manifest = checkpointer.getDurableManifest();
    IntSet durableIds = IntOpenHashSet.toSet(manifest.segments().stream().mapToInt(Segment::id));
    return resources.segments.listReclaimable(manifest.replayStart()).stream()
        .filter(segment -> segment.liveBytes() > 0)
        .mapToInt(Segment::id)
        .filter(
            id -> id > lastScrubbedId && durableIds.contains(id) && !sweptSegmentIds.contains(id))
        .min()
        .orElse(0);
  }
}
