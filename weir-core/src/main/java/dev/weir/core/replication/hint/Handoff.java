package dev.weir.core.replication.hint;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.scheduler.Scheduler;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Holders;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.ScanPage;
import dev.weir.core.store.Store;
import dev.weir.core.version.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Delivers hints to their owners and then deletes them. A hint is any data in a partition of which
 * this node is neither a replica nor the transfer target.
 *
 * <p>Invariant: a hint is deleted only if every owner, or all but an overdue one, has confirmed
 * that very state as durable at the current placement epoch, and this node's durable view no longer
 * lets it answer as an owner.
 *
 * <p>Each partition has two independent streams of offers. New keys go to the responsive owners at
 * once. A scan serves owners that missed some, so an outage costs one scan when it ends, however
 * long it lasts. An owner defers the scan until it has pulled from the replicas, so it fetches no
 * key twice and confirms most hints by their metadata alone.
 *
 * <p>Thread ownership: the event loop.
 */
public final class Handoff {
  private static final long TIMER_INTERVAL_MS = 100;
  static final int BATCH_KEY_COUNT = 256;

  /** One index entry: its bytes, and the CPU time to look it up and to encode it. */
  static final long KEY_COST_BYTES = 128;

  /** Lets a recipient that is throttled to its floor fetch the batches of several senders. */
  static final long OFFER_TIMEOUT_MS = 10_000;

  private static final long PROBE_TIMEOUT_MS = 2_000;
  private static final long PULL_POLL_MS = 2_000;
  private static final long HELD_SCAN_POLL_MS = 1_000;
  private static final long HELD_SCAN_INTERVAL_MS = 30_000;
  private static final int MAX_HELD_SCAN_COUNT = 4;

  /** A shorter series of failed offers is left to the next ordinary scan. */
  private static final long MIN_REFUSAL_AGE_MS = 5_000;

  private final NodeContext context;
  private final EventLoop loop;
  private final Store store;
  private final Topology topology;
  private final Scheduler scheduler;
  private final Predicate<NodeId> isUsable;

  /** In the order of service: a partition moves to the end when it sends a scan page. */
  private final Map<Integer, HintedPartition> partitions = new LinkedHashMap<>();

  private final Map<NodeId, Recipient> recipients = new HashMap<>();
  private final DeliveryWaiters waiters = new DeliveryWaiters();
  private final QuorumProgress progress = new QuorumProgress();
  private long confirmedCount;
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

  public void start(HeldHintScan.Lookup lookup) {
    loop.scheduleRepeating(HELD_SCAN_POLL_MS, () -> startHeldScans(lookup));
    loop.scheduleRepeating(TIMER_INTERVAL_MS, this::refreshPartitions);
  }

  /**
   * Reports a completed write to a partition that this node does not own.
   *
   * @param isSpare whether two replicas were sent the write too
   */
  public void recordHint(int partitionIndex, Key key, boolean isSpare) {
    progress.recordWrite(partitionIndex, key, isSpare, loop.getNanos());
    HintedPartition partition = partitions.get(partitionIndex);
    // The first scan covers a partition that is not listed yet.
    if (partition != null && !(isSpare && partition.tryLeaveSpareToScan())) {
      partition.addNewKey(key);
    }
  }

  /**
   * Reports a spare copy that may count towards {@code HINTED}, before it is acknowledged.
   *
   * @param holders one of these has stored the write
   */
  public void recordSpareHolders(int partitionIndex, List<NodeId> holders) {
    holders.forEach(holder -> progress.recordSpareHolder(partitionIndex, holder, loop.getNanos()));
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
        || (partition != null
            && partition.listUnconfirmedOwners(partition.owners, nanos).isEmpty());
  }

  /**
   * As {@link #hasDeliveredSince}, without a withdrawn replica. It starts the scans that are
   * missing.
   */
  public boolean requestDeliveryToHolders(Placement placement, long nanos) {
    HintedPartition partition = partitions.get(placement.partitionIndex());
    if (partition == null || !holdsHints(partition.index) || !isCurrent(partition)) {
      return !holdsHints(placement.partitionIndex());
    }
    Holders holders = Objects.requireNonNull(topology.getView()).getHolders();
    List<NodeId> unconfirmedOwners =
        partition.listUnconfirmedOwners(
            partition.owners.stream()
                .filter(owner -> !holders.isWithdrawn(placement, owner))
                .toList(),
            nanos);
    // The scan for an owner that lacks hints serves the others too.
    if (unconfirmedOwners.stream().allMatch(partition::hasConfirmedHints)) {
      unconfirmedOwners.forEach(owner -> partition.requestScan(owner, nanos));
    }
    return unconfirmedOwners.isEmpty();
  }

