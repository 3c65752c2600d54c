package dev.weir.bench;

import dev.weir.bench.Store.ReadResult;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Promise 3: each preferred replica's own copy holds the acknowledged writes or their successors. A
 * partition whose replicas change during the sweep is read again in a further pass.
 */
final class ConvergenceSweep extends Sweep {
  /** Time past the timeout in which a mismatch can still prove that the timeout was missed. */
  private static final double MAX_GRACE_SECONDS = 5;

  private final double timeoutSeconds;
  private final int sampledStratumCount;

  /** The nodes whose copies are also read outside the sample of vehicles: at most one. */
  private final List<String> fullyCheckedNames;

  private final BitSet selectedPartitions = new BitSet();
  private final BitSet changedPartitions = new BitSet();
  private ReplicaMap replicaMap;

  ConvergenceSweep(
      Lane lane, BenchConfig config, long startNanos, double readRate, ReplicaMap replicaMap) {
    super(
        lane,
        config,
        startNanos,
        config.convergenceNode == null ? config.convergenceShare : 1,
        readRate * config.getLaneShare());
    sampledStratumCount = AcknowledgedWriteCursor.getStratumCount(config.convergenceShare);
    fullyCheckedNames =
        config.convergenceNode == null ? List.of() : List.of(config.convergenceNode);
    this.replicaMap = replicaMap;
    timeoutSeconds = config.convergenceTimeoutSeconds;
    selectedPartitions.set(0, replicaMap.getPartitionCount());
  }

  void updateReplicaMap(ReplicaMap newMap) {
    for (int partition = 0; partition < newMap.getPartitionCount(); partition++) {
      if (!newMap.getReplicaNames(partition).equals(replicaMap.getReplicaNames(partition))) {
        changedPartitions.set(partition);
      }
    }
    replicaMap = newMap;
  }

  @Override
  int getCopyCount(int vehicleIndex) {
    return selectedPartitions.get(getPartition(vehicleIndex))
        ? getCheckedNames(vehicleIndex).size()
        : 0;
  }

  @Override
  CompletableFuture<ReadResult> readCopy(History.Read read, int copyIndex) {
    return store.getLocal(getReplicaName(read, copyIndex), read.key());
  }

  @Override
  String describeCopy(History.Read read, int copyIndex) {
    return getReplicaName(read, copyIndex) + ":";
  }

  @Override
  boolean recordViolation(
      History.Read read, ReadResult reply, @Nullable Discrepancy discrepancy, long nowMs) {
    if (discrepancy != null && discrepancy.type() == Discrepancy.Type.INVALID) {
      history.results.violations.addViolation(
          Violations.Type.INVALID_VALUE, read.describe(discrepancy));
    }
    // The copy has not converged either, so it stays unconfirmed.
    return false;
  }

  @Override
  boolean beginNextPass() {
    selectedPartitions.clear();
    selectedPartitions.or(changedPartitions);
    changedPartitions.clear();
    return !selectedPartitions.isEmpty();
  }

  @Override
  boolean hasTimedOut(
      double elapsedSeconds, double lastConfirmationSeconds, double lastMismatchSeconds) {
    return lastMismatchSeconds > timeoutSeconds
        || elapsedSeconds > timeoutSeconds + Math.min(MAX_GRACE_SECONDS, timeoutSeconds);
  }

  private int getPartition(int vehicleIndex) {
    return replicaMap.getPartition(history.keySpace.getSlot(vehicleIndex));
  }

  private List<String> getCheckedNames(int vehicleIndex) {
    List<String> names = replicaMap.getReplicaNames(getPartition(vehicleIndex));
    if (vehicleIndex % AcknowledgedWriteCursor.STRATUM_COUNT < sampledStratumCount) {
      return names;
    }
    return names.containsAll(fullyCheckedNames) ? fullyCheckedNames : List.of();
  }

  private String getReplicaName(History.Read read, int copyIndex) {
    // The replica set may have lost nodes since the probe was created.
    List<String> names = getCheckedNames(read.vehicleIndex());
    if (names.isEmpty()) {
      names = replicaMap.getReplicaNames(getPartition(read.vehicleIndex()));
    }
    return names.get(copyIndex % names.size());
  }
}
