package dev.weir.core.replication.watermark;

import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.OperationException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The leases under which this node stops every watermark of the cluster. A restore holds one, so
 * that no key forgets the successor of a value that is still to arrive.
 *
 * <p>Thread ownership: the event loop.
 */
public final class CollectionHolds {
  public static final long MAX_DURATION_MS = 600_000;

  private static final int MAX_HOLD_COUNT = 1_024;

  private final EventLoop loop;
  private final Map<Long, Long> deadlinesNanos = new HashMap<>();

  CollectionHolds(EventLoop loop) {
    this.loop = loop;
  }

  /** Starts or renews a hold. A {@code durationMs} of 0 ends it. */
  public void setHold(long holdId, long durationMs) {
    deadlinesNanos.remove(holdId);
    if (hasHold() && deadlinesNanos.size() >= MAX_HOLD_COUNT) {
      throw new OperationException("too many restores at once: holdCount=" + deadlinesNanos.size());
    }
    deadlinesNanos.put(holdId, loop.getNanos() + TimeUnit.MILLISECONDS.toNanos(durationMs));
  }

  public boolean hasHold() {
    deadlinesNanos.values().removeIf(deadlineNanos -> loop.getNanos() - deadlineNanos >= 0);
    return !deadlinesNanos.isEmpty();
  }
}
