package dev.weir.core.cluster.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weir.core.codec.Codec;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.Setting;
import dev.weir.core.store.StoreStatus;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cools down slow, stalled and unreachable nodes, and probes them for their return. It tracks this
 * node, its replication peers, and any other node that a request went to recently.
 *
 * <p>Limits are multiples of the median latency, so a cluster that is slow everywhere cools no one.
 *
 * <p>Thread ownership: the event loop.
 */
public final class PeerHealth {
  /**
   * Turning this off exists to measure what the cool-down is worth; see journal/cool-down.md.
   * Unreachable peers are skipped either way.
   */
  public static final Setting<Boolean> ENABLED = Setting.ofBoolean("cool_down.enabled", true);

  public static final Setting<Long> SLOW_LATENCY_MS =
      Setting.ofLong("cool_down.slow_latency_ms", 15, 1, 10_000);
  public static final Setting<Integer> WINDOW_REQUEST_COUNT =
      Setting.ofInt("peer.window_requests", 8_192, 1, Integer.MAX_VALUE);
  public static final Setting<Long> WINDOW_BYTES =
      Setting.ofLong("peer.window_bytes", 48L << 20, 1 << 20, Long.MAX_VALUE);
  public static final List<Setting<?>> SETTINGS =
      List.of(ENABLED, SLOW_LATENCY_MS, WINDOW_REQUEST_COUNT, WINDOW_BYTES);

  /** This node's opinion of {@code node}. {@code reason} is null while it is healthy. */
  public record PeerStatus(
      NodeId node,
      PeerState state,
      @Nullable CoolDownReason reason,
      double latencyMs,
      int pendingRequestCount) {}

  public record Status(long coolDownCount, boolean clockSkewed, List<PeerStatus> peers) {}

  /** The response follows a disk sync. */
  private static final RpcMethod<Boolean, Boolean> PROBE =
      new RpcMethod<>(
          7,
          "probe",
          TrafficClass.FOREGROUND,
          MessageSafety.CONTROL,
          MessageSafety.CONTROL,
          Codec.BOOLEAN,
          Codec.BOOLEAN);

  private static final Logger LOG = LoggerFactory.getLogger(PeerHealth.class);
  private static final long INTERVAL_MS = 100;
  private static final int REFERENCE_MEMBER_COUNT = 4;

  /** Heartbeats that report a healthy disk are sent in every third interval only. */
  private static final int HEALTHY_HEARTBEAT_INTERVAL_COUNT = 3;

  private static final long PROBE_TIMEOUT_MS = 1_000;
  private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(200);
  static final long SILENCE_NANOS = MILLISECONDS.toNanos(1_000);
  private static final long IDLE_PROBE_NANOS = MILLISECONDS.toNanos(2_000);
  private static final long REQUEST_TIMEOUT_NANOS = MILLISECONDS.toNanos(2_000);
  private static final long RETENTION_NANOS = MILLISECONDS.toNanos(30_000);

  private final NodeContext context;
  private final Topology topology;
  private final CoolDownGossip gossip;
  private final boolean isEnabled;
  private final long minSlowNanos;
  private final int windowRequestCount;
  private final long windowBytes;
  private final Map<NodeId, Peer> peers = new LinkedHashMap<>();
  private Set<NodeId> replicationPeers = new LinkedHashSet<>();

  /**
   * A removed node gets neither heartbeats nor gossip, but still steers clients. An absent member
   * has no replication peers with which to compare its disk.
   */
  private Set<NodeId> probedMembers = Set.of();

  private int slowLocalIntervalCount;
  private long medianLatencyNanos;
  private long lastTickNanos;
  private long intervalCount;
  private int skippedHeartbeatCount;
  private long coolDownCount;
  private boolean hasDirectWrites;

  public PeerHealth(NodeContext context, Topology topology) {
    this.context = context;
    this.topology = topology;
    gossip = new CoolDownGossip(context);
    isEnabled = context.settings().get(ENABLED);
    minSlowNanos = MILLISECONDS.toNanos(context.settings().get(SLOW_LATENCY_MS));
    windowRequestCount = context.settings().get(WINDOW_REQUEST_COUNT);
    windowBytes = context.settings().get(WINDOW_BYTES);
  }

  public void start() {
    context.messenger().register(Heartbeat.TYPE, this::handleHeartbeat);
    context.messenger().addPeerUnreachableListener(this::handleUnreachable);
    context
        .rpc()
        .register(
            PROBE, (sender, unused) -> context.store().syncClientWrites().thenApply(x -> true));
    gossip.start();
    topology.addListener(this::updateReplicationPeers);
    updateReplicationPeers();
    lastTickNanos = context.loop().getNanos();
    context.loop().scheduleRepeating(INTERVAL_MS, this::runInterval);
  }

