package dev.weir.core.request.feed;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.feed.ChangeProtocol.History;
import dev.weir.core.request.feed.ChangeProtocol.ListRequest;
import dev.weir.core.request.feed.ChangeProtocol.Listing;
import dev.weir.core.request.range.RangeException;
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
import dev.weir.protocol.Slots;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proves that the cluster continues the history that a cursor has read. No entry reports that a
 * rollback or a lost disk has undone a delivered state, so the cursor must expire then.
 *
 * <p>Invariant: each delivered state is in the commit logs of two replicas up to their {@link
 * CursorLogPosition} positions, or in that of a node whose witness records a sole copy. A replica
 * that lacks its position has recovered the state from the other, unless both were lost together.
 * The cluster reports that as a {@code DATA_LOSS} if peers remember the positions, and this class
 * if they do not, unless one has recovered from the other in between. It uses no clock.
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
  LogPosition findWitnessPosition(@Nullable ChangeCursor cursor, NodeId node) {

    CursorLogPosition witness =
        cursor == null ? null : cursor.witnesses().get(ChangeCursor.hashNode(node));
    return witness == null ? LogPosition.EMPTY : witness.position();
  }

  /**
   * Returns {@code cursor} with the present positions of the nodes, or throws {@link
   * RangeException} if it has expired.
   *
   * @param listings answer requests with the witnesses of {@code cursor}
   */
  ChangeCursor advanceWitnesses(ChangeCursor cursor, Map<NodeId, Listing> listings) {
    if (hasUnknownReplica(cursor)) {
      throw createUnknownReplicaError(listings);
    }
    SortedMap<Long, CursorLogPosition> witnesses = new TreeMap<>();
    Map<NodeId, History> histories = new LinkedHashMap<>();
    Set<NodeId> replicas = new HashSet<>();
    rule.getPlacements().forEach(placement -> replicas.addAll(placement.replicas()));
    for (NodeId node : rule.getOwners()) {
      long nodeHash = ChangeCursor.hashNode(node);
      CursorLogPosition previous = cursor.witnesses().get(nodeHash);
      long soleCopyStampMs = previous == null ? 0 : previous.soleCopyStampMs();
      Listing listing = listings.get(node);
      boolean lacksSoleCopy = soleCopyStampMs != 0 && lacksPosition(listing);
      // A process that does not count may be an older clone of the node.
      if (lacksSoleCopy && Objects.requireNonNull(listing).status().countsForQuorums()) {
        throw createSoleCopyError(node);
      }
      History history = lacksSoleCopy ? null : findFinalHistory(listing);
      if (history == null) {
        if (previous != null) {
          witnesses.put(nodeHash, previous);
        }
        continue;
      }
      if (previous != null) {
        if (((previous.isPeerLost() && history.status().isUnreported())
                || history.status().isUndetectedLossWith(previous.peerStatus()))
            && !history.hasRecoveredFrom(previous.lostPeer())) {
          throw createRollbackError(node);
        }
        histories.put(node, history);
      }
      witnesses.put(
          nodeHash,
          new CursorLogPosition(
              history.durablePosition(),
              soleCopyStampMs,
              /* isPeerLost= */ false,
              replicas.contains(node),
              PositionStatus.PRESENT,
              /* lostPeer= */ null));
    }
    cursor
        .witnesses()
        .forEach(
            (nodeHash, witness) -> {
              if (witness.soleCopyStampMs() != 0 && !witnesses.containsKey(nodeHash)) {
                checkFormerHolder(nodeHash);
                witnesses.put(
                    nodeHash,
                    new CursorLogPosition(
                        witness.position(),
                        witness.soleCopyStampMs(),
                        /* isPeerLost= */ false,
                        witness.isReplica(),
                        PositionStatus.PRESENT,
                        /* lostPeer= */ null));
              }
            });
    histories.forEach(
        (node, history) -> {
          if (history.status() != PositionStatus.PRESENT) {
            checkPeers(cursor, node, history, histories, witnesses);
          }
        });
    return cursor.withWitnesses(witnesses);
  }

  /**
   * Fails if the slots have left the replicas that {@code cursor} has read by a rollback of the
   * ring, and not by transfers. The present replicas show that only if each quorum has a witness.
   */
  CompletableFuture<Void> checkFormerReplicas(ChangeCursor cursor) {
    if (cursor.witnesses().isEmpty()
        || rule.getPlacements().stream()
            .allMatch(it -> listWitnessedReplicas(cursor, it).size() >= Placement.QUORUM_SIZE)) {
      return CompletableFuture.completedFuture(null);
    }
    Map<NodeId, ListRequest> requests =
        createFormerOwnerRequests(cursor, CursorLogPosition::isReplica);
    // Two of them had each delivered write, so one may be silent.
    Predicate<Map<NodeId, Listing>> isSufficient =
        replies -> listFinalHistories(replies).size() >= requests.size() - 1;
    return new NodeCalls<>(
            dependencies.scope(), ChangeProtocol.LIST, requests, isSufficient, Set.of())
        .collectReplies()
        .thenAccept(
            replies -> {
              if (listFinalHistories(replies).stream()
                  .anyMatch(it -> it.status() == PositionStatus.UNDETECTED)) {
                throw createExpiryError(
                    "the ring was rolled back to before the nodes %s were replicas of this cursor"
                        .formatted(requests.keySet()));
              }
              if (!isSufficient.test(replies)) {
                throw new RangeException(
                    ErrorCode.UNAVAILABLE,
                    "the cursor has read the former replicas %s, of which two do not answer or are not caught up"
                        .formatted(requests.keySet()));
              }
            });
  }

  /**
   * Asks the former owners that had a sole copy, and returns {@code cursor} without the records of
   * those that still have their positions. A silent one keeps its record for a later page.
   */
  CompletableFuture<ChangeCursor> resolveFormerHolders(ChangeCursor cursor) {
    if (cursor.witnesses().values().stream().allMatch(it -> it.soleCopyStampMs() == 0)) {
      return CompletableFuture.completedFuture(cursor);
    }
    Map<NodeId, ListRequest> requests =
        createFormerOwnerRequests(cursor, it -> it.soleCopyStampMs() != 0);
    // A cooled node is asked too, but delays a page only by the minimum grace period.
    Set<NodeId> usableNodes =
        requests.keySet().stream()
            .filter(dependencies.scope().isUsable())
            .collect(Collectors.toSet());
    return new NodeCalls<>(
            dependencies.scope().includeNodes(node -> true),
            ChangeProtocol.LIST,
            requests,
            replies -> true,
            usableNodes)
        .collectReplies()
        .thenApply(
            replies -> {
              var witnesses = new TreeMap<>(cursor.witnesses());
              replies.forEach(
                  (node, listing) -> {
                    if (!lacksPosition(listing)) {
                      witnesses.computeIfPresent(
                          ChangeCursor.hashNode(node),
                          (hash, it) -> it.resolveSoleCopy(Long.MAX_VALUE));
                    } else if (listing.status().countsForQuorums()) {
                      throw createSoleCopyError(node);
                    }
                  });
              return cursor.withWitnesses(witnesses);
            });
  }

  /** Selects among the members that own none of the slots and have not left. */
  private Map<NodeId, ListRequest> createFormerOwnerRequests(
      ChangeCursor cursor, Predicate<CursorLogPosition> isSelected) {
    // An answer is final once the node counts for its own partitions.
    var allSlots =
        new ScanFilter(0, Slots.SLOT_COUNT - 1, filter.glob(), false, filter.readableKeys());
    Map<NodeId, ListRequest> requests = new LinkedHashMap<>();
    for (Member member : dependencies.view().getMembers()) {
      NodeId node = member.id();
      CursorLogPosition witness = cursor.witnesses().get(ChangeCursor.hashNode(node));
      if (witness != null
          && isSelected.test(witness)
          && !rule.getOwners().contains(node)
          && !hasLeft(node)) {
        requests.put(node, createHistoryRequest(allSlots, cursor, node));
      }
    }
    return requests;
  }

  private static List<History> listFinalHistories(Map<NodeId, Listing> listings) {
    return listings.values().stream()
        .flatMap(it -> Stream.ofNullable(findFinalHistory(it)))
        .toList();
  }

  private static List<NodeId> listWitnessedReplicas(ChangeCursor cursor, Placement placement) {
    return placement.replicas().stream()
        .filter(it -> cursor.witnesses().containsKey(ChangeCursor.hashNode(it)))
        .toList();
  }

  private boolean hasLeft(NodeId node) {
    return dependencies.view().isBanned(node)
        || dependencies.view().getOverdueNodes().contains(node);
  }

  private ListRequest createHistoryRequest(
      ScanFilter slots, @Nullable ChangeCursor cursor, NodeId node) {
    return new ListRequest(
        slots, null, 0, 0, ChangeLog.NO_STAMP, 0, findWitnessPosition(cursor, node));
  }

  /** A ring keeps the id of every node that has ever been a member. */
  private boolean hasUnknownReplica(ChangeCursor cursor) {
    Map<Long, CursorLogPosition> unknown = new HashMap<>(cursor.witnesses());
    rule.getOwners().forEach(node -> unknown.remove(ChangeCursor.hashNode(node)));
    if (!unknown.isEmpty()) {
      ClusterView view = dependencies.view();
      Stream.concat(view.getMembers().stream().map(Member::id), view.getBannedIds().stream())
          .forEach(node -> unknown.remove(ChangeCursor.hashNode(node)));
    }
    return unknown.values().stream().anyMatch(CursorLogPosition::isReplica);
  }

  /**
   * A node becomes a replica only after a member of each earlier quorum has a view with it. Quorums
   * that count in this view therefore show a rollback, and not a stale coordinator.
   */
  private RangeException createUnknownReplicaError(Map<NodeId, Listing> listings) {
    Set<NodeId> nodes = new HashSet<>();
    listings.forEach(
        (node, listing) -> {
          if (listing.status().countsForQuorums()
              && listing.status().viewEpoch() == dependencies.view().getEpoch()) {
            nodes.add(node);
          }
        });
    return rule.hasAllQuorums(nodes)
        ? createExpiryError("the ring was rolled back to before a replica of this cursor joined")
        : new RangeException(
            ErrorCode.UNAVAILABLE,
            "the cursor has read a replica that is not in the ring of node %s"
                .formatted(context.selfId()));
  }

  /** A former owner that is absent or removed cannot answer {@link #resolveFormerHolders}. */
  private void checkFormerHolder(long nodeHash) {
    ClusterView view = dependencies.view();
    if (view.getMembers().stream()
        .map(Member::id)
        .filter(node -> ChangeCursor.hashNode(node) == nodeHash)
        .allMatch(this::hasLeft)) {
      throw createExpiryError("the node with the only copy of a delivered write has left");
    }
  }

  /** Returns whether another replica has lost its position since {@code node} last answered. */
  static boolean awaitsAnswer(@Nullable ChangeCursor cursor, NodeId node) {
    CursorLogPosition witness =
        cursor == null ? null : cursor.witnesses().get(ChangeCursor.hashNode(node));
    return witness != null && witness.peerStatus() != PositionStatus.PRESENT;
  }

  static boolean lacksPosition(@Nullable Listing listing) {
    History history = listing == null ? null : listing.status().history();
    return history != null && history.status() != PositionStatus.PRESENT;
  }

  /** A node that does not count yet may still learn its earlier positions from a peer. */
  private static @Nullable History findFinalHistory(@Nullable Listing listing) {
    if (listing == null) {
      return null;
    }
    History history = listing.status().history();
    boolean isUnknown = history != null && history.status().isUnreported();
    return isUnknown && !listing.status().countsForQuorums() ? null : history;
  }

  /**
   * Looks for a second lost replica beside {@code lostNode}, which lacks its position. The witness
   * of a silent replica records the answer, so the order of the answers has no effect.
   *
   * @param histories the final answers of the nodes that have a witness in {@code cursor}
   */
  private void checkPeers(
      ChangeCursor cursor,
      NodeId lostNode,
      History lost,
      Map<NodeId, History> histories,
      Map<Long, CursorLogPosition> witnesses) {
    // Only a node that has detected its loss reports a DATA_LOSS beside a second one.
    boolean isUndetected = lost.status() == PositionStatus.UNDETECTED;
    for (Placement placement : rule.getPlacements()) {
      if (!placement.isReplica(lostNode)) {
        continue;
      }
      List<NodeId> peers =
          listWitnessedReplicas(cursor, placement).stream()
              .filter(it -> !it.equals(lostNode))
              .toList();
      if (isUndetected && peers.isEmpty()) {
        throw createRollbackError(lostNode);
      }
      InSyncState inSync = placement.inSync();
      for (NodeId peer : peers) {
        History history = histories.get(peer);
        if (lost.hasRecoveredFrom(describeLoss(cursor, peer))
            || (history != null && history.hasRecoveredFrom(describeLoss(cursor, lostNode)))) {
          continue;
        }
        if (history == null) {
          boolean isExcluded =
              !isUndetected && inSync.isExclusionComplete() && inSync.isExcluded(peer);
          witnesses.computeIfPresent(
              ChangeCursor.hashNode(peer),
              (hash, it) ->
                  (!lost.status().isUnreported()
                              || isExcluded
                              || lost.remembersPosition(peer, it.position())
                          ? it
                          : it.withLostPeer())
                      .withPeerStatus(lost.status(), describeLoss(cursor, lostNode)));
        } else if ((lost.status().isUnreported() && history.status().isUnreported())
            || lost.status().isUndetectedLossWith(history.status())) {
          throw createRollbackError(lostNode);
        }
      }
    }
  }

  private CursorLogPosition.LostPeer describeLoss(ChangeCursor cursor, NodeId node) {
    return new CursorLogPosition.LostPeer(
        ChangeCursor.hashNode(node), findWitnessPosition(cursor, node));
  }

  /**
   * Advances the witnesses of {@code page} past the reads and write-backs of its {@code keys}.
   *
   * @param previous the cursor before the page
   */
  CompletableFuture<ChangeResult> confirmPage(
      ChangeCursor previous, ChangeResult page, Collection<Key> keys, PageReads reads) {
    if (keys.isEmpty()) {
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
    return listOwners(
            page.cursor(),
            hasUnknownReplica(page.cursor()) ? rule.getPlacements() : placements,
            soleHolders)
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
      CursorLogPosition witness = witnesses.get(nodeHash);
      LogPosition position = entry.getValue();
      if (witness == null
          || witness.position().incarnation() != position.incarnation()
          || witness.position().offset() > position.offset()) {
        return null;
      }
      witnesses.put(nodeHash, witness.withPosition(position));
    }
    return cursor.withWitnesses(witnesses);
  }

  /**
   * Advances the witnesses of {@code cursor} past an export of its slots. The loss of a sole copy
   * expires only the result, because the export may then be the last copy.
   */
  CompletableFuture<ChangeResult> confirmExport(ChangeCursor cursor) {
    Set<NodeId> holders = new HashSet<>(rule.getOwners());
    holders.removeIf(node -> !hasSoleCopy(cursor, node));
    return listOwners(cursor, rule.getPlacements(), holders)
        .thenApply(
            listings -> {
              var resolved = new TreeMap<>(cursor.witnesses());
              resolved.replaceAll((hash, it) -> it.resolveSoleCopy(Long.MAX_VALUE));
              var witnesses =
                  new TreeMap<>(
                      advanceWitnesses(cursor.withWitnesses(resolved), listings).witnesses());
              Map<Long, CursorLogPosition> intact = new HashMap<>(witnesses);
              holders.stream()
                  .filter(node -> lacksPosition(listings.get(node)))
                  .forEach(node -> intact.remove(ChangeCursor.hashNode(node)));
              cursor
                  .witnesses()
                  .forEach(
                      (hash, it) -> {
                        if (it.soleCopyStampMs() != 0) {
                          witnesses.put(
                              hash,
                              intact.getOrDefault(hash, it).withSoleCopy(it.soleCopyStampMs()));
                        }
                      });
              return new ChangeResult(cursor.withWitnesses(witnesses), List.of());
            });
  }

  private static boolean hasSoleCopy(ChangeCursor cursor, NodeId node) {
    CursorLogPosition witness = cursor.witnesses().get(ChangeCursor.hashNode(node));
    return witness != null && witness.soleCopyStampMs() != 0;
  }

  static boolean refusesWrites(@Nullable Listing listing) {
    History history = listing == null ? null : listing.status().history();
    return history != null && history.refusesWrites();
  }

  private void addSoleCopy(NodeId node, Map<Long, CursorLogPosition> witnesses) {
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
        requests.put(node, createHistoryRequest(filter, cursor, node));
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

  private static RangeException createSoleCopyError(NodeId node) {
    return createExpiryError("node " + node + " has lost the only copy of a delivered write");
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
