package dev.weir.core.admin;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.cluster.dataloss.LastCopyTracker;
import dev.weir.core.cluster.health.DiskCondition;
import dev.weir.core.cluster.health.PeerHealth;
import dev.weir.core.cluster.health.PeerState;
import dev.weir.core.cluster.membership.Membership;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.Repair;
import dev.weir.core.replication.RepairStatus;
import dev.weir.core.replication.hint.Handoff;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Reads this node's condition from its components.
 *
 * <p>Thread ownership: the event loop.
 */
final class NodeInspector {

  /** Classes outside a jar have no manifest. */
  private static final String RELEASE_VERSION =
      Objects.requireNonNullElse(
          NodeInspector.class.getPackage().getImplementationVersion(), "unpackaged");

  private final NodeContext context;
  private final Membership membership;
  private final PeerHealth health;
  private final Repair repair;
  private final Handoff handoff;
  private final LastCopyTracker lastCopies;
  private final ActivityMonitor activity;

  /** Twice the normal maximum of {@link RepairStatus#watermarkLagMillis}. */
  private final long maxWatermarkLagMs;

  private Supplier<CredentialStatus> credentialSource = () -> CredentialStatus.NONE;

  NodeInspector(
      NodeContext context,
      Membership membership,
      PeerHealth health,
      Repair repair,
      Handoff handoff,
      LastCopyTracker lastCopies,
      ActivityMonitor activity) {
    this.lastCopies = lastCopies;
    this.activity = activity;
    this.handoff = handoff;
    this.context = context;
    this.membership = membership;
    this.health = health;
    this.repair = repair;
    this.maxWatermarkLagMs =
        context.settings().get(ClusterMonotonicClock.GRACE) / 2 + TimeUnit.MINUTES.toMillis(4);
  }

  void setCredentialSource(Supplier<CredentialStatus> source) {
    credentialSource = source;
  }

  NodeReport createReport() {
    RepairStatus repairStatus = repair.getStatus();
    ClusterView view = membership.getView();
    List<String> cooledPeers =
        health.getStatus().peers().stream()
            .filter(peer -> peer.state() == PeerState.COOLING)
            .filter(peer -> !peer.node().equals(context.selfId()))
            .map(peer -> peer.node().name())
            .toList();
    return new NodeReport(
        context.selfId().name(),
        view == null ? 0 : view.getEpoch(),
        membership.getStatus().problem(),
        listHintPartitions().stream().mapToLong(context.store()::getKeyCount).sum(),
        handoff.getStatus().failures(),
        health.isLocalDiskSlow(),
        cooledPeers,
        cooledPeers.stream().map(NodeId::new).filter(peer -> !health.isReachable(peer)).toList(),
        repair.getLossDetection().getRecords().listLosses(),
        repair.getLossDetection().getRecords().listPossibleLosses(),
        context.clock().isSkewed()
            ? context.loop().getWallClockMillis() - context.clock().getMillis()
            : 0,
        context.stamps().isStarted(),
        DiskCondition.readStatus(context),
        context.store().findRecentKeyError(),
        repairStatus,
        repairStatus.watermarkLagMillis() > maxWatermarkLagMs,
        activity.getActivity(),
        lastCopies.getStatus(),
        credentialSource.get(),
        RELEASE_VERSION,
        context.network().getProtocolVersions().max());
  }

  /** Returns whether this node counts for every quorum, and uses all of its peers. */
  boolean isReady() {
    return membership.getDurableView() != null
        && repair.getCatchUp().countPartitionsNotCaughtUp() == 0
        && health.areAllPeersHealthy();
  }

  /** Returns whether the hints that exist now are delivered within {@code timeoutMs}. */
  CompletableFuture<Boolean> waitForHintDelivery(long timeoutMs) {
    CompletableFuture<Void> delivery = handoff.awaitDelivery();
    context.loop().scheduleMillis(timeoutMs, () -> delivery.cancel(false));
    return delivery.handle((unused, cancellation) -> cancellation == null);
  }

  private List<Integer> listHintPartitions() {
    return context.store().getPartitionsWithData().stream().filter(this::holdsHints).toList();
  }

  private boolean holdsHints(int partitionIndex) {
    ClusterView view = membership.getView();
    if (view == null || context.store().getKeyCount(partitionIndex) == 0) {
      return false;
    }
    Placement placement = view.getPlacement(partitionIndex);
    return !placement.isOwner(context.selfId());
  }
}
