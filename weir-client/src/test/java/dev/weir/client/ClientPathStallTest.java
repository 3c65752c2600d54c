package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.WriteOutcome;
import dev.weir.protocol.direct.ReplicaAck;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The writes use the first 6 of 9 nodes. */
class ClientPathStallTest extends ClientTestBase {
  private static final int USED_RANGE_COUNT = 4;

  private final List<MockNode> usedNodes = cluster.nodes.subList(0, USED_RANGE_COUNT + 2);

  ClientPathStallTest() {
    super(9);
  }

  @BeforeEach
  void connectAndSampleClocks() {
    connectClient(builder -> builder.eventLoopThreadCount(1));
    for (int index = 0; index < usedNodes.size(); index++) {
      usedNodes.get(index).directReply =
          ":" + ReplicaAck.createVote(1, 1, 1 << (index % 3)) + "\r\n";
    }
    waitUntil(
        () -> {
          long directCount = client.getStats().directCount();
          assertAcknowledged(putToUsedRanges());
          return client.getStats().directCount() == directCount + USED_RANGE_COUNT;
        });
  }

  private List<CompletableFuture<WriteOutcome>> putToUsedRanges() {
    return IntStream.range(0, USED_RANGE_COUNT)
        .mapToObj(index -> client.put(cluster.createKey(index, "k"), VALUE, WRITER))
        .toList();
  }

  @Test
  void resendsNothingAndCoolsNoNodeDuringAStall() {
    usedNodes.forEach(node -> node.setFrozen(true));
    ClientStats before = client.getStats();
    var writes = putToUsedRanges();
    waitForTicks(15);
    ClientStats after = client.getStats();
    usedNodes.forEach(node -> node.setFrozen(false));

    assertAcknowledged(writes);
    assertThat(after.coolDownCount()).isEqualTo(before.coolDownCount());
    assertThat(after.hedgeCount()).isEqualTo(before.hedgeCount());
    assertThat(after.retryCount()).isEqualTo(before.retryCount());
  }

  @Test
  void failsOverToUnusedNodesIfTheSilenceLasts() {
    usedNodes.forEach(node -> node.setFrozen(true));

    assertAcknowledged(putToUsedRanges());
  }
}
