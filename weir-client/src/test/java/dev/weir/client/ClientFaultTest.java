package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Limits;
import dev.weir.protocol.ReadSource;
import dev.weir.protocol.WriteOutcome;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.SingleThreadEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientFaultTest extends ClientTestBase {
  /** More than the retry budget holds, so only failover can complete them all. */
  private static final int BACKLOG_COUNT = 5 * ResendBudget.MAX_BURST_ATTEMPT_COUNT;

  @Test
  void movesAllIdempotentRequestsOffAFrozenNodeAndReturns() {
    connectClient();
    firstNode.setFrozen(true);
    CompletableFuture<ReadResult> read = client.get(key);
    assertAcknowledged(putMany(BACKLOG_COUNT, WRITER));
    assertThat(read.join().source()).isEqualTo(ReadSource.QUORUM);
    assertAcknowledged(putMany(10, WriteOptions.NONE));
    assertThat(firstNode.commands).isEmpty();
    firstNode.setFrozen(false);
    waitUntil(
        () -> {
          client.delete(key, WriteOptions.ofContext("c")).join();
          return firstNode.commands.stream().anyMatch(command -> command.startsWith("KV.DEL"));
        });
  }

  @Test
  void movesAllIdempotentRequestsOffAKilledNodeAndReturns() {
    connectClient();
    firstNode.dropFilter = arguments -> true;
    List<CompletableFuture<WriteOutcome>> futures = putMany(BACKLOG_COUNT, WRITER);
    firstNode.kill();
    assertAcknowledged(futures);
    firstNode.dropFilter = arguments -> false;
    firstNode.restart();
    waitUntilFirstNodeIsUsed();
  }

  @Test
  void neverResendsAWriteWithNoWriter() {
    connectClient();
    firstNode.dropFilter = arguments -> true;
    CompletableFuture<WriteOutcome> write = client.put(key, VALUE, WriteOptions.NONE);
    waitUntil(() -> !firstNode.commands.isEmpty());
    firstNode.setFrozen(true);
    long initialCoolDownCount = client.getStats().coolDownCount();
    waitUntil(() -> client.getStats().coolDownCount() > initialCoolDownCount);
    firstNode.kill();
    assertFailure(write, OutcomeUnknownException.class, ErrorCode.UNAVAILABLE);
    assertThat(getAllCommands()).hasSize(1);
  }

  @Test
  void hedgesOneSlowRequestWithoutBlockingLaterReplies() {
    connectClient();
    firstNode.dropFilter = arguments -> Arrays.equals(arguments[1], key);
    CompletableFuture<WriteOutcome> unanswered = client.put(key, VALUE, WriteOptions.NONE);
    assertAcknowledged(List.of(client.put(key, VALUE, WRITER)));
    assertAcknowledged(putMany(500, WriteOptions.NONE));
    assertThat(unanswered).isNotDone();
    assertThat(client.getStats().hedgeCount()).isPositive();
  }

  @Test
  void coolsDownANodeThatAnswersOnlyPing() {
    connectClient();
    firstNode.dropFilter = arguments -> true;
    assertAcknowledged(putMany(BACKLOG_COUNT, WRITER));
    assertThat(client.getStats().coolDownCount()).isPositive();
  }

  /** A cool-down at startup lengthens the next one and hides the bug, so several clients try. */
  @Test
  void lostRequestsFailOverAfterAPingHasEndedTheCoolDown() {
    cluster.nodes.subList(1, 4).forEach(node -> node.replyDelayMs = 70);
    for (int clientIndex = 0; clientIndex < 5; clientIndex++) {
      firstNode.dropFilter = arguments -> false;
      connectClient(
          builder ->
              builder.eventLoopThreadCount(1).directRequests(false).timeout(Duration.ofSeconds(6)));
      firstNode.dropFilter = arguments -> true;
      assertThatCode(() -> assertAcknowledged(putMany(BACKLOG_COUNT, WRITER)))
          .doesNotThrowAnyException();
      client.close();
    }
  }

  @Test
  void retriesErrorsOnAnotherReplica() {
    connectClient();
    firstNode.fixedReply = "-UNAVAILABLE no quorum\r\n";
    assertAcknowledged(putMany(500, WRITER));
  }

  /** The other keys keep the node healthy, and the failures exceed what the retry budget holds. */
  @Test
  void readsFromAnotherReplicaWhenTheFirstIsCutOffFromIt() {
    connectClient(builder -> builder.eventLoopThreadCount(1).directRequests(false));
    firstNode.unavailableKey = key;
    for (int round = 0; round < 2 * ResendBudget.MAX_BURST_ATTEMPT_COUNT / 4; round++) {
      List<CompletableFuture<ReadResult>> reads =
          List.of(
              client.get(key),
              client.get(key),
              client.get(key),
              client.multiGet(List.of(key)).get(0));
      assertAcknowledged(putMany(8, WRITER));
      assertThat(reads).extracting(read -> read.join().source()).containsOnly(ReadSource.QUORUM);
    }
  }

  @Test
  void limitsRetriesWhenEveryNodeIsOverloaded() {
    connectClient();
    cluster.nodes.forEach(node -> node.fixedReply = "-OVERLOADED shed\r\n");
    int writeCount = 0;
    for (; writeCount < 10_000; writeCount += 100) {
      putMany(100, WRITER)
          .forEach(future -> assertFailure(future, RefusedException.class, ErrorCode.OVERLOADED));
    }
    // The burst and 5% give 1,500 retries; the rest allows for failover after a pause of the mock.
    assertThat(getAllCommands().size() - writeCount)
        .isBetween(ResendBudget.MAX_BURST_ATTEMPT_COUNT, 3000);
  }

  @Test
  void reportsUnknownOutcomeWhenARefusalFollowsAnAmbiguousAttempt() {
    connectClient();
    cluster.nodes.forEach(node -> node.fixedReply = "-OVERLOADED shed\r\n");
    firstNode.fixedReply = "-UNAVAILABLE no quorum\r\n";
    assertFailure(
        client.put(key, VALUE, WRITER), OutcomeUnknownException.class, ErrorCode.UNAVAILABLE);
  }

  @Test
  void waitsForTheFirstAttemptWhenItsHedgeIsRefused() {
    connectClient();
    cluster.nodes.forEach(node -> node.fixedReply = "-OVERLOADED shed\r\n");
    firstNode.fixedReply = MockNode.OK;
    firstNode.replyGate = new CompletableFuture<>();
    List<CompletableFuture<WriteOutcome>> futures = putMany(1, WRITER);
    waitUntil(() -> getAllCommands().size() > 1);
    waitForTicks(2);
    assertThat(futures).noneMatch(CompletableFuture::isDone);
    firstNode.replyGate.complete(null);
    assertAcknowledged(futures);
  }

  @Test
  void usesANonReplicaWhenAllReplicasAreDown() {
    connectClient();
    cluster.nodes.subList(0, 3).forEach(MockNode::kill);
    assertAcknowledged(putMany(100, WRITER));
  }

  @Test
  void enforcesDeadlineAndQueueLimitsWhenEveryNodeIsFrozen() {
    connectClient(
        builder ->
            builder
                .timeout(Duration.ofMillis(1900))
                .maxPendingRequestCount(10)
                .maxPendingBytes(10_000));
    cluster.nodes.forEach(node -> node.setFrozen(true));
    assertThat(
            assertFailure(
                client.put(key, new byte[10_000], WRITER),
                RefusedException.class,
                ErrorCode.OVERLOADED))
        .hasMessageContaining("maxPendingBytes=10000");
    CompletableFuture<WriteOutcome> oldest = client.put(key, VALUE, WRITER);
    putMany(9, WRITER);
    assertThat(
            assertFailure(
                client.put(key, VALUE, WRITER), RefusedException.class, ErrorCode.OVERLOADED))
        .hasMessageContaining("maxPendingRequestCount=10");
    assertThat(assertFailure(oldest, OutcomeUnknownException.class, ErrorCode.UNAVAILABLE))
        .hasMessageContaining("timeoutMs=1900");
    cluster.nodes.forEach(node -> node.setFrozen(false));
    waitUntil(
        () -> client.put(key, VALUE, WRITER).handle((outcome, failure) -> failure == null).join());
  }

  /** Silence is counted in ticks, so the slow loop does not notice it before the write is old. */
  @Test
  void sendsAWriteThatGetsNoClockSamplesToACoordinator() {
    connectClient(builder -> builder.eventLoopThreadCount(1).timeout(Duration.ofSeconds(4)));
    cluster.nodes.forEach(node -> node.setFrozen(true));
    client.eventLoops.scheduleWithFixedDelay(
        () -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100)),
        0,
        1,
        TimeUnit.MILLISECONDS);

    assertFailure(
        client.put(key, VALUE, WRITER), OutcomeUnknownException.class, ErrorCode.UNAVAILABLE);
  }

  @Test
  void refusesWritesWhenEveryNodeIsDown() {
    connectClient();
    cluster.nodes.forEach(MockNode::kill);
    // The first write can still be sent before the client notices the closed connections.
    assertFailure(client.put(key, VALUE, WRITER), WeirException.class, ErrorCode.UNAVAILABLE);
    assertFailure(
        client.put(key, VALUE, WriteOptions.NONE), RefusedException.class, ErrorCode.UNAVAILABLE);
    assertThatThrownBy(() -> cluster.createBuilder().build())
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("Connection refused");
  }

  @Test
  void startsWithOneUsableSeedAmongFrozenAndKilledOnes() {
    cluster.nodes.get(1).setFrozen(true);
    cluster.nodes.get(2).setFrozen(true);
    cluster.nodes.get(3).kill();
    connectClient();
    assertThat(client.put(cluster.createKey(1, "k"), VALUE, WriteOptions.NONE).join())
        .isEqualTo(WriteOutcome.OK);
  }

  @Test
  void refreshesTopologyAfterAFailure() {
    connectClient();
    cluster.rotation = 2;
    firstNode.kill();
    waitUntil(() -> client.getReplicaAddresses(key).get(0).equals(cluster.nodes.get(2).address));
    waitUntil(
        () -> {
          client.put(key, VALUE, WriteOptions.NONE).join();
          return !cluster.nodes.get(2).commands.isEmpty();
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cluster_state:ok\r\nweir_cluster_fingerprint:0b\r\n",
        "cluster_state:fail\r\n",
        "cluster_state:ok\r\n"
      })
  void sendsNothingToAForeignNodeAtAReusedAddress(String clusterInfo) {
    connectClient();
    firstNode.kill();
    firstNode.clusterInfo = clusterInfo;
    firstNode.fingerprint = "0b";
    firstNode.restart();

    waitUntilFirstNodeIsIdentified();

    assertAcknowledged(putMany(10, WRITER));
    assertThat(firstNode.commands).isEmpty();
  }

  @Test
  void usesNodesOfAReleaseWithoutClusterId() {
    firstNode.clusterInfo = "cluster_state:ok\r\n";
    connectClient();
    assertThat(client.getLocal(firstNode.address, key).join().source()).isEqualTo(ReadSource.LOCAL);
  }

  @ParameterizedTest
  @ValueSource(strings = {"OVERLOADED this node is shutting down; use another", "MOVED 1 other:1"})
  void movesOnlyIdempotentWritesThatALeavingNodeRefuses(String error) {
    connectClient();
    cluster.nodes.forEach(node -> node.fixedReply = "-" + error + "\r\n");

    assertThatThrownBy(client.put(key, key, WriteOptions.NONE)::join)
        .hasCauseInstanceOf(RefusedException.class);
    assertThat(getAllCommands()).hasSize(1);

    cluster.nodes.get(2).fixedReply = null;
    assertAcknowledged(putMany(100, WriteOptions.ofWriter("writer", 1)));
  }

  @Test
  void sendsNoWriteWithoutAWriterToANodeThatReportsItselfUnsuitable() {
    connectAndReceiveRoutingNotice();

    assertAcknowledged(putMany(100, WriteOptions.NONE));
  }

  @Test
  void prefersAResponsiveReplicaToAnUnsuitableOneForIdempotentWrites() {
    connectAndReceiveRoutingNotice();

    assertThat(client.put(key, VALUE, WRITER).join()).isEqualTo(WriteOutcome.OK);
  }

  private void connectAndReceiveRoutingNotice() {
    connectClient(builder -> builder.eventLoopThreadCount(1));
    firstNode.fixedReply = "-ERR refused\r\n*2\r\n:-1\r\n:1\r\n";
    waitUntil(
        () -> client.put(key, VALUE, WriteOptions.NONE).handle((ok, it) -> ok == null).join());
    waitForTicks(1); // The notice follows the refusal in the same packet.
  }

  @ParameterizedTest
  @ValueSource(strings = {"UNAVAILABLE no quorum", "OVERLOADED too large; read fewer keys at once"})
  void retriesTheFailedKeysOfABatch(String error) {
    connectClient(builder -> builder.directRequests(false));
    firstNode.unavailableKey = key;
    firstNode.multiGetError = error;
    List<byte[]> keys = List.of(cluster.createKey(0, "other"), key);

    assertThat(client.multiGet(keys))
        .extracting(read -> read.join().siblings().get(0).value())
        .containsExactlyElementsOf(keys);
  }

  /** The steps run on the client's loop, so they keep their distance in its ticks. */
  @ParameterizedTest
  @CsvSource({
    "get, 40, true",
    "put, 40, true",
    "multiGet, 40, true",
    "get, 300, false",
    "multiGet, 300, false"
  })
  void retriesOnASilentReplicaOnlyWhileItMayBePaused(
      String operation, int silentTickCount, boolean expectsSuccess) {
    connectClient(builder -> builder.eventLoopThreadCount(1).directRequests(false));
    firstNode.unavailableKey = key;
    firstNode.fixedReply = operation.equals("put") ? "-UNAVAILABLE no quorum\r\n" : null;
    List<MockNode> others = cluster.nodes.subList(1, 4);
    var isSuccess = new CompletableFuture<Boolean>();
    var tickCount = new AtomicInteger();
    Runnable runStep =
        () -> {
          int tickIndex = tickCount.getAndIncrement();
          if (tickIndex == 0) {
            others.forEach(node -> node.setFrozen(true));
            others.forEach(node -> client.getLocal(node.address, key));
          } else if (tickIndex == silentTickCount) {
            CompletableFuture<?> result =
                switch (operation) {
                  case "get" -> client.get(key);
                  case "put" -> client.put(key, VALUE, WRITER);
                  default -> client.multiGet(List.of(key)).get(0);
                };
            result.whenComplete((value, failure) -> isSuccess.complete(failure == null));
          } else if (tickIndex == silentTickCount + 40) {
            others.forEach(node -> node.setFrozen(false));
          }
        };
    client.eventLoops.forEach(
        loop ->
            loop.scheduleWithFixedDelay(runStep, 0, NodeHealth.TICK_NANOS, TimeUnit.NANOSECONDS));

    assertThat(isSuccess.join()).isEqualTo(expectsSuccess);
  }

  @Test
  void batchWaitsForItsFirstAttemptIfTheOthersFindNoQuorum() {
    connectClient(builder -> builder.directRequests(false));
    var gate = new CompletableFuture<Void>();
    firstNode.replyGate = gate;
    cluster.nodes.subList(1, 4).forEach(node -> node.unavailableKey = key);

    CompletableFuture<ReadResult> read = client.multiGet(List.of(key)).get(0);
    waitUntil(() -> getAllCommands().size() > 1);
    waitForTicks(10);
    gate.complete(null);

    assertThat(read.join().source()).isEqualTo(ReadSource.QUORUM);
    assertThat(firstNode.commands).hasSize(1);
  }

  @Test
  void keyReturnsToTheNodeWhoseBatchItDidNotFit() {
    connectClient(builder -> builder.directRequests(false));
    cluster.nodes.forEach(node -> node.unavailableKey = key);
    firstNode.multiGetError = "OVERLOADED too large; read fewer keys at once";
    var attemptCount = new AtomicInteger();
    firstNode.dropFilter =
        arguments -> {
          int attemptIndex = attemptCount.getAndIncrement();
          firstNode.fixedReply = attemptIndex == 1 ? "-OVERLOADED shed\r\n" : null;
          firstNode.unavailableKey = attemptIndex == 0 ? key : null;
          return false;
        };
    // A hedge of the first batch gets no reply.
    cluster
        .nodes
        .subList(1, 4)
        .forEach(node -> node.dropFilter = arguments -> arguments.length > 2);

    assertThat(client.multiGet(List.of(cluster.createKey(0, "other"), key)).get(1).join().source())
        .isEqualTo(ReadSource.QUORUM);
  }

  @Test
  void movesMoreThanTheBudgetOffAFrozenNodeWhenTheOthersAreSlow() {
    connectClient(builder -> builder.eventLoopThreadCount(1));
    var replyGate = new CompletableFuture<Void>();
    cluster.nodes.forEach(node -> node.replyGate = replyGate);
    firstNode.dropFilter = arguments -> true;
    List<CompletableFuture<WriteOutcome>> futures = new ArrayList<>();
    while (firstNode.commands.size() < BACKLOG_COUNT) {
      futures.addAll(putMany(200, WriteOptions.ofWriter("w", futures.size())));
      waitForTicks(1);
    }
    firstNode.setFrozen(true);

    waitUntil(
        () ->
            cluster.nodes.stream()
                    .skip(1)
                    .flatMap(node -> node.commands.stream())
                    .distinct()
                    .count()
                == futures.size());
    replyGate.complete(null);
    assertAcknowledged(futures);
  }

  /** Only the lower bound of the latency is asserted, which a slow machine cannot break. */
  @Test
  void resendsALargePutOnlyAfterItsTransferTime() {
    connectClient();
    var isFirstAttempt = new AtomicBoolean(true);
    cluster.nodes.forEach(node -> node.dropFilter = arguments -> isFirstAttempt.getAndSet(false));
    long startNanos = System.nanoTime();

    assertAcknowledged(List.of(client.put(key, new byte[Limits.MAX_VALUE_BYTES], WRITER)));
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(900));
  }

  @Test
  void limitsRetriesOfWritesWhenEveryNodeMissesItsDeadline() {
    connectClient(builder -> builder.eventLoopThreadCount(1));
    cluster.nodes.forEach(node -> node.fixedReply = "-UNAVAILABLE no quorum\r\n");
    int writeCount = 0;
    for (; writeCount < 10_000; writeCount += 100) {
      putMany(100, WRITER)
          .forEach(
              future ->
                  assertFailure(future, OutcomeUnknownException.class, ErrorCode.UNAVAILABLE));
    }

    assertThat(getAllCommands().size() - writeCount)
        .isBetween(ResendBudget.MAX_BURST_ATTEMPT_COUNT, 3000);
  }

  @Test
  void movesAWriteOffAFrozenNodeAgainAfterItsFailoverIsRefused() {
    connectClient(builder -> builder.timeout(Duration.ofSeconds(10)));
    cluster.nodes.subList(1, 3).forEach(node -> node.fixedReply = "-OVERLOADED shed\r\n");
    firstNode.setFrozen(true);

    assertAcknowledged(putMany(1, WRITER));
  }

  @Test
  void retriesUnavailableKeysInBatchesOnOtherReplicas() {
    connectClient(builder -> builder.directRequests(false));
    List<byte[]> keys =
        IntStream.range(0, 200)
            .mapToObj(index -> cluster.createKey(0, index + "unavailable"))
            .toList();

    client
        .multiGet(keys)
        .forEach(read -> assertFailure(read, OutcomeUnknownException.class, ErrorCode.UNAVAILABLE));

    // Seven batches, each with up to three hedges.
    assertThat(getAllCommands()).hasSizeBetween(7, 28);
  }

  @Test
  void refusesAnUnidentifiedNodeAtAnAddressThatWasNeverReached() {
    firstNode.kill();
    client = cluster.createBuilder().timeout(Duration.ofSeconds(50)).build();
    firstNode.clusterInfo = "cluster_state:ok\r\n";
    firstNode.fingerprint = "0b";
    firstNode.restart();
    waitUntilFirstNodeIsIdentified();

    assertThat(firstNode.commands).isEmpty();
  }

  private void waitUntilFirstNodeIsIdentified() {
    waitUntil(
        () ->
            client
                .getLocal(firstNode.address, key)
                .handle(
                    (result, failure) ->
                        failure == null || failure.getMessage().contains("cluster"))
                .join());
  }

  @Test
  void retriesMoreWritesThanTheBudgetWhenOnlyOneNodeFails() throws InterruptedException {
    connectClient(builder -> builder.eventLoopThreadCount(1));
    firstNode.fixedReply = "-UNAVAILABLE no quorum\r\n";
    Thread.sleep(600);
    var replyGate = new CompletableFuture<Void>();
    for (int index = 1; index < cluster.nodes.size(); index++) {
      while (cluster.nodes.get(index).commands.isEmpty()) {
        client.put(cluster.createKey(index, "k"), VALUE, WRITER).join();
      }
    }
    cluster.nodes.stream().skip(1).forEach(node -> node.replyGate = replyGate);

    List<CompletableFuture<WriteOutcome>> futures = new ArrayList<>();
    while (futures.size() < BACKLOG_COUNT) {
      futures.addAll(putMany(200, WRITER));
      waitForTicks(1);
    }
    replyGate.complete(null);

    assertAcknowledged(futures);
  }

  /** The node answers two thirds of its writes, so it is not cooled down. */
  @Test
  void limitsRetriesThatSucceedToTheBudget() {
    connectClient(builder -> builder.eventLoopThreadCount(1));
    firstNode.overloadedKey = key;
    int refusedCount = 0;
    for (int round = 0; round < 1000 && refusedCount == 0; round++) {
      List<CompletableFuture<WriteOutcome>> futures = new ArrayList<>(putMany(8, WRITER));
      IntStream.range(0, 4).forEach(unused -> futures.add(client.put(key, VALUE, WRITER)));
      for (CompletableFuture<WriteOutcome> future : futures) {
        refusedCount += future.handle((outcome, failure) -> failure == null ? 0 : 1).join();
      }
    }

    assertThat(refusedCount).isPositive();
  }

  /** As in a cold JVM, the loop is blocked for longer than the timeout. */
  @Test
  void startsAlthoughItsEventLoopIsBlockedAtFirst() {
    long timeoutNanos = Duration.ofMillis(1900).toNanos();
    client = new WeirClient(createConfig(timeoutNanos));
    client.eventLoops.execute(() -> LockSupport.parkNanos(timeoutNanos + timeoutNanos / 4));

    client.loadFirstTopology();

    assertThat(client.getNodeAddresses()).hasSize(4);
  }

  /** A caller can see a timeout before the tick that follows the blocked time. */
  @Test
  void reportsBlockedTimeBeforeItsNextTick() {
    client = new WeirClient(createConfig(Duration.ofSeconds(50).toNanos()));
    OperationDispatcher dispatcher = client.writeDispatchers[0];

    long blockedNanos =
        CompletableFuture.supplyAsync(
                () -> {
                  long previousNanos = dispatcher.getBlockedNanos();
                  new CompletableFuture<Void>()
                      .completeOnTimeout(null, 200, TimeUnit.MILLISECONDS)
                      .join();
                  return dispatcher.getBlockedNanos() - previousNanos;
                },
                dispatcher.eventLoop)
            .join();

    assertThat(Duration.ofNanos(blockedNanos)).isGreaterThan(Duration.ofMillis(100));
  }

  /** Only the lower bound of the latency is asserted, which a slow machine cannot break. */
  @Test
  void resendsAReadOnlyAfterItsReplyHasStoppedArriving() {
    connectClient();
    var isFirstAttempt = new AtomicBoolean(true);
    for (MockNode node : cluster.nodes) {
      node.dropFilter =
          arguments -> {
            node.fixedReply = isFirstAttempt.getAndSet(false) ? "$1000000\r\nincomplete" : null;
            return false;
          };
    }
    long startNanos = System.nanoTime();

    assertThat(client.get(key).join().source()).isEqualTo(ReadSource.QUORUM);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(450));
  }

  @Test
  void resendsNoBatchWhileAReplyArrivesSlowlyOnAnotherConnection() {
    connectClient(builder -> builder.directRequests(false));
    firstNode.fixedReply = "$1000000\r\nincomplete";
    var isFirstAttempt = new AtomicBoolean(true);
    cluster
        .nodes
        .subList(1, 4)
        .forEach(node -> node.dropFilter = arguments -> isFirstAttempt.getAndSet(false));
    long startNanos = System.nanoTime();
    for (int partCount = 1; partCount <= 3; partCount++) {
      var unused = client.getLocal(firstNode.address, key);
      waitForTicks(5);
    }

    client.multiGet(List.of(cluster.createKey(1, "k"))).get(0).join();

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(450));
  }

  @Test
  void readsALargeValueOnceIfItsReplyStartsLate() {
    connectClient(builder -> builder.eventLoopThreadCount(1));
    var gate = new CompletableFuture<Void>();
    Map<Channel, ByteBuf> unsentReplies = new ConcurrentHashMap<>();
    for (MockNode node : cluster.nodes) {
      node.gatedReplyWriter = unsentReplies::put;
      node.replyGate = gate;
      node.fixedReply =
          "*3\r\n+ctx\r\n*1\r\n*4\r\n$1000000\r\n"
              + "v".repeat(1_000_000)
              + "\r\n$-1\r\n$-1\r\n:5\r\n+QUORUM\r\n";
    }
    CompletableFuture<ReadResult> read = client.get(key);
    waitForTicks(20);
    // The reply to a PING would be inserted into the value.
    cluster.nodes.forEach(node -> node.setFrozen(true));
    gate.complete(null);

    long sentBytes = 0;
    while (!read.isDone()) {
      for (var entry : unsentReplies.entrySet()) {
        ByteBuf reply = entry.getValue();
        int partBytes = Math.min(10_000, reply.readableBytes());
        var write = entry.getKey().writeAndFlush(reply.readRetainedSlice(partBytes));
        sentBytes += write.awaitUninterruptibly().isSuccess() ? partBytes : 0;
      }
      waitForTicks(1);
    }

    assertThat(read.join().siblings()).hasSize(1);
    assertThat(sentBytes).isLessThan(1_000_000L + unsentReplies.size() * 100_000L);
  }

  @Test
  void resendsTheOriginalBytesAfterTheCallerHasReusedItsArrays() {
    connectClient(builder -> builder.directRequests(false));
    var gate = new CompletableFuture<Void>();
    for (MockNode node : cluster.nodes) {
      node.replyGate = gate;
      node.fixedReply = "-OVERLOADED shed\r\n";
    }
    byte[] buffer = {'a'};
    List<CompletableFuture<?>> futures = new ArrayList<>(client.multiGet(List.of(buffer)));
    futures.add(client.put(buffer, buffer, WriteOptions.ofWriter(buffer, 1)));
    futures.add(client.get(buffer));
    futures.add(client.getRange(RangeQuery.ofTag(buffer).from(buffer)));

    futures.forEach(future -> future.cancel(false));
    buffer[0] = '#';
    gate.complete(null);
    client.close();

    assertThat(getAllCommands())
        .hasSizeGreaterThan(futures.size())
        .noneMatch(command -> command.contains("#"));
  }

  @Test
  void refusalNamesTheCauseAsSoonAsTheConnectionCloses() throws Exception {
    connectClient();
    var loop = (SingleThreadEventLoop) client.eventLoops.next();
    var dispatcher =
        new OperationDispatcher(
            loop, createConfig(1), new ClientCounters(), null, new SlowReplies(), () -> {});
    var node = new ServerNode(firstNode.address, dispatcher);

    var refusal =
        loop.submit(
            () -> {
              node.ensureConnection(System.nanoTime()).close("not in a cluster");
              return node.getRefusal();
            });

    assertThat(refusal.get()).hasMessageContaining("not in a cluster");
  }

  @Test
  void writesShareNoConnectionWithReads() {
    connectClient();

    waitUntil(
        () -> {
          client.get(key).join();
          return firstNode.connectionsByCommand.containsKey("KV.GET");
        });

    assertThat(firstNode.connectionsByCommand.get("KV.GET"))
        .doesNotContainAnyElementsOf(firstNode.connectionsByCommand.get("KV.PUT"));
  }

  @Test
  void writeWithNoWriterAvoidsANodeThatOnlyReadsHaveFoundSilent() {
    connectClient(builder -> builder.eventLoopThreadCount(1).directRequests(false));
    firstNode.setFrozen(true);
    client.get(key).join();
    waitForTicks(100);

    assertAcknowledged(putMany(10, WriteOptions.NONE));
  }

  @Test
  void resetsAConnectionThatItAbandons() {
    connectClient();
    firstNode.fixedReply = "not RESP\r\n";

    waitUntil(
        () -> {
          client.put(key, VALUE, WRITER).join();
          return firstNode.resetCount.get() > 0;
        });
  }

  private ClientConfig createConfig(long timeoutNanos) {
    return new ClientConfig(
        List.of(firstNode.address),
        new ClientCredentials(null, null, null, null),
        timeoutNanos,
        1,
        0,
        100,
        1 << 20,
        ResultBudget.createForHeap(),
        true,
        null,
        new ClusterIdentity(),
        false);
  }
}
