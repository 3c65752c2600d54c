package dev.weir.cli.local;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.Polling;
import dev.weir.cli.local.ClusterFile.State;
import dev.weir.cli.local.NodeLauncher.Launch;
import dev.weir.server.ServerSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of node processes on loopback. All of its state is in {@code DIR/cluster.json}, so any
 * number of instances and commands can control the same directory.
 */
public final class LocalCluster {
  /** The limit of waits that are a convenience, such as for full health once writes work. */
  private static final Duration OPTIONAL_WAIT_TIMEOUT = Duration.ofSeconds(20);

  private final Path directory;
  private final ClusterFile file;
  private final NodeLauncher launcher;
  private final Duration timeout;
  private final NodePoller poller;

  /**
   * @param timeout the limit of each wait for nodes
   * @param detached whether started nodes outlive this process
   */
  public LocalCluster(
      Path directory, Duration timeout, @Nullable String operatorPassword, boolean detached) {
    this.directory = directory.toAbsolutePath().normalize();
    this.file = new ClusterFile(this.directory);
    this.launcher = new NodeLauncher(this.directory, detached);
    this.timeout = timeout;
    this.poller = new NodePoller(launcher, timeout, operatorPassword);
  }

  /** The options of the last start; empty for a new directory. */
  public Optional<ClusterOptions> findOptions() {
    return file.readIfPresent().map(State::options);
  }

  public List<LocalNode> getNodes() {
    return file.read().nodes();
  }

  public LocalNode getNode(String name) {
    List<LocalNode> nodes = getNodes();
    return nodes.get(getNodeIndex(nodes, name));
  }

  public Path getLogFile(String nodeName) {
    return launcher.getLogFile(nodeName);
  }

  public String readLogTail(String nodeName) {
    return launcher.readLogTail(nodeName);
  }

  public AdminClient getAdminClient(LocalNode node) {
    return poller.getAdminClient(node);
  }

  /**
   * Starts every stopped node, forms the ring if that was never done, and returns when the cluster
   * accepts writes. On failure, stops the nodes that this call started.
   *
   * @return the members, which exclude removed and spare nodes
   */
  public List<LocalNode> start(ClusterOptions options) {
    ServerSettings.validateOverrides(
        options.settings().entrySet().stream().map(e -> e.getKey() + "=" + e.getValue()).toList());
    try {
      Files.createDirectories(directory);
    } catch (IOException e) {
      throw new CommandException("cannot create directory " + directory + ": " + e, e);
    }
    List<Launch> launches = new ArrayList<>();
    try {
      State state = file.callWithLock(() -> launchStoppedNodes(options, launches));
      poller.waitForNodes(state.nodes(), launches, "answer", status -> true);
      if (!state.initialized()) {
        formRing(state);
      }
      Polling.waitUntil(
          timeout,
          () ->
              state.nodes().stream().anyMatch(node -> poller.testNode(node, NodePoller::hasRing)));
      List<LocalNode> members = findRunningMembers();
      poller.waitForNodes(members, launches, "accept writes", NodePoller::hasRing);
      Polling.waitUntil(OPTIONAL_WAIT_TIMEOUT, () -> poller.isHealthy(members.get(0)));
      return members;
    } catch (RuntimeException e) {
      launches.forEach(launch -> launch.process().destroyForcibly().onExit().join());
      throw e;
    }
  }

  /** Starts a stopped node and waits until it answers. */
  public LocalNode startNode(String name) {
    return startNode(name, Map.of());
  }

  /** As {@link #startNode(String)}, with further variables for {@code bin/weir}. */
  public LocalNode startNode(String name, Map<String, String> environment) {
    // Reports a missing cluster file, where the lock would report a missing directory.
    file.read();
    Launch launch =
        file.callWithLock(
            () -> {
              State state = file.read();
              int index = getNodeIndex(state.nodes(), name);
              LocalNode node = state.nodes().get(index);
              if (node.isRunning()) {
                throw new CommandException(name + " is already running, with PID " + node.pid());
              }
              return launchNode(index, state, environment);
            });
    poller.waitForNodes(List.of(launch.node()), List.of(launch), "answer", status -> true);
    // A node with an empty directory needs a running peer to learn the ring, so this may time out.
    if (getNodes().stream().anyMatch(node -> !node.name().equals(name) && node.isRunning())) {
      Polling.waitUntil(
          OPTIONAL_WAIT_TIMEOUT, () -> poller.testNode(launch.node(), NodePoller::hasRing));
    }
    return launch.node();
  }

  /** Starts the next node, which waits outside the ring until it is added. */
  public LocalNode startSpareNode() {
    if (getNodes().stream().noneMatch(LocalNode::isRunning)) {
      throw new CommandException("no node in " + directory + " runs; run `weir cluster start`");
    }
    Launch launch =
        file.callWithLock(
            () -> {
              State state = file.read();
              return launchNode(state.nodes().size(), state, Map.of());
            });
    poller.waitForNodes(List.of(launch.node()), List.of(launch), "answer", status -> true);
    return launch.node();
  }

