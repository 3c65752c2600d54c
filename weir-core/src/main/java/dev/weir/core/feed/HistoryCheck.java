package dev.weir.core.feed;

import dev.weir.core.context.NodeContext;
import dev.weir.core.feed.ChangeProtocol.History;
import dev.weir.core.feed.ChangeProtocol.ListRequest;
import dev.weir.core.feed.ChangeProtocol.Listing;
import dev.weir.core.net.NodeId;
import dev.weir.core.range.RangeException;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.InSyncState;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.Placement;
import dev.weir.core.store.ChangeLog;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.PositionStatus;
import dev.weir.core.store.ScanFilter;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Proves that the cluster continues the history that a cursor has read. No entry reports that a
 * rollback or a lost disk has undone a delivered state, so the cursor must expire then.
 *
 * <p>Invariant: each delivered state is in the commit logs of two replicas up to their {@link
 * Witness} positions, or in that of a node whose witness records a sole copy. A replica that lacks
 * its position has recovered the state from the other, unless both were lost together. The cluster
 * reports that as a {@code DATA_LOSS} if peers remember the positions, and this class if they do
 * not. It uses no clock, and needs protocol 7.
 *
 * <p>Thread ownership: the event loop.
 */
final class HistoryCheck {
  private final PageReads.Dependencies dependencies;
  private final NodeContext context;
  private final ScanFilter filter;
  private final CursorRule rule;

  HistoryCheck(PageReads.Dependencies dependencies, ScanFilter filter, CursorRule rule) {
    this.dependencies = dependencies;
    this.context = dependencies.scope().context();
    this.filter = filter;
    this.rule = rule;
  }

  /** Returns the value of {@link ListRequest#witnessPosition}. */
  @Nullable LogPosition findWitnessPosition(@Nullable ChangeCursor cursor, NodeId node) {
    if (context.protocol7Features().isOpen()) {
      Witness witness = cursor == null ? null : cursor.witnesses().get(ChangeCursor.hashNode(node));
      return witness == null ? LogPosition.EMPTY : witness.position();
    }
    if (cursor != null && !cursor.witnesses().isEmpty()) {
      throw new RangeException(
          ErrorCode.UNAVAILABLE,
          "the cursor needs release 0.4.1 on all members, which node %s has not confirmed"
              .formatted(context.selfId()));
    }
    return null;
  }

  /**
   * Returns {@code cursor} with the present positions of the nodes, or throws {@link
   * RangeException} if it has expired.
   *
   * @param listings answer requests with the witnesses of {@code cursor}
   */
  ChangeCursor advanceWitnesses(ChangeCursor cursor, Map<NodeId, Listing> listings) {
    SortedMap<Long, Witness> witnesses = new TreeMap<>();
    Set<NodeId> lostNodes = new HashSet<>();
    Set<NodeId> uncheckedNodes = new HashSet<>();
    for (NodeId node : rule.getOwners()) {
      long nodeHash = ChangeCursor.hashNode(node);
      Witness previous = cursor.witnesses().get(nodeHash);
      long soleCopyStampMs = previous == null ? 0 : previous.soleCopyStampMs();
      if (soleCopyStampMs != 0 && lacksPosition(listings.get(node))) {
        throw createExpiryError("node " + node + " has lost the only copy of a delivered write");
      }
      History history = findFinalHistory(listings.get(node));
      if (history == null) {
        if (previous != null) {
          witnesses.put(nodeHash, previous);
          uncheckedNodes.add(node);
        }
        continue;
      }
      if (previous != null && history.status() == PositionStatus.UNKNOWN) {
        if (previous.isPeerLost()) {
          throw createRollbackError(node);
        }
        lostNodes.add(node);
      }
      witnesses.put(
          nodeHash,
          new Witness(history.durablePosition(), soleCopyStampMs, /* isPeerLost= */ false));
    }
    cursor
        .witnesses()
        .forEach(
            (nodeHash, witness) -> {
              if (witness.soleCopyStampMs() != 0 && !witnesses.containsKey(nodeHash)) {
                checkFormerHolder(nodeHash);
              }
            });
    lostNodes.forEach(node -> checkPeers(node, lostNodes, uncheckedNodes, witnesses));
    return cursor.withWitnesses(witnesses);
  }

