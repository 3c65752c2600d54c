package dev.weir.cli.local;

import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Signals and inspects node processes. A PID is used only while it still is that node. */
public final class NodeProcesses {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(5);

  private NodeProcesses() {}

  /** Sends SIGTERM, then SIGKILL to nodes that do not exit. Returns how many were running. */
  public static int stopNodes(List<LocalNode> nodes) {
    List<LocalNode> running = nodes.stream().filter(LocalNode::isRunning).toList();
    running.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
    // A paused process handles SIGTERM only after SIGCONT.
    sendSignal("CONT", running);
    if (!waitForExit(running, DRAIN_TIMEOUT)) {
      killNodes(running);
    }
    return running.size();
  }

  /** Sends SIGKILL and waits for the exit. */
  public static void killNodes(List<LocalNode> nodes) {
    List<LocalNode> running = nodes.stream().filter(LocalNode::isRunning).toList();
    running.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
    if (!waitForExit(running, KILL_TIMEOUT)) {
      throw new CommandException(
          "still running after SIGKILL: " + running.stream().filter(LocalNode::isRunning).toList());
    }
  }

  public static void pauseNode(LocalNode node) {
    sendSignal("STOP", List.of(node));
  }

  public static void resumeNode(LocalNode node) {
    sendSignal("CONT", List.of(node));
  }

  /** The process's peak resident set size; empty if it has exited or the system has no /proc. */
  public static OptionalLong readPeakRssBytes(LocalNode node) {
    if (!node.isRunning()) {
      return OptionalLong.empty();
    }
    try (Stream<String> lines = Files.lines(Path.of("/proc/" + node.pid() + "/status"))) {
      return lines
          .filter(line -> line.startsWith("VmHWM:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")) * 1024)
          .findFirst();
    } catch (IOException e) {
      return OptionalLong.empty();
    }
  }

  private static boolean waitForExit(List<LocalNode> nodes, Duration timeout) {
    if (!Polling.waitUntil(timeout, () -> nodes.stream().noneMatch(LocalNode::isRunning))) {
      return false;
    }
    // An exiting process loses its command line before it releases its ports and file locks.
    Polling.waitUntil(
        PORT_RELEASE_TIMEOUT,
        () -> nodes.stream().allMatch(node -> Ports.findUsedPort(node.clientPort()).isEmpty()));
    return true;
  }

  private static void sendSignal(String signal, List<LocalNode> nodes) {
    List<String> pids =
        nodes.stream().filter(LocalNode::isRunning).map(node -> "" + node.pid()).toList();
    if (pids.isEmpty()) {
      return;
    }
    // The shell's built-in kill exists on minimal systems that lack /bin/kill.
    try {
      new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + String.join(" ", pids))
          .redirectError(ProcessBuilder.Redirect.DISCARD)
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      throw new CommandException("cannot send SIG" + signal + " to " + pids + ": " + e, e);
    }
  }
}
