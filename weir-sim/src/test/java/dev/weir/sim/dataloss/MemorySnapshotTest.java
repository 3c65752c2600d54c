package dev.weir.sim.dataloss;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.cluster.time.FrameStamps;
import dev.weir.core.net.StampRule;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.range.RangeQuery;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.Origin;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.Limits;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.DirectClient;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.version.DotAllocatorSnapshot;
import dev.weir.sim.version.SingleKeyScenario;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The first replica resumes with the memory, disk and clocks of an earlier time. A suspension keeps
 * that state, and the test gives the other replicas what the node wrote after the snapshot.
 */
class MemorySnapshotTest extends SingleKeyScenario {
  private static final int SNAPSHOT_AGE_SECONDS = 20;
  private static final Set<Integer> READ_MESSAGE_IDS = Set.of(3, 4, 112, 118, 240, 246);

  MemorySnapshotTest() {
    super(5);
    fixture.runSeconds(15);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resumedCoordinatorReusesNoDot(boolean isClockConfirmed) {
    if (!isClockConfirmed) {
      rebootAllHostsExceptOneFallback();
    }
    checkWriteAfterSnapshot(SNAPSHOT_AGE_SECONDS);
  }

  @Test
  void coordinatorThatResumesFromARecentSnapshotReusesNoDot() {
    checkWriteAfterSnapshot(1);

    assertThat(getStamps(first).getSuspensionCount()).isOne();
  }

  /** The two running replicas cannot tell this from a pause (journal/bugs/VE-16.md). */
  @Test
  void readFromARecentSnapshotSucceedsAndItsContextRemovesNoUnseenWrite()
      throws ReflectiveOperationException {
    resumeWithReadMessagesOnly(1);
    assertThat(cluster.readValues(third, KEY)).containsExactly("before");
    cluster.getNetwork().heal();
    // The forgotten write has spent the snapshot's token.
    var snapshot = new DotAllocatorSnapshot(first);
    var request = new WriteRequest(Key.of("other"), new byte[1], null, 0, null, 0);
    cluster.waitForResponse(cluster.submitWrite(first, request)).getResult();
    snapshot.restoreMemory();

    // Enough actors and time for a context to raise a floor, if a complete time allowed it.
    for (SimulatedHost coordinator : List.of(first, third, fallbacks.get(0), fallbacks.get(1))) {
      writeKey(coordinator, null, 0, "after", readContext(third), 0).getResult();
      fixture.runSeconds(20);
    }
    writeKey(first, null, 0, null, readContext(first), 0).getResult();
    second.start();
    waitUntilWatermarkPassesNow();

    assertReplicasHold("forgotten");
  }

  @Test
  void recentSnapshotLosesNoWriteWhileAReplicaIsDown() {
    third.crash();
    fixture.runSeconds(10);
    resumeFromSnapshot(List.of(second), 1);
    cluster.getNetwork().heal();
    cluster.getNetwork().delayFrames(second.getId(), ReplicaProtocol.WRITE_REPLY.id(), 1);

    writeKey(first, null, 0, "after", null, 0).getResult();

    third.start();
    assertReplicasHold("before", "forgotten", "after");
  }

  @Test
  void resumedReplicaGivesNoVoteForADirectRead() {
    resumeWithReadMessagesOnly(SNAPSHOT_AGE_SECONDS);
    var client = new DirectClient(cluster.getSimulator(), () -> 100_000);
    List<SimulatedHost> recipients = List.of(first, third);
    client.pollClocks(recipients);
    fixture.runSeconds(0.01);
    var read = new Response<ReadResult>();

    client.read(recipients, Key.of(KEY), read);

    assertThat(cluster.waitForResponse(read).isSuccess()).isFalse();
  }

  private void checkWriteAfterSnapshot(int ageSeconds) {
    // A member that is down stops the horizon. A new horizon would renew the dot too.
    fallbacks.get(0).crash();
    fixture.runSeconds(10);
    resumeFromSnapshot(List.of(second, third), ageSeconds);
    cluster.getNetwork().heal();

    writeKey(first, null, 0, "after", null, 0).getResult();

    fallbacks.get(0).start();
    assertReplicasHold("before", "forgotten", "after");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, SNAPSHOT_AGE_SECONDS})
  void dropsRaftMessageOfAResumedVoter(int ageSeconds) {
    resumeFromSnapshot(List.of(), ageSeconds);
    StampRule rule =
        second.getNode().getContext().messenger().getRegisteredTypes().stream()
            .filter(type -> type.id() == RAFT_MESSAGE_ID)
            .findFirst()
            .orElseThrow()
            .safety()
            .stamps();
    ByteBuf header = Unpooled.buffer();
    new FrameStamps(first.getNode().getContext()).writeTime(header);

    boolean isAccepted =
        new FrameStamps(second.getNode().getContext()).handleTime(first.getId(), rule, header);

    assertThat(isAccepted).isEqualTo(ageSeconds == 1);
  }

