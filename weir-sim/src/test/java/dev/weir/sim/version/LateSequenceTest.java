package dev.weir.sim.version;

import static dev.weir.sim.RepairFixture.DESCRIBE_MESSAGE_ID;
import static dev.weir.sim.RepairFixture.FETCH_MESSAGE_ID;
import static dev.weir.sim.RepairFixture.HINT_OFFER_MESSAGE_ID;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.DirectClient;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A hinted higher sequence reaches the replicas after they have answered OK to a lower one. */
class LateSequenceTest extends SingleKeyScenario {
  LateSequenceTest() {
    super(5);
  }

  @Test
  void restartThatGotOkIsReadAfterAHintOfTheHigherSequenceArrives() {
    restartBeforeHandoff();
    deliverHigherSequence();
    assertReadsReturn("writer:2", replicas);

    assertThat(putSequence(first, 5, 0).getResult()).isEqualTo(WriteOutcome.OK);
    assertReadsReturn("writer:5", replicas);
  }

  @Test
  void restartThatGotOkIsReadAfterEachReplicaIsRebootedOrRefilled() {
    restartBeforeHandoff();
    deliverHigherSequence();

    for (SimulatedHost replica : replicas) {
      if (replica == first) {
        replica.cutPower();
      } else {
        replica.replaceDisk(new DiskImage());
      }
      replica.start();
      fixture.waitUntil(() -> fixture.isCaughtUp(replica, KEY), TIMEOUT);
      assertReadsReturn("writer:2", replicas);
    }
  }

  @Test
  void restartThatGotOkIsReadFromAQuorumInWhichOneReplicaHasTheHigherSequence() {
    KeyState higher = restartBeforeHandoff();
    dropMessages(HINT_OFFER_MESSAGE_ID, FETCH_MESSAGE_ID);
    storeRestartAfterHigherSequence(higher, third);
    second.crash();
    assertThat(getState(first).vector().countWriterEntries()).isOne();

    assertReadsReturn("writer:2", List.of(first, third));
  }

  @Test
  void refilledReplicaShowsARestartThatOnlyOneOfItsSourcesShows() {
    startRefillFromUnequalSources();
    fixture.storeState(KEY, getState(third), first);

    assertRefilledReplicaShowsRestart();
  }

  @Test
  void refilledReplicaShowsARestartIfAHintArrivesBetweenTheComparisonAndTheFetch() {
    KeyState higher = startRefillFromUnequalSources();
    // A pass that begins soon after the start is repeated, which would compare the key again.
    dropMessages(HINT_OFFER_MESSAGE_ID, DESCRIBE_MESSAGE_ID, FETCH_MESSAGE_ID);
    fixture.runSeconds(10);
    allowOnlyRefill();
    long fetchCount = cluster.getNetwork().getFrameCount(FETCH_MESSAGE_ID);
    cluster.getNetwork().delayFrames(first.getId(), FETCH_MESSAGE_ID, 500);
    fixture.waitUntil(
        () -> cluster.getNetwork().getFrameCount(FETCH_MESSAGE_ID) > fetchCount, TIMEOUT);
    assertThat(getState(first).isEmpty()).isTrue();
    fixture.storeState(KEY, higher, first);

    assertRefilledReplicaShowsRestart();
  }

  /** The cluster's horizon stalls while the fallbacks are cut off. */
  @Test
  void expiredHigherSequenceKeepsALowerOneThatWasWrittenDuringTheSamePartition() {
    writeHigherSequenceToFallbacks();
    fixture.runSeconds(20);
    assertThat(putSequence(first, 2, 0).getResult()).isEqualTo(WriteOutcome.OK);
    deliverHigherSequence();

    assertReadsReturn("writer:2", replicas);
    putSequence(first, 3, 0).getResult();
    assertReadsReturn("writer:3", replicas);
  }

  /** The coordinator first stamps the write with a clock that has missed its own downtime. */
  @Test
  void expiredHigherSequenceKeepsALowerOneThatIsStampedAgain() {
    third.cutPower();
    writeHigherSequenceToFallbacks();
    fixture.runSeconds(30);
    cluster.isolateHost(third);
    third.start();
    fixture.runSeconds(3);
    var write = submitWrite(third, "writer", 2, "writer:2", null, 0);
    fixture.runSeconds(0.8);
    cluster.getNetwork().heal();

    cluster.waitForResponse(write).getResult();
    assertReplicasHold("writer:2");
  }

