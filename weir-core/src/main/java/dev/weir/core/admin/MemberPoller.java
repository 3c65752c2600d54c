package dev.weir.core.admin;

import dev.weir.core.absence.HolderReport;
import dev.weir.core.absence.MemberPoll;
import dev.weir.core.absence.MemberReport;
import dev.weir.core.absence.PartitionSizeMeter;
import dev.weir.core.context.NodeContext;
import dev.weir.core.durability.copies.CopyStatus;
import dev.weir.core.durability.copies.HolderReporter;
import dev.weir.core.health.DiskCondition;
import dev.weir.core.health.PeerHealth;
import dev.weir.core.net.NodeId;
import dev.weir.core.relay.FanOut;
import dev.weir.core.repair.watermark.CollectionHolds;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.StoreStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends and answers the metadata leader's {@link MemberPoll}.
 *
 * <p>Thread ownership: the event loop.
 */
public final class MemberPoller implements MemberPoll {
  private static final long TIMEOUT_MS = 5_000;
  private static final int DETOUR_RELAY_COUNT = 2;

  private static final FanOut.Command<Boolean, MemberReport> POLL =
      FanOut.Command.ofJson("poll", Boolean.class, MemberReport.class);

  private final NodeContext context;
  private final Topology topology;
  private final FanOut fanOut;
  private final CollectionHolds holds;
  private final HolderReporter holderReporter;
  private final PartitionSizeMeter sizeMeter;
  private final PeerHealth health;
  private final FullDiskCheck fullDisk;
  private final Supplier<Map<NodeId, Long>> getSyncLagsMs;
  private FanOut.@Nullable Result<MemberReport> lastTreeResult;
  private Set<NodeId> lastFailedNodes = Set.of();

  /** Whether this process lagged on a slow disk when the restoration of its copies began. */
  private boolean isAbsentForLag;

  public MemberPoller(
      NodeContext context,
      Topology topology,
      FanOut fanOut,
      CollectionHolds holds,
      HolderReporter holderReporter,
      PartitionSizeMeter sizeMeter,
      PeerHealth health,
      Supplier<Map<NodeId, Long>> getSyncLagsMs) {
    this.sizeMeter = sizeMeter;
    this.health = health;
    this.fullDisk = new FullDiskCheck(context.selfId());
    this.getSyncLagsMs = getSyncLagsMs;
    this.holderReporter = holderReporter;
    this.holds = holds;
    this.context = context;
    this.topology = topology;
    this.fanOut = fanOut;
    fanOut.registerCommand(POLL, unused -> CompletableFuture.completedFuture(createReport()));
  }

  @Override
  public CompletableFuture<Result> pollMembers(ClusterView view) {
    List<CompletableFuture<FanOut.Result<MemberReport>>> detours = startDetours(view);
    return fanOut
        .callMembers(view, POLL, true, TIMEOUT_MS)
        .thenCombine(
            Futures.awaitAll(detours),
            (result, unused) -> {
              lastTreeResult = result;
              Map<NodeId, MemberReport> reports = new TreeMap<>(result.responses());
              detours.forEach(detour -> detour.join().responses().forEach(reports::putIfAbsent));
              Set<NodeId> failedNodes = listCutOffNodes(detours);
              reports.keySet().removeAll(failedNodes);
              failedNodes.addAll(result.omitNodes(reports.keySet()).failedNodes());
              lastFailedNodes = failedNodes;
              return new Result(reports, failedNodes);
            });
  }

  /** One broken link fails one detour. A member that fails more cannot replicate its partitions. */
  private static Set<NodeId> listCutOffNodes(
      List<CompletableFuture<FanOut.Result<MemberReport>>> detours) {
    Set<NodeId> failedOnce = new TreeSet<>();
    return detours.stream()
        .flatMap(detour -> detour.join().failedNodes().stream())
        .filter(node -> !failedOnce.add(node))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * One broken link is no evidence of an absence, so a member that the tree did not reach last time
   * is also called directly, and through other members. So is one that others avoid, since the tree
   * may use its only link.
   */
  private List<CompletableFuture<FanOut.Result<MemberReport>>> startDetours(ClusterView view) {
    if (lastTreeResult == null) {
      return List.of();
    }
    Predicate<NodeId> isOtherMember =
        node ->
            !node.equals(context.selfId()) && view.getMember(node) != null && !view.isBanned(node);
    List<NodeId> nodes =
        Stream.concat(
                lastTreeResult.unreachableNodes().stream(),
                lastTreeResult.responses().keySet().stream()
                    .filter(
                        node -> lastFailedNodes.contains(node) || !health.isUsableForClients(node)))
            .filter(isOtherMember)
            .toList();
    if (nodes.isEmpty()) {
      return List.of();
    }
    return Stream.concat(
            Stream.of(fanOut.callNodes(nodes, POLL, true, TIMEOUT_MS)),
            lastTreeResult.responses().keySet().stream()
                .filter(node -> isOtherMember.test(node) && !nodes.contains(node))
                .limit(DETOUR_RELAY_COUNT)
                .map(relay -> fanOut.callNodesThrough(relay, nodes, POLL, true, TIMEOUT_MS)))
        .toList();
  }

  private long findMaxWatermarkMs(ClusterView view) {
    return view.getOwnedPartitions(context.selfId()).stream()
        .mapToLong(context.store()::getWatermarkMs)
        .max()
        .orElse(0);
  }

  /** See {@link MemberReport#working}. */
  public boolean isWorking() {
    ClusterView view = topology.getView();
    return view != null
        && !view.hasAddressConflict(context.self())
        && DiskCondition.of(context.store().getStatus()).completesSyncs();
  }

  /**
   * A node that has given up its partitions for its lag has no lag, and would fall behind again
   * after its readmission.
   */
  private boolean isTooSlow(ClusterView view) {
    boolean isLagging = health.isLocalDiskSlow() && lagsReachablePeer();
    if (!view.getMemberList().hasState(context.selfId(), MemberState.ABSENT)) {
      isAbsentForLag =
          isLagging && view.getControl().absence().findAbsence(context.selfId()).isPresent();
    }
    return isLagging || (isAbsentForLag && health.isLocalDiskSlow());
  }

  private boolean lagsReachablePeer() {
    return getSyncLagsMs.get().entrySet().stream()
        .anyMatch(lag -> health.isReachable(lag.getKey()) && CopyStatus.isLagging(lag.getValue()));
  }

  private MemberReport createReport() {
    ClusterView view = topology.getView();
    ClusterView durableView = topology.getDurableView();
    StoreStatus store = DiskCondition.readStatus(context);
    return new MemberReport(
        isWorking(),
        !DiskCondition.of(store).holdsCopies()
            || (view != null
                && (fullDisk.isTooFull(view, store, this::lagsReachablePeer) || isTooSlow(view))),
        store.diskBytes(),
        store.freeDiskBytes(),
        store.diskLow(),
        holds.hasHold(),
        durableView == null ? 0 : durableView.getEpoch(),
        view == null ? 0 : findMaxWatermarkMs(view),
        isWorking() ? holderReporter.createReport() : HolderReport.EMPTY,
        sizeMeter.estimateSizes(view));
  }
}
