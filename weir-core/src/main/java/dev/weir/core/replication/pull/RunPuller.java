package dev.weir.core.replication.pull;

import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.RunPage;
import dev.weir.core.store.RunSummary;
import dev.weir.core.store.tree.BucketDifference;
import dev.weir.core.store.tree.BucketDigest;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.KeyState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Pulls those runs of one session's source of which this node lacks much, in compressed blocks.
 *
 * <p>Invariant: once a run is pulled, this node holds or has replaced each of its entries in the
 * ranges that is still live at the source. A listing of the ranges may then skip the run.
 *
 * <p>Thread ownership: the event loop.
 */
final class RunPuller {
  /** Fewer keys take no more round trips one by one. */
  static final int MIN_MISSING_KEY_COUNT = 2 * ScanRange.MAX_PAGE_KEY_COUNT;

  /** A key in a block costs at most this fraction of a key that moves alone. */
  private static final double MIN_MISSING_FRACTION = 0.25;

  private final PullSession session;
  private final EntryFetcher.Target target;
  private final EntryFetcher fetcher;
  private final List<ScanRange> ranges;
  private final BiConsumer<KeyEntry, KeyState> observer;
  private final Set<Long> pulledRunIds = new HashSet<>();

  /**
   * {@code observer} receives each entry that is not imported, with the local state before its
   * fetch.
   */
  RunPuller(
      PullSession session,
      EntryFetcher fetcher,
      List<ScanRange> ranges,
      BiConsumer<KeyEntry, KeyState> observer) {
    this.session = session;
    this.target = session.target;
    this.fetcher = fetcher;
    this.ranges = ranges;
    this.observer = observer;
  }

  static long countMissingVersions(BucketDifference difference) {
    return Math.max(
        0, Math.min(difference.missingVersionCount(), difference.remote().versionCount()));
  }

  /** Returns the ids of the runs that it has pulled to their end. */
  CompletableFuture<Set<Long>> pullRuns() {
    return session.trackProgress(
        ranges,
        () ->
            target
                .source()
                .callMethod(PullProtocol.LIST_RUNS, session.partitionIndex)
                .thenCompose(listing -> session.readLocalTree(tree -> selectRuns(listing, tree)))
                .thenCompose(
                    runs ->
                        Futures.forEachItem(
                            session.context.loop(),
                            runs,
                            ScanRange.PARALLEL_RANGE_COUNT,
                            this::pullRun))
                .thenApply(pulled -> Set.copyOf(pulledRunIds)));
  }

  private static List<RunSummary> selectRuns(PullProtocol.RunListing listing, HashTree tree) {
    var versionCounts = new CountsByTime();
    listing.buckets().forEach(bucket -> versionCounts.appendBucket(bucket, bucket.versionCount()));
    var missingCounts = new CountsByTime();
    for (BucketDifference difference : tree.findDifferences(listing.buckets())) {
      missingCounts.appendBucket(difference.remote(), countMissingVersions(difference));
    }
    return listing.runs().stream()
        .filter(
            run ->
                missingCounts.sumCounts(run) > MIN_MISSING_FRACTION * versionCounts.sumCounts(run))
        .toList();
  }

  /** Prefix sums over sorted buckets. */
  private static final class CountsByTime {
    private final NavigableMap<Long, Long> sumsByStartMs =
        new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
    private final NavigableMap<Long, Long> sumsByEndMs = new TreeMap<>(sumsByStartMs);
    private long sum;

    void appendBucket(BucketDigest bucket, long count) {
      sum += count;
      sumsByStartMs.put(bucket.startMs(), sum);
      sumsByEndMs.put(bucket.endMs(), sum);
    }

    /** Sums the buckets that overlap the stamps of {@code run}. */
    long sumCounts(RunSummary run) {
      return sumsByStartMs.floorEntry(run.maxStampMs()).getValue()
          - sumsByEndMs.floorEntry(run.minStampMs()).getValue();
    }
  }

  /** A run that the source has merged or cannot read is left to the listing. */
  private CompletableFuture<Void> pullRun(RunSummary run) {
    var position =
        new Object() {
          byte @Nullable [] cursor;
        };
    return Futures.repeatUntilDone(
        session.context.loop(),
        () ->
            session
                .runPage(() -> pullPage(run, position.cursor))
                .thenApply(
                    page -> {
                      position.cursor = page.map(RunPage::nextCursor).orElse(null);
                      if (page.isPresent() && position.cursor == null) {
                        pulledRunIds.add(run.id());
                      }
                      return position.cursor == null;
                    }));
  }

  private CompletableFuture<Optional<RunPage>> pullPage(RunSummary run, byte @Nullable [] cursor) {
    if (session.context.store().getStatus().diskLow()) {
      return CompletableFuture.completedFuture(Optional.empty()); // It takes single keys only.
    }
    fetcher.checkStoreAccepts();
    long maxBytes = Math.min(run.costBytes(), target.source().getRunPageBytes());
    var request =
        new PullProtocol.RunPageRequest(
            session.partitionIndex, target.workClass(), run.id(), cursor, maxBytes);
    List<KeyEntry> remaining = new ArrayList<>();
    return target
        .source()
        .callInWindow(
            PullProtocol.FETCH_RUN_PAGE,
            request,
            maxBytes,
            page ->
                page.isEmpty()
                    ? CompletableFuture.completedFuture(page)
                    : importPage(page.get(), remaining).thenApply(imported -> page))
        .thenCompose(
            page ->
                Futures.forEachItem(
                        session.context.loop(),
                        EntryFetcher.splitIntoPages(remaining),
                        2,
                        entries -> fetcher.fetchMissing(target, entries, observer))
                    .thenApply(fetched -> page));
  }

  /** Adds the entries within the ranges that it does not import to {@code remaining}. */
  private CompletableFuture<Void> importPage(RunPage page, List<KeyEntry> remaining) {
    session.checkLocalState();
    var indexes = new BitSet();
    for (int i = 0; i < page.entries().size(); i++) {
      if (ScanRange.containsEntry(ranges, page.entries().get(i))) {
        indexes.set(i);
      }
    }
    return fetcher
        .importEntries(target, page, indexes)
        .thenAccept(
            importedIndexes -> {
              session.recordProgress(indexes.cardinality());
              indexes.andNot(importedIndexes);
              indexes.stream().forEach(i -> remaining.add(page.entries().get(i)));
            });
  }
}
