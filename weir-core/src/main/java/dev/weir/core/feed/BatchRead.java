package dev.weir.core.feed;

import dev.weir.core.feed.ChangeProtocol.PartitionReply;
import dev.weir.core.feed.ChangeProtocol.PartitionRequest;
import dev.weir.core.net.NodeId;
import dev.weir.core.replica.CopyMerger;
import dev.weir.core.replica.ReplicaCopy;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.StateParts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Reads keys of many partitions, with one request for each node. One replica of each partition
 * sends the values, unless {@code needsAllValues} is set.
 *
 * <p>Invariant: a {@link Merged} state includes a quorum of copies that were caught up in one
 * placement epoch. Thread ownership: the event loop.
 */
final class BatchRead {
  /** The merge of {@code copies}. A value is missing if no node sent it. */
  record Merged(KeyState state, long watermarkMs, List<ReplicaCopy> copies) {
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
  private List<String> failures = List.of();

  BatchRead(NodeCalls.Scope scope, ClusterView view, Collection<Key> keys) {
    this.scope = scope;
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

  /** The result omits the keys without a quorum. */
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
    var calls = new NodeCalls<>(scope, ChangeProtocol.READ, requests, this::hasAllQuorums);
    return calls
        .collectReplies()
        .thenApply(
            replies -> {
              failures = calls.describeFailures();
              Map<Key, Merged> merged = new HashMap<>(2 * partitionsByKey.size());
              partitions
                  .values()
                  .forEach(it -> mergeStates(it, selectReplies(it, replies), merged));
              return merged;
            });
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

  private static List<SourceReply> selectReplies(
      Partition partition, Map<NodeId, List<PartitionReply>> replies) {
    List<SourceReply> selected = new ArrayList<>(partition.sources.size());
    partition.sources.forEach(
        (node, source) -> {
          List<PartitionReply> nodeReplies = replies.get(node);
          if (nodeReplies != null) {
            PartitionReply reply = nodeReplies.get(source.requestIndex);
            boolean counts = reply.quorumEpoch() == partition.placement.epoch();
            selected.add(
                new SourceReply(node, reply, counts ? partition.placement.getOwnerBit(node) : 0));
          }
        });
    return selected;
  }

  private boolean hasAllQuorums(Map<NodeId, List<PartitionReply>> replies) {
    for (Partition partition : partitions.values()) {
      int ownerMask = 0;
      for (SourceReply source : selectReplies(partition, replies)) {
        ownerMask |= source.ownerBit;
      }
      if (!partition.placement.isQuorum(ownerMask)) {
        return false;
      }
    }
    return true;
  }

  private void mergeStates(
      Partition partition, List<SourceReply> replies, Map<Key, Merged> results) {
    for (int i = 0; i < partition.keys.size(); i++) {
      List<ReplicaCopy> copies = new ArrayList<>(replies.size());
      int ownerMask = 0;
      long maxWatermarkMs = 0;
      for (SourceReply source : replies) {
        if (i < source.reply.states().size()) {
          long watermarkMs = source.ownerBit == 0 ? 0 : source.reply.watermarkMs();
          copies.add(new ReplicaCopy(source.node, source.reply.states().get(i), watermarkMs));
          ownerMask |= source.ownerBit;
          maxWatermarkMs = Math.max(maxWatermarkMs, watermarkMs);
        }
      }
      if (partition.placement.isQuorum(ownerMask)) {
        results.put(partition.keys.get(i), new Merged(mergeCopies(copies), maxWatermarkMs, copies));
      }
    }
  }

  private KeyState mergeCopies(List<ReplicaCopy> copies) {
    KeyState state = CopyMerger.of(scope.context()).mergeCopies(copies);
    for (int i = 0; i < copies.size() && !state.isLoaded(); i++) {
      state = StateParts.attachValues(state, copies.get(i).state()::findVersion);
    }
    return state;
  }
}
