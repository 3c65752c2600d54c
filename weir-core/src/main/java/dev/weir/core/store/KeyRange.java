package dev.weir.core.store;

import dev.weir.core.codec.Codec;
import dev.weir.core.version.Key;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a partition between two bounds, and the direction in which a scan visits them.
 *
 * @param tagKey a key with the hash tag of all keys in the range, if known. A page can then end
 *     between deleted keys of any shape. {@link #CODEC} omits it.
 * @param filter selects the entries of a page of {@link Store#readRange}. {@link #CODEC} omits it.
 */
public record KeyRange(
    KeyBound lower,
    KeyBound upper,
    boolean isReversed,
    @Nullable Key tagKey,
    @Nullable ScanFilter filter) {
  public static final KeyRange ALL = ofHashes(0, -1);

  public static final Codec<KeyRange> CODEC =
      Codec.of(
          (range, output) -> {
            KeyBound.CODEC.encode(range.lower, output);
            KeyBound.CODEC.encode(range.upper, output);
            output.writeBoolean(range.isReversed);
          },
          input ->
              new KeyRange(
                  KeyBound.CODEC.decode(input), KeyBound.CODEC.decode(input), input.readBoolean()));

  public KeyRange(KeyBound lower, KeyBound upper, boolean isReversed) {
    this(lower, upper, isReversed, null, null);
  }

  public KeyRange(KeyBound lower, KeyBound upper, boolean isReversed, @Nullable Key tagKey) {
    this(lower, upper, isReversed, tagKey, null);
  }

  /** Both order hashes are unsigned and inclusive. */
  public static KeyRange ofHashes(long firstHash, long lastHash) {
    return new KeyRange(
        new KeyBound(firstHash, new byte[0]), KeyBound.abovePrefix(lastHash, new byte[0]), false);
  }

  public static KeyRange ofPrefix(long orderHash, byte[] prefix, boolean isReversed) {
    return new KeyRange(
        new KeyBound(orderHash, prefix), KeyBound.abovePrefix(orderHash, prefix), isReversed);
  }

  public KeyRange withTagKey(@Nullable Key key) {
    return new KeyRange(lower, upper, isReversed, key, filter);
  }

  public KeyRange withFilter(@Nullable ScanFilter newFilter) {
    return new KeyRange(lower, upper, isReversed, tagKey, newFilter);
  }

  /** Returns {@code page} without the entries that {@code filter} rejects. Its end is unchanged. */
  public KeyPage filterPage(KeyPage page) {
    ScanFilter selector = filter;
    return selector == null
        ? page
        : new KeyPage(
            page.entries().stream()
                .filter(entry -> selector.selectsKey(entry.key(), entry.state().versions()))
                .toList(),
            page.lastKey());
  }

  public KeyRange raiseLower(KeyBound bound) {
    return lower.isBelow(bound) ? new KeyRange(bound, upper, isReversed, tagKey, filter) : this;
  }

  public KeyRange reduceUpper(KeyBound bound) {
    return bound.isBelow(upper) ? new KeyRange(lower, bound, isReversed, tagKey, filter) : this;
  }

  /** Returns the part that a scan visits after {@code key}, or the whole range for null. */
  public KeyRange startAfter(@Nullable Key key) {
    if (key == null) {
      return this;
    }
    return isReversed ? reduceUpper(KeyBound.below(key)) : raiseLower(KeyBound.above(key));
  }

  /** Returns the part that a scan visits through {@code key}, or the whole range for null. */
  public KeyRange endAt(@Nullable Key key) {
    if (key == null) {
      return this;
    }
    return isReversed ? raiseLower(KeyBound.below(key)) : reduceUpper(KeyBound.above(key));
  }

  public boolean contains(Key key) {
    return lower.isBelow(key) && !upper.isBelow(key);
  }

  public Comparator<Key> getScanOrder() {
    return isReversed ? Comparator.reverseOrder() : Comparator.naturalOrder();
  }
}
