package dev.weir.core;

import dev.weir.core.admin.ActivityMonitor;
import dev.weir.core.admin.ClusterAdmin;
import dev.weir.core.admin.LossEpochRaiser;
import dev.weir.core.admin.MemberPoller;
import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.clock.ClusterWallClock;
import dev.weir.core.clock.SavedClock;
import dev.weir.core.cluster.absence.PartitionSizeMeter;
import dev.weir.core.cluster.dataloss.HolderReporter;
import dev.weir.core.cluster.dataloss.IntactCopyCheck;
import dev.weir.core.cluster.dataloss.LastCopyTracker;
import dev.weir.core.cluster.health.PeerHealth;
import dev.weir.core.cluster.membership.ClusterOperations;
import dev.weir.core.cluster.membership.Membership;
import dev.weir.core.cluster.relay.FanOut;
import dev.weir.core.cluster.time.ClockSampler;
import dev.weir.core.cluster.time.ExpiryClock;
import dev.weir.core.cluster.time.FrameStamps;
import dev.weir.core.cluster.transfer.TransferExecutor;
import dev.weir.core.context.NodeContext;
import dev.weir.core.context.PendingBlobs;
import dev.weir.core.migration.Format1Settings;
import dev.weir.core.migration.Format4Clock;
import dev.weir.core.migration.cluster.Format1Resync;
import dev.weir.core.net.Messenger;
import dev.weir.core.net.Network;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.Rpc;
import dev.weir.core.replication.Repair;
import dev.weir.core.replication.catchup.LossRecords;
import dev.weir.core.replication.hint.DisplacedHandoff;
import dev.weir.core.replication.hint.Handoff;
import dev.weir.core.replication.hint.TargetDelivery;
import dev.weir.core.replication.scheduler.QuorumRole;
import dev.weir.core.replication.scheduler.Scheduler;
import dev.weir.core.request.backup.BackupCoordinator;
import dev.weir.core.request.backup.BackupReplica;
import dev.weir.core.request.backup.DeliveryCheck;
import dev.weir.core.request.coordinator.Coordinator;
import dev.weir.core.request.coordinator.DirectService;
import dev.weir.core.request.feed.ChangeCoordinator;
import dev.weir.core.request.feed.ChangeSource;
import dev.weir.core.request.range.RangeCoordinator;
import dev.weir.core.request.range.RangeReplica;
import dev.weir.core.request.replica.QuorumEligibilityCheck;
import dev.weir.core.request.replica.Replica;
import dev.weir.core.request.replica.SequenceCheckService;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import dev.weir.core.store.BlobStore;
import dev.weir.core.store.ChangeLog;
import dev.weir.core.store.DirectoryEpoch;
import dev.weir.core.store.Store;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.KeyLimits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Wires the protocol components of one node. The server and the simulator both run this class.
 *
 * <p>Thread ownership: the event loop, for construction too.
 */
public final class Node {
  public static final List<Setting<?>> SETTINGS =
      Stream.of(
              Coordinator.SETTINGS,
              PeerHealth.SETTINGS,
              Scheduler.SETTINGS,
              Repair.SETTINGS,
              ClusterOperations.SETTINGS,
              List.<Setting<?>>of(Format1Settings.PREVIOUS_GRACE, ChangeLog.RETENTION_MS))
          .flatMap(List::stream)
          .toList();

  private final NodeContext context;
  private final Membership topology;
  private final ClusterOperations operations;
  private final MemberPoller poller;
  private final Scheduler scheduler;
  private final PeerHealth health;
  private final Repair repair;
  private final TransferExecutor transfers;

  private final Handoff handoff;
  private final Replica replica;
  private final Coordinator coordinator;
  private final DirectService direct;
  private final ClusterAdmin admin;
  private final ActivityMonitor activity;
  private final LastCopyTracker lastCopies;
  private final IntactCopyCheck intactCopies;
  private final LossEpochRaiser lossEpochs;
  private final BackupReplica backupReplica;
  private final BackupCoordinator backup;
  private final DeliveryCheck deliveryCheck;
  private final RangeCoordinator ranges;
  private final ChangeCoordinator changes;

  public Node(NodeContext context) {
    this.context = context;
    topology = new Membership(context);
    scheduler = new Scheduler(context);
    health = new PeerHealth(context, topology);
    handoff = new Handoff(context, topology, scheduler, health::isUsable);
    repair = new Repair(context, topology, scheduler, handoff, health::isUsable);
    var fanOut = new FanOut(context, topology);
    intactCopies = new IntactCopyCheck(context, topology, repair, fanOut);
    lastCopies = new LastCopyTracker(context, topology, health, repair, handoff, fanOut);
    poller =
        new MemberPoller(
            context,
            topology,
            fanOut,
            repair.getCollectionHolds(),
            new HolderReporter(context, topology, repair, handoff, fanOut, lastCopies),
            new PartitionSizeMeter(context, scheduler),
            health,
            repair::getSyncLagsMs);
    operations = new ClusterOperations(context, topology, lastCopies, poller);
    transfers =
        new TransferExecutor(context, topology, repair, operations, lastCopies::isTrackingLoss);

    replica =
        new Replica(
            context,
            topology,
            scheduler,
            handoff,
            repair.getCatchUp()::isQuorumEligible,
            repair::countsWithAllReplicas,
            repair::getCompleteTimeMs);
    coordinator = new Coordinator(context, topology, health);
    direct = new DirectService(coordinator, replica, scheduler::isStarved);
    ranges = new RangeCoordinator(context, topology, health::isUsable, coordinator);
    changes = new ChangeCoordinator(context, health::isUsableForClients, coordinator, ranges);
    LossRecords losses = repair.getCatchUp().getLossRecords();
    lossEpochs = new LossEpochRaiser(context, topology, operations, losses);
    backupReplica =
        new BackupReplica(
            context, createEligibilityCheck(), scheduler, handoff, losses::listLossPeriods);
    backup = new BackupCoordinator(context, topology, scheduler, health::isUsable);
    deliveryCheck =
        new DeliveryCheck(
            context,
            topology,
            repair,
            handoff,
            new TargetDelivery(context, repair.getDeliveries()),
            lastCopies::listLastCopyHolders,
            fanOut);
    activity = new ActivityMonitor(context, coordinator, scheduler, health);
    admin =
        new ClusterAdmin(
            context, topology, operations, health, repair, handoff, fanOut, lastCopies, activity);
  }

