package dev.weir.bench.check;

import dev.weir.bench.store.ReplicaMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one worker's partitions during a convergence check. A former replica deletes its
 * copy, so a mismatch counts only once a later lookup has shown that its node is still a replica.
 * Owned by the check's thread.
 */
public final class ReplicaTracker {
  private static final long LOOKUP_INTERVAL_NANOS = 250_000_000;

  private record Copy(int partition, String nodeName) {}

  private final CheckContext context;

  private final List<List<String>> replicaNames;
  private final ReplicaMap initialMap;
  private final BitSet workerPartitions = new BitSet();
  private final List<BitSet> subscriptions = new ArrayList<>();

  /** The time of each copy's last mismatch, until a lookup starts for it. */
  private Map<Copy, Double> pendingMismatches = new HashMap<>();

  private int lookupCount;
  private long nextLookupNanos = System.nanoTime();
  private double lastMismatchSeconds = -1;

  public ReplicaTracker(CheckContext context, ReplicaMap replicaMap) {
    this.context = context;

    initialMap = replicaMap;
    replicaNames = new ArrayList<>(replicaMap.replicaNamesByPartition());
    for (int index = 0; index < context.history().keySpace.getVehicleCount(); index++) {
      workerPartitions.set(getPartition(index));
    }
  }

  public int getPartition(int vehicleIndex) {
    return initialMap.getPartition(context.history().keySpace.getSlot(vehicleIndex));
  }

  public List<String> getReplicaNames(int partition) {
    return replicaNames.get(partition);
  }

  public void updateReplicaMap(ReplicaMap map) {
    workerPartitions.stream().forEach(index -> updatePartition(index, map.getReplicaNames(index)));
  }

  private void updatePartition(int partition, List<String> names) {
    if (!replicaNames.set(partition, names).equals(names)) {
      subscriptions.forEach(changedPartitions -> changedPartitions.set(partition));
    }
  }

  /**
   * Returns a set of all partitions, to which each partition is added again when its replicas
   * change. The caller clears it.
   */
  BitSet subscribeToChanges() {
    BitSet changedPartitions = (BitSet) workerPartitions.clone();
    subscriptions.add(changedPartitions);
    return changedPartitions;
  }

  void recordMismatch(int partition, String nodeName, double seconds) {
    pendingMismatches.merge(new Copy(partition, nodeName), seconds, Math::max);
  }

  /** Returns the time of the last mismatch that counts, or -1. */
  double getLastMismatchSeconds() {
    return lastMismatchSeconds;
  }

  boolean hasPendingMismatches() {
    return lookupCount > 0 || !pendingMismatches.isEmpty();
  }

  public void poll(long nowNanos) {
    if (lookupCount > 0 || pendingMismatches.isEmpty() || nowNanos - nextLookupNanos < 0) {
      return;
    }
    nextLookupNanos = nowNanos + LOOKUP_INTERVAL_NANOS;
    Map<Copy, Double> mismatches = pendingMismatches;
    pendingMismatches = new HashMap<>();
    lookupCount = mismatches.size();
    mismatches.forEach(
        (copy, seconds) ->
            ReplicaMap.loadReplicaNames(context.store(), copy.partition(), replicaNames.size())
                .whenCompleteAsync(
                    (names, failure) -> finishLookup(copy, seconds, names), context.executor()));
  }

  /** {@code names} is null if the lookup failed; the known replicas then apply. */
  private void finishLookup(Copy copy, double seconds, @Nullable List<String> names) {
    lookupCount--;
    if (names != null) {
      updatePartition(copy.partition(), names);
    }
    if (getReplicaNames(copy.partition()).contains(copy.nodeName())) {
      lastMismatchSeconds = Math.max(lastMismatchSeconds, seconds);
    }
  }
}
