package dev.weir.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.Node;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.VersionRange;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.ring.Absence;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.Settings;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyLimits;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.check.OwnershipChecker;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.runtime.SimulatedNetwork;
import dev.weir.sim.runtime.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of production nodes in simulated time, for scenario tests. Nothing happens between
 * calls of the {@code run} and {@code wait} methods, which throw {@link AssertionError} on a
 * timeout, on an exception in any node, and when two views disagree about ownership.
 */
public final class SimulatedCluster {
  /** Node {@code i} is named {@code n<i>} and by default has a host of its own. */
  public static final class Builder {
    private final Map<String, String> settings = new HashMap<>();
    private long seed = 1;
    private int nodeCount = 5;
    private int partitionCount = 8;
    private int seedNodeCount = Integer.MAX_VALUE;
    private int zoneCount;
    private int nodesPerHost = 1;
    private boolean hasPreviousRelease;
    private int previousProtocolVersion;
    private KeyLimits keyLimits = KeyLimits.DEFAULT;
    private @Nullable Consumer<String> traceOutput;

    public Builder seed(long value) {
      seed = value;
      return this;
    }

    public Builder nodeCount(int value) {
      nodeCount = value;
      return this;
    }

    public Builder partitionCount(int value) {
      partitionCount = value;
      return this;
    }

    /** Puts node {@code i} into zone {@code i % value}. */
    /** Makes only the first {@code value} nodes seeds. Every node connects to each seed. */
    public Builder seedNodeCount(int value) {
      seedNodeCount = value;
      return this;
    }

    public Builder zoneCount(int value) {
      zoneCount = value;
      return this;
    }

    /** Gives consecutive nodes one advertised host. They still fail independently. */
    public Builder nodesPerHost(int value) {
      nodesPerHost = value;
      return this;
    }

    /** Starts the first nodes on the peer protocol of release 0.4.1. */
    public Builder previousRelease() {
      return previousRelease(7);
    }

    /** Starts the first nodes on a release whose only peer protocol is {@code protocolVersion}. */
    public Builder previousRelease(int protocolVersion) {
      previousProtocolVersion = protocolVersion;
      hasPreviousRelease = true;
      return this;
    }

    public Builder keyLimits(KeyLimits value) {
      keyLimits = value;
      return this;
    }

    public Builder setting(String name, String value) {
      settings.put(name, value);
      return this;
    }

    public Builder traceOutput(@Nullable Consumer<String> output) {
      traceOutput = output;
      return this;
    }

    /** Returns started nodes that have not formed a cluster. */
    public SimulatedCluster buildUninitialized() {
      var cluster = new SimulatedCluster(seed, new Settings(settings), keyLimits);
      cluster.previousProtocolVersion = previousProtocolVersion;
      cluster.zoneCount = zoneCount;
      cluster.nodesPerHost = nodesPerHost;
      cluster.seedNodeCount = seedNodeCount;
      if (traceOutput != null) {
        cluster.simulator.setTraceOutput(traceOutput);
      }
      for (int i = 0; i < nodeCount; i++) {
        cluster.createHost().setPreviousRelease(hasPreviousRelease);
      }
      cluster.hosts.forEach(SimulatedHost::start);
      return cluster;
    }

    /** Returns a cluster that accepts reads and writes. */
    public SimulatedCluster build() {
      SimulatedCluster cluster = buildUninitialized();
      cluster.callNode(
          cluster.getHost(0),
          node -> node.getOperations().initCluster(nodeCount, partitionCount, false));
      cluster.waitUntilConverged();
      return cluster;
    }
  }

  public static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(60);
  public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CONVERGENCE_POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration OPERATION_TIMEOUT = Duration.ofMinutes(2);

  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final Settings settings;
  private final KeyLimits keyLimits;
  private boolean hasScarceDiskSpace;
  private final List<SimulatedHost> hosts = new ArrayList<>();
  private final List<SimulatedHost> clones = new ArrayList<>();
  private int previousProtocolVersion;
  private OwnershipChecker ownershipChecker = new OwnershipChecker();
  private final Map<SimulatedHost, ClusterView> checkedViews = new HashMap<>();
  private final List<Consumer<ClusterView>> viewListeners = new ArrayList<>();
  private @Nullable ClusterView latestView;
  private long nextSequence;
  private int seedNodeCount;
  private int zoneCount;
  private int nodesPerHost;

  private SimulatedCluster(long seed, Settings settings, KeyLimits keyLimits) {
    this.keyLimits = keyLimits;
    settings.validate(Node.SETTINGS);
    this.simulator = new Simulator(seed);
    this.network = new SimulatedNetwork(simulator);
    this.settings = settings;
  }

  public static Builder builder() {
    return new Builder();
  }

