package dev.weir.core.replication.pull;

import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.StoreException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets a pull continue past an unreadable block, so that it takes all readable keys.
 *
 * <p>Invariant: a pull that has omitted a key fails in {@link #checkComplete}, and so proves
 * nothing. Thread ownership: the event loop.
 */
final class UnreadableBlocks {
  private @Nullable String error;

  void recordError(@Nullable String readError) {
    error = error == null ? readError : error;
  }

  /** Records {@code failure} and returns true if its cause is an unreadable block. */
  boolean tryDefer(Throwable failure) {
    if (!StoreException.isUnreadableBlock(failure)) {
      return false;
    }
    recordError(OperationException.unwrap(failure).getMessage());
    return true;
  }

  CompletableFuture<Void> deferFailure(CompletableFuture<Void> step) {
    return step.exceptionallyCompose(
        failure ->
            tryDefer(failure)
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(failure));
  }

  void checkComplete() {
    if (error != null) {
      throw new OperationException(error);
    }
  }
}
