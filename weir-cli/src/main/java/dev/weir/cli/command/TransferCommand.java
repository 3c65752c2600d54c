package dev.weir.cli.command;

import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code weir transfer}. */
@Command(name = "transfer", description = "List, abort and force ownership transfers.")
public final class TransferCommand {
  private static final String ID_HELP = "From `weir transfer list`.";

  @Command(name = "list", description = "List the unfinished transfers.")
  void listTransfers(@Mixin HostOptions host) {
    host.printReply(
        host.createQueryClient().get("/v1/transfers"),
        (out, reply) -> {
          if (reply.path("transfers").isEmpty()) {
            out.println("no unfinished transfers");
          } else {
            Table.printRows(
                out,
                reply.path("transfers"),
                "id",
                "partition",
                "source",
                "target",
                "state",
                "idle_ms");
          }
        });
  }

  @Command(name = "abort", description = "Return the partition to its old replicas.")
  void abortTransfer(
      @Parameters(paramLabel = "ID", description = ID_HELP) long id,
      @Mixin ChangeOptions change,
      @Mixin HostOptions host) {
    change.requestChange(host, "/v1/transfers/" + id + "/abort", Map.of());
  }

  @Command(
      name = "force",
      description =
          "Complete the transfer without its source. Refused if that could lose an acknowledged"
              + " write.")
  void forceTransfer(
      @Parameters(paramLabel = "ID", description = ID_HELP) long id,
      @Mixin ChangeOptions change,
      @Mixin HostOptions host) {
    change.requestChange(host, "/v1/transfers/" + id + "/force", Map.of());
  }
}