  /** A transfer has copied the writes of a former owner, unless that was absent or removed. */
  private void checkFormerHolder(long nodeHash) {
    ClusterView view = dependencies.view();
    if (view.getMembers().stream()
        .map(Member::id)
        .filter(node -> ChangeCursor.hashNode(node) == nodeHash)
        .allMatch(node -> view.isBanned(node) || view.getOverdueNodes().contains(node))) {
      throw createExpiryError("the node with the only copy of a delivered write has left");
    }
  }

  private static boolean lacksPosition(@Nullable Listing listing) {
    History history = listing == null ? null : listing.status().history();
    return history != null && history.status() != PositionStatus.PRESENT;
  }

  /** A node that does not count yet may still learn its earlier positions from a peer. */
  private static @Nullable History findFinalHistory(@Nullable Listing listing) {
    if (listing == null) {
      return null;
    }
    History history = listing.status().history();
    boolean isUnknown = history != null && history.status() == PositionStatus.UNKNOWN;
    return isUnknown && !listing.status().countsForQuorums() ? null : history;
  }

  /** Under a complete exclusion, the other two replicas have all writes of the excluded one. */
  private void checkPeers(
      NodeId lostNode,
      Set<NodeId> lostNodes,
      Set<NodeId> uncheckedNodes,
      Map<Long, Witness> witnesses) {
    for (Placement placement : rule.getPlacements()) {
      InSyncState inSync = placement.inSync();
      for (NodeId peer : placement.isReplica(lostNode) ? placement.replicas() : List.<NodeId>of()) {
        if (lostNodes.contains(peer) && !peer.equals(lostNode)) {
          throw createRollbackError(lostNode);
        }
        if (uncheckedNodes.contains(peer)
            && !(inSync.isExclusionComplete() && inSync.isExcluded(peer))) {
          witnesses.computeIfPresent(ChangeCursor.hashNode(peer), (hash, it) -> it.withLostPeer());
        }
      }
    }
  }

  /**
   * Advances the witnesses of {@code page} past the reads and write-backs of its {@code keys}.
   *
   * @param previous the cursor before the page
   */
  CompletableFuture<ChangeResult> confirmPage(
      ChangeCursor previous, ChangeResult page, Collection<Key> keys, PageReads reads) {
    if (keys.isEmpty() || !context.protocol7Features().isOpen()) {
      return CompletableFuture.completedFuture(page);
    }
    ChangeCursor extended = extendWitnesses(page.cursor(), reads.findDurablePositions());
    if (extended != null) {
      return CompletableFuture.completedFuture(
          new ChangeResult(extended, page.entries(), page.states()));
    }
    Set<NodeId> soleHolders = reads.listSoleHolders(keys);
    List<Placement> placements =
        keys.stream()
            .map(key -> dependencies.view().getPartitionIndex(key.getSlot()))
            .distinct()
            .map(dependencies.view()::getPlacement)
            .toList();
    return listOwners(page.cursor(), placements, soleHolders)
        .thenApply(
            listings -> {
              var witnesses = new TreeMap<>(advanceWitnesses(page.cursor(), listings).witnesses());
              for (NodeId node : soleHolders) {
                History history = findFinalHistory(listings.get(node));
                if (history == null) {
                  throw new RangeException(
                      ErrorCode.UNAVAILABLE,
                      "node %s has the only copy of a write, and has not confirmed it"
                          .formatted(node));
                }
                if (history.status() != PositionStatus.PRESENT) {
                  // The loss may have followed the read, so the next poll repeats the page.
                  return new ChangeResult(
                      advanceWitnesses(previous, listings).withScan(previous.scan()), List.of());
                }
                addSoleCopy(node, witnesses);
              }
              return new ChangeResult(
                  page.cursor().withWitnesses(witnesses), page.entries(), page.states());
            });
  }

