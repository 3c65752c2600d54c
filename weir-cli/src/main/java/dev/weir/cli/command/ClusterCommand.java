package dev.weir.cli.command;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.weir.cli.local.ClusterOptions;
import dev.weir.cli.local.LocalCluster;
import dev.weir.cli.local.LocalNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code weir cluster}. */
@Command(
    name = "cluster",
    description = "Form a cluster, or run one on this machine.",
    subcommands = ClusterCommand.Start.class)
public final class ClusterCommand {
  private static final String PARTITIONS_HELP =
      "A power of two up to 16384, fixed for the cluster's life. Default: by node count.";

  static final class DirectoryOptions extends CommonOptions {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);

    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "The directory of the nodes' data, their logs and cluster.json.")
    Path directory;

    LocalCluster openCluster() {
      return new LocalCluster(
          directory,
          getTimeout(DEFAULT_TIMEOUT),
          readPassword(OPERATOR_PASSWORD_VARIABLE),
          /* detached= */ true);
    }

    void printResult(String message) {
      printMessage(JsonNodeFactory.instance.objectNode().put("message", message));
    }
  }

  @Command(
      name = "start",
      description = "Start one process per node on loopback, or start an existing DIR again.")
  static final class Start implements Runnable {
    @Mixin DirectoryOptions options;

    @Option(names = "--nodes", paramLabel = "N", description = "Default: 3.")
    @Nullable Integer nodeCount;

    @Option(
        names = "--base-port",
        paramLabel = "PORT",
        description = "Node n<i> uses three ports from PORT + 10*i. Default: 7400.")
    @Nullable Integer basePort;

    @Option(names = "--partitions", paramLabel = "P", description = PARTITIONS_HELP)
    @Nullable Integer partitionCount;

    @Option(
        names = "--set",
        paramLabel = "KEY=VALUE",
        description = "A setting of every node; kept for later starts.")
    Map<String, String> settings = new TreeMap<>();

    @Option(
        names = "--cpus-per-node",
        paramLabel = "N",
        description = "Pin each node to its own N CPUs, with taskset.")
    @Nullable Integer cpusPerNode;

    @Option(names = "--first-cpu", paramLabel = "K", description = "The first CPU of n0.")
    @Nullable Integer firstCpu;

    @Option(names = "--small", description = "Small heaps and buffers, for about 100 nodes.")
    @Nullable Boolean small;

    @Override
    public void run() {
      LocalCluster cluster = options.openCluster();
      ClusterOptions saved = cluster.findOptions().orElse(ClusterOptions.DEFAULTS);
      Map<String, String> allSettings = new TreeMap<>(saved.settings());
      allSettings.putAll(settings);
      ClusterOptions merged =
          new ClusterOptions(
              requireNonNullElse(nodeCount, saved.nodeCount()),
              requireNonNullElse(basePort, saved.basePort()),
              requireNonNullElse(partitionCount, saved.partitionCount()),
              allSettings,
              requireNonNullElse(cpusPerNode, saved.cpusPerNode()),
              requireNonNullElse(firstCpu, saved.firstCpu()),
              requireNonNullElse(small, saved.small()));
      List<LocalNode> members = cluster.start(merged);
      options.printResult(
          "%d nodes accept writes; next: weir status --host %s"
              .formatted(members.size(), members.get(0).getAddress()));
    }
  }

  @Command(name = "init", description = "Form the first ring from the started nodes.")
  void initCluster(
      @Mixin HostOptions options,
      @Option(
              names = "--expect-nodes",
              paramLabel = "N",
              description = "Wait until N nodes have started. Default: use those known now.")
          int expectedNodeCount,
      @Option(names = "--partitions", paramLabel = "P", description = PARTITIONS_HELP)
          int partitionCount) {
    options.printMessage(
        options
            .createChangeClient()
            .post(
                "/v1/cluster/init",
                Map.of("expect_nodes", expectedNodeCount, "partitions", partitionCount)));
  }

  @Command(name = "start-node", description = "Start one stopped node, whatever its data holds.")
  void startNode(
      @Parameters(paramLabel = "NAME", description = "n0, n1, ...") String name,
      @Mixin DirectoryOptions options) {
    LocalNode node = options.openCluster().startNode(name);
    options.printResult(
        "%s runs at %s, with PID %d".formatted(name, node.getAddress(), node.pid()));
  }

  @Command(name = "add-node", description = "Start the next node and join it to the ring.")
  void addNode(@Mixin DirectoryOptions options) {
    LocalCluster cluster = options.openCluster();
    options.printMessage(cluster.joinNode(cluster.startSpareNode()));
  }

  @Command(name = "stop", description = "Stop the nodes of DIR, paused ones too. The data stays.")
  void stopCluster(@Mixin DirectoryOptions options) {
    options.printResult("stopped " + options.openCluster().stop() + " nodes");
  }
}
