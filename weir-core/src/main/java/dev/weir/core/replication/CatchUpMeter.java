package dev.weir.core.replication;

import dev.weir.core.replication.catchup.CatchUp;
import dev.weir.core.replication.exchange.Exchange;
import dev.weir.core.replication.pull.RepairContext;
import dev.weir.core.runtime.ProgressMeter;
import dev.weir.core.runtime.WorkProgress;
import org.jspecify.annotations.Nullable;

/**
 * Measures, in keys, each period in which this node lacks writes or does not count for reads.
 *
 * <p>Thread ownership: the event loop.
 */
final class CatchUpMeter {
  private static final long SAMPLE_INTERVAL_MS = 1_000;

  private final RepairContext context;
  private final CatchUp catchUp;
  private final Exchange exchange;
  private @Nullable ProgressMeter meter;
  private long sampledKeyCount;

  CatchUpMeter(RepairContext context, CatchUp catchUp, Exchange exchange) {
    this.context = context;
    this.catchUp = catchUp;
    this.exchange = exchange;
  }

  void start() {
    context.loop().scheduleRepeating(SAMPLE_INTERVAL_MS, this::sampleProgress);
  }

  /** Returns null outside such a period. */
  @Nullable WorkProgress sampleProgress() {
    long newKeyCount = context.counters().keysRepaired - sampledKeyCount;
    sampledKeyCount += newKeyCount;
    long missingKeyCount = exchange.estimateMissingKeys();
    if (missingKeyCount == 0 && catchUp.countPartitionsNotCaughtUp() == 0) {
      meter = null;
      return null;
    }
    if (meter == null) {
      meter = new ProgressMeter(context.loop());
    } else {
      meter.recordDone(newKeyCount);
    }
    return meter.getProgress(missingKeyCount);
  }
}
