package dev.weir.sim.membership;

import static dev.weir.core.cluster.membership.ClusterOperationException.Code.NO_QUORUM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.cluster.membership.ClusterOperationException;
import dev.weir.core.cluster.membership.ClusterOperations;
import dev.weir.core.cluster.metadata.MetadataLog;
import dev.weir.core.cluster.metadata.RaftStorage;
import dev.weir.core.cluster.metadata.RecoveryFences;
import dev.weir.core.cluster.metadata.RecoveryNumbers;
import dev.weir.core.cluster.metadata.ViewStore;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.HostIdentity;
import dev.weir.core.net.MessageType;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Voter;
import dev.weir.core.store.BlobStore;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataLogTest {
  private static final int RAFT_MESSAGE_ID = 25;
  private static final String LOG_BLOB_NAME = "metadata-log-1";

  @ParameterizedTest
  @CsvSource({"3, 3", "4, 3", "5, 5", "9, 5"})
  void choosesThreeOrFiveVoters(int nodeCount, int expectedVoterCount) {
    var driver = new ClusterDriver(SimulatedCluster.builder().nodeCount(nodeCount));

    assertThat(driver.getVoters()).hasSize(expectedVoterCount).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"5, 3", "6, 5"})
  void electsALeaderAfterTheLossOfAHostWithThreeNodes(int nodeCount, int expectedVoterCount) {
    var driver = new ClusterDriver(SimulatedCluster.builder().nodeCount(nodeCount));
    List<SimulatedHost> sharingNodes = driver.cluster.getHosts().subList(0, 3);
    for (SimulatedHost node : sharingNodes) {
      node.crash();
      node.setHostIdentity(new HostIdentity("large", ""));
      node.start();
      driver.cluster.runFor(Duration.ofSeconds(40));
    }
    assertThat(driver.getVoters()).hasSize(expectedVoterCount);

    sharingNodes.forEach(SimulatedHost::cutPower);

    assertThat(driver.waitForLeader()).isNotIn(sharingNodes);
  }

  @Test
  void electsAnotherLeaderWhenTheLeadersDiskStalls() {
    var driver = new ClusterDriver(SimulatedCluster.builder());
    SimulatedHost leader = driver.waitForLeader();
    long epoch = driver.advanceEpoch();

    leader.getDisk().setCondition(SimulatedDisk.Condition.STALLED);

    assertThat(driver.advanceEpoch()).isGreaterThan(epoch);
    assertThat(driver.waitForLeader()).isNotSameAs(leader);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stoppedLogFailsItsProposals(boolean stopsFirst) {
    var driver = new ClusterDriver(SimulatedCluster.builder().nodeCount(3));
    SimulatedHost host = driver.waitForLeader();
    Voter voter =
        driver.cluster.getView().getControl().voters().stream()
            .filter(it -> it.node().equals(host.getId()))
            .findFirst()
            .orElseThrow();

    var proposal =
        driver.cluster.submitCall(
            host,
            node -> {
              NodeContext context = node.getContext();
              var log =
                  new MetadataLog(
                      context,
                      new ViewStore(context),
                      new RaftStorage(context),
                      new RecoveryFences(context.blobs()),
                      new RecoveryNumbers(context),
                      voter);
              if (stopsFirst) {
                log.stop();
              }
              var outcome = log.confirmLeadership();
              if (!stopsFirst) {
                log.stop();
              }
              return outcome;
            });
    driver.cluster.runFor(Duration.ofMillis(10));

    assertThat(proposal).isCompletedExceptionally();
  }

  /** A suspended voter may have resumed from a memory snapshot that lacks a committed entry. */
  @ParameterizedTest
  @ValueSource(longs = {0, -10_000})
  void suspendedVoterCommitsNothingUntilItHasRecoveredFromBothOthers(long clockSkewMs) {
    var driver = new ClusterDriver(SimulatedCluster.builder().nodeCount(3));
    SimulatedCluster cluster = driver.cluster;
    SimulatedHost suspended = cluster.getHost(1);
    cluster.runFor(Duration.ofSeconds(5));
    suspended.getLoop().suspend();
    cluster.runFor(Duration.ofSeconds(10));
    cluster.getHost(2).crash();
    suspended.setClockSkewMs(clockSkewMs);
    suspended.getLoop().resume();
    cluster.runFor(Duration.ofSeconds(3));
    long epoch = cluster.getView().getEpoch();

    var operation =
        cluster.submitCall(
            cluster.getHost(0),
            node -> node.getOperations().hangTransfers(new NodeId("absent"), 1));
    cluster.runUntil(operation::isDone, ClusterDriver.TIMEOUT);

    assertThat(cluster.getView().getEpoch()).isEqualTo(epoch);
    cluster.getHost(2).start();
    assertThat(driver.advanceEpoch()).isGreaterThan(epoch);
  }

  @Test
  void commitsOverALinkWhoseDelayExceedsTheStampTolerance() {
    var driver = new ClusterDriver(SimulatedCluster.builder().nodeCount(3));
    SimulatedCluster cluster = driver.cluster;
    long epoch = driver.advanceEpoch();
    SimulatedHost leader = driver.waitForLeader();
    cluster.getHosts().stream().filter(host -> host != leader).findFirst().orElseThrow().crash();
    for (int delayMs = 300; delayMs <= 2_700; delayMs += 300) {
      for (MessageType<?> type : leader.getNode().getContext().messenger().getRegisteredTypes()) {
        cluster.getNetwork().delayFrames(leader.getId(), type.id(), delayMs);
      }
      cluster.runFor(Duration.ofSeconds(2));
    }

    var operation =
        cluster.submitCall(
            leader, node -> node.getOperations().hangTransfers(new NodeId("absent"), 7));
    cluster.runUntil(operation::isDone, ClusterDriver.TIMEOUT);

    assertThat(cluster.getView().getEpoch()).isGreaterThan(epoch);
  }

  /** A vote needs two syncs in a row, which together take longer than the first timeout. */
  @ParameterizedTest
  @CsvSource({"3, 300", "3, 600", "5, 300", "5, 600"})
  void commandOutlastsElectionWhileEveryDiskIsSlow(int nodeCount, int syncLatencyMs) {
    for (long seed = 0; seed < 5; seed++) {
      var driver = new ClusterDriver(SimulatedCluster.builder().seed(seed).nodeCount(nodeCount));
      long epoch = driver.advanceEpoch();
      SimulatedHost leader = driver.waitForLeader();
      for (SimulatedHost host : driver.cluster.getHosts()) {
        host.getDisk().setSyncLatency(Duration.ofMillis(syncLatencyMs));
      }

      leader.crash();

      assertThat(driver.advanceEpoch()).as("seed %d", seed).isGreaterThan(epoch);
    }
  }

  @Test
  void replacesADeadVoterAndThenSurvivesTwoMoreFailures() {
    var driver = new ClusterDriver(SimulatedCluster.builder().nodeCount(7));
    List<SimulatedHost> original = driver.getVoters();
    SimulatedHost leader = driver.waitForLeader();

    leader.cutPower();
    driver.cluster.runUntil(() -> !driver.getVoters().contains(leader), ClusterDriver.TIMEOUT);

    assertThat(driver.getVoters()).hasSize(5);
    original.stream()
        .filter(SimulatedHost::isRunning)
        .limit(2)
        .toList()
        .forEach(SimulatedHost::crash);
    long epoch = driver.cluster.getView().getEpoch();
    assertThat(driver.advanceEpoch()).isGreaterThan(epoch);
  }

  @Test
  void recoversSnapshotAndLogAfterEveryNodeLosesPower() {
    var driver = new ClusterDriver(SimulatedCluster.builder());
    for (int i = 0; i < 130; i++) {
      driver.advanceEpoch();
    }
    long epoch = driver.cluster.getView().getEpoch();

    for (SimulatedHost host : driver.cluster.getHosts()) {
      // The leader would record new boot ids, in a varying number of epochs.
      var identity = host.getDescriptor().hostIdentity();
      host.cutPower();
      host.setHostIdentity(identity);
    }
    driver.cluster.getHosts().forEach(SimulatedHost::start);

    assertThat(driver.advanceEpoch()).isEqualTo(epoch + 1);
  }

  @Test
  void sendsASnapshotToAVoterThatWasCutOff() {
    var driver = new ClusterDriver(SimulatedCluster.builder().nodeCount(3));
    SimulatedHost leader = driver.waitForLeader();
    SimulatedHost lagging = driver.cluster.getHost(leader == driver.cluster.getHost(2) ? 1 : 2);
    driver.cluster.isolateHost(lagging);
    for (int i = 0; i < 300; i++) {
      driver.advanceEpoch();
    }
    long epoch = driver.cluster.getView().getEpoch();

    driver.cluster.getNetwork().heal();
    driver.cluster.runFor(Duration.ofSeconds(10));
    driver.waitForLeader().crash();

    assertThat(lagging.getView().getEpoch()).isEqualTo(epoch);
    assertThat(driver.advanceEpoch()).isEqualTo(epoch + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void voterWithOldOrEmptyDiskFormsNoMajorityWithOneThatMissedTheLastEntry(boolean isEmpty) {
    var driver = new ClusterDriver(SimulatedCluster.builder().nodeCount(3));
    SimulatedHost leader = driver.waitForLeader();
    List<SimulatedHost> followers = driver.getVoters().stream().filter(it -> it != leader).toList();
    SimulatedHost rolledBackVoter = followers.get(0);
    DiskImage image = isEmpty ? new DiskImage() : rolledBackVoter.getDisk().getImage().copy();
    driver.cluster.isolateHost(followers.get(1));
    long epoch =
        driver
            .cluster
            .callNode(leader, node -> node.getOperations().hangTransfers(null, 99))
            .epoch();

    leader.crash();
    rolledBackVoter.replaceDisk(image);
    rolledBackVoter.start();
    driver.cluster.getNetwork().heal();
    driver.cluster.runFor(Duration.ofSeconds(15));

    driver.expectFailure(NO_QUORUM, it -> it.hangTransfers(null, 7));
    leader.start();
    driver.waitForLeader();
    driver.cluster.runFor(Duration.ofSeconds(2));
    assertThat(rolledBackVoter.getView().getEpoch()).isEqualTo(epoch);
    assertThat(rolledBackVoter.getView().getControl().hangFault().remainingCount()).isEqualTo(99);
    leader.crash();
    assertThat(driver.advanceEpoch()).isEqualTo(epoch + 1);
  }

  @Test
  void restartedVoterWithIntactDiskVotesWhileAnotherOfThreeIsDown() {
    var driver = new ClusterDriver(SimulatedCluster.builder().nodeCount(3));
    long epoch = driver.advanceEpoch();
    driver.cluster.getHost(2).cutPower();

    for (SimulatedHost survivor : driver.cluster.getHosts().subList(0, 2)) {
      survivor.crash();
      survivor.start();
    }

    assertThat(driver.advanceEpoch()).isEqualTo(epoch + 1);
  }

  @Test
  void rebootedSurvivorOfThreeRecoversOnceAnEmptyNodeTakesTheLostName() {
    var driver = new ClusterDriver(SimulatedCluster.builder().nodeCount(3));
    driver.writeKeys(20, "value");
    SimulatedHost lost = driver.cluster.getHost(2);
    lost.cutPower();
    driver.cluster.getHost(1).cutPower();
    driver.cluster.getHost(1).start();
    assertThat(driver.expectFailure(NO_QUORUM, ClusterOperations::healTransfers))
        .contains("empty directory");

    driver.cluster.startClone(lost, new DiskImage());
    driver.cluster.runFor(Duration.ofSeconds(5));
    // The member may still be running, with entries that the rebooted voter has lost.
    driver.expectFailure(
        ClusterOperationException.Code.REFUSED, it -> it.replaceNode(lost.getId(), null, false));
    driver.runOperation(it -> it.replaceNode(lost.getId(), null, true, false));
    driver.cluster.runFor(Duration.ofSeconds(10));

    assertThat(driver.cluster.readValues(driver.cluster.getHost(1), "key0"))
        .containsExactly("value");
  }

  /** An entry is on the clone and two voters. The original then reaches the other two. */
  @Test
  void supersededVoterFormsNoMajorityWithVotersThatMissedItsClonesEntry() {
    var driver = new ClusterDriver(SimulatedCluster.builder());
    SimulatedCluster cluster = driver.cluster;
    SimulatedHost leader = driver.waitForLeader();
    List<SimulatedHost> followers = driver.getVoters().stream().filter(it -> it != leader).toList();
    SimulatedHost original = followers.get(0);
    cluster.startClone(original, original.getDisk().getImage().copy());
    followers.subList(0, 2).forEach(cluster::isolateHost);
    cluster.runFor(Duration.ofSeconds(5));

    cluster.getNetwork().heal();
    List<SimulatedHost> side = followers.subList(0, 3);
    side.forEach(cluster::isolateHost);
    long epoch = cluster.callNode(leader, it -> it.getOperations().hangTransfers(null, 99)).epoch();
    for (SimulatedHost sender : side) {
      side.forEach(receiver -> cluster.getNetwork().unblockLink(sender.getId(), receiver.getId()));
    }
    cluster.runFor(Duration.ofSeconds(8));
    cluster.submitCall(original, node -> node.getOperations().hangTransfers(null, 7));
    cluster.runFor(Duration.ofSeconds(8));

    assertThat(original.getView().getEpoch()).isLessThan(epoch);
  }

  /** The delays are just after the first and the second round of the voter's recovery. */
  @ParameterizedTest
  @ValueSource(ints = {1_500, 2_400})
  void leaderDoesNotCountAcknowledgementThatVoterHasForgotten(int delayMs) {
    var driver = new ClusterDriver(SimulatedCluster.builder());
    SimulatedCluster cluster = driver.cluster;
    SimulatedHost leader = driver.waitForLeader();
    long epoch = driver.advanceEpoch();
    cluster.runFor(Duration.ofMillis(50));
    List<SimulatedHost> followers = driver.getVoters().stream().filter(it -> it != leader).toList();
    SimulatedHost wiped = followers.get(0);
    partitionNetwork(cluster, List.of(leader, wiped));
    cluster.submitCall(leader, node -> node.getOperations().hangTransfers(null, 99));
    cluster.runFor(Duration.ofMillis(20));

    partitionNetwork(cluster, List.of(leader));
    wiped.replaceDisk(new DiskImage());
    wiped.start();
    cluster.runFor(Duration.ofMillis(delayMs));
    partitionNetwork(cluster, List.of(leader, followers.get(1)));
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(leader.getView().getEpoch()).as("epoch of the minority").isEqualTo(epoch);
    assertThat(cluster.getView().getControl().hangFault())
        .isEqualTo(leader.getView().getControl().hangFault());
    assertThat(cluster.callNode(wiped, node -> node.getOperations().hangTransfers(null, 7)).epoch())
        .isGreaterThan(epoch);
  }

  /** Two voters have the higher term, two others the longer log, and a majority needs both. */
  @Test
  void electsLeaderAfterRestoredDiskBringsHigherTerm() {
    var driver = new ClusterDriver(SimulatedCluster.builder());
    SimulatedHost leader = driver.waitForLeader();
    List<SimulatedHost> followers = driver.getVoters().stream().filter(it -> it != leader).toList();
    List<SimulatedHost> restoredVoters = followers.subList(0, 2);
    driver
        .cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                id != RAFT_MESSAGE_ID || !restoredVoters.contains(driver.cluster.getHost(sender)));
    for (SimulatedHost restored : restoredVoters) {
      BlobStore blobs = restored.getNode().getContext().blobs();
      // The blob has a binary length prefix, so the edit must keep its size.
      String state = new String(requireNonNull(blobs.get(LOG_BLOB_NAME)), ISO_8859_1);
      String edited = state.replaceFirst("\"term\":\\d,", "\"term\":9,");
      assertThat(edited).isNotEqualTo(state);
      driver.cluster.callNode(
          restored, node -> blobs.put(LOG_BLOB_NAME, edited.getBytes(ISO_8859_1)));
      restored.crash();
      restored.start();
      driver.cluster.runFor(Duration.ofSeconds(2));
    }
    driver.advanceEpoch();
    leader.crash();
    driver.cluster.getNetwork().heal();
    driver.cluster.runFor(Duration.ofSeconds(10));

    long epoch = driver.cluster.getView().getEpoch();
    assertThat(driver.advanceEpoch()).isGreaterThan(epoch);
  }

  private static void partitionNetwork(SimulatedCluster cluster, List<SimulatedHost> side) {
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, messageId) ->
                side.contains(cluster.getHost(sender)) == side.contains(cluster.getHost(receiver)));
  }

  @Test
  void servesReadsAndWritesAfterARestartWithoutAQuorum() {
    var driver = new ClusterDriver(SimulatedCluster.builder().nodeCount(12).partitionCount(64));
    List<SimulatedHost> dead = driver.getVoters().subList(0, 3);
    String key =
        IntStream.range(0, 1_000)
            .mapToObj(i -> "key" + i)
            .filter(it -> Collections.disjoint(driver.cluster.getReplicas(it), dead))
            .findFirst()
            .orElseThrow();

    driver.cluster.getHosts().forEach(SimulatedHost::cutPower);
    driver.cluster.getHosts().stream()
        .filter(it -> !dead.contains(it))
        .forEach(SimulatedHost::start);
    driver.expectFailure(NO_QUORUM, ClusterOperations::healTransfers);

    driver.cluster.writeValue(driver.getResponsiveHost(), key, "value");
    assertThat(driver.cluster.readValues(driver.getResponsiveHost(), key)).containsExactly("value");
  }
}
