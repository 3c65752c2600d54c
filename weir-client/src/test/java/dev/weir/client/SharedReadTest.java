package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.WriteOutcome;
import dev.weir.protocol.direct.ReplicaAck;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client whose writes wait for their flushes, because it has many nodes. */
class SharedReadTest extends ClientTestBase {
  private static final int NODE_COUNT = 48;

  private final List<byte[]> keys =
      IntStream.range(0, NODE_COUNT).mapToObj(index -> cluster.createKey(index, "w")).toList();

  SharedReadTest() {
    super(NODE_COUNT);
  }

  @BeforeEach
  void connectAndSampleClocks() {
    for (int index = 0; index < NODE_COUNT; index++) {
      long vote = ReplicaAck.createVote(1, 1, 1 << (index % DirectRouter.REPLICA_COUNT));
      cluster.nodes.get(index).directReply = ":" + vote + "\r\n";
    }
    connectClient(builder -> builder.eventLoopThreadCount(1));
    waitUntil(
        () -> {
          assertAcknowledged(writeToAllNodes());
          return cluster.nodes.stream().allMatch(node -> node.frameCount.get() > 0);
        });
  }

  private List<CompletableFuture<WriteOutcome>> writeToAllNodes() {
    return keys.stream().map(each -> client.put(each, VALUE, WRITER)).toList();
  }

  /** Starts the reads in the pass of writes to all nodes. */
  private List<CompletableFuture<ReadResult>> readBesideWrites(int readCount) {
    return CompletableFuture.supplyAsync(
            () -> {
              writeToAllNodes();
              return client.multiGet(Collections.nCopies(readCount, key));
            },
            client.eventLoops)
        .join();
  }

  private List<String> listReadRoles() {
    return getAllCommands().stream()
        .filter(command -> command.startsWith("DIRECT.READ"))
        .map(command -> command.substring(command.lastIndexOf(' ') + 1))
        .toList();
  }

  @Test
  void readUsesTheConnectionsOfTheWrites() {
    assertThat(readBesideWrites(1).get(0).join().siblings().get(0).value()).isEqualTo(key);

    waitUntil(() -> listReadRoles().size() == 3);
    assertThat(listReadRoles()).containsExactlyInAnyOrder("BOUNDED", "FETCH", "SECONDARY");
    assertThat(firstNode.connectionsByCommand.get("DIRECT.READ"))
        .isEqualTo(firstNode.connectionsByCommand.get("DIRECT.WRITE"));
  }

  @Test
  void readWithoutWritesKeepsItsOwnConnections() {
    waitForTicks(4);

    client.get(key).join();

    assertThat(listReadRoles()).contains("PRIMARY").doesNotContain("BOUNDED");
  }

  @Test
  void anyTwoReplicasCompleteAReadInOneRoundTrip() {
    firstNode.dropFilter = arguments -> true;

    assertThat(readBesideWrites(1).get(0).join().siblings()).hasSize(1);

    assertThat(listReadRoles()).filteredOn("FETCH"::equals).hasSizeLessThanOrEqualTo(1);
  }

  @Test
  void largeValueArrivesDirectlyOnAConnectionForReads() {
    var value = new byte[MockNode.MAX_SMALL_VALUE_BYTES + 1];
    cluster.nodes.forEach(node -> node.fixedValue = value);

    assertThat(readBesideWrites(1).get(0).join().siblings().get(0).value()).isEqualTo(value);

    assertThat(listReadRoles()).contains("BOUNDED", "PRIMARY");
  }

  @Test
  void floodOfReadsLeavesTheConnectionsOfTheWrites() {
    assertThat(readBesideWrites(64)).allMatch(read -> read.join().siblings().size() == 1);

    assertThat(listReadRoles()).filteredOn("BOUNDED"::equals).hasSizeBetween(1, 8);
  }
}
