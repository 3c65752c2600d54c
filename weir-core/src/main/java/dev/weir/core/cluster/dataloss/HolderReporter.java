package dev.weir.core.cluster.dataloss;

import dev.weir.core.cluster.absence.HolderReport;
import dev.weir.core.cluster.relay.FanOut;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.Repair;
import dev.weir.core.replication.hint.Handoff;
import dev.weir.core.ring.Absence;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Creates this node's part of the proof that releases former holders. The metadata leader's polls
 * drive it. See journal/bounded-holders.md.
 *
 * <p>Thread ownership: the event loop.
 */
public final class HolderReporter {
  private static final long QUERY_TIMEOUT_MS = 1_000;

  private static final FanOut.Command<Boolean, Long> GET_DURABLE_EPOCH =
      FanOut.Command.ofJson("get-durable-epoch", Boolean.class, Long.class);

  private final NodeContext context;
  private final Topology topology;
  private final Repair repair;
  private final FanOut fanOut;
  private final LastCopyTracker lastCopies;
  private final ReplicationCheck check;

  /** By view epoch: since when this node and its peers are known to have saved that view. */
  private final Map<Long, Map<NodeId, Long>> savedNanosByEpoch = new HashMap<>();

  private @Nullable Long upgradeNanos;

  /** When this process first saw the current {@link Absence#unconfirmed} mark of this node. */
  private @Nullable Long unconfirmedNanos;

  public HolderReporter(
      NodeContext context,
      Topology topology,
      Repair repair,
      Handoff handoff,
      FanOut fanOut,
      LastCopyTracker lastCopies) {
    this.context = context;
    this.topology = topology;
    this.repair = repair;
    this.fanOut = fanOut;
    this.lastCopies = lastCopies;
    this.check = new ReplicationCheck(context.selfId(), repair, handoff);
    fanOut.registerCommand(
        GET_DURABLE_EPOCH, unused -> CompletableFuture.completedFuture(getDurableEpoch()));
  }

  public HolderReport createReport() {
    ClusterView view = topology.getView();
    ClusterView durableView = topology.getDurableView();
    if (view == null || durableView == null) {
      return HolderReport.EMPTY;
    }
    return view.getHolders().areBounded()
        ? new HolderReport(
            reportPartitions(view),
            false,
            lastCopies.listUnconfirmedWithdrawnNodes(view),
            hasUndeliveredData(view))
        : new HolderReport(
            List.of(),
            hasDeliveredSinceUpgrade() && !lastCopies.isTrackingLoss(),
            List.of(),
            false);
  }

  /** In a partition that lists this node, {@link LastCopyTracker} on the partner waits for it. */
  private boolean hasUndeliveredData(ClusterView view) {
    NodeId selfId = context.selfId();
    if (view.getControl().absence().findAbsence(selfId).filter(Absence::unconfirmed).isEmpty()) {
      unconfirmedNanos = null;
      return false;
    }
    long startNanos = Objects.requireNonNullElse(unconfirmedNanos, context.loop().getNanos());
    unconfirmedNanos = startNanos;
    boolean isDelivered = true;
    for (int index : context.store().getPartitionsWithData()) {
      Placement placement = view.getPlacement(index);
      if (!view.getHolders().getListedNodes(placement).contains(selfId)) {
        isDelivered &= check.handoff().requestDeliveryToHolders(placement, startNanos);
      }
    }
    return !isDelivered;
  }

  private boolean hasDeliveredSinceUpgrade() {
    long startNanos = Objects.requireNonNullElse(upgradeNanos, context.loop().getNanos());
    upgradeNanos = startNanos;
    return context.store().getPartitionsWithData().stream()
        .allMatch(index -> check.handoff().hasDeliveredSince(index, startNanos));
  }

  private List<HolderReport.Partition> reportPartitions(ClusterView view) {
    NodeId selfId = context.selfId();
    List<Placement> placements =
        view.getHolders().findListingPlacements(selfId).stream()
            .filter(
                placement ->
                    !placement.formerHolders().nodes().isEmpty()
                        || view.getHolders().mayHaveSameHostCopies())
            .toList();
    trackSavedViews(view, placements);
    if (repair.mayHoldSkippedLastCopy()) {
      return List.of();
    }
    List<HolderReport.Partition> partitions = new ArrayList<>();
    for (Placement placement : placements) {
      long viewEpoch = placement.formerHolders().viewEpoch();
      List<NodeId> unreplicated =
          check.listUnreplicatedNodes(
              view, placement, savedNanosByEpoch.getOrDefault(viewEpoch, Map.of())::get);
      if (!unreplicated.contains(selfId) && !mayHaveLostCopy(view, placement)) {
        partitions.add(
            new HolderReport.Partition(
                placement.partitionIndex(), viewEpoch, placement.epoch(), unreplicated));
      }
    }
    return partitions;
  }

  private boolean mayHaveLostCopy(ClusterView view, Placement placement) {
    return (placement.isReplica(context.selfId())
            && !repair.getCatchUp().isSynced(placement.partitionIndex()))
        || view.getHolders().getListedNodes(placement).stream()
            .anyMatch(node -> !view.isBanned(node) && lastCopies.awaitsConfirmation(view, node));
  }

  private void trackSavedViews(ClusterView view, List<Placement> placements) {
    Set<Long> epochs =
        placements.stream().map(it -> it.formerHolders().viewEpoch()).collect(Collectors.toSet());
    savedNanosByEpoch.keySet().retainAll(epochs);
    if (epochs.isEmpty()) {
      return;
    }
    epochs.forEach(epoch -> savedNanosByEpoch.putIfAbsent(epoch, new HashMap<>()));
    recordDurableEpoch(context.selfId(), getDurableEpoch());
    Futures.detachFuture(
        context.loop(),
        fanOut
            .callNodes(view.getPeers(context.selfId()), GET_DURABLE_EPOCH, true, QUERY_TIMEOUT_MS)
            .thenAccept(result -> result.responses().forEach(this::recordDurableEpoch)));
  }

  private void recordDurableEpoch(NodeId node, long durableEpoch) {
    savedNanosByEpoch.forEach(
        (epoch, savedNanos) -> {
          if (epoch <= durableEpoch) {
            savedNanos.putIfAbsent(node, context.loop().getNanos());
          }
        });
  }

  private long getDurableEpoch() {
    ClusterView view = topology.getDurableView();
    return view == null || view.hasAddressConflict(context.self()) ? 0 : view.getEpoch();
  }
}
