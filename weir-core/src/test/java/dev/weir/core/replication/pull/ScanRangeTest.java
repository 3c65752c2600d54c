package dev.weir.core.replication.pull;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.tree.HashTree;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScanRangeTest {
  private static List<ScanRange> coverLeaves(IntPredicate isDifferent, long keyCount) {
    long[] scanned = new long[HashTree.LEAF_COUNT];
    long[] other = new long[HashTree.LEAF_COUNT];
    Arrays.fill(scanned, 1);
    Arrays.setAll(other, leaf -> isDifferent.test(leaf) ? 2 : 1);
    return ScanRange.coverLeaves(scanned, other, keyCount);
  }

  private static IntStream listLeaves(ScanRange range) {
    int shift = Long.SIZE - HashTree.LEAF_BITS;
    return IntStream.rangeClosed((int) (range.first() >>> shift), (int) (range.last() >>> shift));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 10, 4096, 100_000})
  void coversEachDifferentLeafOnce(long keyCount) {
    IntPredicate isDifferent = leaf -> leaf % 7 == 0 || leaf > 1000;

    assertThat(
            coverLeaves(isDifferent, keyCount).stream()
                .flatMapToInt(ScanRangeTest::listLeaves)
                .filter(isDifferent)
                .toArray())
        .isEqualTo(IntStream.range(0, HashTree.LEAF_COUNT).filter(isDifferent).toArray());
  }

  @Test
  void joinsScatteredLeavesOfSmallPartitionIntoFullPages() {
    assertThat(coverLeaves(leaf -> leaf % 2 == 0, 4096))
        .hasSize(4096 / ScanRange.MAX_PAGE_KEY_COUNT);
  }

  @Test
  void listsNoEqualLeafOfLargePartition() {
    assertThat(
            coverLeaves(leaf -> leaf % 2 == 0, 100_000).stream()
                .flatMapToInt(ScanRangeTest::listLeaves))
        .allMatch(leaf -> leaf % 2 == 0);
  }
}
