package dev.weir.storage.run;

import dev.weir.core.store.KeyRange;
import dev.weir.storage.log.FrameFormat;
import dev.weir.storage.log.SegmentFiles;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;

/**
 * Writes the live entries of several runs as one. It copies the values of selected segments, and
 * refers to the others where they are. Blocking; one thread at a time.
 */
public final class RunMerge {
  /** The output index of an entry that was dead, or whose value is corrupt. */
  public static final int NOT_COPIED = -1;

  /** What an entry costs, apart from a copied value. */
  private static final int ENTRY_COST_BYTES = 128;

  private static final class Input {
    final int[] outputIndexes;
    final RunValueReader valueReader;

    Input(Run run, BlockReader valueReader) {
      this.valueReader = new RunValueReader(valueReader);
      outputIndexes = new int[run.getLayout().entryCount()];
      Arrays.fill(outputIndexes, NOT_COPIED);
    }
  }

  private final Map<Run, Input> inputs = new HashMap<>();
  private final RunScan scan;
  private final IntSet corruptSegmentIds = new IntOpenHashSet();
  private final IntPredicate isCopiedSegment;
  private final RunWriter writer;

  public RunMerge(
      List<Run> runs,
      IntPredicate isCopiedSegment,
      SegmentFiles files,
      FrameFormat format,
      RunWriter writer) {
    this.isCopiedSegment = isCopiedSegment;
    this.writer = writer;
    runs.forEach(
        run ->
            inputs.put(
                run, new Input(run, new BlockReader(files, format, BlockReader.READ_AHEAD_BYTES))));
    scan =
        new RunScan(
            runs, KeyRange.ALL, () -> new BlockReader(files, format, BlockReader.READ_AHEAD_BYTES));
  }

  /** Returns the bytes processed, which are fewer than {@code maxBytes} only at the end. */
  public long copyEntries(long maxBytes) throws IOException {
    long byteCount = 0;
    for (RunCursor entry; byteCount < maxBytes && (entry = scan.nextEntry()) != null; ) {
      Input input = Objects.requireNonNull(inputs.get(entry.getRun()));
      input.outputIndexes[entry.getEntryIndex()] = writer.getEntryCount();
      ValueReference value = entry.getValue();
      byteCount += ENTRY_COST_BYTES;
      if (isCopiedSegment.test(value.block().getSegmentId())) {
        byte[] values = input.valueReader.readBlock(value.block());
        if (values == null) {
          input.outputIndexes[entry.getEntryIndex()] = NOT_COPIED;
          corruptSegmentIds.add(value.block().getSegmentId());
        } else {
          writer.addEntry(
              entry.getKey(), entry::writeMetadata, values, value.offset(), value.length());
        }
        byteCount += value.length();
      } else {
        writer.addEntry(entry.getKey(), entry::writeMetadata, value);
      }
    }
    return byteCount;
  }

  public IntSet getCorruptSegmentIds() {
    return corruptSegmentIds;
  }

  /** Returns, for each entry of {@code run}, its index in the output or {@link #NOT_COPIED}. */
  public int[] getOutputIndexes(Run run) {
    return Objects.requireNonNull(inputs.get(run)).outputIndexes;
  }
}
