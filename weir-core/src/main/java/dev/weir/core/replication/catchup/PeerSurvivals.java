package dev.weir.core.replication.catchup;

import dev.weir.core.net.NodeId;
import dev.weir.core.replication.pull.BlobWriter;
import dev.weir.core.replication.pull.RepairContext;
import dev.weir.core.store.LogPosition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Remembers the peers' processes that still ran after this directory had synced all its partitions
 * from them. That orders a loss of the peer after a rollback of this node that nobody detected.
 *
 * <p>Invariant: if such a process had a write that this directory had before one of its starts,
 * then the directory has it again since that start's syncs.
 *
 * <p>Thread ownership: the event loop.
 */
final class PeerSurvivals {
  private static final int MAX_PROCESS_COUNT = 8;

  /**
   * @param recovered the position from which the process started
   * @param lastSuspensionMs when it may last have resumed from a memory snapshot, or 0
   */
  record PeerProcess(long incarnation, LogPosition recovered, long lastSuspensionMs) {}

  /** The incarnations are those of this node's first and last process that have heard from it. */
  record Survival(PeerProcess process, long firstIncarnation, long lastIncarnation) {}

  /** Each list has the most recent process first. */
  record Saved(Map<String, List<Survival>> survivalsByPeer) {}

  private final RepairContext context;
  private final BlobWriter<Saved> blob;
  private final Map<String, List<Survival>> survivalsByPeer = new TreeMap<>();
  private final Set<NodeId> omittedSources = new HashSet<>();
  private boolean isSynced;

  PeerSurvivals(RepairContext context) {
    this.context = context;
    blob =
        new BlobWriter<>(
            context.node(), "repair-peer-survivals", Saved.class, () -> new Saved(survivalsByPeer));
    Saved saved =
        context.store().getRecoveredPosition().equals(LogPosition.EMPTY) ? null : blob.readBlob();
    if (saved != null) {
      survivalsByPeer.putAll(saved.survivalsByPeer());
    }
  }

  /** Reports that a partition counts as synced without {@code source}. */
  void recordOmittedSource(NodeId source) {
    omittedSources.add(source);
  }

  /** Reports that every partition of the current view is synced. Returns true the first time. */
  boolean recordSync() {
    boolean isFirst = !isSynced;
    isSynced = true;
    return isFirst;
  }

  boolean isSynced() {
    return isSynced;
  }

  /** Reports that a process has answered a request that was sent while {@link #isSynced}. */
  void recordAnswer(NodeId peer, PeerProcess process) {
    long incarnation = context.store().getDurablePosition().incarnation();
    List<Survival> earlier = survivalsByPeer.getOrDefault(peer.name(), List.of());
    long firstIncarnation =
        earlier.stream()
            .filter(it -> it.process.equals(process))
            .mapToLong(Survival::firstIncarnation)
            .reduce(incarnation, Math::min);
    var survival = new Survival(process, firstIncarnation, incarnation);
    if (!omittedSources.contains(peer) && !earlier.contains(survival)) {
      survivalsByPeer.put(
          peer.name(),
          Stream.concat(
                  Stream.of(survival), earlier.stream().filter(it -> !it.process.equals(process)))
              .limit(MAX_PROCESS_COUNT)
              .toList());
      blob.requestWrite();
    }
  }

  /**
   * Returns the positions of {@code peer} from which this directory has restored the writes that it
   * had at {@code lostPosition}. That position must be of one of its own processes.
   */
  List<LogPosition> listPositions(NodeId peer, LogPosition lostPosition) {
    List<LogPosition> positions = new ArrayList<>();
    for (Survival survival : survivalsByPeer.getOrDefault(peer.name(), List.of())) {
      PeerProcess process = survival.process;
      if (survival.lastIncarnation > lostPosition.incarnation()) {
        positions.add(process.recovered);
        // A suspension that this directory knew before its loss has undone none of those writes.
        if (process.lastSuspensionMs == 0
            || survival.firstIncarnation <= lostPosition.incarnation()) {
          positions.add(new LogPosition(process.incarnation, Long.MAX_VALUE));
        }
      }
    }
    return positions;
  }
}
