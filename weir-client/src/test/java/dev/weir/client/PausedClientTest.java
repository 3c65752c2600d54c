package dev.weir.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A write must not leave the client after its timeout, and a node must be able to see a pause. */
class PausedClientTest extends ClientTestBase {
  private static final long TIMEOUT_MS = 2_500;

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
    SuspensionDetector detector = client.writeDispatchers[0].suspensionDetector;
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
