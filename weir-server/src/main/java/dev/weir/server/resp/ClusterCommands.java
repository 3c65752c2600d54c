package dev.weir.server.resp;

import static dev.weir.server.resp.SessionCommands.matchesSubcommand;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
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
import dev.weir.server.health.HealthSource;
import dev.weir.server.health.Readiness;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code CLUSTER}, {@code PING} and {@code KV.REPLICAS}. Thread ownership: the event loop only. */
final class ClusterCommands {
  /** Exceeds the period of the Java client's topology refresh. */
  private static final long CLIENT_REFRESH_MS = 15_000;

  private static final ReplyWriter PONG = ReplyWriter.ofStatus("PONG");

  private final NodeId selfId;
  private final Topology topology;
  private final HealthSource health;
  private final Executor loop;
  private final boolean usesTls;
  private @Nullable SlotMap cachedSlotMap;
  private long departureAgeMs;

  ClusterCommands(
      NodeId selfId, Topology topology, HealthSource health, Executor loop, boolean usesTls) {
    this.selfId = selfId;
    this.topology = topology;
    this.health = health;
    this.loop = loop;
    this.usesTls = usesTls;
  }

  /** Returns null if it finishes {@code call} later. */
  @Nullable ReplyWriter startSubcommand(Session session, Call call, byte[][] arguments) {
    if (!matchesSubcommand(arguments, "INFO", 0)) {
      return runSubcommand(arguments);
    }
    if (health.getReadiness() == Readiness.READY) {
      return describeState(true);
    }
    // The Java client of 0.3.0 disconnects at "fail", and then has no STALE reads. It gets routing
    // notices instead, for which it asks later in the same packet.
    loop.execute(
        () ->
            session.replies.finishCall(
                call, describeState(session.acceptsRoutingNotices && topology.getView() != null)));
    return null;
  }

  /**
   * Libraries validate connections with {@code PING}, so it fails only where no command works any
   * more. A cluster client refreshes its slot table after {@code CLUSTERDOWN}.
   */
  ReplyWriter answerPing(byte[][] arguments) {
    Readiness readiness = health.getReadiness();
    if (readiness.isTerminal()) {
      return (output, version) ->
          RespWriter.writeError(output, "CLUSTERDOWN " + readiness.getDescription());
    }
    return arguments.length == 1 ? PONG : ReplyWriter.ofBytes(arguments[1]);
  }

  ReplyWriter runSubcommand(byte[][] arguments) {
    if (matchesSubcommand(arguments, "SLOTS", 0)) {
      return getSlotMap().getSlotsReply();
    }
    if (matchesSubcommand(arguments, "SLOTTABLE", 0)) {
      // The Java client finds out by itself if the peers are down, but not if this node is cut off.
      return getSlotMap(isIsolated() ? id -> !id.equals(selfId) : health::isUsable).getTableReply();
    }
    if (matchesSubcommand(arguments, "SHARDS", 0)) {
      return getSlotMap().createShardsReply(usesTls);
    }
    if (matchesSubcommand(arguments, "NODES", 0)) {
      return getSlotMap().getNodesReply();
    }
    if (matchesSubcommand(arguments, "MYID", 0)) {
      return ReplyWriter.ofText(SlotMap.computeHexId(selfId));
    }
    if (matchesSubcommand(arguments, "KEYSLOT", 1)) {
      return ReplyWriter.ofInteger(Slots.getSlot(arguments[2]));
    }
    throw SessionCommands.createSubcommandError(
        arguments, "CLUSTER SLOTS|SLOTTABLE|SHARDS|NODES|INFO|MYID|KEYSLOT key");
  }

  /**
   * Returns a {@code MOVED} error once this node has left the cluster, and null before. A stock
   * cluster client keeps its slot table after any other reply.
   */
  @Nullable ReplyWriter findRedirect(byte[] key) {
    if (!health.hasDeparted()) {
      return null;
    }
    int slot = Slots.getSlot(key);
    NodeDescriptor primary = getSlotMap().getRedirectTarget(requireView().getPartitionIndex(slot));
    String error = "MOVED " + slot + " " + primary.host() + ":" + primary.clientPort();
    return (output, version) -> RespWriter.writeError(output, error);
  }

  void recordTick(long intervalMs) {
    departureAgeMs = health.hasDeparted() ? departureAgeMs + intervalMs : 0;
  }

  /** Returns whether this node has left, and a Java client's topology can still list it. */
  boolean hasDepartedRecently() {
    return health.hasDeparted() && departureAgeMs < CLIENT_REFRESH_MS;
  }

  /** Returns true from the start of this node's removal, and while it has no usable peer. */
  boolean isUnsuitable() {
    ClusterView view = topology.getView();
    return health.hasDeparted()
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

  private ReplyWriter describeState(boolean isOk) {
    ClusterView view = topology.getView();
    int assignedCount = view == null ? 0 : Slots.SLOT_COUNT;
    int okCount = isOk ? getSlotMap().countSlotsWithQuorum() : 0;
    return ReplyWriter.ofText(
        """
        cluster_state:%s\r
        cluster_slots_assigned:%s\r
        cluster_slots_ok:%s\r
        cluster_slots_pfail:%s\r
        cluster_slots_fail:%s\r
        cluster_known_nodes:%6$s\r
        cluster_size:%6$s\r
        cluster_current_epoch:%7$s\r
        cluster_my_epoch:%7$s\r
        %8$s:%9$s\r
        """
            .formatted(
                isOk ? "ok" : "fail",
                assignedCount,
                okCount,
                isOk ? assignedCount - okCount : 0,
                isOk ? 0 : assignedCount,
                view == null ? 1 : view.getMembers().size(),
                view == null ? 0 : view.getEpoch(),
                ClusterFingerprint.INFO_FIELD,
                view == null ? "" : computeFingerprint(view.getClusterId())));
  }

  static String computeFingerprint(long clusterId) {
    var key = new Key(ClusterFingerprint.KEY.getBytes(US_ASCII));
    return new String(ContextToken.encode(clusterId, key, VersionVector.EMPTY), US_ASCII);
  }

  private boolean isIsolated() {
    List<NodeId> peers = requireView().getPeers(selfId);
    return !peers.isEmpty() && peers.stream().noneMatch(health::isUsable);
  }

  private SlotMap getSlotMap() {
    return getSlotMap(health::isUsable);
  }

  private SlotMap getSlotMap(Predicate<NodeId> isPreferred) {
    ClusterView view = requireView();
    Set<NodeId> unusableIds =
        view.getMembers().stream()
            .map(Member::id)
            .filter(id -> view.isBanned(id) || !isPreferred.test(id))
            .collect(Collectors.toSet());
    Set<NodeId> failedIds =
        unusableIds.stream()
            .filter(id -> view.isBanned(id) || !health.isResponding(id))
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
