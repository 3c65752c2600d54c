package dev.weir.core.replication.catchup;

import dev.weir.core.net.NodeId;
import dev.weir.core.replication.pull.BlobWriter;
import dev.weir.core.replication.pull.RepairContext;
import dev.weir.core.store.LogPosition;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Warns of a rollback or a clone that is revealed too late for {@link DataLossDetector}.
 *
 * <p>Invariant: a lost process is revealed in time only by a peer that has answered without it
 * since this directory's last catch-up, as a source or as a target. Any other answer raises the
 * warning. No clock of another process is compared.
 *
 * <p>Thread ownership: the event loop.
 */
final class LateLossDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(LateLossDetector.class);

  /**
   * @param checkedPeers those that have answered since the directory last took part in a catch-up,
   *     or null if it never has
   */
  record Saved(@Nullable Set<NodeId> checkedPeers) {}

  private final RepairContext context;
  private final LossRecords records;
  private final BlobWriter<Saved> blob;
  private @Nullable Set<NodeId> checkedPeers;
  private long lastCatchUpNanos;
  private List<NodeId> lastPeers = List.of();

  /**
   * @param wasChecked see {@link DiskCheck#wasChecked}. Without the blob, such a directory is one
   *     of release 0.4.1. Any other has stopped before its first blobs were durable.
   */
  LateLossDetector(RepairContext context, LossRecords records, boolean wasChecked) {
    this.context = context;
    this.records = records;
    this.lastCatchUpNanos = context.loop().getNanos();
    this.blob =
        new BlobWriter<>(
            context.node(), "repair-checked-peers", Saved.class, () -> new Saved(checkedPeers));
    if (!context.store().getRecoveredPosition().equals(LogPosition.EMPTY)) {
      Saved saved = blob.readBlob();
      Set<NodeId> savedPeers = saved != null ? saved.checkedPeers() : wasChecked ? Set.of() : null;
      checkedPeers = savedPeers == null ? null : new TreeSet<>(savedPeers);
    }
  }

  void start(BooleanSupplier isDiskUnverified) {
    blob.requestWrite();
    context.topology().addListener(() -> followView(isDiskUnverified.getAsBoolean()));
    followView(isDiskUnverified.getAsBoolean());
  }

  /**
   * A transfer copies this directory as a catch-up does, and it changes the peers. An empty
   * directory is no source before its own catch-up, and its first views can be old ones.
   */
  private void followView(boolean isDiskUnverified) {
    List<NodeId> peers = List.copyOf(context.getPeers());
    if (!isDiskUnverified && !lastPeers.isEmpty() && !peers.equals(lastPeers)) {
      recordCatchUp();
    }
    lastPeers = peers;
  }

  /** Reports that a copy was restored from or into this directory. */
  void recordCatchUp() {
    lastCatchUpNanos = context.loop().getNanos();
    if (checkedPeers == null || !checkedPeers.isEmpty()) {
      checkedPeers = new TreeSet<>();
      blob.requestWrite();
    }
  }

  /** Reports that the answer of {@code peer} to a report from {@code sentNanos} is evaluated. */
  void recordAnswer(NodeId peer, long sentNanos) {
    if (checkedPeers != null && sentNanos - lastCatchUpNanos >= 0 && checkedPeers.add(peer)) {
      blob.requestWrite();
    }
  }

  /** Returns whether the process that {@code rollback} reveals may precede the last catch-up. */
  boolean isLate(DiskCheck.Rollback rollback) {
    return checkedPeers != null
        && rollback.peer() != null
        && (rollback.isUndated() || !checkedPeers.contains(rollback.peer()));
  }

  void raiseWarning() {
    LOGGER.warn(
        "node {} has served without the writes of another process with its name, after a rollback"
            + " or beside a clone; writes are lost if a second node has lost its copy since",
        context.node().selfId());
    context.getOwnedPartitions().forEach(records::addPossibleLoss);
  }
}
