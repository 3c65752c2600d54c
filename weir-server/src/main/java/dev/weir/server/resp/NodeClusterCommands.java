package dev.weir.server.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.version.ContextToken;
import dev.weir.core.version.Key;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.ClusterFingerprint;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.RespWriter;
import dev.weir.protocol.Slots;
import dev.weir.server.data.Arguments;
import dev.weir.server.data.RequestException;
import dev.weir.server.health.ClusterStatus;
import dev.weir.server.health.HealthSource;
import dev.weir.server.health.Readiness;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes the cluster as one node sees it. Thread ownership: the event loop only. */
final class NodeClusterCommands extends ClusterCommands {
  /** Exceeds the period of the Java client's topology refresh. */
  private static final long CLIENT_REFRESH_MS = 15_000;

  private final Topology topology;
  private final HealthSource health;
  private @Nullable SlotMap cachedSlotMap;
  private long departureAgeMs;

  NodeClusterCommands(
      NodeId selfId, Topology topology, HealthSource health, Executor loop, boolean usesTls) {
    super(selfId, loop, usesTls);
    this.topology = topology;
    this.health = health;
  }

  @Override
  Readiness getReadiness() {
    return health.getReadiness();
  }

  @Override
  ClusterStatus getStatus() {
    ClusterView view = topology.getView();
    return view == null
        ? ClusterStatus.UNKNOWN
        : new ClusterStatus(
            view.getMembers().size(),
            view.getEpoch(),
            view.getPartitionCount(),
            getSlotMap(health::isUsable, health::isResponding).countSlotsWithQuorum(),
            computeFingerprint(view.getClusterId()));
  }

  /** The Java client finds out by itself if the peers are down, but not if this node is cut off. */
  @Override
  SlotMap getSlotTable() {
    return getSlotMap(
        isIsolated() ? id -> !id.equals(selfId) : health::isUsable, health::isResponding);
  }

  /**
   * Returns a {@code MOVED} error once this node has left the cluster, and null before. A stock
   * cluster client keeps its slot table after any other reply.
   */
  @Override
  @Nullable ReplyWriter findRedirect(byte[] key) {
    if (!health.hasDeparted()) {
      return null;
    }
    int slot = Slots.getSlot(key);
    NodeDescriptor primary = getSlotMap().getRedirectTarget(requireView().getPartitionIndex(slot));
    String error = "MOVED " + slot + " " + primary.host() + ":" + primary.clientPort();
    return (output, version) -> RespWriter.writeError(output, error);
  }

  @Override
  void recordTick(long intervalMs) {
    departureAgeMs = health.hasDeparted() ? departureAgeMs + intervalMs : 0;
  }

  /** Returns whether this node has left, and a Java client's topology can still list it. */
  @Override
  boolean hasDepartedRecently() {
    return health.hasDeparted() && departureAgeMs < CLIENT_REFRESH_MS;
  }

  /** Returns true from the start of this node's removal, and while it has no usable peer. */
  @Override
  boolean isUnsuitable() {
    ClusterView view = topology.getView();
    return health.hasDeparted()
        || health.isDraining()
        || (view != null && (view.getMemberList().isLeaving(selfId) || isIsolated()));
  }

  ReplyWriter listReplicas(byte[] key) {
    int slot = Arguments.parseKey(key).getSlot();
    ClusterView view = requireView();
    return ReplyWriter.ofArray(
        view.getPlacement(view.getPartitionIndex(slot)).replicas().stream()
            .map(replica -> ReplyWriter.ofText(replica.name()))
            .toList());
  }

  static String computeFingerprint(long clusterId) {
    var key = new Key(ClusterFingerprint.KEY.getBytes(US_ASCII));
    return new String(ContextToken.encode(clusterId, key, VersionVector.EMPTY), US_ASCII);
  }

  private boolean isIsolated() {
    List<NodeId> peers = requireView().getPeers(selfId);
    return !peers.isEmpty() && peers.stream().noneMatch(health::isUsable);
  }

  /**
   * A stock client uses only the primary of a range. So an isolated node names the peers that may
   * still run. If fewer than two may, no write can succeed, and it names itself, for {@code STALE}
   * reads and prompt errors.
   */
  @Override
  SlotMap getSlotMap() {
    List<NodeId> peers = requireView().getPeers(selfId);
    if (isIsolated()
        && peers.stream().filter(health::mayBePartitioned).count() >= Placement.QUORUM_SIZE) {
      Predicate<NodeId> mayRun = id -> !peers.contains(id) || health.mayBePartitioned(id);
      return getSlotMap(mayRun.and(id -> !id.equals(selfId)), mayRun);
    }
    return getSlotMap(health::isUsable, health::isResponding);
  }

  private SlotMap getSlotMap(Predicate<NodeId> isPreferred, Predicate<NodeId> isOnline) {
    ClusterView view = requireView();
    Set<NodeId> unusableIds =
        view.getMembers().stream()
            .map(Member::id)
            .filter(id -> view.isBanned(id) || !isPreferred.test(id))
            .collect(Collectors.toSet());
    Set<NodeId> failedIds =
        unusableIds.stream()
            .filter(id -> view.isBanned(id) || !isOnline.test(id))
            .collect(Collectors.toSet());
    if (cachedSlotMap == null || !cachedSlotMap.matchesView(view, unusableIds, failedIds)) {
      cachedSlotMap = new SlotMap(selfId, view, unusableIds, failedIds);
    }
    return cachedSlotMap;
  }

  private ClusterView requireView() {
    ClusterView view = topology.getView();
    if (view == null) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE, "this node is not in a cluster yet; see weir cluster init");
    }
    return view;
  }
}
