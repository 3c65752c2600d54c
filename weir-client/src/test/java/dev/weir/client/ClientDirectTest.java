package dev.weir.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.RetryAdvice;
import dev.weir.protocol.SupersededTerm;
import dev.weir.protocol.WriteOutcome;
import dev.weir.protocol.direct.ReplicaAck;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators answer {@code HINTED} here, so an {@code OK} is a direct result. */
class ClientDirectTest extends ClientTestBase {
  /** Distinguishes a test's write from those of the set-up. */
  private static final WriteOptions LATE_WRITER = WriteOptions.ofWriter("late", 1);

  private final List<MockNode> replicas = cluster.nodes.subList(0, 3);

  @BeforeEach
  void connectAndSampleClocks() {
    connectClient(builder -> builder.eventLoopThreadCount(1));
    waitUntilWritesAreDirect();
  }

  private void waitUntilWritesAreDirect() {
    cluster.nodes.forEach(node -> node.fixedReply = "+HINTED\r\n");
    for (int index = 0; index < replicas.size(); index++) {
      replicas.get(index).directReply = ":" + ReplicaAck.createVote(1, 1, 1 << index) + "\r\n";
    }
    waitUntil(
        () ->
            putValue() == WriteOutcome.OK
                && replicas.stream().allMatch(node -> countDirectWrites(node) > 0));
  }

  @Test
  void twoReplicasCompleteWritesWhileTheFirstDoesNotReply() {
    dropCoordinatedRequests();
    firstNode.dropFilter = arguments -> true;

    assertAcknowledged(putMany(100, WRITER));
    assertThat(client.getStats().directCount()).isGreaterThan(100);
  }

  @Test
  void sendsTheWritesOfOnePassInFramesAndGivesEachItsOwnResult() throws Exception {
    byte[] refusedKey = cluster.createKey(0, 7);
    cluster.nodes.forEach(node -> node.overloadedKey = refusedKey);
    cluster.nodes.forEach(node -> node.fixedReply = "-OVERLOADED shed\r\n");
    long initialFrameCount = firstNode.frameCount.get();

    var writes = client.eventLoops.submit(() -> putMany(200, WRITER)).get();

    assertFailure(writes.get(7), RefusedException.class, ErrorCode.OVERLOADED);
    assertAcknowledged(writes.stream().filter(write -> write != writes.get(7)).toList());
    assertThat(firstNode.frameCount.get() - initialFrameCount).isBetween(2L, 10L);
  }

  private static byte[] createReport(long sequence) {
    return ("{\"speed\":88,\"fuel\":42}".repeat(40) + sequence).getBytes(UTF_8);
  }

  /** 14,000 values span two trainings, so the dictionary is also replaced. */
  @Test
  void compressesOnlyForReplicasThatHaveConfirmedTheDictionary() {
    firstNode.acceptsDictionaries = false;
    Set<Long> wrongSequences = ConcurrentHashMap.newKeySet();
    Set<MockNode> compressedNodes = ConcurrentHashMap.newKeySet();
    for (MockNode node : replicas) {
      node.recording = false;
      node.recordListener =
          (record, isCompressed) -> {
            if (record.sequence() > 100
                && !Arrays.equals(record.value(), createReport(record.sequence()))) {
              wrongSequences.add(record.sequence());
            }
            if (isCompressed) {
              compressedNodes.add(node);
            }
          };
    }
    var sequence = new AtomicLong(100);

    waitUntil(
        () -> {
          assertAcknowledged(
              LongStream.generate(sequence::incrementAndGet)
                  .limit(1_000)
                  .mapToObj(
                      next -> client.put(key, createReport(next), WriteOptions.ofWriter("w", next)))
                  .toList());
          return sequence.get() > 14_000 && compressedNodes.size() >= 2;
        });

    assertThat(wrongSequences).isEmpty();
    assertThat(compressedNodes).hasSize(2).doesNotContain(firstNode);
    assertThat(replicas).allMatch(node -> node.resetCount.get() == 0);
  }

