package dev.weir.storage.maintenance;

import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.storage.checkpoint.Checkpointer;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.SegmentTable.Segment;
import dev.weir.storage.maintenance.SegmentScan.StoredValue;
import dev.weir.storage.space.DiskSpace;
import dev.weir.storage.state.DataLossTracker;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.RecordFormat;
import dev.weir.storage.state.StorageSettings;
import dev.weir.storage.state.StoreResources;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Garbage collection: moves the live values of the emptiest segment to a value segment. The next
 * checkpoint syncs the copies and frees the old segment. Event loop only; one step at a time.
 */
public final class SegmentCleaner {
  /** A fuller segment costs more to move than it frees. */
  private static final double MAX_LIVE_FRACTION = 0.8;

  /** A low disk needs all garbage, except the padding that the copy would have too. */
  private static final double LOW_DISK_MAX_LIVE_FRACTION = 0.99;

  private static final int MAX_PADDING_BYTES = 2 * Addresses.BLOCK_BYTES;

  private final StoreResources resources;
  private final KeyIndex index;
  private final Checkpointer checkpointer;
  private final DiskSpace diskSpace;
  private final DataLossTracker dataLoss;
  private final SegmentScan scan;
  private final long allowedGarbageBytes;

  /** Segments whose last step failed. They wait until no other needs cleaning. */
  private final IntSet failedSegmentIds = new IntOpenHashSet();

  private double pressure;
  private long selectionGeneration = -1;

  public SegmentCleaner(
      StoreResources resources,
      KeyIndex index,
      Checkpointer checkpointer,
      DiskSpace diskSpace,
      DataLossTracker dataLoss) {
    this.resources = resources;
    this.index = index;
    this.checkpointer = checkpointer;
    this.diskSpace = diskSpace;
    this.dataLoss = dataLoss;
    this.scan = new SegmentScan(resources);
    this.allowedGarbageBytes = StorageSettings.getAllowedGarbageBytes(resources.settings);
  }

  /** Returns the garbage as a multiple of what is allowed, as of the last selection. */
  double getPressure() {
    return pressure;
  }

  /** Updates the pressure and returns the segment to clean, or 0. */
  int selectVictim() {
    List<Segment> segments =
        resources.segments.listReclaimable(checkpointer.getDurableManifest().replayStart()).stream()
            .filter(
                segment -> !Addresses.isRunSegment(segment.id()) && !checkpointer.isFree(segment))
            .filter(segment -> !dataLoss.damagedSegmentIds.contains(segment.id()))
            .filter(segment -> !failedSegmentIds.contains(segment.id()))
            .toList();
    int victimId = 0;
    pressure = 0;
    selectionGeneration = index.cache.getDurableGeneration();
    if (diskSpace.isLow()) {
      double copyCost = 1 + diskSpace.getRelocationOverhead();
      victimId =
          segments.stream()
              .filter(
                  each ->
                      copyCost * each.liveBytes() + MAX_PADDING_BYTES
                          < LOW_DISK_MAX_LIVE_FRACTION * getDiskBytes(each))
              .min(Comparator.comparingDouble(this::getLiveFraction))
              .map(Segment::id)
              .orElse(0);
      pressure = victimId == 0 ? 0 : 1 + diskSpace.getShortage();
    }
    // Each kind has its own allowance: terabytes of history must not excuse garbage in the log.
    for (boolean isLog : new boolean[] {true, false}) {
      List<Segment> candidates =
          segments.stream().filter(each -> isUnexpiringLog(each) == isLog).toList();
      long liveBytes = candidates.stream().mapToLong(Segment::liveBytes).sum();
      long garbageBytes = candidates.stream().mapToLong(this::getDiskBytes).sum() - liveBytes;
      double allowedBytes = Math.max(allowedGarbageBytes, isLog ? liveBytes : liveBytes / 2);
      Segment emptiest =
          candidates.stream().min(Comparator.comparingDouble(this::getLiveFraction)).orElse(null);
      // Otherwise a burst of writes can outrun the cleaning that begins at the low mark.
      boolean exceedsRoom = victimId == 0 && garbageBytes > diskSpace.getGarbageLimitBytes();
      if (emptiest != null
          && getLiveFraction(emptiest) < MAX_LIVE_FRACTION
          && (exceedsRoom || garbageBytes / allowedBytes > Math.max(1, pressure))) {
        pressure = Math.max(1, garbageBytes / allowedBytes);
        victimId = emptiest.id();
      }
    }
    if (victimId == 0) {
      failedSegmentIds.clear();
    }
    return victimId;
  }

