package dev.weir.core.repair.sync;

import dev.weir.core.repair.sync.ScanRange.Dimension;
import dev.weir.core.repair.sync.SyncProtocol.Description;
import dev.weir.core.repair.sync.SyncProtocol.FinishResponse;
import dev.weir.core.repair.sync.SyncProtocol.OverwriteQuery;
import dev.weir.core.repair.sync.SyncProtocol.SourceState;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.tree.BucketDifference;
import dev.weir.core.tree.BucketDigest;
import dev.weir.core.tree.HashTree;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * The pull for one {@link SyncGoal}.
 *
 * <p>A pass by write time lists the buckets that differ, and then the keys that the source
 * overwrote meanwhile, which may have moved out of those buckets. If the source's overwrite log has
 * overflowed, a further and shorter pass follows. The last resort is a pass by key hash, which
 * always ends. A copy that is not complete to the source's watermark needs such a pass, because the
 * source keeps no time index below its watermark.
 */
final class SyncRun {
  /**
   * What a sync must cover.
   *
   * @param session the session that requested {@code description}
   * @param buckets those of its buckets that this node may lack
   */
  record Snapshot(SyncSession session, Description description, List<BucketDigest> buckets) {}

  private static final int MAX_TIME_PASS_COUNT = 4;
  private static final int MAX_SMALL_KEY_COUNT = 4 * ScanRange.MAX_PAGE_KEY_COUNT;

  private final SyncSession session;
  private final EntryFetcher fetcher;
  private final RepairContext context;
  private final int partitionIndex;

  SyncRun(SyncSession session, EntryFetcher fetcher) {
    this.session = session;
    this.fetcher = fetcher;
    this.context = session.context;
    this.partitionIndex = session.partitionIndex;
  }

  /** Describes the source for a later run, and keeps only the buckets that differ now. */
  CompletableFuture<Snapshot> takeSnapshot() {
    return describeSource()
        .thenCompose(
            description ->
                findMissingBuckets(description.buckets())
                    .thenApply(
                        differences ->
                            new Snapshot(
                                session,
                                description,
                                differences.stream().map(BucketDifference::remote).toList())));
  }

  /** Returns whether a sync to {@code snapshot} lists only a few pages. */
  boolean isSmall(Snapshot snapshot) {
    return !isBehindWatermark(snapshot.description().state())
        && snapshot.buckets().stream().mapToLong(BucketDigest::versionCount).sum() <= MAX_SMALL_KEY_COUNT;
  }

  CompletableFuture<SyncResult> runSync() {
    return describeSource()
        .thenCompose(
            description -> runSync(new Snapshot(session, description, description.buckets())));
  }

  CompletableFuture<SyncResult> runSync(Snapshot snapshot) {
    Description description = snapshot.description();
    SourceState source = description.state();
    snapshot.session().checkLocalState();
    session.checkSourceState(source);
    if (description.keyCount() > 2 * context.store().getKeyCount(partitionIndex)) {
      context.store().prepareFill(partitionIndex, description.keyCount(), source.watermarkMs());
    }
    return checkForOldWrites(source)
        .thenCompose(
            result ->
                session.options.comparesLeaves()
                    ? runHashPass(description)
                    : runTimePass(description, snapshot.buckets(), 1))
        .thenCompose(result -> syncStore(description))
        .thenApply(
            result -> {
              session.checkLocalState();
              if (isBehindWatermark(source) || !context.partitions().isHeld(source.completeTimeMs())) {
              context.partitions().raiseCompleteTime(partitionIndex, source.completeTimeMs());
              }
              context.partitions().raiseWatermark(partitionIndex, source.watermarkMs());
              return createResult(source, snapshot.session());
            });
  }

  /** See {@link PartitionSync#pullBuckets}. Fresh digests exclude what other pulls have fetched. */
  CompletableFuture<SyncResult> pullBuckets(
      List<BucketDigest> buckets, BiConsumer<KeyEntry, KeyState> observer) {
    fetcher.checkStoreAccepts();
    return describeSource()
        .thenCompose(
            description -> {
              List<BucketDigest> current =
                  description.buckets().stream()
                      .filter(
                          bucket ->
                              Collections.binarySearch(buckets, bucket, SyncRun::compareRanges)
                                  >= 0)
                      .toList();
              return session
                  .readLocalTree(tree -> tree.findDifferences(current))
                  .thenCompose(
                      differences ->
                          session.pullRanges(
                              ScanRange.coverBuckets(differences, session.getLocalWatermarkMs()),
                              new PagePuller(session, fetcher, observer)))
                  .thenCompose(
                      result ->
                          session.finishPass(
                              description.buckets().isEmpty() ? null : OverwriteQuery.of(description.mark(), List.of())))
                  .thenApply(response -> createResult(description.state(), session));
            });
  }

  /** Returns 0 if the time ranges overlap. */
  private static int compareRanges(BucketDigest first, BucketDigest second) {
    return first.startMs() < second.endMs() && second.startMs() < first.endMs()
        ? 0
        : Long.compare(first.startMs(), second.startMs());
  }

