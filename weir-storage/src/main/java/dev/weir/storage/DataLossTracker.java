package dev.weir.storage;

import dev.weir.core.version.KeyState;
import dev.weir.storage.index.PartitionKey;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records and reports lost data. Event loop only. */
final class DataLossTracker {
  private static final Logger LOG = LoggerFactory.getLogger(DataLossTracker.class);

  /** Checkpoints carry a loss for this long, while the listeners make their own state durable. */
  private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final KeyIndex index;
  private final List<IntConsumer> listeners = new ArrayList<>();

  /** Segments that may hold more corrupt values, which only a sweep of the index can find. */
  final IntSet damagedSegmentIds = new IntOpenHashSet();

  private long corruptionCount;
  private long lastLossNanos;

  DataLossTracker(KeyIndex index) {
    this.index = index;
  }

  void addListener(IntConsumer listener) {
    listeners.add(listener);
  }

  /** Counts a loss. The caller sets the watermarks of the affected partitions to 0. */
  void recordLoss() {
    corruptionCount++;
    lastLossNanos = System.nanoTime();
  }

  /** Forgets a key with a corrupt value, so that repair fetches it again. */
  void dropKey(PartitionKey key, KeyState current, int segmentId) {
    if (damagedSegmentIds.add(segmentId)) {
      LOG.error(
          "dropped a corrupt value for repair: partitionIndex={}, segmentId={}",
          key.partitionIndex(),
          segmentId);
    }
    recordLoss();
    index.dropVersions(key, current, KeyState.EMPTY);
    index.getOrCreateSummary(key.partitionIndex()).setWatermarkMs(0);
    listeners.forEach(listener -> listener.accept(key.partitionIndex()));
  }

  boolean isLossRecent() {
    return corruptionCount > 0 && System.nanoTime() - lastLossNanos < REPORT_NANOS;
  }

  long getCorruptionCount() {
    return corruptionCount;
  }
}
