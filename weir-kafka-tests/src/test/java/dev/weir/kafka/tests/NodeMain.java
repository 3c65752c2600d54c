package dev.weir.kafka.tests;

import dev.weir.server.NodeProcess;
import dev.weir.server.ServerOptions;
import dev.weir.server.WeirServer;
import java.nio.file.Path;
import java.util.List;

/** Runs a node. The arguments are its directory, its address, the seed's address and settings. */
final class NodeMain {
  private NodeMain() {}

  public static void main(String[] arguments) {
    Path directory = Path.of(arguments[0]);
    ServerOptions options =
        ServerOptions.builder(directory, directory.getFileName().toString(), arguments[1])
            .seeds(List.of(arguments[2]))
            .overrides(List.of(arguments).subList(3, arguments.length))
            .build();
    System.exit(
        NodeProcess.runNodes(
            List.of(options),
            server -> {
              if (arguments[1].equals(arguments[2])) {
                formCluster(server);
              }
            }));
  }

  /** The other nodes can start later than one attempt waits. */
  private static void formCluster(WeirServer server) {
    while (server.queryNode(node -> node.getTopology().getView()) == null) {
      server
          .queryNode(node -> node.getOperations().initCluster(3, 8, /* dryRun= */ false))
          .handle((result, failure) -> failure)
          .join();
    }
  }
}
