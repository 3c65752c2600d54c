package dev.weir.core.request.backup;

import dev.weir.core.cluster.relay.FanOut;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.Repair;
import dev.weir.core.replication.hint.Handoff;
import dev.weir.core.replication.hint.TargetDelivery;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Holders;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.OperationException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Finds the partitions in which a quorum read may miss a write that got {@code HINTED} before a
 * check began. The caller repeats the check with one id until there are none.
 *
 * <p>Such a write is on two of the {@link Holders}, on different hosts. Every quorum has it if both
 * are replicas, or once either has <em>delivered</em> what it held: a replica to another replica,
 * and a fallback or a transfer target to a quorum. So one host that is down leaves no gap.
 *
 * <p>A holder that is banned or has lost its disk proves nothing about the writes that it shared.
 *
 * <p>Thread ownership: the event loop.
 */
public final class DeliveryCheck {
  private static final long TIMEOUT_MS = 2_000;

  /** The replicas' own syncs usually end a check sooner, without a scan. */
  private static final long SCAN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A node that forgets a check begins it again, which only delays its result. */
  private static final int MAX_CHECK_COUNT = 1_024;

  /** {@code nodes} have not delivered their writes, and may have the only copies. */
  public record Gap(int partitionIndex, List<String> nodes) {}

  private record Request(long checkId, int firstPartitionIndex, int lastPartitionIndex) {}

  private record Pull(int partitionIndex, NodeId source) {}

  /**
   * @param heldPartitions those with data that the node has not handed off to a quorum
   * @param pulls the replicas whose data the node has
   * @param lastCopyHolders the nodes that may have a write that the node's disk has lost
   */
  private record Report(
      List<Integer> heldPartitions, List<Pull> pulls, List<NodeId> lastCopyHolders) {}

  private static final FanOut.Command<Request, Report> REPORT =
      FanOut.Command.ofJson("check-delivery", Request.class, Report.class);

  private final NodeContext context;
  private final Topology topology;
  private final Repair repair;
  private final Handoff handoff;
  private final TargetDelivery targetDelivery;
  private final Supplier<List<NodeId>> lastCopyHolders;
  private final FanOut fanOut;
  private final Map<Long, Long> startNanosById = new LinkedHashMap<>();

  public DeliveryCheck(
      NodeContext context,
      Topology topology,
      Repair repair,
      Handoff handoff,
      TargetDelivery targetDelivery,
      Supplier<List<NodeId>> lastCopyHolders,
      FanOut fanOut) {
    this.context = context;
    this.topology = topology;
    this.repair = repair;
    this.handoff = handoff;
    this.targetDelivery = targetDelivery;
    this.lastCopyHolders = lastCopyHolders;
    this.fanOut = fanOut;
    fanOut.registerCommand(
        REPORT, request -> CompletableFuture.completedFuture(createReport(request)));
  }

  /** A partition that one call omits has no gap for {@code checkId}, whatever later calls say. */
  public CompletableFuture<List<Gap>> findGaps(
      ClusterView view, long checkId, int firstPartitionIndex, int lastPartitionIndex) {
    var request = new Request(checkId, firstPartitionIndex, lastPartitionIndex);
    return fanOut
        .callMembers(view, REPORT, request, TIMEOUT_MS)
        .thenApply(
            result ->
                IntStream.rangeClosed(firstPartitionIndex, lastPartitionIndex)
                    .mapToObj(view::getPlacement)
                    .flatMap(placement -> findGap(view, placement, result.responses()).stream())
                    .toList());
  }

  private Optional<Gap> findGap(
      ClusterView view, Placement placement, Map<NodeId, Report> reports) {
    Holders holders = view.getHolders();
    List<NodeId> listed =
        holders.areBounded()
            ? holders.getListedNodes(placement)
            : view.getMemberList().getSortedUnbannedIds();
    List<NodeId> nodes =
        listed.stream()
            .filter(node -> !view.isBanned(node) && !hasDelivered(node, placement, reports))
            .toList();
    boolean hasGap = false;
    for (NodeId node : nodes) {
      for (NodeId partner : listed) {
        hasGap |=
            !partner.equals(node)
                && !(placement.isReplica(node) && placement.isReplica(partner))
                && (view.isBanned(partner)
                    || ((holders.mayHaveSameHostCopies()
                            || !topology.sharesHost(view, node, partner))
                        && (nodes.contains(partner) || mayHaveLostCopy(partner, node, reports))));
      }
    }
    return hasGap
        ? Optional.of(
            new Gap(placement.partitionIndex(), nodes.stream().map(NodeId::name).toList()))
        : Optional.empty();
  }

  private static boolean hasDelivered(
      NodeId node, Placement placement, Map<NodeId, Report> reports) {
    Report report = reports.get(node);
    return (report != null && !report.heldPartitions().contains(placement.partitionIndex()))
        || isPulled(node, placement, reports);
  }

  /** Returns whether {@code partner} may have lost a write that it shared with {@code node}. */
  private static boolean mayHaveLostCopy(NodeId partner, NodeId node, Map<NodeId, Report> reports) {
    Report report = reports.get(partner);
    return report == null || report.lastCopyHolders().contains(node);
  }

  private static boolean isPulled(NodeId node, Placement placement, Map<NodeId, Report> reports) {
    var pull = new Pull(placement.partitionIndex(), node);
    return placement.isReplica(node)
        && placement.replicas().stream()
            .map(reports::get)
            .anyMatch(it -> it != null && it.pulls().contains(pull));
  }

  private Report createReport(Request request) {
    ClusterView view = topology.getView();
    if (view == null || topology.isUnrecorded(context.selfId())) {
      throw new OperationException("node %s is not in the ring".formatted(context.selfId()));
    }
    long startNanos = beginCheck(request.checkId());
    List<Integer> heldPartitions = new ArrayList<>();
    List<Pull> pulls = new ArrayList<>();

    boolean mayScan = context.loop().getNanos() - startNanos >= SCAN_DELAY_NANOS;
    for (Placement placement : view.getPlacements()) {
      int index = placement.partitionIndex();
      if (index < request.firstPartitionIndex() || index > request.lastPartitionIndex()) {
        continue;
      }
      if (!placement.isOwner(context.selfId())) {
        if (!handoff.requestDeliveryToQuorum(placement, startNanos)) {
          heldPartitions.add(index);
        }
      } else if (context.store().getKeyCount(index) > 0
          && !targetDelivery.hasDeliveredSince(placement, startNanos)) {
        heldPartitions.add(index);
        if (mayScan && placement.isTransferTarget(context.selfId())) {
          targetDelivery.requestDelivery(placement);
        }
      }
      if (placement.isReplica(context.selfId())) {
        placement.replicas().stream()
            .filter(
                it -> !it.equals(context.selfId()) && repair.hasSyncedSince(index, it, startNanos))
            .forEach(source -> pulls.add(new Pull(index, source)));
      }
    }
    return new Report(heldPartitions, pulls, lastCopyHolders.get());
  }

  /** Returns when this node first heard of the check. */
  private long beginCheck(long checkId) {
    long startNanos = startNanosById.computeIfAbsent(checkId, id -> context.loop().getNanos());
    if (startNanosById.size() > MAX_CHECK_COUNT) {
      startNanosById.remove(startNanosById.keySet().iterator().next());
    }
    return startNanos;
  }
}
