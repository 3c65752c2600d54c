package dev.weir.core.replication.pull;

import dev.weir.core.net.NodeId;
import dev.weir.core.net.Rpc;
import dev.weir.core.replication.pull.PullProtocol.DescribeRequest;
import dev.weir.core.replication.pull.PullProtocol.Description;
import dev.weir.core.replication.pull.PullProtocol.FinishRequest;
import dev.weir.core.replication.pull.PullProtocol.FinishResponse;
import dev.weir.core.replication.pull.PullProtocol.KeysRequest;
import dev.weir.core.replication.pull.PullProtocol.LookupResponse;
import dev.weir.core.replication.pull.PullProtocol.OverwriteMark;
import dev.weir.core.replication.pull.PullProtocol.SourceState;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.RunSummary;
import dev.weir.core.store.Store;
import dev.weir.core.store.tree.BucketDigest;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Key;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link PullProtocol}. It keeps no state per puller, so a puller that hangs holds nothing.
 *
 * <p>Thread ownership: the event loop.
 */
public final class PullSource {

  private record Overwrites(HashTree liveTree, @Nullable List<Key> keys) {}

  private final RepairContext context;
  private final Store store;
  private final IntPredicate isCaughtUp;
  private final IntPredicate isCopyLost;
  private final IntPredicate isSynced;

  public PullSource(
      RepairContext context,
      IntPredicate isCaughtUp,
      IntPredicate isCopyLost,
      IntPredicate isSynced) {
    this.context = context;
    this.store = context.store();
    this.isCaughtUp = isCaughtUp;
    this.isCopyLost = isCopyLost;
    this.isSynced = isSynced;
  }

  public void start() {
    Rpc rpc = context.node().rpc();
    rpc.register(PullProtocol.DESCRIBE, this::describePartition);
    rpc.register(PullProtocol.FINISH, (sender, request) -> finishPass(request));
    rpc.registerQuery(PullProtocol.LOOKUP, (sender, request) -> lookUpKeys(request));
    new PageSource(context).start();
  }

  private CompletableFuture<Description> describePartition(NodeId sender, DescribeRequest request) {
    int partitionIndex = request.partitionIndex();
    if (getDurableEpoch(partitionIndex) < request.minPlacementEpoch()) {
      context.topology().onEpochMismatch(sender);
      throw new OperationException(
          "node %s has not persisted placementEpoch=%d of partitionIndex=%d"
              .formatted(context.node().selfId(), request.minPlacementEpoch(), partitionIndex));
    }
    // The watermark must wait for this copy's catch-up, which listing its buckets would delay.
    if (request.workClass() == WorkClass.WATERMARK && !isSynced.test(partitionIndex)) {
      throw new OperationException(
          "node %s is catching up on partitionIndex=%d"
              .formatted(context.node().selfId(), partitionIndex));
    }
    return submitStep(
        request.workClass(),
        0,
        () -> {
          SourceState state = getState(partitionIndex);
          return store.readTree(partitionIndex, tree -> describeTree(tree, request, state));
        });
  }

  private Description describeTree(HashTree tree, DescribeRequest request, SourceState state) {
    int partitionIndex = request.partitionIndex();
    long treeId = context.partitions().getTreeId(partitionIndex, tree);
    long passedSequence = request.cursor().getSequenceIn(treeId);
    long fromMs = Math.max(request.fromMs(), state.watermarkMs());
    boolean isByTime = request.dimension() == ScanRange.Dimension.WRITE_TIME;
    List<BucketDigest> buckets =
        isByTime ? tree.listBuckets(fromMs, passedSequence) : tree.listBuckets(0, 0);
    return new Description(
        state,
        new PullCursor(treeId, tree.getChangeSequence()),
        buckets.isEmpty() || !isByTime ? 0 : tree.getOverwriteLog().startRecording(),
        store.getKeyCount(partitionIndex),
        buckets,
        listRuns(partitionIndex, buckets),
        isByTime && tree.hasChangeBefore(fromMs, passedSequence)
            ? tree.computeDigestBefore(fromMs)
            : null,
        isByTime ? new long[0] : tree.copyLeaves());
  }

  private List<RunSummary> listRuns(int partitionIndex, List<BucketDigest> buckets) {
    return buckets.isEmpty()
        ? List.of()
        : store.getRuns().listRuns(partitionIndex).stream()
            .filter(run -> run.maxStampMs() >= buckets.get(0).startMs())
            .toList();
  }

  /** Bypasses the scheduler, because a queue would let the overwrite log overflow. */
  private CompletableFuture<FinishResponse> finishPass(FinishRequest request) {
    int partitionIndex = request.partitionIndex();
    OverwriteMark mark = request.mark();
    if (mark == null) {
      return CompletableFuture.completedFuture(
          new FinishResponse(getState(partitionIndex), List.of()));
    }
    return store
        .readTree(
            partitionIndex,
            tree -> new Overwrites(tree, tree.getOverwriteLog().finishRecording(mark.sequence())))
        .thenApply(
            overwrites -> {
              long treeId = context.partitions().getTreeId(partitionIndex, overwrites.liveTree());
              return new FinishResponse(
                  getState(partitionIndex), treeId == mark.treeId() ? overwrites.keys() : null);
            });
  }

  private CompletableFuture<LookupResponse> lookUpKeys(KeysRequest request) {
    int partitionIndex = request.partitionIndex();
    return submitStep(
            request.workClass(),
            request.costBytes(),
            () -> store.readMetadata(partitionIndex, request.keys()))
        .thenApply(states -> new LookupResponse(getState(partitionIndex), states));
  }

  private SourceState getState(int partitionIndex) {
    return new SourceState(
        context.partitions().getGeneration(partitionIndex),
        getDurableEpoch(partitionIndex),
        context.getPlacement(partitionIndex).isOwner(context.node().selfId()),
        isCaughtUp.test(partitionIndex),
        isCopyLost.test(partitionIndex),
        store.getWatermarkMs(partitionIndex),
        context.partitions().getCompleteTimeMs(partitionIndex));
  }

  private long getDurableEpoch(int partitionIndex) {
    ClusterView view = context.topology().getDurableView();
    return view == null || partitionIndex < 0 || partitionIndex >= view.getPartitionCount()
        ? -1
        : view.getPlacement(partitionIndex).epoch();
  }

  /** Drops a step that is still queued when its caller has timed out. */
  private <T> CompletableFuture<T> submitStep(
      WorkClass workClass, long costBytes, Supplier<CompletableFuture<T>> step) {
    return context
        .scheduler()
        .submitWithTimeout(workClass, costBytes, PullProtocol.computeTimeoutMs(costBytes), step);
  }
}
