package dev.weir.core.replication.pull;

import static dev.weir.core.replication.pull.PullProtocol.METADATA_COST_BYTES;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.replication.pull.PullProtocol.KeysRequest;
import dev.weir.core.replication.pull.PullProtocol.LookupResponse;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.version.Key;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** This node's requests to one source, within that source's window. */
final class SourceClient {
  private final NodeContext node;
  private final NodeId sourceId;
  private final SourceWindow window;
  private final UnacknowledgedBytes unacknowledgedBytes;

  SourceClient(RepairContext context, NodeId sourceId, SourceWindow window) {
    this.node = context.node();
    this.unacknowledgedBytes = context.counters().unacknowledgedBytes;
    this.sourceId = sourceId;
    this.window = window;
  }

  NodeId getSourceId() {
    return sourceId;
  }

  long getPageBytes() {
    return Math.min(PullProtocol.MAX_PAGE_BYTES, window.getLimitBytes());
  }

  long getBatchBytes() {
    return window.getBatchBytes();
  }

  /** Sends a small request outside the window. */
  <Q, R> CompletableFuture<R> callMethod(RpcMethod<Q, R> method, Q request) {
    return node.rpc().call(sourceId, method, request, PullProtocol.TIMEOUT_MS);
  }

  /** Holds {@code costBytes} of the window until {@code consumer} has finished too. */
  <Q, R, T> CompletableFuture<T> callInWindow(
      RpcMethod<Q, R> method,
      Q request,
      long costBytes,
      Function<R, CompletableFuture<T>> consumer) {
    return window.runRequest(
        costBytes,
        () ->
            unacknowledgedBytes.runRequest(
                sourceId,
                costBytes,
                () ->
                    window
                        .measureRoundTrip(
                            () ->
                                node.rpc()
                                    .call(
                                        sourceId,
                                        method,
                                        request,
                                        SourceWindow.computeTimeoutMs(costBytes)))
                        .thenCompose(consumer)));
  }

  CompletableFuture<LookupResponse> lookUpKeys(
      int partitionIndex, WorkClass workClass, List<Key> keys) {
    long costBytes = keys.size() * METADATA_COST_BYTES;
    return callInWindow(
        PullProtocol.LOOKUP,
        new KeysRequest(partitionIndex, workClass, costBytes, keys),
        costBytes,
        response -> {
          checkStateCount(response.keyStates().size(), 1, keys.size());
          return CompletableFuture.completedFuture(response);
        });
  }

  void checkStateCount(int stateCount, int minCount, int maxCount) {
    if (stateCount < minCount || stateCount > maxCount) {
      throw new OperationException(
          "node %s sent stateCount=%d for keyCount=%d".formatted(sourceId, stateCount, maxCount));
    }
  }
}
