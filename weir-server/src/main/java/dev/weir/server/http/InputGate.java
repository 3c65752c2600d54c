package dev.weir.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayDeque;

/**
 * Passes input to the HTTP codec in slices, and none while auto-read is off. The codec decodes all
 * that it gets, into objects of up to 30 times that size. A little input is read ahead, which shows
 * when a request arrived. The transport must not read unasked, as epoll does after a half-close.
 *
 * <p>Thread ownership: the HTTP thread.
 */
final class InputGate extends ChannelDuplexHandler {
  private static final int SLICE_BYTES = 1024;
  private static final int MAX_READ_BYTES = 16 * 1024;
  private static final int MAX_READ_AHEAD_BYTES = 8 * 1024;

  private record Chunk(ByteBuf bytes, long receivedNanos) {}

  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
  private final ConnectionSlots slots;
  private long receivedNanos;
  private long lastChunkNanos;

  /** The next read may return input that has waited in the kernel since the last one. */
  private boolean mayHaveUnreadInput;

  private int undecodedBytes;
  private volatile boolean isInputEnded;

  InputGate(ConnectionSlots slots) {
    this.slots = slots;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context
        .channel()
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(SLICE_BYTES, 2 * SLICE_BYTES, MAX_READ_BYTES))
        .setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var bytes = (ByteBuf) message;
    if (!mayHaveUnreadInput) {
      lastChunkNanos = System.nanoTime();
    }
    mayHaveUnreadInput = !bytes.isWritable();
    chunks.add(new Chunk(bytes, lastChunkNanos));
    forwardInput(context);
  }

  /** Must be called with this handler's context after auto-read is switched on. */
  void forwardInput(ChannelHandlerContext context) {
    while (!chunks.isEmpty()
        && context.channel().isOpen()
        && context.channel().config().isAutoRead()) {
      ByteBuf chunk = chunks.element().bytes();
      receivedNanos = chunks.element().receivedNanos();
      // No request begins and ends within one line.
      int lineBytes = chunk.bytesBefore((byte) '\n') + 1;
      int maxBytes = lineBytes == 0 ? Integer.MAX_VALUE : Math.max(lineBytes, SLICE_BYTES);
      ByteBuf slice = chunk.readRetainedSlice(Math.min(maxBytes, chunk.readableBytes()));
      if (!chunk.isReadable()) {
        chunks.remove().bytes().release();
      }
      undecodedBytes += slice.readableBytes();
      context.fireChannelRead(slice);
      slots.chargeUndecodedInput(context.channel(), undecodedBytes);
    }
    if (!isInputEnded) {
      read(context);
    } else if (context.channel().config().isAutoRead()) {
      context.close();
    }
  }

  /** Returns the earliest time at which the input that was forwarded last can have arrived. */
  long getReceivedNanos() {
    return receivedNanos;
  }

  /** Thread-safe. */
  boolean isInputOpen() {
    return !isInputEnded;
  }

  /** Reports that the codec has produced a message. */
  void recordMessage() {
    undecodedBytes = 0;
  }

  /** The codec asks for input whenever a read gave it no message, also while auto-read is off. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (chunks.stream().mapToInt(chunk -> chunk.bytes().capacity()).sum() < MAX_READ_AHEAD_BYTES) {
      context.read();
    } else {
      mayHaveUnreadInput = true;
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      isInputEnded = true;
      forwardInput(context); // The codec would drop its partial request at this event.
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    chunks.forEach(chunk -> chunk.bytes().release());
    chunks.clear();
  }
}
