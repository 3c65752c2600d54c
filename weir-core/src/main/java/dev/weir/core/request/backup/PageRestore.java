package dev.weir.core.request.backup;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.quorum.Quorum;
import dev.weir.core.request.quorum.QuorumCalls;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.request.restore.RestoreRule;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.WriteTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Sends one page to the replicas, each of which applies the {@link RestoreRule}.
 *
 * <p>Thread ownership: the event loop.
 */
final class PageRestore {
  private final NodeContext context;
  private final Topology topology;
  private final Predicate<NodeId> isUsable;
  private final OverdueNodes overdueNodes;
  private final ClusterView view;
  private final Placement placement;
  private final RestorePage body;

  /** The highest count of any replica. */
  private int presumedReplacedCount;

  PageRestore(
      NodeContext context,
      Topology topology,
      Predicate<NodeId> isUsable,
      OverdueNodes overdueNodes,
      ClusterView view,
      int partitionIndex,
      RestorePage body) {
    this.context = context;
    this.topology = topology;
    this.isUsable = isUsable;
    this.overdueNodes = overdueNodes;
    this.view = view;
    this.placement = view.getPlacement(partitionIndex);
    this.body = body;
  }

  CompletableFuture<Integer> restorePage() {
    return createRequest()
        .thenCompose(
            request ->
                callQuorum(
                    node -> sendPage(node, request).thenAccept(reply -> acceptReply(node, reply))))
        .thenApply(durable -> presumedReplacedCount);
  }

  /** Returns the unsaved values of any replica, or an empty page if a quorum has none. */
  CompletableFuture<BackupPage> checkPage(List<KeyEntry> savedEntries) {
    List<BackupPage> replies = new ArrayList<>();
    return createRequest()
        .thenApply(request -> new BackupProtocol.CheckRequest(request, savedEntries))
        .thenCompose(
            request ->
                callQuorum(
                    node ->
                        context
                            .rpc()
                            .call(
                                node,
                                BackupProtocol.CHECK_RESTORE,
                                request,
                                BackupProtocol.TIMEOUT_MS)
                            .thenAccept(replies::add)))
        .thenApply(
            checked ->
                Collections.max(replies, Comparator.comparingInt(it -> it.entries().size())));
  }

  private CompletableFuture<RestoreRequest> createRequest() {
    return adoptSourceClock()
        .thenApply(
            saved ->
                new RestoreRequest(
                    placement.partitionIndex(),
                    placement.epoch(),
                    view.getClusterId(),
                    context.stamps().getWriteTime(),
                    body.source(),
                    body.page()));
  }

  /**
   * Every later write of this cluster is then stamped after those of the page. A jump up to wall
   * time is what a restart does, and needs no confirmation.
   */
  private CompletableFuture<?> adoptSourceClock() {
    if (!context.clock().isConfirmed() || !context.stamps().isStarted()) {
      throw new OperationException(context.describeUnconfirmedClock());
    }
    WriteTime time = context.stamps().getWriteTime();
    long sourceStampMs =
        body.page().entries().stream()
            .mapToLong(it -> body.source().getMinStampMs(it.state(), time.wallMs()))
            .reduce(0, Math::max);
    long leadMs = sourceStampMs - Math.max(time.stampMs(), time.wallMs());
    if (leadMs > ClusterMonotonicClock.MAX_WALL_LEAD_MS
        && !body.source().hasFlag(BackupSource.Flag.ACCEPTS_CLOCK_JUMP)) {
      throw new ClockJumpException(leadMs);
    }
    return context.stamps().adoptSourceStamp(sourceStampMs);
  }

  private CompletableFuture<RestoreReply> sendPage(NodeId node, RestoreRequest request) {
    return context.rpc().call(node, BackupProtocol.RESTORE, request, BackupProtocol.TIMEOUT_MS);
  }

  private void acceptReply(NodeId node, RestoreReply reply) {
    presumedReplacedCount = Math.max(presumedReplacedCount, reply.presumedReplacedCount());
    if (reply.quorumEpoch() != placement.epoch()) {
      topology.onEpochMismatch(node);
      throw new OperationException(
          "node %s is not caught up at placementEpoch=%d".formatted(node, placement.epoch()));
    }
  }

  /**
   * A degraded or overdue replica is called only if the quorum needs it, which keeps its queue
   * bounded. Otherwise it pulls the keys later.
   */
  private CompletableFuture<Void> callQuorum(Function<NodeId, CompletableFuture<Void>> call) {
    var quorum = new Quorum(placement);
    List<NodeId> owners = view.listOwners(placement, isUsable, context.selfId());
    List<NodeId> preferred =
        owners.stream()
            .filter(node -> isUsable.test(node) && !overdueNodes.isOverdue(node))
            .toList();
    List<NodeId> others = owners.stream().filter(node -> !preferred.contains(node)).toList();
    var calls =
        new QuorumCalls<Void>(context.loop()) {
          @Override
          protected CompletableFuture<Void> callNode(NodeId node) {
            return overdueNodes.trackCall(node, call.apply(node));
          }

          @Override
          protected void acceptReply(NodeId node, Void reply) {
            quorum.addReply(node, /* needsAllReplicas= */ false);
          }

          @Override
          protected boolean isSufficient() {
            return quorum.isReached();
          }

          @Override
          protected long getHedgeDelayNanos() {
            return overdueNodes.getThresholdNanos();
          }

          /** The slowest replica paces the restore, or it would have to pull the keys again. */
          @Override
          protected long getGraceNanos(long elapsedNanos, Set<NodeId> pendingNodes) {
            return pendingNodes.stream().allMatch(overdueNodes::isOverdue)
                ? 0
                : getHedgeDelayNanos() - elapsedNanos;
          }
        };
    return calls
        .callGroups(quorum.isReachedWith(preferred) ? List.of(preferred, others) : List.of(owners))
        .thenRun(() -> quorum.requireReached(calls.describeFailures()));
  }
}
