package dev.weir.core.replication.pull;

import dev.weir.core.replication.pull.PullProtocol.ScanRequest;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.ScanPage;
import dev.weir.core.store.StoreException;
import dev.weir.core.version.KeyState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Lists pages of one session's source, and stores what this node lacks of them.
 *
 * <p>A new copy receives the current writes, so it lacks exactly the older ones. When a page shows
 * that, later requests ask for the values up to that age together with their listing. A wrong
 * prediction costs one page of values or one more request (journal/bulk-fill.md).
 *
 * <p>Deletes come with their listing. So a pull whose values a low disk refuses can go on listing,
 * and then fails in {@link #finishPull}.
 *
 * <p>Thread ownership: the event loop.
 */
final class PagePuller {
  /** Fewer keys predict nothing about the next page. */
  private static final int MIN_SAMPLE_KEY_COUNT = 32;

  private final PullSession session;
  private final EntryFetcher.Target target;
  private final EntryFetcher fetcher;
  private final BiConsumer<KeyEntry, KeyState> observer;
  private final UnreadableBlocks unreadable = new UnreadableBlocks();
  private long valuesBeforeMs;
  private @Nullable StoreException refusal;

  /** {@code observer} receives each listed entry with the local state before the fetch. */
  PagePuller(PullSession session, EntryFetcher fetcher, BiConsumer<KeyEntry, KeyState> observer) {
    this.session = session;
    this.target = session.target;
    this.fetcher = fetcher;
    this.observer = observer;
  }

  /** Completes as {@link EntryFetcher#fetchMissing} does, unless {@link #finishPull} throws. */
  CompletableFuture<ScanPage> pullPage(
      ScanRange range, byte @Nullable [] cursor, Set<Long> skippedRunIds) {
    if (refusal != null || fetcher.isBackingOff()) {
      valuesBeforeMs = 0;
    }
    long valueCostBytes = valuesBeforeMs > 0 ? target.source().getBatchBytes() : 0;
    var request =
        new ScanRequest(
            target.partitionIndex(),
            target.workClass(),
            range,
            cursor,
            valuesBeforeMs,
            valueCostBytes,
            skippedRunIds);
    List<KeyEntry> unloaded = new ArrayList<>();
    return target
        .source()
        .callInWindow(
            PullProtocol.SCAN,
            request,
            ScanRange.PAGE_COST_BYTES + valueCostBytes,
            page ->
                deferRefusal(storeLoadedEntries(page.entries(), unloaded))
                    .thenApply(stored -> page))
        .thenCompose(
            page ->
                deferRefusal(fetcher.fetchEntries(target, refusal == null ? unloaded : List.of()))
                    .thenApply(stored -> page));
  }

  private CompletableFuture<Void> deferRefusal(CompletableFuture<Void> storage) {
    return unreadable
        .deferFailure(storage)
        .exceptionallyCompose(
            failure -> {
              if (OperationException.unwrap(failure) instanceof StoreException cause
                  && (refusal != null || fetcher.refusedListings.isDue(target))) {
                refusal = cause;
                return CompletableFuture.completedFuture(null);
              }
              return CompletableFuture.failedFuture(failure);
            });
  }

  /** Throws if the store has refused a part of any page, or a value was unreadable. */
  void finishPull() {
    if (refusal != null) {
      fetcher.refusedListings.recordListing(target, session.startNanos);
      throw refusal;
    }
    unreadable.checkComplete();
  }

  /**
   * Adds the missing entries that came without their values to {@code unloaded}. The values of keys
   * that need no lookup are stored in this task.
   */
  private CompletableFuture<Void> storeLoadedEntries(
      List<KeyEntry> entries, List<KeyEntry> unloaded) {
    session.checkLocalState();
    BitSet absentIndexes =
        valuesBeforeMs > 0
            ? session.context.store().findAbsentKeys(target.partitionIndex(), entries)
            : new BitSet();
    var absent = new Comparison(unloaded);
    List<KeyEntry> unknown = new ArrayList<>();
    for (int i = 0; i < entries.size(); i++) {
      if (absentIndexes.get(i)) {
        absent.compareEntry(entries.get(i), KeyState.EMPTY);
      } else {
        unknown.add(entries.get(i));
      }
    }
    var others = new Comparison(unloaded);
    return CompletableFuture.allOf(
        fetcher.applyEntries(target, absent.loaded),
        fetcher
            .visitLocalStates(target, unknown, others::compareEntry)
            .thenCompose(
                visited -> {
                  predictMissingKeys(
                      entries, Math.min(absent.oldestPresentMs, others.oldestPresentMs));
                  return fetcher.applyEntries(target, others.loaded);
                }));
  }

  /** Sorts listed entries into the missing ones with and without values, and the present ones. */
  private final class Comparison {
    final List<KeyEntry> loaded = new ArrayList<>();
    final List<KeyEntry> unloaded;
    long oldestPresentMs = Long.MAX_VALUE;

    Comparison(List<KeyEntry> unloaded) {
      this.unloaded = unloaded;
    }

    void compareEntry(KeyEntry entry, KeyState local) {
      observer.accept(entry, local);
      if (fetcher.isMissing(target, entry, local)) {
        (entry.state().isLoaded() ? loaded : unloaded).add(entry);
      } else {
        oldestPresentMs =
            Math.min(oldestPresentMs, PullProtocol.getLatestTimestampMs(entry.state()));
      }
    }
  }

  private void predictMissingKeys(List<KeyEntry> entries, long oldestPresentMs) {
    if (entries.size() >= MIN_SAMPLE_KEY_COUNT) {
      long olderCount =
          entries.stream()
              .filter(entry -> PullProtocol.getLatestTimestampMs(entry.state()) < oldestPresentMs)
              .limit(MIN_SAMPLE_KEY_COUNT)
              .count();
      valuesBeforeMs = olderCount >= MIN_SAMPLE_KEY_COUNT ? oldestPresentMs : 0;
    }
  }
}
