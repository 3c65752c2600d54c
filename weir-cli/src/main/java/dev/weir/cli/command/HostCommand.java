package dev.weir.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.weir.cli.api.HostClient;
import dev.weir.cli.host.HostRestart;
import java.time.Duration;
import java.util.List;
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
    description = "Run, add, restart, replace and remove all nodes of a host.")
public final class HostCommand {
  private static final String ID_HELP = "The host's --host-id, or else its advertised address.";
  private static final String ACCEPT_DATA_LOSS_HELP =
      "Give up the host even if it may hold the last copy of acknowledged writes.";
  private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(10);

  @Command(name = "add", description = "Join the started nodes of hosts.")
  void addHosts(
      @Parameters(paramLabel = "ID", arity = "1..*", split = ",", description = ID_HELP)
          List<String> hostIds,
      @Mixin MembershipOptions options) {
    options.requestChange(getPath(hostIds, "add"), Map.of(), row -> false);
  }

  @Command(name = "remove", description = "Move the hosts' data away, then ban their nodes' names.")
  void removeHosts(
      @Parameters(paramLabel = "ID", arity = "1..*", split = ",", description = ID_HELP)
          List<String> hostIds,
      @Option(names = "--force", description = "For destroyed hosts: copy from the other replicas.")
          boolean force,
      @Option(names = "--accept-data-loss", description = ACCEPT_DATA_LOSS_HELP)
          boolean acceptDataLoss,
      @Mixin MembershipOptions options) {
    options.requestChange(
        getPath(hostIds, "remove"),
        Map.of("force", force, "accept_data_loss", acceptDataLoss),
        row -> hostIds.contains(row.path("host_id").asText()));
  }

  @Command(name = "replace", description = "Move the hosts' partitions to started hosts.")
  void replaceHosts(
      @Parameters(paramLabel = "ID", arity = "1..*", split = ",", description = ID_HELP)
          List<String> hostIds,
      @Option(
              names = "--with",
              required = true,
              split = ",",
              paramLabel = "NEW_ID",
              description = "One for each ID.")
          List<String> newHostIds,
      @Option(names = "--accept-data-loss", description = ACCEPT_DATA_LOSS_HELP)
          boolean acceptDataLoss,
      @Mixin MembershipOptions options) {
    options.requestChange(
        getPath(hostIds, "replace"),
        Map.of("accept_data_loss", acceptDataLoss, "with", String.join(",", newHostIds)),
        row -> hostIds.contains(row.path("host_id").asText()));
  }

  private static String getPath(List<String> hostIds, String action) {
    return HostClient.getPath(String.join(",", hostIds)) + "/" + action;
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
