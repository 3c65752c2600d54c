package dev.weir.core.repair;

import dev.weir.core.net.NodeId;
import dev.weir.core.net.Rpc;
import dev.weir.core.repair.sync.RepairContext;
import dev.weir.core.repair.sync.SourceClassifier;
import dev.weir.core.replica.ReplicaProtocol;
import dev.weir.core.replica.ReplicaProtocol.SequenceReply;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.LateMarkers;
import dev.weir.core.version.LateMarkers.Source;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Asks a partition's holders whether the source of one batch is the only node that would remove
 * some versions of this copy.
 *
 * <p>Invariant: {@link Source#ONLY_HOLDER} needs an answer from every other holder, and a quorum of
 * caught-up replicas among them and this node. A holder that does not answer ends all checks of the
 * batch, which therefore waits for one timeout at most.
 *
 * <p>Thread ownership: the event loop.
 */
final class HolderCheck implements SourceClassifier {
  private static final long TIMEOUT_MS = 1_000;

  private final Rpc rpc;
  private final Placement placement;
  private final List<NodeId> otherHolders;
  private final List<NodeId> quorumMembers;
  private boolean hasMissingReply;

  HolderCheck(RepairContext context, int partitionIndex, NodeId sourceId) {
    rpc = context.node().rpc();
    placement = context.getPlacement(partitionIndex);
    ClusterView view = Objects.requireNonNull(context.topology().getView());
    otherHolders =
        Stream.of(
                placement.replicas(),
                placement.getNextReplicas(),
                placement.fallbacks(),
                placement.formerHolders().nodes())
            .flatMap(List::stream)
            .distinct()
            .filter(it -> !it.equals(sourceId) && !it.equals(context.node().selfId()))
            .filter(it -> !view.isBanned(it))
            .toList();
    quorumMembers =
        placement.listQuorumMembers().stream()
            .filter(it -> !it.equals(sourceId) && !view.isBanned(it))
            .toList();
    hasMissingReply = !otherHolders.stream().allMatch(context.isPeerUsable());
  }

  @Override
  public CompletableFuture<Source> classifySource(Key key, KeyState copy, List<Version> versions) {
    if (hasMissingReply) {
      return CompletableFuture.completedFuture(Source.ANY_HOLDER);
    }
    // Only the epoch of a reply is used, which shows that the replica is caught up.
    var probe = new KeyEntry(key, KeyState.ofWrite(versions.get(0), VersionVector.EMPTY));
    return rpc.callAll(quorumMembers, ReplicaProtocol.CHECK_SEQUENCE, probe, TIMEOUT_MS)
        .thenCompose(
            replies -> {
              hasMissingReply |= replies.size() < quorumMembers.size();
              return hasCaughtUpQuorum(replies)
                  ? compareHolders(key, copy, versions)
                  : CompletableFuture.completedFuture(Source.ANY_HOLDER);
            });
  }

  private boolean hasCaughtUpQuorum(Map<NodeId, SequenceReply> replies) {
    return placement.isQuorum(
        replies.entrySet().stream()
            .filter(it -> it.getValue().epoch() == placement.epoch())
            .filter(it -> !it.getValue().needsAllReplicas())
            .mapToInt(it -> placement.getOwnerBit(it.getKey()))
            .sum());
  }

  private CompletableFuture<Source> compareHolders(Key key, KeyState copy, List<Version> versions) {
    return rpc.callAll(otherHolders, ReplicaProtocol.READ_METADATA, key, TIMEOUT_MS)
        .thenApply(
            states -> {
              hasMissingReply |= states.size() < otherHolders.size();
              boolean hasSecondHolder =
                  states.values().stream()
                      .anyMatch(
                          state ->
                              versions.stream()
                                  .anyMatch(it -> LateMarkers.removesVersion(copy, it, state)));
              return hasMissingReply || hasSecondHolder ? Source.ANY_HOLDER : Source.ONLY_HOLDER;
            });
  }
}
