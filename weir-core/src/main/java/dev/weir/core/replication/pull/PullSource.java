package dev.weir.core.replication.pull;

import dev.weir.core.net.NodeId;
import dev.weir.core.net.Rpc;
import dev.weir.core.replication.pull.PullProtocol.DescribeRequest;
import dev.weir.core.replication.pull.PullProtocol.Description;
import dev.weir.core.replication.pull.PullProtocol.FetchPartRequest;
import dev.weir.core.replication.pull.PullProtocol.FinishRequest;
import dev.weir.core.replication.pull.PullProtocol.FinishResponse;
import dev.weir.core.replication.pull.PullProtocol.KeysRequest;
import dev.weir.core.replication.pull.PullProtocol.LookupResponse;
import dev.weir.core.replication.pull.PullProtocol.OverwriteMark;
import dev.weir.core.replication.pull.PullProtocol.ScanRequest;
import dev.weir.core.replication.pull.PullProtocol.SourceState;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.RunPage;
import dev.weir.core.store.ScanPage;
import dev.weir.core.store.Store;
import dev.weir.core.store.StoreException;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.store.tree.BucketDigest;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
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

    rpc.registerQuery(PullProtocol.SCAN, (sender, request) -> scanRange(request));
    rpc.register(PullProtocol.FINISH, (sender, request) -> finishPass(request));
    rpc.registerQuery(PullProtocol.LIST_RUNS, (sender, partitionIndex) -> listRuns(partitionIndex));
    rpc.registerQuery(PullProtocol.FETCH_RUN_PAGE, (sender, request) -> fetchRunPage(request));
    rpc.registerQuery(PullProtocol.LOOKUP, (sender, request) -> lookUpKeys(request));
    for (var methods : List.of(PullProtocol.MEMBER_FETCH, PullProtocol.DISPLACED_FETCH)) {
      rpc.registerQuery(methods.keys(), (sender, request) -> fetchKeys(request));
      rpc.registerQuery(methods.part(), (sender, request) -> fetchPart(request));
    }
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
    List<BucketDigest> buckets = isByTime ? tree.listBuckets(fromMs, passedSequence) : List.of();
    return new Description(
        state,
        new PullCursor(treeId, tree.getChangeSequence()),
        buckets.isEmpty() ? 0 : tree.getOverwriteLog().startRecording(),
        store.getKeyCount(partitionIndex),
        buckets,
        isByTime && tree.hasChangeBefore(fromMs, passedSequence)
            ? tree.computeDigestBefore(fromMs)
            : null,
        isByTime ? new long[0] : tree.copyLeaves());
  }

  private CompletableFuture<ScanPage> scanRange(ScanRequest request) {
    return submitStep(
            request.workClass(),
            request.range().computePageCostBytes(request.cursor()),
            () ->
                request
                    .range()
                    .scanPage(
                        store, request.partitionIndex(), request.cursor(), request.skippedRunIds()))
        .thenCompose(page -> loadValues(request, page));
  }

  /** Returns {@code page} with the values that {@code request} selects, in any order of keys. */
  private CompletableFuture<ScanPage> loadValues(ScanRequest request, ScanPage page) {
    List<KeyEntry> selected = new ArrayList<>();
    List<KeyEntry> entries = new ArrayList<>();
    long costBytes = 0;
    for (KeyEntry entry : page.entries()) {
      long entryBytes = PullProtocol.computeTransferCost(entry.key(), entry.state());
      if (costBytes + entryBytes <= request.valueCostBytes()
          && PullProtocol.getLatestTimestampMs(entry.state()) < request.valuesBeforeMs()) {
        costBytes += entryBytes;
        selected.add(entry);
      } else {
        entries.add(entry);
      }
    }
    if (selected.isEmpty()) {
      return CompletableFuture.completedFuture(page);
    }
    return submitStep(
            request.workClass(),
            costBytes,
            () ->
                store.loadValues(
                    request.partitionIndex(),
                    selected,
                    states ->
                        selectPrefix(
                            EntryFetcher.listKeys(selected), states, request.valueCostBytes())))
        .thenApply(
            states -> {
              for (int i = 0; i < states.size(); i++) {
                entries.add(new KeyEntry(selected.get(i).key(), states.get(i)));
                context.counters().bytesSent += states.get(i).getValueBytes();
              }
              entries.addAll(selected.subList(states.size(), selected.size()));
              return new ScanPage(entries, page.nextCursor(), page.readError());
            })
        .exceptionallyCompose(
            failure ->
                StoreException.isUnreadableBlock(failure)
                    ? CompletableFuture.completedFuture(page)
                    : CompletableFuture.failedFuture(failure));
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

  /** Serves any partition, because a holder of hints is a source too. */
  private CompletableFuture<List<KeyState>> fetchKeys(KeysRequest request) {
    UnaryOperator<List<KeyState>> selector =
        states -> {
          List<KeyState> prefix = selectPrefix(request.keys(), states, request.costBytes());
          return prefix.isEmpty() && states.get(0).getValueBytes() <= ValueBudget.MAX_PART_BYTES
              ? states.subList(0, 1)
              : prefix;
        };
    return submitStep(
            request.workClass(),
            request.costBytes(),
            () -> store.readStates(request.partitionIndex(), request.keys(), selector))
        .thenApply(
            states -> {
              states.forEach(state -> context.counters().bytesSent += state.getValueBytes());
              return states;
            });
  }

  /** Returns the states that fit {@code maxCostBytes}. They may have grown since their listing. */
  private static List<KeyState> selectPrefix(
      List<Key> keys, List<KeyState> states, long maxCostBytes) {
    long remainingBytes = Math.min(maxCostBytes, ValueBudget.MAX_PART_BYTES);
    for (int i = 0; i < states.size(); i++) {
      remainingBytes -= PullProtocol.computeTransferCost(keys.get(i), states.get(i));
      if (remainingBytes < 0) {
        return states.subList(0, i);
      }
    }
    return states;
  }

  private CompletableFuture<PullProtocol.RunListing> listRuns(int partitionIndex) {
    return store.readTree(
        partitionIndex,
        tree ->
            new PullProtocol.RunListing(
                store.getRuns().listRuns(partitionIndex), tree.listBuckets(0, 0)));
  }

  private CompletableFuture<Optional<RunPage>> fetchRunPage(PullProtocol.RunPageRequest request) {
    long maxBytes = Math.min(request.maxBytes(), PullProtocol.MAX_RUN_PAGE_BYTES);
    return submitStep(
            request.workClass(),
            maxBytes,
            () ->
                Futures.toOptional(
                    context.loop(),
                    store
                        .getRuns()
                        .readPage(
                            request.partitionIndex(), request.runId(), request.cursor(), maxBytes)))
        .thenApply(
            response -> {
              response.ifPresent(page -> context.counters().bytesSent += page.values().length);
              return response;
            });
  }

  private CompletableFuture<KeyState> fetchPart(FetchPartRequest request) {
    return submitStep(
            request.workClass(),
            ValueBudget.MAX_PART_BYTES,
            () -> store.readPart(request.partitionIndex(), request.part()))
        .thenApply(
            part -> {
              context.counters().bytesSent += part.getValueBytes();
              return part;
            });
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
        .submitWithTimeout(workClass, costBytes, SourceWindow.computeTimeoutMs(costBytes), step);
  }
}