  /** Adds a spare node to the ring. Returns the API's reply once the transfers are scheduled. */
  public JsonNode joinNode(LocalNode node) {
    LocalNode member = findRunningMembers().get(0);
    return getAdminClient(member).post("/v1/nodes/" + node.name() + "/add");
  }

  /** Stops every node, paused ones too. Returns how many were running. */
  public int stop() {
    return NodeProcesses.stopNodes(getNodes());
  }

  /** Kills a node and deletes its data directory. */
  public void destroyNode(String name) {
    NodeProcesses.killNodes(List.of(getNode(name)));
    deleteRecursively(directory.resolve(name));
  }

  /** Kills every node, if there are any, and deletes their data directories. The logs stay. */
  public void destroy() {
    List<LocalNode> nodes =
        file.callWithLock(() -> file.readIfPresent().map(State::nodes).orElse(List.of()));
    NodeProcesses.killNodes(nodes);
    nodes.forEach(node -> deleteRecursively(directory.resolve(node.name())));
  }

  public static void deleteRecursively(Path root) {
    if (!Files.exists(root)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<LocalNode> findRunningMembers() {
    List<LocalNode> members = poller.findRunningMembers(getNodes());
    if (members.isEmpty()) {
      throw new CommandException("no running node in " + directory + " is a member of a ring");
    }
    return members;
  }

  private State launchStoppedNodes(ClusterOptions options, List<Launch> launches) {
    Optional<State> previous = file.readIfPresent();
    List<LocalNode> nodes = previous.map(State::nodes).orElse(List.of());
    previous.ifPresent(state -> checkRestartOptions(state, options));
    State state =
        new State(
            nodes.subList(0, Math.min(nodes.size(), options.nodeCount())),
            options,
            previous.map(State::initialized).orElse(false));
    int[] stoppedIndexes =
        IntStream.range(0, options.nodeCount())
            .filter(index -> index >= nodes.size() || !nodes.get(index).isRunning())
            .toArray();
    IntStream.of(stoppedIndexes).forEach(index -> checkPortsFree(index, options));
    for (int index : stoppedIndexes) {
      Launch launch = launchNode(index, state, Map.of());
      launches.add(launch);
      state = state.withNode(index, launch.node());
    }
    return state;
  }

  private void checkRestartOptions(State previous, ClusterOptions options) {
    ClusterOptions old = previous.options();
    if (!options.equals(old) && previous.nodes().stream().anyMatch(LocalNode::isRunning)) {
      throw new CommandException(
          "nodes in " + directory + " run with other options; run `weir cluster stop` first");
    }
    if (previous.initialized()
        && (options.nodeCount() != old.nodeCount()
            || options.basePort() != old.basePort()
            || options.partitionCount() != old.partitionCount())) {
      throw new CommandException(
          ("%s holds a cluster of %d nodes from port %d; --nodes, --base-port and --partitions"
                  + " cannot change (use `weir cluster add-node` or another --dir)")
              .formatted(directory, old.nodeCount(), old.basePort()));
    }
  }

  private Launch launchNode(int index, State state, Map<String, String> environment) {
    checkPortsFree(index, state.options());
    Launch launch = launcher.launchNode(index, state, environment);
    file.write(state.withNode(index, launch.node()));
    return launch;
  }

  private static void checkPortsFree(int nodeIndex, ClusterOptions options) {
    Ports.findUsedPort(options.getClientPort(nodeIndex))
        .ifPresent(
            port -> {
              throw new CommandException(
                  "cannot start %s: port %d is in use"
                      .formatted(NodeLauncher.getNodeName(nodeIndex), port));
            });
  }

  private void formRing(State state) {
    LocalNode first = state.nodes().get(0);
    // An earlier start may have been interrupted between forming the ring and recording that.
    if (state.nodes().stream().noneMatch(node -> poller.testNode(node, NodePoller::hasRing))) {
      getAdminClient(first)
          .post(
              "/v1/cluster/init",
              Map.of(
                  "expect_nodes", state.nodes().size(),
                  "partitions", state.options().partitionCount()));
    }
    file.callWithLock(
        () -> {
          State current = file.read();
          file.write(new State(current.nodes(), current.options(), true));
          return current;
        });
  }

  private int getNodeIndex(List<LocalNode> nodes, String name) {
    List<String> names = nodes.stream().map(LocalNode::name).toList();
    if (!names.contains(name)) {
      throw new CommandException("%s has no node '%s', only %s".formatted(directory, name, names));
    }
    return names.indexOf(name);
  }
}
