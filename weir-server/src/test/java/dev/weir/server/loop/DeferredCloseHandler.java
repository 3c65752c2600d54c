package dev.weir.server.loop;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/** Keeps a channel open after {@code close()}, as {@code SslHandler} does on a full send buffer. */
public final class DeferredCloseHandler extends ChannelOutboundHandlerAdapter {
  private volatile boolean isCloseRequested;

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    isCloseRequested = true;
  }

  public boolean isCloseRequested() {
    return isCloseRequested;
  }
}
