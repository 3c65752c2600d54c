package dev.weir.server.config;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;

/**
 * Reports a TLS 1.2 alert that follows application data as the end of the input, on a channel that
 * allows a half-close. The engine would answer {@code close_notify} by closing its output too,
 * which drops the outstanding replies. TLS 1.3 has no such rule, and its alerts have the record
 * type of application data.
 *
 * <p>It precedes the {@code SslHandler}, and reads only record headers. Thread ownership: the
 * channel's thread.
 */
final class TlsAlertInterceptor extends ChannelInboundHandlerAdapter {
  private static final int ALERT_TYPE = 21;
  private static final int APPLICATION_DATA_TYPE = 23;

  /** The type, the version and a length of two bytes. */
  private static final int HEADER_BYTES = 5;

  private int headerOffset;
  private int lengthField;
  private int remainingBodyBytes;
  private boolean hasApplicationData;
  private boolean isInputEnded;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var bytes = (ByteBuf) message;
    if (isInputEnded) {
      bytes.release();
      return;
    }
    int alertIndex = findAlert(bytes);
    isInputEnded =
        alertIndex >= 0
            && Boolean.TRUE.equals(
                context.channel().config().getOption(ChannelOption.ALLOW_HALF_CLOSURE));
    context.fireChannelRead(isInputEnded ? bytes.writerIndex(alertIndex) : bytes);
    if (isInputEnded) {
      context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    } else if (alertIndex >= 0 && !context.isRemoved()) {
      context.pipeline().remove(this);
    }
  }

  /** Returns the index of the alert's record in {@code bytes}, or -1. */
  private int findAlert(ByteBuf bytes) {
    for (int index = bytes.readerIndex(); index < bytes.writerIndex(); ) {
      if (remainingBodyBytes > 0) {
        int skippedBytes = Math.min(remainingBodyBytes, bytes.writerIndex() - index);
        remainingBodyBytes -= skippedBytes;
        index += skippedBytes;
        continue;
      }
      int value = bytes.getUnsignedByte(index);
      if (headerOffset == 0) {
        if (value == ALERT_TYPE && hasApplicationData) {
          return index;
        }
        hasApplicationData |= value == APPLICATION_DATA_TYPE;
      }
      lengthField = (lengthField << Byte.SIZE | value) & 0xFFFF;
      headerOffset = (headerOffset + 1) % HEADER_BYTES;
      remainingBodyBytes = headerOffset == 0 ? lengthField : 0;
      index++;
    }
    return -1;
  }
}