  @Test
  void shedsWhatTheReplicasHaveNoRoomForAndAsksNoCoordinator() {
    client.close();
    connectClient(builder -> builder.eventLoopThreadCount(1).timeout(Duration.ofSeconds(2)));
    waitUntilReadsAreDirect();
    cluster.nodes.forEach(node -> node.commands.clear());
    // A read takes room until its reply, so this is a capacity of a few thousand per second.
    replicas.forEach(node -> node.replyDelayMs = 80);

    List<CompletableFuture<ReadResult>> reads =
        Stream.generate(() -> client.get(key)).limit(20_000).toList();

    List<Throwable> failures =
        reads.stream()
            .map(read -> read.handle((result, failure) -> failure).join())
            .filter(Objects::nonNull)
            .toList();
    assertThat(failures)
        .hasSizeBetween(10_000, 19_900)
        .allMatch(failure -> failure.getMessage().startsWith("OVERLOADED"));
    assertThat(client.getStats().shedCount()).isPositive();
    assertThat(client.getStats().timeoutCount()).isZero();
    assertThat(getAllCommands()).noneMatch(command -> command.startsWith("KV.GET"));
  }

  @Test
  void writesDirectlyAfterAnOverflowWhileCoordinatorsAreOverloaded() {
    cluster.nodes.forEach(node -> node.fixedReply = "-OVERLOADED short of CPU\r\n");
    client.eventLoops.submit(this::recordLastingOverflow).syncUninterruptibly();

    assertAcknowledged(putMany(10, WRITER));
  }

  /** A time in the future stands for the further overflows of a flood of coordinated writes. */
  private void recordLastingOverflow() {
    long overflowNanos = System.nanoTime() + TimeUnit.HOURS.toNanos(1);
    for (ServerNode node : client.writeDispatchers[0].router.getNodes()) {
      SendQueue queue = node.ensureConnection(System.nanoTime()).unsentOperations;
      queue.add(
          new ClientOperation<>(new WriteCommand(key, VALUE, WRITER), 0, List.of()), overflowNanos);
      queue.pollExpired(/* maxAgeNanos= */ 0, overflowNanos);
    }
  }

  /** The pause exceeds {@link ReplicaState#MAX_LAG_NANOS}, and is shorter than a second. */
  @Test
  void asksNoCoordinatorWhileAllNodesPause() {
    cluster.nodes.get(3).kill();
    waitForTicks(2);
    long initialCount = countCoordinations(CoordinationReason.UNDECIDED);
    replicas.forEach(node -> node.setFrozen(true));
    var sentWrite = client.put(key, VALUE, LATE_WRITER);
    waitForTicks(70);
    var waitingWrite = client.put(key, VALUE, LATE_WRITER);
    waitForTicks(5);
    long coordinatedCount =
        countCoordinations(CoordinationReason.UNDECIDED)
            + countCoordinations(CoordinationReason.STALLED);
    replicas.forEach(node -> node.setFrozen(false));

    assertThat(coordinatedCount).isEqualTo(initialCount);
    sentWrite.join();
    waitingWrite.join();
  }

  @Test
  void repeatsAWriteThatOverloadedReplicasRefuseWithoutACoordinator() {
    replicas.forEach(node -> node.directReply = "-OVERLOADED short of CPU\r\n");

    assertFailure(
        client.put(key, VALUE, LATE_WRITER), RefusedException.class, ErrorCode.OVERLOADED);

    assertThat(firstNode.commands).filteredOn(it -> it.endsWith(" late")).hasSize(3);
    assertThat(countCoordinatedLateWrites()).isZero();
  }

  @Test
  void usesACoordinatorIfReplicasRefuseForAnotherReasonThanLoad() {
    String refusal = "-OVERLOADED its clock differs" + RetryAdvice.USE_ANOTHER_NODE + "\r\n";
    replicas.forEach(node -> node.directReply = refusal);

    waitUntil(
        () ->
            client.put(key, VALUE, WRITER).exceptionally(unused -> null).join()
                    == WriteOutcome.HINTED
                && countCoordinations(CoordinationReason.UNSUPPORTED) > 0);
  }

  private long countCoordinations(CoordinationReason reason) {
    return client.getStats().coordinatedCounts().get(reason);
  }

  /** The connections for reads have their own clock samples. */
  private void waitUntilReadsAreDirect() {
    cluster.nodes.forEach(node -> node.fixedReply = null);
    waitUntil(
        () -> {
          client.get(key).join();
          return replicas.stream()
              .allMatch(
                  node -> node.commands.stream().anyMatch(it -> it.startsWith("DIRECT.READ")));
        });
  }

