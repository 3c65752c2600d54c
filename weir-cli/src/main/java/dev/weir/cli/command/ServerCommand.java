package dev.weir.cli.command;

import dev.weir.server.ServerOptions;
import dev.weir.server.WeirServer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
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

  @Option(
      names = "--listen",
      defaultValue = "127.0.0.1:7400",
      paramLabel = "HOST:PORT",
      description = "Clients use PORT, HTTP PORT+1 and peers PORT+2. Default: ${DEFAULT-VALUE}.")
  String listen;

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description = "The host that peers and clients connect to. Default: the --listen host.")
  @Nullable String advertise;

  @Option(
      names = "--seeds",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Client addresses of other nodes.")
  List<String> seeds = new ArrayList<>();

  @Option(names = "--zone", paramLabel = "ZONE", description = "The node's failure domain.")
  @Nullable String zone;

  @Option(
      names = "--host-id",
      paramLabel = "ID",
      description =
          "The physical host. By default, nodes with one advertised address or one kernel share a host.")
  @Nullable String hostId;

  @Option(names = "--config", paramLabel = "FILE", description = "A file of KEY=VALUE settings.")
  @Nullable Path configFile;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting; overrides --config.")
  List<String> overrides = new ArrayList<>();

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
    return WeirServer.run(
        ServerOptions.builder(dataDirectory, name, listen)
            .advertise(advertise)
            .seeds(seeds)
            .zone(zone)
            .hostId(hostId)
            .configFile(configFile)
            .overrides(overrides)
            .build());
  }
}
