package dev.weir.core.replication.pull;

import dev.weir.core.net.NodeId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Paces the listings that continue after a low disk has refused their values. They find the deletes
 * that can free the disk, but list its whole backlog each time.
 *
 * <p>Thread ownership: the event loop.
 */
final class RefusedListings {
  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The pause after a listing, as a multiple of its duration. */
  private static final int PAUSE_FACTOR = 4;

  private record Source(int partitionIndex, NodeId node) {
    static Source of(EntryFetcher.Target target) {
      return new Source(target.partitionIndex(), target.source().getSourceId());
    }
  }

  private final RepairContext context;
  private final Map<Source, Long> dueNanosBySource = new HashMap<>();

  RefusedListings(RepairContext context) {
    this.context = context;
  }

  /** A transfer target has nothing to free, and its listing would pass for progress. */
  boolean isDue(EntryFetcher.Target target) {
    long nowNanos = context.loop().getNanos();
    return nowNanos - dueNanosBySource.getOrDefault(Source.of(target), nowNanos) >= 0
        && context.getPlacement(target.partitionIndex()).isReplica(context.node().selfId())
        && context.store().getStatus().diskLow();
  }

  void recordListing(EntryFetcher.Target target, long startNanos) {
    long nowNanos = context.loop().getNanos();
    dueNanosBySource.values().removeIf(dueNanos -> nowNanos - dueNanos >= 0);
    dueNanosBySource.put(
        Source.of(target),
        nowNanos + Math.max(MIN_PAUSE_NANOS, PAUSE_FACTOR * (nowNanos - startNanos)));
  }
}
