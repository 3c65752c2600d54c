package dev.weir.core.replication.hint;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.pull.Deliveries;
import dev.weir.core.replication.pull.PullCursor;
import dev.weir.core.replication.scheduler.Scheduler;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Holders;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.Store;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Delivers hints to their owners and then deletes them. A hint is any data in a partition of which
 * this node is neither a replica nor the transfer target.
 *
 * <p>In a <em>round</em>, the owners pull the partition from this node, and answer with their
 * cursors. model/handoff.pml is the model.
 *
 * <p>Invariant: a hint is deleted only if the cursors of every owner, or of all but an overdue one,
 * have passed its last change in one round and at the current placement epoch, and this node's
 * durable view no longer lets it answer as an owner.
 *
 * <p>Thread ownership: the event loop.
 */
public final class Handoff {
  private static final long TIMER_INTERVAL_MS = 100;

  /** Each round lists the newest time bucket again. */
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The same while an owner is cooled down, and a round could only free hints. */
  private static final long COOL_DOWN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Bounds the steps that deletions have in the scheduler's queue. */
  private static final int MAX_REMOVAL_COUNT = 8;

  private static final long HELD_SCAN_POLL_MS = 1_000;
  private static final long HELD_SCAN_INTERVAL_MS = 30_000;
  private static final int MAX_HELD_SCAN_COUNT = 4;

  /** A shorter series of failed deliveries is left to the next round. */
  private static final long MIN_REFUSAL_AGE_MS = 5_000;

  private final NodeContext context;
  private final EventLoop loop;
  private final Store store;
  private final Topology topology;
  private final Scheduler scheduler;
  private final Predicate<NodeId> isUsable;

  private final Map<Integer, HintedPartition> partitions = new LinkedHashMap<>();

  private final Map<NodeId, Recipient> recipients = new HashMap<>();
  private final DeliveryWaiters waiters = new DeliveryWaiters();
  private final Queue<Runnable> queuedRemovals = new ArrayDeque<>();
  private int removalCount;
  private long removedCount;
  private long failedOfferCount;
  private int heldScanCount;

  /** Creates the sending side. {@code isUsable} is false for a node that is cooled down. */
  public Handoff(
      NodeContext context, Topology topology, Scheduler scheduler, Predicate<NodeId> isUsable) {
    this.context = context;
    this.loop = context.loop();
    this.store = context.store();
    this.topology = topology;
    this.scheduler = scheduler;
    this.isUsable = isUsable;
  }

  public void start(Deliveries deliveries, HeldHintScan.Lookup lookup) {
    loop.scheduleRepeating(HELD_SCAN_POLL_MS, () -> startHeldScans(lookup));
    loop.scheduleRepeating(TIMER_INTERVAL_MS, () -> refreshPartitions(deliveries));
  }

  /**
   * Reports a completed write to a partition that this node does not own.
   *
   * @param isSpare whether two replicas were sent the write too
   */
  public void recordHint(int partitionIndex, boolean isSpare) {
    HintedPartition partition = partitions.get(partitionIndex);
    // The first round covers a partition that is not listed yet.
    if (partition != null) {
      partition.recordHint(isSpare, loop.getNanos());
    }
  }

  /**
   * Completes when the owners durably hold every hint that this node holds now, except in the
   * partitions that it has come to own. Cancelling the future ends the wait.
   */
  public CompletableFuture<Void> awaitDelivery() {
    return waiters.addWaiter(
        loop.getNanos(),
        store.getPartitionsWithData().stream()
            .filter(this::holdsHints)
            .collect(Collectors.toCollection(HashSet::new)));
  }

  /** Returns whether the owners have every hint that the partition had here at {@code nanos}. */
  public boolean hasDeliveredSince(int partitionIndex, long nanos) {
    HintedPartition partition = partitions.get(partitionIndex);
    return !holdsHints(partitionIndex)
        || (partition != null && partition.hasDeliveredSince(partition.owners, nanos));
  }

  /** As {@link #hasDeliveredSince}, without a withdrawn replica. It requests the missing rounds. */
  public boolean requestDeliveryToHolders(Placement placement, long nanos) {
    Holders holders = Objects.requireNonNull(topology.getView()).getHolders();
    return requestDelivery(
        placement,
        nanos,
        partition ->
            partition.hasDeliveredSince(
                partition.owners.stream()
                    .filter(owner -> !holders.isWithdrawn(placement, owner))
                    .toList(),
                nanos));
  }

