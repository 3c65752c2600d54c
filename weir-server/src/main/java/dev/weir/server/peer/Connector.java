package dev.weir.server.peer;

import dev.weir.core.net.TrafficClass;
import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.OperationException;
import dev.weir.protocol.HostResolver;
import dev.weir.server.config.HostPort;
import dev.weir.server.config.Secret;
import dev.weir.server.config.Tls;
import dev.weir.server.loop.ImmediateCloseHandler;
import dev.weir.server.loop.NettyEventLoop;
import dev.weir.server.loop.SocketTransport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.FixedRecvByteBufAllocator;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns an address or an accepted socket into an authenticated peer connection. Its handshakes
 * complete on the event loop, in a later task and within {@code timeoutMs}.
 */
record Connector(
    NettyEventLoop loop,
    Supplier<Secret> secret,
    Tls tls,
    HostResolver resolver,
    long timeoutMs,
    Function<TrafficClass, Hello> helloFactory,
    Consumer<Hello> clusterValidator) {

  private static final int READ_BYTES = 128 * 1024;

  /** Peers may deliver more per pass than a client, since their frames finish admitted work. */
  private static final int MAX_READS_PER_PASS = 16;

  CompletableFuture<Handshake.Result> dial(
      HostPort address, TrafficClass trafficClass, Consumer<Hello> validator) {
    return dialFirstAddress(address, resolver.resolveHost(address.host()), trafficClass, validator);
  }

  /**
   * Starts one dial per IP address of {@code seed}, or one that fails if it has none. It uses one
   * IP version, because the other names the same hosts again.
   */
  CompletableFuture<List<CompletableFuture<Handshake.Result>>> dialAllAddresses(
      HostPort seed, Consumer<Hello> validator) {
    return resolver
        .resolveHost(seed.host())
        .thenApplyAsync(
            found ->
                (found.isEmpty()
                        ? Stream.of(found)
                        : found.stream().filter(found.get(0).getClass()::isInstance).map(List::of))
                    .map(
                        each ->
                            dialFirstAddress(
                                seed,
                                CompletableFuture.completedFuture(each),
                                TrafficClass.CONTROL,
                                validator))
                    .toList(),
            loop);
  }

  private CompletableFuture<Handshake.Result> dialFirstAddress(
      HostPort address,
      CompletableFuture<List<InetAddress>> lookup,
      TrafficClass trafficClass,
      Consumer<Hello> validator) {
    CompletableFuture<Handshake.Result> result = createResult();
    lookup
        .thenAcceptAsync(
            found -> {
              if (found.isEmpty()) {
                throw new OperationException("cannot resolve host " + address.host());
              }
              if (!result.isDone()) {
                Channel channel = SocketTransport.createChannel();
                tls.addClientHandler(channel, address);
                channel.pipeline().addLast(new ImmediateCloseHandler());
                addHandshake(channel, trafficClass, validator, result);
                connectChannel(
                    channel, new InetSocketAddress(found.get(0), address.getPeerPort()), result);
              }
            },
            loop)
        .exceptionallyAsync(
            cause -> {
              result.completeExceptionally(cause);
              return null;
            },
            loop);
    return result;
  }

  CompletableFuture<Handshake.Result> accept(Channel channel, Consumer<Hello> validator) {
    CompletableFuture<Handshake.Result> result = createResult();
    addHandshake(channel, null, validator, result);
    return result;
  }

  private void connectChannel(
      Channel channel, InetSocketAddress address, CompletableFuture<Handshake.Result> result) {
    // On the loop's own thread, registration finishes before it returns.
    ChannelFuture registration = loop.getGroup().register(channel);
    (registration.isSuccess() ? channel.connect(address) : registration)
        .addListener(
            attempt -> {
              if (!attempt.isSuccess()) {
                result.completeExceptionally(attempt.cause());
              }
            });
  }

  private CompletableFuture<Handshake.Result> createResult() {
    var result = new CompletableFuture<Handshake.Result>();
    Cancellable timeout =
        loop.scheduleMillis(
            timeoutMs,
            () ->
                result.completeExceptionally(
                    new OperationException("no handshake within timeoutMs=" + timeoutMs)));
    result.whenComplete((unused, cause) -> timeout.cancel());
    return result;
  }

  private void addHandshake(
      Channel channel,
      @Nullable TrafficClass dialledClass,
      Consumer<Hello> validator,
      CompletableFuture<Handshake.Result> result) {
    channel
        .config()
        .setRecvByteBufAllocator(
            new FixedRecvByteBufAllocator(READ_BYTES).maxMessagesPerRead(MAX_READS_PER_PASS));
    channel
        .pipeline()
        .addLast(
            new Handshake(secret, helloFactory, validator, clusterValidator, dialledClass, result));
    result.whenComplete(
        (unused, cause) -> {
          if (cause != null && channel.isRegistered()) {
            channel.close();
          }
        });
  }
}