  public static NodeContext createContext(
      NodeDescriptor self,
      Settings settings,
      EventLoop loop,
      Network network,
      Store store,
      BlobStore blobs,
      DirectoryEpoch lineage,
      KeyLimits keyLimits) {
    var messenger = new Messenger(self.id(), loop, network);
    var rpc = new Rpc(loop, messenger);
    var clock = new ClusterWallClock(loop);
    SavedClock saved =
        Format4Clock.decodeClock(
            blobs.get(SavedClock.BLOB_NAME), settings.get(ClusterMonotonicClock.COUNT_DOWNTIME));
    return new NodeContext(
        self,
        settings,
        loop,
        clock,
        new ClusterMonotonicClock(
            loop,
            settings,
            clock,
            blobs,
            lineage,
            saved,
            saved.stampMs() == 0 ? 0 : store.getEndStampMs() - HashTree.BUCKET_WIDTH_MS),
        network,
        messenger,
        rpc,
        store,
        blobs,
        lineage,
        keyLimits,
        new PendingBlobs());
  }

  public void start() {
    new FrameStamps(context).start();
    topology.start();
    operations.start();
    scheduler.start(this::getQuorumRole, health::getSlowLatencyNanos, repair::isBehind);
    health.start();
    var resync = new Format1Resync(context, topology, repair.getPuller());
    var clockSampler = new ClockSampler(context, topology);
    clockSampler.start();
    repair.start();
    repair.getInSyncReporter().start(poller::isWorking, operations::changeInSyncReplicas);
    transfers.start();

    Futures.detachFuture(
        context.loop(),
        clockSampler
            .awaitDirectoryCheck()
            .thenRun(new DisplacedHandoff(context, topology, scheduler)::start));
    Futures.detachFuture(
        context.loop(),
        clockSampler
            .awaitDirectoryCheck()
            .thenRun(() -> handoff.start(repair.getDeliveries(), repair.getPuller()::lookUpHints)));
    Futures.detachFuture(context.loop(), clockSampler.awaitDirectoryCheck().thenRun(resync::start));
    replica.start();
    new SequenceCheckService(context, createEligibilityCheck()).start();
    coordinator.start();
    admin.start();
    activity.start();
    lastCopies.start(operations::readCommittedEpoch);
    lossEpochs.start();
    backupReplica.start();
    context.store().setValueSource(backup::readPart);
    context.store().setLossRisks(this::listOwnLossRisks);
    intactCopies.start();
    new RangeReplica(context, createEligibilityCheck()).start();
    new ChangeSource(
            context,
            createEligibilityCheck(),
            repair.getCatchUp().getLossRecords()::listLossPeriods,
            repair.getLossDetection()::checkPosition,
            repair.getLossDetection()::listPeerPositions,
            repair.getLossDetection()::listSourcePositions)
        .start(repair.getCatchUp()::isCaughtUp);
    new ExpiryClock(context).start();
  }

  private QuorumEligibilityCheck createEligibilityCheck() {
    return new QuorumEligibilityCheck(
        context.selfId(), topology, replica, repair::countsWithAllReplicas);
  }

  private CompletableFuture<List<String>> listOwnLossRisks() {
    ClusterView view = topology.getView();
    return view == null
        ? CompletableFuture.completedFuture(List.of("the node is not a member of a cluster"))
        : lastCopies.listRisks(view, context.selfId());
  }

  private QuorumRole getQuorumRole() {
    if (health.isRequiredByQuorum()) {
      return QuorumRole.REQUIRED;
    }
    boolean isFilling =
        health.isUsable(context.selfId())
            ? repair.isFarBehind() || repair.getCatchUp().isCatchingUp() || transfers.isSoleTarget()
            : repair.isBehind();
    return isFilling && health.areOtherReplicasUsable() ? QuorumRole.FILLING : QuorumRole.REDUNDANT;
  }

  public NodeContext getContext() {
    return context;
  }

  public Membership getTopology() {
    return topology;
  }

  public ClusterOperations getOperations() {
    return operations;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public PeerHealth getHealth() {
    return health;
  }

  public Repair getRepair() {
    return repair;
  }

  public Handoff getHandoff() {
    return handoff;
  }

  public Replica getReplica() {
    return replica;
  }

  public DeliveryCheck getDeliveryCheck() {
    return deliveryCheck;
  }

  public BackupCoordinator getBackup() {
    return backup;
  }

  public RangeCoordinator getRanges() {
    return ranges;
  }

  public ChangeCoordinator getChanges() {
    return changes;
  }

  public ActivityMonitor getActivityMonitor() {
    return activity;
  }

  public IntactCopyCheck getIntactCopyCheck() {
    return intactCopies;
  }

  public LastCopyTracker getLastCopyTracker() {
    return lastCopies;
  }

  public ClusterAdmin getAdmin() {
    return admin;
  }

  public DirectService getDirect() {
    return direct;
  }

  public Coordinator getCoordinator() {
    return coordinator;
  }
}
