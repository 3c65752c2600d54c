package dev.weir.core.request.feed;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.feed.ChangeCursor.Component;
import dev.weir.core.request.feed.ChangeProtocol.Listing;
import dev.weir.core.request.range.RangeException;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.store.ChangeLog;
import dev.weir.core.store.ChangePosition;
import dev.weir.core.store.ScanFilter;
import dev.weir.protocol.ErrorCode;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToIntBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Derives the next cursor from the listings of one poll, so that {@link ChangeCursor}'s invariant
 * holds and no partition has two replicas with a gap.
 */
final class CursorRule {
  private final ClusterView view;
  private final ScanFilter filter;
  private final ClusterMonotonicClock stamps;
  private final List<Placement> placements;
  private final Set<NodeId> owners = new LinkedHashSet<>();

  CursorRule(ClusterView view, ScanFilter filter, ClusterMonotonicClock stamps) {
    this.stamps = stamps;
    this.view = view;
    this.filter = filter;
    placements =
        view.getPlacements()
            .subList(
                view.getPartitionIndex(filter.firstSlot()),
                view.getPartitionIndex(filter.lastSlot()) + 1);
    for (Placement placement : placements) {
      owners.addAll(placement.replicas());
      if (placement.transfer() != null) {
        owners.add(placement.requireTransfer().target());
      }
    }
    owners.removeIf(view::isBanned);
  }

  /** Returns the replicas and transfer targets of the slots. */
  Set<NodeId> getOwners() {
    return owners;
  }

  List<Placement> getPlacements() {
    return placements;
  }

  @Nullable Placement findPartitionWithoutQuorum(Set<NodeId> nodes) {
    return findPartitionWithoutQuorum(placements, nodes);
  }

  static @Nullable Placement findPartitionWithoutQuorum(
      List<Placement> placements, Set<NodeId> nodes) {
    for (Placement placement : placements) {
      int ownerMask = 0;
      for (NodeId node : placement.listQuorumMembers()) {
        ownerMask |= nodes.contains(node) ? placement.getOwnerBit(node) : 0;
      }
      if (!placement.isQuorum(ownerMask)) {
        return placement;
      }
    }
    return null;
  }

  boolean hasAllQuorums(Set<NodeId> nodes) {
    return nodes.size() == owners.size() || findPartitionWithoutQuorum(nodes) == null;
  }

  /**
   * Returns those {@code candidates} without which a partition has no quorum of nodes whose logs
   * have no gap. The cursor cannot catch up unless their positions advance.
   */
  Set<NodeId> selectRequiredNodes(@Nullable ChangeCursor cursor, Set<NodeId> candidates) {
    Set<NodeId> complete = new HashSet<>(candidates);
    complete.removeIf(node -> cursor != null && cursor.hasGap(node));
    Set<NodeId> required = new HashSet<>();
    if (complete.size() == owners.size()) {
      return required;
    }
    for (Placement placement : placements) {
      List<NodeId> members =
          placement.listQuorumMembers().stream().filter(complete::contains).toList();
      int ownerMask = members.stream().mapToInt(placement::getOwnerBit).sum();
      for (NodeId node : members) {
        if (!placement.isQuorum(ownerMask & ~placement.getOwnerBit(node))) {
          required.add(node);
        }
      }
    }
    return required;
  }

  /** In whole seconds, so that the cursor of a clock that has skipped nothing omits it. */
  private long getSkippedMs() {
    return stamps.getSkippedMs() / 1_000 * 1_000;
  }

  /** Returns the cursor of {@code NOW}. Each listing is at the end of its log. */
  ChangeCursor createCursor(Map<NodeId, Listing> listings) {
    SortedMap<Long, Component> components = new TreeMap<>();
    long resolvedMs = Long.MAX_VALUE;
    for (Map.Entry<NodeId, Listing> entry : listings.entrySet()) {
      components.put(
          ChangeCursor.hashNode(entry.getKey()),
          new Component(entry.getValue().endPosition(), ChangeLog.NO_STAMP));
      resolvedMs = Math.min(resolvedMs, getWatermarkMs(entry.getValue()));
    }
    return new ChangeCursor(
        view.getClusterId(),
        filter,
        resolvedMs,
        getSkippedMs(),
        listings.values().stream().mapToLong(it -> it.status().lossStampMs()).max().orElse(0),
        components,
        /* witnesses= */ new TreeMap<>(),
        /* scan= */ null,
        /* hasBacklog= */ false,
        /* isCaughtUp= */ true);
  }

  /** No entry reports a lost write, so a consumer that may have one must start again. */
  static void checkLosses(ChangeCursor cursor, Map<NodeId, Listing> listings) {
    listings.forEach(
        (node, listing) -> {
          if (listing.status().lossStampMs()
              > Math.max(cursor.lossStampMs(), cursor.resolvedMs())) {
            throw new RangeException(
                ErrorCode.CURSOREXPIRED,
                "node %s reports a DATA_LOSS or POSSIBLE_DATA_LOSS after this cursor; discard the consumer's state and read again from START"
                    .formatted(node));
          }
        });
  }

  /** In another view, the node's watermark covers other partitions. */
  private long getWatermarkMs(Listing listing) {
    return listing.status().viewEpoch() == view.getEpoch() ? listing.status().watermarkMs() : 0;
  }