  /** A node without a view does not know that every member accepts a trailing horizon. */
  @Test
  void expiredHigherSequenceKeepsADirectWriteThatAlsoGoesToAnEmptyNode() {
    writeHigherSequenceToFallbacks();
    fixture.runSeconds(20);
    third.replaceDisk(new DiskImage());
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) -> !to.equals(third.getId()) || id == GET_TIME_MESSAGE_ID + 128);
    third.start();
    fixture.runSeconds(5);
    assertThat(getStamps(third).hasHeardFromPeer()).isTrue();
    var client = new DirectClient(cluster.getSimulator(), () -> 100_000);
    client.pollClocks(replicas);
    fixture.runSeconds(0.005);

    var write = new Response<WriteOutcome>();
    client.write(
        replicas.stream().filter(client::hasCurrentClock).toList(),
        new WriteRequest(
            Key.of(KEY), "writer:2".getBytes(UTF_8), "writer".getBytes(UTF_8), 2, null, 0),
        write);
    assertThat(cluster.waitForResponse(write).getResult()).isEqualTo(WriteOutcome.OK);
    cluster.getNetwork().heal();

    assertReplicasHold("writer:2");
  }

  @Test
  void higherSequenceReplacesALowerOneThatWasWrittenWithinItsPeriod() {
    writeHigherSequenceToFallbacks();
    fixture.runSeconds(5);
    assertThat(putSequence(first, 2, 0).getResult()).isEqualTo(WriteOutcome.OK);
    deliverHigherSequence();

    assertThat(replicas).allMatch(host -> fixture.getValues(host, KEY).isEmpty());
    assertThat(putSequence(first, 1, 0).getErrorCode()).isEqualTo(ErrorCode.SUPERSEDED);
    fixture.runSeconds(15);
    assertThat(putSequence(first, 3, 0).getResult()).isEqualTo(WriteOutcome.OK);
    assertReadsReturn("writer:3", replicas);
  }

  /** Only {@code second} shows the restart. Returns the higher sequence. */
  private KeyState startRefillFromUnequalSources() {
    KeyState higher = restartBeforeHandoff();
    allowOnlyRefill();
    storeRestartAfterHigherSequence(higher, third);
    first.replaceDisk(new DiskImage());
    first.start();
    return higher;
  }

  private void allowOnlyRefill() {
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                id != HINT_OFFER_MESSAGE_ID
                    && (from.equals(first.getId())
                        || (id != FETCH_MESSAGE_ID && id != DESCRIBE_MESSAGE_ID)));
  }

  private void assertRefilledReplicaShowsRestart() {
    fixture.waitUntil(() -> fixture.isCaughtUp(first, KEY), TIMEOUT);
    assertThat(getState(second).vector().countWriterEntries()).isOne();
    second.crash();

    assertReadsReturn("writer:2", List.of(third, first));
  }

  private KeyState writeHigherSequenceToFallbacks() {
    fixture.runSeconds(5);
    separateFallbacks();
    fixture.runSeconds(1);
    assertThat(putSequence(fallbacks.get(0), 100, 1).getResult()).isEqualTo(WriteOutcome.HINTED);
    return getState(fallbacks.get(0));
  }

  /** Returns the higher sequence, whose bound is below the horizon of the restart. */
  private KeyState restartBeforeHandoff() {
    KeyState higher = writeHigherSequenceToFallbacks();
    cluster.getNetwork().heal();
    dropMessages(HINT_OFFER_MESSAGE_ID);
    fixture.waitUntil(
        () -> getStamps(first).getState().horizonMs() > higher.getCollectionTimeMs(), TIMEOUT);
    assertThat(putSequence(first, 2, 0).getResult()).isEqualTo(WriteOutcome.OK);
    fixture.runSeconds(0.1);
    return higher;
  }

  /** The stopped fallback keeps the complete times below the higher sequence's bound. */
  private void deliverHigherSequence() {
    fallbacks.get(1).crash();
    cluster.getNetwork().heal();
    fixture.waitUntil(
        () -> replicas.stream().allMatch(it -> getState(it).vector().countWriterEntries() == 2),
        TIMEOUT);
    fixture.runSeconds(1);
  }

  /** Leaves the state of a replica that got the writes in the opposite order. */
  private void storeRestartAfterHigherSequence(KeyState higher, SimulatedHost host) {
    KeyState restart = getState(host);
    List<KeyEntry> entries = List.of(new KeyEntry(Key.of(KEY), restart));
    cluster.callNode(
        host, node -> host.getStore().removeIfUnchanged(fixture.getPartitionIndex(KEY), entries));
    fixture.storeState(KEY, higher.merge(restart), host);
    assertThat(getState(host)).isEqualTo(higher.merge(restart));
  }

  private void assertReadsReturn(String expectedValue, List<SimulatedHost> hosts) {
    for (ReadPath path : List.of(ReadPath.RANGE, ReadPath.DIRECT, ReadPath.COORDINATOR)) {
      assertThat(readValues(path, hosts)).as(path.name()).containsExactly(expectedValue);
    }
  }
}
