package dev.weir.core.repair.sync;

import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a {@link SyncRun.Snapshot} for a queued sync; see {@link SyncOptions#snapshotNanos}. A small
 * difference is pulled at once, because round trips set its duration, and a queue would add them up.
 *
 * <p>Thread ownership: the event loop.
 */
final class ScheduledSnapshot {
  private final EventLoop loop;
  private final Cancellable timer;
  private CompletableFuture<Optional<SyncRun.Snapshot>> snapshot =
      CompletableFuture.completedFuture(Optional.empty());
  private @Nullable CompletableFuture<SyncResult> earlyResult;

  ScheduledSnapshot(EventLoop loop, long dueNanos, Supplier<SyncRun> runFactory) {
    this.loop = loop;
    timer = loop.schedule(Math.max(0, dueNanos - loop.getNanos()), () -> takeSnapshot(runFactory.get()));
  }

  private void takeSnapshot(SyncRun run) {
    snapshot =
        Futures.toOptional(
            loop,
            Futures.startAction(run::takeSnapshot)
                .thenApply(
                    taken -> {
                      if (run.isSmall(taken)) {
                        earlyResult = Futures.startAction(() -> run.runSync(taken));
                        Futures.detachFuture(loop, earlyResult);
                      }
                      return taken;
                    }));
  }

  /** Syncs to the snapshot, or to the present if that was not due yet or has failed. */
  CompletableFuture<SyncResult> runSync(SyncRun run) {
    timer.cancel();
    return snapshot.thenCompose(
        taken ->
            earlyResult != null ? earlyResult : taken.map(run::runSync).orElseGet(run::runSync));
  }
}