  /** Returns the record of {@code node}, and starts to track it if necessary. */
  public Peer getPeer(NodeId node) {
    Peer peer = peers.get(node);
    if (peer == null) {
      var window = new RequestWindow(windowRequestCount, windowBytes);
      var readWindow = new RequestWindow(windowRequestCount, windowBytes);
      peer = new Peer(node, window, readWindow, context.loop().getNanos());
      peers.put(node, peer);
    }
    return peer;
  }

  /** Records this node's durable-write latency for a write that a client sent to it directly. */
  public void recordDirectWrite(long latencyNanos, long nowNanos) {
    getPeer(context.selfId()).recordDurableWrite(latencyNanos, nowNanos);
    hasDirectWrites = true;
  }

  public List<Peer> listTrackedPeers() {
    return List.copyOf(peers.values());
  }

  /** Takes a sample of the durable-write latency of {@code peer}, unless one is being taken. */
  public void requestProbe(Peer peer) {
    if (!peer.isProbePending) {
      sendProbe(peer, context.loop().getNanos());
    }
  }

  /** Returns {@code HEALTHY} for a node that is not tracked. */
  public PeerState getState(NodeId node) {
    Peer peer = peers.get(node);
    return peer == null ? PeerState.HEALTHY : peer.getState();
  }

  public boolean isUsable(NodeId node) {
    return getState(node) != PeerState.COOLING;
  }

  /** Like {@link #isUsable}, but also follows the peers of a node that is not monitored here. */
  public boolean isUsableForClients(NodeId node) {
    return isUsable(node) && (replicationPeers.contains(node) || !gossip.isCooled(node));
  }

  /** Returns true also for a node that is cooled down for its disk but still answers. */
  public boolean isReachable(NodeId node) {
    Peer peer = peers.get(node);
    return peer == null || peer.isReachable();
  }

  /** Returns whether this node and its replication peers are healthy, and have been measured. */
  public boolean areAllPeersHealthy() {
    return peers.values().stream()
        .filter(this::isMonitored)
        .allMatch(
            peer -> peer.getState() == PeerState.HEALTHY && peer.hasSample() && !peer.isSuspect());
  }

  /** Returns whether every partition of this node has a quorum of usable replicas without it. */
  public boolean areOtherReplicasUsable() {
    return replicationPeers.stream().allMatch(this::isUsable);
  }

  /** Returns whether a partition of this node has another replica that is cooled down. */
  public boolean isRequiredByQuorum() {
    ClusterView view = topology.getView();
    return view != null
        && !areOtherReplicasUsable() // That also covers transfer targets, but is much cheaper.
        && view.getOwnedPartitions(context.selfId()).stream()
            .flatMap(partitionIndex -> view.getPlacement(partitionIndex).replicas().stream())
            .anyMatch(replica -> !replica.equals(context.selfId()) && !isUsable(replica));
  }

  /** It holds also while so many disks are slow that this node is not cooled down. */
  public boolean isLocalDiskSlow() {
    return !isUsable(context.selfId()) || slowLocalIntervalCount >= Peer.SLOW_INTERVAL_LIMIT;
  }

  /** Returns the durable-write latency above which a node is slow among its peers. */
  public long getSlowLatencyNanos() {
    return computeSlowLimitNanos(medianLatencyNanos);
  }

  private long computeSlowLimitNanos(long referenceNanos) {
    return Math.max(minSlowNanos, 3 * referenceNanos);
  }

  private void compareWithFastestPeer(Peer self) {
    long fastestNanos =
        Stream.concat(replicationPeers.stream(), probedMembers.stream())
            .mapToLong(node -> getPeer(node).getMeanLatencyNanos())
            .filter(latencyNanos -> latencyNanos > 0)
            .min()
            .orElse(self.getLatencyNanos());
    boolean isSlow = self.getLatencyNanos() > computeSlowLimitNanos(fastestNanos);
    slowLocalIntervalCount = isSlow ? slowLocalIntervalCount + 1 : 0;
  }

  /** Returns the median of the peers' mean durable-write latencies, or 0 before any sample. */
  public long getMedianLatencyNanos() {
    return medianLatencyNanos;
  }

  public Status getStatus() {
    List<PeerStatus> peerStatuses =
        peers.values().stream()
            .map(
                peer ->
                    new PeerStatus(
                        peer.getId(),
                        peer.getState(),
                        peer.getReason(),
                        peer.getLatencyNanos() / 1e6,
                        peer.getPendingCount()))
            .toList();
    return new Status(coolDownCount, context.clock().isSkewed(), peerStatuses);
  }

