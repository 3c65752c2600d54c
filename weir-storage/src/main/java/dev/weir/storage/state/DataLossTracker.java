package dev.weir.storage.state;

import dev.weir.core.store.CorruptionListener;
import dev.weir.core.store.ExpiryTime;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.run.LostEntriesException;
import dev.weir.storage.run.RunTable;
import dev.weir.storage.run.StoredRun;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records and reports lost data. Event loop only. */
public final class DataLossTracker {
  private static final Logger LOG = LoggerFactory.getLogger(DataLossTracker.class);

  /** Checkpoints carry an unrepaired loss for this long, while the listeners save their state. */
  private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final KeyIndex index;
  private final RunTable runs;
  private final List<CorruptionListener> listeners = new ArrayList<>();

  /** Segments that may hold more corrupt values, which only a sweep of the index can find. */
  public final IntSet damagedSegmentIds = new IntOpenHashSet();

  private long corruptionCount;
  private long lastLossNanos;
  private boolean hasUnrepairedLoss;
  private ExpiryTime expiryTime = ExpiryTime.NONE;

  public DataLossTracker(KeyIndex index, RunTable runs) {
    this.runs = runs;
    this.index = index;
  }

  public void addListener(CorruptionListener listener) {
    listeners.add(listener);
  }

  /** Counts a loss. The caller sets the watermarks of the affected partitions to 0. */
  public void recordLoss() {
    corruptionCount++;
    hasUnrepairedLoss = true;
    lastLossNanos = System.nanoTime();
  }

  public void setExpiryTime(ExpiryTime time) {
    expiryTime = time;
  }

  /**
   * Forgets {@code corrupt}, a version of {@code current}, so that repair fetches it again. The
   * key's other versions stay.
   */
  public void dropVersion(PartitionKey key, KeyState current, Version corrupt) {
    int segmentId = runs.getSegmentId(corrupt);
    if (damagedSegmentIds.add(segmentId)) {
      LOG.error(
          "dropped a corrupt value for repair: partitionIndex={}, segmentId={}",
          key.partitionIndex(),
          segmentId);
    }
    if (expiryTime.hasExpired(corrupt, index::getStoredUptimeMs)) {
      index.relocateValue(key, current, corrupt, expiryTime);
      return;
    }
    recordLoss();
    KeyState remaining = current.discardVersions(Set.of(corrupt.dot()));
    index.dropVersions(key, current, remaining);
    KeyState lost =
        current.discardVersions(
            remaining.versions().stream().map(Version::dot).collect(Collectors.toSet()));
    if (!remaining.merge(lost).equals(current)) {
      index.withheldMarkers.withholdMarkers(key, current);
    }
    reportLoss(key.partitionIndex(), new KeyEntry(key.key(), current.toMetadata()));
  }

  private void reportLoss(int partitionIndex, @Nullable KeyEntry previous) {
    index.getOrCreateSummary(partitionIndex).setWatermarkMs(0);
    listeners.forEach(listener -> listener.onCorruption(partitionIndex, previous));
  }

  /** A run that no longer exists has lost nothing: the store has removed its segments. */
  public void dropEntries(LostEntriesException loss) {
    StoredRun stored = runs.findRun(loss.runId);
    if (stored != null) {
      damagedSegmentIds.add(loss.segmentId);
      dropEntries(stored, IntStream.range(loss.firstIndex, loss.endIndex));
    }
  }

  /** Forgets the keys of those entries that are live, so that repair fetches them again. */
  public void dropEntries(StoredRun stored, IntStream entryIndexes) {
    int lostCount = entryIndexes.map(entryIndex -> runs.markDead(stored, entryIndex) ? 1 : 0).sum();
    if (lostCount > 0) {
      int partitionIndex = stored.scope.partitionIndex();
      LOG.error(
          "dropped the keys of a corrupt block for repair: partitionIndex={}, keyCount={}",
          partitionIndex,
          lostCount);
      index.subtractKeys(partitionIndex, lostCount);
      index.getOrCreateSummary(partitionIndex).markTreeStale();
      index.getOrCreateSummary(partitionIndex).recordDroppedVersions();
      recordLoss();
      reportLoss(partitionIndex, null);
    }
  }

  /** Returns whether there was a loss since the last call. */
  public boolean endReport() {
    boolean hadLoss = hasUnrepairedLoss;
    hasUnrepairedLoss = false;
    return hadLoss;
  }

  public boolean isLossRecent() {
    return hasUnrepairedLoss && System.nanoTime() - lastLossNanos < REPORT_NANOS;
  }

  public long getCorruptionCount() {
    return corruptionCount;
  }
}
