package dev.weir.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.local.LocalAddress;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;

/** Creates event loops and channels: epoll where it is available, NIO elsewhere. */
final class Transport {
  private Transport() {}

  static EventLoopGroup createEventLoops(int threadCount, boolean isInProcess) {
    IoHandlerFactory socketFactory =
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory("weir-client", true),
        isInProcess ? LocalIoHandler.newFactory() : socketFactory);
  }

  /** Returns the channel inside the JVM that an in-process client uses for {@code address}. */
  static LocalAddress toLocalAddress(InetSocketAddress address) {
    return new LocalAddress("weir-stub-" + address.getPort());
  }

  /** Starts to connect. {@code address} must be resolved, since a lookup would block the loop. */
  static ChannelFuture connect(
      EventLoop eventLoop, ClientConfig config, InetSocketAddress address, ChannelHandler handler) {
    Bootstrap bootstrap =
        config.isInProcess()
            ? new Bootstrap().channel(LocalChannel.class)
            : new Bootstrap()
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.SO_KEEPALIVE, true);
    return bootstrap
        .group(eventLoop)
        .disableResolver()
        .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                SslContext sslContext = config.credentials().getSslContext();
                if (sslContext != null) {
                  channel
                      .pipeline()
                      .addLast(
                          sslContext.newHandler(
                              channel.alloc(), address.getHostString(), address.getPort()));
                }
                channel.pipeline().addLast(handler);
              }
            })
        .connect(config.isInProcess() ? toLocalAddress(address) : address);
  }
}
