package dev.weir.core.replication.watermark;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.clock.StampState;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.replication.hint.Handoff;
import dev.weir.core.replication.pull.RepairContext;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.Store;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link MemberTimeBounds} of the whole cluster.
 *
 * <p>The members that are neither banned nor fenced form a {@link HorizonTree}. Each node reports
 * its subtree's floors to its parent, whose answer carries the root's result, so traffic per node
 * is constant. A node that is down holds the result at its last report, as it must: it may hold
 * hints.
 *
 * <p>Thread ownership: the event loop.
 */
final class HorizonAggregator {
  /** {@code subtree} is null until every node of the subtree has reported. */
  record Report(long membershipHash, @Nullable MemberTimeBounds subtree, StampState stamps) {}

  record Answer(@Nullable MemberTimeBounds cluster, StampState stamps) {}

  /** The hints with a horizon below {@code timeMs} were delivered in this view or later. */
  private record Delivery(long timeMs, long minViewEpoch) {}

  private static final RpcMethod<Report, Answer> REPORT =
      RpcMethod.ofJson(
          65,
          "repair.horizon",
          TrafficClass.BACKGROUND,
          MessageSafety.REPAIR,
          MessageSafety.REPAIR,
          Report.class,
          Answer.class);

  private static final long TIMEOUT_MS = 2_000;

  final CollectionHolds holds;
  private final RepairContext context;
  private final Store store;
  private final ClusterMonotonicClock stamps;
  private final Handoff handoff;
  private final BooleanSupplier mayHoldSkippedLastCopy;
  private final Map<NodeId, Report> childReports = new HashMap<>();
  private @Nullable HorizonTree cachedTree;
  private @Nullable MemberTimeBounds clusterFloors;
  private Delivery delivery = new Delivery(0, 0);
  private boolean isAwaitingDelivery;
  private @Nullable StampState savedState;

  private boolean isSaving;
  private boolean isReporting;

  HorizonAggregator(
      RepairContext context, Handoff handoff, BooleanSupplier mayHoldSkippedLastCopy) {
    this.context = context;
    this.store = context.store();
    this.stamps = context.node().stamps();
    this.handoff = handoff;
    this.mayHoldSkippedLastCopy = mayHoldSkippedLastCopy;
    this.holds = new CollectionHolds(context.loop());
  }

  void start() {
    context
        .node()
        .rpc()
        .register(
            REPORT,
            (sender, report) -> {
              childReports.put(sender, report);
              if (stamps.isStarted()) {
                stamps.adoptState(report.stamps());
              }
              return CompletableFuture.completedFuture(
                  new Answer(clusterFloors, stamps.getState()));
            });
  }

  /** The store has merged every write that this node accepted below the result. */
  long getSavedHorizonFloorMs() {
    return savedState == null ? 0 : savedState.horizonFloorMs();
  }

  @Nullable MemberTimeBounds getClusterFloors() {
    return clusterFloors;
  }

  void reportFloors() {
    ClusterView view = context.topology().getDurableView();
    if (view == null || savedState == null || isReporting) {
      return;
    }

    isReporting = true;
    var local =
        new MemberTimeBounds(
            savedState.stampMs() - ClusterMonotonicClock.FLOOR_LAG_MS,
            savedState.horizonMs(),
            delivery.timeMs(),
            delivery.minViewEpoch(),
            getViewEpoch());
    Futures.detachFuture(
        context.loop(),
        reportSubtree(view, local).whenComplete((result, failure) -> isReporting = false));
  }

  /** The store sync admits the writes that were accepted below the floors and are still queued. */
  void saveFloors() {
    if (isSaving || !stamps.isStarted() || context.topology().getView() == null) {
      return;
    }
    isSaving = true;
    Futures.detachFuture(
        context.loop(),
        stamps
            .saveState()
            .thenCompose(
                saved ->
                    context
                        .scheduler()
                        .submit(WorkClass.WATERMARK, 0, store::sync)
                        .thenApply(synced -> saved))
            .thenAccept(
                saved -> {
                  savedState = saved;

                  // A purge raises the floor above the stamps of an absent pair's writes.
                  awaitDelivery(Math.min(saved.horizonFloorMs(), saved.horizonMs()));
                })
            .whenComplete((result, failure) -> isSaving = false));
  }

  /** A transfer target's data is exempt, because no watermark advances during a transfer. */
  private void awaitDelivery(long horizonFloorMs) {
    if (isAwaitingDelivery || holds.hasHold() || mayHoldSkippedLastCopy.getAsBoolean()) {
      return;
    }
    isAwaitingDelivery = true;
    long startEpoch = getViewEpoch();
    Futures.detachFuture(
        context.loop(),
        handoff
            .awaitDelivery()
            .thenRun(
                () -> {
                  isAwaitingDelivery = false;
                  delivery = new Delivery(horizonFloorMs, startEpoch);
                }));
  }

  private long getViewEpoch() {
    return Objects.requireNonNull(context.topology().getView()).getEpoch();
  }

  private CompletableFuture<Void> reportSubtree(ClusterView view, MemberTimeBounds local) {
    HorizonTree tree =
        cachedTree != null && cachedTree.matchesView(view) ? cachedTree : new HorizonTree(view);
    cachedTree = tree;
    NodeId selfId = context.node().selfId();
    if (!tree.containsNode(selfId)) {
      return CompletableFuture.completedFuture(null);
    }
    List<NodeId> children = tree.listChildren(selfId);
    childReports.keySet().retainAll(children);
    MemberTimeBounds subtree = combineChildren(local, children, tree);
    NodeId parent = tree.findParent(selfId);
    if (parent == null) {
      // A later view may have readmitted a member that the result omits.
      if (subtree != null && subtree.maxViewEpoch() <= view.getEpoch()) {
        acceptClusterFloors(subtree);
      }
      return CompletableFuture.completedFuture(null);
    }
    return context
        .node()
        .rpc()
        .call(
            parent,
            REPORT,
            new Report(tree.computeSubtreeHash(selfId), subtree, stamps.getState()),
            TIMEOUT_MS)
        .thenAccept(
            answer -> {
              stamps.adoptState(answer.stamps());
              acceptClusterFloors(answer.cluster());
            });
  }

  private @Nullable MemberTimeBounds combineChildren(
      MemberTimeBounds local, List<NodeId> children, HorizonTree tree) {
    MemberTimeBounds combined = local;
    for (NodeId child : children) {
      Report report = childReports.get(child);
      if (report == null
          || report.membershipHash() != tree.computeSubtreeHash(child)
          || report.subtree() == null) {
        return null;
      }
      combined = combined.merge(report.subtree());
    }
    return combined;
  }

  /** Every member knows the least horizon, so the delayed floor refuses no write in flight. */
  private void acceptClusterFloors(@Nullable MemberTimeBounds floors) {
    if (floors != null) {
      clusterFloors = floors;
      ClusterView view = Objects.requireNonNull(context.topology().getView());
      stamps.recordClusterFloor(floors.stampFloorMs(), view.getFences().maxFloorMs());

      context
          .loop()
          .scheduleMillis(
              ClusterMonotonicClock.FLOOR_LAG_MS,
              () -> stamps.raiseHorizonFloor(floors.horizonMs()));
    }
  }
}
