package dev.weir.core.cluster.dataloss;

import dev.weir.core.replication.hint.Handoff;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the age of this node's oldest undelivered hint, by awaiting one delivery after another.
 */
final class HintAge {
  private static final long SAMPLE_INTERVAL_MS = 250;

  private final EventLoop loop;
  private final Handoff handoff;

  /** The owners have every hint that this node had at this time. */
  private @Nullable Long deliveredNanos;

  HintAge(EventLoop loop, Handoff handoff) {
    this.loop = loop;
    this.handoff = handoff;
  }

  void start() {
    long startNanos = loop.getNanos();
    Futures.handleOutcome(
        loop,
        handoff.awaitDelivery(),
        delivered -> {
          deliveredNanos = startNanos;
          loop.scheduleMillis(SAMPLE_INTERVAL_MS, this::start);
        },
        loop::fail);
  }

  /** Returns {@link Long#MAX_VALUE} while hints of an earlier process remain. */
  long getAgeMs() {
    return deliveredNanos == null
        ? Long.MAX_VALUE
        : TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - deliveredNanos);
  }
}
