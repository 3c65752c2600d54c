package dev.weir.sim.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.MessageType;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.version.Key;
import dev.weir.core.version.Version;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Limits;
import dev.weir.protocol.ReadSource;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.runtime.SimulatedNetwork.Conditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A key whose values exceed one reply is read in parts. */
class LargeKeyReadTest {
  private static final String KEY = "large";
  private static final int WRITER_COUNT = 12;

  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(5).build();
  private final List<SimulatedHost> replicas = cluster.getReplicas(KEY);
  private final SimulatedHost coordinator = cluster.getFallbacks(KEY).get(0);
  private final long[] sequences = new long[WRITER_COUNT];

  private static byte[] createValue(int writerIndex, long sequence) {
    byte[] value = new byte[writerIndex == 0 ? 0 : Limits.MAX_VALUE_BYTES / (1 + writerIndex % 3)];
    Arrays.fill(value, (byte) (WRITER_COUNT * sequence + writerIndex));
    return value;
  }

  private Response<WriteOutcome> submitWrite(int writerIndex) {
    return submitWrite(replicas.get(0), writerIndex);
  }

  private Response<WriteOutcome> submitWrite(SimulatedHost host, int writerIndex) {
    long sequence = ++sequences[writerIndex];
    byte[] writer = Integer.toString(writerIndex).getBytes(UTF_8);
    return cluster.submitWrite(
        host,
        new WriteRequest(
            Key.of(KEY), createValue(writerIndex, sequence), writer, sequence, null, 0));
  }

  private void writeSiblings() {
    for (int index = 0; index < WRITER_COUNT; index++) {
      cluster.waitForResponse(submitWrite(index)).getResult();
    }
    cluster.waitUntilConverged();
    cluster.runFor(Duration.ofSeconds(3));
  }

  private void assertSiblings(
      Response<ReadResult> read, ReadSource expectedSource, long[] minSequences) {
    ReadResult result = cluster.waitForResponse(read).getResult();
    assertThat(result.source()).isEqualTo(expectedSource);
    assertThat(result.siblings().size()).isEqualTo(WRITER_COUNT);
    for (Version sibling : result.siblings()) {
      int writerIndex = Integer.parseInt(sibling.dot().actor().toString());
      long sequence = sibling.dot().sequence();
      assertThat(sequence).isGreaterThanOrEqualTo(minSequences[writerIndex]);
      assertThat(Arrays.mismatch(sibling.value(), createValue(writerIndex, sequence)))
          .isEqualTo(-1);
    }
  }

  private Response<ReadResult> runReadUntilFirstPart() {
    int messageId = ReplicaProtocol.READ_VALUES.id();
    long frameCount = cluster.getNetwork().getFrameCount(messageId);
    Response<ReadResult> read = cluster.submitRead(coordinator, KEY, false);
    cluster.runUntil(
        () -> cluster.getNetwork().getFrameCount(messageId) > frameCount,
        SimulatedCluster.REQUEST_TIMEOUT);
    return read;
  }

  private void assertNoHeapIsReserved() {
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(coordinator.getNode().getContext().store().getValueBudget().getUsedBytes()).isZero();
  }

