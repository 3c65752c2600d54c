package dev.weir.cli.command;

import dev.weir.cli.api.AdminClient;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code weir node}. */
@Command(name = "node", description = "Add, remove and replace members.")
public final class NodeCommand {
  private static final String ACCEPT_DATA_LOSS_HELP =
      "Give up the node even if it may hold the last copy of acknowledged writes.";

  @Command(name = "add", description = "Join started nodes, and move their share to them.")
  void addNodes(
      @Parameters(
              paramLabel = "NAME",
              arity = "1..*",
              split = ",",
              description = "Started with --seeds.")
          List<String> names,
      @Mixin MembershipOptions options) {
    options.requestChange(getPath(names, "add"), Map.of(), row -> false);
  }

  @Command(name = "remove", description = "Move the nodes' data away, then ban their names.")
  void removeNodes(
      @Parameters(
              paramLabel = "NAME",
              arity = "1..*",
              split = ",",
              description = "The members to remove.")
          List<String> names,
      @Option(names = "--force", description = "For destroyed nodes: copy from the other replicas.")
          boolean force,
      @Option(names = "--accept-data-loss", description = ACCEPT_DATA_LOSS_HELP)
          boolean acceptDataLoss,
      @Mixin MembershipOptions options) {
    options.requestChange(
        getPath(names, "remove"),
        Map.of("force", force, "accept_data_loss", acceptDataLoss),
        row -> names.contains(row.path("name").asText()));
  }

  @Command(name = "replace", description = "Move the nodes' partitions to started nodes.")
  void replaceNodes(
      @Parameters(
              paramLabel = "NAME",
              arity = "1..*",
              split = ",",
              description = "The members to replace.")
          List<String> names,
      @Option(
              names = "--with",
              split = ",",
              paramLabel = "NEW_NAME",
              description =
                  "One for each NAME. Default: the process named NAME that runs at another address.")
          @Nullable List<String> replacements,
      @Option(names = "--accept-data-loss", description = ACCEPT_DATA_LOSS_HELP)
          boolean acceptDataLoss,
      @Mixin MembershipOptions options) {
    List<String> newNames = replacements == null ? names : replacements;
    options.requestChange(
        getPath(names, "replace"),
        Map.of("accept_data_loss", acceptDataLoss, "with", String.join(",", newNames)),
        row -> !newNames.equals(names) && names.contains(row.path("name").asText()));
  }

  private static String getPath(List<String> names, String action) {
    return "/v1/nodes/" + AdminClient.encodeComponent(String.join(",", names)) + "/" + action;
  }
}
