package dev.weir.bench;

import dev.weir.bench.Store.ReadResult;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Promise 3: each preferred replica's own copy holds the acknowledged writes or their successors. A
 * partition whose replicas change during the sweep is read again in a further pass.
 *
 * <p>It reads the sampled vehicles on all replicas. Of the other vehicles it reads only the shared
 * keys on the convergence node, and leaves the rest to {@link SequenceSweep}.
 */
final class ConvergenceSweep extends Sweep {
  private static final int REPLICA_COUNT = 3;

  /** This many copies behind show that a repair is still running. */
  private static final int PAUSE_UNCONFIRMED_COUNT = 128;

  /** After a pause, the scan must still end by this share of the timeout. */
  private static final double DEADLINE_SHARE = 0.8;

  private final ReplicaTracker replicas;
  private final double pauseEndSeconds;
  private final int sampledStratumCount;

  /** The nodes whose copies are also read outside the sample of vehicles: at most one. */
  private final List<String> fullyCheckedNames;

  private BitSet selectedPartitions = new BitSet();

  ConvergenceSweep(
      Worker worker,
      BenchConfig config,
      long startNanos,
      double readRate,
      ReplicaTracker replicas) {
    super(worker, config, startNanos, readRate * config.getWorkerShare());
    sampledStratumCount = AcknowledgedWriteCursor.getStratumCount(config.convergenceShare);
    fullyCheckedNames =
        config.convergenceNode == null ? List.of() : List.of(config.convergenceNode);
    this.replicas = replicas;
    double maxProbeCount =
        (double) endIndex
            * REPLICA_COUNT
            * sampledStratumCount
            / AcknowledgedWriteCursor.STRATUM_COUNT;
    pauseEndSeconds =
        DEADLINE_SHARE * config.convergenceTimeoutSeconds
            - maxProbeCount / (readRate * config.getWorkerShare());
  }

  @Override
  public void poll(long nowNanos) {
    replicas.poll(nowNanos);
    super.poll(nowNanos);
  }

  @Override
  @Nullable AcknowledgedWriteCursor beginPass() {
    selectedPartitions = replicas.takeChangedPartitions();
    if (selectedPartitions.isEmpty()) {
      return null;
    }
    return new AcknowledgedWriteCursor(
        history.log,
        endIndex,
        0,
        sampledStratumCount,
        fullyCheckedNames.isEmpty() ? null : kind -> kind == KeyKind.SHARED);
  }

  @Override
  int getCopyCount(int vehicleIndex) {
    return selectedPartitions.get(replicas.getPartition(vehicleIndex))
        ? getCheckedNames(vehicleIndex).size()
        : 0;
  }

  @Override
  String getCopyName(int vehicleIndex, int copyIndex) {
    // The replica set may have lost nodes since the probe was created.
    List<String> names = getCheckedNames(vehicleIndex);
    if (names.isEmpty()) {
      names = replicas.getReplicaNames(replicas.getPartition(vehicleIndex));
    }
    return names.get(copyIndex % names.size());
  }

  @Override
  CompletableFuture<ReadResult> readCopy(History.Read read, String copyName) {
    return store.getLocal(copyName, read.key());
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
  void recordMismatch(History.Read read, String copyName, double seconds) {
    replicas.recordMismatch(replicas.getPartition(read.vehicleIndex()), copyName, seconds);
  }

  @Override
  double getLastMismatchSeconds() {
    return replicas.getLastMismatchSeconds();
  }

  @Override
  boolean hasPendingMismatches() {
    return replicas.hasPendingMismatches();
  }

  /** The scan's reads would take CPU time from the repair that it measures. */
  @Override
  boolean shouldPauseScan(long unconfirmedCount, double elapsedSeconds) {
    return unconfirmedCount >= PAUSE_UNCONFIRMED_COUNT && elapsedSeconds < pauseEndSeconds;
  }

  @Override
  boolean hasTimedOut(double elapsedSeconds, double lastConfirmationSeconds) {
    return replicas.hasTimedOut(elapsedSeconds);
  }

  private List<String> getCheckedNames(int vehicleIndex) {
    List<String> names = replicas.getReplicaNames(replicas.getPartition(vehicleIndex));
    if (vehicleIndex % AcknowledgedWriteCursor.STRATUM_COUNT < sampledStratumCount) {
      return names;
    }
    return names.containsAll(fullyCheckedNames) ? fullyCheckedNames : List.of();
  }
}
