package dev.weir.sim.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.cluster.health.PeerState;
import dev.weir.core.request.coordinator.Coordinator;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.RequestMetrics;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.WriteTime;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Limits;
import dev.weir.protocol.WriteOutcome;
import dev.weir.protocol.direct.DirectTime;
import dev.weir.protocol.direct.Recipients;
import dev.weir.protocol.direct.ReplicaAck;
import dev.weir.sim.DirectClient;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DirectRequestTest {
  private static final String KEY = "vehicle";

  private static final int DESCRIBE_MESSAGE_ID = 50;

  private final SimulatedCluster cluster = SimulatedCluster.builder().build();
  private final DirectClient client = new DirectClient(cluster.getSimulator(), () -> 200_000);
  private final List<SimulatedHost> replicas = cluster.getReplicas(KEY);
  private final SimulatedHost first = replicas.get(0);
  private final SimulatedHost second = replicas.get(1);
  private final SimulatedHost third = replicas.get(2);
  private long queueWaitNanos;

  @BeforeEach
  void pollClocks() {
    client.pollClocks(cluster.getHostsAndClones());
    cluster.runFor(Duration.ofMillis(5));
  }

  @Test
  void replicasWithDifferentClocksStoreOneDeltaAndCountEachRequestOnce() {
    second.setClockSkewMs(300);
    third.setClockSkewMs(-300);
    pollClocks();

    assertThat(writeSequence(replicas, 2).getResult()).isEqualTo(WriteOutcome.OK);
    assertThat(writeSequence(replicas, 1).getErrorMessage()).contains("replaced by sequence 2");
    assertThat(readValues(replicas)).containsExactly("v2");
    cluster.runFor(Duration.ofMillis(20));

    assertThat(getState(first)).isEqualTo(getState(second)).isEqualTo(getState(third));
    assertThat(countOutcome(Coordinator.Status::writes, "OK")).isEqualTo(1);
    assertThat(countOutcome(Coordinator.Status::writes, "SUPERSEDED")).isEqualTo(1);
    assertThat(countOutcome(Coordinator.Status::reads, "QUORUM")).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1,0,0", "-501,0,0", "0,1,0", "0,0,501", "0,0,-501"})
  void refusesOutlyingTimes(long stampMs, long horizonMs, long wallMs) {
    WriteTime now = first.getNode().getContext().stamps().getWriteTime();

    Response<Long> vote = writeWithTimeErrors(stampMs, horizonMs, wallMs);

    assertThat(vote.getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(first.getNode().getContext().stamps().getWriteTime()).isEqualTo(now);
    cluster.runFor(Duration.ofMillis(20));
    assertThat(getState(first).isEmpty()).isTrue();
    assertThat(cluster.waitForResponse(writeWithTimeErrors(0, 0, 0)).getResult()).isNotZero();
  }

  @Test
  void batchHasOneResultForEachRecord() {
    WriteTime now = first.getNode().getContext().stamps().getWriteTime();
    var time = new DirectTime(now.stampMs(), now.horizonMs(), now.wallMs());
    var futureTime = new DirectTime(now.stampMs() + 1, now.horizonMs(), now.wallMs());
    var recipients = new Recipients(Recipients.NO_FALLBACK, new long[0]);
    List<Response<Long>> results = Stream.generate(Response<Long>::new).limit(5).toList();

    DirectClient.writeBatch(
        first.getNode().getDirect(),
        List.of(
            new DirectClient.Write(createRequest(5), time, recipients, results.get(0)),
            new DirectClient.Write(createRequest(9), futureTime, recipients, results.get(1)),
            new DirectClient.Write(createRequest(-1), time, recipients, results.get(2)),
            new DirectClient.Write(createRequest(4), time, recipients, results.get(3)),
            new DirectClient.Write(createRequest(6), time, recipients, results.get(4))),
        first.getLoop().getNanos());
    cluster.waitForResponse(results.get(4));

    assertThat(ReplicaAck.isFull(results.get(0).getResult())).isTrue();
    assertThat(results.get(1).getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(results.get(2).getErrorMessage()).contains("sequence -1 is negative");
    assertThat(results.get(3).getErrorMessage()).contains("replaced by sequence 5");
    assertThat(ReplicaAck.isFull(results.get(4).getResult())).isTrue();
    assertThat(getState(first).versions()).singleElement().matches(it -> it.dot().sequence() == 6);
    assertThat(first.getNode().getDirect().getInFlightCount()).isZero();
  }

  /** A batch retains all of its values until the sync, and 1.5 KB of a frame expand to 1 MiB. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void admissionCountsEveryValueOfBatch(boolean areValuesStored) {
    first.getDisk().setCondition(SimulatedDisk.Condition.STALLED);
    WriteTime now = first.getNode().getContext().stamps().getWriteTime();
    var time = new DirectTime(now.stampMs(), now.horizonMs(), now.wallMs());
    var futureTime = new DirectTime(now.stampMs() + 1, now.horizonMs(), now.wallMs());
    var recipients = new Recipients(Recipients.NO_FALLBACK, new long[0]);
    var value = new byte[Limits.MAX_VALUE_BYTES];
    long maxBytes = first.getNode().getContext().settings().get(Coordinator.MAX_WRITE_BYTES);
    var writes = new ArrayList<DirectClient.Write>();
    writes.add(new DirectClient.Write(createRequest(1), time, recipients, new Response<>()));
    for (int sequence = 2; sequence < 2 + maxBytes / value.length; sequence++) {
      var request = new WriteRequest(Key.of(KEY), value, "w".getBytes(UTF_8), sequence, null, 0);
      writes.add(
          new DirectClient.Write(
              request, areValuesStored ? time : futureTime, recipients, new Response<>()));
    }

    DirectClient.writeBatch(first.getNode().getDirect(), writes, first.getLoop().getNanos());
    Response<Long> refused = writeWithTimeErrors(0, 0, 0);
    first.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY);
    cluster.runFor(Duration.ofMillis(100));

    assertThat(refused.getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(refused.getErrorMessage()).contains("bytes are in flight");
    assertThat(first.getNode().getDirect().getInFlightCount()).isZero();
  }

  @Test
  void laterBatchWithEarlierDeadlineExpiresFirst() {
    first.getDisk().setCondition(SimulatedDisk.Condition.STALLED);
    Response<Long> earlierVote = writeWithTimeErrors(0, 0, 0);
    queueWaitNanos = Duration.ofMillis(990).toNanos();
    Response<Long> laterVote = writeWithTimeErrors(0, 0, 0);

    cluster.runFor(Duration.ofMillis(520));
    assertThat(laterVote.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(first.getNode().getDirect().getInFlightCount()).isEqualTo(1);
    cluster.runFor(Duration.ofMillis(490));

    assertThat(earlierVote.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(first.getNode().getDirect().getInFlightCount()).isZero();
  }

  @Test
  void stalledDiskAnswersWithinTwoThirdsOfTheTimeout() {
    first.getDisk().setCondition(SimulatedDisk.Condition.STALLED);

    Response<Long> vote = writeWithTimeErrors(0, 0, 0);
    cluster.runFor(Duration.ofMillis(1_010));

    assertThat(vote.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(writeWithTimeErrors(0, 0, 0).getErrorMessage()).contains("disk is slow");
  }

  @Test
  void requestThatWaitedToStartIsAnsweredWithinTheTimeout() {
    first.getDisk().setCondition(SimulatedDisk.Condition.STALLED);
    queueWaitNanos = Duration.ofMillis(990).toNanos();

    Response<Long> vote = writeWithTimeErrors(0, 0, 0);
    cluster.runFor(Duration.ofMillis(520));

    assertThat(vote.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void primaryForwardsToSkippedReplicaOrElseToFallback() {
    writeSequence(List.of(first, second), 1);
    cluster.runFor(Duration.ofMillis(20));
    assertThat(getState(third)).isEqualTo(getState(first));

    third.crash();
    cluster.runFor(Duration.ofMillis(300));
    writeSequence(List.of(first, second), 2);
    cluster.runFor(Duration.ofMillis(20));
    assertThat(cluster.getDurableValues(cluster.getFallbacks(KEY).get(0), KEY))
        .containsExactly("v2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void supersededWriteReachesNoFallback(boolean namesFallback) {
    SimulatedHost fallback = cluster.getFallbacks(KEY).get(0);
    writeSequence(replicas, 9).getResult();
    third.crash();
    cluster.runFor(Duration.ofMillis(300));

    assertThat(
            writeSequence(List.of(first, second), namesFallback ? fallback : null, 1)
                .getErrorCode())
        .isEqualTo(ErrorCode.SUPERSEDED);
    cluster.runFor(Duration.ofMillis(20));
    assertThat(getState(fallback).isEmpty()).isTrue();
  }

  @Test
  void fallbackGivesHintedAndHandsTheWriteToTheReplicas() {
    SimulatedHost fallback = cluster.getFallbacks(KEY).get(0);
    second.getLoop().pause();
    third.crash();

    assertThat(writeSequence(List.of(first, second), fallback, 1).getResult())
        .isEqualTo(WriteOutcome.HINTED);
    assertThat(writeSequence(List.of(first), fallback, 2).getResult())
        .isEqualTo(WriteOutcome.HINTED);
    assertThat(cluster.getDurableValues(fallback, KEY)).containsExactly("v2");

    first.crash();
    second.getLoop().resume();
    third.start();
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(cluster.getDurableValues(third, KEY)).containsExactly("v2");
  }

  @Test
  void replacedFallbackThatHasNotLearnedOfItsSuccessorIsNoCopy() {
    SimulatedHost replaced = cluster.getFallbacks(KEY).get(0);
    cluster.isolateHost(replaced);
    cluster.runFor(Duration.ofSeconds(20));
    cluster.startClone(replaced, new DiskImage());
    cluster.runFor(Duration.ofSeconds(20));
    cluster.callNode(
        first, node -> node.getOperations().replaceNode(replaced.getId(), replaced.getId(), false));
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(first.getView().hasAddressConflict(replaced.getDescriptor())).isTrue();
    assertThat(replaced.getView().hasAddressConflict(replaced.getDescriptor())).isFalse();
    pollClocks();

    assertNoResult(writeSequence(List.of(first), replaced, 1));
  }

  @Test
  void bannedFallbackThatHasNotLearnedOfItsBanIsNoCopy() {
    SimulatedHost fallback = cluster.getFallbacks(KEY).get(0);
    cluster.isolateHost(fallback);
    assertThat(writeSequence(List.of(first), fallback, 1).isSuccess()).isTrue();

    banHost(fallback);

    assertNoResult(writeSequence(List.of(first), fallback, 2));
  }

  @Test
  void readFetchesFromAnotherReplicaIfPrimaryIsBehindOrPaused() {
    writeSequence(replicas, 1);
    cluster.isolateHost(first);
    writeSequence(List.of(second, third), 2);

    assertThat(readValues(List.of(first, second))).containsExactly("v2");
    first.getLoop().pause();
    assertThat(readValues(replicas)).containsExactly("v2");
  }

  @Test
  void replicaThatIsCatchingUpCountsAsCopyButForNoQuorum() {
    writeSequence(replicas, 1);
    third.crash();
    first.replaceDisk(new DiskImage());
    first.start();
    cluster.runFor(Duration.ofSeconds(5));
    pollClocks();

    assertThat(writeSequence(List.of(first, second), 2).getResult()).isEqualTo(WriteOutcome.HINTED);
    assertNoResult(readKey(List.of(first, second)));
    cluster.runFor(Duration.ofMillis(20));
    assertThat(cluster.getDurableValues(first, KEY)).containsExactly("v2");
  }

  @Test
  void bannedReplicaThatHasNotLearnedOfItsBanCompletesNoQuorum() {
    cluster.isolateHost(third);
    assertThat(writeSequence(List.of(first, third), 1).isSuccess()).isTrue();

    banHost(third);

    assertNoResult(writeSequence(List.of(first, third), 2));
  }

  private void banHost(SimulatedHost host) {
    var removal =
        cluster.submitCall(
            first, node -> node.getOperations().removeNode(host.getId(), true, true, false));
    while (!first.getView().isBanned(host.getId())) {
      assertThat(removal).isNotCompletedExceptionally();
      pollClocks();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowOrPausedNodeIsCooledWithin500MsWithoutCoordinatedWrites(boolean isPaused) {
    runLoad(1_000);
    if (isPaused) {
      third.getLoop().pause();
    } else {
      third.getDisk().setSyncLatency(Duration.ofMillis(40));
    }

    runLoad(500);

    assertThat(first.getNode().getHealth().getState(third.getId())).isEqualTo(PeerState.COOLING);
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 70, 80, 90})
  void slowDiskIsCooledWithin500MsAlthoughProbesOutlastTheirInterval(int syncLatencyMs) {
    runLoad(1_000);
    third.getDisk().setSyncLatency(Duration.ofMillis(syncLatencyMs));

    runLoad(500);

    assertThat(List.of(first, second))
        .allMatch(host -> !host.getNode().getHealth().isUsable(third.getId()));
  }

  @Test
  void transferTargetStoresAForwardedWriteBeforeItsFirstSync() {
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> id != DESCRIBE_MESSAGE_ID);
    SimulatedHost target = cluster.addHost();
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(first.getNode().getContext().stamps().getWriteTime().horizonMs()).isPositive();
    cluster.callNode(first, node -> node.getOperations().hangTransfers(null, Integer.MAX_VALUE));
    cluster.callNode(first, node -> node.getOperations().addNodes(List.of(target.getId()), false));
    cluster.runFor(Duration.ofSeconds(3));
    String key =
        IntStream.range(0, 1_000)
            .mapToObj(index -> "key" + index)
            .filter(each -> cluster.getPlacement(each).isTransferTarget(target.getId()))
            .findFirst()
            .orElseThrow();
    pollClocks();

    var request =
        new WriteRequest(Key.of(key), "v".getBytes(UTF_8), "w".getBytes(UTF_8), 1, null, 0);
    client.write(cluster.getReplicas(key), request, new Response<>());
    cluster.runFor(Duration.ofMillis(50));

    assertThat(cluster.getDurableValues(target, key)).containsExactly("v");
  }

  private void runLoad(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 5) {
      client.write(replicas, createRequest(cluster.getSimulator().getNanos()), new Response<>());
      pollClocks();
    }
  }

  private static WriteRequest createRequest(long sequence) {
    byte[] value = ("v" + sequence).getBytes(UTF_8);
    return new WriteRequest(Key.of(KEY), value, "w".getBytes(UTF_8), sequence, null, 3_600);
  }

  private Response<Long> writeWithTimeErrors(long stampMs, long horizonMs, long wallMs) {
    WriteTime now = first.getNode().getContext().stamps().getWriteTime();
    var time =
        new DirectTime(now.stampMs() + stampMs, now.horizonMs() + horizonMs, now.wallMs() + wallMs);
    var vote = new Response<Long>();
    long nowNanos = first.getLoop().getNanos();
    var recipients = new Recipients(Recipients.NO_FALLBACK, new long[0]);
    DirectClient.writeBatch(
        first.getNode().getDirect(),
        List.of(new DirectClient.Write(createRequest(1), time, recipients, vote)),
        nowNanos - queueWaitNanos);
    return vote;
  }

  private Response<WriteOutcome> writeSequence(List<SimulatedHost> recipients, long sequence) {
    return writeSequence(recipients, null, sequence);
  }

  private Response<WriteOutcome> writeSequence(
      List<SimulatedHost> recipients, SimulatedHost fallback, long sequence) {
    var response = new Response<WriteOutcome>();
    client.write(recipients, fallback, createRequest(sequence), response);
    return cluster.waitForResponse(response);
  }

  private Response<ReadResult> readKey(List<SimulatedHost> recipients) {
    var response = new Response<ReadResult>();
    client.read(recipients, Key.of(KEY), response);
    return cluster.waitForResponse(response);
  }

  private List<String> readValues(List<SimulatedHost> recipients) {
    return SimulatedCluster.decodeValues(readKey(recipients).getResult().siblings());
  }

  private KeyState getState(SimulatedHost host) {
    return host.getStore().getState(cluster.getPlacement(KEY).partitionIndex(), Key.of(KEY));
  }

  private long countOutcome(Function<Coordinator.Status, RequestMetrics.Status> kind, String name) {
    return cluster.getHosts().stream()
        .map(host -> kind.apply(host.getNode().getCoordinator().getStatus()))
        .mapToLong(status -> status.outcomeCounts().getOrDefault(name, 0L))
        .sum();
  }

  private static void assertNoResult(Response<?> response) {
    assertThat(response.getErrorMessage()).contains(DirectClient.NO_RESULT);
  }
}
