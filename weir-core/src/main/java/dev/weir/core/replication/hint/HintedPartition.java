package dev.weir.core.replication.hint;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The handoff progress of one partition at one placement epoch. Nothing here is durable.
 *
 * <p>Invariant: an owner outside {@link #laggingOwners} has confirmed every hint, except those in
 * {@link #newKeys}, in flight or ahead of a scan that it takes part in, and spare copies of writes
 * that were sent to it too.
 */
final class HintedPartition {
  /** Beyond this a scan is cheaper than the list, and the list would be unbounded. */
  private static final int MAX_NEW_KEY_COUNT = 4096;

  /** Half of the time in which replicas must converge. Some hints are on no replica. */
  private static final long MAX_DEFERRAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  final int index;
  final long epoch;
  private final Placement placement;

  /** The nodes that must all confirm a hint before it is deleted. */
  final List<NodeId> owners;

  final Set<NodeId> laggingOwners;

  /** Owners that answered {@link HintOffer#DEFERRED}. They join no scan until their pull ends. */
  final Set<NodeId> pullingOwners = new LinkedHashSet<>();

  /** The time of the first deferral since the last scan that all owners confirmed. */
  @Nullable Long deferredSinceNanos;

  private List<NodeId> unresponsiveOwners = List.of();

  /** Owners that were not offered some spare copies. They lag once one of them fails. */
  private final Set<NodeId> unofferedOwners = new LinkedHashSet<>();

  private final Set<Key> newKeys = new LinkedHashSet<>();
  boolean isOfferingNewKeys;

  /** The owners that the running scan serves; empty between scans. */
  final List<NodeId> scanOwners = new ArrayList<>();

  /** Those of {@link #scanOwners} that were lagging when it began. */
  final List<NodeId> scanLaggingOwners = new ArrayList<>();

  byte @Nullable [] scanCursor;
  long scanStartNanos;
  boolean isOfferingScanPage;

  /** By owner: the start of the last scan that it confirmed whole. */
  private final Map<NodeId, Long> confirmedScanTimesNanos = new HashMap<>();

  /** Whether the next scan waits for the timer, so that a failing one cannot spin. */
  boolean isScanDeferred;

  /** Whether a {@link HeldHintScan} is running, or has ended recently. */
  boolean hasRecentHeldScan;

  HintedPartition(Placement placement, Topology topology) {
    this.placement = placement;
    index = placement.partitionIndex();
    epoch = placement.epoch();
    owners = listRequiredOwners(placement, topology);
    laggingOwners = new LinkedHashSet<>(owners);
  }

  /**
   * An overdue owner pulls the writes from the others on its return, if those are a quorum on 2
   * hosts.
   */
  static List<NodeId> listRequiredOwners(Placement placement, Topology topology) {
    ClusterView view = Objects.requireNonNull(topology.getView());
    // Before the fence, the target's final sync from the replicas will include the hint.
    List<NodeId> allOwners = placement.listQuorumMembers();
    List<NodeId> presentOwners =
        allOwners.stream().filter(node -> !view.getOverdueNodes().contains(node)).toList();
    List<NodeId> holders =
        presentOwners.stream()
            .filter(node -> !view.getHolders().isWithdrawn(placement, node))
            .toList();
    return placement.isQuorum(holders.stream().mapToInt(placement::getOwnerBit).sum())
            && holders.stream().anyMatch(node -> !topology.sharesHost(view, node, holders.get(0)))
        ? presentOwners
        : allOwners;
  }

  /** Does nothing unless {@code previous} has the same owners and no offer in flight. */
  void inheritProgress(HintedPartition previous) {
    if (owners.equals(previous.owners) && !previous.isOfferingNewKeys) {
      laggingOwners.removeIf(previous::hasConfirmedHints);
      unofferedOwners.addAll(previous.unofferedOwners);
      newKeys.addAll(previous.newKeys);
    }
  }

  void recordConfirmedScan() {
    scanOwners.forEach(owner -> confirmedScanTimesNanos.put(owner, scanStartNanos));
  }

  /**
   * Returns those {@code candidates} that have confirmed no scan that began after {@code nanos}.
   */
  List<NodeId> listUnconfirmedOwners(List<NodeId> candidates, long nanos) {
    return candidates.stream()
        .filter(owner -> confirmedScanTimesNanos.getOrDefault(owner, nanos) - nanos <= 0)
        .toList();
  }

  boolean isQuorum(List<NodeId> nodes) {
    return placement.isQuorum(nodes.stream().mapToInt(placement::getOwnerBit).sum());
  }

  /** Returns whether a quorum has confirmed scans that began after {@code nanos}. */
  boolean hasQuorumSince(long nanos) {
    List<NodeId> unconfirmedOwners = listUnconfirmedOwners(owners, nanos);
    return isQuorum(owners.stream().filter(owner -> !unconfirmedOwners.contains(owner)).toList());
  }

  /** Lists the times at which a quorum is known to have every hint that the partition had. */
  List<Long> listQuorumTimesNanos() {
    return confirmedScanTimesNanos.values().stream().filter(it -> hasQuorumSince(it - 1)).toList();
  }

  /** Makes {@code owner} take part in a scan that begins after {@code nanos}. */
  void requestScan(NodeId owner, long nanos) {
    if (!scanOwners.contains(owner) || scanStartNanos - nanos <= 0) {
      laggingOwners.add(owner);
    }
  }

  void recordDeferral(NodeId owner, long nowNanos) {
    pullingOwners.add(owner);
    if (deferredSinceNanos == null) {
      deferredSinceNanos = nowNanos;
    }
  }

  HintOffer createScanOffer(List<KeyEntry> entries, long nowNanos, Predicate<NodeId> isResponsive) {
    if (deferredSinceNanos != null && nowNanos - deferredSinceNanos >= MAX_DEFERRAL_NANOS) {
      return new HintOffer(index, entries, HintOffer.Deferral.NEVER);
    }
    boolean hasOtherSource = owners.stream().filter(isResponsive).anyMatch(this::hasConfirmedHints);
    return new HintOffer(
        index,
        entries,
        hasOtherSource ? HintOffer.Deferral.DURING_CATCH_UP : HintOffer.Deferral.DURING_PULL);
  }

  boolean hasConfirmedHints(NodeId owner) {
    return !laggingOwners.contains(owner)
        && !(scanOwners.contains(owner) && scanLaggingOwners.contains(owner));
  }

  void updateUnresponsiveOwners(Predicate<NodeId> isResponsive) {
    unresponsiveOwners = owners.stream().filter(isResponsive.negate()).toList();
    if (unresponsiveOwners.stream().anyMatch(unofferedOwners::contains)) {
      laggingOwners.addAll(unofferedOwners);
      unofferedOwners.clear();
    }
  }

  /**
   * Leaves a spare copy to the scan if exactly one owner is unresponsive, and returns whether it
   * did. The other two were sent the write, and an offer could not free the hint.
   */
  boolean tryLeaveSpareToScan() {
    if (unresponsiveOwners.size() != 1) {
      return false;
    }
    for (NodeId owner : owners) {
      (unresponsiveOwners.contains(owner) ? laggingOwners : unofferedOwners).add(owner);
    }
    return true;
  }

  void addNewKey(Key key) {
    newKeys.add(key);
    if (newKeys.size() > MAX_NEW_KEY_COUNT) {
      newKeys.clear();
      laggingOwners.addAll(owners);
    }
  }

  boolean hasNewKeys() {
    return !newKeys.isEmpty();
  }

  void removeNewKeys(Set<Key> keys) {
    keys.forEach(newKeys::remove);
  }

  List<Key> takeNewKeys(int limit) {
    List<Key> keys = newKeys.stream().limit(limit).toList();
    keys.forEach(newKeys::remove);
    return keys;
  }

  /**
   * Starts a scan for all owners if all are available, since that frees the hints. Otherwise it
   * serves the available owners that lag, and does not start if there are none.
   */
  void startScan(long nowNanos, List<NodeId> availableOwners) {
    scanStartNanos = nowNanos;
    scanCursor = null;
    scanLaggingOwners.clear();
    availableOwners.stream().filter(laggingOwners::remove).forEach(scanLaggingOwners::add);
    scanOwners.addAll(availableOwners.equals(owners) ? owners : scanLaggingOwners);
  }

  /** Continues the scan without {@code owner}, and so only for owners that lack something. */
  void dropFromScan(NodeId owner) {
    if (scanLaggingOwners.remove(owner)) {
      laggingOwners.add(owner);
    }
    scanOwners.retainAll(scanLaggingOwners);
  }
}
