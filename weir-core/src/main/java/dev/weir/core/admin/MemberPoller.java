package dev.weir.core.admin;

import dev.weir.core.cluster.absence.HolderReport;
import dev.weir.core.cluster.absence.MemberPoll;
import dev.weir.core.cluster.absence.MemberReport;
import dev.weir.core.cluster.absence.PartitionSizeMeter;
import dev.weir.core.cluster.dataloss.CopyStatus;
import dev.weir.core.cluster.dataloss.HolderReporter;
import dev.weir.core.cluster.health.DiskCondition;
import dev.weir.core.cluster.health.PeerHealth;
import dev.weir.core.cluster.relay.FanOut;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.watermark.CollectionHolds;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.StoreStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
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

  /** A host, or a whole zone if {@code hostId} is null. */
  private record FailureDomain(String zone, @Nullable String hostId) {}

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
    Map<NodeId, CompletableFuture<FanOut.Result<MemberReport>>> detours = startDetours(view);
    return fanOut
        .callMembers(view, POLL, true, TIMEOUT_MS)
        .thenCombine(
            Futures.awaitAll(List.copyOf(detours.values())),
            (result, unused) -> {
              lastTreeResult = result;
              Map<NodeId, MemberReport> reports = new TreeMap<>(result.responses());
              detours
                  .values()
                  .forEach(detour -> detour.join().responses().forEach(reports::putIfAbsent));
              Set<NodeId> failedNodes = listCutOffNodes(view, detours);
              reports.keySet().removeAll(failedNodes);
              failedNodes.addAll(result.omitNodes(reports.keySet()).failedNodes());
              lastFailedNodes = failedNodes;
              return new Result(reports, failedNodes);
            });
  }

  /**
   * A broken link between two hosts or zones fails the detours from only one failure domain. A
   * member that fails more cannot replicate its partitions.
   */
  private Set<NodeId> listCutOffNodes(
      ClusterView view, Map<NodeId, CompletableFuture<FanOut.Result<MemberReport>>> detours) {
    Map<NodeId, FailureDomain> firstFailedDomains = new HashMap<>();
    Set<NodeId> cutOffNodes = new TreeSet<>();
    detours.forEach(
        (origin, detour) -> {
          FanOut.Result<MemberReport> result = detour.join();
          // A relay that does not answer is bypassed, which repeats the direct call.
          if (origin.equals(context.selfId()) || result.responses().containsKey(origin)) {
            for (NodeId node : result.failedNodes()) {
              FailureDomain domain = getFailureDomain(view, origin, node);
              if (!firstFailedDomains.computeIfAbsent(node, unused -> domain).equals(domain)) {
                cutOffNodes.add(node);
              }
            }
          }
        });
    return cutOffNodes;
  }

  /** All hosts of a zone may share their link to a {@code target} in another zone. */
  private static FailureDomain getFailureDomain(ClusterView view, NodeId origin, NodeId target) {
    String zone = getZone(view, origin);
    boolean isRemoteZone = !zone.isEmpty() && !zone.equals(getZone(view, target));
    return new FailureDomain(zone, isRemoteZone ? null : getHostId(view, origin));
  }

  private static String getZone(ClusterView view, NodeId node) {
    Member member = view.getMember(node);
    return member == null ? "" : member.descriptor().zone();
  }

  /** Below three hosts, each node counts as a host, as for the copies of a write. */
  private static String getHostId(ClusterView view, NodeId node) {
    Member member = view.getMember(node);
    return member == null || !view.spansThreeHosts() ? node.name() : view.getHostId(member);
  }

  /**
   * One broken link is no evidence of an absence, so a member that the tree did not reach last time
   * is also called directly, and through other members. So is one that others avoid or that misses
   * most of its peers, since the tree may use its only link.
   *
   * @return the calls by their origin, which is this node or a relay
   */
  private Map<NodeId, CompletableFuture<FanOut.Result<MemberReport>>> startDetours(
      ClusterView view) {
    if (lastTreeResult == null) {
      return Map.of();
    }
    Map<NodeId, MemberReport> reports = lastTreeResult.responses();
    Predicate<NodeId> isOtherMember =
        node ->
            !node.equals(context.selfId()) && view.getMember(node) != null && !view.isBanned(node);
    List<NodeId> nodes =
        Stream.concat(
                lastTreeResult.unreachableNodes().stream(),
                reports.entrySet().stream()
                    .filter(
                        it ->
                            it.getValue().missesMostPeers()
                                || lastFailedNodes.contains(it.getKey())
                                || !health.isUsableForClients(it.getKey()))
                    .map(Map.Entry::getKey))
            .filter(isOtherMember)
            .toList();
    if (nodes.isEmpty()) {
      return Map.of();
    }
    Map<NodeId, CompletableFuture<FanOut.Result<MemberReport>>> detours = new LinkedHashMap<>();
    detours.put(context.selfId(), fanOut.callNodes(nodes, POLL, true, TIMEOUT_MS));
    List<NodeId> candidates =
        reports.keySet().stream()
            .filter(node -> isOtherMember.test(node) && !nodes.contains(node))
            .toList();
    for (NodeId relay : selectRelays(view, candidates)) {
      detours.put(relay, fanOut.callNodesThrough(relay, nodes, POLL, true, TIMEOUT_MS));
    }
    return detours;
  }

  /** Returns candidates on distinct hosts other than this node's, and in distinct zones first. */
  private List<NodeId> selectRelays(ClusterView view, List<NodeId> candidates) {
    Set<String> zones = new HashSet<>(Set.of(getZone(view, context.selfId())));
    Set<String> hostIds = new HashSet<>(Set.of(getHostId(view, context.selfId())));
    List<NodeId> relays = new ArrayList<>();
    for (boolean requiresNewZone : List.of(true, false)) {
      for (NodeId node : candidates) {
        if (relays.size() < DETOUR_RELAY_COUNT
            && !(requiresNewZone && zones.contains(getZone(view, node)))
            && hostIds.add(getHostId(view, node))) {
          zones.add(getZone(view, node));
          relays.add(node);
        }
      }
    }
    return relays;
  }

  private boolean missesMostPeers(ClusterView view) {
    List<NodeId> peers = view.getPeers(context.selfId());
    return 2 * peers.stream().filter(peer -> !health.isReachable(peer)).count() > peers.size();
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
        view != null && missesMostPeers(view),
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
