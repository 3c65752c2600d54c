package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.direct.ReplicaAck;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The client's timeout is 50 s here, so it closes no silent connection during a test. */
class ClientMemoryTest extends ClientTestBase {
  private static final int BUDGET_BYTES = 1 << 20;

  private final ResultBudget budget = new ResultBudget(BUDGET_BYTES);

  @BeforeEach
  void connectWithSmallBudget() {
    connectClient(builder -> builder.eventLoopThreadCount(1).resultBudget(budget));
  }

  @Test
  void unansweredAttemptKeepsNoResult() {
    firstNode.dropFilter = arguments -> true;

    waitUntilCollected(new WeakReference<>(client.get(key).join()));
  }

  @Test
  void unansweredBatchKeepsNoResult() {
    firstNode.dropFilter = arguments -> true;
    List<byte[]> keys = IntStream.range(0, 100).mapToObj(it -> cluster.createKey(0, it)).toList();

    waitUntilCollected(new WeakReference<>(client.multiGet(keys).get(0).join()));
  }

  @Test
  void unansweredDirectCopyKeepsNoResult() {
    enableDirectReads();
    cluster.nodes.get(2).dropFilter = arguments -> true;

    waitUntilCollected(new WeakReference<>(client.get(key).join()));
  }

  @Test
  void unansweredAttemptKeepsNoArgumentOfAWrite() {
    firstNode.dropFilter = arguments -> true;
    var options = new WeakReference<WriteOptions>(null);
    for (int sequence = 0; firstNode.commands.isEmpty(); sequence++) {
      options = writeValue(sequence);
    }

    waitUntilCollected(options);
  }

  private WeakReference<WriteOptions> writeValue(int sequence) {
    WriteOptions options = WriteOptions.ofWriter("w", sequence);
    client.put(key, VALUE, options).join();
    return new WeakReference<>(options);
  }

  @Test
  void refusesOnlyTheResultsThatDoNotFit() {
    enableDirectReads();
    assertThat(budget.tryReserve(0, BUDGET_BYTES)).isTrue();

    setValueBytes(2 * ResultBudget.MAX_SMALL_BYTES);
    assertFailure(client.get(key), RefusedException.class, ErrorCode.OVERLOADED);

    setValueBytes(ResultBudget.MAX_SMALL_BYTES / 2);
    assertThat(client.get(key).join().siblings()).hasSize(1);
    waitUntil(() -> budget.getUsedBytes() == BUDGET_BYTES);
  }

  @Test
  void readsOneResultThatExceedsTheBudget() {
    setValueBytes(2 * BUDGET_BYTES);

    assertThat(client.get(key).join().siblings().get(0).value()).hasSize(2 * BUDGET_BYTES);
    waitUntil(() -> budget.getUsedBytes() == 0);
  }

  @Test
  void resultsThatWaitForAVoteLeaveRoomForCoordinatedOnes() {
    enableDirectReads();
    cluster.nodes.forEach(
        node -> node.dropFilter = arguments -> arguments.length == 3 && arguments[2][0] == 'S');
    setValueBytes(BUDGET_BYTES / 10);

    var reads = IntStream.range(0, 40).mapToObj(unused -> client.get(key)).toList();

    assertThat(reads).extracting(CompletableFuture::join).hasSize(40);
    waitUntil(() -> budget.getUsedBytes() == 0);
  }

  private void setValueBytes(int valueBytes) {
    cluster.nodes.forEach(node -> node.fixedValue = new byte[valueBytes]);
  }

  private void enableDirectReads() {
    for (int index = 0; index < DirectRouter.REPLICA_COUNT; index++) {
      cluster.nodes.get(index).directReply = ":" + ReplicaAck.createVote(1, 1, 1 << index) + "\r\n";
    }
    waitUntil(
        () -> {
          client.get(key).join();
          return cluster.nodes.subList(0, DirectRouter.REPLICA_COUNT).stream()
              .allMatch(node -> node.commands.stream().anyMatch(it -> it.startsWith("DIRECT")));
        });
  }

  private static void waitUntilCollected(WeakReference<?> reference) {
    waitUntil(
        () -> {
          System.gc();
          return reference.get() == null;
        });
  }
}
