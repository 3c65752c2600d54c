package dev.weir.server.loop;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;

/**
 * Gives {@code close()} one meaning with and without TLS: when it returns, the channel is closed,
 * and the later handlers get no more input. Add it right after the {@code SslHandler}, which by
 * itself keeps a channel open and delivering input for up to 3 s while the send buffer is full.
 */
public final class ImmediateCloseHandler extends ChannelDuplexHandler {
  private boolean isClosed;

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    isClosed = true;
    context.close(promise); // Sends TLS close_notify if the socket accepts it now.
    if (context.channel().isOpen()) {
      context.pipeline().firstContext().close();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (isClosed) {
      ReferenceCountUtil.release(message);
    } else {
      context.fireChannelRead(message);
    }
  }
}
