package dev.weir.server;

import dev.weir.server.logging.LogConfigurator;
import dev.weir.server.process.ThreadPolicies;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs nodes as this process. They share its compiled code, heap and collector, and no thread, file
 * or connection. Invariant: they start together, and the end of one ends all.
 */
public final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

  private NodeProcess() {}

  /**
   * Runs until an internal error, and returns the exit status. A termination signal drains the
   * nodes and exits with status 0.
   *
   * @param startListener called with the first node, once all serve
   */
  public static int runNodes(List<ServerOptions> nodes, Consumer<WeirServer> startListener) {
    ServerProcess.configureJvm();
    ThreadPolicies.classifyJvmThreads();
    List<CompletableFuture<WeirServer>> starts =
        nodes.stream()
            .map(node -> CompletableFuture.supplyAsync(() -> startNode(node), createExecutor(node)))
            .toList();
    List<WeirServer> servers = starts.stream().map(ServerProcess::joinUnwrapped).toList();
    String aotCache = System.getProperty("weir.aot_cache");
    if (aotCache != null && !Files.exists(Path.of(aotCache))) {
      LOG.warn("{} is missing, so faults cause latency peaks; run `weir train`", aotCache);
    }
    startListener.accept(servers.get(0));
    return ServerProcess.runUntilFailure(
        servers.stream().map(WeirServer::getLoop).toList(), () -> closeNodes(nodes, servers));
  }

  private static WeirServer startNode(ServerOptions options) {
    WeirServer server = WeirServer.start(options);
    if (options.isSupervised) {
      server.renameIfBanned(options);
    }
    return server;
  }

  private static CompletableFuture<Void> closeNodes(
      List<ServerOptions> nodes, List<WeirServer> servers) {
    var closes = new CompletableFuture<?>[nodes.size()];
    for (int index = 0; index < closes.length; index++) {
      closes[index] =
          CompletableFuture.runAsync(servers.get(index)::close, createExecutor(nodes.get(index)));
    }
    return CompletableFuture.allOf(closes);
  }

  /** Runs each task on a new thread, so that no node waits for the disk operations of another. */
  private static Executor createExecutor(ServerOptions node) {
    return task ->
        new Thread(
                () -> {
                  LogConfigurator.setNodeName(node.name);
                  task.run();
                },
                "main")
            .start();
  }
}
