package dev.weir.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class IntactRestartTest {
  @Test
  void restartedNodeCountsWhileAnotherOfThreeIsDown(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory, Map.of())) {
      cluster.formRing();
      waitUntilCatchUpIsSaved(cluster.getServer(1));
      try (RespTestClient client = cluster.connect(0)) {
        assertThat(client.callForText("KV.PUT", "key", "value")).matches(".?(OK|HINTED)");
        cluster.stopNode(2);
        cluster.restartNode(1);

        TestSupport.waitUntil("n1 counts again", () -> countPartitionsBehind(cluster) == 0);
        TestSupport.waitUntil(
            "a quorum read succeeds", () -> "value".equals(client.callForText("GET", "key")));
      }
    }
  }

  /** A node saves its caught-up partitions in the background. */
  private static void waitUntilCatchUpIsSaved(WeirServer server) throws Exception {
    String name = "repair-caught-up-2";
    var blobs = server.queryNode(node -> node.getContext().blobs());
    TestSupport.waitUntil(
        "the blob lists all partitions",
        () -> {
          byte[] blob = server.queryNode(node -> blobs.get(name));
          return blob != null
              && IntStream.range(0, TestCluster.PARTITION_COUNT)
                  .allMatch(index -> new String(blob, ISO_8859_1).contains("\"" + index + "\":"));
        });
    server.queryNode(node -> blobs.put(name, requireNonNull(blobs.get(name)))).get(1, MINUTES);
  }

  private static int countPartitionsBehind(TestCluster cluster) {
    return cluster
        .getServer(1)
        .queryNode(node -> node.getRepair().getCatchUp().countPartitionsNotCaughtUp());
  }
}
