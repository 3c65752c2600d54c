package dev.weir.server.loop;

import dev.weir.server.config.ConfigurationException;
import dev.weir.server.config.Tls;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** A bound port. Binding and accepting are separate, so that a node starts only with all ports. */
public final class Listener extends ChannelInitializer<Channel> {
  private final Tls tls;
  private final Channel serverChannel;
  private volatile Consumer<Channel> acceptor = Channel::close;

  /** Blocks until {@code address} is bound. {@code purpose} names the port in an error. */
  public Listener(String purpose, InetSocketAddress address, EventLoopGroup group, Tls tls) {
    this.tls = tls;
    ChannelFactory<ServerChannel> factory = SocketTransport::createServerChannel;
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group)
            .channelFactory(factory)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.AUTO_READ, false)
            .childHandler(this)
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new ConfigurationException(
          "cannot bind the %s port %s: %s; a node uses PORT, PORT+1 and PORT+2 of --listen"
              .formatted(
                  purpose, NetUtil.toSocketAddressString(address), binding.cause().getMessage()),
          binding.cause());
    }
    serverChannel = binding.channel();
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
    acceptor.accept(channel);
  }
}
