package dev.weir.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SocketTransportTest {
  private static final int OUTPUT_BYTES = 16 << 20;

  @Test
  void sendsMoreThanTheSocketBufferAfterThePeerHasClosedItsOutput() throws IOException {
    var group = new MultiThreadIoEventLoopGroup(1, SocketTransport.createIoHandlerFactory());
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      new Bootstrap()
          .group(group)
          .channelFactory((ChannelFactory<Channel>) SocketTransport::createChannel)
          .option(ChannelOption.ALLOW_HALF_CLOSURE, true)
          .handler(new ReplyAfterInputHandler())
          .connect(listener.getLocalSocketAddress())
          .syncUninterruptibly();
      try (Socket peer = listener.accept()) {
        peer.setSoTimeout(30_000);
        peer.shutdownOutput();
        assertThat(peer.getInputStream().readAllBytes().length).isEqualTo(OUTPUT_BYTES);
      }
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  private static final class ReplyAfterInputHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof ChannelInputShutdownEvent) {
        context.channel().config().setAutoRead(false);
        context
            .executor()
            .execute(
                () ->
                    context
                        .writeAndFlush(Unpooled.wrappedBuffer(new byte[OUTPUT_BYTES]))
                        .addListener(ChannelFutureListener.CLOSE));
      }
    }
  }
}
