package dev.weir.sim.random;

import static dev.weir.sim.random.RandomChoices.pickRandom;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.AutomaticAction;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Transfer;
import dev.weir.core.ring.TransferState;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk.Anomaly;
import dev.weir.sim.disk.SimulatedDisk.Condition;
import dev.weir.sim.runtime.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Injects overlapping faults, and undoes each after a random time. It stays within the promises'
 * one assumption: until status is healthy again, one node at most loses data.
 */
final class FaultInjector {
  static final int MAX_HOST_COUNT = 16;
  static final int SMALL_CLUSTER_HOST_COUNT = 8;

  private static final Duration VOTER_REPLACEMENT_DELAY = Duration.ofSeconds(15);

  final HealthHistory health;
  final ClockHistory clocks;
  final LossReports lossReports;
  final BackupFaults backupFaults;
  final DataLossLog dataLosses = new DataLossLog();

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final EnabledFaults faults;
  private final UndoSchedule undos;
  private final Operator operator;
  private final NetworkFaults networkFaults;
  private final HostFaults hostFaults;
  private final DataLossFaults dataLossFaults;
  private final ExclusionFaults exclusionFaults;
  private final Set<Transfer> seenTransferSteps = new HashSet<>();
  private final Set<AutomaticAction> seenActions = new HashSet<>();

  /** Whether the end of a fault may start others at once, before repair can use the gap. */
  private final boolean chainsFaults;

  private final int maxHostCount;

  private Runnable onChange = () -> {};
  private boolean isActive;
  private boolean hasRemovedNode;
  private int absenceCount;
  private int maxAbsenceCount = 2;
  private long outageEndNanos;

  FaultInjector(
      SimulatedCluster cluster,
      EnabledFaults faults,
      boolean hasLongRounds,
      boolean countsDowntime) {
    this.cluster = cluster;
    this.faults = faults;
    simulator = cluster.getSimulator();
    random = simulator.getRandom().split();
    undos = new UndoSchedule(simulator, random, hasLongRounds, this::handleUndo);
    networkFaults = new NetworkFaults(cluster);
    health = new HealthHistory(cluster, networkFaults);
    lossReports = new LossReports(cluster, dataLosses);
    operator = new Operator(cluster, faults.counters(), lossReports);
    clocks = new ClockHistory(cluster, health, dataLosses, countsDowntime);
    dataLosses.setClockRollbackListener(clocks::recordOldDisk);
    hostFaults = new HostFaults(cluster, undos, faults.counters());
    dataLossFaults = new DataLossFaults(cluster, undos, hostFaults, networkFaults, dataLosses);
    exclusionFaults =
        new ExclusionFaults(cluster, undos, hostFaults, networkFaults, dataLossFaults, faults);
    backupFaults = new BackupFaults(cluster, faults.counters(), clocks);
    chainsFaults = random.nextBoolean();
    maxHostCount =
        cluster.getHosts().size() > SMALL_CLUSTER_HOST_COUNT
            ? MAX_HOST_COUNT
            : SMALL_CLUSTER_HOST_COUNT;
    cluster.addViewListener(this::injectTransferFaults);
    cluster.addViewListener(this::countAutomaticActions);
    cluster.getHosts().forEach(dataLossFaults::takeBackup);
  }

  /**
   * Runs one round of faults, at the end of which all are undone.
   *
   * @param changeListener runs when a fault ends and when the view changes
   */
  void runRound(Duration duration, long meanIntervalMs, Runnable changeListener) {
    dataLossFaults.startRound();
    hostFaults.hostsWithoutEvidence.clear();
    onChange = changeListener;
    isActive = true;
    hasRemovedNode = false;
    absenceCount = 0;
    long endNanos = simulator.getNanos() + duration.toNanos();
    while (simulator.getNanos() < endNanos) {
      cluster.runFor(Duration.ofNanos(random.nextLong(2 * meanIntervalMs * 1_000_000)));
      injectRandomFault();
      dataLossFaults.takeBackup(pickRandom(random, cluster.getHosts()));
    }
    isActive = false;
    simulator.trace(() -> "heal all");
    undos.runPendingUndos();
    cluster.getNetwork().heal();
    simulator.schedule(
        VOTER_REPLACEMENT_DELAY.toNanos(),
        () -> {
          if (!isActive) {
            hostFaults.restartDestroyedVoters();
            cluster.getHosts().stream()
                .filter(this::mayCloneHoldLastCopy)
                .forEach(operator::readmitNode);
          }
        });
    operator.finishOperations();
  }

