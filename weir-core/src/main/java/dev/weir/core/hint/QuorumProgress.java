package dev.weir.core.hint;

import dev.weir.core.net.NodeId;
import dev.weir.core.version.Key;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Proves without a new scan that an owner has the hints of one partition, apart from the spare
 * copies, of which it knows the holders.
 *
 * <p>Invariant: for each owner, every hint is one of these: stored before the start of the last
 * scan that the owner confirmed, confirmed in an offer, queued, in flight, a spare copy with a
 * recorded holder, or stored before the owner's {@link #missedTimesNanos}.
 */
final class QuorumProgress {
  private final Map<NodeId, Long> missedTimesNanos = new HashMap<>();

  /** By owner: the start of the last scan that it confirmed whole. */
  private final Map<NodeId, Long> scanTimesNanos = new HashMap<>();

  /** By replica: the arrival of the last spare copy of a write that it had stored. */
  private final Map<NodeId, Long> spareTimesNanos = new HashMap<>();

  /** The arrival of the first hint of each queued key that is no spare copy. */
  private final Map<Key, Long> queuedTimesNanos = new HashMap<>();

  /** The earliest such arrival among the keys that are being offered. */
  private @Nullable Long inFlightNanos;

  /** {@code previous} has no offer in flight. */
  void inheritProgress(QuorumProgress previous) {
    missedTimesNanos.putAll(previous.missedTimesNanos);
    scanTimesNanos.putAll(previous.scanTimesNanos);
    spareTimesNanos.putAll(previous.spareTimesNanos);
    queuedTimesNanos.putAll(previous.queuedTimesNanos);
  }

  void recordHint(Key key, long nowNanos) {
    queuedTimesNanos.putIfAbsent(key, nowNanos);
  }

  void recordSpare(NodeId holder, long nowNanos) {
    spareTimesNanos.put(holder, nowNanos);
  }

  void recordScan(NodeId owner, long startNanos) {
    scanTimesNanos.put(owner, startNanos);
  }

  void dropQueue(List<NodeId> owners, long nowNanos) {
    if (!queuedTimesNanos.isEmpty()) {
      queuedTimesNanos.clear();
      owners.forEach(owner -> missedTimesNanos.put(owner, nowNanos));
    }
  }

  void startOffer(List<Key> keys) {
    for (Key key : keys) {
      Long nanos = queuedTimesNanos.remove(key);
      if (nanos != null && (inFlightNanos == null || nanos - inFlightNanos < 0)) {
        inFlightNanos = nanos;
      }
    }
  }

  /** Queues a key of the current offer again. */
  void requeueKey(Key key) {
    if (inFlightNanos != null) {
      queuedTimesNanos.put(key, inFlightNanos);
    }
  }

  void finishOffer(List<NodeId> unconfirmedOwners, long nowNanos) {
    if (inFlightNanos != null) {
      unconfirmedOwners.forEach(owner -> missedTimesNanos.put(owner, nowNanos));
    }
    inFlightNanos = null;
  }

  /** Returns whether {@code owner} has confirmed a scan that began after {@code nanos}. */
  boolean hasScannedSince(NodeId owner, long nanos) {
    return scanTimesNanos.getOrDefault(owner, nanos) - nanos > 0;
  }

  /** Returns whether {@code owner} lacks only spare copies and the hints that await their offer. */
  boolean isCurrent(NodeId owner) {
    Long missedNanos = missedTimesNanos.get(owner);
    return missedNanos == null
        ? scanTimesNanos.containsKey(owner)
        : hasScannedSince(owner, missedNanos);
  }

  /** Returns whether no hint that arrived by {@code nanos} awaits its offer. */
  boolean hasOfferedUntil(long nanos) {
    return Objects.requireNonNullElse(inFlightNanos, nanos + 1) - nanos > 0
        && queuedTimesNanos.values().stream().allMatch(it -> it - nanos > 0);
  }

  /** Lists the holders of the spare copies that no quorum has confirmed. */
  List<NodeId> listSpareHolders(List<NodeId> owners, Predicate<List<NodeId>> isQuorum) {
    return spareTimesNanos.entrySet().stream()
        .filter(
            it ->
                !isQuorum.test(
                    owners.stream()
                        .filter(owner -> hasScannedSince(owner, it.getValue()))
                        .toList()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }
}
