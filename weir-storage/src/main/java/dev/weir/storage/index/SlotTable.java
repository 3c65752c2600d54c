package dev.weir.storage.index;

import java.util.function.IntPredicate;

/**
 * A linear-probing multimap from a 32-bit hash to a nonzero 32-bit reference, in primitive arrays.
 * It has 256 shards that grow independently, so that no resize pauses the event loop for long.
 */
final class SlotTable {
  static final int NO_REFERENCE = 0;
  private static final int SHARD_BITS = 8;

  private final long[][] shards = new long[1 << SHARD_BITS][16];
  private final int[] sizes = new int[1 << SHARD_BITS];

  private static int getShardIndex(int hash) {
    return hash >>> (Integer.SIZE - SHARD_BITS);
  }

  private static long toSlot(int hash, int reference) {
    return (long) hash << 32 | Integer.toUnsignedLong(reference);
  }

  private static int getHash(long slot) {
    return (int) (slot >>> 32);
  }

  /** Returns the reference in the first slot that {@code hash} probes, whatever its own hash. */
  int peekReference(int hash) {
    long[] slots = shards[getShardIndex(hash)];
    return (int) slots[hash & (slots.length - 1)];
  }

  /** Returns the first reference under {@code hash} that {@code filter} accepts. */
  int findReference(int hash, IntPredicate filter) {
    long[] slots = shards[getShardIndex(hash)];
    int mask = slots.length - 1;
    for (int index = hash & mask; slots[index] != 0; index = (index + 1) & mask) {
      if (getHash(slots[index]) == hash && filter.test((int) slots[index])) {
        return (int) slots[index];
      }
    }
    return NO_REFERENCE;
  }

  void addReference(int hash, int reference) {
    int shardIndex = getShardIndex(hash);
    long[] slots = shards[shardIndex];
    if (++sizes[shardIndex] > slots.length / 4 * 3) {
      long[] grown = new long[slots.length * 2];
      for (long slot : slots) {
        if (slot != 0) {
          insertSlot(grown, slot);
        }
      }
      shards[shardIndex] = grown;
    }
    insertSlot(shards[shardIndex], toSlot(hash, reference));
  }

  private static void insertSlot(long[] slots, long slot) {
    int mask = slots.length - 1;
    int index = getHash(slot) & mask;
    while (slots[index] != 0) {
      index = (index + 1) & mask;
    }
    slots[index] = slot;
  }

  /** Removes the pair if it is present. */
  void removeReference(int hash, int reference) {
    long[] slots = shards[getShardIndex(hash)];
    int mask = slots.length - 1;
    int gap = hash & mask;
    for (long target = toSlot(hash, reference); slots[gap] != target; gap = (gap + 1) & mask) {
      if (slots[gap] == 0) {
        return;
      }
    }
    // Move back each following slot whose probe sequence passes the gap.
    for (int index = (gap + 1) & mask; slots[index] != 0; index = (index + 1) & mask) {
      if (((index - getHash(slots[index])) & mask) >= ((index - gap) & mask)) {
        slots[gap] = slots[index];
        gap = index;
      }
    }
    slots[gap] = 0;
    sizes[getShardIndex(hash)]--;
  }
}
