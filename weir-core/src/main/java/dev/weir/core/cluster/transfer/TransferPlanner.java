package dev.weir.core.cluster.transfer;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Absence;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.MemberList;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Transfer;
import dev.weir.core.ring.ViewEditor;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.ProgressMeter;
import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.WorkProgress;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the transfers that lead to the placement goal, and aborts stalled ones. It runs on the
 * metadata leader and persists nothing: a new leader derives the same work from the view.
 */
public final class TransferPlanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransferPlanner.class);

  public static final Setting<OptionalLong> STALL_TIMEOUT_MS =
      Setting.ofLongOrOff("transfer.stall_timeout_ms", "30000", 1, TimeUnit.DAYS.toMillis(30));
  public static final Setting<Integer> CONCURRENCY =
      Setting.ofInt("transfer.concurrency_per_node", 8, 1, 64);

  /** A transfer that is idle for this long gives up its concurrency slot, so it blocks no other. */
  private static final long IDLE_AFTER_MS = 3_000;

  /** Idle transfers still double their partition's writes, so their number is bounded too. */
  private static final int MAX_IDLE_TRANSFER_COUNT = 8;

  private static final int MAX_CLUSTER_TRANSFER_COUNT = 1_024;
  private static final long REPLAN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Bounds the size of a delta and the time of one round. */
  private static final int MAX_PARTITIONS_PER_ROUND = 1_024;

  private final EventLoop loop;
  private final TransferMonitor monitor;
  private final OptionalLong stallTimeoutMs;
  private final int concurrency;

  /** The partitions whose placement differs from the goal, in the order of their next visit. */
  private final IntLinkedOpenHashSet pendingPartitions = new IntLinkedOpenHashSet();

  private final Map<Integer, Long> abortNanosByPartition = new HashMap<>();
  private final Set<NodeId> unreachableNodes = new TreeSet<>();

  private @Nullable PlacementGoal goal;

  /** Counts the moves since the goal was set. */
  private ProgressMeter meter;

  private List<Placement> previousTransfers = List.of();

  public TransferPlanner(NodeContext context, TransferMonitor monitor) {
    this.loop = context.loop();
    this.monitor = monitor;
    this.meter = new ProgressMeter(loop);
    this.stallTimeoutMs = context.settings().get(STALL_TIMEOUT_MS);
    this.concurrency = context.settings().get(CONCURRENCY);
  }

  public boolean hasGoalFor(MemberList memberList) {
    return goal != null && goal.isValidFor(memberList);
  }

  public void setGoal(PlacementGoal newGoal, ViewEditor editor) {
    goal = newGoal;
    meter = new ProgressMeter(loop);
    pendingPartitions.clear();
    for (Placement next : newGoal.placements()) {
      Placement current = editor.getPlacement(next.partitionIndex());
      if (isReached(current, next)) {
        continue;
      }
      if (current.replicas().stream().anyMatch(node -> isGivenUp(editor, node))) {
        pendingPartitions.addAndMoveToFirst(next.partitionIndex());
      } else {
        pendingPartitions.add(next.partitionIndex());
      }
    }
  }

  private static boolean isGivenUp(ViewEditor editor, NodeId node) {
    return editor.getMemberList().isBanned(node)
        || editor.getMemberList().hasState(node, MemberState.ABSENT);
  }

  private static boolean isRestorationSuspended(ViewEditor editor, NodeId node) {
    return editor.getMemberList().hasState(node, MemberState.ABSENT)
        && editor.getAbsence().hasPhase(node, Absence.Phase.SUSPENDED);
  }

  /** Two absent nodes that became related would prevent each other's fence. */
  private static boolean mayBeHolder(ViewEditor editor, Placement placement, NodeId node) {
    return placement.fallbacks().contains(node) || editor.getAbsence().findAbsence(node).isEmpty();
  }

  private static boolean isReached(Placement current, Placement next) {
    return current.transfer() == null
        && current.replicas().equals(next.replicas())
        && current.fallbacks().equals(next.fallbacks());
  }

  /** Returns the replica moves left, started or not; -1 while the goal is being computed. */
  public int countPendingMoves(ClusterView view) {
    PlacementGoal current = goal;
    if (current == null || !current.isValidFor(view.getMemberList())) {
      return -1;
    }
    // The pending set already reflects an update that may not have been committed yet.
    return IntStream.concat(
            pendingPartitions.intStream(),
            view.getTransferringPlacements().stream().mapToInt(Placement::partitionIndex))
        .distinct()
        .map(
            index ->
                (int)
                    current.placements().get(index).replicas().stream()
                        .filter(node -> !view.getPlacement(index).isReplica(node))
                        .count())
        .sum();
  }

  /** Returns the progress in replica moves, or null if none is known to be left. */
  public @Nullable WorkProgress getProgress(ClusterView view) {
    int pendingMoveCount = countPendingMoves(view);
    return pendingMoveCount > 0 ? meter.getProgress(pendingMoveCount) : null;
  }

  private void recordCommits(ClusterView view) {
    meter.recordDone(
        previousTransfers.stream()
            .filter(
                it ->
                    view.getPlacement(it.partitionIndex()).isReplica(it.requireTransfer().target()))
            .count());
    previousTransfers = view.getTransferringPlacements();
  }

  /** Returns the nodes whose reports {@link #recordReports} needs. */
  public Set<NodeId> listWatchedNodes(ClusterView view) {
    unreachableNodes.removeIf(node -> view.getMember(node) == null);
    Set<NodeId> nodes = new TreeSet<>(unreachableNodes);
    for (Placement placement : view.getTransferringPlacements()) {
      nodes.add(placement.requireTransfer().target());
    }
    return nodes;
  }

  public void recordReports(Set<NodeId> askedNodes, Map<NodeId, TransferReport> reports) {
    unreachableNodes.addAll(askedNodes);
    unreachableNodes.removeAll(reports.keySet());
  }

  /** Aborts the transfer, and delays the partition's next one. */
  public void abortTransfer(ViewEditor editor, Placement placement, String reason) {
    Transfer transfer = placement.requireTransfer();
    LOGGER.warn(
        "aborting transfer id={} of partition={} from {} to {}: {}",
        transfer.id(),
        placement.partitionIndex(),
        transfer.source(),
        transfer.target(),
        reason);
    editor.abortTransfer(transfer.id());
    abortNanosByPartition.put(placement.partitionIndex(), loop.getNanos());
  }

  /** Adds the next round of changes to {@code editor}. */
  public void planTransfers(ViewEditor editor) {
    recordCommits(editor.getBase());
    abortNanosByPartition.values().removeIf(nanos -> loop.getNanos() - nanos > REPLAN_DELAY_NANOS);
    editor.getTransferringPlacements().forEach(placement -> superviseTransfer(editor, placement));
    if (goal == null || !goal.isValidFor(editor.getMemberList())) {
      return;
    }
    var slots = new Slots();
    editor.getTransferringPlacements().forEach(placement -> slots.reserveSlots(editor, placement));
    for (int count = Math.min(pendingPartitions.size(), MAX_PARTITIONS_PER_ROUND);
        count > 0;
        count--) {
      int partitionIndex = pendingPartitions.removeFirstInt();
      planPartition(editor, goal, partitionIndex, slots);
      if (!isReached(editor.getPlacement(partitionIndex), goal.placements().get(partitionIndex))) {
        pendingPartitions.add(partitionIndex);
      }
    }
  }

  private void superviseTransfer(ViewEditor editor, Placement placement) {
    Transfer transfer = placement.requireTransfer();
    long idleMs = monitor.getIdleMs(transfer);
    if (!editor.getMemberList().hasState(transfer.target(), MemberState.ACTIVE)) {
      editor.abortTransfer(transfer.id());
    } else if (isGivenUp(editor, transfer.source()) && !transfer.forced()) {
      editor.forceTransfer(transfer.id());
    } else if (idleMs >= stallTimeoutMs.orElse(Long.MAX_VALUE)
        && !editor.awaitsAbsentReplica(placement)) {
      abortTransfer(editor, placement, "no progress for " + idleMs + " ms");
    }
  }

  private void planPartition(
      ViewEditor editor, PlacementGoal current, int partitionIndex, Slots slots) {
    Placement placement = editor.getPlacement(partitionIndex);
    Placement next = current.placements().get(partitionIndex);
    List<PlacementGoal.Step> steps = current.listSteps(placement, editor.getMemberList());
    // A future replica is a fallback until its transfer starts, so that its zone has two holders.
    editor.setPreferences(
        partitionIndex,
        steps.isEmpty() ? next.replicas() : placement.replicas(),
        Stream.concat(next.fallbacks().stream(), next.replicas().stream())
            .filter(node -> mayBeHolder(editor, placement, node))
            .toList());
    if (placement.transfer() != null || abortNanosByPartition.containsKey(partitionIndex)) {
      return;
    }
    for (PlacementGoal.Step step : steps) {
      if (!unreachableNodes.contains(step.target())
          && mayBeHolder(editor, placement, step.target())
          && slots.hasFreeSlot(step.target())
          && !isRestorationSuspended(editor, step.source())) {
        boolean forced = isGivenUp(editor, step.source());
        editor.startTransfer(partitionIndex, step.source(), step.target(), forced);
        slots.reserveSlots(editor, editor.getPlacement(partitionIndex));
        return;
      }
    }
  }

  /** Counts the transfers of each target. It chooses its sources, so they need no limit here. */
  private final class Slots {
    private final Map<NodeId, Integer> totalCounts = new HashMap<>();
    private final Map<NodeId, Integer> activeCounts = new HashMap<>();
    private int clusterActiveCount;

    /** A copy that awaits an absent replica replaces that replica's writes, and adds none. */
    void reserveSlots(ViewEditor editor, Placement placement) {
      Transfer transfer = placement.requireTransfer();
      int active = monitor.getIdleMs(transfer) < IDLE_AFTER_MS ? 1 : 0;
      clusterActiveCount += active;
      totalCounts.merge(
          transfer.target(), editor.awaitsAbsentReplica(placement) ? active : 1, Integer::sum);
      activeCounts.merge(transfer.target(), active, Integer::sum);
    }

    boolean hasFreeSlot(NodeId node) {
      return clusterActiveCount < MAX_CLUSTER_TRANSFER_COUNT
          && activeCounts.getOrDefault(node, 0) < concurrency
          && totalCounts.getOrDefault(node, 0) < concurrency + MAX_IDLE_TRANSFER_COUNT;
    }
  }
}
