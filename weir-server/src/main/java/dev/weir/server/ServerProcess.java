package dev.weir.server;

import dev.weir.core.runtime.OperationException;
import dev.weir.server.logging.LogConfigurator;
import dev.weir.server.loop.Listener;
import dev.weir.server.loop.NettyEventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.security.Security;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The parts of a process's life cycle that a node, a proxy and an indexer share. Its methods block.
 */
public final class ServerProcess {
  private static final Logger LOG = LoggerFactory.getLogger(ServerProcess.class);

  /** Every acknowledged write is durable, so a close that waits for a stalled disk is abandoned. */
  private static final long EXIT_TIMEOUT_SECONDS = 10;

  /** The JDK's defaults, 30 s and 10 s for a failure, would delay the return of a moved node. */
  private static final String DNS_CACHE_TTL_SECONDS = "1";

  private ServerProcess() {}

  public static void configureJvm() {
    // The JDK reads these once, at the first lookup of the process.
    Security.setProperty("networkaddress.cache.ttl", DNS_CACHE_TTL_SECONDS);
    Security.setProperty("networkaddress.cache.negative.ttl", DNS_CACHE_TTL_SECONDS);
    // Netty's sampling records a stack trace for some buffers, on the event loop.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
  }

  /**
   * Returns the exit status after an internal error of any loop. A termination signal runs {@code
   * closer} and exits with status 0.
   */
  public static int runUntilFailure(
      List<NettyEventLoop> loops, Supplier<CompletableFuture<?>> closer) {
    CompletableFuture<?> failure =
        CompletableFuture.anyOf(
            loops.stream().map(NettyEventLoop::getFailure).toArray(CompletableFuture<?>[]::new));
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> exitProcess(failure, closer.get()), "shutdown"));
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, cause) -> loops.forEach(loop -> loop.fail(cause)));
    failure.join();
    return 1;
  }

  private static void exitProcess(CompletableFuture<?> failure, CompletableFuture<?> closed) {
    closed.completeOnTimeout(null, EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    LogConfigurator.stopLogging();
    Runtime.getRuntime().halt(failure.isDone() ? 1 : 0);
  }

  static void drainRequests(
      NettyEventLoop loop, Listener clientListener, Supplier<CompletableFuture<Void>> drain) {
    if (!loop.getFailure().isDone()) {
      LOG.info("shutting down");
      clientListener.stopAccepting();
      awaitResult(loop, callOnLoop(loop, drain));
    }
  }

  static <T> T callOnLoop(NettyEventLoop loop, Supplier<T> task) {
    return awaitResult(loop, CompletableFuture.supplyAsync(task, loop));
  }

  static <T> T joinUnwrapped(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw OperationException.unwrap(e) instanceof RuntimeException cause ? cause : e;
    }
  }

  private static <T> T awaitResult(NettyEventLoop loop, CompletableFuture<T> result) {
    joinUnwrapped(CompletableFuture.anyOf(result, loop.getFailure()));
    if (!result.isDone()) {
      throw new IllegalStateException("the node has failed", loop.getFailure().join());
    }
    return result.join();
  }

  /** For HTTP. After a half-close, the epoll transport would read a whole socket buffer unasked. */
  public static EventLoopGroup startNioThread(String name, Deque<AutoCloseable> resources) {
    var group =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory(name), NioIoHandler.newFactory());
    resources.push(() -> group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly());
    return group;
  }

  public static void closeResources(Deque<AutoCloseable> resources) {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        LOG.warn("cannot release a resource", e);
      }
    }
  }
}
