package dev.weir.storage.write;

import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.Store;
import dev.weir.core.store.StoreException;
import dev.weir.storage.state.StoreResources;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Orders the operations of a {@link Store}, and completes them in later tasks. Event loop only. */
public record OperationRunner(
    StoreResources resources, ClientWrites clientWrites, KeyRemover remover) {
  public <T> CompletableFuture<T> runOperation(Supplier<CompletableFuture<T>> operation) {
    return runAfter(CompletableFuture.completedFuture(null), operation);
  }

  /** Runs {@code operation} after {@code barrier}, and completes as the interface requires. */
  public <T> CompletableFuture<T> runAfter(
      CompletableFuture<Void> barrier, Supplier<CompletableFuture<T>> operation) {
    return runAfter(barrier, operation, resources.mailbox::post);
  }

  private <T> CompletableFuture<T> runAfter(
      CompletableFuture<Void> barrier,
      Supplier<CompletableFuture<T>> operation,
      Executor completer) {
    var future = new CompletableFuture<T>();
    barrier
        .thenCompose(unused -> operation.get())
        .whenComplete(
            (result, failure) ->
                completer.execute(
                    failure == null
                        ? () -> future.complete(result)
                        : () -> future.completeExceptionally(resources.translateFailure(failure))));
    return future;
  }

  /**
   * All replicas hold the same states, so an exception about one of them must not stop the node.
   */
  public <T> CompletableFuture<T> runRead(Supplier<CompletableFuture<T>> read) {
    return Futures.startAction(read)
        .exceptionallyCompose(
            failure -> {
              Throwable cause = OperationException.unwrap(failure);
              if (cause instanceof RuntimeException && !(cause instanceof OperationException)) {
                resources.errors.recordReadError(cause);
                cause = new StoreException("internal error in a store read; see the node's log");
              }
              return CompletableFuture.failedFuture(cause);
            });
  }

  /** As {@link #runQuery}, for a query that changes no state. */
  public <T> CompletableFuture<T> runReadQuery(Supplier<CompletableFuture<T>> query) {
    return runQuery(() -> runRead(query));
  }

  /** Runs {@code query} once the index shows every removal, and completes in a background task. */
  public <T> CompletableFuture<T> runQuery(Supplier<CompletableFuture<T>> query) {
    return runAfter(remover.awaitRemovals(), query, resources.loop::executeBackground);
  }
}
