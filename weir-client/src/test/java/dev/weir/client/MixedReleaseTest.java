package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** Only the first node can have a release that knows {@code WITHEXPIRY}. */
class MixedReleaseTest extends ClientTestBase {
  private static final int PAGE_COUNT = 40;

  @Test
  void readsEveryPageWithExpiryTimesFromTheUpgradedNode() {
    connectToMixedCluster();

    for (int index = 0; index < PAGE_COUNT; index++) {
      assertThat(client.getChanges(ChangeQuery.NOW).join().cursor()).isEqualTo("c");
    }

    assertThat(getAllCommands()).allMatch(command -> command.endsWith("WITHEXPIRY"));
  }

  @Test
  void readsNoPageWithoutExpiryTimesWhileTheUpgradedNodeIsDown() {
    connectToMixedCluster();
    firstNode.kill();

    assertThatThrownBy(client.getChanges(ChangeQuery.NOW)::join)
        .hasMessageContaining("UNAVAILABLE");
    assertThat(getAllCommands()).allMatch(command -> command.endsWith("WITHEXPIRY"));
  }

  @Test
  void dropsTheOptionIfNoNodeIsUpgraded() {
    connectClient();
    cluster.nodes.forEach(node -> node.fixedReply = "-ERR unknown option 'WITHEXPIRY'\r\n");

    assertThatThrownBy(client.getChanges(ChangeQuery.NOW)::join)
        .hasMessageContaining("ERR unknown");
    assertThat(getAllCommands()).contains("KV.CHANGES NOW");
  }

  private void connectToMixedCluster() {
    firstNode.heartbeatReply = ":600000\r\n";
    connectClient(builder -> builder.eventLoopThreadCount(1));
    cluster.nodes.forEach(node -> node.fixedReply = "-ERR unknown option 'WITHEXPIRY'\r\n");
    firstNode.fixedReply = "*2\r\n$1\r\nc\r\n*0\r\n";
  }
}
