package dev.weir.storage.run;

import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.SegmentTable;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All runs of a store.
 *
 * <p>Invariant: a key has at most one live entry, and then has neither an index row nor another
 * cached state. A run stays, and counts as live bytes of its segments, while it has a live or a
 * pinned entry. Event loop only, except where stated.
 */
public final class RunTable {
  /** The row of a run in the next checkpoint; null deletes it. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Change(int partitionIndex, long runId, byte @Nullable [] row, List<KeyZone> zones) {
    public static Change of(StoredRun stored) {
      return new Change(
          stored.scope.partitionIndex(),
          stored.run.getId(),
          stored.encode(),
          stored.getLayout().zones());
    }
  }

  private final SegmentTable segments;
  private final Long2ObjectMap<StoredRun> runsById = new Long2ObjectLinkedOpenHashMap<>();
  private final Map<Integer, List<StoredRun>> activeRuns = new ConcurrentHashMap<>();
  private final Set<StoredRun> changedRuns = new LinkedHashSet<>();
  private final Set<StoredRun> pinnedRuns = new LinkedHashSet<>();
  private final Set<StoredRun> unmeasuredRuns = new LinkedHashSet<>();
  private final AtomicLong lastRunId = new AtomicLong();
  private final AtomicInteger lastSegmentId = new AtomicInteger(Addresses.MIN_RUN_SEGMENT_ID);
  private long liveCount;
  private long changedBytes;
  private long revision;

  public RunTable(SegmentTable segments) {
    this.segments = segments;
  }

  /** Any thread. */
  public long allocateRunId() {
    return lastRunId.incrementAndGet();
  }

  /** Any thread. */
  public int allocateSegmentId() {
    return lastSegmentId.updateAndGet(id -> Math.addExact(id, Addresses.ID_STEP));
  }

  public void skipRunId(long runId) {
    lastRunId.accumulateAndGet(runId, Math::max);
  }

  public void skipSegmentId(int segmentId) {
    if (Addresses.isRunSegment(segmentId)) {
      lastSegmentId.accumulateAndGet(segmentId, Math::max);
    }
  }

  /** Returns the partition's runs that are not retired, as an immutable list. Any thread. */
  public List<StoredRun> listActiveRuns(int partitionIndex) {
    return activeRuns.getOrDefault(partitionIndex, List.of());
  }

  /** Counts the partitions that have had a run. Any thread. */
  public int getPartitionCount() {
    return activeRuns.size();
  }

  public Collection<StoredRun> listRuns() {
    return Collections.unmodifiableCollection(runsById.values());
  }

  public Set<StoredRun> listPinnedRuns() {
    return Collections.unmodifiableSet(pinnedRuns);
  }

  public long getLiveCount() {
    return liveCount;
  }

  /** Rises when runs are added, retired or measured, and when a checkpoint takes other changes. */
  public long getRevision() {
    return revision;
  }

  /** Adds a run that is durable, and that its segments count already. */
  public void addDurableRun(StoredRun stored) {
    runsById.put(stored.run.getId(), stored);
    skipRunId(stored.run.getId());
    stored.getLayout().listShares().forEach(share -> skipSegmentId(share.segmentId()));
    liveCount += stored.getLiveCount();
    // The shares of the entries that are dead already are unknown.
    Arrays.fill(stored.deathCounts, stored.getLayout().entryCount() - stored.liveCount);
    measureIfOutdated(stored);
    if (!stored.pinnedEntries.isEmpty()) {
      pinnedRuns.add(stored);
    }
    if (!stored.isRetired) {
      publishRuns(stored.scope.partitionIndex(), List.of(stored));
    }
  }

  /** Reader threads see either the inputs or the output. */
  public void replaceRuns(List<StoredRun> inputs, StoredRun output) {
    output
        .getLayout()
        .listShares()
        .forEach(share -> segments.addLiveBytes(share.segmentId(), share.byteCount()));
    List<StoredRun> active = inputs.stream().filter(input -> !input.isRetired).toList();
    active.forEach(this::markRetired);
    addDurableRun(output);
    active.forEach(this::recordChange);
    recordChange(output);
  }

  public void retireRun(StoredRun stored) {
    markRetired(stored);
    publishRuns(stored.scope.partitionIndex(), List.of());
    recordChange(stored);
  }

  private void markRetired(StoredRun stored) {
    liveCount -= stored.getLiveCount();
    stored.isRetired = true;
    unmeasuredRuns.remove(stored);
  }

  private void measureIfOutdated(StoredRun stored) {
    if (stored.needsMeasurement()) {
      requestMeasurement(stored);
    }
  }

  public void requestMeasurement(StoredRun stored) {
    if (!stored.isRetired) {
      unmeasuredRuns.add(stored);
    }
  }

  public boolean hasUnmeasuredRun() {
    return !unmeasuredRuns.isEmpty();
  }

  /** Returns the next run whose {@link ShareUsage} may be outdated, for a scan that starts now. */
  public @Nullable StoredRun startMeasurement() {
    if (unmeasuredRuns.isEmpty()) {
      return null;
    }
    StoredRun stored = unmeasuredRuns.iterator().next();
    unmeasuredRuns.remove(stored);
    Arrays.fill(stored.deathCounts, 0);
    return stored;
  }

