package dev.weir.storage.index;

import dev.weir.core.codec.Wire;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;

/**
 * Counts a partition's keys outside runs by due time: the watermark from which a key has something
 * to collect, rounded up. The rounding follows the TTL, so one TTL needs at most 64 entries however
 * long it is.
 */
final class DueCounts {
  private static final long NEVER_DUE = Long.MAX_VALUE;
  private static final long MIN_ROUNDING_MS = 1024;
  private static final int ROUNDINGS_PER_TTL = 32;

  private final Long2LongAVLTreeMap countsByDueTimeMs;

  DueCounts() {
    this(new Long2LongAVLTreeMap());
  }

  private DueCounts(Long2LongAVLTreeMap countsByDueTimeMs) {
    this.countsByDueTimeMs = countsByDueTimeMs;
  }

  /** Part of the storage format: a key is removed from the entry that it was added to. */
  private static long computeDueTimeMs(KeyState state) {
    long timeMs = state.getCollectionTimeMs();
    if (timeMs == NEVER_DUE) {
      return NEVER_DUE;
    }
    long roundingMs = Rows.getBucketEndMs(0);
    for (Version version : state.versions()) {
      long lifetimeMs = timeMs - version.timestampMs();
      if (version.expiresAtMs() != Version.NEVER_EXPIRES) {
        roundingMs = Long.highestOneBit(Math.max(MIN_ROUNDING_MS, lifetimeMs / ROUNDINGS_PER_TTL));
      }
    }
    return Math.min(Math.max(0, timeMs) | (roundingMs - 1), NEVER_DUE - 1) + 1;
  }

  void updateKey(KeyState oldState, KeyState newState) {
    long oldTimeMs = computeDueTimeMs(oldState);
    long newTimeMs = computeDueTimeMs(newState);
    if (oldTimeMs == newTimeMs) {
      return;
    }
    if (oldTimeMs != NEVER_DUE && countsByDueTimeMs.addTo(oldTimeMs, -1) == 1) {
      countsByDueTimeMs.remove(oldTimeMs);
    }
    if (newTimeMs != NEVER_DUE) {
      countsByDueTimeMs.addTo(newTimeMs, 1);
    }
  }

  void subtractCounts(DueCounts other) {
    for (Long2LongMap.Entry entry : other.countsByDueTimeMs.long2LongEntrySet()) {
      if (countsByDueTimeMs.addTo(entry.getLongKey(), -entry.getLongValue())
          == entry.getLongValue()) {
        countsByDueTimeMs.remove(entry.getLongKey());
      }
    }
  }

  long countDueKeys(long watermarkMs) {
    if (getFirstDueTimeMs() > watermarkMs) {
      return 0;
    }
    if (watermarkMs < getFirstDueTimeMs()) {
      return 0; // An iterator would be most of the cost of polling an idle partition.
    }

    long keyCount = 0;
    for (Long2LongMap.Entry entry : countsByDueTimeMs.long2LongEntrySet()) {
      if (entry.getLongKey() > watermarkMs) {
        break;
      }
      keyCount += entry.getLongValue();
    }
    return keyCount;
  }

  /** Returns {@link Long#MAX_VALUE} if no key will ever be due. */
  long getFirstDueTimeMs() {
    return countsByDueTimeMs.isEmpty() ? NEVER_DUE : countsByDueTimeMs.firstLongKey();
  }

  DueCounts copy() {
    return new DueCounts(countsByDueTimeMs.clone());
  }

  void encode(ByteBuf output) {
    Wire.writeVarLong(output, countsByDueTimeMs.size());
    for (Long2LongMap.Entry entry : countsByDueTimeMs.long2LongEntrySet()) {
      Wire.writeVarLong(output, entry.getLongKey());
      Wire.writeVarLong(output, entry.getLongValue());
    }
  }

  static DueCounts decode(ByteBuf input) {
    var counts = new DueCounts();
    for (int remaining = Wire.readCount(input); remaining > 0; remaining--) {
      counts.countsByDueTimeMs.put(Wire.readVarLong(input), Wire.readVarLong(input));
    }
    return counts;
  }
}
