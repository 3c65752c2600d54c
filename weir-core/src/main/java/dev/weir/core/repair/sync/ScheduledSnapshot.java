package dev.weir.core.repair.sync;

import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Takes a {@link SyncRun.Snapshot} for a queued sync; see {@link SyncOptions#snapshotNanos}.
 *
 * <p>Thread ownership: the event loop.
 */
final class ScheduledSnapshot {
  private final Cancellable timer;
  private CompletableFuture<Optional<SyncRun.Snapshot>> snapshot =
      CompletableFuture.completedFuture(Optional.empty());

  ScheduledSnapshot(EventLoop loop, long dueNanos, Supplier<SyncRun> runFactory) {
    timer =
        loop.schedule(
            Math.max(0, dueNanos - loop.getNanos()),
            () ->
                snapshot =
                    Futures.toOptional(
                        loop, Futures.startAction(() -> runFactory.get().takeSnapshot())));
  }

  /** Syncs to the snapshot, or to the present if that was not due yet or has failed. */
  CompletableFuture<SyncResult> runSync(SyncRun run) {
    timer.cancel();
    return snapshot.thenCompose(taken -> taken.map(run::runSync).orElseGet(run::runSync));
  }
}
