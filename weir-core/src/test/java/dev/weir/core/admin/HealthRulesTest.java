package dev.weir.core.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.admin.ClusterStatus.HealthCheck;
import dev.weir.core.admin.ClusterStatus.NodeRow;
import dev.weir.core.admin.ClusterStatus.NodeState;
import dev.weir.core.cluster.dataloss.CopyStatus;
import dev.weir.core.cluster.membership.QuorumStatus;
import dev.weir.core.cluster.transfer.TransferStatus;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.VersionRange;
import dev.weir.core.replication.RepairStatus;
import dev.weir.core.replication.hint.HandoffStatus;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.WorkProgress;
import dev.weir.core.store.StoreStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HealthRulesTest {
  private static final List<NodeId> NODES = Stream.of("a", "b", "c").map(NodeId::new).toList();
  private static final StoreStatus HEALTHY_STORE =
      new StoreStatus(0, 0, 1L << 40, 0, 0, 0, 0, null, 0, null, false, null);

  private final Map<NodeId, NodeReport> reports = new TreeMap<>();
  private final List<TransferStatus> transfers = new ArrayList<>();
  private final List<HandoffStatus.Failure> handoffFailures = new ArrayList<>();
  private final List<NodeId> unreachablePeers = new ArrayList<>();
  private CredentialStatus credentialsOfB = CredentialStatus.NONE;
  private boolean hasQuorum = true;
  private String keyErrorOfB;
  private boolean isStampClockOfBStarted = true;

  @BeforeEach
  void addHealthyReports() {
    NODES.forEach(node -> putReport(node.name(), false, List.of(), HEALTHY_STORE, 0));
  }

  private void putReport(
      String name, boolean diskSlow, List<String> cooled, StoreStatus store, int notCaughtUpCount) {
    var repair =
        new RepairStatus(
            false,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            notCaughtUpCount,
            0,
            0,
            0,
            new WorkProgress(0, 0, 0, 0L),
            null,
            null);
    reports.put(
        new NodeId(name),
        new NodeReport(
            name,
            1,
            null,
            0,
            handoffFailures,
            diskSlow,
            cooled,
            unreachablePeers,
            List.of(),
            List.of(),
            0,
            !name.equals("b") || isStampClockOfBStarted,
            store,
            name.equals("b") ? keyErrorOfB : null,
            repair,
            false,
            new NodeActivity(
                0, 0, 0, 0, 0, 0, 0, NodeActivity.RequestCounts.NONE, RequestLoad.NONE),
            new CopyStatus(0L, 0L, false, 0, List.of()),
            name.equals("b") ? credentialsOfB : CredentialStatus.NONE,
            "1.0",
            VersionRange.SUPPORTED.max()));
  }

  private ClusterStatus evaluateStatus() {
    List<Member> members =
        NODES.stream()
            .map(
                id ->
                    new Member(new NodeDescriptor(id, id + ".test", 7400, ""), MemberState.ACTIVE))
            .toList();
    var view =
        new ClusterView(
            1, 1, members, List.of(), List.of(new Placement(0, 1, NODES, List.of(), null)));
    return new HealthRules(view, reports, Set.copyOf(NODES))
        .evaluateStatus(
            members.get(0).descriptor(),
            0,
            transfers,
            new QuorumStatus(hasQuorum, false, null, List.of(), 0, null),
            List.of(),
            /* stampMs= */ 0);
  }

  private void assertOnlyCheck(
      HealthCode code, NodeState expectedStateOfB, String... messageParts) {
    ClusterStatus status = evaluateStatus();
    assertThat(status.health()).extracting(HealthCheck::code).containsExactly(code);
    assertThat(status.health().get(0).message()).contains(messageParts).contains("Next:");
    assertThat(status.nodes())
        .extracting(NodeRow::state)
        .containsExactly(NodeState.HEALTHY, expectedStateOfB, NodeState.HEALTHY);
  }

  private void stopNode(int index) {
    reports.remove(NODES.get(index));
    unreachablePeers.add(NODES.get(index));
  }

  private void setCertificateOfB(long lifetimeDays, long remainingDays, String... reloadErrors) {
    var certificate =
        new CredentialStatus.Certificate(
            0, TimeUnit.DAYS.toMillis(lifetimeDays), TimeUnit.DAYS.toMillis(remainingDays));
    credentialsOfB = new CredentialStatus(certificate, List.of(reloadErrors));
    addHealthyReports();
  }

  @Test
  void reportsACertificateNearItsExpiryAndAFailedReload() {
    setCertificateOfB(365, 15);
    assertThat(evaluateStatus().health()).isEmpty();
    setCertificateOfB(3, 1);
    assertThat(evaluateStatus().health()).isEmpty();
    setCertificateOfB(365, 13);
    assertOnlyCheck(HealthCode.CERTIFICATE_EXPIRING, NodeState.HEALTHY, "of b", "expires at 1970");
    setCertificateOfB(365, -1);
    assertOnlyCheck(HealthCode.CERTIFICATE_EXPIRED, NodeState.HEALTHY, "of b", "expired at 1970");
    setCertificateOfB(365, 300, "ca.pem is truncated");
    assertOnlyCheck(HealthCode.RELOAD_FAILED, NodeState.HEALTHY, "b keeps", "ca.pem is truncated");
  }

  @Test
  void membersWithoutReportsAreUnknownWhileTheirPeersHearThem() {
    reports.remove(NODES.get(1));
    assertOnlyCheck(HealthCode.NODE_UNKNOWN, NodeState.UNKNOWN, "from b;");
    reports.remove(NODES.get(2));
    assertThat(evaluateStatus().health())
        .extracting(HealthCheck::code)
        .containsExactly(HealthCode.NODE_UNKNOWN);
  }

  @Test
  void slowDiskExplainsFailingHandoff() {
    handoffFailures.add(new HandoffStatus.Failure(NODES.get(1), 20_000, "timeoutMs=10000"));
    putReport("b", true, List.of(), HEALTHY_STORE, 0);
    assertOnlyCheck(HealthCode.DISK_SLOW, NodeState.SLOW, "disk of b");
  }

  @Test
  void silentMemberIsDown() {
    stopNode(1);
    assertOnlyCheck(
        HealthCode.NODE_DOWN, NodeState.DOWN, "b.test:7400", "weir node replace b --with NEW_NAME");
  }

  @Test
  void twoSilentReplicasMakePartitionUnavailable() {
    stopNode(1);
    stopNode(2);
    assertThat(evaluateStatus().health())
        .extracting(HealthCheck::code)
        .containsExactly(
            HealthCode.PARTITIONS_UNAVAILABLE, HealthCode.NODE_DOWN, HealthCode.NODE_DOWN);
  }

  @Test
  void slowDiskOutranksCoolDown() {
    putReport("a", false, List.of("b"), HEALTHY_STORE, 0);
    putReport("b", true, List.of(), HEALTHY_STORE, 0);
    putReport("c", false, List.of("b"), HEALTHY_STORE, 0);
    assertOnlyCheck(HealthCode.DISK_SLOW, NodeState.SLOW, "disk of b", "2 nodes");
  }

  @Test
  void nodeIsSlowOnlyIfMostPeersCoolIt() {
    putReport("a", false, List.of("b"), HEALTHY_STORE, 0);
    assertThat(evaluateStatus().health()).isEmpty();
    putReport("c", false, List.of("b"), HEALTHY_STORE, 0);
    assertOnlyCheck(HealthCode.NODE_SLOW, NodeState.SLOW, "b answers writes late");
  }

  @Test
  void reportsAStampClockThatHasNotStarted() {
    isStampClockOfBStarted = false;
    addHealthyReports();
    assertOnlyCheck(HealthCode.CLOCK_NOT_STARTED, NodeState.FAILING, "b cannot stamp writes");
  }

  @Test
  void reportsABugThatFailedOneKey() {
    keyErrorOfB = "failed in a merge";
    addHealthyReports();
    assertOnlyCheck(HealthCode.KEY_ERROR, NodeState.HEALTHY, "b failed in a merge");
  }

  @Test
  void diskErrorIsQuoted() {
    putReport(
        "b",
        false,
        List.of(),
        new StoreStatus(0, 0, 1L << 40, 0, 0, 0, 0, "100% EIO", 0, null, false, null),
        0);
    assertOnlyCheck(HealthCode.DISK_ERROR, NodeState.FAILING, "100% EIO");
  }

  @Test
  void reportsDiskFaultOfNodeThatStillWrites() {
    var store =
        new StoreStatus(0, 0, 1L << 40, 0, 0, 0, 0, null, 0, null, false, "cannot write blob ring");
    putReport("b", false, List.of(), store, 0);
    assertOnlyCheck(HealthCode.DISK_ERROR, NodeState.FAILING, "b cannot write blob ring");
  }

  @Test
  void reportsReadErrorOfNodeThatStillWrites() {
    var store =
        new StoreStatus(0, 0, 1L << 40, 0, 0, 0, 0, null, 1, "cannot read 2.log", false, null);
    putReport("b", false, List.of(), store, 0);
    assertOnlyCheck(HealthCode.DISK_ERROR, NodeState.FAILING, "b cannot read 2.log");
  }

  @Test
  void fullDiskIsNeitherAnErrorNorSlow() {
    var store =
        new StoreStatus(
            0, 0, 3L << 30, 0, 0, 0, 0, StoreStatus.DISK_FULL_ERROR, 0, null, false, null);
    putReport("b", true, List.of(), store, 0);
    assertOnlyCheck(HealthCode.DISK_FULL, NodeState.FAILING, "3072 MiB");
  }

  @Test
  void reportsDiskThatHasNoSpaceForRepair() {
    var store = new StoreStatus(0, 0, 3L << 30, 0, 0, 0, 0, null, 0, null, true, null);
    putReport("b", false, List.of(), store, 0);
    assertOnlyCheck(HealthCode.DISK_FULL, NodeState.HEALTHY, "3072 MiB");
  }

  @Test
  void nodeThatIsCatchingUpIsNotHealthy() {
    putReport("b", false, List.of(), HEALTHY_STORE, 7);
    assertOnlyCheck(HealthCode.CATCHING_UP, NodeState.CATCHING_UP, "7 partitions");
  }

  @Test
  void onlyIdleTransferIsStalled() {
    transfers.add(new TransferStatus(8, 0, "a", "d", "copying", 4_999, 0, false, false));
    transfers.add(new TransferStatus(9, 0, "a", "d", "copying", 5_000, 0, false, false));
    assertOnlyCheck(HealthCode.TRANSFER_STALLED, NodeState.HEALTHY, "weir transfer abort 9");
  }

  @Test
  void failingHandoffIsReportedOnlyForNodeThatAnswers() {
    handoffFailures.add(new HandoffStatus.Failure(NODES.get(2), 2_999, "timeout"));
    handoffFailures.add(new HandoffStatus.Failure(NODES.get(1), 7_000, "connection closed"));
    assertOnlyCheck(HealthCode.HANDOFF_FAILING, NodeState.HEALTHY, "7 s", "connection closed");
    stopNode(1);
    assertOnlyCheck(HealthCode.NODE_DOWN, NodeState.DOWN, "b.test");
  }

  @Test
  void lostQuorumLeavesNodesHealthy() {
    hasQuorum = false;
    assertOnlyCheck(HealthCode.METADATA_QUORUM_LOST, NodeState.HEALTHY, "writes continue");
  }
}
