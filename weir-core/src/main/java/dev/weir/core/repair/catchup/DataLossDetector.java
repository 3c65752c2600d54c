package dev.weir.core.repair.catchup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.repair.sync.BlobWriter;
import dev.weir.core.store.LogPosition;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records a {@link DataLoss} when this node restores a lost copy and finds another replica's copy
 * lost too. Of two such replicas, the first to catch up always sees the other in that state,
 * because it must sync from it. The records are durable until an operator acknowledges them.
 *
 * <p>Thread ownership: the event loop.
 */
public final class DataLossDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataLossDetector.class);

  record Saved(
      boolean isDiskLost,
      List<DataLoss> losses,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Set<Integer> restoredPartitions) {}

  private final NodeContext context;
  private final BlobWriter<Saved> blob;
  private final Map<Integer, DataLoss> losses = new TreeMap<>();
  private final BitSet corruptPartitions = new BitSet();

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

  private boolean hasRecordedRollback;

  DataLossDetector(NodeContext context, DiskCheck diskCheck) {
    this.context = context;
    this.isDiskUnverified = diskCheck.hasStartedEmpty();
    this.isFirstProcess = diskCheck.getPositions().getLatest().equals(LogPosition.EMPTY);
    this.blob =
        new BlobWriter<>(
            context,
            "repair-data-loss",
            Saved.class,
            () -> new Saved(isDiskLost, listLosses(), restoredPartitions));
    Saved saved = blob.readBlob();
    if (saved != null) {
      isDiskLost = saved.isDiskLost();
      restoredPartitions.addAll(saved.restoredPartitions());
      saved.losses().forEach(loss -> losses.put(loss.partitionIndex(), loss));
    }
  }

  /** Returns the unacknowledged losses, ordered by partition index. */
  public List<DataLoss> listLosses() {
    return List.copyOf(losses.values());
  }

  /** Returns whether a loss is unacknowledged, or a rollback is not repaired yet. */
  public boolean hasOpenRecord() {
    return isDiskLost || !losses.isEmpty();
  }

  public boolean hasLoss(int partitionIndex) {
    return losses.containsKey(partitionIndex);
  }

  /** Deletes the records, and returns them. */
  public List<DataLoss> acknowledgeLosses() {
    List<DataLoss> acknowledged = listLosses();
    if (!acknowledged.isEmpty()) {
      losses.clear();
      blob.requestWrite();
    }
    return acknowledged;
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
    if (isDiskLost && restoredPartitions.add(partitionIndex)) {
      blob.requestWrite();
    }
  }

  void recordCorruption(int partitionIndex) {
    corruptPartitions.set(partitionIndex);
  }

  void recordRollback(BitSet syncedPartitions) {
    if (hasRecordedRollback) {
      return;
    }
    hasRecordedRollback = true;
    isDiskLost = true;
    restoredPartitions.clear();
    syncedPartitions.stream().forEach(restoredPartitions::add);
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
      addLoss(partitionIndex, replica);
    } else if (isDiskUnverified) {
      unconfirmedLosses.computeIfAbsent(partitionIndex, index -> new TreeSet<>()).add(replica);
    }
  }

  private void addLoss(int partitionIndex, NodeId replica) {
    DataLoss known = losses.get(partitionIndex);
    Set<NodeId> nodes = new TreeSet<>(known == null ? List.of(context.selfId()) : known.nodes());
    if (nodes.add(replica)) {
      LOGGER.error(
          "nodes {} have lost their copies of partitionIndex={}; writes may be lost",
          nodes,
          partitionIndex);
      long detectedAtMillis =
          known == null ? context.clock().getMillis() : known.detectedAtMillis();
      losses.put(
          partitionIndex, new DataLoss(partitionIndex, List.copyOf(nodes), detectedAtMillis));
      blob.requestWrite();
    }
  }
}
