package dev.weir.bench.command;

import dev.weir.bench.BenchConfig;
import dev.weir.bench.BenchRun;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One {@code --phase} argument. A null {@code writeRate} selects {@code --rate}. */
record PhasePlan(String name, double seconds, @Nullable Double writeRate) {
  /** Two days; the history's timestamps cover 58 hours. */
  private static final double MAX_TOTAL_SECONDS = 172_800;

  static List<PhasePlan> parseAll(List<String> arguments, BenchConfig config) {
    List<PhasePlan> phases = arguments.stream().map(PhasePlan::parse).toList();
    Set<String> names = new HashSet<>();
    for (PhasePlan phase : phases) {
      if (!names.add(phase.name)) {
        throw new IllegalArgumentException("--phase %s is given twice".formatted(phase.name));
      }
      if (phase.writeRate != null && config.isClosedLoop()) {
        throw new IllegalArgumentException(
            "--phase %s has a rate, but --concurrency selects the closed loop"
                .formatted(phase.name));
      }
    }
    double totalSeconds = phases.stream().mapToDouble(PhasePlan::seconds).sum();
    BenchConfig.requireRange("the sum of --phase seconds", totalSeconds, 0, MAX_TOTAL_SECONDS);
    return phases;
  }

  double getWriteRate(double defaultRate) {
    return writeRate == null ? defaultRate : writeRate;
  }

  private static PhasePlan parse(String argument) {
    if (!argument.matches("[^:]+(:\\d+(\\.\\d+)?){1,2}")) {
      throw new IllegalArgumentException(
          "--phase must be NAME:SECONDS[:RATE], but is '%s'".formatted(argument));
    }
    String[] parts = argument.split(":", -1);
    BenchRun.validatePhaseName(parts[0]);
    double seconds = Double.parseDouble(parts[1]);
    BenchConfig.requireRange("the seconds of --phase " + parts[0], seconds, 0.1, MAX_TOTAL_SECONDS);
    Double writeRate = parts.length == 3 ? Double.valueOf(parts[2]) : null;
    if (writeRate != null) {
      BenchConfig.requireWriteRate("the rate of --phase " + parts[0], writeRate);
    }
    return new PhasePlan(parts[0], seconds, writeRate);
  }
}
