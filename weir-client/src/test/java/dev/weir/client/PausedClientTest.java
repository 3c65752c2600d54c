package dev.weir.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Heartbeats;
import dev.weir.protocol.WriteOutcome;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A write must not leave the client after its timeout, and a node must be able to see a pause. */
class PausedClientTest extends ClientTestBase {
  private static final long TIMEOUT_MS = 2_500;
  private static final long HEARTBEAT_TIMEOUT_MS = 600_000;

  PausedClientTest() {
    super(3);
  }

  @Test
  void sendsHeartbeatsOnAnIdleConnection() {
    firstNode.heartbeatReply = ":500\r\n";
    connectClient();

    for (int index = 0; index < 3; index++) {
      firstNode.connectionsByCommand.remove("PING");
      waitUntil(
          () ->
              firstNode
                  .connectionsByCommand
                  .getOrDefault("PING", Set.of())
                  .containsAll(firstNode.connectionsByCommand.get("KV.PUT")));
    }
  }

  @Test
  void sendsNoWriteWhoseStartTimeIsOlderThanTheTimeout() {
    connectClient();
    long startNanos = System.nanoTime() - Duration.ofMinutes(1).toNanos();

    assertFailure(
        client.put(key, VALUE, WRITER.withStartNanos(startNanos).withEpoch(1)),
        RefusedException.class,
        ErrorCode.UNAVAILABLE);
    assertThat(getAllCommands()).isEmpty();
  }

  @Test
  void resendsNoWriteOnANewConnectionAfterASuspension() {
    connectClient(builder -> builder.eventLoopThreadCount(1));
    cluster.nodes.forEach(node -> node.dropFilter = arguments -> true);
    cluster.nodes.subList(1, 3).forEach(MockNode::kill);
    CompletableFuture<WriteOutcome> write = client.put(key, VALUE, WRITER);
    waitUntil(() -> !firstNode.commands.isEmpty());
    ClientSuspensionDetector detector = client.writeDispatchers[0].suspensionDetector;
    client
        .eventLoops
        .submit(() -> detector.recordClocks(System.currentTimeMillis() + 60_000, System.nanoTime()))
        .syncUninterruptibly();

    MockNode secondNode = cluster.nodes.get(1);
    secondNode.dropFilter = arguments -> false;
    secondNode.restart();
    long otherCommandCount = secondNode.otherCommandCount.get();
    waitUntil(() -> secondNode.otherCommandCount.get() > otherCommandCount);
    waitForTicks(100);
    firstNode.kill();

    assertFailure(write, OutcomeUnknownException.class, ErrorCode.UNAVAILABLE);
    assertThat(secondNode.commands).isEmpty();
  }

  @Test
  void runsNewRequestsAfterAPauseThatClosedItsConnections() {
    connectClientWithHeartbeats();

    List<CompletableFuture<?>> requests =
        resumeClient(
            HEARTBEAT_TIMEOUT_MS,
            HEARTBEAT_TIMEOUT_MS,
            () ->
                List.of(
                    client.put(key, VALUE, WriteOptions.NONE),
                    client.put(key, VALUE, WRITER),
                    client.get(key),
                    client.getLocal(firstNode.address, key)));

    requests.forEach(CompletableFuture::join);
  }

  @Test
  void runsNewWriteThatStartsBetweenTheClosesAndTheReconnects() {
    connectClientWithHeartbeats();

    CompletableFuture<WriteOutcome> write =
        resumeClient(
            HEARTBEAT_TIMEOUT_MS,
            HEARTBEAT_TIMEOUT_MS,
            () -> {
              // Its task precedes those in which the nodes handle the closes.
              CompletableFuture<WriteOutcome> result = client.put(key, VALUE, WriteOptions.NONE);
              for (ServerNode node : client.writeDispatchers[0].router.getNodes()) {
                node.getConnection().close("connection closed by the peer");
              }
              return result;
            });

    assertAcknowledged(List.of(write));
  }

