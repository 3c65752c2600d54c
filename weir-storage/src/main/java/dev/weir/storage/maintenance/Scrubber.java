package dev.weir.storage.maintenance;

import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;
import dev.weir.core.version.Version;
import dev.weir.protocol.Limits;
import dev.weir.storage.checkpoint.Checkpointer;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.CommitLog;
import dev.weir.storage.log.SegmentTable.Segment;
import dev.weir.storage.read.KeyScanner;
import dev.weir.storage.recovery.Recovery;
import dev.weir.storage.run.RunLocations;
import dev.weir.storage.run.StoredRun;
import dev.weir.storage.space.DiskSpace;
import dev.weir.storage.space.SpaceUse;
import dev.weir.storage.state.DataLossTracker;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.RecordFormat;
import dev.weir.storage.state.StoreResources;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds corrupt values that nobody reads, which the hash tree would otherwise vouch for forever. It
 * verifies the checkpointed part of each segment slowly, in rotation. A corrupt frame does not name
 * its key reliably, so damage starts a sweep of the index that reads every value in the damaged
 * segments, drops the corrupt ones and moves the others, which frees the segments. Event loop only;
 * one step at a time.
 */
public final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  /** 1 MiB/s covers 250 GB in three days. */
  private static final long SCRUB_BYTES_PER_SECOND = 1 << 20;

  private static final long MIN_SCRUB_BYTES = 256 << 10;
  private static final int BYTES_PER_SWEPT_KEY = 256;

  private record ListedValue(PartitionKey key, Version version) {}

  /** The values of the sweep's last page that it has not moved yet. */
  private final List<ListedValue> listedValues = new ArrayList<>();

  private final StoreResources resources;
  private final KeyIndex index;
  private final KeyScanner scanner;
  private final ValueRelocator relocator;
  private final Checkpointer checkpointer;
  private final DiskSpace diskSpace;
  private final CommitLog log;
  private final DataLossTracker dataLoss;
  private final SegmentScan scan;

  private IntSet sweepSegmentIds = IntSet.of();
  private IntList sweepPartitions = IntList.of();
  private ScrubPosition position;

  /** The checkpointed length of the segment that is being verified, which may still be open. */
  private long durableBytes;

  private @Nullable Key lastSweptKey;
  private long nextScrubNanos = System.nanoTime();

  public Scrubber(
      StoreResources resources,
      Recovery recovery,
      KeyScanner scanner,
      ValueRelocator relocator,
      Checkpointer checkpointer,
      DiskSpace diskSpace,
      CommitLog log) {
    this.log = log;
    this.diskSpace = diskSpace;
    this.resources = resources;
    this.index = recovery.index;
    this.dataLoss = recovery.dataLoss;
    this.scanner = scanner;
    this.relocator = relocator;
    this.checkpointer = checkpointer;
    this.scan = new SegmentScan(resources);
    this.position = ScrubPosition.readFile(resources.directory);
  }

  /** Advances the sweep for damaged segments; returns 0 if there are none. */
  CompletableFuture<Long> runSweepStep(long maxBytes) {
    if (sweepPartitions.isEmpty() && listedValues.isEmpty()) {
      dataLoss.damagedSegmentIds.removeAll(sweepSegmentIds);
      sweepSegmentIds = selectSweptSegments();
      if (sweepSegmentIds.isEmpty() || index.summaries.isEmpty()) {
        return CompletableFuture.completedFuture(0L);
      }
      LOG.error("checking the values of damaged segments: segmentIds={}", sweepSegmentIds);
      log.closeSegments(sweepSegmentIds::contains);
      index.valueLog.closeSegments(sweepSegmentIds::contains);
      sweepPartitions = new IntArrayList(index.listPartitionIndexes());
    }
    if (diskSpace.hasCopyBacklog()) {
      return CompletableFuture.completedFuture(0L);
    }
    if (!listedValues.isEmpty()) {
      return evacuateValues();
    }
    int partitionIndex = sweepPartitions.getInt(sweepPartitions.size() - 1);
    return scanner
        .readPage(
            partitionIndex,
            KeyRange.ALL.startAfter(lastSweptKey),
            (int) Math.max(1, maxBytes / BYTES_PER_SWEPT_KEY))
        .thenApply(
            page -> {
              for (KeyEntry entry : page.entries()) {
                var key = new PartitionKey(partitionIndex, entry.key());
                entry.state().versions().stream()
                    .filter(this::isSwept)
                    .forEach(version -> listedValues.add(new ListedValue(key, version)));
              }
              lastSweptKey = page.lastKey();
              if (lastSweptKey == null) {
                sweepPartitions.removeInt(sweepPartitions.size() - 1);
              }
              return (page.entries().size() + 1L) * BYTES_PER_SWEPT_KEY;
            });
  }

  /**
   * A sweep copies in key order, and frees no segment before its end. So it takes one segment, and
   * those others whose copies leave the disk above its low mark.
   */
  private IntSet selectSweptSegments() {
    var selectedIds = new IntOpenHashSet();
    long quotaBytes = diskSpace.getQuotaBytes(SpaceUse.BACKGROUND_VALUE);
    for (int segmentId : dataLoss.damagedSegmentIds) {
      if (awaitsRewrite(segmentId)) {
        continue;
      }
      quotaBytes -= resources.segments.getLiveBytes(segmentId);
      if (selectedIds.isEmpty() || quotaBytes >= 0) {
        selectedIds.add(segmentId);
      }
    }
    return selectedIds;
  }

  /**
   * {@link RunMerger} first moves the live entries of runs. The segment stays damaged meanwhile,
   * and the sweep then moves its pinned values.
   */
  private boolean awaitsRewrite(int segmentId) {
    return Addresses.isRunSegment(segmentId)
        && resources.segments.hasSegment(segmentId)
        && resources.runs.listRuns().stream()
            .anyMatch(stored -> !stored.isRetired() && stored.usesSegment(id -> id == segmentId));
  }

  private boolean isSwept(Version version) {
    if (RunLocations.isInRun(version)) {
      StoredRun stored = resources.runs.findRun(RunLocations.getRunId(version.location()));
      return stored != null
          && resources.runs.isPinned(version)
          && stored.usesSegment(sweepSegmentIds::contains);
    }
    return sweepSegmentIds.contains(Addresses.getSegmentId(version.location()));
  }

  /**
   * Moves the first listed values, and returns their size. The cleaner cannot do this: a scan does
   * not find the key of a corrupt frame.
   */
  private CompletableFuture<Long> evacuateValues() {
    var locations = new LongOpenHashSet();
    long frameBytes = 0;
    for (int i = 0; i < listedValues.size() && frameBytes < Limits.MAX_VALUE_BYTES; i++) {
      ListedValue listed = listedValues.get(i);
      locations.add(listed.version().location());
      frameBytes += RecordFormat.getValueFrameBytes(listed.key().key(), listed.version());
    }
    long stepBytes = frameBytes;
    List<ListedValue> batch = listedValues.subList(0, locations.size());
    List<PartitionKey> keys = batch.stream().map(ListedValue::key).distinct().toList();
    return relocator
        .relocateValues(keys, version -> locations.contains(version.location()))
        .thenApply(Set::copyOf)
        .thenApply(
            movedKeys -> {
              batch.removeIf(listed -> movedKeys.contains(listed.key()));
              return stepBytes;
            });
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
      scan.selectSegment(selectNextSegment());
    }
    int segmentId = scan.getSegmentId();
    if (segmentId == 0) {
      return CompletableFuture.completedFuture(0L);
    }
    return scan.readSlice(sliceBytes, false)
        .handle(
            (slice, failure) -> {
              if (failure != null) { // The next pass tries this segment again.
                LOG.warn(
                    "the scrub skips segmentId={}: {}",
                    segmentId,
                    resources.translateFailure(failure).getMessage());
                return finishSegment(segmentId).thenApply(unused -> sliceBytes);
              }
              boolean isVerified = slice.verifiedBytes() >= durableBytes;
              if (!isVerified && !slice.isLast()) {
                return CompletableFuture.completedFuture(slice.byteCount());
              }
              if (!isVerified || resources.files.hasBadSector(segmentId)) {
                dataLoss.damagedSegmentIds.add(segmentId);
              }
              return finishSegment(segmentId).thenApply(unused -> slice.byteCount());
            })
        .thenCompose(Function.identity());
  }

  /**
   * The stored position does not pass damage before its sweep ends, so a restart finds it again.
   */
  private CompletableFuture<Void> finishSegment(int segmentId) {
    scan.selectSegment(0);
    var finished = new ScrubPosition(segmentId, position.endId());
    position = finished;
    return dataLoss.damagedSegmentIds.isEmpty()
            && resources.files.getBadSectors().listAddresses().isEmpty()
        ? resources
            .fileThread
            .run(() -> finished.writeFile(resources.directory))
            .exceptionally(failure -> null) // A restart then repeats some segments.
        : CompletableFuture.completedFuture(null);
  }

  /** Returns the pass's next segment, or else begins a new pass and returns 0. */
  private int selectNextSegment() {
    List<Segment> segments =
        checkpointer.getDurableManifest().segments().stream()
            .filter(segment -> resources.segments.getLiveBytes(segment.id()) > 0)
            .sorted(Comparator.comparingInt(Segment::id))
            .toList();
    for (Segment segment : segments) {
      if (segment.id() > position.finishedId() && segment.id() <= position.endId()) {
        durableBytes = segment.fileBytes();
        return segment.id();
      }
    }
    // New ids of the log are below those of all runs, so one pass over both would never end.
    boolean isRunPass =
        !Addresses.isRunSegment(position.endId())
            && segments.stream().anyMatch(segment -> Addresses.isRunSegment(segment.id()));
    position =
        new ScrubPosition(
            isRunPass ? Addresses.MIN_RUN_SEGMENT_ID : 0,
            segments.stream()
                .mapToInt(Segment::id)
                .filter(id -> Addresses.isRunSegment(id) == isRunPass)
                .max()
                .orElse(0));
    return 0;
  }
}
