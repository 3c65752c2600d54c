package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.local.LocalServerChannel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM compile the client's code while the application has no load yet. A second client
 * sends requests to {@link StubNode}s, and opens no socket. See journal/warm-up.md.
 */
final class ClientWarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientWarmUp.class);

  /** A short-lived program has closed its client by then. */
  private static final long START_DELAY_MS = 500;

  /** A client that has sent more than this has load of its own. */
  private static final long MAX_IDLE_SENT_BYTES = 64 << 10;

  /** The optimizing compiler takes a method after 5,000 to 15,000 calls. */
  private static final int WRITE_COUNT = 24_000;

  private static final int WRITES_PER_BATCH = 8;
  private static final long BATCH_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final Duration TTL = Duration.ofHours(1);
  private static final AtomicBoolean HAS_STARTED = new AtomicBoolean();

  private ClientWarmUp() {}

  /** Runs once per JVM, in the background, and ends when {@code client} has load or closes. */
  static void scheduleForClient(WeirClient client) {
    BooleanSupplier isIdle =
        () ->
            !client.eventLoops.isShuttingDown()
                && client.getStats().sentBytes() <= MAX_IDLE_SENT_BYTES;
    client.eventLoops.schedule(
        () -> {
          if (isIdle.getAsBoolean() && HAS_STARTED.compareAndSet(false, true)) {
            var thread = new Thread(() -> runRequests(isIdle), "weir-client-warm-up");
            thread.setUncaughtExceptionHandler(
                (unused, cause) -> LOGGER.debug("the warm-up ended early", cause));
            thread.setDaemon(true);
            thread.start();
          }
        },
        START_DELAY_MS,
        TimeUnit.MILLISECONDS);
  }

  /** Calls {@code shouldContinue} before each batch. Returns the second client's counters. */
  static synchronized ClientStats runRequests(BooleanSupplier shouldContinue) {
    ClientConfig config =
        WeirClient.builder()
            .seeds(StubNode.ADDRESSES)
            .eventLoopThreadCount(1)
            .createConfig(/* isInProcess= */ true);
    try (var client = new WeirClient(config)) {
      StubNode.ADDRESSES.forEach(address -> startStub(client.eventLoops, address));
      client.loadFirstTopology();
      for (int sequence = 0;
          sequence < WRITE_COUNT && shouldContinue.getAsBoolean();
          sequence += WRITES_PER_BATCH) {
        runBatch(client, sequence);
        LockSupport.parkNanos(BATCH_INTERVAL_NANOS);
      }
      return client.getStats();
    }
  }

  private static void startStub(EventLoopGroup eventLoops, InetSocketAddress address) {
    new ServerBootstrap()
        .group(eventLoops)
        .channel(LocalServerChannel.class)
        .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel.pipeline().addLast(new StubNode(address));
              }
            })
        .bind(Transport.toLocalAddress(address))
        .syncUninterruptibly();
  }

  /** The write without a writer is coordinated. */
  private static void runBatch(WeirClient client, int firstSequence) {
    List<CompletableFuture<?>> futures = new ArrayList<>();
    byte[] value = new byte[1024];
    for (int index = 0; index < WRITES_PER_BATCH; index++) {
      String writer = "writer-" + (firstSequence + index);
      byte[] key = ("{" + writer + "}").getBytes(UTF_8);
      WriteOptions options =
          index == 0 ? WriteOptions.NONE : WriteOptions.ofWriter(writer, firstSequence);
      futures.add(client.put(key, value, index % 2 == 0 ? options : options.withTtl(TTL)));
      if (index == 0) {
        futures.addAll(client.multiGet(List.of(key, key)));
      }
    }
    futures.forEach(CompletableFuture::join);
  }
}