  private void updateReplicationPeers() {
    ClusterView view = topology.getView();
    if (view != null) {
      Set<NodeId> previousPeers = replicationPeers;
      replicationPeers = new LinkedHashSet<>(view.getPeers(context.selfId()));
      for (NodeId node : replicationPeers) {
        Peer peer = getPeer(node);
        // A new replication peer had no reason to send heartbeats so far.
        if (!previousPeers.contains(node) && peer.isReachable()) {
          peer.lastHeardNanos = context.loop().getNanos();
        }
      }
      probedMembers =
          new LinkedHashSet<>(listProbedMembers(view).stream().map(Member::id).toList());
      probedMembers.forEach(this::getPeer);
      getPeer(context.selfId());
    }
  }

  private List<Member> listProbedMembers(ClusterView view) {
    if (view.isBanned(context.selfId())) {
      return view.getMembers();
    }
    return view.getMemberList().hasState(context.selfId(), MemberState.ABSENT)
        ? view.getMemberList().getMembers(MemberState.ACTIVE).stream()
            .limit(REFERENCE_MEMBER_COUNT)
            .toList()
        : List.of();
  }

  private void handleHeartbeat(NodeId sender, Heartbeat heartbeat) {

    Peer peer = peers.get(sender);
    if (peer != null) {
      peer.lastHeartbeat = heartbeat;
      peer.lastHeardNanos = context.loop().getNanos();
    }
  }

  private void handleUnreachable(NodeId node) {
    Peer peer = peers.get(node);
    if (peer != null) {
      long nowNanos = context.loop().getNanos();
      coolDown(peer, CoolDownReason.UNREACHABLE, nowNanos);
      peer.abandonRequests(0, nowNanos);
    }
  }

  private void runInterval() {
    long nowNanos = context.loop().getNanos();
    // After a pause of this process, every peer looks stalled until its replies have been read.
    boolean wasPaused = nowNanos - lastTickNanos > MILLISECONDS.toNanos(INTERVAL_MS * 3 / 2);
    lastTickNanos = nowNanos;
    sendHeartbeats();
    ClusterView view = topology.getView();
    if (view != null && ++intervalCount % (CoolDownGossip.ROUND_MS / INTERVAL_MS) == 0) {
      gossip.runRound(view, this::isUsable);
    }
    peers.values().removeIf(peer -> isObsolete(peer, nowNanos));
    medianLatencyNanos = computeMedianLatencyNanos();
    // Direct writes give no sample of any peer, so each interval then needs a probe.
    long maxSampleAgeNanos =
        hasDirectWrites ? MILLISECONDS.toNanos(INTERVAL_MS / 2) : IDLE_PROBE_NANOS;
    hasDirectWrites = false;
    for (Peer peer : List.copyOf(peers.values())) {
      long probeAgeNanos = wasPaused ? 0 : peer.getProbeAgeNanos(nowNanos);
      if (peer.closeInterval(getSlowLatencyNanos(), probeAgeNanos)
          && peer.getId().equals(context.selfId())) {
        compareWithFastestPeer(peer);
      }
      if (!wasPaused) {
        evaluatePeer(peer, nowNanos);
      }
      peer.abandonRequests(REQUEST_TIMEOUT_NANOS, nowNanos);
      boolean needsSample =
          !peer.isUsable()
              || peer.isSuspect()
              // A peer sends no heartbeats if its own view has no partition with this node.
              || (isMonitored(peer) && nowNanos - peer.lastHeardNanos > SILENCE_NANOS / 2)
              || (isProbed(peer)
                  && (!peer.hasSample() || nowNanos - peer.lastSampleNanos > maxSampleAgeNanos));
      if (needsSample && !peer.isProbePending) {
        sendProbe(peer, nowNanos);
      }
    }
  }

  private void sendHeartbeats() {
    StoreStatus store = context.store().getStatus();
    var heartbeat = new Heartbeat(store.oldestPendingSyncMs(), store.error() != null);
    Peer self = getPeer(context.selfId());
    if (!isHealthy(heartbeat)
        || !isHealthy(self.lastHeartbeat)
        || ++skippedHeartbeatCount >= HEALTHY_HEARTBEAT_INTERVAL_COUNT) {
      skippedHeartbeatCount = 0;

      for (NodeId node : replicationPeers) {
        context.messenger().send(node, Heartbeat.TYPE, heartbeat);
      }
    }
    self.lastHeartbeat = heartbeat;
    self.lastHeardNanos = lastTickNanos;
  }

  /** Returns whether {@code heartbeat} gives its recipient no reason for a cool-down. */
  private static boolean isHealthy(@Nullable Heartbeat heartbeat) {
    return heartbeat != null
        && !heartbeat.hasDiskError()
        && MILLISECONDS.toNanos(heartbeat.oldestPendingSyncMs()) <= MIN_STALL_NANOS;
  }

