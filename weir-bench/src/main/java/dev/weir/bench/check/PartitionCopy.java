package dev.weir.bench.check;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * The writes that one replica of one partition has yet to confirm. Each is read once, and then only
 * the unconfirmed ones again, so the work that remains after a repair follows its backlog. After a
 * batch that confirms nothing, the unread writes wait for repair, which reading them would slow.
 *
 * <p>Invariant: a write is either unread, in a batch in flight, unconfirmed, or confirmed for good.
 */
final class PartitionCopy {
  private static final int BATCH_KEY_COUNT = 512;

  /** While retries fail, one batch of this size at a time tests whether repair has arrived. */
  private static final int TEST_KEY_COUNT = 32;

  record Batch(long[] writeIndexes, boolean isRetry) {}

  final int partition;
  final String nodeName;

  /** Describes an unconfirmed write. */
  String example = "";

  /** Shared by the partition's replicas. */
  private final LongList writeIndexes;

  private final LongArrayList unconfirmed = new LongArrayList();

  /** Includes the retries in flight. */
  private int unconfirmedCount;

  private int readCount;
  private int inFlightKeyCount;
  private boolean isBehind;
  private boolean hasWholeBatchFailed;
  private double nextReadSeconds;

  PartitionCopy(int partition, String nodeName, LongList writeIndexes) {
    this.partition = partition;
    this.nodeName = nodeName;
    this.writeIndexes = writeIndexes;
  }

  int getUnconfirmedCount() {
    return unconfirmedCount;
  }

  int getRemainingCount() {
    return writeIndexes.size() - readCount + inFlightKeyCount + unconfirmed.size();
  }

  boolean isDue(double nowSeconds) {
    return nowSeconds >= nextReadSeconds
        && (shouldReadNewWrites()
            || (!unconfirmed.isEmpty() && !(isBehind && inFlightKeyCount > 0)));
  }

  boolean hasUnreadWrites() {
    return readCount < writeIndexes.size();
  }

  private boolean shouldReadNewWrites() {
    return hasUnreadWrites() && !hasWholeBatchFailed;
  }

  /** Requires {@link #isDue}. */
  Batch takeBatch() {
    Batch batch;
    if (shouldReadNewWrites()) {
      int end = Math.min(writeIndexes.size(), readCount + BATCH_KEY_COUNT);
      batch = new Batch(writeIndexes.subList(readCount, end).toLongArray(), false);
      readCount = end;
    } else {
      int start = Math.max(0, unconfirmed.size() - (isBehind ? TEST_KEY_COUNT : BATCH_KEY_COUNT));
      batch = new Batch(unconfirmed.subList(start, unconfirmed.size()).toLongArray(), true);
      unconfirmed.size(start);
    }
    inFlightKeyCount += batch.writeIndexes.length;
    return batch;
  }

  /** {@code failedIndexes} are the writes of {@code batch} that its reply did not confirm. */
  void finishBatch(Batch batch, LongList failedIndexes) {
    inFlightKeyCount -= batch.writeIndexes.length;
    unconfirmedCount += failedIndexes.size() - (batch.isRetry ? batch.writeIndexes.length : 0);
    unconfirmed.addAll(failedIndexes);
    isBehind = !failedIndexes.isEmpty();
    hasWholeBatchFailed =
        failedIndexes.size() == batch.writeIndexes.length
            && (hasWholeBatchFailed || !batch.isRetry);
  }

  void delayReadsUntil(double seconds) {
    nextReadSeconds = seconds;
  }
}