  @Test
  @ExpectedToFail("CL-73: a client whose clocks have all stopped cannot tell new writes from old")
  void runsNewWriteAfterAPauseThatStoppedAllClocks() {
    connectClientWithHeartbeats();

    resumeClient(0, 0, () -> client.put(key, VALUE, WRITER)).join();
  }

  /** The write starts after the resume, and before the event loop has read the wall clock. */
  @Test
  @ExpectedToFail("CL-73: a write that precedes the detection of a suspension counts as an old one")
  void runsNewWriteThatStartsBeforeASuspensionIsDetected() {
    connectClientWithHeartbeats();

    resumeClient(HEARTBEAT_TIMEOUT_MS, 0, () -> client.put(key, VALUE, WRITER)).join();
  }

  @Test
  void reconnectsAfterASuspensionWithoutResendingAWrite() {
    connectClientWithHeartbeats();
    cluster.nodes.forEach(node -> node.dropFilter = arguments -> true);
    CompletableFuture<WriteOutcome> write = client.put(key, VALUE, WRITER);
    waitUntil(() -> !getAllCommands().isEmpty());

    resumeClient(
        HEARTBEAT_TIMEOUT_MS,
        0,
        () -> {
          cluster.nodes.forEach(node -> node.commands.clear());
          cluster.nodes.forEach(node -> node.dropFilter = arguments -> false);
          return true;
        });

    assertFailure(write, OutcomeUnknownException.class, ErrorCode.UNAVAILABLE);
    assertThat(getAllCommands()).isEmpty();
    assertThat(client.put(key, VALUE, WRITER).join()).isEqualTo(WriteOutcome.OK);
  }

  @Test
  void keepsItsConnectionsAndWritesAcrossAStepOfTheWallClock() {
    connectClientWithHeartbeats();
    var replyGate = new CompletableFuture<Void>();
    cluster.nodes.forEach(node -> node.replyGate = replyGate);
    CompletableFuture<WriteOutcome> write = client.put(key, VALUE, WriteOptions.NONE);
    waitUntil(() -> !getAllCommands().isEmpty());

    client.eventLoops.submit(() -> recordPause(HEARTBEAT_TIMEOUT_MS, 0)).syncUninterruptibly();
    waitForTicks(2);
    replyGate.complete(null);

    assertAcknowledged(List.of(write, client.put(key, VALUE, WriteOptions.NONE)));
  }

  @Test
  void sendsNoWriteThatIsOlderThanTheHeartbeatTimeout() {
    cluster.nodes.forEach(node -> node.heartbeatReply = ":30000\r\n");
    connectClient();
    long startNanos = System.nanoTime() - Duration.ofSeconds(30).toNanos();

    assertFailure(
        client.put(key, VALUE, WRITER.withStartNanos(startNanos)),
        RefusedException.class,
        ErrorCode.UNAVAILABLE);
    assertThat(getAllCommands()).isEmpty();
  }

  private void connectClientWithHeartbeats() {
    cluster.nodes.forEach(node -> node.heartbeatReply = ":" + HEARTBEAT_TIMEOUT_MS + "\r\n");
    connectClient(builder -> builder.eventLoopThreadCount(1));
  }

  /** Runs {@code action} after the nodes have closed all connections, before the client sees it. */
  private <T> T resumeClient(long wallPauseMs, long monotonicPauseMs, Supplier<T> action) {
    return CompletableFuture.supplyAsync(
            () -> {
              cluster.nodes.forEach(MockNode::closeConnections);
              recordPause(wallPauseMs, monotonicPauseMs);
              return action.get();
            },
            client.eventLoops)
        .join();
  }

  /** Moves the client's latest clock readings into the past. Event loop only. */
  private void recordPause(long wallPauseMs, long monotonicPauseMs) {
    for (OperationDispatcher dispatcher :
        List.of(client.writeDispatchers[0], client.readDispatchers[0])) {
      dispatcher.suspensionDetector.recordClocks(
          System.currentTimeMillis() - wallPauseMs,
          System.nanoTime() - MILLISECONDS.toNanos(monotonicPauseMs));
    }
  }

