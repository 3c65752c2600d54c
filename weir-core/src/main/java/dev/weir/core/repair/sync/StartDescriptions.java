package dev.weir.core.repair.sync;

import dev.weir.core.repair.sync.SyncProtocol.Description;
import dev.weir.core.repair.sync.SyncProtocol.SourceState;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * Describes each copy as this process recovered it. After a restart of all nodes, a peer's first
 * sync needs no later write, so it lists only the last seconds before the failure
 * (journal/power-loss-recovery.md).
 *
 * <p>Thread ownership: the event loop.
 */
final class StartDescriptions {
  /** Later than the wait for writes in flight of a peer that started at about the same time. */
  private static final long MIN_UPTIME_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

  /** The descriptions keep the overwrite logs recording, which takes heap. */
  private static final long RETENTION_MS = 20_000;

  private final RepairContext context;
  private final EventLoop loop;
  private final Map<Integer, Description> descriptions = new HashMap<>();
  private long describedNanos;

  StartDescriptions(RepairContext context) {
    this.context = context;
    this.loop = context.loop();
  }

  void start(IntFunction<CompletableFuture<Description>> describer) {
    loop.schedule(
        Math.max(0, loop.getStartNanos() + MIN_UPTIME_NANOS - loop.getNanos()),
        () -> {
          describedNanos = loop.getNanos();
          for (int partitionIndex : context.getOwnedPartitions()) {
            Futures.detachFuture(
                loop,
                describer
                    .apply(partitionIndex)
                    .thenAccept(description -> retainDescription(partitionIndex, description)));
          }
        });
  }

  private void retainDescription(int partitionIndex, Description description) {
    if (description.buckets().isEmpty()) {
      return;
    }
    descriptions.put(partitionIndex, description);
    loop.scheduleMillis(
        RETENTION_MS,
        () -> {
          descriptions.remove(partitionIndex);
          Futures.detachFuture(
              loop,
              context
                  .store()
                  .readTree(
                      partitionIndex,
                      tree ->
                          tree.getOverwriteLog()
                              .finishRecording(description.mark().sequence(), 0, 0) != null));
        });
  }

  /**
   * Returns the description from the start if it is younger than {@code maxAgeMs} and still valid,
   * or else {@code current}, whose recording of overwrites the puller finishes in both cases.
   */
  Description selectDescription(int partitionIndex, long maxAgeMs, Description current) {
    Description first = descriptions.get(partitionIndex);
    SourceState state = current.state();
    if (first == null
        || loop.getNanos() - describedNanos >= TimeUnit.MILLISECONDS.toNanos(maxAgeMs)
        || current.buckets().isEmpty()
        || first.state().generation() != state.generation()
        || first.state().placementEpoch() != state.placementEpoch()) {
      return current;
    }
    // What the copy has fetched since is not in the description, so its complete time stays.
    return new Description(
        new SourceState(
            state.generation(),
            state.placementEpoch(),
            first.state().caughtUp(),
            state.copyLost(),
            first.state().watermarkMs(),
            first.state().completeTimeMs()),
        first.mark(),
        first.keyCount(),
        first.buckets(),
        first.leaves());
  }
}