  @Test
  void fetchesValuesFromAnotherReplicaWhileThePrimaryDoesNotReply() {
    waitUntilReadsAreDirect();
    dropCoordinatedRequests();
    firstNode.dropFilter = arguments -> true;
    List<byte[]> keys = List.of(key, cluster.createKey(0, "other"));

    assertThat(client.multiGet(keys))
        .extracting(read -> read.join().siblings().get(0).value())
        .containsExactlyElementsOf(keys);
  }

  @Test
  void otherCommandsBetweenWritesSplitNoFrame() throws Exception {
    waitForTicks(2);
    cluster.waitForPass();
    long initialFrameCount = firstNode.frameCount.get();
    List<CompletableFuture<WriteOutcome>> writes = new ArrayList<>();
    List<CompletableFuture<String>> queries = new ArrayList<>();

    client
        .eventLoops
        .submit(
            () -> {
              for (int index = 0; index < 5; index++) {
                writes.add(client.put(key, VALUE, LATE_WRITER));
                queries.add(client.getInfo(firstNode.address));
              }
            })
        .get();

    assertAcknowledged(writes);
    assertThat(queries).extracting(CompletableFuture::join).containsOnly("INFO");
    assertThat(firstNode.frameCount).hasValue(initialFrameCount + 1);
  }

  @Test
  void readsSkipAReplicaWithABacklogOfThem() {
    cluster.nodes.forEach(node -> node.fixedReply = null);
    firstNode.dropFilter = arguments -> true;

    for (int index = 0; index < 400; index++) {
      assertThat(client.get(key).join().siblings()).hasSize(1);
    }

    assertThat(firstNode.commands)
        .filteredOn(command -> command.startsWith("DIRECT.READ"))
        .hasSizeLessThan(200);
    assertThat(getAllCommands())
        .filteredOn(command -> command.endsWith("FETCH"))
        .hasSizeLessThan(10);
  }

  @Test
  void readsThroughACoordinatorWhileTheStampClockOfAReplicaLags() {
    replicas.subList(1, 3).forEach(node -> node.stampMs = 60_000);
    cluster.nodes.forEach(node -> node.fixedReply = null);

    waitUntil(
        () -> {
          client.get(key).join();
          return firstNode.commands.stream().filter(it -> it.startsWith("KV.GET")).count() >= 100;
        });
  }

  /** On a busy host a round can outlast the lag at which the replica is skipped. */
  @Test
  void pausedReplicaMissesNoWriteBeyondItsWindow() {
    byte[] value = new byte[WriteCommand.MAX_DIRECT_VALUE_BYTES];
    int writeCount = (int) (2 * SendWindow.MIN_LIMIT_BYTES / value.length);
    waitUntil(
        () -> {
          firstNode.setFrozen(true);
          long initialBytes = client.getStats().sentBytes();
          assertAcknowledged(
              Stream.generate(() -> client.put(key, value, WRITER)).limit(writeCount).toList());
          waitForTicks(2);
          firstNode.setFrozen(false);
          return client.getStats().sentBytes() - initialBytes >= 3L * writeCount * value.length;
        });
  }

  @Test
  void sendsACoordinatedWriteThroughAWindowThatCopiesHaveClosed() throws Exception {
    byte[] value = new byte[WriteCommand.MAX_DIRECT_VALUE_BYTES];
    int writeCount = (int) (2 * SendWindow.MIN_LIMIT_BYTES / value.length);
    byte[] otherKey = cluster.createKey(0, "coordinated");
    replicas.forEach(node -> node.setFrozen(true));

    var write =
        client
            .eventLoops
            .submit(
                () -> {
                  IntStream.range(0, writeCount)
                      .forEach(index -> client.put(cluster.createKey(0, index), value, WRITER));
                  return client.put(otherKey, VALUE, WriteOptions.NONE);
                })
            .get();

    // A queued write would move to the fourth node once the replicas count as silent.
    waitUntil(() -> cluster.nodes.get(3).commands.size() >= writeCount);
    replicas.forEach(node -> node.setFrozen(false));
    write.join();
    assertThat(cluster.nodes.get(3).commands).noneMatch(command -> command.contains("coordinated"));
  }

  @Test
  void staysDirectWhileItsEventLoopIsShortOfTime() {
    client.eventLoops.scheduleWithFixedDelay(
        () -> LockSupport.parkNanos(30_000_000), 0, 1, TimeUnit.MILLISECONDS);

    for (int roundIndex = 0; roundIndex < 20; roundIndex++) {
      assertAcknowledged(putMany(20, WRITER));
    }
  }

