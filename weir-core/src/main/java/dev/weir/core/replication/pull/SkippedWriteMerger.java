package dev.weir.core.replication.pull;

import static dev.weir.core.replication.pull.PullProtocol.MERGE_SKIPPED;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.weir.core.net.NodeId;
import dev.weir.core.replication.pull.PullProtocol.SkippedPage;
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
 * <p>A caught-up replica repeats the check and stores the write, with its watermark fixed between
 * the two. A hint could arrive after the watermark has passed it, because this node has long
 * reported its time as delivered.
 *
 * <p>Thread ownership: the event loop.
 */
public final class SkippedWriteMerger implements SkippedWriteSink {
  private static final Logger LOGGER = LoggerFactory.getLogger(SkippedWriteMerger.class);
  private static final long RETRY_DELAY_MS = 1_000;

  private record CopyState(NodeId replica, boolean isCaughtUp, long completeTimeMs) {}

  private final RepairContext context;
  private final PartitionPuller sync;
  private final IntPredicate isCaughtUp;

  public SkippedWriteMerger(RepairContext context, PartitionPuller sync, IntPredicate isCaughtUp) {
    this.context = context;
    this.sync = sync;
    this.isCaughtUp = isCaughtUp;
  }

  public void start() {
    context.node().rpc().register(MERGE_SKIPPED, this::acceptPage);
    context.store().offerSkippedWrites(this);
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
    return Futures.startAction(() -> queryCopies(partitionIndex, page.get(0).key()))
        .thenCompose(
            copies -> {
              NodeId replica = selectReplica(partitionIndex, copies);
              long completeMs =
                  copies.stream().mapToLong(CopyState::completeTimeMs).max().orElseThrow();
              List<KeyEntry> deltas = selectDeltas(page, completeMs);
              return sendPage(replica, new SkippedPage(partitionIndex, deltas))
                  .thenAccept(count -> omittedCount.addAndGet(page.size() - deltas.size() + count));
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

  /** The choice is random, so that a retry avoids a replica with a full disk. */
  private NodeId selectReplica(int partitionIndex, List<CopyState> copies) {
    List<NodeId> replicas =
        copies.stream().filter(CopyState::isCaughtUp).map(CopyState::replica).toList();
    if (replicas.isEmpty()) {
      throw new OperationException(
          "no caught-up replica of partitionIndex=" + partitionIndex + " has answered");
    }
    return replicas.get(context.loop().getRandom().nextInt(replicas.size()));
  }

  /** Returns the number of deltas that {@code replica} has omitted. */
  private CompletableFuture<Integer> sendPage(NodeId replica, SkippedPage page) {
    NodeId selfId = context.node().selfId();
    if (page.deltas().isEmpty()) {
      return sync.applyEntries(selfId, page.partitionIndex(), page.deltas()).thenApply(unused -> 0);
    }
    return replica.equals(selfId)
        ? acceptPage(selfId, page)
        : context.node().rpc().call(replica, MERGE_SKIPPED, page, PullProtocol.TIMEOUT_MS);
  }

  /**
   * Another replica may be complete to the deltas already, so only a backfill is sure to reach it.
   */
  private CompletableFuture<Integer> acceptPage(NodeId holder, SkippedPage page) {
    int partitionIndex = page.partitionIndex();
    if (!isCaughtUp.test(partitionIndex)) {
      throw new OperationException(
          "the copy of partitionIndex=" + partitionIndex + " is not caught up");
    }
    PartitionStates partitions = context.partitions();
    List<KeyEntry> deltas =
        selectDeltas(page.deltas(), partitions.getCompleteTimeMs(partitionIndex));
    return partitions
        .runAtFixedWatermark(
            partitionIndex, () -> sync.applyEntries(holder, partitionIndex, deltas))
        .thenApply(
            unused -> {
              partitions.requestBackfill(partitionIndex);
              return page.deltas().size() - deltas.size();
            });
  }

  private static List<KeyEntry> selectDeltas(List<KeyEntry> deltas, long completeMs) {
    return deltas.stream().filter(delta -> getHorizonMs(delta) >= completeMs).toList();
  }

  private CompletableFuture<List<CopyState>> queryCopies(int partitionIndex, Key key) {
    return Futures.collectResults(
            context.getPlacement(partitionIndex).replicas().stream()
                .map(replica -> queryCopy(partitionIndex, replica, key))
                .toList())
        .thenApply(answers -> answers.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<CopyState>> queryCopy(
      int partitionIndex, NodeId replica, Key key) {
    if (replica.equals(context.node().selfId())) {
      return completedFuture(
          Optional.of(
              new CopyState(
                  replica,
                  isCaughtUp.test(partitionIndex),
                  context.partitions().getCompleteTimeMs(partitionIndex))));
    }
    if (!context.getOtherReplicas(partitionIndex).contains(replica)) {
      return completedFuture(Optional.empty());
    }
    return Futures.toOptional(
        context.loop(),
        sync.lookUpKeys(replica, partitionIndex, List.of(key))
            .thenApply(
                it -> new CopyState(replica, it.state().caughtUp(), it.state().completeTimeMs())));
  }
}
