package dev.weir.core.cluster.time;

import dev.weir.core.clock.ClusterWallClock;
import dev.weir.core.clock.HiddenPauseTracker;
import dev.weir.core.clock.Receipts;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.AddressRule;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.StampRule;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.runtime.Futures;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Fetches the members' {@link Receipts} after an unexplained jump of the stamp clock.
 *
 * <p>Thread ownership: the event loop.
 */
final class ReceiptExchange {
  private static final RpcMethod<List<Receipts.Filter>, Receipts> GET_RECEIPTS =
      new RpcMethod<>(
          124,
          "get receipts",
          TrafficClass.RANGE,
          new MessageSafety(AddressRule.ANY, StampRule.EXEMPT),
          new MessageSafety(AddressRule.ANY, StampRule.EXEMPT),
          Receipts.Filter.LIST_CODEC,
          Receipts.CODEC);

  private static final long TIMEOUT_MS = 2 * ClusterWallClock.MAX_ROUND_TRIP_MS;

  private final NodeContext context;
  private final HiddenPauseTracker hiddenPauses;
  private final Set<NodeId> pendingPeers = new HashSet<>();

  ReceiptExchange(NodeContext context) {
    this.context = context;
    hiddenPauses = context.stamps().getHiddenPauses();
  }

  void start() {
    context
        .rpc()
        .register(
            GET_RECEIPTS,
            (sender, filters) ->
                CompletableFuture.completedFuture(hiddenPauses.listReceipts(sender, filters)));
  }

  void fetchReceipts(List<NodeId> members) {
    List<NodeId> peers = members.stream().filter(hiddenPauses::awaitsReceipts).toList();
    List<Receipts.Filter> filters = peers.isEmpty() ? List.of() : hiddenPauses.listReceiptFilters();
    if (filters.isEmpty()) {
      return;
    }
    long sinceMs = hiddenPauses.getContinuousSinceMs();
    for (NodeId peer : peers) {
      if (pendingPeers.add(peer)) {
        Futures.handleOutcome(
            context.loop(),
            context.rpc().call(peer, GET_RECEIPTS, filters, TIMEOUT_MS),
            receipts -> {
              pendingPeers.remove(peer);
              // The filters lack the writes of a later jump.
              if (sinceMs == hiddenPauses.getContinuousSinceMs()) {
                hiddenPauses.recordReceipts(peer, receipts);
              }
            },
            failure -> pendingPeers.remove(peer));
      }
    }
  }
}