  /** As {@link #requestDeliveryToHolders}, for any quorum of the owners. */
  public boolean requestDeliveryToQuorum(Placement placement, long nanos) {
    return requestDelivery(placement, nanos, partition -> partition.hasQuorumSince(nanos));
  }

  private boolean requestDelivery(
      Placement placement, long nanos, Predicate<HintedPartition> isDelivered) {
    HintedPartition partition = partitions.get(placement.partitionIndex());
    if (partition == null || !holdsHints(partition.index) || !isCurrent(partition)) {
      return !holdsHints(placement.partitionIndex());
    }
    partition.requestDelivery(nanos);
    return isDelivered.test(partition);
  }

  private boolean holdsHints(int partitionIndex) {
    ClusterView view = topology.getView();
    return view != null
        && !view.getPlacement(partitionIndex).isOwner(context.selfId())
        && store.getKeyCount(partitionIndex) > 0;
  }

  public HandoffStatus getStatus() {
    return new HandoffStatus(
        partitions.keySet().stream().mapToLong(store::getKeyCount).sum(),
        partitions.size(),
        removedCount,
        failedOfferCount,
        partitions.values().stream()
            .flatMap(partition -> partition.owners.stream())
            .distinct()
            .sorted()
            .flatMap(owner -> getRecipient(owner).findFailure(owner, loop.getNanos()).stream())
            .toList());
  }

  private void refreshPartitions(Deliveries deliveries) {
    waiters.retainPartitions(this::holdsHints);
    partitions
        .values()
        .removeIf(partition -> !isCurrent(partition) || store.getKeyCount(partition.index) == 0);
    for (int partitionIndex : store.getPartitionsWithData()) {
      Placement placement = findForeignPlacement(partitionIndex);
      if (placement != null) {
        partitions.computeIfAbsent(
            partitionIndex, index -> new HintedPartition(placement, topology, loop.getNanos()));
      }
    }
    for (HintedPartition partition : partitions.values()) {
      partition.updateUnresponsiveOwners(this::isResponsive, loop.getNanos());
      partition.owners.forEach(owner -> probeIfDue(deliveries, partition, owner));
      if (!partition.isRoundRunning && isRoundDue(partition)) {
        startRound(deliveries, partition);
      }
    }
  }

  private boolean isRoundDue(HintedPartition partition) {
    long intervalNanos =
        partition.hasDueDelivery()
                || partition.owners.stream().allMatch(isUsable)
                || (!partition.hasLastRoundAskedAllOwners
                    && partition.canFreeHints(this::isAvailable))
            ? ROUND_INTERVAL_NANOS
            : COOL_DOWN_INTERVAL_NANOS;
    return partition.lastRoundNanos == null
        || loop.getNanos() - partition.lastRoundNanos >= intervalNanos;
  }

  private void probeIfDue(Deliveries deliveries, HintedPartition partition, NodeId owner) {
    Recipient recipient = getRecipient(owner);
    if (recipient.tryStartProbe(loop.getNanos())) {
      deliveries
          .requestPull(owner, partition.index, WorkClass.HANDOFF, PullCursor.START)
          .whenComplete((reply, failure) -> recipient.finishProbe(failure, loop.getNanos()));
    }
  }

  /** Returns the placement, if this node owns the partition in neither of its views. */
  private @Nullable Placement findForeignPlacement(int partitionIndex) {
    ClusterView view = topology.getView();
    ClusterView durableView = topology.getDurableView();
    if (view == null || durableView == null || view.isBanned(context.selfId())) {
      return null;
    }
    Placement placement = view.getPlacement(partitionIndex);
    return placement.isOwner(context.selfId())
            || durableView.getPlacement(partitionIndex).isOwner(context.selfId())
        ? null
        : placement;
  }

  private boolean isCurrent(HintedPartition partition) {
    Placement placement = findForeignPlacement(partition.index);
    return placement != null
        && placement.epoch() == partition.placement.epoch()
        && Set.copyOf(partition.owners)
            .equals(Set.copyOf(HintedPartition.listRequiredOwners(placement, topology)));
  }

  private void startRound(Deliveries deliveries, HintedPartition partition) {
    List<NodeId> targets = partition.selectTargets(this::isAvailable);
    if (targets.isEmpty()) {
      return;
    }
    long startNanos = loop.getNanos();
    partition.isRoundRunning = true;
    partition.hasLastRoundAskedAllOwners = targets.size() == partition.owners.size();
    partition.lastRoundNanos = startNanos;
    Futures.detachFuture(
        loop,
        deliveries
            .readEndCursor(partition.index)
            .thenCompose(
                end ->
                    runRound(
                        deliveries, partition, targets, new HintedPartition.Mark(startNanos, end)))
            .whenComplete((result, failure) -> partition.isRoundRunning = false));
  }

