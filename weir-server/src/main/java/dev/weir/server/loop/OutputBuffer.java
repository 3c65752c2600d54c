package dev.weir.server.loop;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects one connection's messages, and writes them to the socket at the end of the loop's pass.
 *
 * <p>Thread ownership: the event loop only.
 */
public final class OutputBuffer {
  /** A write of this size amortizes its system call, so waiting for more would only add latency. */
  private static final int FLUSH_BYTES = 128 * 1024;

  private static final int MIN_CAPACITY_BYTES = 2048;

  private final NettyEventLoop loop;
  private final Channel channel;
  private final int maxExpectedBytes;
  private final IntConsumer releaseListener;
  private @Nullable ByteBuf buffer;
  private int expectedBytes;
  private long unsentBytes;
  private boolean isFlushScheduled;

  public OutputBuffer(NettyEventLoop loop, Channel channel, IntConsumer releaseListener) {
    this(loop, channel, FLUSH_BYTES, releaseListener);
  }

  /**
   * @param maxExpectedBytes bounds the size for which a new buffer is allocated
   * @param releaseListener gets the size of each buffer that was written or discarded. It can run
   *     inside any method of this class, so it must not append.
   */
  public OutputBuffer(
      NettyEventLoop loop, Channel channel, int maxExpectedBytes, IntConsumer releaseListener) {
    this.loop = loop;
    this.maxExpectedBytes = maxExpectedBytes;
    this.channel = channel;
    this.releaseListener = releaseListener;
  }

  /** Returns the buffer to append one message to. Call {@link #finishMessage} afterwards. */
  public ByteBuf startMessage() {
    if (buffer == null) {
      buffer = channel.alloc().ioBuffer(MIN_CAPACITY_BYTES + expectedBytes + expectedBytes / 4);
    }
    return buffer;
  }

  public void finishMessage() {
    if (buffer != null && buffer.readableBytes() >= FLUSH_BYTES) {
      flush();
    } else {
      scheduleFlush();
    }
  }

  /** Returns the bytes that the kernel has not accepted yet. */
  public long getPendingBytes() {
    return unsentBytes + (buffer == null ? 0 : buffer.readableBytes());
  }

  /** Writes the buffer now, or discards it if the channel is closed or the loop is stopping. */
  public void flush() {
    if (buffer == null) {
      return;
    }
    ByteBuf flushed = buffer;
    int byteCount = flushed.readableBytes();
    buffer = null;
    expectedBytes =
        Math.min(maxExpectedBytes, Math.max(byteCount, expectedBytes - expectedBytes / 8));
    unsentBytes += byteCount;
    if (loop.isStopping()) {
      flushed.release();
      return;
    }
    loop.recordFlush();
    channel.writeAndFlush(flushed).addListener(result -> finishWrite(byteCount));
  }

  void runScheduledFlush() {
    isFlushScheduled = false;
    // While the socket is full, the buffer keeps filling: many small ones would waste capacity.
    if (unsentBytes == 0) {
      flush();
    }
  }

  private void finishWrite(int byteCount) {
    unsentBytes -= byteCount;
    scheduleFlush();
    releaseListener.accept(byteCount);
  }

  private void scheduleFlush() {
    if (buffer != null && !isFlushScheduled) {
      isFlushScheduled = true;
      loop.scheduleFlush(this);
    }
  }
}
