package dev.weir.cli.export;

import dev.weir.client.ScanQuery;
import java.util.List;
import java.util.stream.IntStream;

/** The options that select the keys of a scan. Both slots are inclusive. */
public record ScanSelection(int firstSlot, int lastSlot, String glob, boolean persistentOnly) {
  ScanQuery toQuery() {
    ScanQuery query = ScanQuery.ALL.slots(firstSlot, lastSlot).match(glob).withExpiry();
    return persistentOnly ? query.persistent() : query;
  }

  /** Divides the slots into up to {@code maxCount} disjoint selections. */
  List<ScanSelection> splitSlots(int maxCount) {
    int slotCount = lastSlot - firstSlot + 1;
    int count = Math.min(maxCount, slotCount);
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                new ScanSelection(
                    firstSlot + slotCount * index / count,
                    firstSlot + slotCount * (index + 1) / count - 1,
                    glob,
                    persistentOnly))
        .toList();
  }

  String formatOptions() {
    return "--slots "
        + firstSlot
        + "-"
        + lastSlot
        + " --match '"
        + glob
        + "'"
        + (persistentOnly ? " --persistent" : "");
  }
}
