package dev.weir.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.weir.cli.api.HostClient;
import dev.weir.cli.host.HostRestart;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code weir host}. */
@Command(
    name = "host",
    subcommands = HostRunCommand.class,
    description = "Run, add, restart and remove all nodes of a host.")
public final class HostCommand {
  private static final String ID_HELP = "The host's --host-id, or else its advertised address.";
  private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(10);

  @Command(name = "add", description = "Join the started nodes of a host.")
  void addHost(
      @Parameters(paramLabel = "ID", description = ID_HELP) String hostId,
      @Mixin ChangeOptions change,
      @Mixin HostOptions options) {
    change.requestChange(options, HostClient.getPath(hostId) + "/add", Map.of());
  }

  @Command(name = "remove", description = "Move a host's data away, then ban its nodes' names.")
  void removeHost(
      @Parameters(paramLabel = "ID", description = ID_HELP) String hostId,
      @Option(
              names = "--force",
              description = "For a destroyed host: copy from the other replicas.")
          boolean force,
      @Option(
              names = "--accept-data-loss",
              description =
                  "Give up the host even if it may hold the last copy of acknowledged writes.")
          boolean acceptDataLoss,
      @Mixin ChangeOptions change,
      @Mixin HostOptions options) {
    change.requestChange(
        options,
        HostClient.getPath(hostId) + "/remove",
        Map.of("force", force, "accept_data_loss", acceptDataLoss));
  }

  @Command(
      name = "can-stop",
      description = "Exit with 0 if the host may stop now, or with 1 and the reasons.")
  int checkStop(
      @Parameters(paramLabel = "ID", description = ID_HELP) String hostId,
      @Mixin HostOptions options) {
    JsonNode reply = new HostClient(options.createQueryClient(), hostId).checkStop();
    options.printMessage(reply);
    return reply.path("can_stop").asBoolean() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  @Command(
      name = "restart",
      description =
          "Wait until the host may stop, restart the nodes of its `weir host run`, and wait until"
              + " they have caught up. Exit with 1 after --timeout (default: 600).")
  void restartHost(
      @Parameters(paramLabel = "ID", description = ID_HELP) String hostId,
      @Mixin HostOptions options) {
    Duration timeout = options.getTimeout(RESTART_TIMEOUT);
    new HostRestart(
            new HostClient(options.createPollingClient(timeout), hostId),
            timeout,
            options.spec.commandLine().getErr()::println)
        .restartNodes();
    options.printMessage(
        JsonNodeFactory.instance
            .objectNode()
            .put("message", "host " + hostId + " has restarted and caught up"));
  }
}
