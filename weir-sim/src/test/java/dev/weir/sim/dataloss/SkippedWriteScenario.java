package dev.weir.sim.dataloss;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.version.SingleKeyScenario;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A cluster in which a store offers a write that an earlier start could not read. */
abstract class SkippedWriteScenario extends SingleKeyScenario {
  static final int DESCRIBE_MESSAGE_ID = RepairFixture.DESCRIBE_MESSAGE_ID;
  static final int HINT_OFFER_MESSAGE_ID = RepairFixture.HINT_OFFER_MESSAGE_ID;
  private static final int RELAY_MESSAGE_ID = 90;

  SkippedWriteScenario(SimulatedCluster.Builder builder) {
    super(builder);
  }

  void assertWriteReturns(SimulatedHost holder, KeyState skipped) {
    CompletableFuture<Integer> merge = offerWrite(holder, skipped);
    fixture.waitUntil(merge::isDone, TIMEOUT);
    assertReplicasHold("writer:1");
    assertThat(merge).isCompletedWithValue(0);
  }

  static DiskImage createDiskWithSkippedWrites() {
    var image = new DiskImage();
    image.setSkippedWrites(true);
    return image;
  }

  /** Returns a write that {@link #first} and {@code otherHolder} have acknowledged. */
  KeyState writeValue(SimulatedHost otherHolder) {
    waitUntilWatermarkPassesNow();
    fixture.runSeconds(7);
    separateHosts(List.of(first, otherHolder));
    putSequence(first, 1, 0).getResult();
    return getState(first);
  }

  KeyState writeAndLoseValue() {
    KeyState state = writeValue(second);
    List<SimulatedHost> holders = List.of(first, second);
    holders.forEach(holder -> holder.replaceDisk(new DiskImage()));
    startHosts(holders);
    fixture.runSeconds(60);
    assertThat(listLostPartitions(third)).contains(fixture.getPartitionIndex(KEY));
    assertThat(cluster.readValues(third, KEY)).isEmpty();
    return state;
  }

  /** Failing syncs stall the complete times, although all members report the write delivered. */
  void mergeReplacedWriteDuringStall() {
    KeyState skipped = writeAndLoseValue();
    dropMessages(DESCRIBE_MESSAGE_ID);
    cluster.callNode(third, node -> node.getAdmin().acknowledgeDataLoss());
    putSequence(first, 2, 1).getResult();
    fixture.runSeconds(40);
    assertThat(getState(first).isEmpty()).isFalse();

    dropMessages(DESCRIBE_MESSAGE_ID, HINT_OFFER_MESSAGE_ID);
    CompletableFuture<Integer> merge = offerWrite(fallbacks.get(0), skipped);
    fixture.waitUntil(merge::isDone, TIMEOUT);
    assertThat(merge).isCompletedWithValue(0);
    dropMessages(HINT_OFFER_MESSAGE_ID);
    fixture.runSeconds(30);
    cluster.getNetwork().heal();

    fixture.runSeconds(20);
  }

  /** Prevents the two hosts from confirming each other, and from reporting a lost disk. */
  void dropQueriesBetween(SimulatedHost host, SimulatedHost otherHost) {
    Set<NodeId> hostIds = Set.of(host.getId(), otherHost.getId());
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) -> id != RELAY_MESSAGE_ID || !hostIds.containsAll(List.of(from, to)));
  }

  /** Moves all partitions of {@link #first} while it is down, and gives it skipped writes. */
  void startRemovalOfStoppedNode() {
    DiskImage earlierImage = first.getDisk().getImage().copy();
    first.crash();
    startHosts(List.of(first));
    cluster.callNode(third, it -> it.getOperations().removeNode(first.getId(), false, false));
    first.crash();
    fixture.waitUntil(() -> cluster.getView().getOwnedPartitions(first.getId()).isEmpty(), TIMEOUT);
    earlierImage.setSkippedWrites(true);
    first.replaceDisk(earlierImage);
  }

  void waitUntilRemoved(SimulatedHost host) {
    fixture.waitUntil(() -> cluster.getView().getMember(host.getId()) == null, TIMEOUT);
  }

  void startHosts(List<SimulatedHost> hosts) {
    cluster.getNetwork().heal();
    hosts.forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();
  }

  CompletableFuture<Integer> offerWrite(SimulatedHost host, KeyState skipped) {
    List<KeyEntry> deltas = List.of(new KeyEntry(Key.of(KEY), skipped));
    return cluster.submitCall(
        host,
        node ->
            host.getStore()
                .getSkippedWriteSink()
                .mergeWrites(fixture.getPartitionIndex(KEY), deltas));
  }
}
