package dev.weir.core.request.feed;

import dev.weir.core.net.NodeId;
import dev.weir.core.request.feed.ChangeProtocol.PartitionReply;
import dev.weir.core.request.feed.ChangeProtocol.PartitionRequest;
import dev.weir.core.request.feed.ChangeProtocol.ReadReply;
import dev.weir.core.request.quorum.Quorum;
import dev.weir.core.request.replica.CopyMerger;
import dev.weir.core.request.replica.ReplicaCopy;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.store.LogPosition;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.StateParts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Reads keys of many partitions, with one request for each node. One replica of each partition
 * sends the values, unless {@code needsAllValues} is set.
 *
 * <p>Invariant: a {@link Merged} state includes a quorum of copies that were caught up in one
 * placement epoch. Thread ownership: the event loop.
 */
final class QuorumBatchRead {
  /**
   * The merge of {@code copies}. A value is missing if no node sent it.
   *
   * @param countedCopies those of the quorum
   */
  record Merged(
      KeyState state, long watermarkMs, List<ReplicaCopy> copies, List<ReplicaCopy> countedCopies) {
    Merged withState(KeyState loadedState) {
      return new Merged(loadedState, watermarkMs, copies, countedCopies);
    }

    boolean includesNode(NodeId node) {
      for (int i = 0; i < copies.size(); i++) {
        if (copies.get(i).node().equals(node)) {
          return true;
        }
      }
      return false;
    }
  }

  /** A node that is asked for the keys of a partition. */
  private static final class Source {
    int listedCount;
    int requestIndex;
  }

  private record Partition(Placement placement, List<Key> keys, Map<NodeId, Source> sources) {}

  private final NodeCalls.Scope scope;
  private final Map<Integer, Partition> partitions = new LinkedHashMap<>();
  private final Map<Key, Partition> partitionsByKey;
  private final Set<NodeId> requiredNodes;
  private final Set<NodeId> missingNodes = new HashSet<>();
  private final Map<NodeId, LogPosition> durablePositions = new LinkedHashMap<>();
  private List<String> failures = List.of();

  QuorumBatchRead(
      NodeCalls.Scope scope, ClusterView view, Collection<Key> keys, Set<NodeId> requiredNodes) {
    this.scope = scope;
    this.requiredNodes = requiredNodes;
    partitionsByKey = new HashMap<>(2 * keys.size());
    for (Key key : keys) {
      Partition partition =
          partitions.computeIfAbsent(
              view.getPartitionIndex(key.getSlot()), index -> createPartition(view, index));
      partition.keys.add(key);
      partitionsByKey.put(key, partition);
    }
  }

  private static Partition createPartition(ClusterView view, int partitionIndex) {
    Placement placement = view.getPlacement(partitionIndex);
    Map<NodeId, Source> sources = new LinkedHashMap<>();
    for (NodeId node : placement.listQuorumMembers()) {
      if (!view.isBanned(node)) {
        sources.put(node, new Source());
      }
    }
    return new Partition(placement, new ArrayList<>(), sources);
  }

  /** Includes {@code node} in the reads of the keys that it has listed. */
  void addListing(NodeId node, ChangeProtocol.Listing listing) {
    for (ChangeProtocol.Change change : listing.changes()) {
      Partition partition = partitionsByKey.get(change.key());
      if (partition != null) {
        partition.sources.computeIfAbsent(node, unused -> new Source()).listedCount++;
      }
    }
  }

  /** The result omits the keys without a quorum, and those whose merge awaits repair. */
  CompletableFuture<Map<Key, Merged>> readKeys(boolean needsAllValues, boolean isBackup) {
    Map<NodeId, List<PartitionRequest>> requests = new LinkedHashMap<>();
    for (Partition partition : partitions.values()) {
      NodeId valueSource = selectValueSource(partition);
      partition.sources.forEach(
          (node, source) -> {
            List<PartitionRequest> request =
                requests.computeIfAbsent(node, unused -> new ArrayList<>());
            source.requestIndex = request.size();
            request.add(
                new PartitionRequest(
                    partition.placement.partitionIndex(),
                    needsAllValues || node.equals(valueSource),
                    isBackup,
                    partition.keys));
          });
    }
    var calls =
        new NodeCalls<>(scope, ChangeProtocol.READ, requests, this::hasAllQuorums, requiredNodes);
    return calls
        .collectReplies()
        .thenCompose(
            replies -> {
              failures = calls.describeFailures();
              missingNodes.addAll(requests.keySet());
              missingNodes.removeAll(replies.keySet());
              replies.forEach((node, reply) -> durablePositions.put(node, reply.durablePosition()));
              Map<Key, Merged> merged = new HashMap<>(2 * partitionsByKey.size());
              var tasks = new PageTasks();
              partitions
                  .values()
                  .forEach(it -> mergeStates(it, selectReplies(it, replies), tasks, merged));
              return tasks.runSteps(scope).thenApply(unused -> merged);
            });
  }

