package dev.weir.core.replication.pull;

import static dev.weir.core.replication.pull.PullProtocol.METADATA_COST_BYTES;

import dev.weir.core.net.NodeId;
import dev.weir.core.replication.pull.PullProtocol.FetchPartRequest;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.ExpiryRange;
import dev.weir.core.store.ExpiryTime;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.Origin;
import dev.weir.core.store.PurgeRule;
import dev.weir.core.store.RunPage;
import dev.weir.core.store.RunStore;
import dev.weir.core.store.Store;
import dev.weir.core.store.StoreException;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyTransfer;
import dev.weir.core.version.PartRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * Compares another node's metadata with the local states, and fetches and applies what is missing.
 *
 * <p>Thread ownership: the event loop.
 */
final class EntryFetcher {
  /**
   * One partition on one source.
   *
   * @param isCancelled polled before each request for values, of which one page can need hundreds
   */
  record Target(
      SourceClient source, int partitionIndex, WorkClass workClass, BooleanSupplier isCancelled) {
    Target(SourceClient source, int partitionIndex, WorkClass workClass) {
      this(source, partitionIndex, workClass, () -> false);
    }

    void checkNotCancelled() {
      if (isCancelled.getAsBoolean()) {
        throw new OperationException(
            "the fetch of partitionIndex=" + partitionIndex + " was cancelled");
      }
    }
  }

  private static final long REFUSAL_BACKOFF_MS = 2_000;

  final RefusedListings refusedListings;
  private final RepairContext context;
  private final Store store;
  private final PullProtocol.FetchMethods fetchMethods;

  private boolean isBackingOff;

  EntryFetcher(RepairContext context, PullProtocol.FetchMethods fetchMethods) {
    this.fetchMethods = fetchMethods;
    this.context = context;
    this.store = context.store();
    this.refusedListings = new RefusedListings(context);
  }

  /** Splits {@code items} into pages of one scheduler step each. */
  static <T> List<List<T>> splitIntoPages(List<T> items) {
    return Futures.splitList(items, ScanRange.MAX_PAGE_KEY_COUNT);
  }

  static List<Key> listKeys(List<KeyEntry> entries) {
    return entries.stream().map(KeyEntry::key).toList();
  }

  /**
   * Makes the local states include one page of {@code entries}. What was fetched is durable, but
   * what was already present may need a {@link Store#sync}.
   *
   * @param observer receives each entry with the local state that it was compared with
   */
  CompletableFuture<Void> fetchMissing(
      Target target, List<KeyEntry> entries, BiConsumer<KeyEntry, KeyState> observer) {
    return findMissing(target, entries, observer)
        .thenCompose(missing -> fetchEntries(target, missing));
  }

