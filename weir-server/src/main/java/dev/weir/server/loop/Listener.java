package dev.weir.server.loop;

import dev.weir.server.config.Tls;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A bound port. The kernel queues its connections until {@link #startAccepting}. */
public final class Listener extends ChannelInitializer<Channel> {
  private static final int MAX_ACCEPTS_PER_PASS = 128;

  /**
   * Netty's epoll transport accepts again only if the last read filled its buffer, and reports the
   * file descriptor as the size of that read. A busy node would accept one connection per pass.
   */
  private static final class AcceptBatcher extends ChannelInboundHandlerAdapter {
    @Override
    @SuppressWarnings("deprecation")
    public void channelRead(ChannelHandlerContext context, Object child) {
      var handle = context.channel().unsafe().recvBufAllocHandle();
      handle.attemptedBytesRead(handle.lastBytesRead());
      context.fireChannelRead(child);
    }
  }

  private final Tls tls;
  private final Channel serverChannel;
  private volatile Consumer<Channel> acceptor = Channel::close;

  /**
   * Blocks until {@code address} is bound or {@code nodeFailure} completes, after which the node's
   * event loop runs no bind. {@code purpose} names the port in an error.
   */
  public Listener(
      String purpose,
      InetSocketAddress address,
      EventLoopGroup group,
      Tls tls,
      CompletableFuture<Throwable> nodeFailure) {
    this.tls = tls;
    ChannelFactory<ServerChannel> factory = () -> SocketTransport.createServerChannel(group);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group)
            .channelFactory(factory)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.AUTO_READ, false)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(MAX_ACCEPTS_PER_PASS))
            .handler(new AcceptBatcher())
            .childHandler(this)
            .bind(address);
    var completion = new CompletableFuture<Void>();
    binding.addListener(unused -> completion.complete(null));
    CompletableFuture.anyOf(completion, nodeFailure).join();
    if (!binding.isDone()) {
      throw new IllegalStateException("the node has failed", nodeFailure.join());
    }
    if (!binding.isSuccess()) {
      throw createBindError(purpose, address, binding.cause());
    }
    serverChannel = binding.channel();
  }

  /** Throws what the constructor would, but lets no client connect. */
  public static void checkAddress(String purpose, InetSocketAddress address) {
    try (var socket = new Socket()) {
      socket.setReuseAddress(true);
      socket.bind(address);
    } catch (IOException e) {
      throw createBindError(purpose, address, e);
    }
  }

  /** No {@code ConfigurationException}: a port can become free, and an address can appear late. */
  private static UncheckedIOException createBindError(
      String purpose, InetSocketAddress address, Throwable cause) {
    return new UncheckedIOException(
        "cannot bind the %s port %s: %s; a node uses PORT, PORT+1 and PORT+2 of --listen"
            .formatted(purpose, NetUtil.toSocketAddressString(address), cause.getMessage()),
        new IOException(cause));
  }

  /** Passes each connection to {@code channelAcceptor}, on the thread of this port's group. */
  public void startAccepting(Consumer<Channel> channelAcceptor) {
    acceptor = channelAcceptor;
    serverChannel.config().setAutoRead(true);
  }

  public void stopAccepting() {
    serverChannel.close();
  }

  @Override
  protected void initChannel(Channel channel) {
    tls.addServerHandler(channel);
    channel.pipeline().addLast(new ImmediateCloseHandler());
    acceptor.accept(channel);
  }
}
