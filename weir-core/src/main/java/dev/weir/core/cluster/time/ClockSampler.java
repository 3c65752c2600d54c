package dev.weir.core.cluster.time;

import static dev.weir.core.clock.ClusterWallClock.MAX_ROUND_TRIP_MS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weir.core.clock.AgeSnapshot;
import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.clock.ClusterWallClock;
import dev.weir.core.clock.StampState;
import dev.weir.core.codec.Codec;
import dev.weir.core.context.NodeContext;
import dev.weir.core.migration.cluster.Format1Guard;
import dev.weir.core.net.AddressRule;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.StampRule;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.LegacyExpiry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Feeds {@link ClusterWallClock} with other nodes' wall clocks. It asks for them, because only a
 * round trip bounds a sample's age: a one-way message may have waited in a queue for any time.
 *
 * <p>The answers also carry the peers' {@link ClusterMonotonicClock}. That clock is started only if
 * two replicas find that neither has one: from wall time in a new cluster, and from the latest
 * timestamp after an upgrade from format 1.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ClockSampler {
  /**
   * @param ages null in most samples, because only a node that has stopped needs a peer's
   * @param legacyExpiry null if it is empty
   */
  record Sample(
      long wallClockMs,
      StampState stamps,
      @Nullable AgeSnapshot ages,
      @Nullable LegacyExpiry legacyExpiry,
      long format1WatermarkMs,
      long format1TimeMs,
      Format1Guard.@Nullable PartitionWatermarks format1Partitions) {}

  /** The request says whether it needs {@link Sample#format1Partitions}. */
  private static final RpcMethod<Boolean, Sample> GET_TIME =
      new RpcMethod<>(
          19,
          "get time",
          TrafficClass.FOREGROUND,
          new MessageSafety(AddressRule.ANY, StampRule.EXEMPT),
          new MessageSafety(AddressRule.ANY, StampRule.EXEMPT),
          Codec.BOOLEAN,
          Codec.json(Sample.class));

  private static final long TICK_MS = 100;
  private static final int VERIFIED_INTERVAL_TICKS = 20;

  private static final int AGES_INTERVAL_TICKS = 300;

  /** A node with few or no partitions still needs enough samples for a median. */
  private static final int MIN_SOURCE_COUNT = 8;

  /** How far the timestamps of format 1 can exceed the start of their latest time bucket. */
  private static final long MAX_FORMAT_1_LEAD_MS = HashTree.BUCKET_WIDTH_MS;

  private final NodeContext context;
  private final EventLoop loop;
  private final Topology topology;
  private final Format1Guard format1Guard;

  private final Set<NodeId> pendingSources = new HashSet<>();

  /** The stopped peers that have answered while this clock is stopped too. */
  private final Set<NodeId> stoppedPeers = new LinkedHashSet<>();

  /** The sources until there is a view, so that its download and the first samples overlap. */
  private final Set<NodeId> initialSources = new LinkedHashSet<>();

  /** Further sources until the stamp clock has started, since it may reach none of the others. */
  private final Set<NodeId> connectedPeers = new LinkedHashSet<>();

  /** The sources whose latest request, sent with a view, has ended; true if it was answered. */
  private final Map<NodeId, Boolean> answersBySource = new HashMap<>();

  /** The latest timestamp known to be in a directory without a stamp clock, or 0. */
  private long format1TimeMs;

  /** The peers that were sent the ages in this interval, on their present connections. */
  private final Set<NodeId> peersWithAges = new HashSet<>();

  /** Whether a sample, even an overdue one, has shown that the cluster has a stamp clock. */
  private boolean hasSeenPeerClock;

  private boolean hasReadFormat1Time;
  private long tickCount;

  public ClockSampler(NodeContext context, Topology topology) {
    this.context = context;
    this.loop = context.loop();
    this.topology = topology;
    this.format1Guard = new Format1Guard(context, topology.getView());
  }

  public static CompletableFuture<StampState> fetchStampState(NodeContext context, NodeId peer) {
    return context.rpc().call(peer, GET_TIME, false, MAX_ROUND_TRIP_MS).thenApply(Sample::stamps);
  }

  /** Completes when this node's directory is known not to predate an upgrade from format 1. */
  public CompletableFuture<Void> awaitDirectoryCheck() {
    return format1Guard.awaitCheck();
  }

  public void start() {

    readFormat1Time();
    context
        .rpc()
        .register(
            GET_TIME,
            (sender, needsPartitions) ->
                CompletableFuture.completedFuture(createSample(sender, needsPartitions)));
    topology.addListener(this::handleViewChange);
    context.messenger().addPeerIdentifiedListener(this::handlePeerIdentified);
    loop.scheduleRepeating(
        TICK_MS,
        () -> {
          if (++tickCount % VERIFIED_INTERVAL_TICKS == 0) {
            sampleSources();
          } else {
            sampleIfUnverified();
          }
          if (tickCount % AGES_INTERVAL_TICKS == 0) {
            peersWithAges.clear();
          }
          sampleStoppedPeers();
        });
    sampleSources();
  }

  /** A node whose disk fails can still take its clock from a peer. */
  private void readFormat1Time() {
    Futures.handleOutcome(
        loop,
        format1Guard.readLatestTimestamp(topology.getView()),
        timeMs -> {
          format1TimeMs = Math.max(format1TimeMs, timeMs);
          hasReadFormat1Time = true;
        },
        failure -> loop.scheduleMillis(TICK_MS, this::readFormat1Time));
  }

  /** A horizon from a view without {@code requester} could pass the state that it is given. */
  private Sample createSample(NodeId requester, boolean needsPartitions) {
    ClusterView view = topology.getView();
    boolean isMember = view != null && view.getMember(requester) != null;
    LegacyExpiry legacyExpiry = context.stamps().getLegacyExpiry();
    return new Sample(
        loop.getWallClockMillis(),
        isMember ? context.stamps().getState() : StampState.NOT_STARTED,
        isMember && peersWithAges.add(requester) ? context.stamps().getAges().takeSnapshot() : null,
        legacyExpiry.equals(LegacyExpiry.NONE) ? null : legacyExpiry,
        format1Guard.getClusterWatermarkMs(),
        format1TimeMs,
        needsPartitions ? format1Guard.getOwnWatermarks() : null);
  }

  private void handlePeerIdentified(NodeDescriptor descriptor) {
    NodeId peer = descriptor.id();
    peersWithAges.remove(peer);
    if (!context.stamps().isStarted()) {
      connectedPeers.add(peer);
    }
    if (topology.getView() == null && initialSources.size() < MIN_SOURCE_COUNT) {
      initialSources.add(peer);
    }
    sampleIfUnverified();
    // The two may acknowledge writes together, although neither is a clock source of the other.
    ClusterView view = topology.getView();
    if (view != null
        && context.stamps().isStarted()
        && !context.stamps().isConfirmed()
        && view.getMemberList().getSortedUnbannedIds().contains(peer)
        && pendingSources.add(peer)) {
      sampleSource(peer);
    }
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
    if (!context.clock().isVerified()
        || (context.stamps().isStarted() && context.stamps().needsSamples())
        || (topology.getView() != null && !context.stamps().isStarted())) {
      sampleSources();
    }
  }

  private void sampleSources() {
    ClusterView view = topology.getView();
    Map<NodeId, String> hostsBySource = new LinkedHashMap<>();
    if (view == null) {
      initialSources.forEach(source -> hostsBySource.put(source, source.name()));
    } else {
      selectSources(view, hostsBySource);
    }
    context.clock().setPeerHosts(hostsBySource);
    answersBySource.keySet().retainAll(hostsBySource.keySet());

    hostsBySource.keySet().stream()
        .filter(pendingSources::add)
        .toList()
        .forEach(this::sampleSource);
  }

  /** An estimate of the downtime needs a second answer, also from a peer that is no source. */
  private void sampleStoppedPeers() {
    List<NodeId> peers = stoppedPeers.stream().filter(pendingSources::add).toList();
    peers.forEach(stoppedPeers::remove);
    peers.forEach(this::sampleSource);
  }

  /** Selects the replication peers, and this node's successors on the ring if those are few. */
  private void selectSources(ClusterView view, Map<NodeId, String> hostsBySource) {
    view.getPeers(context.selfId()).forEach(peer -> addSource(view, peer, hostsBySource));
    List<Member> members = view.getMembers();
    int ownIndex = view.getMemberList().getIndex(context.selfId());
    for (int i = 1; i <= members.size() && hostsBySource.size() < MIN_SOURCE_COUNT; i++) {
      addSource(view, members.get(Math.floorMod(ownIndex + i, members.size())).id(), hostsBySource);
    }
    if (context.stamps().isStarted()) {
      connectedPeers.clear();
    }
    connectedPeers.forEach(peer -> addSource(view, peer, hostsBySource));
  }

  /** As for copies, each node counts as a host in a cluster of fewer than three hosts. */
  private void addSource(ClusterView view, NodeId node, Map<NodeId, String> hostsBySource) {
    Member member = view.getMember(node);
    if (member == null || node.equals(context.selfId()) || view.isBanned(node)) {
      return;
    }
    if (!view.spansThreeHosts()) {
      hostsBySource.put(node, node.name());
    } else if (!topology.sharesHost(view, node, context.selfId())) {
      hostsBySource.put(
          node,
          hostsBySource.keySet().stream()
              .filter(source -> topology.sharesHost(view, node, source))
              .findFirst()
              .map(hostsBySource::get)
              .orElseGet(() -> view.getHostId(member)));
    }
  }

  private void sampleSource(NodeId source) {
    long sentNanos = loop.getNanos();
    long sentWallClockMs = loop.getWallClockMillis();

    boolean hadView = topology.getView() != null;
    Futures.detachFuture(
        loop,
        Futures.toOptional(
                loop,
                context
                    .rpc()
                    .call(source, GET_TIME, !format1Guard.awaitCheck().isDone(), MAX_ROUND_TRIP_MS))
            .thenAccept(
                sample -> {
                  pendingSources.remove(source);
                  if (sample.isPresent()
                      && !format1Guard.checkPeerWatermark(
                          source,
                          sample.get().format1WatermarkMs(),
                          sample.get().format1Partitions(),
                          topology.getView())) {
                    return;
                  }
                  sample.ifPresentOrElse(
                      it -> recordSample(source, it, sentNanos, sentWallClockMs),
                      () -> context.clock().recordMissedSample(source));
                  hasSeenPeerClock |= sample.filter(it -> it.stamps().stampMs() != 0).isPresent();
                  if (hadView && !context.stamps().isStarted() && !hasSeenPeerClock) {
                    answersBySource.put(source, sample.isPresent());
                    startFirstStampClock();
                  }
                  if (context.stamps().isStarted()) {
                    format1Guard.passCheck();
                  }
                }));
  }

  private void recordSample(NodeId source, Sample sample, long sentNanos, long sentWallClockMs) {
    format1TimeMs = Math.max(format1TimeMs, sample.format1TimeMs());
    // After a pause, a response can run before its overdue timeout. Only wall time shows a
    // suspension.
    long roundTripMs = NANOSECONDS.toMillis(loop.getNanos() - sentNanos);
    boolean isTimely =
        Math.max(roundTripMs, loop.getWallClockMillis() - sentWallClockMs) <= MAX_ROUND_TRIP_MS;
    // A clock that started from an overdue sample would lag, and accept the writes of that time.
    if (isTimely || context.stamps().isStarted()) {
      context.stamps().adoptState(sample.stamps());
    }
    if (sample.ages() != null) {
      context.stamps().getAges().adoptSnapshot(sample.ages(), /* elapsedMs= */ 0);
    }
    if (sample.legacyExpiry() != null) {
      context.stamps().adoptLegacyExpiry(sample.legacyExpiry());
    }
    if (isTimely) {
      context.clock().recordPeerTime(source, sample.wallClockMs() + roundTripMs / 2);
      context.stamps().recordSample(source, sample.stamps(), this::includesOtherMembers);
      if (context.stamps().isStopped() && sample.stamps().isStopped()) {
        stoppedPeers.add(source);
      }
    }
  }

  private boolean includesOtherMembers(Set<NodeId> nodes) {
    ClusterView view = topology.getView();
    return view != null
        && view.getMemberList().getSortedUnbannedIds().stream()
            .allMatch(member -> member.equals(context.selfId()) || nodes.contains(member));
  }

  private void startFirstStampClock() {
    if (!hasReadFormat1Time
        || !context.clock().isConfirmed()
        || !answersBySource.keySet().containsAll(pendingSources)
        || !isReplica(context.selfId())
        || answersBySource.entrySet().stream()
            .noneMatch(it -> it.getValue() && isReplica(it.getKey()))) {
      return;
    }
    long wallMs = context.clock().getMillis();
    long watermarkMs = format1Guard.getClusterWatermarkMs();
    long graceMs = context.settings().get(ClusterMonotonicClock.GRACE);
    // Format 1 kept its watermarks a grace period behind, but the upgrade may raise that setting.
    long estimateMs =
        watermarkMs == 0 ? 0 : watermarkMs + Math.min(graceMs, Bounds.DEFAULT_GRACE_MS);
    long dataTimeMs = Math.max(format1TimeMs, watermarkMs);
    // A start ahead of real time would end TTLs early. The median tolerates one wrong input.
    long medianMs = LongStream.of(wallMs, dataTimeMs, estimateMs).sorted().toArray()[1];
    long stampMs = dataTimeMs == 0 ? wallMs : Math.max(medianMs, watermarkMs);
    // The horizon passes the markers that any replica had forgotten; see Format1Conversion.
    long horizonMs = watermarkMs == 0 ? 0 : Math.min(stampMs, watermarkMs + graceMs);
    if (dataTimeMs != 0) {
      long importEndMs = stampMs + MAX_FORMAT_1_LEAD_MS;
      var downtime = new LegacyExpiry.Downtime(importEndMs, stampMs - wallMs);
      context
          .stamps()
          .adoptLegacyExpiry(
              new LegacyExpiry(
                  List.of(), List.of(downtime), importEndMs, LegacyExpiry.Restores.NONE));
    }
    context
        .stamps()
        .getAges()
        .adoptSnapshot(AgeSnapshot.ofStamps(horizonMs, stampMs), /* elapsedMs= */ 0);
    context.stamps().adoptState(StampState.createInitial(stampMs, horizonMs));
  }

  private boolean isReplica(NodeId node) {
    ClusterView view = topology.getView();
    return view != null && !view.getOwnedPartitions(node).isEmpty();
  }
}
