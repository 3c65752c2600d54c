package dev.weir.storage.index;

import dev.weir.core.store.KeyBound;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * The keys of one partition that a generation has changed. An item holds the top 32 bits of a key's
 * order hash and the reference of its entry.
 *
 * <p>Invariant: each full run of {@link #RUN_LENGTH} items is in key order. A scan merges the runs,
 * so its cost does not follow the number of keys that share a hash tag.
 */
final class DirtyKeys {
  private static final int RUN_LENGTH = 1024;

  /** A key and the reference of its entry within the generation. */
  record KeyReference(Key key, int reference) {}

  /** The remaining items of one run, in scan order. */
  private record RunCursor(KeyReference head, long[] items, int index, int endIndex) {}

  private final LongArrayList items = new LongArrayList();
  private final IntFunction<Key> keyReader;

  DirtyKeys(IntFunction<Key> keyReader) {
    this.keyReader = keyReader;
  }

  /** Flips the sign, so that the signed order of items is the unsigned order of hashes. */
  private static int toHashPrefix(long orderHash) {
    return getHashPrefix(orderHash ^ Long.MIN_VALUE);
  }

  static int getHashPrefix(long item) {
    return (int) (item >> 32);
  }

  private static long toItem(Key key, int reference) {
    return (long) toHashPrefix(key.getOrderHash()) << 32 | Integer.toUnsignedLong(reference);
  }

  private KeyReference readItem(long item) {
    return new KeyReference(keyReader.apply((int) item), (int) item);
  }

  void addKey(Key key, int reference) {
    items.add(toItem(key, reference));
    if (items.size() % RUN_LENGTH == 0) {
      sortByKey(items.elements(), items.size() - RUN_LENGTH, items.size());
    }
  }

  /** Returns the items whose references {@code filter} accepts, sorted by their hash prefix. */
  long[] listItems(IntPredicate filter) {
    long[] selected = new long[items.size()];
    int count = 0;
    for (int i = 0; i < selected.length; i++) {
      // Without a branch on the result, the filter's cache misses overlap.
      selected[count] = items.getLong(i);
      count += filter.test((int) selected[count]) ? 1 : 0;
    }
    long[] sorted = Arrays.copyOf(selected, count);
    Arrays.sort(sorted);
    return sorted;
  }

  private void sortByKey(long[] run, int startIndex, int endIndex) {
    Arrays.sort(run, startIndex, endIndex);
    for (int first = startIndex, end = first + 1; first < endIndex; first = end++) {
      while (end < endIndex && getHashPrefix(run[end]) == getHashPrefix(run[first])) {
        end++;
      }
      if (end - first > 1) {
        sortTies(run, first, end);
      }
    }
  }

  private void sortTies(long[] run, int startIndex, int endIndex) {
    var ties = new KeyReference[endIndex - startIndex];
    Arrays.setAll(ties, i -> readItem(run[startIndex + i]));
    Arrays.sort(ties, Comparator.comparing(KeyReference::key));
    for (int i = 0; i < ties.length; i++) {
      run[startIndex + i] = toItem(ties[i].key(), ties[i].reference());
    }
  }

  /**
   * Passes the keys of {@code range} to {@code visitor}, in scan order, until it returns false. It
   * skips the references that {@code filter} rejects.
   */
  void scanKeys(KeyRange range, IntPredicate filter, Predicate<KeyReference> visitor) {
    var cursors =
        new PriorityQueue<RunCursor>(
            Comparator.comparing(cursor -> cursor.head().key(), range.getScanOrder()));
    int tailIndex = items.size() - items.size() % RUN_LENGTH;
    for (int index = 0; index < tailIndex; index += RUN_LENGTH) {
      openRun(cursors, range, filter, items.elements(), index, index + RUN_LENGTH);
    }
    long[] tail = copySortedTail(range, filter, tailIndex);
    openRun(cursors, range, filter, tail, 0, tail.length);
    while (!cursors.isEmpty() && visitor.test(cursors.element().head())) {
      RunCursor cursor = cursors.remove();
      addCursor(
          cursors,
          filter,
          cursor.items(),
          cursor.index() + (range.isReversed() ? -1 : 1),
          cursor.endIndex());
    }
  }

  /** Copies, because the checkpoint thread may be reading the items. */
  private long[] copySortedTail(KeyRange range, IntPredicate filter, int tailIndex) {
    int lowerPrefix = toHashPrefix(range.lower().orderHash());
    int upperPrefix = toHashPrefix(range.upper().orderHash());
    long[] tail =
        Arrays.stream(items.elements(), tailIndex, items.size())
            .filter(
                item -> getHashPrefix(item) >= lowerPrefix && getHashPrefix(item) <= upperPrefix)
            .filter(item -> filter.test((int) item))
            .toArray();
    sortByKey(tail, 0, tail.length);
    return tail;
  }

  private void openRun(
      PriorityQueue<RunCursor> cursors,
      KeyRange range,
      IntPredicate filter,
      long[] run,
      int startIndex,
      int endIndex) {
    int lowerIndex = findFirstAbove(range.lower(), run, startIndex, endIndex);
    int upperIndex = findFirstAbove(range.upper(), run, lowerIndex, endIndex);
    if (range.isReversed()) {
      addCursor(cursors, filter, run, upperIndex - 1, lowerIndex - 1);
    } else {
      addCursor(cursors, filter, run, lowerIndex, upperIndex);
    }
  }

  private void addCursor(
      PriorityQueue<RunCursor> cursors, IntPredicate filter, long[] run, int index, int endIndex) {
    while (index != endIndex && !filter.test((int) run[index])) {
      index += Integer.signum(endIndex - index);
    }
    if (index != endIndex) {
      cursors.add(new RunCursor(readItem(run[index]), run, index, endIndex));
    }
  }

  private int findFirstAbove(KeyBound bound, long[] run, int startIndex, int endIndex) {
    int boundPrefix = toHashPrefix(bound.orderHash());
    int low = startIndex;
    for (int high = endIndex; low < high; ) {
      int middle = (low + high) >>> 1;
      int prefix = getHashPrefix(run[middle]);
      if (prefix == boundPrefix
          ? bound.isBelow(readItem(run[middle]).key())
          : boundPrefix < prefix) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
