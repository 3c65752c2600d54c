package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;

/**
 * Measures the client alone, against mock nodes in the same process, with 1 KB writes.
 *
 * <p>Arguments: writes per second (0 for closed loop), event loop count, {@code maxBatchDelay} in
 * milliseconds, the nodes' reply delay in milliseconds, and the fault that hits one of the 4 nodes
 * after a third of the run: none, freeze, kill or slow.
 */
final class ClientBenchmark {
  private static final long PHASE_NANOS = TimeUnit.SECONDS.toNanos(6);
  private static final int CLOSED_LOOP_WINDOW = 4096;

  private ClientBenchmark() {}

  public static void main(String[] arguments) {
    int writesPerSecond = Integer.parseInt(arguments[0]);
    try (MockCluster cluster = new MockCluster(4, 4);
        WeirClient client =
            cluster
                .createBuilder()
                .eventLoopThreadCount(Integer.parseInt(arguments[1]))
                .maxBatchDelay(Duration.ofMillis(Long.parseLong(arguments[2])))
                .build()) {
      for (MockNode node : cluster.nodes) {
        node.recording = false;
        node.replyDelayMs = Long.parseLong(arguments[3]);
      }
      runPhase(client, writesPerSecond);
      CompletableFuture.runAsync(
          () -> injectFault(cluster.nodes.get(0), arguments[4]),
          CompletableFuture.delayedExecutor(PHASE_NANOS / 3, TimeUnit.NANOSECONDS));
      System.out.println(runPhase(client, writesPerSecond));
    }
  }

  private static void injectFault(MockNode node, String fault) {
    switch (fault) {
      case "freeze" -> node.setFrozen(true);
      case "kill" -> node.kill();
      case "slow" -> node.replyDelayMs = 500;
      default -> {}
    }
  }

  private static String runPhase(WeirClient client, int writesPerSecond) {
    byte[] value = new byte[1024];
    ThreadLocalRandom.current().nextBytes(value);
    // Bucket i counts latencies from i to i + 1 times 0.1 ms.
    AtomicLongArray buckets = new AtomicLongArray(30_000);
    LongAdder failures = new LongAdder();
    int windowSize = writesPerSecond == 0 ? CLOSED_LOOP_WINDOW : Integer.MAX_VALUE;
    Semaphore window = new Semaphore(windowSize);
    ClientStats before = client.getStats();
    long startCpuNanos = getEventLoopCpuNanos();
    long startNanos = System.nanoTime();
    long writeCount = 0;
    for (; System.nanoTime() - startNanos < PHASE_NANOS; writeCount++) {
      window.acquireUninterruptibly();
      long scheduledNanos =
          writesPerSecond == 0
              ? System.nanoTime()
              : startNanos + writeCount * 1_000_000_000 / writesPerSecond;
      while (System.nanoTime() - scheduledNanos < 0) {
        Thread.onSpinWait();
      }
      byte[] key = ("vehicle:" + writeCount % 4_000_000).getBytes(UTF_8);
      client
          .put(key, value, WriteOptions.ofWriter(key, writeCount))
          .whenComplete(
              (outcome, failure) -> {
                buckets.incrementAndGet(
                    (int)
                        Math.min(
                            buckets.length() - 1, (System.nanoTime() - scheduledNanos) / 100_000));
                failures.add(failure == null ? 0 : 1);
                window.release();
              });
    }
    window.acquireUninterruptibly(windowSize);
    ClientStats after = client.getStats();
    StringBuilder report =
        new StringBuilder(
            "writes/s=%.0f failed=%d loopCpuUs/write=%.2f writes/flush=%.1f hedges=%d retries=%d coolDowns=%d"
                .formatted(
                    writeCount * 1e9 / PHASE_NANOS,
                    failures.sum(),
                    (getEventLoopCpuNanos() - startCpuNanos) / 1e3 / (double) writeCount,
                    (double) writeCount / (double) (after.flushCount() - before.flushCount()),
                    after.hedgeCount() - before.hedgeCount(),
                    after.retryCount() - before.retryCount(),
                    after.coolDownCount() - before.coolDownCount()));
    int bucket = 0;
    long cumulativeCount = 0;
    for (double percentile : new double[] {50, 99, 99.9, 100}) {
      while ((double) cumulativeCount < percentile / 100 * (double) writeCount) {
        cumulativeCount += buckets.get(bucket++);
      }
      report.append(" p%s=%.1fms".formatted(percentile, bucket / 10.0));
    }
    return report.toString();
  }

  @SuppressWarnings("deprecation") // Thread.threadId does not exist on JDK 17.
  private static long getEventLoopCpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("weir-client"))
        .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()))
        .sum();
  }
}