  @Test
  void writesThatNeedACoordinatorGetOne() {
    long initialCount = countCoordinations(CoordinationReason.INELIGIBLE);
    byte[] largeValue = new byte[WriteCommand.MAX_DIRECT_VALUE_BYTES + 1];

    assertThat(client.put(key, VALUE, WriteOptions.NONE).join()).isEqualTo(WriteOutcome.HINTED);
    assertThat(client.put(key, VALUE, WRITER.withContext("c")).join())
        .isEqualTo(WriteOutcome.HINTED);
    assertThat(client.put(key, largeValue, WRITER).join()).isEqualTo(WriteOutcome.HINTED);
    assertThat(countCoordinations(CoordinationReason.INELIGIBLE)).isEqualTo(initialCount + 3);
  }

  @Test
  void fallsBackWithoutTwoVotesAndReturnsWhenTheyAreBack() {
    String vote = firstNode.directReply;
    firstNode.directReply = ":0\r\n";
    replicas.get(1).kill();
    assertThat(putValue()).isEqualTo(WriteOutcome.HINTED);

    firstNode.directReply = vote;
    waitUntil(() -> putValue() == WriteOutcome.OK);
  }

  @Test
  void fallbackCompletesAWriteWhileOneReplicaIsDownAndAnotherIsLate() {
    MockNode fallback = cluster.nodes.get(3);
    fallback.directReply = ":" + ReplicaAck.createReceipt(1, 1) + "\r\n";
    firstNode.directReply =
        ":" + ReplicaAck.approveFallback(ReplicaAck.createVote(1, 1, 1)) + "\r\n";
    replicas.get(2).kill();
    waitUntil(() -> putValue() == WriteOutcome.OK && countDirectWrites(fallback) > 0);

    cluster.nodes.forEach(node -> node.fixedReply = "-SIBLINGS from a coordinator\r\n");
    replicas.get(1).dropFilter = arguments -> true;

    waitUntil(
        () ->
            client.put(key, VALUE, WRITER).exceptionally(unused -> null).join()
                == WriteOutcome.HINTED);
  }

  @Test
  void leavesOutAStarvedReplicaWithoutAHintOrAForwardedCopy() {
    MockNode fallback = cluster.nodes.get(3);
    MockNode starved = replicas.get(2);
    sampleAllClocks();
    waitUntilReadsAreDirect();
    starved.isStarved = true;
    Set<Integer> recipientCounts = ConcurrentHashMap.newKeySet();
    firstNode.recordListener =
        (record, isCompressed) -> recipientCounts.add(record.recipients().replicaHashes().length);

    waitUntil(
        () -> {
          cluster.nodes.forEach(node -> node.commands.clear());
          assertAcknowledged(putMany(20, WRITER));
          client.get(key).join();
          cluster.waitForPass();
          return starved.commands.isEmpty() && fallback.commands.isEmpty();
        });

    assertThat(recipientCounts).contains(3).doesNotContain(2);
  }

  @Test
  void usesAStarvedReplicaThatTheQuorumNeeds() {
    replicas.get(2).isStarved = true;
    waitUntil(
        () -> {
          replicas.get(2).commands.clear();
          assertAcknowledged(putMany(20, WRITER));
          return countDirectWrites(replicas.get(2)) == 0;
        });

    replicas.get(1).kill();

    waitUntil(() -> putValue() == WriteOutcome.OK);
  }

