package dev.weir.storage.checkpoint;

import dev.weir.storage.index.FlushedRuns;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.SegmentTable;
import dev.weir.storage.run.RunLayout;
import dev.weir.storage.run.RunScope;
import dev.weir.storage.run.RunTable;
import dev.weir.storage.run.RunWriter;
import dev.weir.storage.run.StoredRun;
import dev.weir.storage.state.StorageSettings;
import dev.weir.storage.state.StoreResources;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/** Selects the runs to merge or rewrite. Event loop only. */
public final class MergePlanner {
  /** With this many entries per tag, values compress nearly as well as they can. */
  private static final int CLUSTERED_ENTRIES_PER_TAG = 10;

  // How many times the largest input an output must be, which bounds the number of rewrites.
  private static final double VALUE_MERGE_GROWTH = 15;
  private static final double KEY_MERGE_GROWTH = 5;
  private static final double FINAL_MERGE_GROWTH = 1.25;

  private static final int MAX_INPUT_COUNT = 32;

  /** A window without a new run in this many checkpoints is merged into as few runs as possible. */
  private static final int IDLE_CHECKPOINT_COUNT = 3;

  /** Values that expire this soon are not worth a merge. */
  private static final long MIN_LIFETIME_MS = 30_000;

  private static final double MAX_LIVE_FRACTION = 0.5;
  private static final double LOW_DISK_MAX_LIVE_FRACTION = 0.95;
  private static final int MAX_PADDING_BYTES = 2 * Addresses.BLOCK_BYTES;

  /**
   * Runs of one partition and window that become one.
   *
   * @param copiedIds the segments whose values are copied
   * @param outputBytes an estimate
   */
  public record Merge(List<StoredRun> inputs, IntSet copiedIds, long outputBytes) {
    static Merge of(List<StoredRun> inputs, IntPredicate isCopied) {
      var copiedIds = new IntOpenHashSet();
      long outputBytes = 0;
      for (StoredRun input : inputs) {
        outputBytes += estimateLiveKeyBytes(input);
        List<RunLayout.Share> shares = input.getLayout().valueShares();
        for (int i = 0; i < shares.size(); i++) {
          if (isCopied.test(shares.get(i).segmentId())) {
            copiedIds.add(shares.get(i).segmentId());
            outputBytes += input.getLiveBytes(i);
          }
        }
      }
      return new Merge(List.copyOf(inputs), copiedIds, outputBytes);
    }

    public RunScope computeScope() {
      return inputs.stream().map(input -> input.scope).reduce(RunScope::merge).orElseThrow();
    }

    public long countEntries() {
      return inputs.stream().mapToLong(input -> input.getLayout().entryCount()).sum();
    }
  }

  private record Group(long window, int partitionIndex) {}

  private record Flush(long checkpointCount, long timeNanos) {}

  private final RunTable runs;
  private final SegmentTable segments;
  private final long allowedGarbageBytes;
  private final long idleNanos;
  private final Long2ObjectMap<Flush> lastFlushByWindow = new Long2ObjectOpenHashMap<>();
  private long checkpointCount;

  MergePlanner(StoreResources resources) {
    runs = resources.runs;
    segments = resources.segments;
    allowedGarbageBytes = StorageSettings.getAllowedGarbageBytes(resources.settings);
    idleNanos =
        IDLE_CHECKPOINT_COUNT
            * TimeUnit.MILLISECONDS.toNanos(
                resources.settings.get(StorageSettings.CHECKPOINT_INTERVAL_MS));
  }

  void recordCheckpoint(FlushedRuns flushed) {
    var flush = new Flush(++checkpointCount, System.nanoTime());
    flushed.runs.forEach(run -> lastFlushByWindow.put(run.stored().scope.window(), flush));
  }

  public long getCheckpointCount() {
    return checkpointCount;
  }

  /** Returns whether a window has become idle since the last call. */
  public boolean updateIdleWindows() {
    return lastFlushByWindow
        .values()
        .removeIf(
            flush ->
                checkpointCount - flush.checkpointCount() >= IDLE_CHECKPOINT_COUNT
                    || System.nanoTime() - flush.timeNanos() >= idleNanos);
  }

  /** Returns the merges that make reads cheaper and values smaller, ordered by window. */
  public List<Merge> planMerges(long nowMs) {
    var groups = new LinkedHashMap<Group, List<StoredRun>>();
    for (StoredRun stored : runs.listRuns()) {
      if (!stored.isRetired() && isLasting(stored, nowMs)) {
        groups
            .computeIfAbsent(
                new Group(stored.scope.window(), stored.scope.partitionIndex()),
                unused -> new ArrayList<>())
            .add(stored);
      }
    }
    var merges = new ArrayList<Merge>();
    groups.forEach(
        (group, members) -> {
          if (members.size() > 1) {
            members.sort(Comparator.comparingInt(StoredRun::getLiveCount));
            planGroup(members, !lastFlushByWindow.containsKey(group.window()))
                .ifPresent(merges::add);
          }
        });
    merges.sort(Comparator.comparingLong(merge -> merge.inputs().get(0).scope.window()));
    return merges;
  }

  private boolean isLasting(StoredRun stored, long nowMs) {
    for (RunLayout.Share share : stored.getLayout().valueShares()) {
      if (segments.getExpiry(share.segmentId()).lastExpiryMs() > nowMs + MIN_LIFETIME_MS) {
        return true;
      }
    }
    return false;
  }

