package dev.weir.storage.index;

import dev.weir.core.version.Key;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The hashes of the keys that one generation has imported into runs. They stand in for the key
 * filters until its checkpoint. Owned as its generation is.
 */
public final class ImportedKeys {
  private final Int2ObjectMap<LongSet> hashesByPartition = new Int2ObjectOpenHashMap<>();
  private long keyCount;

  public void addKey(int partitionIndex, Key key) {
    hashesByPartition
        .computeIfAbsent(partitionIndex, unused -> new LongOpenHashSet())
        .add(key.getHash());
    keyCount++;
  }

  boolean mayContain(PartitionKey key) {
    return keyCount > 0 && getHashes(key.partitionIndex()).contains(key.key().getHash());
  }

  LongSet getHashes(int partitionIndex) {
    return hashesByPartition.getOrDefault(partitionIndex, LongSet.of());
  }

  public long getKeyCount() {
    return keyCount;
  }
}
