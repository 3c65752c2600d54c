package dev.weir.client;

import dev.weir.protocol.direct.WriteFrameEncoder;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.util.ReferenceCountUtil;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects one connection's requests into one socket write, which the {@link FlushScheduler}
 * starts. Its direct writes form one frame. Event loop only.
 */
final class WriteBatcher {
  /** Beyond this size a larger batch saves little and delays the batch's first request. */
  private static final int MAX_BATCH_BYTES = 128 * 1024;

  private final Channel channel;
  private final InFlightTable inFlight;
  private final NodeHealth health;
  private final FlushScheduler scheduler;
  private final ClientCounters counters;
  private final long maxBatchDelayNanos;

  /** Gets the time of a batch's first request before the flush, and may discard the batch. */
  private final LongConsumer batchValidator;

  private final WriteFrameEncoder frameEncoder = new WriteFrameEncoder();
  private @Nullable ByteBuf batch;
  private @Nullable PendingFrame openFrame;

  /** The commands after {@link #openFrame}, which can still grow. */
  private @Nullable ByteBuf trailer;

  private int previousBatchBytes;
  private long firstUnflushedIndex;
  private long lastFlushIndex = -1;
  private long lastFlushNanos;
  private long queuedNanos;
  private boolean isQueued;
  private boolean isImmediateFlushQueued;

  /** Set while the batch waits for {@link #maxBatchDelayNanos}. */
  private @Nullable Future<?> delayTimer;

  WriteBatcher(
      Channel channel,
      InFlightTable inFlight,
      NodeHealth health,
      FlushScheduler scheduler,
      ClientCounters counters,
      long maxBatchDelayNanos,
      LongConsumer batchValidator) {
    this.batchValidator = batchValidator;
    this.channel = channel;
    this.inFlight = inFlight;
    this.health = health;
    this.scheduler = scheduler;
    this.counters = counters;
    this.maxBatchDelayNanos = maxBatchDelayNanos;
  }

  /** Returns whether a request that was written to the socket is unanswered. */
  boolean isAwaitingReply() {
    return inFlight.getOldestIndex() < firstUnflushedIndex;
  }

  /** A node reads in order, so such a reply shows that it has received {@code index}. */
  boolean hasReplyFrom(long index) {
    return inFlight.getHighestAnsweredIndex() >= index;
  }

  /** Returns whether the latest flush has had no reply within the node's lowest round trip. */
  boolean isFlushOverdue(long nowNanos) {
    return !hasReplyFrom(lastFlushIndex) && nowNanos - lastFlushNanos >= health.getRoundTripNanos();
  }

  /** {@code request} is the latest entry of the in-flight table. */
  void append(OutboundRequest.Encodable request, Urgency urgency, long nowNanos) {
    if (openFrame != null && trailer == null) {
      trailer = channel.alloc().ioBuffer();
    }
    request.encode(trailer == null ? ensureBatch(request.getWeightBytes()) : trailer);
    scheduleFlush(urgency, nowNanos);
  }

  /** Returns the batch's latest frame, if it takes a further copy. */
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
    ByteBuf output = ensureBatch(copy.getWeightBytes());
    if (frame != openFrame) {
      finishFrame(output);
      frameEncoder.startFrame(output);
      openFrame = frame;
    }
    frameEncoder.appendRecord(output, copy.createRecord(), compressedValue);
    scheduleFlush(urgency, nowNanos);
  }

  private ByteBuf ensureBatch(int weightBytes) {
    if (batch == null) {
      // Growing a buffer copies it.
      batch =
          channel.alloc().ioBuffer(Math.min(2 * previousBatchBytes, MAX_BATCH_BYTES) + weightBytes);
    }
    return batch;
  }

  private void finishFrame(ByteBuf output) {
    if (openFrame != null) {
      openFrame = null;
      frameEncoder.finishFrame(output);
    }
    if (trailer != null) {
      output.writeBytes(trailer);
      trailer.release();
      trailer = null;
    }
  }

  private void scheduleFlush(Urgency urgency, long nowNanos) {
    int trailerBytes = trailer == null ? 0 : trailer.readableBytes();
    if (Objects.requireNonNull(batch).readableBytes() + trailerBytes >= MAX_BATCH_BYTES) {
      flushBatch();
    } else if (urgency == Urgency.BATCHED) {
      queueBatch(nowNanos);
    } else if (urgency == Urgency.IMMEDIATE && !isImmediateFlushQueued) {
      isImmediateFlushQueued = true;
      channel.eventLoop().execute(this::flushBatch);
    }
  }

  /** Queues a deferred batch, and a delayed one whose connection has become idle. */
  void runTick(long nowNanos) {
    if (!isAwaitingReply()) {
      cancelDelay();
    }
    queueBatch(nowNanos);
  }

  private void queueBatch(long nowNanos) {
    if (batch == null || isQueued || isImmediateFlushQueued || delayTimer != null) {
      return;
    }
    long delayNanos = getConfiguredDelayNanos(nowNanos);
    if (delayNanos == 0) {
      joinQueue(nowNanos);
    } else {
      delayTimer = channel.eventLoop().schedule(this::endDelay, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  /** A sequential caller does not wait for a batch. */
  private long getConfiguredDelayNanos(long nowNanos) {
    return maxBatchDelayNanos == 0 || !isAwaitingReply()
        ? 0
        : Math.max(0, lastFlushNanos + maxBatchDelayNanos - nowNanos);
  }

  private void endDelay() {
    delayTimer = null;
    joinQueue(System.nanoTime());
  }

  private void joinQueue(long nowNanos) {
    isQueued = true;
    queuedNanos = nowNanos;
    scheduler.addBatcher(this);
  }

  /** Estimates how long a {@link Urgency#BATCHED} request would wait. */
  long getDelayNanos(long nowNanos) {
    long waitNanos = scheduler.getWaitNanos();
    if (!isQueued) {
      return getConfiguredDelayNanos(nowNanos) + waitNanos;
    }
    return isFlushOverdue(nowNanos) ? waitNanos : Math.max(0, queuedNanos + waitNanos - nowNanos);
  }

  /** For the scheduler, which has dequeued this batcher. Returns the batch's first index. */
  long flushQueuedBatch() {
    isQueued = false;
    flushBatch();
    return lastFlushIndex;
  }

  void flushBatch() {
    isImmediateFlushQueued = false;
    if (batch != null) {
      batchValidator.accept(inFlight.getSendNanos(firstUnflushedIndex));
    }
    ByteBuf output = batch;
    if (output == null) {
      return;
    }
    finishFrame(output);
    clearBatch();
    previousBatchBytes = output.readableBytes();
    lastFlushNanos = System.nanoTime();
    lastFlushIndex = firstUnflushedIndex;
    firstUnflushedIndex = inFlight.getNextIndex();
    inFlight.setSendNanosFrom(lastFlushIndex, lastFlushNanos);
    counters.flushes.increment();
    counters.sentBytes.add(output.readableBytes());
    channel.writeAndFlush(output, channel.voidPromise());
  }

  void discardBatch() {
    ReferenceCountUtil.release(batch);
    ReferenceCountUtil.release(trailer);
    trailer = null;
    openFrame = null;
    clearBatch();
  }

  private void clearBatch() {
    batch = null;
    if (isQueued) {
      isQueued = false;
      scheduler.removeBatcher(this);
    }
    cancelDelay();
  }

  private void cancelDelay() {
    if (delayTimer != null) {
      delayTimer.cancel(false);
      delayTimer = null;
    }
  }
}
