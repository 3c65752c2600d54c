package dev.weir.core.replication.hint;

import dev.weir.core.context.NodeContext;
import dev.weir.core.replication.scheduler.Scheduler;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.RunSummary;
import dev.weir.core.store.Store;
import dev.weir.core.store.tree.HashTree;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Deletes those hints of one partition that have not changed after a cursor: first whole runs, and
 * then the remaining keys.
 *
 * <p>Thread ownership: the event loop.
 */
final class HintRemover {
  static final int PAGE_KEY_COUNT = 256;

  /** One index entry: its bytes, and the CPU time to look it up and to encode it. */
  static final long KEY_COST_BYTES = 128;

  /** An entry of a run is only read and hashed. */
  private static final long RUN_ENTRY_COST_BYTES = 32;

  private final NodeContext context;
  private final Scheduler scheduler;
  private final int partitionIndex;
  private final BooleanSupplier mayRemove;
  private final LongConsumer removalListener;
  private byte @Nullable [] scanCursor;

  /**
   * @param mayRemove false once this node may have owned the partition
   * @param removalListener receives the number of keys of each deletion
   */
  HintRemover(
      NodeContext context,
      Scheduler scheduler,
      int partitionIndex,
      BooleanSupplier mayRemove,
      LongConsumer removalListener) {
    this.context = context;
    this.scheduler = scheduler;
    this.partitionIndex = partitionIndex;
    this.mayRemove = mayRemove;
    this.removalListener = removalListener;
  }

  /**
   * {@code passedSequence} returns the last change of the live tree that all owners have passed.
   */
  CompletableFuture<Void> removeDeliveredHints(ToLongFunction<HashTree> passedSequence) {
    Store store = context.store();
    List<RunSummary> runs = store.getRuns().listRuns(partitionIndex);
    return store
        .readTree(
            partitionIndex,
            tree ->
                runs.stream()
                    .filter(
                        run ->
                            tree.isUnchangedSince(
                                passedSequence.applyAsLong(tree),
                                run.minStampMs(),
                                run.maxStampMs()))
                    .toList())
        .thenCompose(
            delivered -> Futures.forEachItem(context.loop(), delivered, 1, this::removeRun))
        .thenCompose(
            unused ->
                removeKeys(
                    entries ->
                        store.readTree(
                            partitionIndex,
                            tree -> {
                              long sequence = passedSequence.applyAsLong(tree);
                              return entries.stream()
                                  .filter(entry -> tree.isUnchangedSince(sequence, entry.state()))
                                  .toList();
                            })));
  }

  private CompletableFuture<Void> removeRun(RunSummary run) {
    return scheduler
        .submit(
            WorkClass.HANDOFF,
            run.entryCount() * RUN_ENTRY_COST_BYTES,
            () -> context.store().getRuns().removeRun(partitionIndex, run.id(), mayRemove))
        .thenAccept(removalListener::accept);
  }

  /**
   * Deletes the entries that {@code selector} returns of each page, unless they change meanwhile.
   */
  CompletableFuture<Void> removeKeys(
      Function<List<KeyEntry>, CompletableFuture<List<KeyEntry>>> selector) {
    return Futures.repeatUntilDone(
        context.loop(),
        () ->
            readPage()
                .thenCompose(selector)
                .thenCompose(this::removeEntries)
                .thenApply(unused -> scanCursor == null || !mayRemove.getAsBoolean()));
  }

  private CompletableFuture<List<KeyEntry>> readPage() {
    Store store = context.store();
    return scheduler
        .submit(
            WorkClass.HANDOFF,
            Math.min(PAGE_KEY_COUNT, store.getKeyCount(partitionIndex)) * KEY_COST_BYTES,
            () -> store.scanByHash(partitionIndex, 0, -1, scanCursor, PAGE_KEY_COUNT, Set.of()))
        .thenApply(
            page -> {
              scanCursor = page.nextCursor();
              return page.entries();
            });
  }

  private CompletableFuture<Void> removeEntries(List<KeyEntry> entries) {
    return entries.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : scheduler
            .submit(
                WorkClass.HANDOFF,
                entries.size() * KEY_COST_BYTES,
                () ->
                    mayRemove.getAsBoolean()
                        ? context.store().removeIfUnchanged(partitionIndex, entries)
                        : CompletableFuture.completedFuture(0))
            .thenAccept(removalListener::accept);
  }
}
