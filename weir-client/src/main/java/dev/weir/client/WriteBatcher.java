package dev.weir.client;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Coalesces one connection's requests into one socket write per event loop pass, or per {@code
 * maxBatchDelay} while earlier requests are unanswered. Event loop only.
 */
final class WriteBatcher {
  /** Beyond this size a larger batch saves little and delays the batch's first request. */
  private static final int MAX_BATCH_BYTES = 128 * 1024;

  private final Channel channel;
  private final long maxBatchDelayNanos;
  private final Counters counters;
  private final Runnable flushTask = this::runFlushTask;
  private @Nullable ByteBuf batch;
  private int previousBatchBytes;
  private long lastFlushNanos;
  private boolean immediateFlushQueued;
  private boolean delayedFlushQueued;

  WriteBatcher(Channel channel, long maxBatchDelayNanos, Counters counters, long nowNanos) {
    this.channel = channel;
    this.maxBatchDelayNanos = maxBatchDelayNanos;
    this.counters = counters;
    lastFlushNanos = nowNanos - maxBatchDelayNanos;
  }

  void append(OutboundRequest request, boolean mayDelay, long nowNanos) {
    if (batch == null) {
      batch = channel.alloc().ioBuffer(previousBatchBytes + request.getWeightBytes());
    }
    request.encode(batch);
    if (batch.readableBytes() >= MAX_BATCH_BYTES) {
      flushBatch();
    } else if (!immediateFlushQueued) {
      queueFlush(mayDelay ? lastFlushNanos + maxBatchDelayNanos - nowNanos : 0);
    }
  }

  private void queueFlush(long delayNanos) {
    if (maxBatchDelayNanos == 0 || delayNanos <= 0) {
      immediateFlushQueued = true;
      channel.eventLoop().execute(flushTask);
    } else if (!delayedFlushQueued) {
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
    previousBatchBytes = Math.min(output.readableBytes(), MAX_BATCH_BYTES);
    lastFlushNanos = System.nanoTime();
    counters.flushes.increment();
    counters.sentBytes.add(output.readableBytes());
    channel.writeAndFlush(output, channel.voidPromise());
  }
}
