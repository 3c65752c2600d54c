package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/**
 * A mock cluster, by default of 4 nodes. Timeouts here only bound a hang; no test asserts a
 * latency.
 */
@Timeout(60)
abstract class ClientTestBase {
  static final byte[] VALUE = "v".getBytes(UTF_8);
  static final WriteOptions WRITER = WriteOptions.ofWriter("w", 1);

  final MockCluster cluster;
  final MockNode firstNode;

  /** Its replicas are nodes 0, 1 and 2. */
  final byte[] key;

  WeirClient client;

  ClientTestBase() {
    this(4);
  }

  ClientTestBase(int nodeCount) {
    cluster = new MockCluster(nodeCount, 1);
    firstNode = cluster.nodes.get(0);
    key = cluster.createKey(0, "k");
  }

  @AfterEach
  void closeAll() {
    cluster.close();
    if (client != null) {
      client.close();
    }
  }

  void connectClient(Consumer<WeirClientBuilder> customizer) {
    WeirClientBuilder builder = cluster.createBuilder().timeout(Duration.ofSeconds(50));
    customizer.accept(builder);
    client = builder.build();
    // The client counts silence in ticks. With this, no tick passes while a mock lacks the CPU.
    client.eventLoops.forEach(
        loop ->
            loop.scheduleWithFixedDelay(
                cluster::waitForPass, 0, NodeHealth.TICK_NANOS, TimeUnit.NANOSECONDS));
    waitUntilFirstNodeIsUsed();
  }

  void connectClient() {
    connectClient(builder -> {});
  }

  /**
   * Class loading can cool a node down at startup, for writes and for reads separately. Neither a
   * write with no writer nor a forwarded query leaves a hedge behind.
   */
  void waitUntilFirstNodeIsUsed() {
    waitUntil(
        () -> {
          firstNode.commands.clear();
          long coolDownCount = client.getStats().coolDownCount();
          client.put(key, VALUE, WriteOptions.NONE).join();
          client.forwardQuery(List.of("KV.REPLICAS".getBytes(UTF_8), key)).join();
          return firstNode.commands.size() >= 2
              && client.getStats().coolDownCount() == coolDownCount;
        });
    cluster.nodes.forEach(node -> node.commands.clear());
  }

  /** Returns once each event loop of the client has run its timer {@code tickCount} times. */
  void waitForTicks(int tickCount) {
    for (int index = 0; index < tickCount; index++) {
      client.eventLoops.forEach(
          loop ->
              loop.schedule(() -> {}, NodeHealth.TICK_NANOS, TimeUnit.NANOSECONDS)
                  .syncUninterruptibly());
    }
  }

  List<String> getAllCommands() {
    return cluster.nodes.stream().flatMap(node -> node.commands.stream()).toList();
  }

  List<CompletableFuture<WriteOutcome>> putMany(int writeCount, WriteOptions options) {
    return IntStream.range(0, writeCount)
        .mapToObj(index -> client.put(cluster.createKey(0, index), VALUE, options))
        .toList();
  }

  static void assertAcknowledged(List<CompletableFuture<WriteOutcome>> futures) {
    assertThat(futures).extracting(CompletableFuture::join).containsOnly(WriteOutcome.OK);
  }

  static WeirException assertFailure(
      CompletableFuture<?> future,
      Class<? extends WeirException> expectedType,
      ErrorCode expectedCode) {
    Throwable failure = future.handle((result, thrown) -> thrown).join();
    assertThat(failure)
        .isInstanceOf(expectedType)
        .hasFieldOrPropertyWithValue("code", expectedCode);
    return expectedType.cast(failure);
  }

  static void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos)
          .as("nanoseconds past the deadline")
          .isNegative();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
    }
  }
}
