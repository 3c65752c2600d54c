package dev.weir.client;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Coalesces one connection's requests into one socket write per event loop pass, or per flush
 * interval of the {@link CongestionControl}. Event loop only.
 */
final class WriteBatcher {
  /** Beyond this size a larger batch saves little and delays the batch's first request. */
  private static final int MAX_BATCH_BYTES = 128 * 1024;

  private final Channel channel;
  private final CongestionControl congestion;
  private final Counters counters;
  private final Runnable flushTask = this::runFlushTask;
  private @Nullable ByteBuf batch;
  private int previousBatchBytes;
  private int unflushedCount;
  private long lastFlushNanos;
  private boolean immediateFlushQueued;
  private boolean delayedFlushQueued;

  WriteBatcher(Channel channel, CongestionControl congestion, Counters counters, long nowNanos) {
    this.channel = channel;
    this.congestion = congestion;
    this.counters = counters;
    lastFlushNanos = nowNanos - congestion.getFlushIntervalNanos();
  }

  int getUnflushedCount() {
    return unflushedCount;
  }

  void append(OutboundRequest request, boolean mayDelay, long nowNanos) {
    if (batch == null) {
      // Growing a buffer copies it.
      batch =
          channel
              .alloc()
              .ioBuffer(
                  Math.min(2 * previousBatchBytes, MAX_BATCH_BYTES) + request.getWeightBytes());
    }
    unflushedCount++;
    request.encode(batch);
    if (batch.readableBytes() >= MAX_BATCH_BYTES) {
      flushBatch();
    } else if (!immediateFlushQueued && !(mayDelay && delayedFlushQueued)) {
      long intervalNanos = mayDelay ? congestion.getFlushIntervalNanos() : 0;
      queueFlush(intervalNanos == 0 ? 0 : lastFlushNanos + intervalNanos - nowNanos);
    }
  }

  private void queueFlush(long delayNanos) {
    if (delayNanos <= 0) {
      immediateFlushQueued = true;
      channel.eventLoop().execute(flushTask);
    } else {
      delayedFlushQueued = true;
      channel.eventLoop().schedule(this::runDelayedFlushTask, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void runFlushTask() {
    immediateFlushQueued = false;
    flushBatch();
  }

  private void runDelayedFlushTask() {
    delayedFlushQueued = false;
    flushBatch();
  }

  /** A closed channel releases the buffer, so a batch needs no other cleanup. */
  private void flushBatch() {
    ByteBuf output = batch;
    if (output == null) {
      return;
    }
    batch = null;
    previousBatchBytes = output.readableBytes();
    unflushedCount = 0;
    lastFlushNanos = System.nanoTime();
    counters.flushes.increment();
    counters.sentBytes.add(output.readableBytes());
    channel.writeAndFlush(output, channel.voidPromise());
  }
}
