package dev.weir.cli.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.cli.api.Polling;
import dev.weir.server.config.ConfigurationException;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one process per node running. Each node has its own threads, so a node that fails or hangs
 * delays no other. Thread-safe.
 */
public final class Supervisor {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
  private static final long MIN_RESTART_DELAY_MS = 250;
  private static final long MAX_RESTART_DELAY_MS = 16_000;

  /** A process that fails sooner has failed to start, which doubles the restart delay. */
  private static final Duration START_PERIOD = Duration.ofSeconds(30);

  /** A node exits within 10 s of SIGTERM, unless it is paused. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);

  /** Exit statuses above this report a signal. */
  private static final int MAX_OWN_EXIT_STATUS = 128;

  /** Prepares one start of a node. */
  @FunctionalInterface
  public interface NodeCommand {
    ProcessBuilder createBuilder() throws IOException;
  }

  private final Map<String, NodeCommand> commands;
  private final Consumer<String> output;
  private final CompletableFuture<Integer> exitStatus = new CompletableFuture<>();

  // Guarded by this.
  private final Map<String, Process> processes = new HashMap<>();
  private final List<Integer> firstStartFailures = new ArrayList<>();

  /**
   * @param commands by node name
   * @param output receives the nodes' log lines, each with its node's name
   */
  public Supervisor(Map<String, NodeCommand> commands, Consumer<String> output) {
    this.commands = Map.copyOf(commands);
    this.output = output;
  }

  /** Returns 0 once closed, or a node's exit status if the first start of every node fails. */
  public int runNodes() {
    commands.forEach((name, command) -> startThread(name, () -> superviseNode(name, command)));
    return exitStatus.join();
  }

  private void superviseNode(String name, NodeCommand command) {
    long delayMs = MIN_RESTART_DELAY_MS;
    for (boolean isFirstStart = true; !exitStatus.isDone(); isFirstStart = false) {
      long startNanos = System.nanoTime();
      int status = runProcess(name, command);
      boolean hasFailedStart =
          status != 0 && System.nanoTime() - startNanos < START_PERIOD.toNanos();
      if (isFirstStart && hasFailedStart && status <= MAX_OWN_EXIT_STATUS) {
        recordFirstStartFailure(status);
      }
      if (exitStatus.isDone()) {
        return;
      }
      delayMs = hasFailedStart ? Math.min(MAX_RESTART_DELAY_MS, 2 * delayMs) : MIN_RESTART_DELAY_MS;
      LOG.warn("node {} exited with status {}, and restarts in {} ms", name, status, delayMs);
      Polling.sleep(Duration.ofMillis(delayMs));
    }
  }

  private int runProcess(String name, NodeCommand command) {
    try {
      ProcessBuilder builder =
          command.createBuilder().redirectInput(new File("/dev/null")).redirectErrorStream(true);
      Process process;
      synchronized (this) {
        if (exitStatus.isDone()) {
          return 0;
        }
        process = builder.start();
        processes.put(name, process);
      }
      LOG.info("node {} has PID {}", name, process.pid());
      CompletableFuture<Void> forwarding =
          CompletableFuture.runAsync(
              () -> forwardOutput(name, process), task -> startThread(name + "-output", task));
      int status = process.onExit().join().exitValue();
      // The last lines name the cause, but a blocked output must not prevent the restart.
      forwarding.completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
      return status;
    } catch (IOException | ConfigurationException e) {
      LOG.error("cannot start node {}: {}", name, e.getMessage());
      return 1;
    }
  }

  private void forwardOutput(String name, Process process) {
    try (BufferedReader reader = process.inputReader(UTF_8)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        output.accept(name + " " + line);
      }
    } catch (IOException e) {
      LOG.warn("cannot read the log of node {}: {}", name, e.getMessage());
    }
  }

  private synchronized void recordFirstStartFailure(int status) {
    firstStartFailures.add(status);
    if (firstStartFailures.size() == commands.size()) {
      // Status 2 tells a service manager not to retry, so it needs all nodes.
      exitStatus.complete(Collections.min(firstStartFailures));
    }
  }

  private static void startThread(String name, Runnable task) {
    var thread = new Thread(task, name);
    thread.setDaemon(true);
    thread.start();
  }

  /** Stops all nodes, and returns the result of {@link #runNodes}. */
  public int stopNodes() {
    List<ProcessHandle> handles;
    synchronized (this) {
      exitStatus.complete(0);
      // Unlike a Process, a handle leaves the pipe open for the last log lines.
      handles = processes.values().stream().map(Process::toHandle).toList();
    }
    handles.forEach(ProcessHandle::destroy);
    Polling.waitUntil(STOP_TIMEOUT, () -> handles.stream().noneMatch(ProcessHandle::isAlive));
    handles.forEach(ProcessHandle::destroyForcibly);
    return exitStatus.join();
  }
}
