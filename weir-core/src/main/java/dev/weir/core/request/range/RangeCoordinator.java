package dev.weir.core.request.range;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.coordinator.Coordinator;
import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.ReadQueue;
import dev.weir.protocol.ErrorCode;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The entry point for range reads and scans. Each key of a page has the guarantees of a quorum
 * read; a page is not a snapshot. Range reads have their own admission, peer connections and disk
 * threads.
 *
 * <p>Thread ownership: the event loop.
 */
public final class RangeCoordinator {
  /** Bounds the memory of the pages in flight. */
  private static final int MAX_RUNNING_COUNT = 32;

  /** Keeps a partition without a quorum from taking all permits. */
  private static final int MAX_RUNNING_COUNT_PER_PARTITION = 4;

  /** Keeps scans, which cross partitions, from taking the permits of range reads. */
  private static final int MAX_RUNNING_SCAN_COUNT = 8;

  private final QuorumScan.Dependencies dependencies;
  private final NodeContext context;
  private final Coordinator coordinator;
  private final long timeoutNanos;
  private final ReadQueue nodeQueue;
  private final ReadQueue scanQueue;
  private final Map<Integer, ReadQueue> partitionQueues = new HashMap<>();

  public RangeCoordinator(
      NodeContext context, Topology topology, Predicate<NodeId> isUsable, Coordinator coordinator) {
    this.dependencies =
        new QuorumScan.Dependencies(context, topology, isUsable, coordinator::getPeer);
    this.context = context;
    this.coordinator = coordinator;
    timeoutNanos = TimeUnit.MILLISECONDS.toNanos(context.settings().get(Coordinator.TIMEOUT_MS));
    nodeQueue = new ReadQueue(context.loop(), MAX_RUNNING_COUNT, RangeException::createOverloaded);
    scanQueue =
        new ReadQueue(context.loop(), MAX_RUNNING_SCAN_COUNT, RangeException::createOverloaded);
  }

  /** {@code receivedNanos} is the loop's time at which the request's deadline starts. */
  public void readRange(PageQuery query, long receivedNanos, ResultCallback<RangeResult> callback) {
    FutureCallback.forwardResult(
        context.loop(), () -> admitQuery(query, receivedNanos, callback), callback);
  }

  /** Returns whether {@code query} would wait behind other range reads or scans. */
  public boolean hasBacklog(PageQuery query) {
    ClusterView view = dependencies.topology().getView();
    return nodeQueue.hasWaitingRead() || (view != null && getQueue(view, query).hasWaitingRead());
  }

  /** The caller limits the number of concurrent listings. */
  public CompletableFuture<KeyListing.Result> listKeys(
      ClusterView view, ScanQuery query, long deadlineNanos) {
    return new KeyListing(dependencies, view, query, deadlineNanos).listKeys();
  }

  private CompletableFuture<RangeResult> admitQuery(
      PageQuery query, long receivedNanos, ResultCallback<RangeResult> callback) {
    ClusterView view =
        query instanceof ScanQuery scan ? requireScanView(scan.cursor()) : requireView();
    Supplier<CompletableFuture<RangeResult>> read =
        () -> {
          if (callback.isAbandoned()) {
            throw new RangeException(ErrorCode.ERR, ResultCallback.ABANDONED_MESSAGE);
          }
          return new RangeOperation(
                  dependencies, coordinator, view, query, receivedNanos, timeoutNanos)
              .readPage();
        };
    return getQueue(view, query)
        .submitRead(
            getMaxWaitNanos(receivedNanos),
            () -> nodeQueue.submitRead(getMaxWaitNanos(receivedNanos), read));
  }

  private ReadQueue getQueue(ClusterView view, PageQuery query) {
    return query instanceof ScanQuery
        ? scanQueue
        : partitionQueues.computeIfAbsent(
            view.getPartitionIndex(query.getStartSlot()),
            unused ->
                new ReadQueue(
                    context.loop(),
                    MAX_RUNNING_COUNT_PER_PARTITION,
                    RangeException::createOverloaded));
  }

  private ClusterView requireView() {
    ClusterView view = dependencies.topology().getView();
    if (view == null || view.isBanned(context.selfId())) {
      throw new RangeException(
          ErrorCode.UNAVAILABLE, "node " + context.selfId() + " is not a member of a cluster");
    }
    return view;
  }

  private ClusterView requireScanView(@Nullable ScanCursor cursor) {
    return requireCursorView(cursor == null ? null : cursor.clusterId());
  }

  /** Throws {@link RangeException} if {@code cursorClusterId} is that of another cluster. */
  public ClusterView requireCursorView(@Nullable Long cursorClusterId) {
    ClusterView view = requireView();

    if (cursorClusterId != null && cursorClusterId != view.getClusterId()) {
      throw new RangeException(ErrorCode.ERR, "CURSOR is invalid: it comes from another cluster");
    }
    return view;
  }

  /** Leaves half of the remaining time for the read itself. */
  private long getMaxWaitNanos(long receivedNanos) {
    return (receivedNanos + timeoutNanos - context.loop().getNanos()) / 2;
  }
}