  /** A replica that is not frozen still answers PING, so it never counts as silent. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fallbackCompletesAWriteWhileTwoStoringReplicasAreStarved(boolean areFrozen) {
    MockNode fallback = cluster.nodes.get(3);
    fallback.directReply = ":" + ReplicaAck.createReceipt(1, 1) + "\r\n";
    firstNode.directReply =
        ":" + ReplicaAck.approveFallback(ReplicaAck.createVote(1, 1, 1)) + "\r\n";
    sampleAllClocks();
    dropCoordinatedRequests();
    for (MockNode replica : replicas.subList(1, 3)) {
      replica.dropFilter = arguments -> true;
      replica.setFrozen(areFrozen);
    }

    for (int writeIndex = 0; writeIndex < 3; writeIndex++) {
      var result = client.put(key, VALUE, WRITER);
      waitUntil(result::isDone);
      assertThat(result.join()).isEqualTo(WriteOutcome.HINTED);
    }
  }

  @Test
  void usesACoordinatorIfTwoReplicasStallAndTheFallbackRefuses() {
    cluster.nodes.get(3).directReply = ":0\r\n";
    sampleAllClocks();
    cluster.nodes.forEach(node -> node.fixedReply = MockNode.OK);
    replicas.subList(1, 3).forEach(node -> node.dropFilter = arguments -> true);

    assertThat(putValue()).isEqualTo(WriteOutcome.OK);
  }

  /** The fallback of {@link #key} is a replica of the next range, where it needs a full vote. */
  private void sampleAllClocks() {
    MockNode fallback = cluster.nodes.get(3);
    String reply = fallback.directReply;
    fallback.directReply = ":" + ReplicaAck.createVote(1, 1, 1) + "\r\n";
    waitUntil(
        () ->
            client.put(cluster.createKey(1, "k"), VALUE, WRITER).join() == WriteOutcome.OK
                && putValue() == WriteOutcome.OK
                && countDirectWrites(fallback) > 0);
    cluster.waitForPass();
    fallback.directReply = reply;
  }

  @Test
  void reportsSupersededWithoutACoordinator() {
    dropCoordinatedRequests();
    replicas.forEach(node -> node.directReply = "-SUPERSEDED replaced by sequence 9\r\n");

    assertThat(
            assertFailure(
                client.put(key, VALUE, WRITER), ConflictException.class, ErrorCode.SUPERSEDED))
        .hasMessageContaining("sequence 9");
  }

  @ParameterizedTest
  @EnumSource(SupersededTerm.class)
  void reportsUnknownOutcomeIfTheDirectAttemptMayBeStored(SupersededTerm term) {
    replicas.forEach(node -> node.directReply = ":0\r\n");

    assertUnknownOutcome(putSupersededValue(term), term);
  }