  /** The pause follows the task that encodes the write, and precedes the flush. */
  @Test
  void sendsNoEncodedWriteOfAProxyAfterAPause() {
    connectClient(builder -> builder.eventLoopThreadCount(1).timeout(Duration.ofMinutes(1)));
    Runnable pause =
        () ->
            new CompletableFuture<Void>()
                .completeOnTimeout(null, Heartbeats.MAX_PROXY_PAUSE_MS, MILLISECONDS)
                .join();

    CompletableFuture.supplyAsync(
            () -> {
              var options = WriteOptions.NONE.withReceivedNanos(System.nanoTime());
              CompletableFuture<WriteOutcome> write = client.put(key, VALUE, options);
              client.eventLoops.execute(pause);
              return write.handle((outcome, failure) -> outcome);
            },
            client.eventLoops)
        .join()
        .join();

    assertThat(getAllCommands()).isEmpty();
    assertThat(client.put(key, VALUE, WriteOptions.NONE).join()).isEqualTo(WriteOutcome.OK);
  }

  @Test
  @ExpectedToFail("CL-75: a suspension stops the clock that shows the age of a proxy's write")
  void sendsNoQueuedWriteOfAProxyAfterASuspension() {
    connectClient(builder -> builder.eventLoopThreadCount(1));

    CompletableFuture.supplyAsync(
            () -> {
              var options = WriteOptions.NONE.withReceivedNanos(System.nanoTime());
              CompletableFuture<WriteOutcome> write = client.put(key, VALUE, options);
              recordPause(2 * Heartbeats.MAX_PROXY_PAUSE_MS, 0);
              return write.handle((outcome, failure) -> outcome);
            },
            client.eventLoops)
        .join()
        .join();

    assertThat(getAllCommands()).isEmpty();
  }

  /** The tick follows the pause, and precedes the reply that the node has sent meanwhile. */
  @Test
  void keepsABusyConnectionAcrossAPauseAboveTheStallTimeout() {
    connectClient(builder -> builder.eventLoopThreadCount(1).timeout(Duration.ofSeconds(3)));
    firstNode.replyGate = new CompletableFuture<>();
    CompletableFuture<WriteOutcome> write = client.put(key, VALUE, WriteOptions.NONE);
    waitUntil(() -> !firstNode.commands.isEmpty());

    client.eventLoops.execute(
        () -> new CompletableFuture<Void>().completeOnTimeout(null, 3_100, MILLISECONDS).join());
    assertFailure(write, OutcomeUnknownException.class, ErrorCode.UNAVAILABLE);
    CompletableFuture.runAsync(() -> firstNode.replyGate.complete(null), client.eventLoops).join();

    assertThat(client.put(key, VALUE, WriteOptions.NONE).join()).isEqualTo(WriteOutcome.OK);
    assertThat(firstNode.resetCount).hasValue(0);
  }

  /** After the pause, the event loop reads the handshake's replies before it runs its timer. */
  @Test
  void sendsNoQueuedWriteAfterAPause() {
    connectClient(
        builder -> builder.eventLoopThreadCount(1).timeout(Duration.ofMillis(TIMEOUT_MS)));
    cluster.nodes.forEach(MockNode::kill);
    cluster.nodes.forEach(node -> node.setFrozen(true));
    cluster.nodes.forEach(MockNode::restart);
    waitForTicks(40);
    CompletableFuture<WriteOutcome> write = client.put(key, VALUE, WriteOptions.NONE);
    waitForTicks(10);

    client.eventLoops.execute(
        () -> {
          cluster.nodes.forEach(node -> node.setFrozen(false));
          new CompletableFuture<Void>().completeOnTimeout(null, TIMEOUT_MS, MILLISECONDS).join();
        });

    assertThat(write.handle((outcome, failure) -> failure).join())
        .isInstanceOf(RefusedException.class);
    assertThat(getAllCommands()).isEmpty();
  }
}