  @Test
  void delayedOwnCopyIsNotOvertakenByTheNextWrite() {
    third.crash();
    fixture.runSeconds(3);

    var put = submitWrite(first, "writer", 1, "value", null, 3_600);
    var delete = submitWrite(first, "writer", 2, null, null, 0);

    assertThat(cluster.waitForResponse(put).getResult()).isEqualTo(WriteOutcome.OK);
    assertThat(cluster.waitForResponse(delete).getResult()).isEqualTo(WriteOutcome.OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noFallbackStoresAWriteThatTheDelayedOwnCopyRefuses(boolean isSecondPaused) {
    for (int i = 0; i < Limits.MAX_SIBLING_COUNT; i++) {
      writeKey(first, null, 0, "sibling", null, 0).getResult();
    }
    third.crash();
    if (!isSecondPaused) {
      second.crash();
    }
    fixture.runSeconds(3);
    if (isSecondPaused) {
      second.getLoop().pause();
    }

    assertThat(writeKey(first, null, 0, "refused", null, 0).isSuccess()).isFalse();

    assertThat(fallbacks)
        .allMatch(host -> host.getNode().getReplica().getStatus().writeCount() == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void resumedReplicaCountsForNoQuorumRead(int coordinatorIndex) {
    resumeWithReadMessagesOnly(SNAPSHOT_AGE_SECONDS);

    var read = cluster.submitRead(replicas.get(coordinatorIndex), KEY, false);

    assertThat(cluster.waitForResponse(read).isSuccess()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void resumedReplicaCountsForNoRangeRead(int coordinatorIndex) {
    resumeWithReadMessagesOnly(SNAPSHOT_AGE_SECONDS);
    SimulatedHost coordinator = replicas.get(coordinatorIndex);
    var read = new Response<RangeResult>();
    var query = new RangeQuery(Key.of(KEY), KeyRange.ALL, 3);

    coordinator.getNode().getRanges().readRange(query, coordinator.getLoop().getNanos(), read);

    assertThat(cluster.waitForResponse(read).isSuccess()).isFalse();
  }

  /** Only the second replica, which is down, has the acknowledged value. */
  private void resumeWithReadMessagesOnly(int ageSeconds) {
    resumeFromSnapshot(List.of(second), ageSeconds);
    second.crash();
    cluster.getNetwork().heal();
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                READ_MESSAGE_IDS.contains(id) || !List.of(from, to).contains(first.getId()));
  }

  private void resumeFromSnapshot(List<SimulatedHost> holders, int ageSeconds) {
    writeKey(first, null, 0, "before", null, 0).getResult();
    fixture.runSeconds(0.1);
    Version before = getState(first).versions().get(0);
    cluster.getNetwork().setFrameFilter((from, to, id) -> !to.equals(first.getId()));
    fixture.runSeconds(0.01);
    first.getLoop().suspend();
    fixture.runSeconds(ageSeconds);

    Version forgotten =
        Version.ofValue(
                new Dot(before.dot().actor(), before.dot().sequence() + 1, 0),
                before.writtenAtMs() + 1_000,
                Version.NEVER_EXPIRES,
                "forgotten".getBytes(UTF_8))
            .withStamp(before.timestampMs() + 1_000, before.horizonMs());
    KeyState write = KeyState.ofWrite(forgotten, VersionVector.EMPTY);
    for (SimulatedHost host : holders) {
      host.getStore()
          .apply(fixture.getPartitionIndex(KEY), Key.of(KEY), write, Origin.REPAIR, result -> {});
    }

    fixture.runSeconds(0.01);
    first.setClockSkewMs(-ageSeconds * 1_000L);
    first.getLoop().resume();
  }
}
