package dev.weir.core.admin;

import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberState;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.NodeContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The partial result of one call to every member. */
record FanOut<R>(Map<NodeId, R> responses, List<NodeId> unreachableNodes) {
  /** Calls every member that is not lost, or only this node if {@code view} is null. */
  static <Q, R> CompletableFuture<FanOut<R>> callMembers(
      NodeContext context,
      @Nullable ClusterView view,
      RpcMethod<Q, R> method,
      Q request,
      long timeoutMs) {
    List<NodeId> nodes =
        view == null
            ? List.of(context.selfId())
            : view.getMembers().stream()
                .filter(member -> member.state() != MemberState.LOST)
                .map(Member::id)
                .toList();
    return Futures.callAll(context, nodes, method, request, timeoutMs)
        .thenApply(
            responses ->
                new FanOut<>(
                    responses, nodes.stream().filter(id -> !responses.containsKey(id)).toList()));
  }
}