  Set<NodeId> getMissingNodes() {
    return missingNodes;
  }

  /** A node that has sent no position has {@link LogPosition#EMPTY}. */
  Map<NodeId, LogPosition> getDurablePositions() {
    return durablePositions;
  }

  List<String> describeFailures() {
    return failures;
  }

  private NodeId selectValueSource(Partition partition) {
    NodeId best = scope.context().selfId();
    int bestScore = -1;
    for (Map.Entry<NodeId, Source> source : partition.sources.entrySet()) {
      int score =
          2 * source.getValue().listedCount
              + (source.getKey().equals(scope.context().selfId()) ? 1 : 0);
      if (score > bestScore) {
        best = source.getKey();
        bestScore = score;
      }
    }
    return best;
  }

  private record SourceReply(NodeId node, PartitionReply reply, int ownerBit) {}

  /** A reply has an owner bit if it counts, alone or because all replicas have answered. */
  private static List<SourceReply> selectReplies(
      Partition partition, Map<NodeId, ReadReply> replies) {
    Placement placement = partition.placement;
    long allReplicasEpoch = ChangeProtocol.encodeAllReplicasEpoch(placement.epoch());
    List<SourceReply> selected = new ArrayList<>(partition.sources.size());
    partition.sources.forEach(
        (node, source) -> {
          ReadReply nodeReply = replies.get(node);
          if (nodeReply != null) {
            PartitionReply reply = nodeReply.partitions().get(source.requestIndex);
            boolean counts =
                reply.quorumEpoch() == placement.epoch()
                    || (reply.quorumEpoch() == allReplicasEpoch && placement.isReplica(node));
            selected.add(new SourceReply(node, reply, counts ? placement.getOwnerBit(node) : 0));
          }
        });
    return selected;
  }

  /** Returns whether the {@code replies} with at least {@code stateCount} states suffice. */
  private static boolean hasQuorum(Placement placement, List<SourceReply> replies, int stateCount) {
    var quorum = new Quorum(placement);
    for (SourceReply source : replies) {
      if (source.ownerBit != 0 && source.reply.states().size() >= stateCount) {
        quorum.addReply(source.node, source.reply.quorumEpoch() != placement.epoch());
      }
    }
    return quorum.isReached();
  }

  private boolean hasAllQuorums(Map<NodeId, ReadReply> replies) {
    for (Partition partition : partitions.values()) {
      if (!hasQuorum(partition.placement, selectReplies(partition, replies), 0)) {
        return false;
      }
    }
    return true;
  }

  private void mergeStates(
      Partition partition, List<SourceReply> replies, PageTasks tasks, Map<Key, Merged> results) {
    for (int i = 0; i < partition.keys.size(); i++) {
      List<ReplicaCopy> copies = new ArrayList<>(replies.size());
      List<ReplicaCopy> counted = new ArrayList<>(replies.size());
      for (SourceReply source : replies) {
        if (i < source.reply.states().size()) {
          long watermarkMs = source.ownerBit == 0 ? 0 : source.reply.watermarkMs();
          var copy = new ReplicaCopy(source.node, source.reply.states().get(i), watermarkMs);
          copies.add(copy);
          if (source.ownerBit != 0) {
            counted.add(copy);
          }
        }
      }
      if (hasQuorum(partition.placement, replies, i + 1)) {
        Key key = partition.keys.get(i);
        tasks.addStep(copies, () -> mergeKey(key, copies, counted, results));
      }
    }
  }

  private static void mergeKey(
      Key key, List<ReplicaCopy> copies, List<ReplicaCopy> counted, Map<Key, Merged> results) {
    List<ReplicaCopy> selected =
        counted.size() == copies.size() ? copies : selectCopies(copies, counted);
    KeyState state = mergeCopies(selected, copies);
    results.put(key, new Merged(state, ReplicaCopy.getWatermarkMs(copies), copies, counted));
  }

  /**
   * Only repair may decide about an uncounted copy's write below the watermark, whose replacement
   * the quorum may have collected. Each replica that accepts it will list it.
   */
  private static List<ReplicaCopy> selectCopies(
      List<ReplicaCopy> copies, List<ReplicaCopy> counted) {
    KeyState countedState = mergeCopies(counted, copies);
    long watermarkMs = ReplicaCopy.getWatermarkMs(counted);
    return copies.stream()
        .filter(
            copy ->
                counted.contains(copy)
                    || copy.state().versions().stream()
                        .noneMatch(
                            it ->
                                it.horizonMs() < watermarkMs && !countedState.vector().covers(it)))
        .toList();
  }

  private static KeyState mergeCopies(List<ReplicaCopy> copies, List<ReplicaCopy> valueSources) {
    KeyState state = CopyMerger.mergeCopies(copies);
    for (int i = 0; i < valueSources.size() && !state.isLoaded(); i++) {
      state = StateParts.attachValues(state, valueSources.get(i).state()::findVersion);
    }
    return state;
  }
}
