package dev.weir.storage.run;

import dev.weir.core.store.KeyBound;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.Slots;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Reads the live entries of a store's runs. Blocking and thread-safe. */
public final class RunReader {

  /** Reads some runs. It starts again if they are replaced meanwhile. */
  public interface Query<T> {
    T run(List<StoredRun> runs) throws IOException;
  }

  private final RunTable table;
  private final BlockCache blocks;
  private final LongSupplier filterBytesPerPartition;
  private final Consumer<LostEntriesException> lossListener;
  private final ReadErrorHandler scanErrorHandler;

  /** {@code lossListener} runs on the reading thread, before the read fails. */
  public RunReader(
      RunTable table,
      BlockCache blocks,
      LongSupplier filterBytesPerPartition,
      Consumer<LostEntriesException> lossListener) {
    this(table, blocks, filterBytesPerPartition, lossListener, ReadErrorHandler.RETHROW);
  }

  private RunReader(
      RunTable table,
      BlockCache blocks,
      LongSupplier filterBytesPerPartition,
      Consumer<LostEntriesException> lossListener,
      ReadErrorHandler scanErrorHandler) {
    this.scanErrorHandler = scanErrorHandler;
    this.table = table;
    this.blocks = blocks;
    this.filterBytesPerPartition = filterBytesPerPartition;
    this.lossListener = lossListener;
  }

  /** Returns a reader whose {@link #openScan} passes each unreadable block to {@code handler}. */
  public RunReader withScanErrorHandler(ReadErrorHandler handler) {
    return new RunReader(table, blocks, filterBytesPerPartition, lossListener, handler);
  }

  public BlockSource getBlocks() {
    return blocks;
  }

  public void reportLoss(LostEntriesException loss) {
    lossListener.accept(loss);
  }

  @SuppressWarnings("ReferenceEquality") // Each change publishes a new list.
  public <T> T queryRuns(int partitionIndex, Query<T> query) throws IOException {
    while (true) {
      List<StoredRun> runs = table.listActiveRuns(partitionIndex);
      try {
        return query.run(runs);
      } catch (LostEntriesException e) {
        if (runs == table.listActiveRuns(partitionIndex)) {
          reportLoss(e);
          throw e;
        }
      }
    }
  }

  public RunScan openScan(List<StoredRun> runs, KeyRange range) {
    return openScan(runs, range, run -> 0);
  }

  /** {@code skippedShares} gives the mask of a run's value shares whose entries are omitted. */
  public RunScan openScan(List<StoredRun> runs, KeyRange range, ToLongFunction<Run> skippedShares) {
    return new RunScan(
        runs.stream().map(stored -> stored.run).toList(),
        range,
        () -> blocks,
        skippedShares,
        scanErrorHandler);
  }

  /** As {@link #openScan}, for a long scan, which bypasses the cache. */
  public RunScan openSequentialScan(List<StoredRun> runs, KeyRange range) {
    return new RunScan(
        runs.stream().map(stored -> stored.run).toList(), range, blocks::createSequentialReader);
  }

  /** Returns the state of the key's live entry, or the empty state. */
  public KeyState findState(int partitionIndex, Key key) throws IOException {
    RunCursor entry = findEntry(partitionIndex, key);
    return entry == null ? KeyState.EMPTY : entry.getState();
  }

  /** Returns a cursor at the key's live entry, if it has one. */
  @Nullable RunCursor findEntry(int partitionIndex, Key key) throws IOException {
    return Slots.findTagEnd(key.getBytes()) < 0 || table.listActiveRuns(partitionIndex).isEmpty()
        ? null
        : queryRuns(partitionIndex, runs -> findEntry(runs, key)).orElse(null);
  }

  private Optional<RunCursor> findEntry(List<StoredRun> runs, Key key) throws IOException {
    String pattern = KeyZone.toPattern(key);
    var candidates = new ArrayList<Run>();
    for (int i = runs.size() - 1; i >= 0; i--) {
      Run run = runs.get(i).run;
      if (run.getLayout().mayContain(key, pattern) && run.passesFilter(key)) {
        candidates.add(run);
      }
    }
    boolean shouldLoadFilter = true;
    var range = new KeyRange(KeyBound.below(key), KeyBound.above(key), false);
    for (Run run : candidates) {
      var cursor = new RunCursor(run, range, blocks);
      if (cursor.nextEntry()) {
        return Optional.of(cursor);
      }
      if (shouldLoadFilter && run.getFilterBytes() == 0) {
        shouldLoadFilter = false; // One for each lookup, so that none takes long.
        long usedBytes = runs.stream().mapToLong(stored -> stored.run.getFilterBytes()).sum();
        if (usedBytes + run.getLayout().filter().contentBytes()
            <= filterBytesPerPartition.getAsLong()) {
          run.loadFilter(blocks);
        }
      }
    }
    return Optional.empty();
  }
}