  private CompletableFuture<Void> runRound(
      Deliveries deliveries,
      HintedPartition partition,
      List<NodeId> targets,
      HintedPartition.Mark mark) {
    return Futures.collectResults(
            targets.stream().map(owner -> requestPull(deliveries, partition, owner, mark)).toList())
        .thenAccept(
            answers -> {
              waiters.recordDelivery(
                  partition.index, nanos -> partition.hasDeliveredSince(partition.owners, nanos));
              if (Collections.frequency(answers, true) == partition.owners.size()) {
                queueRemoval(
                    deliveries, partition, partition.getCommonCursor(mark.cursor().treeId()));
              }
            });
  }

  /** Returns whether {@code owner} has answered at the partition's epoch. */
  private CompletableFuture<Boolean> requestPull(
      Deliveries deliveries, HintedPartition partition, NodeId owner, HintedPartition.Mark mark) {
    return deliveries
        .requestPull(owner, partition.index, WorkClass.HANDOFF, mark.cursor())
        .handle(
            (reply, failure) -> {
              if (failure != null) {
                failedOfferCount++;
                getRecipient(owner).recordFailure(loop.getNanos(), failure);
                return false;
              }
              if (reply.cursor().hasPassed(mark.cursor())) {
                getRecipient(owner).recordSuccess();
              }
              if (reply.placementEpoch() != partition.placement.epoch()) {
                topology.onEpochMismatch(owner);
                return false;
              }
              partition.recordAnswer(owner, mark, reply.cursor());
              return true;
            });
  }

  private void queueRemoval(Deliveries deliveries, HintedPartition partition, PullCursor cursor) {
    if (partition.isRemoving || partition.removedCursor.hasPassed(cursor)) {
      return;
    }
    partition.isRemoving = true;
    queuedRemovals.add(
        () ->
            Futures.detachFuture(
                loop,
                createRemover(partition)
                    .removeDeliveredHints(
                        tree -> deliveries.getPassedSequence(partition.index, tree, cursor))
                    .whenComplete(
                        (result, failure) -> {
                          partition.isRemoving = false;
                          partition.removedCursor =
                              failure == null ? cursor : partition.removedCursor;
                          removalCount--;
                          loop.execute(this::startRemovals);
                        })));
    startRemovals();
  }

  private void startRemovals() {
    while (removalCount < MAX_REMOVAL_COUNT && !queuedRemovals.isEmpty()) {
      removalCount++;
      queuedRemovals.remove().run();
    }
  }

  private HintRemover createRemover(HintedPartition partition) {
    return new HintRemover(
        context,
        scheduler,
        partition.index,
        () -> isCurrent(partition),
        count -> removedCount += count);
  }

  private void startHeldScans(HeldHintScan.Lookup lookup) {
    for (HintedPartition partition : partitions.values()) {
      if (heldScanCount < MAX_HELD_SCAN_COUNT
          && !partition.hasRecentHeldScan
          && partition.owners.stream().anyMatch(this::refusesOffers)) {
        heldScanCount++;
        partition.hasRecentHeldScan = true;
        var scan = new HeldHintScan(context, partition, lookup);
        Futures.detachFuture(
            loop,
            createRemover(partition)
                .removeKeys(scan::selectHeldEntries)
                .whenComplete(
                    (result, failure) -> {
                      heldScanCount--;
                      loop.scheduleMillis(
                          HELD_SCAN_INTERVAL_MS, () -> partition.hasRecentHeldScan = false);
                      loop.execute(() -> startHeldScans(lookup));
                    }));
      }
    }
  }

  private boolean refusesOffers(NodeId owner) {
    return getRecipient(owner).answersProbes()
        && getRecipient(owner)
            .findFailure(owner, loop.getNanos())
            .filter(failure -> failure.ageMs() >= MIN_REFUSAL_AGE_MS)
            .isPresent();
  }

  private boolean isResponsive(NodeId node) {
    return isUsable.test(node) && !getRecipient(node).hasFailed();
  }

  private boolean isAvailable(NodeId node) {
    ClusterView view = topology.getView();
    return view != null && !view.isBanned(node) && !getRecipient(node).needsProbe();
  }

  private Recipient getRecipient(NodeId node) {
    return recipients.computeIfAbsent(node, id -> new Recipient());
  }
}
