package dev.weir.core.replication.pull;

import dev.weir.core.replication.pull.PullProtocol.Description;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.RunPage;
import dev.weir.core.store.RunSummary;
import dev.weir.core.store.StoreException;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.KeyState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Streams the pages of one pass from a session's source, and stores what this node lacks of them.
 * The source's runs come first, and then its other keys. A page has values where this node lacks
 * much. Elsewhere it has metadata, and a second request fetches the missing keys.
 *
 * <p>Invariant: once a run is pulled, this node holds or has replaced each of its entries in the
 * difference that is still live at the source. The scan of the ranges then skips the run.
 *
 * <p>Deletes come with their metadata. So a pull whose values a low disk refuses can go on without
 * them, and fails at its end.
 *
 * <p>Thread ownership: the event loop.
 */
final class PagePuller {
  private static final long MIN_PAGE_BYTES = 32 << 10;

  /** Fewer keys are not worth a stream of their own. */
  private static final long MIN_STREAM_KEY_COUNT = 2_048;

  /** A stream stops asking for values after a page in which fewer keys were missing. */
  private static final int MAX_ENTRIES_PER_MISSING_KEY = 8;

  /** A run from one flush has only hundreds of keys of a partition. */
  private static final int PARALLEL_RUN_COUNT = 16;

  /**
   * Credits count compressed bytes, and only they bound the values that wait for the store. The
   * further values of a page that expands more than telemetry does are fetched by key.
   */
  private static final int MAX_VALUE_BYTES_PER_CREDIT = 4;

  private record Comparison(Difference difference, MissingVersions missing) {}

  private final PullSession session;
  private final EntryFetcher.Target target;
  private final EntryFetcher fetcher;
  private final BiConsumer<KeyEntry, KeyState> observer;
  private final UnreadableBlocks unreadable = new UnreadableBlocks();
  private final Set<Long> pulledRunIds = new TreeSet<>();
  private @Nullable StoreException refusal;

  /** {@code observer} receives at least each entry that differs from its local state, with that. */
  PagePuller(PullSession session, EntryFetcher fetcher, BiConsumer<KeyEntry, KeyState> observer) {
    this.session = session;
    this.target = session.target;
    this.fetcher = fetcher;
    this.observer = observer;
  }

  /**
   * Completes as {@link EntryFetcher#fetchMissing} does, for the source's keys in some ranges.
   *
   * @param findDifference compares the local tree with {@code source}
   */
  CompletableFuture<Void> pullRanges(
      Description source, Function<HashTree, Difference> findDifference) {
    Supplier<CompletableFuture<Comparison>> compare =
        () ->
            session.readLocalTree(
                tree ->
                    new Comparison(
                        findDifference.apply(tree), new MissingVersions(source.buckets(), tree)));
    return compare
        .get()
        .thenCompose(
            first -> {
              session.setRemainingKeyCount(countKeys(first.difference().scanRanges()));
              List<RunSummary> runs = new ArrayList<>();
              for (RunSummary run : source.runs()) {
                if (isWorthReading(run, first, source.keyCount())) {
                  runs.add(run);
                } else if (overlapsRun(first.difference().scanRanges(), run)) {
                  pulledRunIds.add(run.id()); // The trees show that none of its entries is missing.
                }
              }
              return runs.isEmpty()
                  ? CompletableFuture.completedFuture(first)
                  : Futures.forEachItem(
                          session.context.loop(),
                          runs,
                          PARALLEL_RUN_COUNT,
                          run -> pullRun(run, first))
                      .thenCompose(pulled -> compare.get());
            })
        .thenCompose(this::scanRanges)
        .thenRun(this::checkComplete);
  }

  private static long countKeys(List<ScanRange> ranges) {
    return ranges.stream().mapToLong(ScanRange::expectedKeyCount).sum();
  }

  /** A scan by key hash reads only its ranges of a run, and a page request reads all of it. */
  private static boolean isWorthReading(
      RunSummary run, Comparison comparison, long sourceKeyCount) {
    List<ScanRange> ranges = comparison.difference().getRanges(run);
    if (!ranges.isEmpty() && ranges.get(0).dimension() == ScanRange.Dimension.KEY_HASH) {
      return comparison.missing().lacksMuchOf(run) || countKeys(ranges) > sourceKeyCount / 4;
    }
    return overlapsRun(ranges, run);
  }

