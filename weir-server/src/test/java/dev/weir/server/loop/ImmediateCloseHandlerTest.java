package dev.weir.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;

class ImmediateCloseHandlerTest {
  /** Returns a TLS channel whose writes never complete. */
  private static EmbeddedChannel createBlockedChannel() throws SSLException {
    var channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            },
            SslContextBuilder.forClient().build().newHandler(ByteBufAllocator.DEFAULT));
    channel.freezeTime();
    return channel;
  }

  @Test
  void tlsAloneDefersTheClose() throws SSLException {
    EmbeddedChannel channel = createBlockedChannel();
    channel.pipeline().close();
    assertThat(channel.isOpen()).isTrue();
  }

  @Test
  void closesAtOnceAndDropsInputThatWasAlreadyDecrypted() throws SSLException {
    EmbeddedChannel channel = createBlockedChannel();
    channel.pipeline().addLast(new ImmediateCloseHandler());
    ByteBuf lateInput = Unpooled.buffer().writeByte(1);
    ChannelHandlerContext tlsContext = channel.pipeline().context(SslHandler.class);
    channel.closeFuture().addListener(closed -> tlsContext.fireChannelRead(lateInput));

    channel.pipeline().close();

    assertThat(channel.isOpen()).isFalse();
    assertThat(channel.inboundMessages()).isEmpty();
    assertThat(lateInput.refCnt()).isZero();
  }
}
