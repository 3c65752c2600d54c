package dev.weir.core.replication.catchup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.pull.BlobWriter;
import dev.weir.core.replication.pull.RepairContext;
import dev.weir.core.store.LogPosition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records a {@link DataLoss} when this node restores a lost copy and finds another replica's copy
 * lost too. Of two such replicas, the first to catch up always sees the other in that state,
 * because it must sync from it. A rollback that is revealed only after such a catch-up goes to
 * {@link LateLossDetector}.
 *
 * <p>Thread ownership: the event loop.
 */
final class DataLossDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataLossDetector.class);

  /** {@code losses} are those of release 0.2.0, which had no {@link LossRecords}. */
  record Saved(
      boolean isDiskLost,
      List<DataLoss> losses,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Set<Integer> restoredPartitions) {}

  private final NodeContext context;
  private final BlobWriter<Saved> blob;
  private final LossRecords records;
  private final DiskCheck diskCheck;
  private final LateLossDetector lateLosses;
  private final List<DataLoss> legacyLosses = new ArrayList<>();
  private final BitSet corruptPartitions = new BitSet();

  /** By partition that is being restored: the replicas with which its loss is recorded already. */
  private final Map<Integer, Set<NodeId>> recordedReplicas = new TreeMap<>();

  /** An empty disk looks like a new one until a peer remembers an earlier process. */
  private final Map<Integer, Set<NodeId>> unconfirmedLosses = new TreeMap<>();

  /** Whether this directory started empty, and has not been found rolled back. */
  private boolean isDiskUnverified;

  /** A later process tells other replicas only of a verified loss, since it may be a new member. */
  private final boolean isFirstProcess;

  /** From a rollback until every partition is caught up, across restarts. */
  private boolean isDiskLost;

  /** While {@link #isDiskLost}, the partitions that have been synced since the rollback. */
  private final Set<Integer> restoredPartitions = new TreeSet<>();

  DataLossDetector(RepairContext repairContext, DiskCheck diskCheck, LossRecords records) {
    this.diskCheck = diskCheck;
    this.lateLosses = new LateLossDetector(repairContext, records, diskCheck.wasChecked());
    this.records = records;
    this.context = repairContext.node();
    this.isDiskUnverified = diskCheck.hasStartedEmpty();
    this.isFirstProcess = diskCheck.getPositions().getLatest().equals(LogPosition.EMPTY);
    this.blob =
        new BlobWriter<>(
            context,
            "repair-data-loss",
            Saved.class,
            () -> new Saved(isDiskLost, legacyLosses, restoredPartitions));
    Saved saved = blob.readBlob();
    if (saved != null) {
      isDiskLost = saved.isDiskLost();
      restoredPartitions.addAll(saved.restoredPartitions());
      legacyLosses.addAll(saved.losses());
      legacyLosses.forEach(records::addLoss);
    }
  }

  void start() {
    lateLosses.start(() -> isDiskUnverified);
    diskCheck.addRollbackListener(this::handleRollback);
    diskCheck.setAnswerListener(lateLosses::recordAnswer);
    context.store().addDataLossListener(corruptPartitions::set);
  }

  /** Returns whether a rollback is not repaired yet. */
  boolean isDiskLost() {
    return isDiskLost;
  }

  /** For a partition that is not caught up: returns whether data may be missing from the disk. */
  boolean mayHaveLostCopy(int partitionIndex) {
    return hasLostCopy(partitionIndex) || (isDiskUnverified && isFirstProcess);
  }

  private boolean hasLostCopy(int partitionIndex) {
    return (isDiskLost && !restoredPartitions.contains(partitionIndex))
        || corruptPartitions.get(partitionIndex);
  }

  void recordRestoredCopy(int partitionIndex) {
    recordedReplicas.remove(partitionIndex);
    if (isDiskLost && restoredPartitions.add(partitionIndex)) {
      blob.requestWrite();
    }
  }

  /** See {@link LateLossDetector#recordCatchUp}. */
  void recordCatchUp() {
    lateLosses.recordCatchUp();
  }

  private void handleRollback(DiskCheck.Rollback rollback) {
    if (rollback.isErasedProcess()) {
      return;
    }
    boolean isLate = lateLosses.isLate(rollback);
    if (isLate) {
      lateLosses.raiseWarning();
    }
    // A late report may be of a loss that was repaired long ago, so it marks no copy as lost.
    if (!isLate || isDiskUnverified) {
      recordLostDisk();
    }
  }

  private void recordLostDisk() {
    isDiskLost = true;
    restoredPartitions.clear();
    isDiskUnverified = false;
    blob.requestWrite();
    unconfirmedLosses.forEach((index, nodes) -> nodes.forEach(node -> addLoss(index, node)));
    unconfirmedLosses.clear();
  }

  /** Reports that every owned partition is caught up. */
  void recordRecovery() {
    corruptPartitions.clear();
    unconfirmedLosses.clear();
    isDiskUnverified = false;
    if (isDiskLost) {
      isDiskLost = false;
      restoredPartitions.clear();
      blob.requestWrite();
    }
  }

  /** Reports that {@code replica} has lost a copy that this node has not yet synced from it. */
  void recordLostReplica(int partitionIndex, NodeId replica) {
    if (hasLostCopy(partitionIndex)) {
      if (recordedReplicas.computeIfAbsent(partitionIndex, index -> new TreeSet<>()).add(replica)) {
        addLoss(partitionIndex, replica);
      }
    } else if (isDiskUnverified) {
      unconfirmedLosses.computeIfAbsent(partitionIndex, index -> new TreeSet<>()).add(replica);
    }
  }

  /** Records that this node and {@code replica} had lost their copies at the same time. */
  private void addLoss(int partitionIndex, NodeId replica) {
    List<NodeId> nodes = Stream.of(context.selfId(), replica).sorted().toList();
    LOGGER.error(
        "nodes {} have lost their copies of partitionIndex={}; writes may be lost",
        nodes,
        partitionIndex);
    records.addLoss(new DataLoss(partitionIndex, nodes, context.clock().getMillis()));
  }
}
