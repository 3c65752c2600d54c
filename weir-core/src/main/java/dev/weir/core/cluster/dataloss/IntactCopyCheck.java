package dev.weir.core.cluster.dataloss;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.weir.core.cluster.relay.FanOut;
import dev.weir.core.cluster.relay.FanOut.Command;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.Repair;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Topology;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Finds how far the replicas with working disks have synced from this node. Unlike {@link
 * LastCopyTracker#listRisks}, this proof needs only one of them per partition, so it does not wait
 * for a replica that in turn waits for this node.
 *
 * <p>Thread ownership: the event loop.
 */
public final class IntactCopyCheck {
  private static final long QUERY_TIMEOUT_MS = 2_500;
  private static final long UNKNOWN_LAG_MS = Long.MAX_VALUE;

  /**
   * @param lagsMs by partition in which the responder is caught up: its sync lag behind the node in
   *     the request
   */
  private record SyncLags(boolean diskFailing, Map<Integer, Long> lagsMs) {}

  private static final Command<NodeId, SyncLags> GET_SYNC_LAGS =
      Command.ofJson("get-sync-lags", NodeId.class, SyncLags.class);

  private final NodeContext context;
  private final Topology topology;
  private final Repair repair;
  private final FanOut fanOut;

  public IntactCopyCheck(NodeContext context, Topology topology, Repair repair, FanOut fanOut) {
    this.context = context;
    this.topology = topology;
    this.repair = repair;
    this.fanOut = fanOut;
  }

  public void start() {
    fanOut.registerCommand(GET_SYNC_LAGS, this::answerQuery);
    context.store().setCopyLagQuery(this::queryCopyLagMs);
  }

  /**
   * Returns a lag: working disks of other replicas hold all that this node had that long before the
   * call. It is {@link Long#MAX_VALUE} without such a proof, or if this node must keep its copies.
   */
  public CompletableFuture<Long> queryCopyLagMs() {
    ClusterView view = topology.getView();
    if (view == null || view.hasAddressConflict(context.self())) {
      return completedFuture(UNKNOWN_LAG_MS);
    }
    NodeId selfId = context.selfId();
    List<Integer> partitionIndexes = context.store().getPartitionsWithData();
    // No replica syncs hints, the copy of a transfer target, or writes that await a backfill.
    if (partitionIndexes.stream()
        .anyMatch(
            index ->
                !view.getPlacement(index).isReplica(selfId) || repair.hasPendingBackfill(index))) {
      return completedFuture(UNKNOWN_LAG_MS);
    }
    List<NodeId> peers =
        partitionIndexes.stream()
            .flatMap(index -> view.getPlacement(index).replicas().stream())
            .filter(node -> !node.equals(selfId) && !view.isBanned(node))
            .distinct()
            .toList();
    return fanOut
        .callNodes(peers, GET_SYNC_LAGS, selfId, QUERY_TIMEOUT_MS)
        .thenApply(
            result ->
                mustWaitForPeer(result)
                    ? UNKNOWN_LAG_MS
                    : partitionIndexes.stream()
                        .mapToLong(index -> findMinLagMs(result, index))
                        .max()
                        .orElse(UNKNOWN_LAG_MS));
  }

  /**
   * A copy that loses keys stops counting for quorums until it has synced from both other replicas.
   * So both must answer, and nodes with failing disks drop keys in the order of their names.
   */
  private boolean mustWaitForPeer(FanOut.Result<SyncLags> result) {
    return !result.unreachableNodes().isEmpty()
        || result.responses().entrySet().stream()
            .anyMatch(
                it -> it.getValue().diskFailing() && it.getKey().compareTo(context.selfId()) < 0);
  }

  private static long findMinLagMs(FanOut.Result<SyncLags> result, int partitionIndex) {
    return result.responses().values().stream()
        .filter(response -> !response.diskFailing())
        .mapToLong(response -> response.lagsMs().getOrDefault(partitionIndex, UNKNOWN_LAG_MS))
        .min()
        .orElse(UNKNOWN_LAG_MS);
  }

  /** The lags precede the probe, whose sync makes the writes that they cover durable. */
  private CompletableFuture<SyncLags> answerQuery(NodeId node) {
    Map<Integer, Long> lagsMs = getSyncLagsMs(node);
    return DiskProbe.probeDisk(context.loop(), context.store())
        .thenApply(
            isWorking -> {
              lagsMs.keySet().retainAll(getSyncLagsMs(node).keySet());
              return new SyncLags(!isWorking, lagsMs);
            });
  }

  private Map<Integer, Long> getSyncLagsMs(NodeId node) {
    Map<Integer, Long> lagsMs = new TreeMap<>();
    ClusterView view = topology.getView();
    if (view != null) {
      for (int index : view.getOwnedPartitions(context.selfId())) {
        long lagMs = repair.getSyncLagMs(index, node);
        if (lagMs != UNKNOWN_LAG_MS && repair.getCatchUp().isCaughtUp(index)) {
          lagsMs.put(index, lagMs);
        }
      }
    }
    return lagsMs;
  }
}
