package dev.weir.core.repair.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.SkippedWriteSink;
import dev.weir.core.version.Key;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges the writes that the store has skipped at an earlier start, as repair merges fetched ones.
 *
 * <p>Invariant: a write is merged only if no answering replica of its partition is complete to its
 * horizon, and one of them is caught up. No watermark has then passed it, so its successor is not
 * forgotten. This node's own watermark proves nothing: it is 0 for a hint, after a transfer and
 * after a loss. No complete time passes a skipped write before the operator acknowledges a loss
 * that this node has recorded.
 *
 * <p>Thread ownership: the event loop.
 */
public final class SkippedWriteMerger implements SkippedWriteSink {
  private static final Logger LOGGER = LoggerFactory.getLogger(SkippedWriteMerger.class);
  private static final long RETRY_DELAY_MS = 1_000;

  private record CopyState(boolean isCaughtUp, long completeTimeMs) {}

  private final RepairContext context;
  private final PartitionSync sync;
  private final IntPredicate isCaughtUp;

  public SkippedWriteMerger(RepairContext context, PartitionSync sync, IntPredicate isCaughtUp) {
    this.context = context;
    this.sync = sync;
    this.isCaughtUp = isCaughtUp;
  }

  /** Retries until it succeeds. */
  @Override
  public CompletableFuture<Integer> mergeWrites(int partitionIndex, List<KeyEntry> deltas) {
    var omittedCount = new AtomicInteger();
    return Futures.forEachItem(
            context.loop(),
            EntryFetcher.splitIntoPages(deltas),
            1,
            page ->
                Futures.repeatUntilDone(
                    context.loop(), () -> tryMergePage(partitionIndex, page, omittedCount)))
        .thenApply(unused -> omittedCount.get());
  }

  private CompletableFuture<Boolean> tryMergePage(
      int partitionIndex, List<KeyEntry> page, AtomicInteger omittedCount) {
    return Futures.startAction(() -> queryCompleteTimeMs(partitionIndex, page.get(0).key()))
        .thenCompose(
            completeMs -> {
              List<KeyEntry> merged =
                  page.stream().filter(delta -> getHorizonMs(delta) >= completeMs).toList();
              return sync.applyOwnEntries(partitionIndex, merged)
                  .thenRun(() -> omittedCount.addAndGet(page.size() - merged.size()));
            })
        .thenApply(unused -> true)
        .exceptionallyCompose(
            failure -> {
              LOGGER.debug(
                  "the merge of skipped writes will be retried: {}",
                  context.loop().failIfUnexpected(failure).getMessage());
              return context.loop().delayMillis(RETRY_DELAY_MS).thenApply(unused -> false);
            });
  }

  private static long getHorizonMs(KeyEntry delta) {
    return delta.state().versions().stream()
        .mapToLong(it -> it.dot().actor().origin().isForeign() ? it.timestampMs() : it.horizonMs())
        .max()
        .orElse(0);
  }

  private CompletableFuture<Long> queryCompleteTimeMs(int partitionIndex, Key key) {
    return Futures.collectResults(
            context.getPlacement(partitionIndex).replicas().stream()
                .map(replica -> queryCopy(partitionIndex, replica, key))
                .toList())
        .thenApply(
            answers -> {
              List<CopyState> copies = answers.stream().flatMap(Optional::stream).toList();
              if (copies.stream().noneMatch(CopyState::isCaughtUp)) {
                throw new OperationException(
                    "no caught-up replica of partitionIndex=" + partitionIndex + " has answered");
              }
              return copies.stream().mapToLong(CopyState::completeTimeMs).max().orElseThrow();
            });
  }

  private CompletableFuture<Optional<CopyState>> queryCopy(
      int partitionIndex, NodeId replica, Key key) {
    if (replica.equals(context.node().selfId())) {
      return completedFuture(
          Optional.of(
              new CopyState(
                  isCaughtUp.test(partitionIndex),
                  context.partitions().getCompleteTimeMs(partitionIndex))));
    }
    if (!context.getOtherReplicas(partitionIndex).contains(replica)) {
      return completedFuture(Optional.empty());
    }
    return Futures.toOptional(
        context.loop(),
        sync.lookUpKeys(replica, partitionIndex, List.of(key))
            .thenApply(it -> new CopyState(it.state().caughtUp(), it.state().completeTimeMs())));
  }
}