  private static boolean overlapsRun(List<ScanRange> ranges, RunSummary run) {
    return ranges.stream()
        .anyMatch(
            range ->
                range.dimension() == ScanRange.Dimension.WRITE_TIME
                    && range.first() <= run.maxStampMs()
                    && range.last() >= run.minStampMs());
  }

  /** A low disk takes only the values that it lacks. */
  private boolean acceptsValues() {
    return refusal == null
        && !fetcher.isBackingOff()
        && !session.context.store().getStatus().diskLow();
  }

  /** A run that the source has merged or cannot read is left to the scan. */
  private CompletableFuture<Void> pullRun(RunSummary run, Comparison comparison) {
    pulledRunIds.add(run.id()); // The scan starts only once every run's stream has ended.
    return new PageStream(
            comparison.missing().lacksMuchOf(run),
            includesValues ->
                new PageRequest.RunEntries(
                    run.id(), comparison.difference().getRanges(run), includesValues),
            run.costBytes(),
            (run.entryCount() + 1L) * RunPage.ENTRY_COST_BYTES)
        .pullPages();
  }

  private CompletableFuture<Void> scanRanges(Comparison comparison) {
    List<ScanRange> ranges = comparison.difference().scanRanges();
    long streamCount =
        Math.min(ScanRange.PARALLEL_RANGE_COUNT, countKeys(ranges) / MIN_STREAM_KEY_COUNT + 1);
    return Futures.forEachItem(
        session.context.loop(),
        Futures.splitList(
            ranges, (int) Math.max(1, (ranges.size() + streamCount - 1) / streamCount)),
        ScanRange.PARALLEL_RANGE_COUNT,
        part -> unreadable.deferFailure(createScan(part, comparison).pullPages()));
  }

  private PageStream createScan(List<ScanRange> ranges, Comparison comparison) {
    List<ScanRange> valueRanges = comparison.missing().getValueRanges();
    long metadataBytes =
        countKeys(ranges) * PullProtocol.estimateKeyBytes(/* includesValues= */ false);
    long valueCount = Math.min(countKeys(ranges), countKeys(valueRanges));
    return new PageStream(
        !valueRanges.isEmpty(),
        includesValues ->
            new PageRequest.RangeEntries(
                comparison.difference().withScanRanges(ranges),
                includesValues ? valueRanges : List.of(),
                List.copyOf(pulledRunIds)),
        metadataBytes + valueCount * PullProtocol.estimateKeyBytes(/* includesValues= */ true),
        metadataBytes);
  }

  /**
   * The pages of one selection. Each is requested when its predecessor has arrived, and the one
   * before that is finished. It holds credits from its request until its values are durable.
   */
  private final class PageStream {
    private final Function<Boolean, PageRequest.Selection> selections;
    private final long expectedBytes;
    private final long expectedMetadataBytes;
    private boolean needsValues;
    private byte @Nullable [] nextCursor;
    private CompletableFuture<Void> lastPage = CompletableFuture.completedFuture(null);

    /** {@code selections} takes whether to include values. */
    PageStream(
        boolean needsValues,
        Function<Boolean, PageRequest.Selection> selections,
        long expectedBytes,
        long expectedMetadataBytes) {
      this.needsValues = needsValues;
      this.selections = selections;
      this.expectedBytes = expectedBytes;
      this.expectedMetadataBytes = expectedMetadataBytes;
    }

    CompletableFuture<Void> pullPages() {
      return Futures.repeatUntilDone(session.context.loop(), this::startPage)
          .thenCompose(unused -> lastPage);
    }

    /** Returns whether it was the last page, once the next may start. */
    private CompletableFuture<Boolean> startPage() {
      byte[] cursor = nextCursor;
      nextCursor = null;
      var arrival = new CompletableFuture<Void>();
      CompletableFuture<Void> previousPage = lastPage;
      lastPage = session.runPage(() -> pullPage(cursor, arrival));
      Futures.detachFuture(session.context.loop(), lastPage);
      return CompletableFuture.allOf(previousPage, CompletableFuture.anyOf(arrival, lastPage))
          .thenApply(unused -> nextCursor == null);
    }

