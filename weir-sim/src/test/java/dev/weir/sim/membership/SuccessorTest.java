package dev.weir.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.cluster.membership.ClusterOperationException.Code;
import dev.weir.core.cluster.membership.ClusterOperations;
import dev.weir.core.cluster.membership.OperationResult;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Member;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk.Condition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The runbook's procedures for members whose hosts or disks are gone. */
class SuccessorTest {
  private static final Duration DISCOVERY_TIME = Duration.ofSeconds(15);

  private final ClusterDriver driver = new ClusterDriver(SimulatedCluster.builder().nodeCount(3));
  private final SimulatedCluster cluster = driver.cluster;

  @Test
  void mostVotersAreReplacedAtOtherAddresses() {
    driver.writeKeys(1, "value");
    cluster.waitUntilConverged();
    List<SimulatedHost> successors =
        Stream.of(1, 2).map(cluster::getHost).map(this::startSuccessor).toList();
    cluster.runFor(DISCOVERY_TIME);

    for (SimulatedHost successor : successors) {
      driver.expectFailure(
          Code.REFUSED, it -> it.replaceNode(successor.getId(), null, false, false));
      driver.runOperation(it -> it.replaceNode(successor.getId(), null, true, false));
    }
    cluster.runFor(DISCOVERY_TIME);

    assertThat(successors)
        .noneMatch(host -> cluster.getView().hasAddressConflict(host.getDescriptor()));
    assertThat(cluster.readValues(cluster.getHost(0), "key0")).containsExactly("value");
  }

  @Test
  void successorOfBannedVoterLetsARebootedVoterRecover() {
    driver.writeKeys(1, "value");
    SimulatedHost lost = cluster.getHost(2);
    NodeId replacement = cluster.addHost().getId();
    lost.crash();
    cluster.runFor(DISCOVERY_TIME);
    driver.runOperation(it -> it.replaceNode(lost.getId(), replacement, false));
    cluster.getHost(0).cutPower();
    cluster.getHost(0).start();
    startSuccessor(lost);
    cluster.runFor(DISCOVERY_TIME);
    assertThat(driver.runOperation(ClusterOperations::getQuorumStatus).available()).isFalse();

    driver.runOperation(it -> it.replaceNode(lost.getId(), null, true, false));

    driver.waitUntilDeleted(lost);
    driver.verifyKeys(1, "value");
  }

  @Test
  void bannedVoterAtAnotherAddressLetsARebootedVoterRecover() {
    SimulatedHost lost = cluster.getHost(2);
    NodeId replacement = cluster.addHost().getId();
    lost.cutPower();
    cluster.runFor(DISCOVERY_TIME);
    driver.runOperation(it -> it.replaceNode(lost.getId(), replacement, true, false));
    cluster.getHost(0).cutPower();
    lost.start();
    cluster.runFor(DISCOVERY_TIME);
    assertThat(lost.getView().isBanned(lost.getId())).isTrue();
    lost.crash();
    cluster.startClone(lost, lost.getDisk().getImage().copy());
    cluster.getHost(0).start();
    cluster.runFor(DISCOVERY_TIME);

    driver.runOperation(it -> it.replaceNode(lost.getId(), null, true, false));

    driver.waitUntilDeleted(lost);
  }

  @Test
  void repeatedReplacementChangesNothingAlthoughAnotherNodeIsUnjoined() {
    NodeId replaced = startSuccessor(cluster.getHost(2)).getId();
    cluster.addHost();
    cluster.runFor(DISCOVERY_TIME);
    assertThat(driver.runOperation(it -> it.replaceNode(replaced, null, false)).changed()).isTrue();
    cluster.runFor(DISCOVERY_TIME);
    List<Member> expectedMembers = cluster.getView().getMembers();

    assertThat(driver.runOperation(it -> it.replaceNode(replaced, null, false)).changed())
        .isFalse();
    assertThat(driver.runOperation(it -> it.replaceNode(replaced, replaced, false)).changed())
        .isFalse();
    assertThat(cluster.getView().getMembers()).isEqualTo(expectedMembers);
  }

  @Test
  void replacedDirectoryDoesNotTakeItsNameBackWhileTheSuccessorIsDown() {
    SimulatedHost replaced = cluster.getHost(2);
    SimulatedHost successor = startSuccessor(replaced);
    cluster.runFor(DISCOVERY_TIME);
    driver.runOperation(it -> it.replaceNode(replaced.getId(), null, false));
    cluster.runFor(DISCOVERY_TIME);
    successor.crash();

    // The second start finds the newer view on its disk.
    for (int startCount = 0; startCount < 2; startCount++) {
      replaced.crash();
      replaced.start();
      cluster.runFor(DISCOVERY_TIME);
      assertThat(cluster.getView().hasAddressConflict(successor.getDescriptor())).isFalse();
    }

    driver.runOperation(it -> it.replaceNode(replaced.getId(), null, false));
    assertThat(cluster.getView().hasAddressConflict(replaced.getDescriptor())).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"FAILING", "STALLED"})
  void statusNamesTheCommandThatRemovesAReplacedNodeWithADeadDisk(Condition condition) {
    driver.writeKeys(20, "old");
    SimulatedHost failed = cluster.getHost(2);
    failed.getDisk().setCondition(condition);
    driver.writeKeys(20, "value");
    NodeId replacement = cluster.addHost().getId();
    cluster.runFor(DISCOVERY_TIME);
    driver.runOperation(it -> it.replaceNode(failed.getId(), replacement, false));
    driver.waitForPendingMoves(0);

    assertThat(
            cluster
                .callNode(cluster.getHost(0), node -> node.getAdmin().getClusterStatus())
                .health())
        .anyMatch(check -> check.message().contains("`weir node remove n2 --force`"));
    driver.runOperation(it -> it.removeNode(failed.getId(), true, false));
    driver.waitUntilDeleted(failed);
    driver.verifyKeys(20, "value");
  }

  @Test
  void repeatedReplacementRemovesANodeThatWasDestroyedWhileLeaving() {
    driver.writeKeys(20, "value");
    SimulatedHost replaced = cluster.getHost(2);
    SimulatedHost replacement = cluster.addHost();
    cluster.runFor(DISCOVERY_TIME);
    Function<ClusterOperations, CompletableFuture<OperationResult>> command =
        it -> it.replaceNode(replaced.getId(), replacement.getId(), false);
    driver.runOperation(command);
    assertThat(driver.runOperation(command).changed()).isFalse();

    replaced.crash();
    driver.waitForPendingMoves(0);
    replacement.crash();
    assertThat(driver.expectFailure(Code.REFUSED, command)).contains("--accept-data-loss");
    replacement.start();
    cluster.runFor(DISCOVERY_TIME);

    assertThat(driver.runOperation(command).changed()).isTrue();
    driver.waitUntilDeleted(replaced);
    driver.verifyKeys(20, "value");
  }

  private SimulatedHost startSuccessor(SimulatedHost lost) {
    lost.crash();
    return cluster.startClone(lost, new DiskImage());
  }
}
