package dev.weir.cli.faults;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;

/** The {@code faults.*} system properties; FAULT-TESTS.md describes them. */
final class Parameters {
  private static final double MIN_SWEEP_RATE = 7_500;
  private static final boolean IS_LONG_SET = Boolean.getBoolean("faults.long");

  /** Multiplies the documented durations and key counts. */
  static final double SCALE = getNumber("faults.scale", IS_LONG_SET ? 1 : 0.1);

  static final boolean CHECKS_TIMING =
      Boolean.parseBoolean(System.getProperty("faults.timing", String.valueOf(IS_LONG_SET)));
  static final double WRITE_RATE = getNumber("faults.rate", IS_LONG_SET ? 2_000 : 300);

  /** The load before the baseline, during which the JVMs compile the write path. */
  static final Duration WARMUP_DURATION =
      Duration.ofSeconds(Integer.getInteger("faults.warmup_seconds", CHECKS_TIMING ? 60 : 1));

  static final int NODE_COUNT = IS_LONG_SET ? 6 : 4;
  static final int REPLICA_COUNT = 3;
  static final long SEED = Long.getLong("faults.seed", 1);
  static final int BASE_PORT = Integer.getInteger("faults.base_port", 30_000);
  static final Duration SOAK_DURATION =
      Duration.ofMinutes(Integer.getInteger("faults.soak_minutes", 30));
  static final Path OUTPUT_DIRECTORY =
      Path.of(System.getProperty("faults.output_directory", "target/fault-tests")).toAbsolutePath();
  static final Path PROJECT_DIRECTORY = Path.of("..").toAbsolutePath().normalize();

  private Parameters() {}

  /** The server settings given as {@code faults.set.<name>}. */
  static Map<String, String> getSettingOverrides() {
    String prefix = "faults.set.";
    return System.getProperties().stringPropertyNames().stream()
        .filter(name -> name.startsWith(prefix))
        .collect(Collectors.toMap(name -> name.substring(prefix.length()), System::getProperty));
  }

  /**
   * The local reads per second that cover {@code keyCount} keys in {@code seconds}. Latency is
   * checked during the convergence check, so it adds no more load than its time limit requires.
   */
  static double getSweepRate(long keyCount, double seconds) {
    return Math.max(MIN_SWEEP_RATE, REPLICA_COUNT * keyCount / seconds);
  }

  static Duration scaleSeconds(int seconds) {
    return Duration.ofMillis((long) (seconds * SCALE * 1000));
  }

  static int scaleCount(int count) {
    return (int) Math.ceil(count * SCALE);
  }

  private static double getNumber(String name, double defaultValue) {
    return Double.parseDouble(System.getProperty(name, String.valueOf(defaultValue)));
  }
}
