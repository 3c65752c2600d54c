package dev.weir.storage.index;

import dev.weir.core.store.KeyBound;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.PageLimit;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a partition's states from the database. Blocking and thread-safe.
 *
 * <p>Collection deletes a tag's keys oldest first, and until a compaction an iterator must step
 * over every deleted row, without reporting where it is. A page that meets a long run of them
 * therefore ends at a key that is computed from the files' sizes.
 */
public record StoredPageReader(IndexDatabase database, int partitionIndex) {
  private static final long MAX_SKIP_COUNT = 16_384;

  /** In compressed bytes, which are a half to a fifth of the rows. */
  private static final long MAX_SKIP_BYTES = 1 << 20;

  /** As {@link StateCache#copyDirtyStates}, for the stored states, in scan order. */
  public @Nullable Key copyStates(
      KeyRange range, PageLimit limit, BiConsumer<Key, KeyState> consumer) throws IOException {
    var page = new PageCollector(limit, consumer);
    if (database.tryScanStates(partitionIndex, range, MAX_SKIP_COUNT, page::offerRow)) {
      return page.getLastKey();
    }
    KeyRange remaining = range.startAfter(page.getLastAddedKey());
    Key splitKey = findSplitKey(remaining);
    database.scanStates(partitionIndex, remaining.endAt(splitKey), page::offerRow);
    return page.getLastKey() == null ? splitKey : page.getLastKey();
  }

  /**
   * Returns a key about {@link #MAX_SKIP_BYTES} into the range of one tag, by a binary search for
   * each of its bytes. Returns null for a smaller range, or if the result would lack the tag.
   */
  private @Nullable Key findSplitKey(KeyRange range) throws IOException {
    long orderHash = range.lower().orderHash();
    if (orderHash != range.upper().orderHash()
        || database.estimateStateBytes(partitionIndex, range) <= MAX_SKIP_BYTES) {
      return null;
    }
    byte[] prefix = {};
    do {
      prefix = extendPrefix(range, prefix);
    } while (prefix.length < Limits.MAX_KEY_BYTES
        && database.estimateStateBytes(partitionIndex, KeyRange.ofPrefix(orderHash, prefix, false))
            > MAX_SKIP_BYTES / 4);
    var splitKey = new Key(prefix);
    Key tagKey = range.tagKey();
    if (tagKey != null && splitKey.getOrderHash() != orderHash) {
      byte[] suffix = tagKey.getBytes();
      splitKey =
          new Key(
              ByteBuffer.allocate(prefix.length + suffix.length).put(prefix).put(suffix).array());
    }
    return range.contains(splitKey) && splitKey.getBytes().length <= Limits.MAX_KEY_BYTES
        ? splitKey
        : null;
  }

  /** Appends the highest byte that keeps {@code prefix} below the position of the split. */
  private byte[] extendPrefix(KeyRange range, byte[] prefix) throws IOException {
    byte[] extended = Arrays.copyOf(prefix, prefix.length + 1);
    for (int bit = 0x80; bit != 0; bit >>= 1) {
      byte[] candidate = extended.clone();
      candidate[prefix.length] |= (byte) bit;
      var bound = new KeyBound(range.lower().orderHash(), candidate);
      boolean isBelowSplit =
          range.isReversed()
              ? database.estimateStateBytes(partitionIndex, range.raiseLower(bound))
                  >= MAX_SKIP_BYTES
              : database.estimateStateBytes(partitionIndex, range.reduceUpper(bound))
                  <= MAX_SKIP_BYTES;
      extended = isBelowSplit ? candidate : extended;
    }
    return extended;
  }
}