  public KeyLimits getKeyLimits() {
    return keyLimits;
  }

  public Duration getAbsenceTimeout() {
    return Duration.ofMillis(settings.get(Absence.TIMEOUT_MS).orElseThrow());
  }

  public Simulator getSimulator() {
    return simulator;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public List<SimulatedHost> getHosts() {
    return List.copyOf(hosts);
  }

  public List<NodeId> getNodeIds() {
    return hosts.stream().map(SimulatedHost::getId).toList();
  }

  List<NodeId> getSeedNodeIds() {
    return getNodeIds().stream().limit(seedNodeCount).toList();
  }

  public SimulatedHost getHost(int index) {
    return hosts.get(index);
  }

  public SimulatedHost getHost(NodeId id) {
    return hosts.get(Integer.parseInt(id.name().substring(1)));
  }

  /** Starts another node, which has not joined the cluster. */
  public SimulatedHost addHost() {
    SimulatedHost host = createHost();
    host.start();
    return host;
  }

  /**
   * Starts {@code image} on a new machine, under the id of {@code original} and at another address.
   * {@link #getHosts} does not list the result.
   */
  public SimulatedHost startClone(SimulatedHost original, DiskImage image) {
    var descriptor = new NodeDescriptor(original.getId(), "clone" + clones.size(), 7400, "");
    network.registerClone(descriptor);
    var clone = new SimulatedHost(this, descriptor, settings);
    clones.add(clone);
    clone.setPreviousRelease(original.hasPreviousRelease());
    clone.replaceDisk(image);
    clone.start();
    return clone;
  }

  public List<SimulatedHost> getHostsAndClones() {
    List<SimulatedHost> machines = new ArrayList<>(hosts);
    machines.addAll(clones);
    return machines;
  }

  private SimulatedHost createHost() {
    String zone = zoneCount == 0 ? "" : "z" + hosts.size() % zoneCount;
    var descriptor =
        new NodeDescriptor(
            new NodeId("n" + hosts.size()), "h" + hosts.size() / nodesPerHost, 7400, zone);
    var host = new SimulatedHost(this, descriptor, settings);
    if (hasScarceDiskSpace) {
      host.getDisk().makeSpaceScarce();
    }
    hosts.add(host);
    return host;
  }

  /** Lets the present and future hosts purge, but leaves them room for spare copies. */
  public void makeDiskSpaceScarce() {
    hasScarceDiskSpace = true;
    hosts.forEach(host -> host.getDisk().makeSpaceScarce());
  }

  public boolean hasScarceDiskSpace() {
    return hasScarceDiskSpace;
  }

  VersionRange getPreviousVersions() {
    return new VersionRange(previousProtocolVersion, previousProtocolVersion);
  }

  /**
   * Upgrades the remaining hosts, and runs until every running member knows that the upgrade has
   * finished.
   */
  public void finishUpgrade() {
    getHostsAndClones().forEach(SimulatedHost::upgrade);
    runUntil(
        () ->
            hosts.stream()
                .filter(host -> host.isRunning() && !getView().isBanned(host.getId()))
                .filter(host -> getView().getMember(host.getId()) != null)
                .map(host -> host.getNode().getTopology().getView())
                .allMatch(view -> view != null && view.getControl().protocol().isCurrent()),
        CONVERGENCE_TIMEOUT);
  }

  /** Returns the newest view that any node has held. */
  public ClusterView getView() {
    return Objects.requireNonNull(latestView, "the cluster is not initialized");
  }

  /** After the loss of most voters' disks, forgets the views that no running node holds. */
  public void forgetLostViews() {
    ownershipChecker = new OwnershipChecker();
    checkedViews.clear();
    latestView = null;
    hosts.forEach(this::checkView);
  }

  /** Registers a callback for each new {@link #getView}. It runs inside the first node's task. */
  public void addViewListener(Consumer<ClusterView> listener) {
    viewListeners.add(listener);
  }

  void checkView(SimulatedHost host) {
    ClusterView view = host.getView();
    if (view == null) {
      return;
    }
    ClusterView previous = checkedViews.put(host, view);
    if (view.equals(previous)) {
      return;
    }
    ownershipChecker
        .checkView(view, previous)
        .ifPresent(violation -> simulator.fail(violation, null));
    if (latestView == null || view.getEpoch() > latestView.getEpoch()) {
      latestView = view;
      viewListeners.forEach(listener -> listener.accept(view));
    }
  }

  public Placement getPlacement(String key) {
    return getView().getPlacement(getView().getPartitionIndex(Key.of(key).getSlot()));
  }

  public List<SimulatedHost> getReplicas(String key) {
    return getPlacement(key).replicas().stream().map(this::getHost).toList();
  }

  public List<SimulatedHost> getFallbacks(String key) {
    return getPlacement(key).fallbacks().stream().map(this::getHost).toList();
  }

  /** Blocks every link to and from {@code host}, until {@link SimulatedNetwork#heal}. */
  public void isolateHost(SimulatedHost host) {
    for (SimulatedHost other : getHostsAndClones()) {
      network.blockLink(host.getAddress(), other.getAddress());
      network.blockLink(other.getAddress(), host.getAddress());
    }
  }

  /** Submits a put whose sequence is higher than any before, from the writer {@code "writer"}. */
  public Response<WriteOutcome> submitWrite(SimulatedHost coordinator, String key, String value) {
    return submitWrite(
        coordinator,
        new WriteRequest(
            Key.of(key), value.getBytes(UTF_8), "writer".getBytes(UTF_8), nextSequence++, null, 0));
  }

  public Response<WriteOutcome> submitWrite(SimulatedHost coordinator, WriteRequest request) {
    var response = new Response<WriteOutcome>();
    Node node = coordinator.getNode();
    long receivedNanos = coordinator.getLoop().getNanos();
    coordinator
        .getLoop()
        .execute(() -> node.getCoordinator().write(request, receivedNanos, response));
    return response;
  }

  public Response<ReadResult> submitRead(
      SimulatedHost coordinator, String key, boolean allowsStale) {
    var response = new Response<ReadResult>();
    Node node = coordinator.getNode();
    long receivedNanos = coordinator.getLoop().getNanos();
    coordinator
        .getLoop()
        .execute(
            () -> node.getCoordinator().read(Key.of(key), allowsStale, receivedNanos, response));
    return response;
  }

  /** Runs until {@code response} is a success or an error, which must take under 2 s. */
  public <T> Response<T> waitForResponse(Response<T> response) {
    runUntil(response::isDone, REQUEST_TIMEOUT);
    return response;
  }

  /** Runs {@link #submitWrite(SimulatedHost, String, String)} to its acknowledgement. */
  public WriteOutcome writeValue(SimulatedHost coordinator, String key, String value) {
    return waitForResponse(submitWrite(coordinator, key, value)).getResult();
  }

  /** Returns the siblings of a quorum read, newest first. */
  public List<String> readValues(SimulatedHost coordinator, String key) {
    return decodeValues(
        waitForResponse(submitRead(coordinator, key, false)).getResult().siblings());
  }

  /** Returns the values that {@code host} would still have after a power loss. */
  public List<String> getDurableValues(SimulatedHost host, String key) {
    KeyState state =
        host.getDisk().getImage().getState(getPlacement(key).partitionIndex(), Key.of(key));
    return decodeValues(state.versions());
  }

  /** Returns the values as text, without tombstones and freed values. */
  public static List<String> decodeValues(List<Version> versions) {
    return versions.stream()
        .map(Version::value)
        .filter(Objects::nonNull)
        .map(value -> new String(value, UTF_8))
        .toList();
  }

  /**
   * Runs {@code operation} on the node's loop until it completes.
   *
   * @throws java.util.concurrent.CompletionException if it fails
   */
  public <T> T callNode(SimulatedHost host, Function<Node, CompletableFuture<T>> operation) {
    CompletableFuture<T> result = submitCall(host, operation);
    runUntil(result::isDone, OPERATION_TIMEOUT);
    return result.join();
  }

  /** Starts {@code operation} on the node's loop. The future never completes after a crash. */
  public <T> CompletableFuture<T> submitCall(
      SimulatedHost host, Function<Node, CompletableFuture<T>> operation) {
    return CompletableFuture.completedFuture(host.getNode())
        .thenComposeAsync(operation, host.getLoop());
  }

  public void runFor(Duration duration) {
    simulator.runFor(duration);
  }

  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!simulator.tryRunUntil(condition, timeout)) {
      throw new AssertionError("the condition did not hold within timeout=" + timeout);
    }
  }

  public Duration waitUntilConverged() {
    return waitUntilConverged(key -> true);
  }

  /** Returns how long the selected keys took to converge, which must be at most 60 s. */
  public Duration waitUntilConverged(Predicate<Key> isSelected) {
    Duration elapsed = Duration.ZERO;
    while (true) {
      Optional<String> divergence = ConvergenceChecker.findDivergence(this, isSelected);
      if (divergence.isEmpty()) {
        return elapsed;
      }
      if (elapsed.compareTo(CONVERGENCE_TIMEOUT) >= 0) {
        throw new AssertionError("no convergence within " + elapsed + ": " + divergence.get());
      }
      runFor(CONVERGENCE_POLL_INTERVAL);
      elapsed = elapsed.plus(CONVERGENCE_POLL_INTERVAL);
    }
  }
}
