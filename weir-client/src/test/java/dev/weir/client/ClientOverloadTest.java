package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.protocol.WritePriority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClientOverloadTest extends ClientTestBase {
  private static final byte[] LARGE_VALUE = new byte[16 << 10];

  private List<CompletableFuture<WriteOutcome>> putLargeValues(int writeCount) {
    return IntStream.range(0, writeCount)
        .mapToObj(index -> client.put(cluster.createKey(0, index), LARGE_VALUE, WriteOptions.NONE))
        .toList();
  }

  @Test
  void refusesWhatTheNodesHaveNotReadWithoutSendingIt() {
    connectClient(builder -> builder.timeout(Duration.ofMillis(1900)));
    cluster.nodes.forEach(node -> node.setFrozen(true));
    long unknownCount =
        putLargeValues(1000).stream()
            .map(future -> future.handle((outcome, failure) -> failure).join())
            .filter(failure -> !(failure instanceof RefusedException))
            .count();
    long windowCount = SendWindow.MIN_LIMIT_BYTES / LARGE_VALUE.length;
    assertThat(unknownCount).isBetween(1L, cluster.nodes.size() * windowCount);
  }

  @Test
  void keepsSendingPastRequestsThatTheNodeHasReadButNotAnswered() {
    connectClient();
    cluster.nodes.forEach(node -> node.dropFilter = arguments -> arguments[2].length > 1);
    putLargeValues(200);
    assertAcknowledged(putMany(100, WriteOptions.NONE));
    waitUntil(() -> getAllCommands().size() == 300);
  }

  @Test
  void refusesTheExcessOfOneTagUnsentAndServesOtherTags() {
    connectClient(builder -> builder.eventLoopThreadCount(1).timeout(Duration.ofSeconds(4)));
    cluster.nodes.forEach(node -> node.dropFilter = arguments -> Arrays.equals(arguments[1], key));

    var flood =
        Stream.generate(() -> client.put(key, VALUE, WriteOptions.NONE)).limit(1_000).toList();

    assertAcknowledged(putMany(100, WriteOptions.NONE));
    assertThat(assertFailure(flood.get(999), RefusedException.class, ErrorCode.OVERLOADED))
        .hasMessageContaining("hash tag");
    assertThat(getAllCommands()).hasSize(256 + 100);
  }

  @Test
  void holdsBackWritesOfLowPriorityWhileOthersPass() {
    connectClient(builder -> builder.eventLoopThreadCount(1));
    var gate = new CompletableFuture<Void>();
    cluster.nodes.forEach(node -> node.replyGate = gate);

    var backlog = putMany(500, WriteOptions.NONE.withPriority(WritePriority.LOW));
    var live = putMany(100, WriteOptions.NONE);
    waitUntil(() -> getAllCommands().size() >= 16 + 100);
    waitForTicks(3);

    assertThat(getAllCommands()).filteredOn(it -> it.endsWith("PRIORITY LOW")).hasSize(16);
    gate.complete(null);
    assertAcknowledged(live);
    assertAcknowledged(backlog);
  }

  @Test
  void refusesOnTheCallingThreadWhileTheEventLoopLags() {
    connectClient(builder -> builder.timeout(Duration.ofMillis(1900)).eventLoopThreadCount(1));
    List<CompletableFuture<WriteOutcome>> futures = new ArrayList<>();
    cluster.nodes.forEach(MockNode::kill);
    waitUntil(
        () -> {
          for (int index = 0; index < 1000; index++) {
            CompletableFuture<WriteOutcome> future = client.put(key, VALUE, WRITER);
            if (future.isDone() && isLagRefusal(future)) {
              futures.add(future);
              return true;
            }
            Thread caller = Thread.currentThread();
            future.handle(
                (outcome, failure) -> {
                  if (Thread.currentThread() != caller && futures.isEmpty()) {
                    LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(50));
                  }
                  return null;
                });
          }
          return false;
        });
    assertFailure(futures.get(0), RefusedException.class, ErrorCode.OVERLOADED);
    waitUntil(() -> !isLagRefusal(client.put(key, VALUE, WRITER)));
  }

  private static boolean isLagRefusal(CompletableFuture<?> future) {
    return future.handle((result, failure) -> "" + failure).join().contains("event loop");
  }

  @Test
  void limitsTheBatchKeysInFlightAndLetsWritesPass() {
    connectClient(builder -> builder.eventLoopThreadCount(1));
    var gate = new CompletableFuture<Void>();
    cluster.nodes.forEach(node -> node.replyGate = gate);

    var reads = client.multiGet(Collections.nCopies(5 * 8192, key));
    List<CompletableFuture<WriteOutcome>> writes = putMany(1, WriteOptions.NONE);
    waitUntil(() -> getAllCommands().stream().anyMatch(command -> command.startsWith("KV.PUT")));
    waitForTicks(5);

    assertThat(firstNode.commands.stream().filter(command -> command.startsWith("KV.MGET")).count())
        .isLessThanOrEqualTo(8192 / MultiGetBatch.MAX_KEY_COUNT);
    gate.complete(null);
    assertAcknowledged(writes);
    assertThat(reads).allMatch(read -> read.join().siblings().size() == 1);
  }
}
