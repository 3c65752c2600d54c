package dev.weir.core.replication.catchup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.replication.catchup.PositionRegistry.NameHistory;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the source of a catch-up whose copy is lost, although it has not heard so. A witness, which
 * is a peer that does not answer the source, may have recorded a clone with the source's name.
 *
 * <p>The source evaluates that record, because only a process that outlives it shows a conflict:
 * the record of a reboot is the same. The check changes no state of the witness or the source.
 *
 * <p>Thread ownership: the event loop.
 */
final class SourceCheck {
  private static final long CALL_TIMEOUT_MS = 1_000;

  record Link(NodeId source, NodeId witness) {}

  record HistoryRequest(NodeId node) {}

  record CheckRequest(int partitionIndex, NodeId witness, NameHistory history) {}

  record CheckResponse(boolean copyLost) {}

  private static final RpcMethod<HistoryRequest, NameHistory> GET_HISTORY =
      RpcMethod.ofJson(
          68,
          "repair.get_name_history",
          TrafficClass.CONTROL,
          MessageSafety.REPAIR,
          MessageSafety.REPAIR,
          HistoryRequest.class,
          NameHistory.class);

  private static final RpcMethod<CheckRequest, CheckResponse> CHECK_HISTORY =
      RpcMethod.ofJson(
          69,
          "repair.check_name_history",
          TrafficClass.CONTROL,
          MessageSafety.REPAIR,
          MessageSafety.REPAIR,
          CheckRequest.class,
          CheckResponse.class);

  private final NodeContext context;
  private final DiskCheck diskCheck;
  private final PositionRegistry registry;
  private final IntPredicate isCopyLost;

  SourceCheck(
      NodeContext context,
      DiskCheck diskCheck,
      PositionRegistry registry,
      IntPredicate isCopyLost) {
    this.context = context;
    this.diskCheck = diskCheck;
    this.registry = registry;
    this.isCopyLost = isCopyLost;
  }

  void start() {
    context
        .rpc()
        .register(
            GET_HISTORY, (sender, request) -> completedFuture(registry.getHistory(request.node())));
    context
        .rpc()
        .register(CHECK_HISTORY, (sender, request) -> completedFuture(checkHistory(request)));
  }

  /** No catch-up waits for a link that this node cannot check. */
  boolean canCheck(Link link, boolean hasSavedHistory) {
    return diskCheck.hasLeaseFrom(link.source())
        && (hasSavedHistory || diskCheck.hasLeaseFrom(link.witness()));
  }

  /** Returns whether the source of {@code link} may not have heard from its witness. */
  boolean mayNeedCheck(Link link) {
    return !diskCheck.hasLeaseFrom(link.source())
        || diskCheck.listSilentPeersOf(link.source()).contains(link.witness());
  }

  CompletableFuture<NameHistory> fetchHistory(Link link) {
    return context
        .rpc()
        .call(link.witness(), GET_HISTORY, new HistoryRequest(link.source()), CALL_TIMEOUT_MS);
  }

  /**
   * Completes with whether the witness shows that the source's copy is lost.
   *
   * @param savedHistory an earlier result of {@link #fetchHistory}, used if the witness is silent
   */
  CompletableFuture<Boolean> checkLink(
      int partitionIndex, Link link, @Nullable NameHistory savedHistory) {
    CompletableFuture<NameHistory> latestHistory =
        savedHistory == null || diskCheck.hasLeaseFrom(link.witness())
            ? fetchHistory(link)
            : completedFuture(savedHistory);
    return latestHistory
        .thenCompose(
            history ->
                context
                    .rpc()
                    .call(
                        link.source(),
                        CHECK_HISTORY,
                        new CheckRequest(partitionIndex, link.witness(), history),
                        CALL_TIMEOUT_MS))
        .thenApply(CheckResponse::copyLost);
  }

  /** {@code isCopyLost} holds if this process has heard of the clone since the caller's sync. */
  private CheckResponse checkHistory(CheckRequest request) {
    NameHistory history = request.history();
    // A witness that has replaced its disk has lost this lineage's claim.
    boolean mayFollowClaim =
        history.succeededLineageIds().contains(context.lineage().id())
            || diskCheck.hasClaimAt(request.witness());
    return new CheckResponse(
        mayFollowClaim
            && (history.positions().stream().anyMatch(diskCheck.getPositions()::lacksProcess)
                || isCopyLost.test(request.partitionIndex())));
  }
}
