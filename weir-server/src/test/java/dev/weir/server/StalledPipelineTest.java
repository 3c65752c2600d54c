package dev.weir.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Two of the three nodes are frozen, so every write waits for its whole deadline. */
class StalledPipelineTest extends SharedCluster {
  private final CountDownLatch resume = new CountDownLatch(1);

  @Override
  String[] getSettings() {
    return new String[] {"peer.timeout_ms=60000", "request.timeout_ms=1900"};
  }

  @BeforeAll
  void freezePeers() {
    for (int index : List.of(1, 2)) {
      cluster
          .getServer(index)
          .queryNode(
              node -> {
                node.getContext().loop().execute(this::waitUntilResumed);
                return true;
              });
    }
  }

  private void waitUntilResumed() {
    try {
      resume.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @AfterAll
  void resumePeers() {
    resume.countDown();
  }

  /** Each further 16,384 commands once waited for one more deadline. */
  @Test
  void refusesTheExcessOfALongPipelineInOrder() throws IOException {
    int writeCount = 60_000;
    for (int index = 0; index < writeCount; index++) {
      client.appendCommand("KV.PUT", "key" + index, "v");
    }
    List<String> replies = client.appendCommand("PING").readRawToEnd().lines().toList();

    assertThat(replies).hasSize(writeCount + 1).endsWith("+PONG");
    assertThat(replies.subList(0, writeCount))
        .allMatch(reply -> reply.startsWith("-UNAVAILABLE") || reply.startsWith("-OVERLOADED"))
        .contains("-OVERLOADED too many requests in flight on this connection");
  }
}
