package dev.weir.core.runtime;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Combinators that tolerate an {@link OperationException} and stop the node on any other. The loops
 * run in constant stack and memory.
 */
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

  public static CompletableFuture<Void> awaitAll(
      Collection<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /** Runs {@code step} until it yields true or fails. */
  public static CompletableFuture<Void> repeatUntilDone(
      EventLoop loop, Supplier<CompletableFuture<Boolean>> step) {
    var finished = new CompletableFuture<Void>();
    runStep(loop, step, finished);
    return finished;
  }

  /**
   * Runs {@code action} on each item, at most {@code concurrency} at a time. After a failure no
   * further action starts, and the result fails once the running ones have ended.
   */
  public static <T> CompletableFuture<Void> forEachItem(
      EventLoop loop, List<T> items, int concurrency, Function<T, CompletableFuture<?>> action) {
    Iterator<T> remaining = items.iterator();
    var workers = new CompletableFuture<?>[Math.min(concurrency, items.size())];
    for (int i = 0; i < workers.length; i++) {
      workers[i] =
          repeatUntilDone(
                  loop,
                  () ->
                      remaining.hasNext()
                          ? action.apply(remaining.next()).thenApply(result -> !remaining.hasNext())
                          : CompletableFuture.completedFuture(true))
              .whenComplete((result, failure) -> remaining.forEachRemaining(skipped -> {}));
    }
    return CompletableFuture.allOf(workers);
  }

  /** Returns the results in order, once all futures have completed. */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return awaitAll(futures)
        .thenApply(completed -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Splits {@code items} into views of at most {@code maxSize} items, one for each step. */
  public static <T> List<List<T>> splitList(List<T> items, int maxSize) {
    List<List<T>> chunks = new ArrayList<>();
    for (int first = 0; first < items.size(); first += maxSize) {
      chunks.add(items.subList(first, Math.min(items.size(), first + maxSize)));
    }
    return chunks;
  }

  /** Calls {@code action}, and reports an exception that it throws through the future. */
  public static <T> CompletableFuture<T> startAction(Supplier<CompletableFuture<T>> action) {
    return CompletableFuture.completedFuture(action).thenCompose(Supplier::get);
  }

  /**
   * Calls {@code query}, which changes no state. A bug in it is reported, and fails the result with
   * an {@link OperationException}.
   */
  public static <T> CompletableFuture<T> runQuery(
      EventLoop loop, String name, Supplier<CompletableFuture<T>> query) {
    return startAction(query)
        .exceptionally(
            failure -> {
              throw loop.reportIfUnexpected(name, failure) instanceof OperationException expected
                  ? expected
                  : new OperationException("internal error in " + name + "; see the node's log");
            });
  }

  /** Ends a chain whose operating errors need no handling. A bug in it stops the node. */
  public static void detachFuture(EventLoop loop, CompletableFuture<?> future) {
    future.whenComplete(
        (result, failure) -> {
          if (failure != null) {
            loop.failIfUnexpected(failure);
          }
        });
  }

  private static void runStep(
      EventLoop loop, Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Void> finished) {
    startAction(step)
        .whenComplete(
            (isDone, failure) -> {
              if (failure != null) {
                finished.completeExceptionally(loop.failIfUnexpected(failure));
              } else if (isDone) {
                finished.complete(null);
              } else {
                loop.execute(() -> runStep(loop, step, finished));
              }
            });
  }
}
