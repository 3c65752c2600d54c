package dev.weir.cli.command;

import dev.weir.core.runtime.Settings;
import dev.weir.server.ServerOptions;
import dev.weir.server.ServerSettings;
import dev.weir.server.config.Configuration;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code weir server} and {@code weir host run} share. */
final class NodeOptions {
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

  ServerOptions.Builder createBuilder(Path dataDirectory, String name, String listenAddress) {
    return ServerOptions.builder(dataDirectory, name, listenAddress)
        .advertise(advertise)
        .seeds(seeds)
        .zone(zone)
        .hostId(hostId)
        .configFile(configFile)
        .overrides(overrides);
  }

  Settings loadSettings() {
    return Configuration.loadSettings(ServerSettings.ALL, configFile, overrides);
  }

  /** Returns the arguments for all of these options but {@code --listen}. */
  List<String> listSharedArguments() {
    List<String> arguments = new ArrayList<>();
    addArgument(arguments, "--advertise", advertise);
    addArgument(arguments, "--zone", zone);
    addArgument(arguments, "--host-id", hostId);
    addArgument(arguments, "--config", configFile);
    seeds.forEach(seed -> addArgument(arguments, "--seeds", seed));
    overrides.forEach(override -> addArgument(arguments, "--set", override));
    return arguments;
  }

  private static void addArgument(List<String> arguments, String option, @Nullable Object value) {
    if (value != null) {
      arguments.add(option + "=" + value);
    }
  }
}