  /**
   * A member that has lost its evidence may have been rolled back. Without one, an original must
   * take its name back from a stopped clone by itself.
   */
  private boolean mayCloneHoldLastCopy(SimulatedHost original) {
    return hostFaults.hostsWithoutEvidence.stream().anyMatch(host -> host != original);
  }

  /** Makes the writes of an old disk reach some replicas seconds before the others. */
  void delayRepairAfterOldDisks() {
    dataLosses.addOldDiskListener(
        image ->
            undos.scheduleUndo(
                "end delayed repair", 6_000, networkFaults.blockRepairOfSomeNodes()));
  }

  /** After a round with a loss, erases one more disk at the instant that status allows it. */
  void loseAnotherDiskOnceHealthy() {
    if (!dataLossFaults.hasLostDisk() || random.nextBoolean()) {
      return;
    }
    SimulatedHost host = pickRandom(random, operator.waitUntilHealthy());
    simulator.trace(() -> "status is healthy; erase " + host);
    faults.counters().increment("disk loss after HEALTHY");
    dataLossFaults.replaceDisk(host, new DiskImage());
    recordState();
    host.start();
    recordState();
  }

  void stopRemovedNodes() {
    hostFaults.stopRemovedNodes();
    recordState();
  }

  /** Transfers take milliseconds here, so faults at random times would miss most of their steps. */
  private void injectTransferFaults(ClusterView view) {
    health.recordViewChange();
    if (isActive) {
      onChange.run();
    }
    for (Placement placement : view.getPlacements()) {
      Transfer transfer = placement.transfer();
      if (transfer == null || !seenTransferSteps.add(transfer)) {
        continue;
      }
      simulator.trace(() -> "view " + view.getEpoch() + ": " + placement);
      faults.counters().increment("transfer " + transfer.state());
      if (isActive
          && transfer.state() == TransferState.FENCED
          && faults.drawFault(Fault.LATE_COMMIT, 0.25)) {
        abortBeforeCommit(transfer);
      } else if (isActive && random.nextInt(2) == 0) {
        NodeId node =
            random.nextInt(3) == 0 ? transfer.target() : pickRandom(random, placement.replicas());
        Fault fault = random.nextInt(4) > 0 ? faults.pickFault() : Fault.ABORT_TRANSFER;
        simulator.schedule(
            random.nextLong(1L << random.nextInt(16, 27)),
            () -> {
              if (isActive && fault == Fault.ABORT_TRANSFER) {
                faults.countFault(fault);
                operator.endTransfer(transfer.id(), false);
              } else {
                injectFault(fault, cluster.getHost(node));
              }
            });
      }
    }
  }

  private void countAutomaticActions(ClusterView view) {
    for (AutomaticAction action : view.getControl().absence().actions()) {
      if (seenActions.add(action)) {
        simulator.trace(() -> "view " + view.getEpoch() + ": " + action);
        faults.counters().increment(action.kind().getLabel());
      }
    }
  }

  private void recordState() {
    health.recordState();
    clocks.recordState();
  }

  private void handleUndo() {
    recordState();
    if (isActive) {
      onChange.run();
      while (chainsFaults && random.nextInt(3) == 0) {
        injectRandomFault();
      }
    }
  }

  private void injectRandomFault() {
    injectFault(faults.pickFault(), pickRandom(random, cluster.getHosts()));
  }

  private void injectFault(Fault fault, SimulatedHost host) {
    if (isActive
        && faults.isEnabled(fault)
        && !hostFaults.isDestroyed(host)
        && tryApplyFault(fault, host)) {
      simulator.trace(() -> "fault " + fault + " " + host);
      faults.countFault(fault);
      recordState();
    }
  }

