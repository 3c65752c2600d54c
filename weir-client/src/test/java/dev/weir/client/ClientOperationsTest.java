package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Limits;
import dev.weir.protocol.ReadSource;
import dev.weir.protocol.WriteOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClientOperationsTest extends ClientTestBase {
  private final String keyText = new String(key, UTF_8);

  @Test
  void encodesWriteOptions() {
    connectClient();
    client
        .put(
            key,
            VALUE,
            WriteOptions.ofWriter("w", Long.MAX_VALUE)
                .withContext("c")
                .withTtl(Duration.ofMillis(1001)))
        .join();
    client.delete(key, WriteOptions.ofContext("c")).join();
    assertThat(getAllCommands())
        .containsOnly(
            "KV.PUT " + keyText + " v WRITER w SEQ 9223372036854775807 CONTEXT c TTL 2",
            "KV.DEL " + keyText + " CONTEXT c");
  }

  @Test
  void staleBatchesAskForStaleReadsAtAnySize() {
    connectClient();
    for (int keyCount : new int[] {2, 300}) {
      List<byte[]> keys = Collections.nCopies(keyCount, key);
      assertThat(client.multiGetStale(keys))
          .extracting(read -> read.join().source())
          .containsOnly(ReadSource.STALE);
      assertThat(client.multiGet(keys))
          .extracting(read -> read.join().source())
          .containsOnly(ReadSource.QUORUM);
    }
  }

  @Test
  void parsesReplies() {
    connectClient();
    Sibling echoed = new Sibling(key, null, Sibling.NO_SEQUENCE, 5);
    assertThat(client.get(key).join())
        .isEqualTo(new ReadResult("ctx", List.of(echoed), ReadSource.QUORUM));
    assertThat(client.getStale(key).join().source()).isEqualTo(ReadSource.STALE);
    assertThat(client.getInfo(firstNode.address).join()).isEqualTo("INFO");
    setReplyEverywhere(
        "*3\r\n$1\r\nc\r\n*1\r\n*4\r\n$1\r\nv\r\n$1\r\nw\r\n$19\r\n9223372036854775807\r\n:7\r\n+QUORUM\r\n");
    assertThat(client.get(key).join().siblings())
        .containsExactly(new Sibling(VALUE, "w".getBytes(UTF_8), Long.MAX_VALUE, 7));
    setReplyEverywhere("+HINTED\r\n");
    assertThat(client.put(key, VALUE, WRITER).join()).isEqualTo(WriteOutcome.HINTED);
    setReplyEverywhere("*2\r\n$2\r\nn0\r\n$2\r\nn1\r\n");
    assertThat(client.getReplicas(key).join()).containsExactly("n0", "n1");
  }

  private void setReplyEverywhere(String reply) {
    cluster.nodes.forEach(node -> node.fixedReply = reply);
  }

  @Test
  void classifiesErrors() {
    connectClient();
    setReplyEverywhere("-SUPERSEDED sequence 1 is below 2\r\n");
    assertThat(
            assertFailure(
                client.put(key, VALUE, WRITER), ConflictException.class, ErrorCode.SUPERSEDED))
        .hasMessage("SUPERSEDED sequence 1 is below 2");
    setReplyEverywhere("-OVERLOADED shed\r\n");
    assertFailure(client.put(key, VALUE, WRITER), RefusedException.class, ErrorCode.OVERLOADED);
    setReplyEverywhere("-BADCONTEXT damaged\r\n");
    assertFailure(client.put(key, VALUE, WRITER), RefusedException.class, ErrorCode.BADCONTEXT);
    setReplyEverywhere("-UNAVAILABLE no quorum\r\n");
    assertFailure(
        client.put(key, VALUE, WRITER), OutcomeUnknownException.class, ErrorCode.UNAVAILABLE);
    setReplyEverywhere(":1\r\n");
    assertFailure(client.put(key, VALUE, WRITER), OutcomeUnknownException.class, ErrorCode.ERR);
    setReplyEverywhere("garbage\r\n");
    assertFailure(
        client.put(key, VALUE, WRITER), OutcomeUnknownException.class, ErrorCode.UNAVAILABLE);
  }

  @Test
  void splitsMultiGetAndKeepsKeyOrder() {
    connectClient();
    List<byte[]> keys =
        new ArrayList<>(
            IntStream.range(0, 2000).mapToObj(index -> ("k" + index).getBytes(UTF_8)).toList());
    keys.add(cluster.createKey(0, "unavailable"));
    keys.add(new byte[Limits.MAX_KEY_BYTES + 1]);
    List<CompletableFuture<ReadResult>> futures = client.multiGet(keys);
    for (int index = 0; index < 2000; index++) {
      assertThat(futures.get(index).join().siblings().get(0).value()).isEqualTo(keys.get(index));
    }
    assertFailure(futures.get(2000), OutcomeUnknownException.class, ErrorCode.UNAVAILABLE);
    assertFailure(futures.get(2001), RefusedException.class, ErrorCode.TOOLARGE);
    String retry = "KV.MGET " + new String(keys.get(2000), UTF_8);
    assertThat(Set.copyOf(getAllCommands()))
        .contains(retry)
        .filteredOn(command -> !command.equals(retry))
        .hasSize(8)
        .allSatisfy(
            command ->
                assertThat(
                        Stream.of(command.split(" "))
                            .skip(1)
                            .map(word -> client.getReplicaAddresses(word.getBytes(UTF_8)))
                            .distinct())
                    .hasSize(1));
  }

  @Test
  void readsLocalCopyFromTheNamedNodeOnly() {
    connectClient();
    MockNode node = cluster.nodes.get(3);
    node.replyGate = new CompletableFuture<>();
    CompletableFuture<ReadResult> read = client.getLocal(node.address, key);
    waitForTicks(20);
    node.replyGate.complete(null);
    assertThat(read.join().source()).isEqualTo(ReadSource.LOCAL);
    node.kill();
    assertFailure(client.getLocal(node.address, key), WeirException.class, ErrorCode.UNAVAILABLE);
    assertThat(getAllCommands()).containsExactly("KV.LOCAL " + keyText);
  }

  @Test
  void refusesInvalidInputWithoutSending() {
    connectClient();
    assertFailure(
        client.put(new byte[1025], VALUE, WRITER), RefusedException.class, ErrorCode.TOOLARGE);
    assertFailure(
        client.put(key, new byte[Limits.MAX_VALUE_BYTES + 1], WRITER),
        RefusedException.class,
        ErrorCode.TOOLARGE);
    assertFailure(
        client.put(key, VALUE, WriteOptions.ofWriter(new byte[129], 1)),
        RefusedException.class,
        ErrorCode.TOOLARGE);
    assertThatThrownBy(() -> client.delete(key, WriteOptions.NONE))
        .hasMessageContaining("writer or a context");
    assertThatThrownBy(() -> WRITER.withTtl(Duration.ZERO)).hasMessageContaining("ttl");
    assertThatThrownBy(() -> WeirClient.builder().seeds("host:port"))
        .hasMessageContaining("'host:port'");
    assertThat(getAllCommands()).isEmpty();
    assertThat(client.put(new byte[1024], new byte[Limits.MAX_VALUE_BYTES], WRITER).join())
        .isEqualTo(WriteOutcome.OK);
  }

  @Test
  void discoversTheClusterFromOneSeed() {
    connectClient(builder -> builder.seeds(" 127.0.0.1:" + cluster.nodes.get(3).address.getPort()));
    assertThat(client.getNodeAddresses())
        .isEqualTo(cluster.nodes.stream().map(node -> node.address).toList());
  }

  @Test
  void authenticates() {
    cluster.password = "secret";
    assertThatThrownBy(() -> cluster.createBuilder().password("wrong").build())
        .isInstanceOf(RefusedException.class)
        .hasMessageStartingWith("NOAUTH");
    assertThatThrownBy(() -> cluster.createBuilder().build()).hasMessageStartingWith("NOAUTH");
    connectClient(builder -> builder.password("secret"));
    assertAcknowledged(putMany(1, WRITER));
  }

  @Test
  void completesPendingWritesBeforeClosing() {
    connectClient();
    firstNode.replyGate = new CompletableFuture<>();
    List<CompletableFuture<WriteOutcome>> futures = putMany(10, WriteOptions.NONE);
    CompletableFuture<Void> closing = CompletableFuture.runAsync(client::close);
    waitUntil(
        () -> client.getInfo(firstNode.address).handle((info, failure) -> failure != null).join());
    assertThat(closing).isNotDone();
    firstNode.replyGate.complete(null);
    closing.join();
    assertThat(futures).allMatch(CompletableFuture::isDone);
    assertAcknowledged(futures);
    assertFailure(client.put(key, VALUE, WRITER), RefusedException.class, ErrorCode.ERR);
  }

  @Test
  void delaysOnlyWritesBehindAnUnansweredRequest() {
    // With a delay above the test's timeout, a delayed write leaves only with a later PING, or
    // once after the replies.
    connectClient(
        builder -> builder.timeout(Duration.ofMinutes(10)).maxBatchDelay(Duration.ofMinutes(5)));
    for (int index = 0; index < 20; index++) {
      assertAcknowledged(putMany(1, WriteOptions.NONE));
    }
    long initialOtherCount = countOtherCommands();
    waitForTicks(2);
    long initialFlushCount = client.getStats().flushCount();
    firstNode.replyGate = new CompletableFuture<>();
    List<CompletableFuture<WriteOutcome>> futures = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      futures.add(client.put(key, VALUE, WriteOptions.NONE));
      client.eventLoops.forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());
    }
    long unansweredFlushCount = client.getStats().flushCount() - initialFlushCount;
    firstNode.replyGate.complete(null);
    assertAcknowledged(futures);
    long flushCount = client.getStats().flushCount() - initialFlushCount;
    waitForTicks(2);
    long otherCount = countOtherCommands() - initialOtherCount;
    assertThat(unansweredFlushCount).isLessThanOrEqualTo(1 + otherCount);
    assertThat(flushCount).isLessThanOrEqualTo(2 + otherCount);
  }

  private long countOtherCommands() {
    return cluster.nodes.stream().mapToLong(node -> node.otherCommandCount.get()).sum();
  }

  /** A proxy derives its health from {@code INFO}. */
  @Test
  void getsNoInfoFromANodeThatRefusesTheWriteConnection() {
    connectClient(builder -> builder.eventLoopThreadCount(1));
    firstNode.closeListener();
    firstNode.connectionsByCommand.get("KV.PUT").forEach(it -> it.close().syncUninterruptibly());

    assertThat(client.getLocal(firstNode.address, key).join().siblings()).hasSize(1);
    assertThat(client.getInfo(firstNode.address).handle((info, failure) -> failure).join())
        .isInstanceOf(WeirException.class);
  }
}
