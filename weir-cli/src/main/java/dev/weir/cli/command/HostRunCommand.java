package dev.weir.cli.command;

import dev.weir.cli.host.FileSystemTables;
import dev.weir.cli.host.HostLayout;
import dev.weir.cli.host.HostResources;
import dev.weir.cli.host.NodeTemplate;
import dev.weir.cli.host.Supervisor;
import dev.weir.server.config.ConfigurationException;
import dev.weir.server.config.HostPort;
import dev.weir.server.logging.LogConfigurator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weir host run}. */
@Command(
    name = "run",
    sortOptions = false,
    description = {
      "Run and supervise this host's nodes in the foreground.",
      "Node I is named NAME-I, and listens on PORT + 10 * I."
    })
final class HostRunCommand implements Callable<Integer> {
  private static final Path HOST_NAME_FILE = Path.of("/proc/sys/kernel/hostname");

  @Option(
      names = "--data-dir",
      required = true,
      arity = "1..*",
      paramLabel = "DIR",
      description = "One directory per disk; created if missing.")
  List<Path> dataDirectories = new ArrayList<>();

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The prefix of the node names. Default: --host-id, or else the host name.")
  @Nullable String name;

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "Size the host for N cores and their share of the memory. Default: all.")
  @Nullable Integer coreCount;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Default: one per 2 cores at the first start, and unchanged afterwards.")
  @Nullable Integer nodeCount;

  @Mixin NodeOptions options;

  @Override
  public Integer call() {
    try {
      Supervisor supervisor = createSupervisor();
      Runtime.getRuntime().addShutdownHook(new Thread(() -> exitProcess(supervisor), "shutdown"));
      return supervisor.runNodes();
    } catch (RuntimeException e) {
      LogConfigurator.stopLogging(); // Writes the queued lines, which name a failed disk.
      throw e;
    }
  }

  private Supervisor createSupervisor() {
    options.loadSettings();
    HostResources resources = HostResources.detect(coreCount);
    var template =
        new NodeTemplate(
            HostPort.parse("--listen", options.listen),
            options.listSharedArguments(),
            options::loadSettings,
            resources);
    HostLayout layout =
        HostLayout.open(
            new HostLayout.Request(
                dataDirectories,
                name,
                this::getDefaultName,
                nodeCount,
                resources.chooseNodeCount(dataDirectories.size())),
            node -> {
              template.checkMemory(node);
              options.createBuilder(
                  node.dataDirectory(), node.name(), template.getListenAddress(node));
            });
    return new Supervisor(
        layout.groupByProcess(),
        nodes -> {
          for (HostLayout.HostNode node : nodes) {
            layout.mountPoints().requireMountedDisk(node, FileSystemTables.SYSTEM);
          }
          return template.createProcessBuilder(nodes, layout.nodes().size());
        },
        System.err::println);
  }

  private String getDefaultName() {
    try {
      return options.hostId != null ? options.hostId : Files.readAllLines(HOST_NAME_FILE).get(0);
    } catch (IOException e) {
      throw new ConfigurationException("cannot read " + HOST_NAME_FILE + "; pass --name", e);
    }
  }

  /** The JVM's own exit status after SIGTERM would be 143. */
  private static void exitProcess(Supervisor supervisor) {
    int status = supervisor.stopNodes();
    LogConfigurator.stopLogging();
    Runtime.getRuntime().halt(status);
  }
}
