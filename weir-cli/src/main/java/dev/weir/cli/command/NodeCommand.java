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
      @Parameters(paramLabel = "NAME", arity = "1..*", description = "Started with --seeds.")
          List<String> names,
      @Mixin ChangeOptions change,
      @Mixin HostOptions host) {
    change.requestChange(host, getPath(String.join(",", names), "add"), Map.of());
  }

  @Command(name = "remove", description = "Move a node's data away, then ban its name.")
  void removeNode(
      @Parameters(paramLabel = "NAME", description = "The member to remove.") String name,
      @Option(
              names = "--force",
              description = "For a destroyed node: copy from the other replicas.")
          boolean force,
      @Option(names = "--accept-data-loss", description = ACCEPT_DATA_LOSS_HELP)
          boolean acceptDataLoss,
      @Mixin ChangeOptions change,
      @Mixin HostOptions host) {
    change.requestChange(
        host, getPath(name, "remove"), Map.of("force", force, "accept_data_loss", acceptDataLoss));
  }

  @Command(name = "replace", description = "Move a node's partitions to a started node.")
  void replaceNode(
      @Parameters(paramLabel = "NAME", description = "The member to replace.") String name,
      @Option(
              names = "--with",
              paramLabel = "NEW_NAME",
              description = "Default: the process named NAME that runs at another address.")
          @Nullable String replacement,
      @Option(names = "--accept-data-loss", description = ACCEPT_DATA_LOSS_HELP)
          boolean acceptDataLoss,
      @Mixin ChangeOptions change,
      @Mixin HostOptions host) {
    change.requestChange(
        host,
        getPath(name, "replace"),
        replacement == null
            ? Map.of("accept_data_loss", acceptDataLoss)
            : Map.of("accept_data_loss", acceptDataLoss, "with", replacement));
  }

  private static String getPath(String name, String action) {
    return "/v1/nodes/" + AdminClient.encodeComponent(name) + "/" + action;
  }
}
