package dev.weir.core.store;

import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.util.Arrays;
import java.util.Objects;

/** The records of one {@link DataStore#applyBatch}, and then their results. Event loop only. */
public final class WriteBatch {
  private final int[] partitionIndexes;
  private final Key[] keys;
  private final KeyState[] deltas;
  private final Origin[] origins;
  private final ApplyResult[] results;
  private int count;

  public WriteBatch(int capacity) {
    partitionIndexes = new int[capacity];
    keys = new Key[capacity];
    deltas = new KeyState[capacity];
    origins = new Origin[capacity];
    results = new ApplyResult[capacity];
  }

  /**
   * Adds a record, and returns its index.
   *
   * @param delta one write, whose value is loaded
   * @param origin {@link Origin#CLIENT} or {@link Origin#HINT}
   */
  public int addWrite(int partitionIndex, Key key, KeyState delta, Origin origin) {
    partitionIndexes[count] = partitionIndex;
    keys[count] = key;
    deltas[count] = delta;
    origins[count] = origin;
    return count++;
  }

  public int getCount() {
    return count;
  }

  public int getPartitionIndex(int index) {
    return partitionIndexes[index];
  }

  public Key getKey(int index) {
    return keys[index];
  }

  public Origin getOrigin(int index) {
    return origins[index];
  }

  /** See {@link ExpiryTime#recordStorage}. */
  public void recordStorage(ExpiryTime time) {
    for (int i = 0; i < count; i++) {
      deltas[i] = time.recordStorage(deltas[i]);
    }
  }

  /** Removes and returns a record's delta, so that a batch on a stalled disk retains no value. */
  public KeyState takeDelta(int index) {
    KeyState delta = deltas[index];
    deltas[index] = KeyState.EMPTY;
    return delta;
  }

  public ApplyResult getResult(int index) {
    return Objects.requireNonNull(results[index], "the batch is not complete");
  }

  public void setResult(int index, ApplyResult result) {
    results[index] = result;
  }

  public void failAllRecords() {
    Arrays.fill(results, ApplyResult.FAILED);
  }
}
