package dev.weir.storage.run;

import dev.weir.core.store.KeyBound;
import dev.weir.core.store.KeyRange;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Visits the live entries of several runs in the scan order of a range. It reads nothing of a run
 * before the scan reaches that run's zones. Blocking; one thread at a time.
 */
public final class RunScan {
  private final PriorityQueue<RunCursor> cursors;
  private final Comparator<RunCursor> order;
  private @Nullable RunCursor current;

  /** {@code blocks} gives the source of each run's key blocks. */
  public RunScan(List<Run> runs, KeyRange range, Supplier<BlockSource> blocks) {
    this(runs, range, blocks, run -> 0, ReadErrorHandler.RETHROW);
  }

  /** {@code skippedShares} gives the mask of a run's value shares whose entries are omitted. */
  RunScan(
      List<Run> runs,
      KeyRange range,
      Supplier<BlockSource> blocks,
      ToLongFunction<Run> skippedShares,
      ReadErrorHandler errorHandler) {
    Comparator<RunCursor> ascending = Comparator.comparing(RunCursor::getPosition, KeyBound.ORDER);
    order = range.isReversed() ? ascending.reversed() : ascending;
    cursors = new PriorityQueue<>(order);
    for (Run run : runs) {
      long skippedMask = skippedShares.applyAsLong(run);
      boolean isSkipped = Long.bitCount(skippedMask) >= run.getLayout().valueShares().size();
      KeyRange narrowed = isSkipped ? null : run.getLayout().narrowRange(range);
      if (narrowed != null) {
        cursors.add(new RunCursor(run, narrowed, blocks.get(), skippedMask, errorHandler));
      }
    }
  }

  /** Returns a cursor that is at the next entry until the next call, or null at the end. */
  public @Nullable RunCursor nextEntry() throws IOException {
    do {
      if (current != null && current.nextEntry()) {
        // A run usually has several consecutive keys of a tag.
        if (cursors.isEmpty() || order.compare(current, cursors.element()) < 0) {
          return current;
        }
        cursors.add(current);
      }
      current = cursors.poll();
    } while (current != null && !current.hasStarted());
    return current;
  }
}