  private static boolean isUnexpiringLog(Segment segment) {
    return Addresses.isLogSegment(segment.id())
        && segment.expiry().lastExpiryMs() == Version.NEVER_EXPIRES;
  }

  /** A log segment that was closed early may still occupy a whole recycled file. */
  private long getDiskBytes(Segment segment) {
    return Math.max(
        Math.max(1, segment.fileBytes()), resources.files.getInitialFileBytes(segment.id()));
  }

  private double getLiveFraction(Segment segment) {
    return (double) segment.liveBytes() / getDiskBytes(segment);
  }

  /** Returns the bytes read, or 0 if no segment needs cleaning or its copy has no room yet. */
  CompletableFuture<Long> runStep(long maxBytes) {
    if (resources.segments.getLiveBytes(scan.getSegmentId()) == 0) {
      // A selection visits thousands of segments, so a step repeats it only if it may find one.
      boolean mayHaveVictim =
          pressure > 0 || selectionGeneration != index.cache.getDurableGeneration();
      scan.selectSegment(mayHaveVictim ? selectVictim() : 0);
    }
    int segmentId = scan.getSegmentId();
    diskSpace.refreshIfStale();
    long sliceBytes = Math.min(maxBytes, getCopyLimitBytes(segmentId));
    if (segmentId == 0 || sliceBytes == 0) {
      if (segmentId != 0 && selectVictim() != segmentId) {
        scan.selectSegment(0); // The copy of an emptier segment may have room.
      }
      return CompletableFuture.completedFuture(0L);
    }
    if (diskSpace.hasCopyBacklog()) {
      return Checkpointer.awaitCommits(resources.valueWriter)
          .handle((unused, failure) -> failure == null ? 1L : 0L);
    }
    return scan.readSlice(sliceBytes, true)
        .thenCompose(
            slice ->
                index
                    .visitStates(
                        slice.values().stream().map(StoredValue::owner).toList(),
                        (i, state) -> relocateIfLive(slice.values().get(i), state))
                    .thenApply(
                        unused -> {
                          if (slice.isLast()) {
                            finishPass(segmentId);
                          }
                          if (resources.segments.getLiveBytes(segmentId) == 0) {
                            checkpointer.startIfSegmentsAreFree();
                          }
                          return slice.byteCount();
                        }))
        .whenComplete(
            (unused, failure) -> {
              if (failure != null) {
                scan.selectSegment(0); // The slice's values were not moved.
                failedSegmentIds.add(segmentId);
              }
            });
  }

  private void finishPass(int segmentId) {
    if (resources.segments.getLiveBytes(segmentId) > 0) {
      if (scan.tryStartHistoryPass()) {
        return;
      }
      dataLoss.damagedSegmentIds.add(segmentId);
    }
    scan.selectSegment(0);
  }

  private long getCopyLimitBytes(int segmentId) {
    long liveBytes = resources.segments.getLiveBytes(segmentId);
    long garbageBytes = resources.segments.getFileBytes(segmentId) - liveBytes;
    return diskSpace.isLow()
        ? diskSpace.getCopyLimitBytes(liveBytes, garbageBytes)
        : Long.MAX_VALUE;
  }

  /** Returns whether a segment is worth cleaning, and its copy has room. */
  boolean canFreeSegment() {
    int victimId = selectVictim();
    return victimId != 0 && getCopyLimitBytes(victimId) > 0;
  }

  private void relocateIfLive(StoredValue stored, KeyState state) {
    Version live = KeyIndex.findVersionAt(state, stored.address());
    if (live != null) {
      diskSpace.chargeBytes(RecordFormat.getValueFrameBytes(stored.owner().key(), live));
      index.relocateValue(
          stored.owner(),
          state,
          live.withValue(stored.value().get()),
          checkpointer.getExpiryTime());
    }
  }
}