  public void finishMeasurement(StoredRun stored, ShareUsage usage) {
    stored.usage = usage;
    measureIfOutdated(stored);
    // A plan visits every run, so a series of scans causes only one.
    revision += unmeasuredRuns.isEmpty() ? 1 : 0;
  }

  private void publishRuns(int partitionIndex, List<StoredRun> added) {
    activeRuns.put(
        partitionIndex,
        Stream.concat(listActiveRuns(partitionIndex).stream(), added.stream())
            .filter(stored -> !stored.isRetired)
            .toList());
    revision++;
  }

  private void recordChange(StoredRun stored) {
    if (!stored.isRetired && stored.liveCount == 0) {
      retireRun(stored);
      return;
    }
    changedBytes += changedRuns.add(stored) ? stored.estimateRowBytes() : 0;
    if (!stored.pinnedEntries.isEmpty()) {
      pinnedRuns.add(stored);
      return;
    }
    pinnedRuns.remove(stored);
    if (stored.isRetired && runsById.remove(stored.run.getId()) != null) {
      stored
          .getLayout()
          .listShares()
          .forEach(share -> segments.addLiveBytes(share.segmentId(), -share.byteCount()));
    }
  }

  /** Returns whether the entry was live. */
  public boolean markDead(StoredRun stored, int entryIndex) {
    return markDead(stored, entryIndex, /* firstShareIndex= */ 0, stored.deathCounts.length);
  }

  /**
   * The entry's value is in a share from {@code firstShareIndex} to {@code endShareIndex},
   * exclusive.
   */
  private boolean markDead(
      StoredRun stored, int entryIndex, int firstShareIndex, int endShareIndex) {
    boolean wasLive = stored.markDead(entryIndex);
    if (wasLive) {
      liveCount--;
      for (int i = firstShareIndex; i < endShareIndex; i++) {
        stored.deathCounts[i]++;
      }
      measureIfOutdated(stored);
    }
    recordChange(stored);
    return wasLive;
  }

  /**
   * Records that a state with a value at {@code location} has been replaced, and returns whether it
   * was the run's own.
   */
  public boolean releaseEntry(long location, boolean isValueRetained) {
    StoredRun stored = Objects.requireNonNull(findRun(RunLocations.getRunId(location)));
    int entryIndex = RunLocations.getEntryIndex(location);
    stored.pinnedEntries.set(entryIndex, isValueRetained);
    int shareIndex = RunLocations.getShareIndex(location);
    return markDead(stored, entryIndex, shareIndex, shareIndex + 1);
  }

  public @Nullable StoredRun findRun(long runId) {
    return runsById.get(runId);
  }

  public boolean hasFreedAllValues(StoredRun stored) {
    return Long.bitCount(getFreedShareMask(stored)) == stored.getLayout().valueShares().size();
  }

  /** Bit i is set if the segment of the run's value share i has been freed. */
  public long getFreedShareMask(StoredRun stored) {
    List<RunLayout.Share> shares = stored.getLayout().valueShares();
    long shareMask = 0;
    for (int i = 0; i < shares.size(); i++) {
      shareMask |= segments.hasSegment(shares.get(i).segmentId()) ? 0 : 1L << i;
    }
    return shareMask;
  }

  public boolean isPinned(Version version) {
    StoredRun stored =
        RunLocations.isInRun(version) ? findRun(RunLocations.getRunId(version.location())) : null;
    return stored != null
        && stored.pinnedEntries.get(RunLocations.getEntryIndex(version.location()));
  }

  /** Returns whether {@code state} is that of a live entry. */
  public boolean isLiveEntry(KeyState state) {
    return state.versions().size() == 1
        && RunLocations.isInRun(state.versions().get(0))
        && isLiveLocation(state.versions().get(0).location());
  }

  /** Returns whether {@code location}, which is in a run, is that of a live entry. */
  public boolean isLiveLocation(long location) {
    StoredRun stored = findRun(RunLocations.getRunId(location));
    return stored != null
        && !stored.isRetired
        && !stored.run.isDead(RunLocations.getEntryIndex(location));
  }

  /** Returns whether {@code state} was read from a run that has since been merged or collected. */
  public boolean isStale(KeyState state) {
    return state.versions().size() == 1
        && RunLocations.isInRun(state.versions().get(0))
        && !isLiveEntry(state)
        && !isPinned(state.versions().get(0));
  }

  /** Returns the segment of any location, or 0 if its run no longer exists. */
  public int getSegmentId(Version version) {
    if (!RunLocations.isInRun(version)) {
      return Addresses.getSegmentId(version.location());
    }
    StoredRun stored = findRun(RunLocations.getRunId(version.location()));
    return stored == null
        ? 0
        : stored
            .getLayout()
            .valueShares()
            .get(RunLocations.getShareIndex(version.location()))
            .segmentId();
  }

  /** Returns about the size of the rows of {@link #takeChanges}. */
  public long getChangedBytes() {
    return changedBytes;
  }

  /** Returns the changes since the last call. */
  public List<Change> takeChanges() {
    List<Change> changes =
        changedRuns.stream()
            .map(
                stored ->
                    runsById.containsKey(stored.run.getId())
                        ? Change.of(stored)
                        : new Change(
                            stored.scope.partitionIndex(), stored.run.getId(), null, List.of()))
            .toList();
    revision += changes.size();
    changedRuns.clear();
    changedBytes = 0;
    return changes;
  }
}