    private CompletableFuture<Void> pullPage(
        byte @Nullable [] cursor, CompletableFuture<Void> arrival) {
      boolean includesValues = needsValues && acceptsValues();
      long maxBytes =
          Math.min(
              Math.max(MIN_PAGE_BYTES, includesValues ? expectedBytes : expectedMetadataBytes),
              target.source().getPageBytes());
      var request =
          new PageRequest(
              target.partitionIndex(),
              target.workClass(),
              selections.apply(includesValues),
              cursor,
              maxBytes);
      return target
          .source()
          .callInWindow(
              includesValues ? PullProtocol.FETCH : PullProtocol.SCAN,
              request,
              maxBytes,
              response -> computeHeldBytes(response, maxBytes),
              response -> {
                session.checkLocalState();
                if (response.page() == null
                    && request.selection() instanceof PageRequest.RunEntries run) {
                  pulledRunIds.remove(run.runId());
                  return CompletableFuture.completedFuture(List.<KeyEntry>of());
                }
                unreadable.recordError(response.readError());
                nextCursor = response.requirePage().nextCursor();
                arrival.complete(null);
                return storePage(response.requirePage(), computeHeldBytes(response, maxBytes));
              })
          .thenCompose(unloaded -> forEachPart(unloaded, PagePuller.this::fetchEntries));
    }

    /** Returns the missing entries that came without their values. */
    private CompletableFuture<List<KeyEntry>> storePage(RunPage page, long creditBytes) {
      List<KeyEntry> missing = new ArrayList<>();
      return fetcher
          .importPage(target, page, MAX_VALUE_BYTES_PER_CREDIT * creditBytes)
          .thenCompose(
              imported ->
                  forEachPart(imported.remaining(), part -> mergeLoadedEntries(part, missing))
                      .thenApply(
                          merged -> {
                            // Another pull may have brought the keys since the comparison.
                            needsValues &=
                                imported.importedCount() + missing.size()
                                    >= page.entryCount() / MAX_ENTRIES_PER_MISSING_KEY;
                            missing.removeIf(entry -> entry.state().isLoaded());
                            // A listing alone must not hide a disk that stores nothing.
                            if (missing.isEmpty() || missing.size() < page.entryCount()) {
                              session.recordProgress(page.entryCount() - missing.size());
                            }
                            return missing;
                          }));
    }
  }

  /**
   * A scan fills {@code maxBytes} with values before it compresses them, and they must all load.
   */
  private static long computeHeldBytes(PageRequest.Response response, long maxBytes) {
    RunPage page = response.page();
    return page == null
        ? 0
        : Math.min(
            maxBytes,
            Math.max(
                page.getCostBytes(),
                page.valueBytes() == 0 ? 0 : maxBytes / MAX_VALUE_BYTES_PER_CREDIT));
  }

  private CompletableFuture<Void> forEachPart(
      List<KeyEntry> entries, Function<List<KeyEntry>, CompletableFuture<Void>> action) {
    return Futures.forEachItem(
        session.context.loop(),
        EntryFetcher.splitIntoPages(entries),
        // A disk that may refuse the first part receives no other meanwhile.
        acceptsValues() ? ScanRange.PARALLEL_RANGE_COUNT : 1,
        part -> deferRefusal(action.apply(part)));
  }

  /** Adds the missing ones of {@code entries} to {@code missing}. */
  private CompletableFuture<Void> mergeLoadedEntries(
      List<KeyEntry> entries, List<KeyEntry> missing) {
    return fetcher
        .findMissing(target, entries, observer)
        .thenCompose(
            found -> {
              session.checkLocalState();
              missing.addAll(found);
              return fetcher.applyEntries(
                  target, found.stream().filter(entry -> entry.state().isLoaded()).toList());
            });
  }

  private CompletableFuture<Void> fetchEntries(List<KeyEntry> entries) {
    return refusal == null
        ? fetcher
            .fetchEntries(target, entries)
            .thenRun(() -> session.recordProgress(entries.size()))
        : CompletableFuture.completedFuture(null);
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

  /** Throws if the store has refused a part of any page, or a block was unreadable. */
  private void checkComplete() {
    if (refusal != null) {
      fetcher.refusedListings.recordListing(target, session.startNanos);
      throw refusal;
    }
    unreadable.checkComplete();
  }
}
