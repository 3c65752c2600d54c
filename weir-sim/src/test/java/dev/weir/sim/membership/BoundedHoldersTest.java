package dev.weir.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.ring.Absence.Phase;
import dev.weir.core.ring.Placement;
import dev.weir.core.store.Origin;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.WriteTime;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.DirectClient;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk.Condition;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoundedHoldersTest {
  private static final String KEY = "key0";
  private static final int DESCRIBE_MESSAGE_ID = 50;

  private AbsenceFixture fixture;
  private SimulatedCluster cluster;
  private SimulatedHost replica;
  private SimulatedHost unrelated;

  private void startCluster(SimulatedCluster.Builder builder) {
    fixture = new AbsenceFixture(builder.nodeCount(18).zoneCount(3));
    cluster = fixture.cluster;
    replica = cluster.getReplicas(KEY).get(0);
    int index = cluster.getView().getMemberList().getIndex(replica.getId());
    unrelated = cluster.getHost(cluster.getView().getMembers().get((index + 9) % 18).id());
  }

  private void removeByForce(SimulatedHost host) {
    fixture.driver.runOperation(it -> it.removeNode(host.getId(), true, false));
  }

  /** With a delay, the first restoration is planned while the second host is still active. */
  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void twoUnrelatedHostsAreFencedAndTheWatermarkAdvances(int delaySeconds) {
    startCluster(SimulatedCluster.builder());
    fixture.driver.writeKeys(50, "value");
    List<SimulatedHost> lostHosts = List.of(replica, unrelated);
    replica.cutPower();
    cluster.runFor(Duration.ofSeconds(delaySeconds));
    unrelated.cutPower();

    lostHosts.forEach(host -> fixture.waitForPhase(host, Phase.FENCED));
    long fenceTimeMs = cluster.getSimulator().getWallClockMillis();
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(cluster.getView().getPlacements())
        .allMatch(
            it ->
                cluster.getHost(it.replicas().get(0)).getStore().getWatermarkMs(it.partitionIndex())
                    > fenceTimeMs);
    lostHosts.forEach(this::removeByForce);
    fixture.driver.verifyKeys(50, "value");
  }

  @Test
  void rebootAndRemovalNeedNoUnrelatedMember() {
    startCluster(SimulatedCluster.builder());
    fixture.driver.writeKeys(50, "value");
    unrelated.cutPower();
    replica.cutPower();
    replica.start();
    assertThat(replica.getNode().getLastCopyTracker().isTrackingLoss()).isTrue();
    cluster.runUntil(
        () -> !replica.getNode().getLastCopyTracker().isTrackingLoss(), Duration.ofSeconds(15));

    replica.cutPower();
    List.of(replica, unrelated).forEach(this::removeByForce);

    fixture.driver.verifyKeys(50, "value");
  }

  /** A related member may share the only copies of a write with the original process. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addressChangeWaitsOnlyForRelatedMembers(boolean isRelated) {
    startCluster(SimulatedCluster.builder());
    cluster.runFor(Duration.ofSeconds(3));
    (isRelated ? cluster.getFallbacks(KEY).get(3) : unrelated).crash();
    replica.crash();

    SimulatedHost moved = cluster.startClone(replica, replica.getDisk().getImage().copy());
    cluster.runFor(Duration.ofSeconds(12));

    assertThat(cluster.getView().hasAddressConflict(moved.getDescriptor())).isEqualTo(isRelated);
  }

  /** A client of release 0.3.0 chooses its fallback without knowing the holders. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directWriteCountsOnlyAHolderAsItsFallback(boolean isHolder) {
    startCluster(SimulatedCluster.builder());
    SimulatedHost fallback = isHolder ? cluster.getFallbacks(KEY).get(0) : findPeerThatIsNoHolder();
    var client = new DirectClient(cluster.getSimulator(), () -> 100_000);
    client.pollClocks(cluster.getHosts());
    cluster.runFor(Duration.ofMillis(5));
    var response = new Response<WriteOutcome>();

    client.write(
        List.of(replica),
        fallback,
        new WriteRequest(Key.of(KEY), new byte[1], new byte[1], 1, null, 0),
        response);

    assertThat(cluster.waitForResponse(response).isSuccess()).isEqualTo(isHolder);
  }

  /** With this many partitions, the planner can make the target a fallback in a later view. */
  @Test
  void copyOfAnAbortedTargetCountsOnceItIsAFallback() {
    var driver = new ClusterDriver(SimulatedCluster.builder().nodeCount(6).partitionCount(4096));
    cluster = driver.cluster;
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> id != DESCRIBE_MESSAGE_ID);
    SimulatedHost removed = cluster.getHost(5);
    removed.cutPower();
    driver.runOperation(it -> it.removeNode(removed.getId(), true, false));

    assertThat(IntStream.range(0, 10).anyMatch(attempt -> writeAcrossAbort(driver))).isTrue();
  }

  /** Returns whether the coordinator had a view in which the target was no holder. */
  private boolean writeAcrossAbort(ClusterDriver driver) {
    cluster.runFor(Duration.ofSeconds(2));
    SimulatedHost leader = driver.waitForLeader();
    String key =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "key" + index)
            .filter(it -> cluster.getPlacement(it).transfer() != null)
            .findFirst()
            .orElseThrow();
    Placement placement = cluster.getPlacement(key);
    NodeId target = placement.requireTransfer().target();
    replica =
        cluster.getReplicas(key).stream()
            .filter(it -> it.isRunning() && it != leader)
            .findFirst()
            .orElseThrow();
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                id != DESCRIBE_MESSAGE_ID
                    && (id != ReplicaProtocol.WRITE.id() || receiver.equals(target)));
    replica.getDisk().setCondition(Condition.STALLED);
    Response<WriteOutcome> response =
        cluster.submitWrite(
            replica, new WriteRequest(Key.of(key), new byte[1], new byte[1], 1, null, 0));
    cluster.runFor(Duration.ofMillis(20));

    cluster.submitCall(
        cluster.getHost(target),
        node -> node.getOperations().abortTransfer(placement.requireTransfer().id(), false));
    int partitionIndex = placement.partitionIndex();
    cluster.runUntil(
        () -> replica.getView().getPlacement(partitionIndex).transfer() == null,
        Duration.ofSeconds(1));
    boolean wasDropped = !replica.getView().getHolders().countsCopy(partitionIndex, target);
    replica.getDisk().setCondition(Condition.HEALTHY);

    assertThat(cluster.waitForResponse(response).getResult()).isEqualTo(WriteOutcome.HINTED);
    return wasDropped;
  }

  private SimulatedHost findPeerThatIsNoHolder() {
    List<NodeId> holders = cluster.getView().getHolders().listHolders(cluster.getPlacement(KEY));
    return cluster.getView().getPeers(replica.getId()).stream()
        .filter(node -> !holders.contains(node))
        .map(cluster::getHost)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void hintFromBeforeTheUpgradeKeepsAllMembersRelated() {
    startCluster(SimulatedCluster.builder().previousRelease(5));

    cluster
        .getNetwork()
        .setFrameFilter((sender, receiver, id) -> id != DataLossCheckTest.HINT_OFFER_MESSAGE_ID);

    WriteTime time = unrelated.getNode().getContext().stamps().getWriteTime();
    KeyState hint = RepairFixture.createWrite("writer", 1, time.stampMs());
    unrelated
        .getStore()
        .apply(
            cluster.getPlacement(KEY).partitionIndex(),
            Key.of(KEY),
            hint,
            Origin.HINT,
            result -> {});
    cluster.runFor(Duration.ofSeconds(1));

    cluster.finishUpgrade();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getView().getHolders().findRelatedNodes(replica.getId())).hasSize(18);

    cluster.getNetwork().heal();
    cluster.runUntil(
        () ->
            !cluster
                .getView()
                .getHolders()
                .findRelatedNodes(replica.getId())
                .contains(unrelated.getId()),
        ClusterDriver.TIMEOUT);
  }
}
