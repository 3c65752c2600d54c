package dev.weir.core.replication.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A peer has recorded a clone at the original's address, and cannot tell the original at once. */
class LateConflictReportTest {
  private static final String KEY = "key";
  private static final int DESCRIBE_MESSAGE_ID = 50;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final SimulatedCluster cluster =
      SimulatedCluster.builder().nodeCount(5).partitionCount(16).build();
  private final SimulatedHost original = cluster.getReplicas(KEY).get(0);
  private final SimulatedHost partner = cluster.getReplicas(KEY).get(1);
  private final SimulatedHost thirdReplica = cluster.getReplicas(KEY).get(2);
  private final SimulatedHost otherPeer = cluster.getFallbacks(KEY).get(0);

  @BeforeEach
  void waitForFirstReports() {
    assertThat(cluster.getView().getPeers(original.getId())).contains(otherPeer.getId());
    assertThat(cluster.getView().getPeers(partner.getId())).contains(otherPeer.getId());
    runSeconds(10);
  }

  @Test
  void lateReportOfARepairedCloneIsNoSecondLoss() {
    recordCloneAndBlockLink(otherPeer, /* offset= */ 2);
    CloneReports.sendReport(cluster, original, thirdReplica, 1, /* offset= */ 1);
    runSeconds(20);

    erasePartner();
    cluster.getNetwork().heal();
    runSeconds(2);
    startPartnerAndConverge();

    assertThat(hasLoss()).isFalse();
  }

