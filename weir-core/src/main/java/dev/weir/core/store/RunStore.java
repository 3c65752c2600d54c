package dev.weir.core.store;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Store} that moves history between nodes in compressed blocks
 * (journal/run-shipping.md).
 *
 * <p>A <em>run</em> is an immutable set of entries. An entry is <em>live</em> until its key changes
 * or moves to another run, and never again. A process uses a run id once.
 *
 * <p>Thread ownership and failures: as for {@link Store}.
 */
public interface RunStore {
  /** What an entry adds to a page beside its key and its value. */
  int ENTRY_COST_BYTES = 64;

  List<RunSummary> listRuns(int partitionIndex);

  /**
   * Reads about {@code maxBytes} of a run, or one block. Its pages together have each entry that is
   * live throughout once. It fails if the run no longer exists.
   */
  CompletableFuture<RunPage> readPage(
      int partitionIndex, long runId, byte @Nullable [] cursor, long maxBytes);

  /**
   * Stores some or all of those selected entries of another store's page whose keys are absent.
   *
   * @return the indexes of the stored entries, once they are durable
   */
  CompletableFuture<BitSet> importPage(int partitionIndex, RunPage page, BitSet selectedIndexes);

  /**
   * Forgets the keys of a run's live entries, or none of them. A crash may undo this.
   *
   * @param mayRemove evaluated in the task that removes them
   * @return the number of keys removed
   */
  CompletableFuture<Integer> removeRun(int partitionIndex, long runId, BooleanSupplier mayRemove);
}