  /**
   * Throws {@link RangeException} if the cursor has expired.
   *
   * @param deliveredCounts how many changes of a listing were delivered by a read of its node
   */
  ChangeCursor advanceCursor(
      ChangeCursor cursor,
      Map<NodeId, Listing> listings,
      ToIntBiFunction<NodeId, Listing> deliveredCounts) {
    Map<NodeId, Component> components = new LinkedHashMap<>();
    Map<NodeId, Listing> finishedListings = new LinkedHashMap<>();
    boolean hasBacklog = false;
    for (NodeId node : owners) {
      Component previous = cursor.components().get(ChangeCursor.hashNode(node));
      Listing listing = listings.get(node);
      int count = listing == null ? 0 : deliveredCounts.applyAsInt(node, listing);
      if (listing != null && count == listing.changes().size()) {
        components.put(node, new Component(listing.endPosition(), listing.gapStampMs()));
        hasBacklog |= listing.hasMore();
        if (!listing.hasMore()) {
          finishedListings.put(node, listing);
        }
      } else if (listing != null && count > 0) {
        ChangePosition position = listing.changes().get(count - 1).position();
        components.put(node, new Component(position, listing.gapStampMs()));
        hasBacklog = true;
      } else if (previous != null) {
        components.put(node, previous);
      }
    }
    Set<NodeId> gapNodes = new HashSet<>();
    components.forEach(
        (node, component) -> {
          if (component.gapStampMs() >= cursor.resolvedMs()) {
            gapNodes.add(node);
          }
        });
    Map<NodeId, Component> rewound = rewindGaps(gapNodes, listings);
    components.putAll(rewound);
    finishedListings.keySet().removeAll(rewound.keySet());
    SortedMap<Long, Component> hashedComponents = new TreeMap<>();
    components.forEach((node, it) -> hashedComponents.put(ChangeCursor.hashNode(node), it));
    long resolvedMs = Math.max(cursor.resolvedMs(), computeResolvedMs(finishedListings, gapNodes));
    SortedMap<Long, CursorLogPosition> witnesses = new TreeMap<>(cursor.witnesses());
    listings.forEach(
        (node, listing) -> {
          if (!HistoryCheck.lacksPosition(listing)) {
            witnesses.computeIfPresent(
                ChangeCursor.hashNode(node), (hash, it) -> it.resolveSoleCopy(resolvedMs));
          }
        });
    return new ChangeCursor(
        cursor.clusterId(),
        filter,
        resolvedMs,
        getSkippedMs(),
        cursor.lossStampMs(),
        hashedComponents,
        witnesses,
        /* scan= */ null,
        hasBacklog || !rewound.isEmpty(),
        isCaughtUp(finishedListings, gapNodes));
  }

  /**
   * Every replica holds the writes below the watermark, and two of each partition have listed
   * those.
   */
  private long computeResolvedMs(Map<NodeId, Listing> finishedListings, Set<NodeId> gapNodes) {
    return finishedListings.size() == owners.size() || isCaughtUp(finishedListings, gapNodes)
        ? finishedListings.values().stream().mapToLong(this::getWatermarkMs).min().orElse(0)
        : 0;
  }

  private boolean isCaughtUp(Map<NodeId, Listing> finishedListings, Set<NodeId> gapNodes) {
    Set<NodeId> nodes = new HashSet<>();
    finishedListings.forEach(
        (node, listing) -> {
          if (listing.status().countsForQuorums()
              && listing.status().viewEpoch() == view.getEpoch()
              && !gapNodes.contains(node)) {
            nodes.add(node);
          }
        });
    return hasAllQuorums(nodes);
  }

  /**
   * Returns the components that read their gap after all, and removes them from the set. A cursor
   * catches up only with two complete logs, so a partition with a silent replica needs both others.
   */
  private Map<NodeId, Component> rewindGaps(Set<NodeId> gapNodes, Map<NodeId, Listing> listings) {
    Map<NodeId, Component> rewound = new LinkedHashMap<>();
    for (int i = 0; i < placements.size() && !gapNodes.isEmpty(); i++) {
      Placement placement = placements.get(i);
      List<NodeId> replicas = placement.replicas().stream().filter(gapNodes::contains).toList();
      int gapCount = replicas.size();
      int maxGapCount = listings.keySet().containsAll(placement.replicas()) ? 1 : 0;
      int trimmedCount = 0;
      for (NodeId node : replicas) {
        Listing listing = listings.get(node);
        ChangePosition position = listing == null ? null : listing.status().rewindPosition();
        if (gapCount > maxGapCount && position != null) {
          rewound.put(node, new Component(position, ChangeLog.NO_STAMP));
          gapNodes.remove(node);
          gapCount--;
        }
        trimmedCount += listing != null && position == null ? 1 : 0;
      }
      if (gapCount > 1) {
        throw createGapError(placement, replicas, /* isExpired= */ trimmedCount > 1);
      }
    }
    return rewound;
  }

  private RangeException createGapError(
      Placement placement, List<NodeId> nodes, boolean isExpired) {
    return isExpired
        ? new RangeException(
            ErrorCode.CURSOREXPIRED,
            "the nodes %s no longer retain all changes after this cursor, or were rolled back; discard the consumer's state and read again from START"
                .formatted(nodes))
        : new RangeException(
            ErrorCode.UNAVAILABLE,
            "the cursor needs the change logs of the nodes %s for %s, but one does not answer"
                .formatted(nodes, describeSlots(view, placement)));
  }

  static RangeException createQuorumError(
      ClusterView view, Placement placement, List<String> failures) {
    return new RangeException(
        ErrorCode.UNAVAILABLE,
        "the replicas %s have no quorum that answers and is caught up for %s: %s"
            .formatted(placement.replicas(), describeSlots(view, placement), failures));
  }

  private static String describeSlots(ClusterView view, Placement placement) {
    return "slots %d-%d"
        .formatted(
            view.getFirstSlot(placement.partitionIndex()),
            view.getFirstSlot(placement.partitionIndex() + 1) - 1);
  }
}
