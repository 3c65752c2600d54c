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
 * that it gets, into objects of up to 30 times that size.
 *
 * <p>Thread ownership: the HTTP thread.
 */
final class InputGate extends ChannelDuplexHandler {
  private static final int SLICE_BYTES = 1024;
  private static final int MAX_READ_BYTES = 16 * 1024;

  /** When a client closes its sending side, the transport reads the whole socket buffer. */
  private static final int MAX_QUEUED_BYTES = 4 * MAX_READ_BYTES;

  private final ArrayDeque<ByteBuf> chunks = new ArrayDeque<>();
  private final ConnectionSlots slots;
  private int queuedBytes;
  private int undecodedBytes;
  private boolean isInputEnded;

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
    var chunk = (ByteBuf) message;
    chunks.add(chunk);
    queuedBytes += chunk.readableBytes();
    forwardInput(context);
    if (queuedBytes > MAX_QUEUED_BYTES) {
      context.close();
    }
  }

  /** Must be called with this handler's context after auto-read is switched on. */
  void forwardInput(ChannelHandlerContext context) {
    while (context.channel().isOpen() && context.channel().config().isAutoRead()) {
      ByteBuf chunk = chunks.peek();
      if (chunk == null) {
        if (isInputEnded) {
          context.close();
        } else {
          context.read();
        }
        return;
      }
      // No request begins and ends within one line.
      int lineBytes = chunk.bytesBefore((byte) '\n') + 1;
      int maxBytes = lineBytes == 0 ? Integer.MAX_VALUE : Math.max(lineBytes, SLICE_BYTES);
      ByteBuf slice = chunk.readRetainedSlice(Math.min(maxBytes, chunk.readableBytes()));
      if (!chunk.isReadable()) {
        chunks.remove().release();
      }
      queuedBytes -= slice.readableBytes();
      undecodedBytes += slice.readableBytes();
      if (undecodedBytes > ConnectionSlots.MAX_SMALL_HEAD_BYTES) {
        slots.addLargeHead(context.channel());
      }
      context.fireChannelRead(slice);
    }
  }

  /** Reports that the codec has produced a message. */
  void recordMessage() {
    undecodedBytes = 0;
  }

  /** The codec asks for input whenever a read gave it no message, also while auto-read is off. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (chunks.isEmpty() && context.channel().config().isAutoRead()) {
      context.read();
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
    chunks.forEach(ByteBuf::release);
    chunks.clear();
  }
}
