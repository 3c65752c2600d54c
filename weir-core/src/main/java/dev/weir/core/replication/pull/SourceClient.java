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
import java.util.function.ToLongFunction;

/** This node's requests of one class to one source, within their {@link PullCredits}. */
final class SourceClient {
  private static final long MAX_BATCH_BYTES = 320 << 10;

  private final NodeContext node;
  private final NodeId sourceId;
  private final PullCredits.Account credits;

  SourceClient(NodeContext node, NodeId sourceId, PullCredits.Account credits) {
    this.node = node;
    this.sourceId = sourceId;
    this.credits = credits;
  }

  NodeId getSourceId() {
    return sourceId;
  }

  long getPageBytes() {
    return Math.min(PullProtocol.MAX_PAGE_BYTES, credits.getLimitBytes());
  }

  long getBatchBytes() {
    return Math.min(MAX_BATCH_BYTES, credits.getLimitBytes());
  }

  /** Sends a small request that needs no credits. */
  <Q, R> CompletableFuture<R> callMethod(RpcMethod<Q, R> method, Q request) {
    return node.rpc().call(sourceId, method, request, PullProtocol.TIMEOUT_MS);
  }

  /** Holds {@code costBytes} of the credits until {@code consumer} has finished too. */
  <Q, R, T> CompletableFuture<T> callInWindow(
      RpcMethod<Q, R> method,
      Q request,
      long costBytes,
      Function<R, CompletableFuture<T>> consumer) {
    return callInWindow(method, request, costBytes, response -> costBytes, consumer);
  }

  /** As above, but the response holds only {@code responseBytes} of them. */
  <Q, R, T> CompletableFuture<T> callInWindow(
      RpcMethod<Q, R> method,
      Q request,
      long costBytes,
      ToLongFunction<R> responseBytes,
      Function<R, CompletableFuture<T>> consumer) {
    return credits.runRequest(
        costBytes,
        () -> node.rpc().call(sourceId, method, request, PullProtocol.computeTimeoutMs(costBytes)),
        responseBytes,
        consumer);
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
