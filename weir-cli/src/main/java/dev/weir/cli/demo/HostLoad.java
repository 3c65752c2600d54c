package dev.weir.cli.demo;

import dev.weir.cli.api.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The CPU time that other processes and the hypervisor took from the CPUs that this process may
 * use. The nodes' own time is excluded, so their background work cannot make the host look busy.
 *
 * @param otherShare from 0 to 1
 */
record HostLoad(int cpuCount, double otherShare) {
  private static final double MIN_BUSY_SHARE = 0.15;

  /** Long enough to average out the kernel's sampling error on two CPUs. */
  private static final Duration WINDOW = Duration.ofSeconds(5);

  /** USER_HZ, the unit of /proc/stat. */
  private static final double TICKS_PER_SECOND = 100;

  /** The columns user, nice, system and steal. Interrupts are mostly the nodes' own I/O. */
  private static final List<Integer> BUSY_COLUMNS = List.of(1, 2, 3, 8);

  boolean isBusy() {
    return otherShare >= MIN_BUSY_SHARE;
  }

  int countFreeCpus() {
    return (int) Math.round(cpuCount * (1 - otherShare));
  }

  String describe() {
    return "other processes took %d%% of the CPU time".formatted(Math.round(otherShare * 100));
  }

  /** Blocks for {@code duration}, and returns the load of its busiest window. */
  static HostLoad measurePeak(Duration duration) {
    BigInteger cpuMask = readCpuMask();
    long windowCount = Math.max(1, duration.dividedBy(WINDOW));
    double peakShare = 0;
    for (long index = 0; index < windowCount; index++) {
      long startNanos = System.nanoTime();
      double startSeconds = readOtherCpuSeconds(cpuMask);
      Polling.sleep(duration.dividedBy(windowCount));
      double otherSeconds = readOtherCpuSeconds(cpuMask) - startSeconds;
      double totalSeconds = (System.nanoTime() - startNanos) / 1e9 * cpuMask.bitCount();
      peakShare = Math.max(peakShare, otherSeconds / totalSeconds);
    }
    return new HostLoad(cpuMask.bitCount(), Math.min(1, peakShare));
  }

  private static double readOtherCpuSeconds(BigInteger cpuMask) {
    ProcessHandle self = ProcessHandle.current();
    long ownMs =
        Stream.concat(Stream.of(self), self.children())
            .flatMap(process -> process.info().totalCpuDuration().stream())
            .mapToLong(Duration::toMillis)
            .sum();
    return parseBusySeconds(readLines("/proc/stat"), cpuMask) - ownMs / 1e3;
  }

  static double parseBusySeconds(List<String> statLines, BigInteger cpuMask) {
    long tickCount = 0;
    for (String line : statLines) {
      String[] columns = line.split(" ", -1);
      if (columns[0].matches("cpu\\d+")
          && cpuMask.testBit(Integer.parseInt(columns[0].substring(3)))) {
        tickCount += BUSY_COLUMNS.stream().mapToLong(index -> Long.parseLong(columns[index])).sum();
      }
    }
    return tickCount / TICKS_PER_SECOND;
  }

  /** Returns the CPUs that this process may use. */
  static BigInteger readCpuMask() {
    return readLines("/proc/self/status").stream()
        .filter(line -> line.startsWith("Cpus_allowed:"))
        .map(line -> new BigInteger(line.replaceAll(".*:|[\\s,]", ""), 16))
        .findFirst()
        .orElseThrow();
  }

  private static List<String> readLines(String path) {
    try {
      return Files.readAllLines(Path.of(path));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
