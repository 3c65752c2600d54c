package dev.weir.core.replication.catchup;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.pull.BlobWriter;
import dev.weir.core.runtime.EventLoop;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds the loss of two copies whose rollback a peer reveals only after they have synced from each
 * other. Until then they look like rebooted ones, so every such sync is remembered.
 *
 * <p>Thread ownership: the event loop.
 */
final class LateRollbackDetector {
  /** A reboot of all hosts adds one for each peer. */
  private static final int MAX_OVERLAP_COUNT = 256;

  private static final long CHECK_INTERVAL_MS = 250;

  /**
   * What a process knows of its directory.
   *
   * @param rolledBackStarts the incarnations that are known to have started on an old directory
   * @param recentStarts those since the last such start, and since all partitions were last synced
   */
  record Status(List<Long> rolledBackStarts, List<Long> recentStarts) {}

  /** A copy that was not caught up. A rollback at any of its starts makes it a lost one. */
  record Copy(boolean lost, List<Long> recentStarts) {
    boolean wasLost(Status later) {
      return lost || !Collections.disjoint(recentStarts, later.rolledBackStarts());
    }
  }

  record Overlap(Copy ownCopy, NodeId peer, Copy peerCopy) {}

  record SavedOverlap(Overlap overlap, byte[] partitionBits) {}

  record Saved(long recoveredIncarnation, List<SavedOverlap> overlaps) {}

  private final long incarnation;
  private final EventLoop loop;
  private final DiskCheck diskCheck;
  private final DataLossDetector lossDetector;
  private final BlobWriter<Saved> blob;
  private final Map<Overlap, BitSet> partitionsByOverlap = new LinkedHashMap<>();
  private long recoveredIncarnation;

  LateRollbackDetector(NodeContext context, DiskCheck diskCheck, DataLossDetector lossDetector) {
    this.incarnation = context.store().getDurablePosition().incarnation();
    this.loop = context.loop();
    this.diskCheck = diskCheck;
    this.lossDetector = lossDetector;
    this.blob = new BlobWriter<>(context, "repair-overlaps", Saved.class, this::createSaved);
    Saved saved = blob.readBlob();
    if (saved != null) {
      recoveredIncarnation = saved.recoveredIncarnation();
      saved
          .overlaps()
          .forEach(it -> partitionsByOverlap.put(it.overlap(), BitSet.valueOf(it.partitionBits())));
    }
  }

  void start() {
    loop.scheduleRepeating(CHECK_INTERVAL_MS, this::checkOverlaps);
  }

  Status getStatus() {
    RecoveredPositions positions = diskCheck.getPositions();
    List<Long> rolledBackStarts = positions.listRolledBackIncarnations();
    long knownIncarnation = rolledBackStarts.stream().reduce(recoveredIncarnation, Math::max);
    return new Status(
        Stream.concat(rolledBackStarts.stream(), diskCheck.listStartsWithoutPredecessor().stream())
            .distinct()
            .toList(),
        positions.starts().stream()
            .map(RecoveredPositions.Start::incarnation)
            .filter(it -> it > knownIncarnation)
            .toList());
  }

  /** Reports that every owned partition is synced. */
  void recordRecovery() {
    if (recoveredIncarnation != incarnation) {
      recoveredIncarnation = incarnation;
      blob.requestWrite();
    }
  }

  /** Reports a sync between two copies that were not caught up. {@code peerStatus} precedes it. */
  void recordOverlap(int partitionIndex, NodeId peer, Status peerStatus, boolean isPeerCopyLost) {
    boolean isOwnCopyLost = lossDetector.hasLostCopy(partitionIndex);
    if (isPeerCopyLost && lossDetector.mayHaveLostCopy(partitionIndex)) {
      return; // The DataLossDetector decides.
    }
    var overlap =
        new Overlap(
            new Copy(isOwnCopyLost, getStatus().recentStarts()),
            peer,
            new Copy(isPeerCopyLost, peerStatus.recentStarts()));
    partitionsByOverlap.computeIfAbsent(overlap, unused -> new BitSet()).set(partitionIndex);
    if (partitionsByOverlap.size() > MAX_OVERLAP_COUNT) {
      partitionsByOverlap.remove(partitionsByOverlap.keySet().iterator().next());
    }
    blob.requestWrite();
  }

  /** Reports each overlap in which both copies have turned out to be lost. */
  private void checkOverlaps() {
    for (Overlap overlap : List.copyOf(partitionsByOverlap.keySet())) {
      Status peerStatus = diskCheck.findRollbacks(overlap.peer());
      if (peerStatus != null
          && overlap.peerCopy().wasLost(peerStatus)
          && overlap.ownCopy().wasLost(getStatus())) {
        partitionsByOverlap.remove(overlap).stream()
            .forEach(index -> lossDetector.addLoss(index, overlap.peer()));
        blob.requestWrite();
      }
    }
  }

  private Saved createSaved() {
    return new Saved(
        recoveredIncarnation,
        partitionsByOverlap.entrySet().stream()
            .map(it -> new SavedOverlap(it.getKey(), it.getValue().toByteArray()))
            .toList());
  }
}
