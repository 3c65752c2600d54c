package dev.weir.server.process;

import dev.weir.core.runtime.ProcessShare;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Reads one node's share of this process's CPU time and memory, so that a sum over nodes counts
 * each process once. It reads files, so it is not for the event loop.
 */
public final class ProcessSampler {
  /** USER_HZ, which is 100 on every architecture that Linux supports Java on. */
  private static final double TICKS_PER_SECOND = 100;

  /** Without {@code /proc}, all CPU time counts as user time and {@code residentBytes} is 0. */
  public record Sample(double userSeconds, double systemSeconds, long residentBytes) {}

  private ProcessSampler() {}

  public static Sample readSample() {
    Sample total = readProcessSample();
    int nodeCount = ProcessShare.NODE_COUNT;
    return new Sample(
        total.userSeconds() / nodeCount,
        total.systemSeconds() / nodeCount,
        total.residentBytes() / nodeCount);
  }

  private static Sample readProcessSample() {
    try {
      String stat = Files.readString(Path.of("/proc/self/stat"));
      // proc(5): the fields after the command name start at number 3; utime is 14 and stime 15.
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      return new Sample(
          Long.parseLong(fields[11]) / TICKS_PER_SECOND,
          Long.parseLong(fields[12]) / TICKS_PER_SECOND,
          parseResidentBytes(Files.readAllLines(Path.of("/proc/self/status"))));
    } catch (IOException e) {
      Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
      return new Sample(cpuTime.toNanos() / 1e9, 0, 0);
    }
  }

  private static long parseResidentBytes(List<String> statusLines) {
    return statusLines.stream()
        .filter(line -> line.startsWith("VmRSS:"))
        .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