  /** Passes each of one page of entries to {@code visitor}, with the local metadata of its key. */
  CompletableFuture<Void> visitLocalStates(
      Target target, List<KeyEntry> entries, BiConsumer<KeyEntry, KeyState> visitor) {
    if (entries.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return context
        .scheduler()
        .submit(
            target.workClass(),
            entries.size() * METADATA_COST_BYTES,
            () ->
                store.visitMetadata(
                    context.loop(),
                    target.partitionIndex(),
                    listKeys(entries),
                    (local, i) -> visitor.accept(entries.get(i), local)));
  }

  /** Completes when all the deltas are durable. */
  private CompletableFuture<Void> storeDeltas(Target target, List<KeyEntry> deltas) {
    var durable = new CompletableFuture<Void>();
    store.applyRepairs(
        target.partitionIndex(),
        deltas,
        Origin.REPAIR,
        result -> {
          if (result.status() == ApplyResult.Status.DURABLE) {
            durable.complete(null);
            return;
          }
          if (!isBackingOff) {
            isBackingOff = true;
            context.loop().scheduleMillis(REFUSAL_BACKOFF_MS, () -> isBackingOff = false);
          }
          durable.completeExceptionally(
              new StoreException(
                  "the store refused repaired keys of partitionIndex=" + target.partitionIndex()));
        });
    return durable;
  }

  boolean isBackingOff() {
    return isBackingOff;
  }

  /** Throws shortly after a refused apply, so that a full or failed disk receives little. */
  void checkStoreAccepts() {
    if (isBackingOff) {
      throw new StoreException(
          "the store refused repaired keys within backoffMs=" + REFUSAL_BACKOFF_MS);
    }
  }

  CompletableFuture<List<KeyEntry>> findMissing(
      Target target, List<KeyEntry> entries, BiConsumer<KeyEntry, KeyState> observer) {
    List<KeyEntry> missing = new ArrayList<>();
    return visitLocalStates(
            target,
            entries,
            (entry, local) -> {
              observer.accept(entry, local);
              if (isMissing(target, entry, local)) {
                missing.add(entry);
              }
            })
        .thenApply(visited -> missing);
  }

  /** Returns whether {@code entry} adds to the {@code local} state. */
  boolean isMissing(Target target, KeyEntry entry, KeyState local) {
    if (local.isEmpty()) {
      return !collectState(target, entry.state()).isEmpty();
    }
    // Most keys of a differing bucket are equal, and the merge is idempotent.
    if (local.equals(entry.state())) {
      return false;
    }
    KeyState merged = local.merge(entry.state());
    return !merged.equals(local)
        && !collectState(target, merged).equals(collectState(target, local));
  }

  /**
   * Returns {@code state} without what the local store may collect. A remote state must be merged
   * first, because its collectable part may still replace a local version.
   */
  KeyState collectState(Target target, KeyState state) {
    ExpiryTime time = context.node().stamps().getAges().createExpiryTime(0, 0);
    long watermarkMs = store.getWatermarkMs(target.partitionIndex());
    return PurgeRule.collectOrPurge(
        timeMs ->
            state.collect(time.limitWatermark(state, timeMs, version -> ExpiryRange.NO_UPTIME)),
        watermarkMs,
        store.getPurgeTimeMs(target.partitionIndex()));
  }

  CompletableFuture<Void> fetchEntries(Target target, List<KeyEntry> entries) {
    if (entries.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    List<KeyEntry> remaining = new ArrayList<>(entries);
    var unreadable = new UnreadableBlocks();
    return Futures.repeatUntilDone(
            context.loop(),
            () ->
                fetchReadable(
                        target, selectBatch(remaining, target.source().getBatchBytes()), unreadable)
                    .thenApply(
                        fetchedCount -> {
                          remaining.subList(0, fetchedCount).clear();
                          return remaining.isEmpty();
                        }))
        .thenRun(unreadable::checkComplete);
  }

  /** As {@link #fetchBatch}, but bisects the batch to omit only the keys of unreadable values. */
  private CompletableFuture<Integer> fetchReadable(
      Target target, List<KeyEntry> batch, UnreadableBlocks unreadable) {
    return fetchBatch(target, batch)
        .exceptionallyCompose(
            failure -> {
              if (!unreadable.tryDefer(failure)) {
                return CompletableFuture.failedFuture(failure);
              }
              if (batch.size() == 1) {
                return CompletableFuture.completedFuture(1);
              }
              return Futures.forEachItem(
                      context.loop(),
                      Futures.splitList(batch, (batch.size() + 1) / 2),
                      1,
                      half -> unreadable.deferFailure(fetchEntries(target, half)))
                  .thenApply(fetched -> batch.size());
            });
  }

  private static List<KeyEntry> selectBatch(List<KeyEntry> entries, long maxBytes) {
    List<KeyEntry> batch = new ArrayList<>();
    long costBytes = 0;
    for (KeyEntry entry : entries) {
      costBytes += PullProtocol.computeTransferCost(entry.key(), entry.state());
      if (costBytes > maxBytes && !batch.isEmpty()) {
        break;
      }
      batch.add(entry);
    }
    return batch;
  }

  /** Returns the number of leading entries that the source sent. */
  private CompletableFuture<Integer> fetchBatch(Target target, List<KeyEntry> batch) {
    target.checkNotCancelled();
    checkStoreAccepts();
    if (batch.get(0).state().getValueBytes() > ValueBudget.MAX_PART_BYTES) {
      return fetchInParts(target, batch.get(0));
    }
    long costBytes = computeCost(batch);
    var request =
        new PageRequest(
            target.partitionIndex(),
            target.workClass(),
            new PageRequest.KeyEntries(listKeys(batch)),
            null,
            costBytes);
    return target
        .source()
        .callInWindow(
            fetchMethods.page(),
            request,
            costBytes,
            response -> {
              target.source().checkStateCount(response.keyCount(), 0, batch.size());
              return importPage(target, response.requirePage(), ValueBudget.MAX_PART_BYTES)
                  .thenCompose(imported -> applyFetched(target, imported.remaining()))
                  .thenApply(result -> response.keyCount());
            })
        .thenCompose(
            count ->
                count > 0
                    ? CompletableFuture.completedFuture(count)
                    : fetchInParts(target, batch.get(0)));
  }

  private CompletableFuture<Void> applyFetched(Target target, List<KeyEntry> deltas) {
    if (!deltas.stream().allMatch(delta -> delta.state().isLoaded())) {
      throw new StoreException(
          "the node has no memory for the fetched values of partitionIndex="
              + target.partitionIndex());
    }
    return applyEntries(target, deltas);
  }

  /** Fetches only those values of one key that this node lacks. Returns 1, the entry count. */
  private CompletableFuture<Integer> fetchInParts(Target target, KeyEntry entry) {
    var transfer = new KeyTransfer(entry.key());
    return Futures.repeatUntilDone(
            context.loop(),
            () ->
                store
                    .readMetadata(target.partitionIndex(), List.of(entry.key()))
                    .thenCompose(local -> fetchPart(target, transfer, local.get(0)))
                    .thenApply(durable -> transfer.isComplete()))
        .thenApply(unused -> 1);
  }

  private CompletableFuture<Void> fetchPart(Target target, KeyTransfer transfer, KeyState local) {
    target.checkNotCancelled();
    checkStoreAccepts();
    PartRequest request = transfer.createRequest(local);
    return target
        .source()
        .callInWindow(
            fetchMethods.part(),
            new FetchPartRequest(target.partitionIndex(), target.workClass(), request),
            ValueBudget.MAX_PART_BYTES,
            part -> {
              KeyState delta = transfer.acceptPart(part);
              context.counters().bytesReceived += delta.getValueBytes();
              return applyEntries(
                  target,
                  delta.isEmpty() ? List.of() : List.of(new KeyEntry(request.key(), delta)));
            });
  }

  /** Completes when {@code deltas}, which have their values, are durable. */
  CompletableFuture<Void> applyEntries(Target target, List<KeyEntry> deltas) {
    if (deltas.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    checkSourceIsMember(target);
    long oldestMs = findOldestTimeMs(deltas);
    long costBytes = computeCost(deltas);
    int keyCount = deltas.size(); // A step that waits for the scheduler must not retain the values.
    CompletableFuture<Void> durable = storeDeltas(target, deltas);
    return chargeStorage(target, costBytes, durable)
        .thenRun(() -> recordRepair(target.partitionIndex(), keyCount, oldestMs));
  }

  /**
   * Stores those entries of {@code page} that need no merge, with the page's blocks.
   *
   * @param maxValueBytes as for {@link RunStore#importPage}
   * @return the result, once they are durable
   */
  CompletableFuture<RunStore.ImportResult> importPage(
      Target target, RunPage page, long maxValueBytes) {
    if (page.entryCount() == 0) {
      return CompletableFuture.completedFuture(
          new RunStore.ImportResult(0, Long.MAX_VALUE, List.of()));
    }
    checkSourceIsMember(target);
    int partitionIndex = target.partitionIndex();
    long dueTimeMs =
        Math.max(store.getWatermarkMs(partitionIndex), store.getPurgeTimeMs(partitionIndex));
    context.counters().bytesReceived += page.valueBytes();
    return chargeStorage(
            target,
            page.getCostBytes(),
            store
                .getRuns()
                .importPage(
                    partitionIndex,
                    page,
                    maxValueBytes,
                    state -> state.getCollectionTimeMs() > dueTimeMs))
        .thenApply(
            result -> {
              recordRepair(partitionIndex, result.importedCount(), result.oldestStampMs());
              return result;
            });
  }

  /** The values have arrived, so the rate limit delays the next request and not their storage. */
  private <T> CompletableFuture<T> chargeStorage(
      Target target, long costBytes, CompletableFuture<T> durable) {
    return context.scheduler().submit(target.workClass(), costBytes, () -> durable);
  }

  private void checkSourceIsMember(Target target) {
    // The watermark does not wait for a banned node's data, which may lie below another replica's.
    ClusterView view = context.topology().getView();
    NodeId sourceId = target.source().getSourceId();
    if (view != null && view.isBanned(sourceId)) {
      throw new OperationException("node " + sourceId + " was removed from the cluster");
    }
  }

  /** The source may fail before the third replica has fetched a write from below the watermark. */
  private void recordRepair(int partitionIndex, int keyCount, long oldestMs) {
    context.counters().keysRepaired += keyCount;
    if (oldestMs < store.getWatermarkMs(partitionIndex)) {
      context.partitions().requestBackfill(partitionIndex);
    }
  }

  /** Returns the least of the deltas' latest timestamps. */
  private static long findOldestTimeMs(List<KeyEntry> deltas) {
    long oldestMs = Long.MAX_VALUE;
    for (KeyEntry delta : deltas) {
      oldestMs = Math.min(oldestMs, PullProtocol.getLatestTimestampMs(delta.state()));
    }
    return oldestMs;
  }

  private static long computeCost(List<KeyEntry> entries) {
    long costBytes = 0;
    for (KeyEntry entry : entries) {
      costBytes += PullProtocol.computeTransferCost(entry.key(), entry.state());
    }
    return costBytes;
  }
}