  /**
   * Checks that a quorum of the owners has every hint that the partition had here at {@code nanos},
   * apart from spare copies. It starts the scans that are missing.
   *
   * @param mayScan whether to scan also for hints that need none, as long as any remain
   * @return the replicas that had stored the remaining spare copies, or null if the check fails
   */
  public @Nullable List<NodeId> requestDeliveryToQuorum(
      Placement placement, long nanos, boolean mayScan) {
    HintedPartition partition = partitions.get(placement.partitionIndex());
    if (partition == null || !holdsHints(partition.index) || !isCurrent(partition)) {
      return holdsHints(placement.partitionIndex()) ? null : List.of();
    }
    if (partition.hasQuorumSince(nanos)) {
      return List.of();
    }
    List<NodeId> spareHolders = progress.listSpareHolders(partition.index, nanos);
    if (!progress.isTracked(partition.index) || (mayScan && !List.of().equals(spareHolders))) {
      partition
          .listUnconfirmedOwners(partition.owners, nanos)
          .forEach(owner -> partition.requestScan(owner, nanos));
    }
    return spareHolders;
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
        confirmedCount,
        removedCount,
        failedOfferCount,
        partitions.values().stream()
            .flatMap(partition -> partition.owners.stream())
            .distinct()
            .sorted()
            .flatMap(owner -> getRecipient(owner).findFailure(owner, loop.getNanos()).stream())
            .toList());
  }

  private void refreshPartitions() {
    waiters.retainPartitions(this::holdsHints);
    progress.updatePartitions(store.getPartitionsWithData(), this::holdsHints, loop.getNanos());
    partitions.replaceAll((index, partition) -> followEpoch(partition));
    partitions
        .values()
        .removeIf(partition -> !isCurrent(partition) || store.getKeyCount(partition.index) == 0);
    for (int partitionIndex : store.getPartitionsWithData()) {
      Placement placement = findForeignPlacement(partitionIndex);
      if (placement != null) {
        partitions.computeIfAbsent(
            partitionIndex, index -> new HintedPartition(placement, topology));
      }
    }
    for (HintedPartition partition : partitions.values()) {
      partition.isScanDeferred = false;
      partition.updateUnresponsiveOwners(this::isResponsive);
      offerNewKeys(partition);
      partition.owners.forEach(owner -> probeIfDue(partition, owner));
    }
    advanceScans();
  }

  /** An exclusion or a withdrawal changes no owner, so it costs no scan. */
  private HintedPartition followEpoch(HintedPartition partition) {
    Placement placement = findForeignPlacement(partition.index);
    if (placement == null || placement.epoch() != partition.epoch + 1) {
      return partition;
    }
    var successor = new HintedPartition(placement, topology);
    successor.inheritProgress(partition);
    return successor;
  }

  private void probeIfDue(HintedPartition partition, NodeId owner) {
    Recipient recipient = getRecipient(owner);
    if (recipient.tryStartProbe(loop.getNanos())) {
      context
          .rpc()
          .call(
              owner,
              HintOffer.METHOD,
              new HintOffer(partition.index, List.of(), HintOffer.Deferral.NEVER),
              PROBE_TIMEOUT_MS)
          .whenComplete((epoch, failure) -> recipient.finishProbe(failure, loop.getNanos()));
    }
  }

  private void awaitPull(HintedPartition partition, NodeId owner) {
    Futures.detachFuture(
        loop,
        Futures.repeatUntilDone(
                loop,
                () ->
                    loop.delayMillis(PULL_POLL_MS)
                        .thenCompose(
                            elapsed ->
                                context
                                    .rpc()
                                    .call(
                                        owner,
                                        HintOffer.METHOD,
                                        partition.createScanOffer(
                                            List.of(), loop.getNanos(), this::isResponsive),
                                        PROBE_TIMEOUT_MS))
                        .thenApply(epoch -> epoch != HintOffer.DEFERRED))
            .whenComplete((result, failure) -> partition.pullingOwners.remove(owner)));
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
        && placement.epoch() == partition.epoch
        && Set.copyOf(partition.owners)
            .equals(Set.copyOf(HintedPartition.listRequiredOwners(placement, topology)));
  }

  private void offerNewKeys(HintedPartition partition) {
    if (partition.isOfferingNewKeys) {
      return;
    }
    List<NodeId> targets = partition.owners.stream().filter(this::isResponsive).toList();
    List<Key> keys = takeKeys(partition, targets);
    if (keys.isEmpty()) {
      return;
    }
    partition.isOfferingNewKeys = true;
    long startNanos = loop.getNanos();
    boolean[] hasFullBatch = {keys.size() == BATCH_KEY_COUNT};
    int[] readCount = {0};
    scheduler
        .submit(
            WorkClass.HANDOFF,
            keys.size() * KEY_COST_BYTES,
            () -> store.readMetadata(partition.index, keys))
        .thenApply(
            states -> {
              keys.subList(states.size(), keys.size()).forEach(partition::addNewKey);
              hasFullBatch[0] |= states.size() < keys.size();
              readCount[0] = states.size();
              return KeyEntry.listEntries(keys, states).stream()
                  .filter(entry -> !entry.state().isEmpty())
                  .toList();
            })
        .thenCompose(
            entries ->
                deliverOffer(
                    partition,
                    new HintOffer(partition.index, entries, HintOffer.Deferral.NEVER),
                    targets))
        .exceptionally(this::confirmNoOwner)
        .thenAccept(
            confirmedOwners -> {
              partition.isOfferingNewKeys = false;
              partition.owners.stream()
                  .filter(owner -> !confirmedOwners.contains(owner))
                  .forEach(partition.laggingOwners::add);
              boolean hasQuorum = partition.isQuorum(confirmedOwners);
              if (hasQuorum) {
                progress.confirmKeys(partition.index, keys.subList(0, readCount[0]), startNanos);
              }
              if (hasFullBatch[0] && (hasQuorum || partition.hasNewKeys())) {
                offerNewKeys(partition);
              }
            })
        .exceptionally(this::failLoop);
  }

  /**
   * While an owner is unresponsive, the keys that a quorum has missed come first. The scan that
   * would repeat them takes as long as the outage has lasted.
   */
  private List<Key> takeKeys(HintedPartition partition, List<NodeId> targets) {
    Set<Key> keys = new LinkedHashSet<>();
    if (targets.size() < partition.owners.size()
        && partition.isQuorum(targets)
        && isCurrent(partition)) {
      keys.addAll(progress.listKeys(partition.index, BATCH_KEY_COUNT));
      partition.removeNewKeys(keys);
    }
    keys.addAll(partition.takeNewKeys(BATCH_KEY_COUNT - keys.size()));
    return List.copyOf(keys);
  }

  private void advanceScans() {
    for (HintedPartition partition : List.copyOf(partitions.values())) {
      if (partition.isOfferingScanPage || partition.isScanDeferred) {
        continue;
      }
      if (partition.scanOwners.isEmpty()) {
        partition.startScan(
            loop.getNanos(),
            partition.owners.stream()
                .filter(owner -> !partition.pullingOwners.contains(owner))
                .filter(owner -> isResponsive(owner) || canTakeScanPage(owner))
                .toList());
      }
      for (NodeId owner : List.copyOf(partition.scanOwners)) {
        if (getRecipient(owner).needsProbe()) {
          partition.dropFromScan(owner);
        }
      }
      if (!partition.scanOwners.isEmpty()
          && partition.scanOwners.stream().allMatch(this::canTakeScanPage)) {
        partitions.remove(partition.index);
        partitions.put(partition.index, partition);
        offerScanPage(partition);
      }
    }
  }

  private CompletableFuture<ScanPage> readPage(
      HintedPartition partition, byte @Nullable [] cursor) {
    return scheduler.submit(
        WorkClass.HANDOFF,
        Math.min(BATCH_KEY_COUNT, store.getKeyCount(partition.index)) * KEY_COST_BYTES,
        () -> store.scanByHash(partition.index, 0, -1, cursor, BATCH_KEY_COUNT));
  }

  private void startHeldScans(HeldHintScan.Lookup lookup) {
    for (HintedPartition partition : partitions.values()) {
      if (heldScanCount < MAX_HELD_SCAN_COUNT
          && !partition.hasRecentHeldScan
          && partition.owners.stream().anyMatch(this::refusesOffers)) {
        heldScanCount++;
        partition.hasRecentHeldScan = true;
        var scan = new HeldHintScan(partition, lookup);
        Futures.detachFuture(
            loop,
            Futures.repeatUntilDone(loop, () -> offerHeldPage(partition, scan))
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

  /** Returns whether {@code scan} has ended. Only the offer proves that the copies are durable. */
  private CompletableFuture<Boolean> offerHeldPage(HintedPartition partition, HeldHintScan scan) {
    return readPage(partition, scan.cursor)
        .thenCompose(scan::selectHeldEntries)
        .thenCompose(
            held ->
                deliverOffer(
                    partition,
                    new HintOffer(partition.index, held, HintOffer.Deferral.NEVER),
                    partition.owners))
        .thenApply(
            confirmedOwners ->
                scan.cursor == null || !confirmedOwners.containsAll(partition.owners));
  }

  private void offerScanPage(HintedPartition partition) {
    List<NodeId> targets = List.copyOf(partition.scanOwners);
    targets.forEach(target -> getRecipient(target).scanOfferCount++);
    partition.isOfferingScanPage = true;
    readPage(partition, partition.scanCursor)
        .thenCompose(
            page -> {
              partition.scanCursor = page.nextCursor();
              return deliverOffer(
                  partition,
                  partition.createScanOffer(page.entries(), loop.getNanos(), this::isResponsive),
                  targets);
            })
        .exceptionally(this::confirmNoOwner)
        .thenAccept(
            confirmedOwners -> {
              partition.isOfferingScanPage = false;
              for (NodeId target : targets) {
                getRecipient(target).scanOfferCount--;
                if (!confirmedOwners.contains(target)) {
                  partition.dropFromScan(target);
                }
              }
              if (partition.scanCursor == null) {
                partition.recordConfirmedScan();
                partition
                    .listQuorumTimesNanos()
                    .forEach(nanos -> progress.confirmPartition(partition.index, nanos));
                if (partition.scanOwners.equals(partition.owners)) {
                  partition.deferredSinceNanos = null;

                  waiters.recordScan(partition.index, partition.scanStartNanos);
                }
                partition.scanOwners.clear();
              }
              partition.isScanDeferred = partition.scanOwners.isEmpty();
              advanceScans();
            })
        .exceptionally(this::failLoop);
  }

  /**
   * Returns the targets that confirmed {@code offer}, after deleting its keys if all owners did.
   */
  private CompletableFuture<List<NodeId>> deliverOffer(
      HintedPartition partition, HintOffer offer, List<NodeId> targets) {
    if (offer.entries().isEmpty()) {
      return CompletableFuture.completedFuture(targets);
    }
    List<NodeId> confirmedOwners = new ArrayList<>();
    return CompletableFuture.allOf(
            targets.stream()
                .map(target -> sendOffer(partition, offer, target, confirmedOwners))
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            unused ->
                confirmedOwners.containsAll(partition.owners)
                    ? removeEntries(partition, offer.entries())
                    : CompletableFuture.completedFuture(0))
        .thenApply(
            count -> {
              removedCount += count;
              return confirmedOwners;
            });
  }

  private CompletableFuture<Void> sendOffer(
      HintedPartition partition, HintOffer offer, NodeId target, List<NodeId> confirmedOwners) {
    return context
        .rpc()
        .call(target, HintOffer.METHOD, offer, OFFER_TIMEOUT_MS)
        .handle(
            (epoch, failure) -> {
              if (failure != null) {
                failedOfferCount++;
                getRecipient(target).recordFailure(loop.getNanos(), failure);
                return null;
              }
              getRecipient(target).recordSuccess();
              if (epoch == partition.epoch) {
                confirmedCount += offer.entries().size();
                confirmedOwners.add(target);
              } else if (epoch == HintOffer.DEFERRED) {
                partition.recordDeferral(target, loop.getNanos());
                awaitPull(partition, target);
              } else {
                topology.onEpochMismatch(target);
              }
              return null;
            });
  }

  private CompletableFuture<Integer> removeEntries(
      HintedPartition partition, List<KeyEntry> entries) {
    return scheduler.submit(
        WorkClass.HANDOFF,
        entries.size() * KEY_COST_BYTES,
        () ->
            isCurrent(partition)
                ? store.removeIfUnchanged(partition.index, entries)
                : CompletableFuture.completedFuture(0));
  }

  private List<NodeId> confirmNoOwner(Throwable failure) {
    loop.failIfUnexpected(failure);
    return List.of();
  }

  private @Nullable Void failLoop(Throwable failure) {
    loop.fail(failure);
    return null;
  }

  private boolean isResponsive(NodeId node) {
    return isUsable.test(node) && !getRecipient(node).hasFailed();
  }

  private boolean canTakeScanPage(NodeId node) {
    ClusterView view = topology.getView();
    return view != null
        && !view.isBanned(node)
        && getRecipient(node).canTakeScanPage(isResponsive(node));
  }

  private Recipient getRecipient(NodeId node) {
    return recipients.computeIfAbsent(node, id -> new Recipient());
  }
}
