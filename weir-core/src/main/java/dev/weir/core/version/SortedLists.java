package dev.weir.core.version;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.ToIntBiFunction;

/** Operations on random-access lists that are sorted and have no duplicates. */
final class SortedLists {
  private SortedLists() {}

  /** As {@link java.util.Collections#binarySearch}, for a key of another type. */
  static <T, K> int findIndex(List<T> items, K key, ToIntBiFunction<T, K> comparator) {
    int low = 0;
    int high = items.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = comparator.applyAsInt(items.get(middle), key);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }

  /** Returns the union, in which {@code merger} combines the items that compare as equal. */
  static <T> List<T> mergeLists(
      List<T> left, List<T> right, Comparator<T> comparator, BinaryOperator<T> merger) {
    List<T> merged = new ArrayList<>(left.size() + right.size());
    int leftIndex = 0;
    int rightIndex = 0;
    while (leftIndex < left.size() && rightIndex < right.size()) {
      int order = comparator.compare(left.get(leftIndex), right.get(rightIndex));
      if (order == 0) {
        merged.add(merger.apply(left.get(leftIndex++), right.get(rightIndex++)));
      } else {
        merged.add(order < 0 ? left.get(leftIndex++) : right.get(rightIndex++));
      }
    }
    merged.addAll(left.subList(leftIndex, left.size()));
    merged.addAll(right.subList(rightIndex, right.size()));
    return merged;
  }
}