  private static SyncResult createResult(SourceState source, SyncSession describer) {
    return new SyncResult(
        source.caughtUp(), source.copyLost(), source.placementEpoch(), describer.startNanos);
  }

  private CompletableFuture<Description> describeSource() {
    return session.describeSource(
        session.options.comparesLeaves() ? Dimension.KEY_HASH : Dimension.WRITE_TIME);
  }

  /** Runs before the passes, so that a new copy does not offer what it has just fetched. */
  private CompletableFuture<Void> checkForOldWrites(SourceState source) {
    if (!isBehindWatermark(source)
        && !context
            .partitions()
            .mayPredate(
                partitionIndex, session.target.source().getSourceId(), source.completeTimeMs())) {
      return CompletableFuture.completedFuture(null);
    }
    return session
        .readLocalTree(HashTree::getOldestTimeMs)
        .thenAccept(
            oldestMs -> {
              if (oldestMs < source.completeTimeMs()) {
                context.partitions().requestBackfill(partitionIndex);
              }
            });
  }

  /** {@code buckets} are those of {@code description} that may differ. */
  private CompletableFuture<Void> runTimePass(
      Description description, List<BucketDigest> buckets, int passNumber) {
    if (isBehindWatermark(description.state())) {
      return runHashPass();
    }
    if (description.buckets().isEmpty()) {
      return session.finishPass().thenApply(response -> null);
    }
    long fromMs = Math.max(session.getLocalWatermarkMs(), description.state().watermarkMs());
    return findMissingBuckets(buckets)
        .thenCompose(
            differences ->
                session
                    .pullRanges(ScanRange.coverBuckets(differences, fromMs), createPuller())
                    .thenCompose(
                        result ->
                            session.finishPass(OverwriteQuery.of(description.mark(), differences)))
                    .thenApply(
                        response ->
                            differences.isEmpty()
                                ? new FinishResponse(response.state(), List.of())
                                : response))
        .thenCompose(
            response -> {
              List<Key> overwrittenKeys = response.overwrittenKeys();
              if (overwrittenKeys != null && !isBehindWatermark(response.state())) {
                return fetchOverwrittenKeys(overwrittenKeys);
              }
              return passNumber == MAX_TIME_PASS_COUNT && !isBehindWatermark(response.state())
                  ? runHashPass()
                  : session
                      .describeSource(Dimension.WRITE_TIME)
                      .thenCompose(next -> runTimePass(next, next.buckets(), passNumber + 1));
            });
  }

  /**
   * Equal additions prove that this node once held each state of the source's bucket. It still
   * holds it or a successor, unless it has lost or handed off data of the partition.
   */
  private CompletableFuture<List<BucketDifference>> findMissingBuckets(List<BucketDigest> buckets) {
    if (buckets.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return session
        .readLocalTree(tree -> tree.findDifferences(buckets))
        .thenApply(
            differences ->
                context.partitions().mayHaveDroppedKeys(partitionIndex)
                    ? differences
                    : differences.stream().filter(each -> !each.hasEqualAdditions()).toList());
  }

  private CompletableFuture<Void> fetchOverwrittenKeys(List<Key> keys) {
    if (keys.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return Futures.forEachItem(
            context.loop(),
            EntryFetcher.splitIntoPages(keys),
            2,
            page -> session.runPage(() -> fetchKeys(page)))
        .thenCompose(result -> session.finishPass())
        .thenApply(response -> null);
  }

  private CompletableFuture<Void> fetchKeys(List<Key> keys) {
    return session
        .target
        .source()
        .lookUpKeys(partitionIndex, session.options.workClass(), keys)
        .thenCompose(
            response -> {
              session.checkSourceState(response.state());
              List<KeyEntry> entries = new ArrayList<>();
              for (int i = 0; i < keys.size(); i++) {
                entries.add(new KeyEntry(keys.get(i), response.keyStates().get(i)));
              }
              return fetchMissing(entries);
            });
  }

  private CompletableFuture<Void> runHashPass() {
    return session.describeSource(Dimension.KEY_HASH).thenCompose(this::runHashPass);
  }

  private CompletableFuture<Void> runHashPass(Description description) {
    return session
        .findSourceRanges(description)
        .thenCompose(ranges -> session.pullRanges(ranges, createPuller()))
        .thenCompose(result -> session.finishPass())
        .thenApply(response -> null);
  }

  /** A state that compared equal may not have been durable yet. */
  private CompletableFuture<Void> syncStore(Description description) {
    return description.keyCount() == 0 && description.buckets().isEmpty()
        ? CompletableFuture.completedFuture(null)
        : session.submitStep(0, context.store()::sync);
  }

  private boolean isBehindWatermark(SourceState source) {
    return context.partitions().getCompleteTimeMs(partitionIndex) < source.watermarkMs();
  }

  private PagePuller createPuller() {
    return new PagePuller(session, fetcher, (entry, local) -> {});
  }

  private CompletableFuture<Void> fetchMissing(List<KeyEntry> entries) {
    return fetcher.fetchMissing(session.target, entries, (entry, local) -> {});
  }
}
