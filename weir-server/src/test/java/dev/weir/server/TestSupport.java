package dev.weir.server;

import static org.assertj.core.api.Assertions.fail;

import dev.weir.server.loop.NettyEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Ports and polling for tests on real sockets. */
public final class TestSupport {
  /** Below Linux's ephemeral range, so no outgoing connection takes a port after the check. */
  private static final int FIRST_PORT = 26_200;

  private static final int BLOCK_COUNT = 37;
  private static final int PORT_GROUP_COUNT = 33;
  private static final AtomicInteger nextGroupIndex = new AtomicInteger();

  /** The first port of this JVM's block. It stays bound, so that other test JVMs skip the block. */
  private static final ServerSocket RESERVATION = reserveBlock();

  private TestSupport() {}

  private static ServerSocket reserveBlock() {
    for (int index = 0; ; index++) {
      try {
        return bindLoopback(FIRST_PORT + index * (1 + 3 * PORT_GROUP_COUNT));
      } catch (IOException e) {
        if (index == BLOCK_COUNT - 1) {
          throw new UncheckedIOException("no free port block from " + FIRST_PORT, e);
        }
      }
    }
  }

  /** Returns a port that is free together with the next two. */
  public static int findFreePorts() {
    for (int attempt = 0; attempt < PORT_GROUP_COUNT; attempt++) {
      int port =
          RESERVATION.getLocalPort()
              + 1
              + 3 * (nextGroupIndex.getAndIncrement() % PORT_GROUP_COUNT);
      if (isPortFree(port) && isPortFree(port + 1) && isPortFree(port + 2)) {
        return port;
      }
    }
    throw new IllegalStateException("no free ports from " + RESERVATION.getLocalPort());
  }

  public static ServerSocket bindLoopback(int port) throws IOException {
    return new ServerSocket(port, 50, InetAddress.getLoopbackAddress());
  }

  static boolean isPortFree(int port) {
    try {
      bindLoopback(port).close();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Runs {@code task}, and waits for the end of that pass, at which the output is flushed. */
  public static void runOnLoop(NettyEventLoop loop, Runnable task) {
    CompletableFuture.runAsync(task, loop)
        .thenRunAsync(() -> {}, next -> loop.execute(() -> loop.executeAfterNextRead(next)))
        .join();
  }

  public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (!condition.call()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        fail("timed out waiting until " + description);
      }
      Thread.sleep(20);
    }
  }
}
