package dev.weir.client;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class IsolatedNodeRetryTest extends ClientTestBase {
  private static final String NO_QUORUM_REPLY = "-UNAVAILABLE no quorum\r\n";
  private static final String UNSUITABLE_NOTICE = "*2\r\n:-1\r\n:1\r\n";

  @Test
  void retriesTheWritesOfAnUnsuitableNodeAfterTheBudgetIsSpent() {
    connectClient(builder -> builder.eventLoopThreadCount(1));
    cluster.nodes.forEach(node -> node.fixedReply = NO_QUORUM_REPLY);
    for (int count = 0; count < 3 * ResendBudget.MAX_BURST_ATTEMPT_COUNT; count += 100) {
      for (CompletableFuture<WriteOutcome> future : putMany(100, WRITER)) {
        assertFailure(future, OutcomeUnknownException.class, ErrorCode.UNAVAILABLE);
      }
    }
    cluster.nodes.forEach(node -> node.fixedReply = null);
    waitUntilFirstNodeIsUsed();

    // The notice follows the read's reply, so it arrives while the writes are in flight.
    var replyGate = new CompletableFuture<Void>();
    firstNode.replyGate = replyGate;
    firstNode.fixedReply = NO_QUORUM_REPLY + UNSUITABLE_NOTICE;
    CompletableFuture<?> read = client.getLocal(firstNode.address, key);
    waitUntil(() -> !firstNode.commands.isEmpty());
    List<CompletableFuture<WriteOutcome>> writes = putMany(50, WRITER);
    waitForTicks(2);
    replyGate.complete(null);

    assertFailure(read, WeirException.class, ErrorCode.UNAVAILABLE);
    assertAcknowledged(writes);
  }
}
