package dev.weir.storage;

import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.storage.SegmentScan.StoredValue;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.SegmentTable.Segment;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Garbage collection: moves the live values of the emptiest segment to a value segment. The next
 * checkpoint syncs the copies and frees the old segment. Event loop only; one step at a time.
 */
final class SegmentCleaner {
  /**
   * Garbage of this many checkpoints is free to keep, so overwritten segments empty by themselves.
   */
  private static final int ALLOWED_CHECKPOINT_COUNT = 3;

  /** A fuller segment costs more to move than it frees. */
  private static final double MAX_LIVE_FRACTION = 0.8;

  private final StoreResources resources;
  private final KeyIndex index;
  private final Checkpointer checkpointer;
  private final DiskSpace diskSpace;
  private final DataLossTracker dataLoss;
  private final SegmentScan scan;
  private final long allowedGarbageBytes;
  private double pressure;
  private long selectionGeneration = -1;

  SegmentCleaner(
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
    this.allowedGarbageBytes =
        ALLOWED_CHECKPOINT_COUNT * (resources.settings.get(StorageSettings.CHECKPOINT_KIB) << 10);
  }

  /** Returns the garbage as a multiple of what is allowed, as of the last selection. */
  double getPressure() {
    return pressure;
  }

  /** Updates the pressure and returns the segment to clean, or 0. */
  int selectVictim() {
    List<Segment> segments =
        resources.segments.listReclaimable(checkpointer.getDurableManifest().replayStart()).stream()
            .filter(segment -> !checkpointer.isFree(segment))
            .filter(segment -> !dataLoss.damagedSegmentIds.contains(segment.id()))
            .toList();
    int victimId = 0;
    pressure = 0;
    selectionGeneration = index.cache.getDurableGeneration();
    // Each kind has its own allowance: terabytes of history must not excuse garbage in the log.
    for (boolean isLog : new boolean[] {true, false}) {
      List<Segment> candidates =
          segments.stream().filter(each -> isUnexpiringLog(each) == isLog).toList();
      long liveBytes = candidates.stream().mapToLong(Segment::liveBytes).sum();
      long garbageBytes = candidates.stream().mapToLong(this::getDiskBytes).sum() - liveBytes;
      double allowedBytes =
          diskSpace.isLow()
              ? resources.segments.getSegmentBytes() / 2.0
              : Math.max(allowedGarbageBytes, isLog ? liveBytes : liveBytes / 2);
      Segment emptiest =
          candidates.stream().min(Comparator.comparingDouble(this::getLiveFraction)).orElse(null);
      if (emptiest != null
          && getLiveFraction(emptiest) < MAX_LIVE_FRACTION
          && garbageBytes / allowedBytes > Math.max(1, pressure)) {
        pressure = garbageBytes / allowedBytes;
        victimId = emptiest.id();
      }
    }
    return victimId;
  }

  private static boolean isUnexpiringLog(Segment segment) {
    return Addresses.isLogSegment(segment.id()) && segment.lastExpiryMs() == Version.NEVER_EXPIRES;
  }

  /** A log segment that a restart closed early may still occupy a whole recycled file. */
  private long getDiskBytes(Segment segment) {
    return Math.max(
        segment.fileBytes(),
        Addresses.isLogSegment(segment.id()) ? resources.segments.getSegmentBytes() : 1);
  }

  private double getLiveFraction(Segment segment) {
    return (double) segment.liveBytes() / getDiskBytes(segment);
  }

  /** Returns the bytes read, or 0 if no segment needs cleaning. */
  CompletableFuture<Long> runStep(long maxBytes) {
    if (resources.segments.getLiveBytes(scan.getSegmentId()) == 0) {
      // A selection visits thousands of segments, so a step repeats it only if it may find one.
      boolean mayHaveVictim =
          pressure > 0 || selectionGeneration != index.cache.getDurableGeneration();
      scan.selectSegment(mayHaveVictim ? selectVictim() : 0);
    }
    int segmentId = scan.getSegmentId();
    if (segmentId == 0) {
      return CompletableFuture.completedFuture(0L);
    }
    return scan.readSlice(maxBytes, true)
        .thenCompose(
            slice ->
                index
                    .visitStates(
                        slice.values().stream().map(StoredValue::owner).toList(),
                        (i, state) -> relocateIfLive(slice.values().get(i), state))
                    .thenApply(
                        unused -> {
                          if (slice.isLast()) {
                            if (resources.segments.getLiveBytes(segmentId) > 0) {
                              dataLoss.damagedSegmentIds.add(segmentId);
                            }
                            scan.selectSegment(0);
                          }
                          return slice.byteCount();
                        }))
        .whenComplete(
            (unused, failure) -> {
              if (failure != null) {
                scan.selectSegment(0); // The slice's values were not moved.
              }
            });
  }

  private void relocateIfLive(StoredValue stored, KeyState state) {
    Version live = KeyIndex.findVersionAt(state, stored.address());
    if (live != null) {
      index.relocateValue(
          stored.owner(), state, live.withValue(stored.value()), checkpointer.getExpiryTime());
    }
  }
}
