package dev.weir.storage;

import dev.weir.core.store.ExpiryTime;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.log.Addresses;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records and reports lost data. Event loop only. */
final class DataLossTracker {
  private static final Logger LOG = LoggerFactory.getLogger(DataLossTracker.class);

  /** Checkpoints carry an unrepaired loss for this long, while the listeners save their state. */
  private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final KeyIndex index;
  private final List<IntConsumer> listeners = new ArrayList<>();

  /** Segments that may hold more corrupt values, which only a sweep of the index can find. */
  final IntSet damagedSegmentIds = new IntOpenHashSet();

  private long corruptionCount;
  private long lastLossNanos;
  private boolean hasUnrepairedLoss;
  private ExpiryTime expiryTime = ExpiryTime.NONE;

  DataLossTracker(KeyIndex index) {
    this.index = index;
  }

  void addListener(IntConsumer listener) {
    listeners.add(listener);
  }

  /** Counts a loss. The caller sets the watermarks of the affected partitions to 0. */
  void recordLoss() {
    corruptionCount++;
    hasUnrepairedLoss = true;
    lastLossNanos = System.nanoTime();
  }

  void setExpiryTime(ExpiryTime time) {
    expiryTime = time;
  }

  /**
   * Forgets {@code corrupt}, a version of {@code current}, so that repair fetches it again. The
   * key's other versions stay.
   */
  void dropVersion(PartitionKey key, KeyState current, Version corrupt) {
    int segmentId = Addresses.getSegmentId(corrupt.location());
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
    index.getOrCreateSummary(key.partitionIndex()).setWatermarkMs(0);
    listeners.forEach(listener -> listener.accept(key.partitionIndex()));
  }

  /** Returns whether there was a loss since the last call. */
  boolean endReport() {
    boolean hadLoss = hasUnrepairedLoss;
    hasUnrepairedLoss = false;
    return hadLoss;
  }

  boolean isLossRecent() {
    return hasUnrepairedLoss && System.nanoTime() - lastLossNanos < REPORT_NANOS;
  }

  long getCorruptionCount() {
    return corruptionCount;
  }
}