  /** Returns null unless each position continues a witness in the same process. */
  private static @Nullable ChangeCursor extendWitnesses(
      ChangeCursor cursor, @Nullable Map<NodeId, LogPosition> positions) {
    if (positions == null) {
      return null;
    }
    var witnesses = new TreeMap<>(cursor.witnesses());
    for (Map.Entry<NodeId, LogPosition> entry : positions.entrySet()) {
      long nodeHash = ChangeCursor.hashNode(entry.getKey());
      Witness witness = witnesses.get(nodeHash);
      LogPosition position = entry.getValue();
      if (witness == null
          || witness.position().incarnation() != position.incarnation()
          || witness.position().offset() > position.offset()) {
        return null;
      }
      witnesses.put(
          nodeHash, new Witness(position, witness.soleCopyStampMs(), witness.isPeerLost()));
    }
    return cursor.withWitnesses(witnesses);
  }

  /**
   * Advances the witnesses of {@code cursor} past an export of its slots. The export has taken
   * writes from one disk only if no two replicas could store them.
   */
  CompletableFuture<ChangeResult> confirmExport(ChangeCursor cursor) {
    return listOwners(cursor, rule.getPlacements(), Set.of())
        .thenApply(
            listings -> {
              var witnesses = new TreeMap<>(advanceWitnesses(cursor, listings).witnesses());
              for (Placement placement : rule.getPlacements()) {
                selectSoleHolders(placement, listings)
                    .forEach(node -> addSoleCopy(node, witnesses));
              }
              return new ChangeResult(cursor.withWitnesses(witnesses), List.of());
            });
  }

  private static List<NodeId> selectSoleHolders(
      Placement placement, Map<NodeId, Listing> listings) {
    List<NodeId> replicas = placement.replicas().stream().filter(listings::containsKey).toList();
    List<NodeId> writable =
        replicas.stream().filter(node -> !refusesWrites(listings.get(node))).toList();
    if (writable.size() >= Placement.QUORUM_SIZE) {
      return List.of();
    }
    return writable.isEmpty() ? replicas : writable;
  }

  static boolean refusesWrites(@Nullable Listing listing) {
    History history = listing == null ? null : listing.status().history();
    return history != null && history.refusesWrites();
  }

  private void addSoleCopy(NodeId node, Map<Long, Witness> witnesses) {
    witnesses.computeIfPresent(
        ChangeCursor.hashNode(node), (hash, it) -> it.withSoleCopy(context.stamps().getMillis()));
  }

  /** Returns empty listings from at least a quorum of each of {@code placements}, or fails. */
  CompletableFuture<Map<NodeId, Listing>> listOwners(
      @Nullable ChangeCursor cursor, List<Placement> placements, Set<NodeId> requiredNodes) {
    Set<NodeId> nodes =
        placements.stream()
            .flatMap(placement -> placement.listQuorumMembers().stream())
            .collect(Collectors.toCollection(() -> new HashSet<>(requiredNodes)));
    Map<NodeId, ListRequest> requests = new LinkedHashMap<>();
    for (NodeId node : rule.getOwners()) {
      if (nodes.contains(node)) {
        requests.put(
            node,
            new ListRequest(
                filter, null, 0, ChangeLog.NO_STAMP, 0, findWitnessPosition(cursor, node)));
      }
    }
    var calls =
        new NodeCalls<>(
            dependencies.scope(),
            ChangeProtocol.LIST,
            requests,
            replies -> CursorRule.findPartitionWithoutQuorum(placements, replies.keySet()) == null,
            requiredNodes);
    return calls
        .collectReplies()
        .thenApply(
            replies -> {
              Placement failed =
                  CursorRule.findPartitionWithoutQuorum(placements, replies.keySet());
              if (failed != null) {
                throw CursorRule.createQuorumError(
                    dependencies.view(), failed, calls.describeFailures());
              }
              return replies;
            });
  }

  private static RangeException createRollbackError(NodeId node) {
    return createExpiryError(
        "node %s and another replica were rolled back to before this cursor".formatted(node));
  }

  private static RangeException createExpiryError(String cause) {
    return new RangeException(
        ErrorCode.CURSOREXPIRED,
        cause + "; discard the consumer's state and read again from START");
  }
}
