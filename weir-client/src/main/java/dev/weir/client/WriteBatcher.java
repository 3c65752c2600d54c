package dev.weir.client;

import dev.weir.protocol.direct.WriteFrameEncoder;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Coalesces one connection's requests into one socket write per event loop pass, or per flush
 * interval of the {@link CongestionControl}. Consecutive direct writes form one frame. Event loop
 * only.
 */
final class WriteBatcher {
  /** Beyond this size a larger batch saves little and delays the batch's first request. */
  private static final int MAX_BATCH_BYTES = 128 * 1024;

  /** Half of the shortest time after which a quorum is late. */
  private static final long MAX_DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  // With a long interval, the connections' timers share one wake-up per millisecond.
  private static final long ALIGNMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MIN_ALIGNED_INTERVAL_NANOS = 4 * ALIGNMENT_NANOS;

  private final Channel channel;
  private final CongestionControl congestion;
  private final ClientCounters counters;
  private final Runnable flushTask = this::runFlushTask;
  private final Runnable timerTask = this::runFlushTimer;
  private final WriteFrameEncoder frameEncoder = new WriteFrameEncoder();
  private @Nullable ByteBuf batch;
  private @Nullable PendingFrame openFrame;
  private int previousBatchBytes;
  private int unflushedCount;
  private long lastFlushNanos;
  private boolean immediateFlushQueued;
  private @Nullable Future<?> flushTimer;
  private long flushDeadlineNanos;

  WriteBatcher(
      Channel channel, CongestionControl congestion, ClientCounters counters, long nowNanos) {
    this.channel = channel;
    this.congestion = congestion;
    this.counters = counters;
    lastFlushNanos = nowNanos - congestion.getFlushIntervalNanos();
  }

  int getUnflushedCount() {
    return unflushedCount;
  }

  void append(OutboundRequest.Encodable request, Urgency urgency, long nowNanos) {
    request.encode(startCommand(request.getWeightBytes()));
    scheduleFlush(urgency, nowNanos);
  }

  /** Returns the frame at the end of the batch, if it takes a further copy. */
  @Nullable PendingFrame findOpenFrame() {
    return openFrame == null || openFrame.isFull() ? null : openFrame;
  }

  /** {@code frame} is either the result of {@link #findOpenFrame}, or new. */
  void appendCopy(
      PendingFrame frame,
      DirectAttempt.Copy copy,
      byte @Nullable [] compressedValue,
      Urgency urgency,
      long nowNanos) {
    if (frame != openFrame) {
      frameEncoder.startFrame(startCommand(copy.getWeightBytes()));
      openFrame = frame;
    }
    frameEncoder.appendRecord(Objects.requireNonNull(batch), copy.createRecord(), compressedValue);
    scheduleFlush(urgency, nowNanos);
  }

  private ByteBuf startCommand(int weightBytes) {
    if (batch == null) {
      // Growing a buffer copies it.
      batch =
          channel.alloc().ioBuffer(Math.min(2 * previousBatchBytes, MAX_BATCH_BYTES) + weightBytes);
    }
    finishFrame(batch);
    unflushedCount++;
    return batch;
  }

  private void finishFrame(ByteBuf output) {
    if (openFrame != null) {
      openFrame = null;
      frameEncoder.finishFrame(output);
    }
  }

  private void scheduleFlush(Urgency urgency, long nowNanos) {
    if (Objects.requireNonNull(batch).readableBytes() >= MAX_BATCH_BYTES) {
      flushBatch();
    } else if (!immediateFlushQueued) {
      queueFlush(selectDelayNanos(urgency, nowNanos), nowNanos);
    }
  }

  /** Returns how long a {@link Urgency#BATCHED} request would wait. */
  long getDelayNanos(long nowNanos) {
    long intervalNanos = congestion.getFlushIntervalNanos();
    return intervalNanos == 0 ? 0 : Math.max(0, lastFlushNanos + intervalNanos - nowNanos);
  }

  private long selectDelayNanos(Urgency urgency, long nowNanos) {
    long delayNanos = getDelayNanos(nowNanos);
    return switch (urgency) {
      case IMMEDIATE -> 0;
      case PREFERRED -> delayNanos > 0 && congestion.tryReserveEarlyFlush() ? 0 : delayNanos;
      case BATCHED -> delayNanos;
      case DEFERRED -> Math.max(delayNanos, MAX_DEFERRAL_NANOS);
    };
  }

  private void queueFlush(long delayNanos, long nowNanos) {
    if (delayNanos == 0) {
      immediateFlushQueued = true;
      channel.eventLoop().execute(flushTask);
      return;
    }
    long deadlineNanos = nowNanos + delayNanos;
    if (congestion.getFlushIntervalNanos() >= MIN_ALIGNED_INTERVAL_NANOS) {
      deadlineNanos -= Math.floorMod(deadlineNanos, ALIGNMENT_NANOS);
    }
    if (flushTimer == null || flushDeadlineNanos - deadlineNanos >= ALIGNMENT_NANOS) {
      cancelFlushTimer();
      flushDeadlineNanos = deadlineNanos;
      flushTimer =
          channel
              .eventLoop()
              .schedule(timerTask, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  private void cancelFlushTimer() {
    if (flushTimer != null) {
      flushTimer.cancel(false);
      flushTimer = null;
    }
  }

  private void runFlushTask() {
    immediateFlushQueued = false;
    flushBatch();
  }

  private void runFlushTimer() {
    flushTimer = null;
    flushBatch();
  }

  /** A closed channel releases the buffer, so a batch needs no other cleanup. */
  private void flushBatch() {
    ByteBuf output = batch;
    if (output == null) {
      return;
    }
    batch = null;
    finishFrame(output);
    cancelFlushTimer();
    previousBatchBytes = output.readableBytes();
    unflushedCount = 0;
    lastFlushNanos = System.nanoTime();
    counters.flushes.increment();
    counters.sentBytes.add(output.readableBytes());
    channel.writeAndFlush(output, channel.voidPromise());
  }
}