  boolean awaitsValueMerge(StoredRun stored, long nowMs) {
    return needsValueMerge(stored) && isLasting(stored, nowMs);
  }

  /** Returns whether a merge that copies the values of {@code stored} can pay for itself. */
  private boolean needsValueMerge(StoredRun stored) {
    RunLayout layout = stored.getLayout();
    return layout.entryCount() < (long) CLUSTERED_ENTRIES_PER_TAG * layout.tagCount()
        && layout.valueShares().size() == 1
        && layout.valueShares().get(0).byteCount() < segments.getSegmentBytes() / 4;
  }

  private Optional<Merge> planGroup(List<StoredRun> members, boolean isIdle) {
    return selectSmallest(
            members.stream().filter(this::needsValueMerge).toList(),
            segmentId -> true,
            isIdle ? FINAL_MERGE_GROWTH : VALUE_MERGE_GROWTH)
        .or(
            () ->
                selectSmallest(
                    members.stream().filter(stored -> isIdle || !needsValueMerge(stored)).toList(),
                    this::isSmallSegment,
                    isIdle ? FINAL_MERGE_GROWTH : KEY_MERGE_GROWTH));
  }

  /**
   * Every merge copies from these. A refill would otherwise leave tens of thousands of open files.
   */
  private boolean isSmallSegment(int segmentId) {
    return segments.hasSegment(segmentId)
        && segments.getFileBytes(segmentId) < segments.getSegmentBytes() / 8;
  }

  /** Returns the longest prefix of {@code sorted} that fits in a run and grows enough. */
  private Optional<Merge> selectSmallest(
      List<StoredRun> sorted, IntPredicate isCopied, double minGrowth) {
    long entryCount = 0;
    long byteCount = 0;
    int shareCount = 0;
    int selectedCount = 0;
    int finalCount = 0;
    for (int i = 0; i < sorted.size(); i++) {
      StoredRun stored = sorted.get(i);
      RunLayout layout = stored.getLayout();
      entryCount += stored.getLiveCount();
      shareCount += layout.valueShares().size();
      byteCount += layout.keyShare().byteCount();
      for (RunLayout.Share share : layout.valueShares()) {
        byteCount += isCopied.test(share.segmentId()) ? share.byteCount() : 0;
      }
      if (i == MAX_INPUT_COUNT
          || entryCount > RunWriter.MAX_ENTRY_COUNT
          || shareCount > RunWriter.MAX_VALUE_SEGMENT_COUNT
          || byteCount > segments.getSegmentBytes()) {
        selectedCount = finalCount; // Waiting would not make the merge larger.
        break;
      }
      selectedCount = entryCount >= minGrowth * stored.getLiveCount() ? i + 1 : selectedCount;
      finalCount = entryCount >= FINAL_MERGE_GROWTH * stored.getLiveCount() ? i + 1 : finalCount;
    }
    return selectedCount < 2
        ? Optional.empty()
        : Optional.of(Merge.of(sorted.subList(0, selectedCount), isCopied));
  }

  /** Returns the rewrites after which no active run uses a selected segment. */
  public List<Merge> planRewrites(IntPredicate isSelected) {
    return runs.listRuns().stream()
        .filter(stored -> !stored.isRetired() && stored.usesSegment(isSelected))
        .sorted(Comparator.comparingLong(stored -> stored.scope.window()))
        .map(stored -> Merge.of(List.of(stored), isSelected))
        .toList();
  }

  private static long estimateLiveKeyBytes(StoredRun stored) {
    RunLayout layout = stored.getLayout();
    return Math.max(1, layout.keyShare().byteCount() * stored.getLiveCount() / layout.entryCount());
  }

  /**
   * Returns the rewrites that free the segments without a live value, which copy only keys. Without
   * those, they free the emptiest segment if there is too much garbage.
   */
  public List<Merge> planCleaning(boolean isDiskLow, long garbageLimitBytes) {
    var liveBytesById = new Int2LongOpenHashMap();
    for (StoredRun stored : runs.listRuns()) {
      if (!stored.isRetired()) {
        liveBytesById.addTo(
            stored.getLayout().keyShare().segmentId(), estimateLiveKeyBytes(stored));
        List<RunLayout.Share> shares = stored.getLayout().valueShares();
        for (int i = 0; i < shares.size(); i++) {
          liveBytesById.addTo(shares.get(i).segmentId(), stored.getLiveBytes(i));
        }
      }
    }
    liveBytesById.keySet().removeIf((int segmentId) -> !segments.hasSegment(segmentId));
    if (liveBytesById.containsValue(0)) {
      return planRewrites(segmentId -> liveBytesById.getOrDefault(segmentId, 1) == 0);
    }
    double minFraction = isDiskLow ? LOW_DISK_MAX_LIVE_FRACTION : MAX_LIVE_FRACTION;
    long garbageBytes = 0;
    int victimId = 0;
    for (int segmentId : liveBytesById.keySet()) {
      long fileBytes = segments.getFileBytes(segmentId);
      double fraction = (double) (liveBytesById.get(segmentId) + MAX_PADDING_BYTES) / fileBytes;
      garbageBytes += Math.max(0, fileBytes - liveBytesById.get(segmentId));
      if (fraction < minFraction) {
        minFraction = fraction;
        victimId = segmentId;
      }
    }
    return victimId != 0
            && (isDiskLow || garbageBytes > Math.min(allowedGarbageBytes, garbageLimitBytes))
        ? planRewrites(IntSet.of(victimId)::contains)
        : List.of();
  }
}
