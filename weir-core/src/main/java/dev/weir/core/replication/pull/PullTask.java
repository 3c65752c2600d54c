package dev.weir.core.replication.pull;

import dev.weir.core.net.NodeId;
import dev.weir.core.replication.pull.PullProtocol.Description;
import dev.weir.core.replication.pull.PullProtocol.FinishResponse;
import dev.weir.core.replication.pull.PullProtocol.SourceState;
import dev.weir.core.replication.pull.ScanRange.Dimension;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.tree.BucketDifference;
import dev.weir.core.store.tree.BucketDigest;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Key;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The pull for one {@link PullGoal}.
 *
 * <p>A pass by write time lists the buckets that differ, and then the keys that the source
 * overwrote meanwhile, which may have moved out of those buckets. If the source's overwrite log has
 * overflowed, a further and shorter pass follows. The last resort is a pass by key hash, which
 * always ends. A copy that is not complete to the source's watermark needs such a pass, because the
 * source keeps no time index below its watermark.
 */
final class PullTask {
  private static final int MAX_TIME_PASS_COUNT = 4;

  private static final int MAX_VERSIONS_PER_KEY = 4;

  private final PullSession session;
  private final EntryFetcher fetcher;
  private final RepairContext context;
  private final int partitionIndex;
  private final Corrections corrections;

  PullTask(PullSession session, EntryFetcher fetcher) {
    this.corrections = new Corrections(session);
    this.session = session;
    this.fetcher = fetcher;
    this.context = session.context;
    this.partitionIndex = session.partitionIndex;
  }

  CompletableFuture<PullResult> runSync() {
    NodeId sourceId = session.target.source().getSourceId();
    return session
        .describeSource(Dimension.WRITE_TIME)
        .thenCompose(
            description -> {
              SourceState source = description.state();
              int handshakeCount = context.partitions().getHandshakeCount(sourceId);
              if (description.keyCount() > 2 * context.store().getKeyCount(partitionIndex)) {
                context
                    .store()
                    .prepareFill(partitionIndex, description.keyCount(), source.watermarkMs());
              }
              return checkForOldWrites(source)
                  .thenCompose(result -> runPasses(description))
                  .thenCompose(result -> corrections.offerKeys())
                  .thenCompose(result -> syncStore(description))
                  .thenApply(
                      result -> {
                        session.checkLocalState();

                        context
                            .partitions()
                            .raiseCompleteTime(partitionIndex, source.completeTimeMs());

                        context.partitions().raiseWatermark(partitionIndex, source.watermarkMs());
                        context
                            .partitions()
                            .setCursor(
                                partitionIndex,
                                sourceId,
                                session.options.scope(),
                                description.end(),
                                handshakeCount,
                                session.startNanos);
                        return createResult(source);
                      });
            });
  }

  private PullResult createResult(SourceState source) {
    return new PullResult(
        source.isOwner(),
        source.caughtUp(),
        source.copyLost(),
        source.placementEpoch(),
        session.startNanos);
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
                context
                    .partitions()
                    .requestBackfill(partitionIndex, session.target.source().getSourceId());
              }
            });
  }

  /**
   * A write in flight makes its leaf differ, and that leaf holds the whole history of a hash tag.
   * So leaves are compared only for a difference that a pass by write time does not reach.
   */
  private CompletableFuture<Void> runPasses(Description description) {
    if (session.options.scope() == PullGoal.Scope.ALL_KEYS) {
      var range = new ScanRange(Dimension.KEY_HASH, 0, -1, description.keyCount());
      return createPuller()
          .pullRanges(description, tree -> Difference.ofRanges(List.of(range)))
          .thenCompose(result -> session.finishPass(null))
          .thenApply(response -> null);
    }
    Long oldDigest = description.oldDigest();
    if (oldDigest == null || !session.options.scope().includesOldKeys()) {
      return runTimePass(description, 1);
    }
    long fromMs = Math.max(session.getLocalWatermarkMs(), description.state().watermarkMs());
    return session
        .readLocalTree(tree -> tree.computeDigestBefore(fromMs))
        .thenCompose(
            digest -> digest.equals(oldDigest) ? runTimePass(description, 1) : runHashPass());
  }

  private CompletableFuture<Void> runTimePass(Description description, int passNumber) {
    if (isBehindWatermark(description.state())) {
      return runHashPass();
    }
    if (description.buckets().isEmpty()) {
      return session.finishPass(null).thenApply(response -> null);
    }
    long fromMs = Math.max(session.getLocalWatermarkMs(), description.state().watermarkMs());
    return session
        .readLocalTree(tree -> tree.findDifferences(description.buckets()))
        .thenApply(this::dropOverwriteDifferences)
        .thenCompose(
            differences ->
                hasManyVersionsPerKey(differences, description.keyCount())
                    ? runHashPass()
                    : pullBuckets(description, differences, fromMs, passNumber));
  }

  /** A pass by time lists a key for each period with a version, and one by leaves lists it once. */
  private static boolean hasManyVersionsPerKey(List<BucketDifference> differences, long keyCount) {
    return differences.stream().mapToLong(difference -> difference.remote().versionCount()).sum()
        > Math.max(ScanRange.MAX_PAGE_KEY_COUNT, MAX_VERSIONS_PER_KEY * keyCount);
  }

  private CompletableFuture<Void> pullBuckets(
      Description description, List<BucketDifference> differences, long fromMs, int passNumber) {
    List<BucketDigest> buckets = differences.stream().map(BucketDifference::remote).toList();
    return createPuller()
        .pullRanges(
            description, tree -> Difference.ofBuckets(tree.findDifferences(buckets), fromMs))
        .thenCompose(result -> session.finishPass(description.getMark()))
        .thenApply(
            response ->
                differences.isEmpty() ? new FinishResponse(response.state(), List.of()) : response)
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
                      .thenCompose(next -> runTimePass(next, passNumber + 1));
            });
  }

  /**
   * Equal additions prove that this node once held each state of the source's bucket. It still
   * holds it or a successor, unless it has lost or handed off data of the partition. A full repair
   * relies on no such history.
   */
  private List<BucketDifference> dropOverwriteDifferences(List<BucketDifference> differences) {
    return context.partitions().mayHaveDroppedKeys(partitionIndex)
            || session.options.scope() == PullGoal.Scope.LEAVES
        ? differences
        : differences.stream().filter(difference -> !difference.hasEqualAdditions()).toList();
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
        .thenCompose(result -> session.finishPass(null))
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
              List<KeyEntry> entries = KeyEntry.listEntries(keys, response.keyStates());
              List<Key> remaining = keys.subList(entries.size(), keys.size());
              return fetchMissing(entries)
                  .thenCompose(
                      fetched ->
                          remaining.isEmpty()
                              ? CompletableFuture.completedFuture(null)
                              : fetchKeys(remaining));
            });
  }

  private CompletableFuture<Void> runHashPass() {
    return session
        .describeSource(Dimension.KEY_HASH)
        .thenCompose(this::pullLeaves)
        .thenCompose(result -> session.finishPass(null))
        .thenApply(response -> null);
  }

  private CompletableFuture<Void> pullLeaves(Description source) {
    return createPuller()
        .pullRanges(
            source,
            tree ->
                Difference.ofRanges(
                    ScanRange.coverLeaves(source.leaves(), tree.copyLeaves(), source.keyCount())));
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
    return new PagePuller(session, fetcher, corrections::checkEntry);
  }

  private CompletableFuture<Void> fetchMissing(List<KeyEntry> entries) {
    return fetcher.fetchMissing(session.target, entries, corrections::checkEntry);
  }
}
