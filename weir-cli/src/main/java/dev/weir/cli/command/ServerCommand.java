package dev.weir.cli.command;

import dev.weir.cli.warmup.ServerWarmUp;
import dev.weir.server.NodeProcess;
import dev.weir.server.ServerOptions;
import dev.weir.storage.DataDirectory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weir server}. */
@Command(name = "server", sortOptions = false, description = "Run one node in the foreground.")
public final class ServerCommand implements Callable<Integer> {
  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The node's data directory; created if missing.")
  Path dataDirectory;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "The node's name, unique in the cluster.")
  String name;

  @Mixin NodeOptions options;

  /** Set by {@code weir host run}, which starts the node again whenever it exits. */
  @Option(names = "--supervised", hidden = true)
  boolean isSupervised;

  /** Set by {@code weir host run}: the directory, name and address of each further node. */
  @Option(names = "--further-node", arity = "3", hidden = true)
  List<String> furtherNodeArguments = new ArrayList<>();

  /** Ties a temporary cluster's nodes to the process that controls them, even if it is killed. */
  @Option(names = "--exit-with-pid", hidden = true)
  @Nullable Long controllerPid;

  @Override
  public Integer call() {
    if (controllerPid != null) {
      Runnable halt = () -> Runtime.getRuntime().halt(1);
      ProcessHandle.of(controllerPid)
          .ifPresentOrElse(controller -> controller.onExit().thenRun(halt), halt);
    }
    boolean isRestart = DataDirectory.belongsToNode(dataDirectory);
    List<ServerOptions> nodes = new ArrayList<>();
    nodes.add(createOptions(dataDirectory, name, options.listen));
    for (var arguments = furtherNodeArguments.iterator(); arguments.hasNext(); ) {
      nodes.add(createOptions(Path.of(arguments.next()), arguments.next(), arguments.next()));
    }
    return NodeProcess.runNodes(
        nodes, server -> ServerWarmUp.start(server, dataDirectory, isRestart));
  }

  private ServerOptions createOptions(Path directory, String nodeName, String listenAddress) {
    return options
        .createBuilder(directory, nodeName, listenAddress)
        .supervised(isSupervised)
        .build();
  }
}