  /** Returns false if the fault is not possible now. */
  private boolean tryApplyFault(Fault fault, SimulatedHost host) {
    return switch (fault) {
      case ADD_NODE -> tryAddNode();
      case REMOVE_NODE -> tryRemoveNode(host, false, false);
      case FORCE_REMOVE_NODE -> tryRemoveNode(host, true, false);
      case LOST_PAIR -> tryLosePair(host, pickRandom(random, cluster.getHosts()));
      case REPLACE_NODE -> tryRemoveNode(host, true, true);
      case ABORT_TRANSFER, FORCE_TRANSFER -> tryEndTransfer(fault == Fault.FORCE_TRANSFER);
      case REPLICA_SET_OUTAGE -> tryDisableReplicas();
      case LONG_ABSENCE -> tryStartAbsence(host);
      case REBOOT_DURING_OUTAGE -> exclusionFaults.tryRebootDuringOutage();
      case STALLED_BLOB -> tryStallBlob(host);
      case RESTORED_BACKUP -> backupFaults.tryRestoreAndExport(host);
      case EMPTY_DISK -> dataLossFaults.tryEmptyDisk(host);
      case ROLLED_BACK_DISK -> dataLossFaults.tryRollBackDisk(host);
      case RESTORED_UNIQUE_WRITES -> dataLossFaults.tryRestoreUniqueWrites(host);
      case ISOLATED_PAIR_LOSS -> tryLoseIsolatedCopy(host);
      case CLONED_DISK -> tryCloneDisk(host);
      case CORRUPT_KEY -> {
        boolean isCorrupt = dataLossFaults.tryCorruptKey(host);
        if (isCorrupt) {
          health.recordCorruption();
        }
        yield isCorrupt;
      }
      // injectTransferFaults draws the first at the instant of a fence, and Workload the others.
      case LATE_COMMIT,
          LATE_RETRY,
          RETRY_WITH_OTHER_TTL,
          SHORT_LIVED_KEY,
          OLD_CONTEXT,
          FALLING_SEQUENCE,
          NEW_EPOCH,
          LARGE_VALUE ->
          false;
      default -> {
        applyUnconditionalFault(fault, host);
        yield true;
      }
    };
  }

  private void applyUnconditionalFault(Fault fault, SimulatedHost host) {
    String end = "end " + fault;
    switch (fault) {
      case CRASH -> hostFaults.stopTemporarily(host, host::crash);
      case POWER_LOSS -> hostFaults.stopTemporarily(host, () -> hostFaults.cutPower(host));
      case CLUSTER_POWER_LOSS -> cutPowerOfAllHosts();
      case PAUSE -> hostFaults.pauseHost(host);
      case SUSPENSION -> drawHosts(host, 0.15).forEach(hostFaults::suspendHost);
      case LAGGING_PAIR -> interruptPair(List.of(host, pickRandom(random, cluster.getHosts())));
      case ISOLATION -> undos.scheduleUndo(end, networkFaults.isolateNodes(List.of(host.getId())));
      case TWO_WAY_PARTITION -> undos.scheduleUndo(end, networkFaults.splitCluster(true));
      case ONE_WAY_PARTITION -> undos.scheduleUndo(end, networkFaults.splitCluster(false));
      case PARTIAL_PARTITION -> undos.scheduleUndo(end, networkFaults.blockRandomLinks());
      case STALE_VIEW -> undos.scheduleUndo(end, networkFaults.blockViews(host.getId()));
      case MESSAGE_TYPE_LOSS -> undos.scheduleUndo(end, networkFaults.dropRandomMessageTypes());
      case BLOCKED_REPAIR -> undos.scheduleUndo(end, networkFaults.blockRepair());
      case UNRELIABLE_NETWORK -> undos.scheduleUndo(end, networkFaults.degradeLinks());
      case SLOW_DISK -> hostFaults.slowDownDisk(host);
      case STALLED_DISK ->
          undos.scheduleUndo(end, HostFaults.setDiskCondition(List.of(host), Condition.STALLED));
      case FULL_DISK ->
          undos.scheduleUndo(end, HostFaults.setDiskCondition(List.of(host), Condition.FULL));
      case FAILING_DISK ->
          undos.scheduleUndo(end, HostFaults.setDiskCondition(List.of(host), Condition.FAILING));
      case READ_ERROR -> hostFaults.enableAnomaly(drawHosts(host, 0.3), Anomaly.READ_ERROR);
      case SHORT_SCAN_PAGE ->
          hostFaults.enableAnomaly(drawHosts(host, 0.7), Anomaly.SHORT_SCAN_PAGE);
      case SMALL_CLOCK_SKEW ->
          hostFaults.skewClocks(List.of(host), WallClockHistory.MIN_LARGE_ERROR_MS - 100);
      case LARGE_CLOCK_SKEW -> hostFaults.skewClocks(List.of(host), drawMaxSkewMs());
      case SHARED_CLOCK_SKEW -> hostFaults.skewClocks(drawHosts(host, 0.7), drawMaxSkewMs());
      case DELAYED_COLLECTION -> hostFaults.delayCollection(host);
      case FULL_REPAIR -> operator.startFullRepair();
      case HANG_TRANSFER -> operator.hangTransfers(random.nextInt(1, 4));
      default -> throw new IllegalArgumentException("fault=" + fault + " has a precondition");
    }
  }

