package dev.weir.core.runtime;

import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Combinators that tolerate an {@link OperationException} and stop the node on any other. */
public final class Futures {
  private Futures() {}

  /** Ends a chain of futures. An exception from either callback stops the node. */
  public static <T> void handleOutcome(
      EventLoop loop,
      CompletableFuture<T> future,
      Consumer<T> onSuccess,
      Consumer<OperationException> onFailure) {
    future
        .handle(
            (result, failure) -> {
              if (failure == null) {
                onSuccess.accept(result);
              } else if (loop.failIfUnexpected(failure) instanceof OperationException expected) {
                onFailure.accept(expected);
              }
              return null;
            })
        .exceptionally(
            failure -> {
              loop.fail(OperationException.unwrap(failure));
              return null;
            });
  }

  /** Returns a future that is empty where {@code future} fails. */
  public static <T> CompletableFuture<Optional<T>> toOptional(
      EventLoop loop, CompletableFuture<T> future) {
    return future
        .thenApply(Optional::of)
        .exceptionally(
            failure -> {
              loop.failIfUnexpected(failure);
              return Optional.empty();
            });
  }

  public static CompletableFuture<Void> awaitAll(List<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /** Calls all {@code nodes} at once, and returns the responses of those that answered. */
  public static <Q, R> CompletableFuture<Map<NodeId, R>> callAll(
      NodeContext context,
      Collection<NodeId> nodes,
      RpcMethod<Q, R> method,
      Q request,
      long timeoutMs) {
    Map<NodeId, R> responses = new TreeMap<>();
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (NodeId node : nodes) {
      calls.add(
          toOptional(context.loop(), context.rpc().call(node, method, request, timeoutMs))
              .thenAccept(response -> response.ifPresent(body -> responses.put(node, body))));
    }
    return awaitAll(calls).thenApply(unused -> responses);
  }
}