  @Test
  void noFrameExceedsOnePart() {
    writeSiblings();
    var frameSizes = new IntSummaryStatistics();
    cluster.getNetwork().setFrameListener(frame -> frameSizes.accept(frame.length));

    Response<ReadResult> read = cluster.submitRead(coordinator, KEY, false);

    assertSiblings(read, ReadSource.QUORUM, sequences);
    assertThat((long) frameSizes.getMax()).isLessThan(ValueBudget.MAX_PART_BYTES);
    assertThat(cluster.getNetwork().getSentBytes(TrafficClass.RANGE))
        .isLessThan(2 * read.getResult().getValueBytes());
    assertNoHeapIsReserved();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void readSurvivesAReplicaThatPausesBetweenParts(int replicaIndex) {
    writeSiblings();
    Response<ReadResult> read = runReadUntilFirstPart();
    replicas.get(replicaIndex).getLoop().pause();

    assertSiblings(read, ReadSource.QUORUM, sequences);
  }

  /** As with stalled disk reads: the replica still answers with the metadata in its cache. */
  private void dropValueReadsOf(SimulatedHost replica) {
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                id != ReplicaProtocol.READ_VALUES.id() || !receiver.equals(replica.getId()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void readDoesNotWaitForAReplacedValueOfAStalledReplica(int replicaIndex) {
    writeSiblings();
    dropValueReadsOf(replicas.get(replicaIndex));
    cluster.getNetwork().delayFrames(coordinator.getId(), ReplicaProtocol.READ_VALUES.id(), 50);
    long[] minSequences = sequences.clone();

    Response<ReadResult> read = runReadUntilFirstPart();
    submitWrite(1);

    assertSiblings(read, ReadSource.QUORUM, minSequences);
  }

  /** With one holder, the other two replicas are a quorum without the value. */
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 1", "2, 2", "0, 1", "0, 2", "1, 0", "1, 2"})
  void readDoesNotWaitForAValueThatTheOtherReplicaOfItsQuorumLacks(
      int stalledIndex, int holderIndex) {
    writeSiblings();
    long[] minSequences = stalledIndex == holderIndex ? sequences.clone() : sequences;
    SimulatedHost stalled = replicas.get(stalledIndex);
    List<NodeId> holderIds = List.of(stalled.getId(), replicas.get(holderIndex).getId());
    List<Integer> copyingIds = listBackgroundMessageIds();
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                !copyingIds.contains(id)
                    && (id != ReplicaProtocol.WRITE.id() || holderIds.contains(receiver))
                    && (id != ReplicaProtocol.READ_VALUES.id()
                        || !receiver.equals(stalled.getId())));
    submitWrite(stalled, 1);
    cluster.runFor(Duration.ofMillis(30));

    assertSiblings(cluster.submitRead(coordinator, KEY, false), ReadSource.QUORUM, minSequences);
  }

  @Test
  void readWaitsForTwoSlowReplicasBesideOneThatLacksTheKey() {
    SimulatedHost lagging = replicas.get(2);
    writeSiblings();
    lagging.getStore().corruptKey(cluster.getPlacement(KEY).partitionIndex(), Key.of(KEY));
    List<Integer> copyingIds = listBackgroundMessageIds();
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) -> !copyingIds.contains(id) && id != ReplicaProtocol.WRITE.id());
    cluster.getNetwork().delayFrames(coordinator.getId(), ReplicaProtocol.READ_VALUES.id(), 5);
    Response<ReadResult> read = runReadUntilFirstPart();
    long stateReadCount = cluster.getNetwork().getFrameCount(ReplicaProtocol.LIVE_READ.id());
    replicas.subList(0, 2).forEach(replica -> replica.getLoop().pause());
    cluster.runFor(Duration.ofMillis(300));
    replicas.subList(0, 2).forEach(replica -> replica.getLoop().resume());

    assertSiblings(read, ReadSource.QUORUM, sequences);
    assertThat(cluster.getNetwork().getFrameCount(ReplicaProtocol.LIVE_READ.id()))
        .isEqualTo(stateReadCount);
  }

  private List<Integer> listBackgroundMessageIds() {
    return coordinator.getNode().getContext().messenger().getRegisteredTypes().stream()
        .filter(type -> type.trafficClass() == TrafficClass.BACKGROUND)
        .map(MessageType::id)
        .toList();
  }

  @Test
  void readFailsAndReleasesItsHeapIfNoPartArrives() {
    writeSiblings();
    Response<ReadResult> read = runReadUntilFirstPart();
    replicas.forEach(replica -> replica.getLoop().pause());

    assertThat(cluster.waitForResponse(read).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertNoHeapIsReserved();
  }

  @Test
  void staleReadFetchesAllPartsFromOneReplica() {
    writeSiblings();
    replicas.subList(1, 3).forEach(replica -> replica.getLoop().pause());

    assertSiblings(cluster.submitRead(coordinator, KEY, true), ReadSource.STALE, sequences);
  }

  /** Each request for a part arrives after its values were replaced. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, WRITER_COUNT})
  void continuousWritesStarveNoRead(int activeWriterCount) {
    writeSiblings();
    cluster.getNetwork().delayFrames(coordinator.getId(), ReplicaProtocol.READ_VALUES.id(), 100);
    long[] minSequences = sequences.clone();

    Response<ReadResult> read = runReadUntilFirstPart();
    while (!read.isDone()) {
      for (int index = 0; index < activeWriterCount; index++) {
        submitWrite(index);
      }
      cluster.runFor(Duration.ofMillis(50));
    }

    assertSiblings(read, ReadSource.QUORUM, minSequences);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void readsOnAFaultyNetworkAreCurrentOrRefused(long seed) {
    writeSiblings();
    var random = new Random(seed);
    long[] acknowledgedSequences = sequences.clone();
    cluster.getNetwork().setConditions(new Conditions(0.03, 0.05, 0.2, 40));
    int successCount = 0;
    for (int step = 0; step < 15; step++) {
      int writerIndex = random.nextInt(WRITER_COUNT);
      Response<WriteOutcome> write = cluster.waitForResponse(submitWrite(writerIndex));
      if (write.getErrorCode() == null && write.getResult() == WriteOutcome.OK) {
        acknowledgedSequences[writerIndex] = sequences[writerIndex];
      }
      List<Response<ReadResult>> reads = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        reads.add(cluster.submitRead(cluster.getHost(random.nextInt(5)), KEY, false));
        cluster.runFor(Duration.ofMillis(random.nextInt(30)));
        submitWrite(random.nextInt(WRITER_COUNT));
      }
      for (Response<ReadResult> read : reads) {
        if (cluster.waitForResponse(read).getErrorCode() == null) {
          assertSiblings(read, ReadSource.QUORUM, acknowledgedSequences);
          successCount++;
        }
      }
    }
    assertThat(successCount).isGreaterThan(35);
    cluster.getNetwork().heal();
    cluster.waitUntilConverged();
    assertNoHeapIsReserved();
  }
}
