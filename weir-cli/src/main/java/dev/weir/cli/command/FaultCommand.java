package dev.weir.cli.command;

import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.HostClient;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code weir fault}. */
@Command(
    name = "fault",
    description = "Inject faults into a node that runs with fault_injection.enabled=true.")
public final class FaultCommand {
  /** Selects the nodes of a disk fault. */
  static final class Targets {
    @Option(
        names = "--host-id",
        paramLabel = "ID",
        description = "Apply to every node of this host instead of the node at --host.")
    @Nullable String hostId;

    List<AdminClient> listNodes(AdminClient client) {
      return hostId == null ? List.of(client) : new HostClient(client, hostId).listNodeClients();
    }
  }

  @Command(name = "disk-delay", description = "Delay every sync of the node at --host.")
  void delayDisk(
      @Parameters(paramLabel = "MILLISECONDS", description = "0 ends the delay.") long delayMs,
      @Mixin Targets targets,
      @Mixin HostOptions host) {
    for (AdminClient node : targets.listNodes(host.createQueryClient())) {
      host.printMessage(node.post("/v1/faults/disk-delay", Map.of("delay_ms", delayMs)));
    }
  }

  @Command(name = "disk-stall", description = "Block every sync of the node at --host.")
  void stallDisk(@Mixin Targets targets, @Mixin HostOptions host) {
    for (AdminClient node : targets.listNodes(host.createQueryClient())) {
      host.printMessage(node.post("/v1/faults/disk-stall"));
    }
  }

  @Command(name = "hang-transfer", description = "Make the next transfers hang halfway.")
  void hangTransfers(
      @Option(names = "--count", defaultValue = "1", description = "Default: ${DEFAULT-VALUE}.")
          int count,
      @Option(names = "--node", paramLabel = "NAME", description = "Only to or from this node.")
          @Nullable String node,
      @Mixin HostOptions host) {
    Map<String, ?> parameters =
        node == null ? Map.of("count", count) : Map.of("count", count, "node", node);
    host.printMessage(host.createChangeClient().post("/v1/faults/hang-transfer", parameters));
  }

  @Command(
      name = "clear",
      description = "End the disk fault of the node at --host, and all hung transfers.")
  void clearFaults(@Mixin Targets targets, @Mixin HostOptions host) {
    for (AdminClient node : targets.listNodes(host.createChangeClient())) {
      host.printMessage(node.post("/v1/faults/clear"));
    }
  }
}