  private void evaluatePeer(Peer peer, long nowNanos) {
    CoolDownReason reason = findCoolDownReason(peer, nowNanos);
    peer.isFailing = reason != null;
    if (reason == null) {
      PeerState previousState = peer.getState();
      peer.advanceRecovery(nowNanos);
      if (peer.getState() != previousState) {
        LOG.info("node {} is {}", peer.getId(), peer.getState());
      }
    } else if (!reason.isCapped()
        || !peer.isUsable()
        || (isEnabled && tryAdmitCoolDown(nowNanos))) {
      coolDown(peer, reason, nowNanos);
    }
  }

  private @Nullable CoolDownReason findCoolDownReason(Peer peer, long nowNanos) {
    long waitNanos =
        Math.max(peer.getWindow().getOldestAgeNanos(nowNanos), peer.getProbeAgeNanos(nowNanos));
    boolean expectsMessage =
        Math.max(waitNanos, peer.getReadWindow().getOldestAgeNanos(nowNanos)) > SILENCE_NANOS / 2
            || isMonitored(peer)
            || !peer.isReachable();
    if (expectsMessage && nowNanos - peer.lastHeardNanos > SILENCE_NANOS + medianLatencyNanos) {
      return CoolDownReason.UNREACHABLE;
    }
    Heartbeat heartbeat = isMonitored(peer) ? peer.lastHeartbeat : null;
    if (heartbeat != null) {
      if (heartbeat.hasDiskError()) {
        return CoolDownReason.DISK_ERROR;
      }
      waitNanos = Math.max(waitNanos, MILLISECONDS.toNanos(heartbeat.oldestPendingSyncMs()));
    }
    if (waitNanos > Math.max(MIN_STALL_NANOS, 8 * medianLatencyNanos)) {
      return CoolDownReason.STALLED;
    }
    return peer.isSlow() ? CoolDownReason.SLOW : null;
  }

  private void coolDown(Peer peer, CoolDownReason reason, long nowNanos) {
    if (peer.isUsable()) {
      coolDownCount++;
      LOG.info(
          "node {} is COOLING: reason={}, latencyMs={}, medianLatencyMs={}",
          peer.getId(),
          reason,
          NANOSECONDS.toMillis(peer.getLatencyNanos()),
          NANOSECONDS.toMillis(medianLatencyNanos));
    }
    peer.coolDown(reason, nowNanos);
  }

  private void sendProbe(Peer peer, long nowNanos) {
    peer.isProbePending = true;
    peer.probeStartNanos = nowNanos;
    context
        .rpc()
        .call(
            peer.getId(),
            PROBE,
            true,
            PROBE_TIMEOUT_MS + NANOSECONDS.toMillis(4 * medianLatencyNanos))
        .whenComplete(
            (unused, failure) -> {
              peer.isProbePending = false;
              long endNanos = context.loop().getNanos();
              if (failure == null) {
                // Below the limit for cooling, so that a peer near that limit does not flap.
                long fastLimitNanos = Math.max(minSlowNanos * 4 / 5, 2 * medianLatencyNanos);
                peer.recordProbe(endNanos - nowNanos, fastLimitNanos, endNanos);
              } else {
                peer.recordFailedProbe();
              }
            });
  }

  /** Cooled peers count too, so that the median follows a cluster that has become slow. */
  private long computeMedianLatencyNanos() {
    long[] latencies =
        peers.values().stream()
            .mapToLong(Peer::getMeanLatencyNanos)
            .filter(latency -> latency > 0)
            .sorted()
            .toArray();
    return latencies.length == 0 ? 0 : latencies[latencies.length / 2];
  }

  /** At the cap, a failing peer replaces one that only awaits its return. */
  private boolean tryAdmitCoolDown(long nowNanos) {
    List<Peer> cooledPeers =
        peers.values().stream()
            .filter(peer -> !peer.isUsable() && Objects.requireNonNull(peer.getReason()).isCapped())
            .toList();
    if (cooledPeers.size() < Math.max(1, peers.size() / 3)) {
      return true;
    }
    for (Peer peer : cooledPeers) {
      if (!peer.isFailing) {
        peer.endCoolDownEarly(nowNanos);
        LOG.info("node {} is {}", peer.getId(), peer.getState());
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code peer} sends heartbeats to this node. */
  private boolean isMonitored(Peer peer) {
    return replicationPeers.contains(peer.getId()) || peer.getId().equals(context.selfId());
  }

  private boolean isProbed(Peer peer) {
    return isMonitored(peer) || probedMembers.contains(peer.getId());
  }

  private boolean isObsolete(Peer peer, long nowNanos) {
    return !isProbed(peer)
        && peer.getPendingCount() == 0
        && nowNanos - peer.lastUsedNanos > RETENTION_NANOS;
  }
}
