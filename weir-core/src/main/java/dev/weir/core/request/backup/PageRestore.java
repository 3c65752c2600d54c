package dev.weir.core.request.backup;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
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
  private final ReplicaCalls calls;
  private final ClusterView view;
  private final Placement placement;
  private final RestorePage body;

  /** The highest count of any replica. */
  private int presumedReplacedCount;

  PageRestore(
      NodeContext context,
      Topology topology,
      Predicate<NodeId> isUsable,
      ReplicaCalls calls,
      ClusterView view,
      int partitionIndex,
      RestorePage body) {
    this.context = context;
    this.topology = topology;
    this.isUsable = isUsable;
    this.calls = calls;
    this.view = view;
    this.placement = view.getPlacement(partitionIndex);
    this.body = body;
  }

  CompletableFuture<Integer> restorePage() {
    RestoreRequest request = createRequest();

    return callQuorum(node -> sendPage(node, request).thenAccept(reply -> acceptReply(node, reply)))
        .thenApply(durable -> presumedReplacedCount);
  }

  /** Returns the unsaved values of any replica, or an empty page if a quorum has none. */
  CompletableFuture<BackupPage> checkPage(List<KeyEntry> savedEntries) {
    var request = new BackupProtocol.CheckRequest(createRequest(), savedEntries);
    List<BackupPage> replies = new ArrayList<>();
    return callQuorum(
            node ->
                context
                    .rpc()
                    .call(node, BackupProtocol.CHECK_RESTORE, request, BackupProtocol.TIMEOUT_MS)
                    .thenAccept(replies::add))
        .thenApply(
            checked ->
                Collections.max(replies, Comparator.comparingInt(it -> it.entries().size())));
  }

  private RestoreRequest createRequest() {

    if (!context.clock().isConfirmed() || !context.stamps().isStarted()) {
      throw new OperationException(context.describeUnconfirmedClock());
    }
    WriteTime time = context.stamps().getWriteTime();
    return new RestoreRequest(
        placement.partitionIndex(),
        placement.epoch(),
        view.getClusterId(),
        time,
        body.source(),
        body.page());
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
        owners.stream().filter(node -> isUsable.test(node) && !calls.isOverdue(node)).toList();
    List<NodeId> others = owners.stream().filter(node -> !preferred.contains(node)).toList();
    return calls.callUntilQuorum(
        placement.isQuorum(preferred.stream().mapToInt(placement::getOwnerBit).sum())
            ? List.of(preferred, others)
            : List.of(owners),
        quorum,
        node -> call.apply(node).thenRun(() -> quorum.recordSuccess(node)));
  }
}
