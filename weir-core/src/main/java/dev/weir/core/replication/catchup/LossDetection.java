package dev.weir.core.replication.catchup;

import dev.weir.core.net.NodeId;
import dev.weir.core.replication.pull.RepairContext;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.PositionStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The components that find out whether this directory lacks writes that were acknowledged in its
 * name, and that report the losses which can follow.
 *
 * <p>{@link DiskCheck} asks each peer's {@link PositionRegistry} for the processes with this name.
 * A position that the directory lacks goes to {@link DataLossDetector}, which writes to the {@link
 * LossRecords}.
 *
 * <p>Thread ownership: the event loop.
 */
public final class LossDetection {
  private final RepairContext context;
  private final LossRecords records;
  private final PositionRegistry registry;
  private final PeerSurvivals survivals;
  private final DiskCheck diskCheck;
  private final DataLossDetector detector;

  public LossDetection(RepairContext context) {
    this.context = context;
    records = new LossRecords(context);
    registry = new PositionRegistry(context.node(), context.topology());
    survivals = new PeerSurvivals(context);
    diskCheck = new DiskCheck(context, survivals);
    detector = new DataLossDetector(context, diskCheck, records);
  }

  public void start() {
    records.start();
    registry.start();
    detector.start();
    diskCheck.start();
  }

  public LossRecords getRecords() {
    return records;
  }

  PeerSurvivals getSurvivals() {
    return survivals;
  }

  DiskCheck getDiskCheck() {
    return diskCheck;
  }

  DataLossDetector getDetector() {
    return detector;
  }

  /** {@code listener} runs when a peer shows that this directory lacks durable data of its name. */
  public void addLostPositionListener(Runnable listener) {
    diskCheck.addLostPositionListener(listener);
  }

  public RecoveredPositions getRecoveredPositions() {
    return diskCheck.getPositions();
  }

  /**
   * Returns what this node knows of an earlier durable {@code position} in its name. A copy counts
   * only after its sources have told what they remember.
   *
   * @param hasDiverged whether this process has resumed a memory snapshot, and so repeats offsets
   */
  public PositionStatus checkPosition(LogPosition position, boolean hasDiverged) {
    return diskCheck.checkPosition(position, hasDiverged);
  }

  /** Returns the position that {@code peer} last reported to this node, if any. */
  public @Nullable LogPosition findPeerPosition(NodeId peer) {
    return registry.findLatestPosition(peer);
  }

  /** Returns {@link PeerSurvivals#listPositions} by peer. */
  public Map<NodeId, List<LogPosition>> listSourcePositions(LogPosition lostPosition) {
    Map<NodeId, List<LogPosition>> positions = new TreeMap<>();
    if (diskCheck.getPositions().hasProcess(lostPosition)) {
      context
          .getPeers()
          .forEach(it -> positions.put(it, survivals.listPositions(it, lostPosition)));
    }
    return positions;
  }

  /** Returns, by peer, the highest reported position of each of its processes. */
  public Map<NodeId, List<LogPosition>> listPeerPositions() {
    Map<NodeId, List<LogPosition>> positions = new TreeMap<>();
    context.getPeers().forEach(peer -> positions.put(peer, registry.listPositions(peer)));
    return positions;
  }
}
