package dev.weir.storage.write;

import dev.weir.core.version.KeyState;
import dev.weir.protocol.Limits;
import dev.weir.storage.index.PartitionKey;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * A token bucket that bounds the event loop's time for client writes to keys with much metadata,
 * each of which costs as much as hundreds of ordinary writes (journal/metadata-budget.md). Event
 * loop only.
 */
final class MetadataBudget {
  private static final double ENTRIES_PER_NANO = Limits.METADATA_ENTRIES_PER_SECOND / 1e9;

  /** Enough for one pipeline that grows a key from nothing to the limit. */
  private static final long BURST_ENTRY_COUNT = 270_000;

  /** A write needs this multiple of its cost, so a flood on one key starves no smaller key. */
  private static final long RESERVE_FACTOR = 32;

  private static final int MAX_REFUSED_KEY_COUNT = 4096;

  private final LongSupplier clock;
  private final Map<PartitionKey, Integer> refusedEntryCounts = new HashMap<>();
  private double availableEntryCount = BURST_ENTRY_COUNT;
  private long refillNanos;

  MetadataBudget(LongSupplier clock) {
    this.clock = clock;
    refillNanos = clock.getAsLong();
  }

  /** Returns the cost of merging {@code delta} into {@code current}; 0 for most keys. */
  static int countChargedEntries(KeyState current, KeyState delta) {
    return Math.max(current.countExcessEntries(), delta.countExcessEntries());
  }

  /** Returns whether a write of {@code key} is refused again, without decoding its state. */
  boolean isStillRefused(PartitionKey key) {
    if (refusedEntryCounts.isEmpty()) {
      return false;
    }
    refillTokens();
    if (availableEntryCount == BURST_ENTRY_COUNT
        || refusedEntryCounts.size() > MAX_REFUSED_KEY_COUNT) {
      refusedEntryCounts.clear();
    }
    Integer entryCount = refusedEntryCounts.get(key);
    return entryCount != null && !hasTokens(entryCount);
  }

  boolean tryStartWrite(PartitionKey key, int entryCount) {
    if (entryCount == 0) {
      return true;
    }
    refillTokens();
    if (!hasTokens(entryCount)) {
      refusedEntryCounts.put(key, entryCount);
      return false;
    }
    refusedEntryCounts.remove(key);
    availableEntryCount -= entryCount;
    return true;
  }

  /** The write's own duration adds no tokens, so the bound holds on a slow host too. */
  void finishWrite(int entryCount) {
    if (entryCount > 0) {
      refillNanos = clock.getAsLong();
    }
  }

  private boolean hasTokens(int entryCount) {
    return availableEntryCount >= Math.min(BURST_ENTRY_COUNT, RESERVE_FACTOR * entryCount);
  }

  private void refillTokens() {
    long nowNanos = clock.getAsLong();
    availableEntryCount =
        Math.min(
            BURST_ENTRY_COUNT, availableEntryCount + (nowNanos - refillNanos) * ENTRIES_PER_NANO);
    refillNanos = nowNanos;
  }
}
