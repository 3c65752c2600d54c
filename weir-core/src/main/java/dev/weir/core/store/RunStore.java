package dev.weir.core.store;

import dev.weir.core.version.KeyState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Store} that moves keys between nodes in compressed pages
 * (journal/replication-stream.md).
 *
 * <p>A <em>run</em> is an immutable set of entries. An entry is <em>live</em> until its key changes
 * or moves to another run, and never again. A process uses a run id once.
 *
 * <p>Thread ownership and failures: as for {@link Store}.
 */
public interface RunStore {
  /**
   * What {@link #importPage} has done.
   *
   * @param oldestStampMs the least stamp of the imported entries, or {@link Long#MAX_VALUE}
   * @param remaining the entries that the caller must compare and merge. Each has all or none of
   *     its values.
   */
  record ImportResult(int importedCount, long oldestStampMs, List<KeyEntry> remaining) {}

  List<RunSummary> listRuns(int partitionIndex);

  /**
   * Reads about {@code maxBytes} of a run, or one block. Its pages together have each entry that is
   * live throughout, and that {@code filter} accepts, once. It fails if the run no longer exists.
   *
   * @param filter runs on any thread
   */
  CompletableFuture<RunPage> readPage(
      int partitionIndex,
      long runId,
      byte @Nullable [] cursor,
      long maxBytes,
      boolean includesValues,
      Predicate<KeyEntry> filter);

  /** Returns a page of any {@code entries}, with the values of those that are loaded. */
  CompletableFuture<RunPage> packPage(List<KeyEntry> entries);

  /**
   * Stores some of those entries of another store's page whose keys are absent, and completes once
   * they are durable. The result also omits some entries whose states this store has.
   *
   * @param maxValueBytes the most values that the result holds. No reservation covers them.
   * @param mayImport runs on any thread
   */
  CompletableFuture<ImportResult> importPage(
      int partitionIndex, RunPage page, long maxValueBytes, Predicate<KeyState> mayImport);

  /**
   * Forgets the keys of a run's live entries, or none of them. A crash may undo this.
   *
   * @param mayRemove evaluated in the task that removes them
   * @return the number of keys removed
   */
  CompletableFuture<Integer> removeRun(int partitionIndex, long runId, BooleanSupplier mayRemove);
}
