package dev.weir.bench.check;

import dev.weir.bench.history.AcknowledgedWriteCursor;
import dev.weir.bench.history.Discrepancy;
import dev.weir.bench.history.History;
import dev.weir.bench.store.DataOperations.ReadResult;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads each preferred replica's own copy of the selected keys, with its values. A partition whose
 * replicas change during the sweep is read again in a further pass.
 */
final class LocalValueSweep extends Sweep {
  private final ReplicaTracker replicas;
  private final Supplier<AcknowledgedWriteCursor> cursorFactory;
  private final BitSet changedPartitions;
  private BitSet selectedPartitions = new BitSet();

  LocalValueSweep(
      CheckContext context,
      double timeoutSeconds,
      long startNanos,
      double readRate,
      ReplicaTracker replicas,
      Supplier<AcknowledgedWriteCursor> cursorFactory) {
    super(context, startNanos, readRate, timeoutSeconds);
    this.replicas = replicas;
    this.cursorFactory = cursorFactory;
    changedPartitions = replicas.subscribeToChanges();
  }

  @Override
  @Nullable AcknowledgedWriteCursor beginPass() {
    if (changedPartitions.isEmpty()) {
      return null;
    }
    selectedPartitions = (BitSet) changedPartitions.clone();
    changedPartitions.clear();
    return cursorFactory.get();
  }

  @Override
  int getCopyCount(int vehicleIndex) {
    int partition = replicas.getPartition(vehicleIndex);
    return selectedPartitions.get(partition) ? replicas.getReplicaNames(partition).size() : 0;
  }

  @Override
  String getCopyName(int vehicleIndex, int copyIndex) {
    List<String> names = replicas.getReplicaNames(replicas.getPartition(vehicleIndex));
    // The replica set may have lost nodes since the probe was created.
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
      history.recordInvalidValue(read);
    }
    // The copy has not converged either, so it stays unconfirmed.
    return false;
  }

  @Override
  void recordMismatch(History.Read read, String copyName, double seconds) {
    replicas.recordMismatch(replicas.getPartition(read.vehicleIndex()), copyName, seconds);
  }
}
