package dev.weir.cli.demo;

import dev.weir.cli.api.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The share of CPU time, from 0 to 1, that other processes and the hypervisor took. The nodes' own
 * time is excluded, so their background work cannot make the host look busy.
 *
 * @param allowedCpuShare of the {@code allowedCpuCount} CPUs that this process may use
 * @param hostShare of all CPUs, whose processes share the disk, the caches and the physical cores
 */
record HostLoad(int allowedCpuCount, double allowedCpuShare, double hostShare) {
  private static final double MIN_BUSY_SHARE = 0.15;

  /** Long enough to average out the kernel's sampling error on two CPUs. */
  private static final Duration WINDOW = Duration.ofSeconds(5);

  /** USER_HZ, the unit of /proc/stat. */
  private static final double TICKS_PER_SECOND = 100;

  /** The columns user, nice, system and steal. Interrupts are mostly the nodes' own I/O. */
  private static final List<Integer> BUSY_COLUMNS = List.of(1, 2, 3, 8);

  /** The CPUs that this process could use at its start, before the load generator was pinned. */
  static final BigInteger ALLOWED_CPUS = readCpuMask();

  record Sample(double timeSeconds, double ownCpuSeconds, List<String> statLines) {
    /** Has one value per selected CPU. */
    private LongSummaryStatistics sumBusyTicks(IntPredicate cpuFilter) {
      return statLines.stream()
          .filter(line -> line.matches("cpu\\d.*"))
          .map(line -> line.substring("cpu".length()).split(" ", -1))
          .filter(columns -> cpuFilter.test(Integer.parseInt(columns[0])))
          .mapToLong(
              columns ->
                  BUSY_COLUMNS.stream().mapToLong(index -> Long.parseLong(columns[index])).sum())
          .summaryStatistics();
    }
  }

  boolean isBusy() {
    return getHigherShare() >= MIN_BUSY_SHARE;
  }

  private double getHigherShare() {
    return Math.max(allowedCpuShare, hostShare);
  }

  int countFreeCpus() {
    return (int) Math.round(allowedCpuCount * (1 - allowedCpuShare));
  }

  String describe() {
    return "other processes took %d%% of the CPU time"
        .formatted(Math.round(getHigherShare() * 100));
  }

  /** Blocks for {@code duration}, and returns the load of its busiest window. */
  static HostLoad measurePeak(Duration duration) {
    long windowCount = Math.max(1, duration.dividedBy(WINDOW));
    List<HostLoad> loads = new ArrayList<>();
    for (long index = 0; index < windowCount; index++) {
      Sample start = takeSample();
      Polling.sleep(duration.dividedBy(windowCount));
      loads.add(between(start, takeSample(), ALLOWED_CPUS));
    }
    return Collections.max(loads, Comparator.comparingDouble(HostLoad::getHigherShare));
  }

  static HostLoad between(Sample start, Sample end, BigInteger cpuMask) {
    return new HostLoad(
        cpuMask.bitCount(),
        getOtherShare(start, end, cpuMask::testBit),
        getOtherShare(start, end, cpu -> true));
  }

  private static double getOtherShare(Sample start, Sample end, IntPredicate cpuFilter) {
    LongSummaryStatistics endTicks = end.sumBusyTicks(cpuFilter);
    double busySeconds =
        (endTicks.getSum() - start.sumBusyTicks(cpuFilter).getSum()) / TICKS_PER_SECOND;
    double otherSeconds = busySeconds - (end.ownCpuSeconds - start.ownCpuSeconds);
    return Math.max(
        0, Math.min(1, otherSeconds / (end.timeSeconds - start.timeSeconds) / endTicks.getCount()));
  }

  private static Sample takeSample() {
    ProcessHandle self = ProcessHandle.current();
    long ownMs =
        Stream.concat(Stream.of(self), self.children())
            .flatMap(process -> process.info().totalCpuDuration().stream())
            .mapToLong(Duration::toMillis)
            .sum();
    return new Sample(System.nanoTime() / 1e9, ownMs / 1e3, readLines("/proc/stat"));
  }

  private static BigInteger readCpuMask() {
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
