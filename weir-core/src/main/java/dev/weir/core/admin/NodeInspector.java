package dev.weir.core.admin;

import dev.weir.core.context.NodeContext;
import dev.weir.core.health.PeerHealth;
import dev.weir.core.health.PeerState;
import dev.weir.core.hint.Handoff;
import dev.weir.core.metadata.Membership;
import dev.weir.core.net.NodeId;
import dev.weir.core.repair.Repair;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads this node's condition from its components.
 *
 * <p>Thread ownership: the event loop.
 */
final class NodeInspector {
  private static final long HINT_POLL_INTERVAL_MS = 500;
  private static final int SCAN_LIMIT = 256;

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
  }

  NodeReport createReport() {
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
        repair.getCatchUp().getLossDetector().listLosses(),
        context.clock().isSkewed()
            ? context.loop().getWallClockMillis() - context.clock().getMillis()
            : 0,
        context.store().getStatus(),
        repair.getStatus(),
        activity.getActivity(),
        lastCopies.getStatus(),
        RELEASE_VERSION);
  }

  /** Returns whether this node counts for every quorum, and uses all of its peers. */
  boolean isReady() {
    return membership.getDurableView() != null
        && repair.getCatchUp().countPartitionsNotCaughtUp() == 0
        && health.areAllPeersHealthy();
  }

  /**
   * Waits until the hints that exist now are delivered. Returns the partitions that still have one
   * after {@code timeoutMs}.
   */
  CompletableFuture<List<Integer>> waitForHintDelivery(long timeoutMs) {
    long deadlineNanos = context.loop().getNanos() + timeoutMs * 1_000_000;
    return pollHints(listHintPartitions(), context.stamps().getMillis() + 1, deadlineNanos);
  }

  private CompletableFuture<List<Integer>> pollHints(
      List<Integer> partitions, long cutoffMs, long deadlineNanos) {
    List<Integer> remaining = new ArrayList<>();
    CompletableFuture<Void> scanned = CompletableFuture.completedFuture(null);
    for (int partitionIndex : partitions) {
      scanned =
          scanned
              .thenCompose(previous -> hasHintBefore(partitionIndex, cutoffMs, null))
              .thenAccept(
                  found -> {
                    if (found) {
                      remaining.add(partitionIndex);
                    }
                  });
    }
    return scanned.thenCompose(
        done ->
            remaining.isEmpty() || context.loop().getNanos() - deadlineNanos >= 0
                ? CompletableFuture.completedFuture(remaining)
                : context
                    .loop()
                    .delayMillis(HINT_POLL_INTERVAL_MS)
                    .thenCompose(elapsed -> pollHints(remaining, cutoffMs, deadlineNanos)));
  }

  private CompletableFuture<Boolean> hasHintBefore(
      int partitionIndex, long cutoffMs, byte @Nullable [] cursor) {
    if (!holdsHints(partitionIndex)) {
      return CompletableFuture.completedFuture(false);
    }
    return context
        .store()
        .scanByTime(partitionIndex, 0, cutoffMs, cursor, SCAN_LIMIT)
        .thenCompose(
            page ->
                page.entries().isEmpty() && page.nextCursor() != null
                    ? hasHintBefore(partitionIndex, cutoffMs, page.nextCursor())
                    : CompletableFuture.completedFuture(!page.entries().isEmpty()));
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