  @ParameterizedTest
  @EnumSource(SupersededTerm.class)
  void reportsUnknownOutcomeIfAnotherCoordinatorIsSilent(SupersededTerm term) {
    var silentNode = new CompletableFuture<MockNode>();
    replicas.forEach(node -> node.directReply = ":0\r\n");
    cluster.nodes.forEach(
        node ->
            node.dropFilter =
                arguments ->
                    Arrays.equals(arguments[0], "KV.PUT".getBytes(US_ASCII))
                        && silentNode.complete(node));
    var result = putSupersededValue(term);
    waitUntil(() -> countCoordinatedLateWrites() >= 2);

    silentNode.join().kill();

    assertUnknownOutcome(result, term);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SUPERSEDED", "SIBLINGS"})
  void reportsUnknownOutcomeIfAnEarlierAttemptMayHaveStoredTheContext(String code) {
    cluster.nodes.forEach(node -> node.fixedReply = "-" + code + " refused\r\n");
    firstNode.fixedReply = "-UNAVAILABLE the write is durable on 1 node\r\n";

    assertFailure(
        client.put(key, VALUE, LATE_WRITER.withContext("seen")),
        OutcomeUnknownException.class,
        ErrorCode.UNAVAILABLE);
    assertThat(countCoordinatedLateWrites()).isGreaterThan(1);
  }

  @Test
  void supersededHedgeWaitsForTheAttemptThatWasApplied() {
    var gate = new CompletableFuture<Void>();
    cluster.nodes.forEach(node -> node.fixedReply = "-SUPERSEDED a context had seen it\r\n");
    firstNode.fixedReply = "+OK\r\n";
    firstNode.replyGate = gate;

    var result = client.put(key, VALUE, LATE_WRITER.withContext("seen"));
    waitUntil(() -> countCoordinatedLateWrites() >= 2);
    // Lets the hedge's reply arrive first. The expected result is the same in either order.
    gate.completeOnTimeout(null, 200, TimeUnit.MILLISECONDS).join();

    assertThat(result.join()).isEqualTo(WriteOutcome.OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsSupersededOnceTheHedgeIsRefusedToo(boolean isRefusedDirectly) {
    String reply = "-SUPERSEDED " + describeSuperseded(SupersededTerm.TEMPORARY) + "\r\n";
    var gate = new CompletableFuture<Void>();
    replicas.forEach(node -> node.directReply = reply);
    for (MockNode node : cluster.nodes) {
      node.fixedReply = reply;
      node.replyGate = gate;
    }

    var result =
        client.put(key, VALUE, isRefusedDirectly ? LATE_WRITER : LATE_WRITER.withContext("seen"));
    waitUntil(() -> countCoordinatedLateWrites() >= (isRefusedDirectly ? 1 : 2));
    cluster.runOnEventLoop(() -> gate.complete(null));

    assertFailure(result, ConflictException.class, ErrorCode.SUPERSEDED);
  }

  @Test
  void countsVotesThatArriveAfterTheirNodesCountedAsSilent() {
    dropCoordinatedRequests();
    replicas.forEach(node -> node.setFrozen(true));
    var result = client.put(key, VALUE, LATE_WRITER);
    waitForTicks(15);
    replicas.forEach(node -> node.setFrozen(false));

    waitUntil(result::isDone);
    assertThat(result.join()).isEqualTo(WriteOutcome.OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void quorumRefusalCoversAnEarlierValueButNoContext(boolean hasContext) {
    String reply = "-SUPERSEDED " + SupersededTerm.QUORUM_PREFIX + "replaced by sequence 9\r\n";
    replicas.forEach(node -> node.directReply = ":0\r\n");
    cluster.nodes.forEach(node -> node.fixedReply = reply);
    firstNode.fixedReply = "-UNAVAILABLE the write is durable on 1 node\r\n";

    assertFailure(
        client.put(key, VALUE, hasContext ? LATE_WRITER.withContext("seen") : LATE_WRITER),
        hasContext ? OutcomeUnknownException.class : ConflictException.class,
        hasContext ? ErrorCode.UNAVAILABLE : ErrorCode.SUPERSEDED);
  }

  @Test
  void asksAgainIfTheFirstRefusalHasNoQuorum() {
    var hasRefused = new AtomicBoolean();
    replicas.forEach(node -> node.directReply = ":0\r\n");
    for (MockNode node : cluster.nodes) {
      node.dropFilter =
          arguments -> {
            boolean hasQuorum = arguments[0][0] == 'K' && hasRefused.getAndSet(true);
            node.fixedReply =
                "-SUPERSEDED " + (hasQuorum ? SupersededTerm.QUORUM_PREFIX : "") + "replaced\r\n";
            return false;
          };
    }

    assertFailure(
        client.put(key, VALUE, LATE_WRITER), ConflictException.class, ErrorCode.SUPERSEDED);
  }

  @Test
  void retryOfAnInconclusiveRefusalAnnouncesTheEarlierAttempt() {
    replicas.forEach(node -> node.directReply = ":0\r\n");
    for (MockNode node : cluster.nodes) {
      node.dropFilter =
          arguments -> {
            boolean isRetry = arguments.length > 2 && arguments[arguments.length - 2][0] == 'A';
            node.fixedReply = isRetry ? "+HINTED\r\n" : "-SUPERSEDED replaced\r\n";
            return false;
          };
    }

    assertThat(client.put(key, VALUE, LATE_WRITER).join()).isEqualTo(WriteOutcome.HINTED);
    assertThat(cluster.nodes.stream().flatMap(node -> node.commands.stream()))
        .anyMatch(command -> command.endsWith("ATTEMPT 2"));
  }

  @Test
  void refusalHasAKnownOutcomeWithoutAWorkingUntriedNode() {
    var coordinator = new AtomicReference<MockNode>();
    replicas.forEach(node -> node.directReply = ":0\r\n");
    for (MockNode node : cluster.nodes) {
      node.dropFilter =
          arguments -> {
            if (arguments.length > 4
                && arguments[0][0] == 'K'
                && Arrays.equals(arguments[4], LATE_WRITER.writer)) {
              coordinator.compareAndSet(null, node);
              boolean isFinal = arguments[arguments.length - 2][0] == 'A';
              String reply = isFinal ? "+HINTED\r\n" : "-SUPERSEDED replaced\r\n";
              node.fixedReply = coordinator.get() == node ? reply : "-UNAVAILABLE no quorum\r\n";
            }
            return false;
          };
    }

    assertThat(client.put(key, VALUE, LATE_WRITER).join()).isEqualTo(WriteOutcome.HINTED);
  }

  private long countCoordinatedLateWrites() {
    return cluster.nodes.stream()
        .flatMap(node -> node.commands.stream())
        .filter(command -> command.startsWith("KV.PUT") && command.contains("WRITER late"))
        .count();
  }

  @Test
  void writesStayDirectWhileReplicasCatchUp() {
    waitUntilReadsAreDirect();
    // The clock samples of the connections for writes may have aged meanwhile.
    replicas.forEach(node -> node.commands.clear());
    waitUntilWritesAreDirect();
    replicas.forEach(node -> node.directReply = ":0\r\n");
    client.get(key).exceptionally(failure -> null).join();
    for (int index = 0; index < replicas.size(); index++) {
      long vote = ReplicaAck.makeProvisional(ReplicaAck.createVote(1, 1, 1 << index));
      replicas.get(index).directReply = ":" + vote + "\r\n";
    }
    dropCoordinatedRequests();

    assertThat(putValue()).isEqualTo(WriteOutcome.HINTED);
  }

  private static String describeSuperseded(SupersededTerm term) {
    return "replaced by sequence 9" + term.getMessageSuffix();
  }

  private CompletableFuture<WriteOutcome> putSupersededValue(SupersededTerm term) {
    cluster.nodes.forEach(
        node -> node.fixedReply = "-SUPERSEDED " + describeSuperseded(term) + "\r\n");
    return client.put(key, VALUE, LATE_WRITER);
  }

  private void assertUnknownOutcome(CompletableFuture<WriteOutcome> result, SupersededTerm term) {
    assertThat(assertFailure(result, OutcomeUnknownException.class, ErrorCode.UNAVAILABLE))
        .hasMessageEndingWith(describeSuperseded(term));
  }

  @Test
  void reportsRefusalOnlyIfNoReplicaStoredTheWrite() {
    String vote = firstNode.directReply;
    cluster.nodes.forEach(node -> node.fixedReply = "-NOAUTH read-only\r\n");
    replicas.forEach(node -> node.directReply = node.fixedReply);
    assertFailure(client.put(key, VALUE, WRITER), RefusedException.class, ErrorCode.NOAUTH);

    firstNode.directReply = vote;
    assertFailure(
        client.put(key, VALUE, WRITER), OutcomeUnknownException.class, ErrorCode.UNAVAILABLE);
  }

  private void dropCoordinatedRequests() {
    cluster.nodes.forEach(node -> node.dropFilter = arguments -> arguments[0][0] == 'K');
  }

  private WriteOutcome putValue() {
    return client.put(key, VALUE, WRITER).join();
  }

  private static long countDirectWrites(MockNode node) {
    return node.commands.stream().filter(command -> command.startsWith("DIRECT.WRITE")).count();
  }

  @Test
  void resendsOfCoordinatedWritesStopNoDirectAttempt() {
    cluster.nodes.forEach(node -> node.fixedReply = "-UNAVAILABLE no quorum\r\n");
    assertThat(putMany(3 * ResendBudget.MAX_BURST_ATTEMPT_COUNT, WRITER.withContext("seen")))
        .allMatch(write -> write.handle((outcome, failure) -> failure != null).join());
    cluster.nodes.forEach(node -> node.fixedReply = "+HINTED\r\n");
    waitUntil(() -> putValue() == WriteOutcome.OK);

    replicas.forEach(node -> node.directReply = "-SIBLINGS too many\r\n");
    putMany(200, WRITER).forEach(CompletableFuture::join);
    long previousCount = replicas.stream().mapToLong(ClientDirectTest::countDirectWrites).sum();
    putMany(200, WRITER).forEach(CompletableFuture::join);

    assertThat(replicas.stream().mapToLong(ClientDirectTest::countDirectWrites).sum())
        .isGreaterThan(previousCount);
  }

  @Test
  void undecidedWritesStopNoDirectAttempt() {
    replicas.forEach(node -> node.directReply = "-SIBLINGS too many\r\n");
    int writeCount = 4 * ResendBudget.MAX_BURST_ATTEMPT_COUNT;
    assertThat(putMany(writeCount, LATE_WRITER))
        .extracting(CompletableFuture::join)
        .containsOnly(WriteOutcome.HINTED);

    assertThat(countCoordinations(CoordinationReason.UNDECIDED)).isGreaterThanOrEqualTo(writeCount);
  }
}
