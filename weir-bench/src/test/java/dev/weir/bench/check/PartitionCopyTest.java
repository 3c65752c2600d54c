package dev.weir.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PartitionCopyTest {
  private static final int WRITE_COUNT = 5_000;

  private final PartitionCopy copy =
      new PartitionCopy(0, "n0", LongArrayList.toList(LongStream.range(0, WRITE_COUNT)));

  @Test
  void readsBacklogOnlyAfterRepairArrives() {
    assertThat(readBatches(10, writeIndex -> true)).isLessThan(1_000);
    assertThat(copy.getRemainingCount()).isEqualTo(WRITE_COUNT);

    assertThat(readBatches(20, writeIndex -> false)).isEqualTo(WRITE_COUNT);
    assertThat(copy.getRemainingCount()).isZero();
  }

  @Test
  void readsPastOneMissingWrite() {
    readBatches(20, writeIndex -> writeIndex == 0);

    assertThat(copy.hasUnreadWrites()).isFalse();
    assertThat(copy.getUnconfirmedCount()).isEqualTo(1);
  }

  /** Returns the number of keys read. */
  private int readBatches(int maxBatchCount, LongPredicate isMissing) {
    int keyCount = 0;
    for (int i = 0; i < maxBatchCount && copy.isDue(0); i++) {
      PartitionCopy.Batch batch = copy.takeBatch();
      keyCount += batch.writeIndexes().length;
      copy.finishBatch(
          batch, LongArrayList.toList(LongStream.of(batch.writeIndexes()).filter(isMissing)));
    }
    return keyCount;
  }
}
