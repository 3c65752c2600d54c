package dev.weir.core.health;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.context.ClusterClock;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.EventLoop;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Feeds {@link ClusterClock} with other nodes' wall clocks. It asks for them, because only a round
 * trip bounds a sample's age: a one-way message may have waited in a queue for any time.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ClockSampler {
  private static final Codec<Long> MILLIS_CODEC =
      Codec.of((millis, output) -> Wire.writeVarLong(output, millis), Wire::readVarLong);

  /** The request's value is unused. */
  private static final RpcMethod<Long, Long> GET_TIME =
      new RpcMethod<>(19, "get time", TrafficClass.FOREGROUND, MILLIS_CODEC, MILLIS_CODEC);

  private static final long MAX_ROUND_TRIP_MS = 1_000;
  private static final long TICK_MS = 100;
  private static final int VERIFIED_INTERVAL_TICKS = 20;

  /** A node with few or no partitions still needs enough samples for a median. */
  private static final int MIN_SOURCE_COUNT = 8;

  private final NodeContext context;
  private final EventLoop loop;
  private final Topology topology;
  private final Set<NodeId> pendingSources = new HashSet<>();

  /** The sources until there is a view, so that its download and the first samples overlap. */
  private final Set<NodeId> initialSources = new LinkedHashSet<>();

  private long tickCount;

  public ClockSampler(NodeContext context, Topology topology) {
    this.context = context;
    this.loop = context.loop();
    this.topology = topology;
  }

  public void start() {
    context
        .rpc()
        .register(
            GET_TIME,
            (sender, unused) -> CompletableFuture.completedFuture(loop.getWallClockMillis()));
    topology.addListener(this::handleViewChange);
    context.messenger().addPeerIdentifiedListener(peer -> handlePeerIdentified(peer.id()));
    loop.scheduleRepeating(
        TICK_MS,
        () -> {
          if (++tickCount % VERIFIED_INTERVAL_TICKS == 0) {
            sampleSources();
          } else {
            sampleIfUnverified();
          }
        });
    sampleSources();
  }

  private void handlePeerIdentified(NodeId peer) {
    if (topology.getView() == null && initialSources.size() < MIN_SOURCE_COUNT) {
      initialSources.add(peer);
    }
    sampleIfUnverified();
  }

  /** The first view drops the samples of initial sources that it does not select. */
  private void handleViewChange() {
    if (initialSources.isEmpty()) {
      sampleIfUnverified();
    } else {
      initialSources.clear();
      sampleSources();
    }
  }

  private void sampleIfUnverified() {
    if (!context.clock().isVerified()) {
      sampleSources();
    }
  }

  private void sampleSources() {
    ClusterView view = topology.getView();
    Set<NodeId> sources = view == null ? initialSources : selectSources(view);
    context.clock().retainPeers(sources);
    sources.stream().filter(pendingSources::add).forEach(this::sampleSource);
  }

  /** Returns the replication peers, and this node's successors on the ring if those are few. */
  private Set<NodeId> selectSources(ClusterView view) {
    Set<NodeId> sources = new LinkedHashSet<>(view.getPeers(context.selfId()));
    List<Member> members = view.getMembers();
    int ownIndex = view.getRoster().getIndex(context.selfId());
    for (int i = 1; i <= members.size() && sources.size() < MIN_SOURCE_COUNT; i++) {
      NodeId node = members.get(Math.floorMod(ownIndex + i, members.size())).id();
      if (!node.equals(context.selfId()) && !view.isBanned(node)) {
        sources.add(node);
      }
    }
    return sources;
  }

  private void sampleSource(NodeId source) {
    long sentNanos = loop.getNanos();
    context
        .rpc()
        .call(source, GET_TIME, 0L, MAX_ROUND_TRIP_MS)
        .whenComplete(
            (wallClockMs, failure) -> {
              pendingSources.remove(source);
              // After a pause of this process, a response can run before its overdue timeout.
              long roundTripMs = NANOSECONDS.toMillis(loop.getNanos() - sentNanos);
              if (failure == null && roundTripMs <= MAX_ROUND_TRIP_MS) {
                context.clock().recordPeerTime(source, wallClockMs + roundTripMs / 2);
              }
            });
  }
}
