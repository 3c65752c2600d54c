package dev.weir.cli.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.cli.api.Polling;
import dev.weir.cli.host.HostLayout.HostNode;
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
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the processes of a host's nodes running. Each has its own threads, so one that fails or
 * hangs delays no other. The nodes of a process that fails to start get one process each, so that a
 * damaged node keeps no other down. Thread-safe.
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

  /** Prepares one start of a process. */
  @FunctionalInterface
  public interface ProcessCommand {
    ProcessBuilder createBuilder(List<HostNode> nodes) throws IOException;
  }

  private final List<List<HostNode>> groups;
  private final ProcessCommand command;
  private final Consumer<String> output;
  private final CompletableFuture<Integer> exitStatus = new CompletableFuture<>();

  // Guarded by this.
  private final Map<String, Process> processes = new HashMap<>();
  private final List<Integer> firstStartFailures = new ArrayList<>();

  /**
   * @param groups the nodes of each process
   * @param output receives the nodes' log lines, each with its node's name
   */
  public Supervisor(List<List<HostNode>> groups, ProcessCommand command, Consumer<String> output) {
    this.groups = List.copyOf(groups);
    this.command = command;
    this.output = output;
  }

  /** Returns 0 once closed, or a node's exit status if the first start of every node fails. */
  public int runNodes() {
    groups.forEach(nodes -> startSupervising(nodes, true));
    return exitStatus.join();
  }

  private void startSupervising(List<HostNode> nodes, boolean isNew) {
    startThread(nodes.get(0).name(), () -> superviseProcess(nodes, isNew));
  }

  private void superviseProcess(List<HostNode> nodes, boolean isNew) {
    String name = nodes.stream().map(HostNode::name).collect(Collectors.joining(","));
    long delayMs = MIN_RESTART_DELAY_MS;
    for (boolean isFirstStart = isNew; !exitStatus.isDone(); isFirstStart = false) {
      long startNanos = System.nanoTime();
      int status = runProcess(name, nodes);
      boolean hasFailedStart =
          status != 0 && System.nanoTime() - startNanos < START_PERIOD.toNanos();
      boolean isFirstStartFailure = isFirstStart && hasFailedStart && status <= MAX_OWN_EXIT_STATUS;
      if (hasFailedStart && nodes.size() > 1 && !exitStatus.isDone()) {
        LOG.warn("nodes {} exited with status {}, and restart in separate processes", name, status);
        nodes.forEach(node -> startSupervising(List.of(node), isFirstStartFailure));
        return;
      }
      if (isFirstStartFailure) {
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

  private int runProcess(String name, List<HostNode> nodes) {
    try {
      ProcessBuilder builder =
          command
              .createBuilder(nodes)
              .redirectInput(new File("/dev/null"))
              .redirectErrorStream(true);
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
              () -> forwardOutput(name, nodes, process),
              task -> startThread(name + "-output", task));
      int status = process.onExit().join().exitValue();
      // The last lines name the cause, but a blocked output must not prevent the restart.
      forwarding.completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
      return status;
    } catch (IOException | ConfigurationException e) {
      LOG.error("cannot start node {}: {}", name, e.getMessage());
      return 1;
    }
  }

  private void forwardOutput(String name, List<HostNode> nodes, Process process) {
    try (BufferedReader reader = process.inputReader(UTF_8)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        // In a shared process, the nodes name themselves, and the JVM's lines belong to none.
        output.accept(nodes.size() > 1 ? line : name + " " + line);
      }
    } catch (IOException e) {
      LOG.warn("cannot read the log of node {}: {}", name, e.getMessage());
    }
  }

  private synchronized void recordFirstStartFailure(int status) {
    firstStartFailures.add(status);
    if (firstStartFailures.size() == groups.stream().mapToInt(List::size).sum()) {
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
