package dev.weir.core.cluster.transfer;

import dev.weir.core.net.NodeId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Decides when the target of a fenced transfer holds every write acknowledged before the fence.
 *
 * <p>Such a write is on 2 old replicas, so syncs from 2 that are caught up find it, as do syncs
 * from all that remain. A sync counts only if it started after all of those sources had persisted
 * the fence. Otherwise a synced source could lose its disk, catch up from replicas that are not
 * fenced yet, and acknowledge more writes in the old epoch.
 */
final class FinalSyncQuorum {
  private static final int REQUIRED_SOURCE_COUNT = 2;

  private record CompletedSync(Set<NodeId> fencedAtStart, boolean wasCaughtUp) {}

  private final List<NodeId> sources;
  private final Set<NodeId> fencedSources = new TreeSet<>();
  private final Map<NodeId, CompletedSync> completedSyncs = new TreeMap<>();

  FinalSyncQuorum(List<NodeId> sources) {
    this.sources = sources;
  }

  void recordFenced(NodeId source) {
    fencedSources.add(source);
  }

  /** Returns a copy, to pass to {@link #recordSync} when a sync that starts now has finished. */
  Set<NodeId> getFencedSources() {
    return Set.copyOf(fencedSources);
  }

  void recordSync(NodeId source, Set<NodeId> fencedAtStart, boolean wasCaughtUp) {
    completedSyncs.put(source, new CompletedSync(fencedAtStart, wasCaughtUp));
  }

  boolean hasSynced(NodeId source) {
    return completedSyncs.containsKey(source);
  }

  /** Returns whether a sync from {@code source} that starts now could add to the quorum. */
  boolean needsSync(NodeId source) {
    CompletedSync last = completedSyncs.get(source);
    return fencedSources.size() >= REQUIRED_SOURCE_COUNT
        && fencedSources.contains(source)
        && (last == null || !last.wasCaughtUp() || !last.fencedAtStart().equals(fencedSources));
  }

  boolean isReached() {
    for (NodeId first : sources) {
      for (NodeId second : sources) {
        if (!first.equals(second)
            && isCaughtUpSyncAfter(first, second)
            && isCaughtUpSyncAfter(second, first)) {
          return true;
        }
      }
    }
    return completedSyncs.size() == sources.size()
        && completedSyncs.values().stream()
            .allMatch(sync -> sync.fencedAtStart().containsAll(sources));
  }

  private boolean isCaughtUpSyncAfter(NodeId source, NodeId fencedSource) {
    CompletedSync sync = completedSyncs.get(source);
    return sync != null && sync.wasCaughtUp() && sync.fencedAtStart().contains(fencedSource);
  }
}
