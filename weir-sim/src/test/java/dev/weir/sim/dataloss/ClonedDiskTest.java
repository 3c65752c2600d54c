package dev.weir.sim.dataloss;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.cluster.health.Peer;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClonedDiskTest {
  private static final String KEY = "key";
  private static final int EPOCH_MESSAGE_ID = 20;
  private static final int POSITION_MESSAGE_ID = 60;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final RepairFixture fixture = new RepairFixture(SimulatedCluster.builder());
  private final SimulatedCluster cluster = fixture.cluster;
  private final SimulatedHost original = cluster.getReplicas(KEY).get(0);
  private final SimulatedHost second = cluster.getReplicas(KEY).get(1);
  private final SimulatedHost third = cluster.getReplicas(KEY).get(2);

  @Test
  void cloneBehindPartitionCoordinatesWritesButFormsNoQuorum() {
    partitionNetwork(original, second);
    SimulatedHost clone = startClone();
    partitionNetwork(original, second);
    fixture.runSeconds(15);

    assertThat(cluster.writeValue(original, KEY, "original")).isEqualTo(WriteOutcome.OK);
    assertReadFails(clone);
    assertReadFails(third);
    assertThat(cluster.writeValue(clone, KEY, "clone")).isEqualTo(WriteOutcome.HINTED);
    assertThat(clone.getNode().getTopology().getStatus().problem())
        .contains(original.getDescriptor().host(), clone.getDescriptor().host(), "copied");

    cluster.getNetwork().heal();
    fixture.runSeconds(10);
    assertThat(cluster.readValues(third, KEY)).containsExactly("clone");
    assertThat(isMember(original)).isTrue();
    clone.crash();
    assertConvergesWithoutDataLoss();
  }

  /** No member but its partner would know of such a write, so none could refuse its removal. */
  @Test
  void cloneIsNotOneOfTheTwoCopiesOfAWrite() {
    SimulatedHost partner = cluster.getFallbacks(KEY).get(0);
    SimulatedHost clone = startClone();
    partitionNetwork(clone, partner);
    fixture.runSeconds(5);

    byte[] value = "value".getBytes(UTF_8);
    var request = new WriteRequest(Key.of(KEY), value, null, 0, null, 0);

    assertThat(cluster.waitForResponse(cluster.submitWrite(clone, request)).getErrorCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cluster.getDurableValues(partner, KEY)).containsExactly("value");
  }

  @Test
  void emptyReplicaDoesNotCatchUpFromClone() {
    DiskImage image = original.getDisk().getImage().copy();
    partitionNetwork(original, second);
    cluster.writeValue(original, KEY, "value");
    cluster.startClone(original, image);
    second.replaceDisk(new DiskImage());
    partitionNetwork(original, cluster.getFallbacks(KEY).get(0));
    fixture.disableExchange();
    second.start();
    fixture.runSeconds(20);

    assertThat(second.getView()).isNotNull();
    assertThat(fixture.isCaughtUp(second, KEY)).isFalse();
  }

  @Test
  void originalThatMissedTheMoveFormsNoQuorumAndReturnsWhenTheCloneStops() {
    original.getLoop().pause();
    cluster.isolateHost(original);
    SimulatedHost clone = startClone();
    cluster.runUntil(() -> fixture.isCaughtUp(clone, KEY), TIMEOUT);
    partitionNetwork(original, second);
    assertThat(cluster.writeValue(clone, KEY, "clone")).isEqualTo(WriteOutcome.OK);

    // Without its reports, the original learns of the clone only from the ring.
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> id != POSITION_MESSAGE_ID);
    original.getLoop().resume();
    for (int i = 0; i < 10; i++) {
      assertReadFails(original);
      assertReadFails(second);
      fixture.runSeconds(0.5);
    }

    cluster.getNetwork().heal();
    fixture.runSeconds(10);
    assertThat(isMember(clone)).isTrue();
    clone.crash();
    cluster.runUntil(() -> fixture.isCaughtUp(original, KEY), TIMEOUT);
    assertThat(cluster.getDurableValues(original, KEY)).containsExactly("clone");
    assertConvergesWithoutDataLoss();
  }

  /** Such a reply would count in the quorum of a large key's second round. */
  @Test
  void replyOfCloneToLiveReadIsDropped() {
    SimulatedHost clone = startClone();
    partitionNetwork(clone, third);
    fixture.runSeconds(5);
    Peer peer = third.getNode().getHealth().getPeer(original.getId());
    int messageId = ReplicaProtocol.LIVE_READ_REPLY.id();
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> id == messageId);
    fixture.runSeconds(2);
    var reply =
        new ReplicaProtocol.ReadReply(
            0, 0, ReplicaProtocol.ReadStatus.CAUGHT_UP, 0, KeyState.EMPTY, 0);

    clone
        .getLoop()
        .execute(
            () ->
                clone
                    .getNode()
                    .getContext()
                    .messenger()
                    .send(third.getId(), ReplicaProtocol.LIVE_READ_REPLY, reply));
    fixture.runSeconds(0.1);

    assertThat(peer.isSilent(third.getLoop().getNanos())).isTrue();
  }

  /** The added node is no seed of its peers, so only it can open a connection to them. */
  @Test
  void originalReconnectsAfterAPeerHasDroppedItsConnectionInAPartition() {
    SimulatedHost added = cluster.addHost();
    fixture.runSeconds(2);
    cluster.callNode(added, node -> node.getOperations().addNodes(List.of(added.getId()), false));
    fixture.runSeconds(20);
    cluster.isolateHost(added);
    SimulatedHost clone = cluster.startClone(added, added.getDisk().getImage().copy());
    cluster.runUntil(() -> isMember(clone), TIMEOUT);
    fixture.runSeconds(10);
    clone.crash();
    partitionNetwork(added, second);
    fixture.runSeconds(3);
    cluster.getNetwork().unblockLink(second.getAddress(), clone.getAddress());
    cluster.getNetwork().blockLink(second.getAddress(), added.getAddress());
    fixture.runSeconds(2);

    cluster.getNetwork().heal();

    cluster.runUntil(() -> isMember(added), TIMEOUT);
    assertConvergesWithoutDataLoss();
  }

  @Test
  void moveWhileAPeerIsDownNeedsTheOperator() {
    cluster.getFallbacks(KEY).get(0).crash();
    original.crash();
    SimulatedHost moved = startClone();
    fixture.runSeconds(10);
    assertThat(isMember(moved)).isFalse();

    cluster.callNode(
        third, node -> node.getOperations().replaceNode(moved.getId(), null, true, false));
    cluster.runUntil(() -> fixture.isCaughtUp(moved, KEY), TIMEOUT);
  }

  /**
   * The write stands for one that a copy at the original's address acknowledged during the pause.
   */
  @Test
  void pausedReplicaCountsOnlyAfterAnotherHasConfirmedItsClaim() {
    fixture.runSeconds(2);
    original.getLoop().pause();
    fixture.runSeconds(5);
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> id != POSITION_MESSAGE_ID);
    fixture.storeState(KEY, RepairFixture.createWrite("writer", 1, fixture.getNowMs()), second);
    fixture.runSeconds(0.1);
    second.crash();

    original.getLoop().resume();

    assertReadFails(original);
    assertReadFails(third);
  }

  /** The copy runs at the original's address, and leaves the original's evidence untouched. */
  @Test
  void intactDiskStaysBehindAfterACopyHasServedAtItsAddress() {
    fixture.disableExchange();
    fixture.runSeconds(1);
    var lineage = original.getNode().getContext().lineage();
    original.cutPower();
    DiskImage ownImage = original.getDisk().getImage().copy();
    original.start();
    fixture.waitUntilCaughtUp();
    var write = RepairFixture.createWrite("writer", 1, fixture.getNowMs());
    fixture.storeState(KEY, write, original, second);
    fixture.runSeconds(0.1);
    second.crash();
    original.replaceDisk(ownImage);
    original.getDisk().getEvidence().recordExit(lineage, ownImage, false);
    // This start raises the log position above the copy's, so only the claims reveal the copy.
    original.start();
    original.crash();

    for (int i = 0; i < 2; i++) {
      original.start();
      assertThat(original.getNode().getContext().lineage().isContinued()).isTrue();
      fixture.runSeconds(10);
      assertReadFails(third);
      original.crash();
    }
  }

  @Test
  void machineSnapshotThatIncludesTheEvidenceStaysBehindIfAPeerSawALaterPosition() {
    fixture.disableExchange();
    fixture.runSeconds(1);
    var lineage = original.getNode().getContext().lineage();
    DiskImage snapshot = original.getDisk().getImage().copy();
    var write = RepairFixture.createWrite("writer", 1, fixture.getNowMs());
    fixture.storeState(KEY, write, original, second);
    fixture.runSeconds(2);
    second.crash();
    original.replaceDisk(snapshot);
    original.getDisk().getEvidence().recordExit(lineage, snapshot, false);
    original.start();
    fixture.runSeconds(10);

    assertThat(original.getNode().getContext().lineage().isContinued()).isTrue();
    assertReadFails(third);
  }

  /** The write stands for one that the process acknowledged after its memory snapshot was taken. */
  @Test
  void resumedMemorySnapshotStaysBehindAlthoughNoReachablePeerSawItLater() {
    fixture.disableExchange();
    fixture.runSeconds(2);
    original.getLoop().suspend();
    fixture.storeState(KEY, RepairFixture.createWrite("writer", 1, fixture.getNowMs()), second);
    fixture.runSeconds(5);
    second.crash();

    original.getLoop().resume();
    fixture.runSeconds(1.1);
    assertReadFails(third);

    second.start();
    cluster.runUntil(() -> fixture.isCaughtUp(original, KEY), TIMEOUT);
    assertThat(cluster.getDurableValues(original, KEY)).containsExactly("writer:1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pausedOrPartitionedReplicaCountsWhileAnotherIsDown(boolean isPaused) {
    cluster.writeValue(original, KEY, "value");
    fixture.runSeconds(2);
    second.crash();
    if (isPaused) {
      original.getLoop().pause();
    } else {
      cluster.isolateHost(original);
    }
    fixture.runSeconds(20);

    original.getLoop().resume();
    cluster.getNetwork().heal();
    fixture.runSeconds(3);

    assertThat(cluster.readValues(third, KEY)).containsExactly("value");
  }

  @Test
  void nodesThatAllMoveAtOnceAreRecordedOnlyByTheOperator() {
    cluster.writeValue(original, KEY, "value");
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    List<SimulatedHost> movedHosts = startConnectedClones(cluster.getHosts());
    fixture.runSeconds(15);
    assertThat(movedHosts).noneMatch(this::isMember);

    movedHosts.forEach(host -> replaceNode(movedHosts.get(0), host, true));
    fixture.runSeconds(15);

    assertThat(movedHosts).allMatch(this::isMember);
    assertThat(cluster.readValues(movedHosts.get(0), KEY)).containsExactly("value");
  }

  @Test
  void twoClonesDoNotVouchForEachOther() {
    List<SimulatedHost> clones = startConnectedClones(List.of(original, second));
    partitionNetwork(original, second);
    fixture.runSeconds(30);

    assertThat(clones).noneMatch(this::isMember);
    assertThat(cluster.writeValue(original, KEY, "original")).isEqualTo(WriteOutcome.OK);
    assertReadFails(third);
  }

  @Test
  void clonesOfTwoOriginalsBehindAPartitionDoNotReplaceThem() {
    List<SimulatedHost> clones = startConnectedClones(List.of(original, second));
    partitionNetwork(original, second);
    fixture.runSeconds(10);

    for (SimulatedHost clone : clones) {
      assertThatThrownBy(() -> replaceNode(third, clone, false)).hasMessageContaining("moved too");
    }
    replaceNode(third, clones.get(0), true);
    fixture.runSeconds(15);
    assertThatThrownBy(() -> replaceNode(third, clones.get(1), false))
        .hasMessageContaining("moved too");

    assertThat(cluster.writeValue(original, KEY, "value")).isEqualTo(WriteOutcome.OK);
    assertReadFails(third);
    clones.get(1).crash();
    original.crash();
    cluster.getNetwork().heal();
    fixture.runSeconds(20);
    assertThat(cluster.readValues(third, KEY)).containsExactly("value");
  }

  /** Returns the clones, 30 s after the network has healed. */
  private List<SimulatedHost> writeOnReplacedOriginals() {
    List<SimulatedHost> clones = startConnectedClones(List.of(original, second));
    partitionNetwork(original, second);
    fixture.runSeconds(10);
    clones.forEach(clone -> replaceNode(third, clone, true));
    fixture.runSeconds(15);
    cluster.writeValue(original, KEY, "value");

    cluster.getNetwork().heal();
    fixture.runSeconds(30);
    return clones;
  }

  @Test
  void originalsThatWereReplacedByForceHandOffTheirWrites() {
    List<SimulatedHost> clones = writeOnReplacedOriginals();

    assertThat(cluster.readValues(third, KEY)).containsExactly("value");
    assertThat(clones).allMatch(this::isMember);
    for (SimulatedHost clone : clones) {
      assertThat(cluster.getDurableValues(clone, KEY)).containsExactly("value");
    }
    assertReadFails(original);
  }

  @Test
  void replacedOriginalHandsOffAfterItsRestartWhileAnOwnerIsDown() {
    List<SimulatedHost> clones = startConnectedClones(List.of(original, second));
    partitionNetwork(original, second);
    fixture.runSeconds(10);
    clones.forEach(clone -> replaceNode(third, clone, true));
    fixture.runSeconds(15);
    for (int i = 0; i < 10; i++) {
      var request =
          new WriteRequest(
              Key.of(KEY), new byte[1 << 20], ("writer" + i).getBytes(UTF_8), 1, null, 0);
      cluster.waitForResponse(cluster.submitWrite(original, request)).getResult();
    }
    List.of(original, second, third).forEach(SimulatedHost::crash);
    cluster.getNetwork().heal();

    original.start();
    fixture.runSeconds(30);

    assertThat(cluster.getDurableValues(clones.get(1), KEY).size()).isEqualTo(10);
    third.start();
    fixture.runSeconds(30);
    assertThat(cluster.getDurableValues(clones.get(0), KEY).size()).isEqualTo(10);
  }

  @Test
  void copyAtAnotherAddressHandsOffNothingBesideADisplacedProcess() {
    DiskImage image = original.getDisk().getImage().copy();
    fixture.storeState(KEY, RepairFixture.createWrite("writer", 1, fixture.getNowMs()), original);
    cluster.isolateHost(original);
    fixture.runSeconds(1);
    original.crash();
    cluster.getFallbacks(KEY).get(0).crash();
    SimulatedHost successor = cluster.startClone(original, image);
    fixture.runSeconds(10);
    replaceNode(third, successor, true);
    successor.crash();

    startClone();
    fixture.runSeconds(30);

    assertThat(cluster.getView().getControl().displacedProcesses()).hasSize(1);
    assertThat(cluster.getDurableValues(third, KEY)).isEmpty();
  }

  @Test
  void originalsThatWereReplacedByForceKeepTheirWrites() {
    writeOnReplacedOriginals().forEach(SimulatedHost::crash);
    fixture.runSeconds(10);
    List.of(original, second).forEach(host -> replaceNode(third, host, true));
    fixture.runSeconds(20);

    assertThat(cluster.readValues(third, KEY)).containsExactly("value");
  }

  @Test
  void twoNodesThatMoveTogetherLoseNothing() {
    cluster.writeValue(original, KEY, "value");
    fixture.runSeconds(2);
    List<SimulatedHost> movedHosts = new ArrayList<>();
    for (SimulatedHost host : List.of(original, second)) {
      host.crash();
      movedHosts.add(cluster.startClone(host, host.getDisk().getImage().copy()));
    }
    fixture.runSeconds(10);

    movedHosts.forEach(host -> replaceNode(third, host, true));

    cluster.runUntil(
        () -> movedHosts.stream().allMatch(host -> fixture.isCaughtUp(host, KEY)), TIMEOUT);
    assertThat(cluster.readValues(third, KEY)).containsExactly("value");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outdatedCopyDoesNotDisplaceTheLastCopyOfAWrite(boolean isKnownToBeOutdated) {
    DiskImage earlier = original.getDisk().getImage().copy();
    cluster.writeValue(original, KEY, "old");
    fixture.runSeconds(2);
    partitionNetwork(original, second);
    DiskImage outdated = isKnownToBeOutdated ? earlier : original.getDisk().getImage().copy();
    cluster.writeValue(original, KEY, "value");
    original.crash();
    second.replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    second.start();
    cluster.startClone(original, outdated);
    fixture.runSeconds(15);

    original.start();
    fixture.runSeconds(15);

    assertThat(cluster.readValues(third, KEY)).containsExactly("value");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyDoesNotDisplaceAWriteWhoseSecondNodeIsNoPeer(boolean isOnlyDiskDead) {
    SimulatedCluster large = SimulatedCluster.builder().nodeCount(6).partitionCount(2).build();
    SimulatedHost replica = large.getReplicas(KEY).get(0);
    SimulatedHost fallback = large.getFallbacks(KEY).get(0);
    assertThat(large.getView().getPeers(replica.getId())).doesNotContain(fallback.getId());
    large.runFor(Duration.ofSeconds(10));
    for (SimulatedHost host : large.getHosts()) {
      if (host != replica && host != fallback) {
        large.isolateHost(host);
      }
    }
    large.runFor(Duration.ofSeconds(5));
    DiskImage outdated = replica.getDisk().getImage().copy();
    large.writeValue(replica, KEY, "value");
    replica.crash();
    if (isOnlyDiskDead) {
      fallback.getDisk().setCondition(SimulatedDisk.Condition.FAILING);
      fallback.getDisk().enableAnomaly(SimulatedDisk.Anomaly.READ_ERROR);
    } else {
      fallback.crash();
    }
    large.getNetwork().heal();

    large.startClone(replica, outdated);
    large.runFor(TIMEOUT);

    assertThat(large.getView().hasAddressConflict(replica.getDescriptor())).isFalse();
  }

  @Test
  void clonesOfTwoOriginalsThatAreNoPeersLoseNoHintedWrite() {
    SimulatedCluster large = SimulatedCluster.builder().nodeCount(6).partitionCount(2).build();
    List<SimulatedHost> originals =
        List.of(large.getReplicas(KEY).get(0), large.getFallbacks(KEY).get(0));
    SimulatedHost reader = large.getReplicas(KEY).get(1);
    large.runFor(Duration.ofSeconds(10));
    originals.forEach(host -> large.startClone(host, host.getDisk().getImage().copy()));
    originals.forEach(large::isolateHost);
    large.getNetwork().unblockLink(originals.get(0).getAddress(), originals.get(1).getAddress());
    large.getNetwork().unblockLink(originals.get(1).getAddress(), originals.get(0).getAddress());
    large.runFor(TIMEOUT);
    assertThat(large.writeValue(originals.get(0), KEY, "value")).isEqualTo(WriteOutcome.HINTED);

    large.getNetwork().heal();
    large.runFor(Duration.ofSeconds(60));

    assertThat(large.readValues(reader, KEY)).containsExactly("value");
  }

  @Test
  void cloneThatMissedTheMoveOfAMemberThatIsNoPeerDoesNotReplaceItsOriginal() {
    SimulatedCluster large = SimulatedCluster.builder().nodeCount(6).partitionCount(2).build();
    SimulatedHost replica = large.getReplicas(KEY).get(0);
    SimulatedHost reader = large.getReplicas(KEY).get(1);
    SimulatedHost fallback = large.getFallbacks(KEY).get(0);
    large.runFor(Duration.ofSeconds(10));
    SimulatedHost firstClone = large.startClone(replica, replica.getDisk().getImage().copy());
    partitionNetwork(large, replica, fallback);
    large.runFor(Duration.ofSeconds(10));
    large.callNode(
        reader, node -> node.getOperations().replaceNode(replica.getId(), null, true, false));
    SimulatedHost secondClone = large.startClone(fallback, fallback.getDisk().getImage().copy());
    partitionNetwork(large, replica, fallback);

    large.runFor(TIMEOUT);

    assertThat(large.getView().hasAddressConflict(firstClone.getDescriptor())).isFalse();
    assertThat(large.getView().hasAddressConflict(secondClone.getDescriptor())).isTrue();
  }

  @Test
  void originalThatMissedItsMoveIsNoSecondCopyBesideAMemberThatKnowsOfIt() {
    SimulatedHost partner = cluster.getFallbacks(KEY).get(0);
    cluster.isolateHost(original);
    SimulatedHost clone = startClone();
    cluster.runUntil(() -> fixture.isCaughtUp(clone, KEY), TIMEOUT);
    clone.crash();
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> id != EPOCH_MESSAGE_ID);
    cluster.getNetwork().unblockLink(original.getAddress(), partner.getAddress());
    cluster.getNetwork().unblockLink(partner.getAddress(), original.getAddress());
    fixture.runSeconds(10);
    var request =
        new WriteRequest(
            Key.of(KEY), "value".getBytes(UTF_8), "writer".getBytes(UTF_8), 1, null, 0);

    assertThat(cluster.waitForResponse(cluster.submitWrite(original, request)).getErrorCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cluster.getDurableValues(original, KEY)).containsExactly("value");
    assertThat(cluster.getDurableValues(partner, KEY)).containsExactly("value");
  }

  @Test
  void rollingRestartAtNewAddressesNeedsNoOperator() {
    cluster.writeValue(original, KEY, "value");
    for (SimulatedHost host : cluster.getHosts()) {
      host.crash();
      SimulatedHost moved = cluster.startClone(host, host.getDisk().getImage().copy());
      fixture.runSeconds(10);

      assertThat(isMember(moved)).isTrue();
      assertThat(cluster.readValues(moved, KEY)).containsExactly("value");
    }
  }

  @Test
  void outdatedCopyIsNotReplacedWithoutAcceptingDataLoss() {
    DiskImage outdated = original.getDisk().getImage().copy();
    cluster.writeValue(original, KEY, "value");
    fixture.runSeconds(2);
    List.of(original, second).forEach(SimulatedHost::crash);
    SimulatedHost clone = cluster.startClone(original, outdated);
    cluster.startClone(second, second.getDisk().getImage().copy());
    fixture.runSeconds(10);

    assertThatThrownBy(() -> replaceNode(third, clone, false))
        .hasMessageContaining("--accept-data-loss");
  }

  private void replaceNode(
      SimulatedHost coordinator, SimulatedHost successor, boolean acceptDataLoss) {
    cluster.callNode(
        coordinator,
        node -> node.getOperations().replaceNode(successor.getId(), null, acceptDataLoss, false));
  }

  /** Starts copies of {@code hosts} that have each other among their seeds. */
  private List<SimulatedHost> startConnectedClones(List<SimulatedHost> hosts) {
    List<SimulatedHost> clones =
        hosts.stream()
            .map(host -> cluster.startClone(host, host.getDisk().getImage().copy()))
            .toList();
    List<NodeId> seeds = clones.stream().map(SimulatedHost::getAddress).toList();
    for (SimulatedHost host : clones) {
      var otherSeeds = seeds.stream().filter(seed -> !seed.equals(host.getAddress())).toList();
      host.getProcess().endpoint().open(host.getNode().getContext().messenger(), otherSeeds);
    }
    return clones;
  }

  private SimulatedHost startClone() {
    return cluster.startClone(original, original.getDisk().getImage().copy());
  }

  private boolean isMember(SimulatedHost host) {
    return !cluster.getView().hasAddressConflict(host.getDescriptor());
  }

  private void partitionNetwork(SimulatedHost left, SimulatedHost right) {
    partitionNetwork(cluster, left, right);
  }

  private static void partitionNetwork(
      SimulatedCluster cluster, SimulatedHost left, SimulatedHost right) {
    cluster.getNetwork().heal();
    List.of(left, right).forEach(cluster::isolateHost);
    cluster.getNetwork().unblockLink(left.getAddress(), right.getAddress());
    cluster.getNetwork().unblockLink(right.getAddress(), left.getAddress());
  }

  private void assertReadFails(SimulatedHost coordinator) {
    assertThat(cluster.waitForResponse(cluster.submitRead(coordinator, KEY, false)).isSuccess())
        .as("success of a quorum read at %s", coordinator)
        .isFalse();
  }

  private void assertConvergesWithoutDataLoss() {
    fixture.waitUntilCaughtUp();
    cluster.waitUntilConverged();
    assertThat(cluster.getHosts())
        .flatMap(host -> host.getNode().getRepair().getCatchUp().getLossRecords().listLosses())
        .isEmpty();
  }
}
