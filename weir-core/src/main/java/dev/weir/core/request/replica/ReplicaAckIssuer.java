package dev.weir.core.request.replica;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.protocol.direct.ReplicaAck;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides what this node's replies to direct requests are worth. A client has no view, so the
 * replica makes the checks that a coordinator would make with its own.
 *
 * <p>Invariant: two votes are a quorum only if a coordinator with the view of their epoch would
 * count the same two replies as one.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ReplicaAckIssuer {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final NodeDescriptor self;
  private final NodeId selfId;
  private final ClusterMonotonicClock stamps;
  private final Topology topology;
  private final Replica replica;
  private @Nullable ClusterView cachedView;

  /** By partition in {@link #cachedView}; 0 if this node has no vote. */
  private int[] hostMasks = new int[0];

  /** By hash: the members whose copy can be a second one beside this node's. */
  private final Long2ObjectMap<NodeId> fallbacksByHash = new Long2ObjectOpenHashMap<>();

  public ReplicaAckIssuer(NodeContext context, Topology topology, Replica replica) {
    this.self = context.self();
    this.selfId = context.selfId();
    this.stamps = context.stamps();
    this.topology = topology;
    this.replica = replica;
  }

  /** It covers the address, so that no view takes a replaced process for its successor. */
  public static long hashNode(NodeDescriptor node) {
    long hash =
        HASHER.hashLongLongLongToLong(
            HASHER.hashCharsToLong(node.id().name()),
            HASHER.hashCharsToLong(node.host()),
            node.clientPort());
    return (int) hash | 1; // A frame carries 32 bits, and 0 stands for no fallback.
  }

  /**
   * As {@link #getVote}, for a write that the client has also sent to {@code fallbackHash}. The
   * vote is provisional while the copy is not caught up.
   */
  public long getWriteVote(int partitionIndex, long fallbackHash) {
    long vote = getVote(partitionIndex);
    if (vote == ReplicaAck.NONE) {
      vote =
          ReplicaAck.makeProvisional(
              createVote(partitionIndex, replica.getCopyEpoch(partitionIndex)));
    }
    NodeId fallback = fallbacksByHash.get(fallbackHash);
    return fallback != null && requireView().getHolders().countsCopy(partitionIndex, fallback)
        ? ReplicaAck.approveFallback(vote)
        : vote;
  }

  /** Call once this node has stored a write as its fallback. A former holder gives no receipt. */
  public long getReceipt(int partitionIndex) {
    ClusterView view = requireView();
    return view.getHolders().countsCopy(partitionIndex, selfId)
        ? ReplicaAck.createReceipt(view.getClusterId(), view.getPlacement(partitionIndex).epoch())
        : ReplicaAck.NONE;
  }

  private ClusterView requireView() {
    return Objects.requireNonNull(topology.getView());
  }

  /**
   * As {@link #getVote}, for a read. The votes of two replicas match only in one period of their
   * stamp clocks, so one that has resumed from a memory snapshot forms no quorum, whatever the
   * client checks.
   */
  public long getReadVote(Placement placement) {
    long vote = getVote(placement.partitionIndex());
    return ReplicaAck.bindToPeriod(
        vote,
        HASHER.hashLongToLong(stamps.getMeasuredMillis() / ClusterMonotonicClock.FLOOR_LAG_MS));
  }

  public long getVote(int partitionIndex) {
    return createVote(partitionIndex, replica.getQuorumEpoch(partitionIndex));
  }

  @SuppressWarnings("ReferenceEquality") // Views are immutable.
  private long createVote(int partitionIndex, long epoch) {
    ClusterView view = topology.getView();
    if (view == null || epoch == ReplicaProtocol.NO_EPOCH) {
      return ReplicaAck.NONE;
    }
    if (view != cachedView) {
      cachedView = view;
      hostMasks = new int[view.getPartitionCount()];
      for (int index : view.getOwnedPartitions(selfId)) {
        hostMasks[index] = computeHostMask(view, view.getPlacement(index));
      }
      fallbacksByHash.clear();
      view.getHolders().findRelatedNodes(selfId).stream()
          .map(view::getMember)
          .filter(Objects::nonNull)
          .map(Member::descriptor)
          .filter(
              node ->
                  !node.id().equals(selfId)
                      && view.acceptsHints(node.id())
                      && !view.isBanned(node.id())
                      && !view.sharesHost(node.id(), selfId))
          .forEach(node -> fallbacksByHash.put(hashNode(node), node.id()));
    }
    int hostMask = hostMasks[partitionIndex];
    return hostMask == 0
        ? ReplicaAck.NONE
        : ReplicaAck.createVote(view.getClusterId(), epoch, hostMask);
  }

  /**
   * A fenced placement needs a joint quorum. A ban does not raise the epoch, and the banned replica
   * may not know of it, so the other two must not vote. Only a coordinator can compare an
   * unrecorded host with that of the other copy.
   */
  private int computeHostMask(ClusterView view, Placement placement) {
    if (placement.isFenced()
        || view.hasUnrecordedHost(self)
        || view.getHolders().isWithdrawn(placement, selfId)
        || placement.replicas().stream().anyMatch(view::isBanned)) {
      return 0;
    }
    List<NodeId> replicas = placement.replicas().stream().sorted().toList();
    int hostMask = 0;
    for (int index = 0; index < replicas.size(); index++) {
      NodeId node = replicas.get(index);
      hostMask |= node.equals(selfId) || view.sharesHost(node, selfId) ? 1 << index : 0;
    }
    return hostMask;
  }
}