  /** The hosts share a downtime, because the outage ends with the second restart. */
  private void cutPowerOfAllHosts() {
    long downtimeMs = random.nextBoolean() ? 0 : random.nextLong(20_000);
    for (SimulatedHost host : cluster.getHosts()) {
      hostFaults.cutPower(host);
      undos.scheduleUndo(
          "start " + host,
          downtimeMs + random.nextLong(1L << random.nextInt(8, 14)),
          () -> hostFaults.startUnlessDestroyed(host));
    }
  }

  private void interruptPair(List<SimulatedHost> pair) {
    Runnable reconnect =
        networkFaults.isolateNodes(pair.stream().map(SimulatedHost::getId).toList());
    List<Runnable> resumptions = pair.stream().map(hostFaults::interruptHost).toList();
    undos.scheduleUndo(
        "resume pair " + pair,
        random.nextLong(20_000),
        () -> {
          resumptions.forEach(Runnable::run);
          if (random.nextBoolean()) {
            hostFaults.skewClocks(pair, drawMaxSkewMs());
          }
          undos.scheduleUndo("reconnect pair " + pair, random.nextLong(10_000), reconnect);
        });
  }

  private long drawMaxSkewMs() {
    return 1L << random.nextInt(12, random.nextBoolean() ? 23 : 42);
  }

  /** Returns {@code host}, and each other host with {@code probability}. */
  private List<SimulatedHost> drawHosts(SimulatedHost host, double probability) {
    return cluster.getHosts().stream()
        .filter(each -> each == host || random.nextDouble() < probability)
        .toList();
  }

  /** A second outage would disable the fallbacks of the first. */
  private boolean tryDisableReplicas() {
    if (simulator.getNanos() < outageEndNanos) {
      return false;
    }
    long durationMs = random.nextLong(40_000);
    if (faults.isEnabled(Fault.FALLING_SEQUENCE) && durationMs < 10_000) {
      // A writer can then restart its sequence on replicas that lack the higher one.
      undos.scheduleUndo(
          "resume handoff",
          durationMs + random.nextLong(10_000, 20_000),
          networkFaults.blockHandoff());
    }
    outageEndNanos = simulator.getNanos() + durationMs * 1_000_000;
    List<NodeId> replicas = pickRandom(random, cluster.getView().getPlacements()).replicas();
    simulator.trace(() -> "outage of " + replicas);
    undos.scheduleUndo(
        "end outage of " + replicas,
        durationMs,
        random.nextBoolean()
            ? networkFaults.isolateNodes(replicas)
            : HostFaults.setDiskCondition(
                replicas.stream().map(cluster::getHost).toList(), Condition.FULL));
    return true;
  }

  /** A second absence in a round would mostly suspend the restoration, or prevent the fence. */
  void limitToOneAbsence() {
    maxAbsenceCount = 1;
  }

  /** More than two absences would leave the metadata log without a quorum in most rounds. */
  private boolean tryStartAbsence(SimulatedHost host) {
    if (absenceCount++ >= maxAbsenceCount) {
      return false;
    }
    List<SimulatedHost> hosts = drawHosts(host, 0.08);
    undos.scheduleUndo(
        "end absence of " + hosts,
        random.nextLong(10_000, 80_000),
        networkFaults.isolateNodes(hosts.stream().map(SimulatedHost::getId).toList()));
    if (random.nextBoolean()) {
      Fault stop = random.nextBoolean() ? Fault.CRASH : Fault.POWER_LOSS;
      hosts.forEach(each -> applyUnconditionalFault(stop, each));
    }
    return true;
  }

  private boolean tryLoseIsolatedCopy(SimulatedHost host) {
    SimulatedHost partner = pickRandom(random, cluster.getHosts());
    return dataLossFaults.tryLoseIsolatedCopy(
        host,
        partner,
        () -> {
          makeUnreachable(partner);
          Fault command = random.nextBoolean() ? Fault.FORCE_REMOVE_NODE : Fault.REPLACE_NODE;
          simulator.scheduleMillis(random.nextLong(2_000), () -> injectFault(command, partner));
        });
  }

