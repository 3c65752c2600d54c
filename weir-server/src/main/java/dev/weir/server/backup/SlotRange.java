package dev.weir.server.backup;

import dev.weir.protocol.Slots;
import java.util.List;
import java.util.Locale;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Slots from {@code first} to {@code last}, inclusive: the share of one command. */
public record SlotRange(int first, int last) {
  public SlotRange {
    if (first < 0 || first > last || last >= Slots.SLOT_COUNT) {
      throw new IllegalArgumentException(
          "slots must be FIRST-LAST within 0-%d, got %d-%d"
              .formatted(Slots.SLOT_COUNT - 1, first, last));
    }
  }

  public static SlotRange parse(String text) {
    if (!text.matches("[0-9]{1,5}-[0-9]{1,5}")) {
      throw new IllegalArgumentException("slots must be FIRST-LAST, got '" + text + "'");
    }
    String[] bounds = text.split("-", -1);
    return new SlotRange(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[1]));
  }

  public static SlotRange ofPartition(int partitionIndex, int partitionCount) {
    int slotsPerPartition = Slots.SLOT_COUNT / partitionCount;
    int first = partitionIndex * slotsPerPartition;
    return new SlotRange(first, first + slotsPerPartition - 1);
  }

  public static int getPartitionIndex(int slot, int partitionCount) {
    return slot / (Slots.SLOT_COUNT / partitionCount);
  }

  /** Throws {@link IllegalArgumentException} unless the range consists of whole partitions. */
  public List<Integer> listPartitions(int partitionCount) {
    int slotsPerPartition = Slots.SLOT_COUNT / partitionCount;
    if (first % slotsPerPartition != 0 || (last + 1) % slotsPerPartition != 0) {
      throw new IllegalArgumentException(
          "slots %d-%d split a partition; FIRST and LAST + 1 must be multiples of %d"
              .formatted(first, last, slotsPerPartition));
    }
    return IntStream.rangeClosed(first / slotsPerPartition, last / slotsPerPartition)
        .boxed()
        .toList();
  }

  /** Returns up to {@code maxCount} ranges of whole partitions. */
  public List<SlotRange> splitRange(int partitionCount, int maxCount) {
    int ownCount = listPartitions(partitionCount).size();
    int rangeCount = Math.min(maxCount, ownCount);
    IntUnaryOperator firstSlots =
        index -> first + ownCount * index / rangeCount * (Slots.SLOT_COUNT / partitionCount);
    return IntStream.range(0, rangeCount)
        .mapToObj(
            index ->
                new SlotRange(firstSlots.applyAsInt(index), firstSlots.applyAsInt(index + 1) - 1))
        .toList();
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%05d-%05d", first, last);
  }
}
