package dev.weir.storage.write;

import dev.weir.core.store.DataStore;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteBatch;
import dev.weir.core.version.KeyState;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.index.StateCache;
import dev.weir.storage.space.DiskSpace;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.StoreResources;
import java.util.ArrayList;

/** Implements {@link DataStore#applyBatch} in one pass over the records. Event loop only. */
public record BatchWriter(
    StoreResources resources,
    KeyIndex index,
    DiskSpace diskSpace,
    KeyRemover remover,
    DeferredDeletes deferredDeletes,
    ClientWrites clientWrites) {

  public void applyBatch(WriteBatch batch, Runnable onCompletion) {
    int count = batch.getCount();
    if (count == 0) {
      throw new IllegalArgumentException("batch has no record");
    }
    var completion = new BatchCompletion(batch, resources.logWriter, onCompletion);
    var keys = new ArrayList<PartitionKey>(Math.min(count, StateCache.PREFETCH_COUNT));
    for (int first = 0; first < count; first += StateCache.PREFETCH_COUNT) {
      int end = Math.min(count, first + StateCache.PREFETCH_COUNT);
      keys.clear();
      for (int i = first; i < end; i++) {
        keys.add(new PartitionKey(batch.getPartitionIndex(i), batch.getKey(i)));
      }
      index.prefetchWrites(keys);
      for (int i = first; i < end; i++) {
        PartitionKey key = keys.get(i - first);
        KeyState delta = batch.takeDelta(i);
        Origin origin = batch.getOrigin(i);
        remover.cancelRemoval(key);
        if (origin == Origin.CLIENT && (diskSpace.isLow() || deferredDeletes.hasDeletes())) {
          deferredDeletes.applyWrite(key, delta, completion, i);
        } else {
          clientWrites.applyWrite(key, delta, origin, completion, i);
        }
      }
    }
  }
}
