package dev.weir.core.request.replica;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Placement;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteBatch;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Lifetime;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import org.jspecify.annotations.Nullable;

/**
 * The admitted writes of one {@link WriteService#storeBatch}. A write with a latest key is two
 * consecutive records of the store, which share the value's array and the sync.
 *
 * <p>Invariant: such a write is {@code DURABLE} or {@code SUPERSEDED} only if its latest key
 * durably holds the value or a write that replaces it.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ReplicaBatch {
  final WriteBatch records;
  final boolean[] isSpare;
  int hintCount;
  long valueBytes;

  private final NodeId selfId;

  /** By write, the index of its first record, and then the number of records. */
  private final int[] recordIndexes;

  private int count;

  public ReplicaBatch(NodeId selfId, int capacity) {
    this.selfId = selfId;
    records = new WriteBatch(2 * capacity);
    recordIndexes = new int[capacity + 1];
    isSpare = new boolean[capacity];
  }

  /** Adds a write whose times the stamp clock has accepted, and returns its index. */
  public int addWrite(
      Placement placement, Key key, @Nullable Key latestKey, KeyState delta, boolean isSpareCopy) {
    boolean isOwner = placement.isOwner(selfId);
    Origin origin = isOwner && !isSpareCopy ? Origin.CLIENT : Origin.HINT;
    Version version = delta.versions().get(0);
    records.addWrite(placement.partitionIndex(), key, delta, origin);
    valueBytes += version.valueLength();
    if (latestKey != null) {
      records.addWrite(placement.partitionIndex(), latestKey, createLatestDelta(version), origin);
      valueBytes += version.valueLength();
    }
    isSpare[count] = isSpareCopy;
    hintCount += isOwner ? 0 : 1;
    recordIndexes[count + 1] = records.getCount();
    return count++;
  }

  /** Returns what a separate put of the value without a TTL would be, with the same times. */
  private static KeyState createLatestDelta(Version version) {
    var lifetime =
        new Lifetime(
            version.timestampMs(),
            version.writtenAtMs(),
            Version.NEVER_EXPIRES,
            /* isUnconfirmed= */ false,
            /* arrivalDelayMs= */ 0);
    return KeyState.ofWrite(version.withLifetime(lifetime), Bounds.PERMANENT, VersionVector.EMPTY);
  }

  public int getCount() {
    return count;
  }

  public int getPartitionIndex(int index) {
    return records.getPartitionIndex(recordIndexes[index]);
  }

  public ApplyResult getResult(int index) {
    ApplyResult result = records.getResult(recordIndexes[index]);
    // Without a latest key, this is the same record.
    ApplyResult latestResult = records.getResult(recordIndexes[index + 1] - 1);
    return latestResult.status() == ApplyResult.Status.DURABLE
            || latestResult.status() == ApplyResult.Status.SUPERSEDED
        ? result
        : latestResult;
  }

  public boolean hasDurableRecord() {
    for (int i = 0; i < getCount(); i++) {
      if (getResult(i).status() == ApplyResult.Status.DURABLE) {
        return true;
      }
    }
    return false;
  }
}
