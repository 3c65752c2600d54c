package dev.weir.core.replication.exchange;

import dev.weir.core.net.NodeId;
import dev.weir.core.replication.exchange.ExchangeProtocol.Cursor;
import dev.weir.core.replication.exchange.ExchangeProtocol.Summary;
import dev.weir.core.replication.pull.RepairContext;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.tree.BucketDigest;
import dev.weir.core.store.tree.HashTree;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/**
 * Answers the exchange of other replicas.
 *
 * <p>Thread ownership: the event loop.
 */
final class ExchangeSource {
  private record Changes(HashTree liveTree, long changeSequence, List<BucketDigest> buckets) {}

  private final RepairContext context;
  private final IntPredicate isBehind;
  private final Set<NodeId> waitingPeers = new HashSet<>();

  ExchangeSource(RepairContext context, IntPredicate isBehind) {
    this.isBehind = isBehind;
    this.context = context;
  }

  void start() {
    context.node().rpc().register(ExchangeProtocol.SUMMARIZE, this::summarizePartitions);
  }

  private CompletableFuture<List<Summary>> summarizePartitions(NodeId peer, List<Cursor> cursors) {
    // Bounds the queue while the store is stalled.
    if (!waitingPeers.add(peer)) {
      throw new OperationException("the previous summary for node " + peer + " is still queued");
    }
    return context
        .scheduler()
        .submit(
            WorkClass.CATCH_UP,
            0,
            () ->
                Futures.collectResults(
                    cursors.stream()
                        .filter(cursor -> isOwned(cursor.partitionIndex()))
                        .map(this::summarizePartition)
                        .toList()))
        .whenComplete((summaries, failure) -> waitingPeers.remove(peer));
  }

  private CompletableFuture<Summary> summarizePartition(Cursor cursor) {
    int partitionIndex = cursor.partitionIndex();
    long watermarkMs = context.store().getWatermarkMs(partitionIndex);
    return context
        .store()
        .readTree(
            partitionIndex,
            tree ->
                new Changes(
                    tree,
                    tree.getChangeSequence(),
                    tree.listBuckets(watermarkMs, cursor.changeSequence())))
        .thenCompose(
            changes -> {
              long treeId = context.partitions().getTreeId(partitionIndex, changes.liveTree());
              if (treeId != cursor.treeId() && cursor.changeSequence() != 0) {
                return summarizePartition(new Cursor(partitionIndex, treeId, 0));
              }
              return CompletableFuture.completedFuture(
                  new Summary(
                      new Cursor(partitionIndex, treeId, changes.changeSequence()),
                      context.getPlacement(partitionIndex).epoch(),
                      context.store().getWatermarkMs(partitionIndex),
                      context.partitions().getCompleteTimeMs(partitionIndex),
                      context.store().getKeyCount(partitionIndex),
                      isBehind.test(partitionIndex),
                      changes.buckets()));
            });
  }

  boolean isOwned(int partitionIndex) {
    ClusterView view = context.topology().getView();
    return view != null
        && partitionIndex < view.getPartitionCount()
        && view.getPlacement(partitionIndex).isReplica(context.node().selfId());
  }
}
