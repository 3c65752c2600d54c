package dev.weir.core.request.replica;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Placement;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteBatch;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;

/** The admitted writes of one {@link WriteService#storeBatch}. Thread ownership: the event loop. */
public final class ReplicaBatch {
  final WriteBatch records;
  final boolean[] isSpare;
  int hintCount;
  long valueBytes;

  private final NodeId selfId;

  public ReplicaBatch(NodeId selfId, int capacity) {
    this.selfId = selfId;
    records = new WriteBatch(capacity);
    isSpare = new boolean[capacity];
  }

  /** Adds a write whose times the stamp clock has accepted, and returns its index. */
  public int addWrite(Placement placement, Key key, KeyState delta, boolean isSpareCopy) {
    boolean isOwner = placement.isOwner(selfId);
    Origin origin = isOwner && !isSpareCopy ? Origin.CLIENT : Origin.HINT;
    int index = records.addWrite(placement.partitionIndex(), key, delta, origin);
    isSpare[index] = isSpareCopy;
    hintCount += isOwner ? 0 : 1;
    valueBytes += delta.versions().get(0).valueLength();
    return index;
  }

  public int getCount() {
    return records.getCount();
  }

  public int getPartitionIndex(int index) {
    return records.getPartitionIndex(index);
  }

  public ApplyResult getResult(int index) {
    return records.getResult(index);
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
