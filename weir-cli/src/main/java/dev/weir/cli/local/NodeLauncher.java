package dev.weir.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.cli.api.CommandException;
import dev.weir.core.replication.scheduler.Scheduler;
import dev.weir.server.ServerSettings;
import dev.weir.storage.state.StorageSettings;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts node processes through {@code bin/weir server}, which alone holds the JVM options. */
final class NodeLauncher {
  private static final int MAX_SEED_COUNT = 5;
  private static final int LOG_TAIL_BYTES = 2_000;

  /** A quarter of the default, which is sized for a node that has its cores to itself. */
  private static final int SMALL_FLOOR_BYTES_PER_SECOND = 128 << 10;

  private final Path directory;
  private final boolean detached;

  /**
   * @param detached whether nodes outlive this process; if false, they exit with it
   */
  NodeLauncher(Path directory, boolean detached) {
    this.directory = directory;
    this.detached = detached;
  }

  /** A started process and its entry in the cluster file. */
  record Launch(LocalNode node, Process process) {}

  static String getNodeName(int nodeIndex) {
    return "n" + nodeIndex;
  }

  /** {@code environment} overrides this process's variables and those of the options. */
  Launch launchNode(int nodeIndex, ClusterFile.State state, Map<String, String> environment) {
    ClusterOptions options = state.options();
    String name = getNodeName(nodeIndex);
    int port = options.getClientPort(nodeIndex);
    String dataDirectory = directory.resolve(name).toString();

    // Each program in this chain replaces itself with the next, so the PID is the JVM's.
    List<String> command = new ArrayList<>();
    command.add(isOnPath("setsid") ? "setsid" : "nohup");
    if (options.cpusPerNode() > 0) {
      int firstCpu = options.firstCpu() + nodeIndex * options.cpusPerNode();
      command.addAll(
          List.of("taskset", "-c", firstCpu + "-" + (firstCpu + options.cpusPerNode() - 1)));
    }
    // LocalNode.findProcess relies on the order of the first arguments.
    command.addAll(
        List.of(Launcher.getPath(), "server", "--data-dir", dataDirectory, "--name", name));
    command.addAll(List.of("--listen", LocalNode.HOST + ":" + port));
    command.addAll(List.of("--seeds", selectSeeds(nodeIndex, state)));
    Map<String, String> settings = new TreeMap<>();
    if (options.small()) {
      settings.putAll(StorageSettings.SMALL_FOOTPRINT);
      settings.put(Scheduler.FLOOR_RATE.name(), Integer.toString(SMALL_FLOOR_BYTES_PER_SECOND));
    } else if (options.cpusPerNode() == 0) {
      // On shared cores, one node's warm-up would delay the others' requests.
      settings.put(ServerSettings.WARM_UP.name(), "false");
    }
    settings.putAll(options.settings());
    settings.forEach((key, value) -> command.addAll(List.of("--set", key + "=" + value)));
    if (!detached) {
      command.add("--exit-with-pid=" + ProcessHandle.current().pid());
    }

    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile(name).toFile()));
    builder.environment().put("WEIR_NO_BUILD", "1");
    if (options.small()) {
      builder.environment().put("WEIR_FOOTPRINT", "small");
    }
    builder.environment().putAll(environment);
    try {
      Files.createDirectories(getLogFile(name).getParent());
      Process process = builder.start();
      return new Launch(new LocalNode(name, process.pid(), port, port + 1, dataDirectory), process);
    } catch (IOException e) {
      throw new CommandException("cannot start " + name + ": " + e.getMessage(), e);
    }
  }

  Path getLogFile(String nodeName) {
    return directory.resolve("logs").resolve(nodeName + ".log");
  }

  String readLogTail(String nodeName) {
    try (RandomAccessFile file = new RandomAccessFile(getLogFile(nodeName).toFile(), "r")) {
      byte[] tail = new byte[(int) Math.min(file.length(), LOG_TAIL_BYTES)];
      file.seek(file.length() - tail.length);
      file.readFully(tail);
      return new String(tail, UTF_8).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Other nodes, the running ones first. */
  private static String selectSeeds(int nodeIndex, ClusterFile.State state) {
    ClusterOptions options = state.options();
    Stream<Integer> runningPorts =
        state.nodes().stream().filter(LocalNode::isRunning).map(LocalNode::clientPort);
    Stream<Integer> allPorts =
        Stream.iterate(0, i -> i + 1).limit(options.nodeCount()).map(options::getClientPort);
    return Stream.concat(state.initialized() ? runningPorts : Stream.empty(), allPorts)
        .filter(port -> port != options.getClientPort(nodeIndex))
        .distinct()
        .limit(MAX_SEED_COUNT)
        .map(port -> LocalNode.HOST + ":" + port)
        .collect(Collectors.joining(","));
  }

  private static boolean isOnPath(String program) {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .anyMatch(entry -> Files.isExecutable(Path.of(entry, program)));
  }
}