  @Test
  void warningIsRaisedIfAPeerWithoutAConflictRevealsTheCloneFirst() {
    rebootOriginalWithoutOtherPeer();
    erasePartner();
    recordCloneAndBlockLink(thirdReplica, 1);

    // The first answer of otherPeer to this process shows the clone's position, but no conflict.
    cluster.getNetwork().heal();
    blockLink(thirdReplica);
    CloneReports.sendReport(cluster, original, otherPeer, 1, 1);
    runSeconds(2);
    cluster.getNetwork().heal();
    startPartnerAndConverge();

    assertThat(hasWarning()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void originalCatchesUpAgainIfOnlyAFirstAnswerRevealsTheClone(int cloneNumber) {
    rebootOriginalWithoutOtherPeer();

    revealCloneInFirstAnswer(cloneNumber);

    assertThat(getCatchUp(original).isCaughtUp(cluster.getPlacement(KEY).partitionIndex()))
        .isFalse();
  }

  @Test
  void warningIsRaisedIfOnlyAFirstAnswerRevealsTheClone() {
    assertWarningAfterFirstAnswer(/* cloneNumber= */ 1);
  }

  @Test
  void warningIsRaisedIfOnlyAFirstAnswerRevealsACloneWithASlowClock() {
    assertWarningAfterFirstAnswer(/* cloneNumber= */ -1);
  }

  private void assertWarningAfterFirstAnswer(int cloneNumber) {
    rebootOriginalWithoutOtherPeer();
    erasePartner();

    revealCloneInFirstAnswer(cloneNumber);
    startPartnerAndConverge();

    assertThat(hasWarning()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void warningIsRaisedIfTheOriginalDoesNotReachTheThirdReplica(boolean erasesPartner) {
    partner.cutPower();
    if (erasesPartner) {
      erasePartner();
    }
    recordCloneAndBlockLink(thirdReplica, 1);

    startPartnerAndConverge();

    assertThat(hasWarning()).isTrue();
    assertThat(hasLoss()).isFalse();
  }

  @Test
  void warningIsRaisedIfTheThirdReplicaIsExcluded() {
    thirdReplica.crash();
    cluster.runUntil(() -> cluster.getPlacement(KEY).inSync().isExclusionComplete(), TIMEOUT);
    erasePartner();
    recordCloneAndBlockLink(otherPeer, 1);

    partner.start();
    waitUntilPartnerIsCaughtUp();
    cluster.getNetwork().heal();
    runSeconds(5);

    assertThat(hasWarning()).isTrue();
  }

  @Test
  void warningIsRaisedIfTheThirdReplicaReturnsAfterTheSyncFromTheOriginal() {
    erasePartner();
    recordCloneAndBlockLink(thirdReplica, 1);
    syncPartnerFromOriginalOnly();

    // The original hears of the clone, but the partner finishes before the original syncs from it.
    cluster.getNetwork().heal();
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                id != DESCRIBE_MESSAGE_ID || !sender.equals(original.getId()));
    waitUntilPartnerIsCaughtUp();
    cluster.getNetwork().heal();
    runSeconds(5);

    assertThat(hasWarning()).isTrue();
  }

  @Test
  void warningIsRaisedIfAllWitnessesAreDownDuringTheCatchUp() {
    erasePartner();
    recordCloneAndBlockLink(otherPeer, 1);
    runSeconds(1);
    otherPeer.crash();
    startPartnerWithoutWitness();

    otherPeer.start();
    startPartnerAndConverge();

    assertThat(hasWarning()).isTrue();
  }

  @Test
  void cloneAfterACatchUpWithoutWitnessIsNoSecondLoss() {
    erasePartner();
    otherPeer.crash();
    startPartnerWithoutWitness();

    cluster.isolateHost(partner);
    otherPeer.start();
    runSeconds(2);
    recordCloneAndBlockLink(otherPeer, 1);
    cluster.getNetwork().heal();
    startPartnerAndConverge();

    assertThat(hasLoss()).isFalse();
  }

  @Test
  void rebootOfTheSourceIsNoConflict() {
    erasePartner();
    syncPartnerFromOriginalOnly();

    original.cutPower();
    original.start();
    cluster.getNetwork().heal();
    startPartnerAndConverge();

    assertThat(hasLoss()).isFalse();
  }

  @Test
  void oldRecordOfARepairedLossIsNoConflict() {
    recordCloneAndBlockLink(otherPeer, /* offset= */ 2);
    CloneReports.sendReport(cluster, original, thirdReplica, 1, /* offset= */ 1);
    runSeconds(20);

    erasePartner();
    startPartnerAndConverge();

    assertThat(hasLoss()).isFalse();
  }

  private void rebootOriginalWithoutOtherPeer() {
    blockLink(otherPeer);
    original.cutPower();
    original.start();
    runSeconds(20);
  }

  private void revealCloneInFirstAnswer(int cloneNumber) {
    cluster.getNetwork().heal();
    CloneReports.sendReport(cluster, original, otherPeer, cloneNumber, /* offset= */ 1);
    runSeconds(2);
  }

  /** That sync begins late enough to be the last one from the original. */
  private void syncPartnerFromOriginalOnly() {
    cluster.isolateHost(thirdReplica);
    blockLink(partner);
    partner.start();
    runSeconds(10);
    cluster.getNetwork().heal();
    cluster.isolateHost(thirdReplica);
    runSeconds(10);
  }

  private void startPartnerWithoutWitness() {
    cluster.getNetwork().heal();
    partner.start();
    waitUntilPartnerIsCaughtUp();
    runSeconds(10);
  }

  private void waitUntilPartnerIsCaughtUp() {
    int partitionIndex = cluster.getPlacement(KEY).partitionIndex();
    cluster.runUntil(
        () -> partner.isResponsive() && getCatchUp(partner).isCaughtUp(partitionIndex), TIMEOUT);
  }

  private void recordCloneAndBlockLink(SimulatedHost witness, long offset) {
    CloneReports.sendReport(cluster, original, witness, 1, offset);
    blockLink(witness);
  }

  private void blockLink(SimulatedHost peer) {
    cluster.getNetwork().blockLink(original.getId(), peer.getId());
    cluster.getNetwork().blockLink(peer.getId(), original.getId());
  }

  private void erasePartner() {
    partner.cutPower();
    partner.replaceDisk(new DiskImage());
  }

  private void startPartnerAndConverge() {
    partner.start();
    runSeconds(20);
    cluster.getNetwork().heal();
    runSeconds(10);
    cluster.waitUntilConverged();
  }

  private void runSeconds(int seconds) {
    cluster.runFor(Duration.ofSeconds(seconds));
  }

  private boolean hasWarning() {
    return getCatchUp(partner).getLossRecords().listPossibleLosses().stream()
        .anyMatch(
            loss ->
                loss.partitionIndex() == cluster.getPlacement(KEY).partitionIndex()
                    && loss.nodes().contains(original.getId()));
  }

  private boolean hasLoss() {
    return getCatchUp(partner).getLossRecords().hasLoss(cluster.getPlacement(KEY).partitionIndex());
  }

  private static CatchUp getCatchUp(SimulatedHost host) {
    return host.getNode().getRepair().getCatchUp();
  }
}
