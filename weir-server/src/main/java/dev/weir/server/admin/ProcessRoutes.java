package dev.weir.server.admin;

import dev.weir.server.config.ConfigurationException;
import dev.weir.server.http.HttpError;
import dev.weir.server.http.Router;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Identifies and restarts the node's process, under {@code /v1/process}. */
public final class ProcessRoutes {
  /** Lets the reply leave before the ports close. */
  private static final long EXIT_DELAY_MS = 200;

  private record ProcessIdentity(long pid, long startTimeMillis, String dataDirectory) {}

  private ProcessRoutes() {}

  /** {@code checkRestart} runs on {@code worker}, and throws if the node would not start again */
  public static void registerRoutes(
      Router router, Path dataDirectory, Runnable checkRestart, Executor worker) {
    var identity =
        new ProcessIdentity(
            ProcessHandle.current().pid(),
            ManagementFactory.getRuntimeMXBean().getStartTime(),
            dataDirectory.toString());
    var operatorRouter = new OperatorRouter(router);
    operatorRouter.addQuery("/v1/process", call -> CompletableFuture.completedFuture(identity));
    operatorRouter.addAction(
        "/v1/process/restart",
        Set.of("dry_run"),
        call -> {
          boolean dryRun = call.getFlag("dry_run");
          return CompletableFuture.runAsync(() -> restartProcess(checkRestart, dryRun), worker)
              .thenApply(unused -> identity);
        });
  }

  private static void restartProcess(Runnable checkRestart, boolean dryRun) {
    try {
      checkRestart.run();
    } catch (ConfigurationException | UncheckedIOException e) {
      throw new HttpError(409, "REFUSED", "the node would not start again: " + e.getMessage());
    }
    if (!dryRun) {
      CompletableFuture.delayedExecutor(
              EXIT_DELAY_MS, TimeUnit.MILLISECONDS, task -> new Thread(task, "restart").start())
          .execute(() -> Runtime.getRuntime().exit(0));
    }
  }
}