  private boolean tryCloneDisk(SimulatedHost host) {
    SimulatedHost partner = pickRandom(random, cluster.getHosts());
    return dataLossFaults.tryCloneDisk(
        host, partner, () -> injectFault(Fault.FORCE_REMOVE_NODE, partner));
  }

  private void makeUnreachable(SimulatedHost host) {
    Fault outage = pickRandom(random, List.of(Fault.ISOLATION, Fault.PAUSE, Fault.CRASH));
    simulator.trace(() -> "fault " + outage + " " + host);
    applyUnconditionalFault(outage, host);
  }

  private boolean tryStallBlob(SimulatedHost host) {
    List<String> names = host.getDisk().getImage().getBlobNames();
    if (!names.isEmpty()) {
      hostFaults.stallBlob(
          drawHosts(host, 0.5), random.nextInt(3) == 0 ? "" : pickRandom(random, names));
    }
    return !names.isEmpty();
  }

  private boolean tryAddNode() {
    if (cluster.getHosts().size() == maxHostCount) {
      return false;
    }
    operator.addNode(cluster.addHost().getId());
    return true;
  }

  /** A round removes one node at most. A plain removal finds the node as other faults left it. */
  private boolean tryRemoveNode(SimulatedHost host, boolean force, boolean addsReplacement) {
    ClusterView view = cluster.getView();
    boolean isPossible =
        addsReplacement
            ? cluster.getHosts().size() < maxHostCount
            : view.getMembers().size() > Placement.REPLICA_COUNT;
    if (hasRemovedNode || !isPossible || view.getMember(host.getId()) == null) {
      return false;
    }
    boolean acceptDataLoss = force && random.nextBoolean();
    if (force) {
      if (!dataLossFaults.tryAbandonDisk(host, acceptDataLoss)) {
        return false;
      }
      if (acceptDataLoss && random.nextBoolean()) {
        simulator.trace(() -> "destroy " + host);
        hostFaults.destroyHost(host);
        dataLosses.recordLoss(host, simulator.getNanos());
      } else {
        makeUnreachable(host);
      }
    }
    hasRemovedNode = true;
    if (addsReplacement) {
      operator.replaceNode(host.getId(), cluster.addHost().getId(), acceptDataLoss);
    } else {
      operator.removeNode(host.getId(), force, acceptDataLoss);
    }
    return true;
  }

  private boolean tryLosePair(SimulatedHost first, SimulatedHost second) {
    List<NodeId> members = cluster.getView().getMemberList().getSortedUnbannedIds();
    if (hasRemovedNode
        || first == second
        || members.size() < Placement.REPLICA_COUNT + 2
        || !members.containsAll(List.of(first.getId(), second.getId()))
        || !dataLossFaults.tryAbandonDisk(first, /* acceptDataLoss= */ false)) {
      return false;
    }
    hasRemovedNode = true;
    for (SimulatedHost host : List.of(first, second)) {
      hostFaults.cutPower(host);
      operator.removeNode(host.getId(), /* force= */ true, /* acceptDataLoss= */ false);
      undos.scheduleUndo(
          "start unless removed " + host,
          random.nextLong(10_000, 80_000),
          () -> {
            if (cluster.getView().getMember(host.getId()) != null) {
              hostFaults.startUnlessDestroyed(host);
            }
          });
    }
    return true;
  }

  private boolean tryEndTransfer(boolean force) {
    List<Transfer> transfers = new ArrayList<>();
    for (Placement placement : cluster.getView().getPlacements()) {
      if (placement.transfer() != null) {
        transfers.add(placement.transfer());
      }
    }
    if (!transfers.isEmpty()) {
      operator.endTransfer(pickRandom(random, transfers).id(), force);
    }
    return !transfers.isEmpty();
  }

  private void abortBeforeCommit(Transfer transfer) {
    simulator.trace(() -> "fault " + Fault.LATE_COMMIT + " " + transfer);
    simulator.scheduleMillis(100, networkFaults.delayRingCommands(transfer.target(), 300));
    simulator.scheduleMillis(100, () -> operator.endTransfer(transfer.id(), false));
  }
}
