package dev.weir.cli.demo;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.bench.BenchConfig;
import dev.weir.bench.BenchRun;
import dev.weir.cli.fault.HostFault;
import dev.weir.cli.local.ClusterOptions;
import dev.weir.cli.local.LocalCluster;
import dev.weir.cli.local.Ports;
import dev.weir.cli.local.TemporaryDirectoryOption;
import dev.weir.cli.train.AotCache;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code weir demo}. */
@Command(
    name = "demo",
    sortOptions = false,
    subcommands = MapDemoCommand.class,
    description =
        "Run fleet traffic through the triple fault on a temporary cluster, and test each promise."
            + " Takes about 3 minutes, and the first time also runs `weir train`.")
public final class DemoCommand implements Callable<Integer> {
  private static final int REPORT_INTERVAL_SECONDS = 10;
  private static final int WRITES_PER_READ = 10;
  private static final int LOCAL_READS_PER_WRITE = 8;
  private static final int MIN_LOCAL_READ_RATE = 2_500;

  /**
   * Promise 3's check confirms every copy by its sequence. Verifying a copy's bytes costs a disk
   * read, so above this rate that part samples the vehicles.
   */
  private static final double MAX_CHECKED_WRITE_RATE = 1_250;

  private static final Duration HOST_SAMPLE_DURATION = Duration.ofSeconds(1);
  private static final Duration NODE_TIMEOUT = Duration.ofMinutes(2);

  /** Three copies of a value with its metadata, if no garbage is collected. */
  private static final long DISK_BYTES_PER_WRITE = 3 * 1_200;

  private static final long DISK_BYTES_PER_NODE = 256L << 20;

  /** An upper estimate for the phases that have no option. */
  private static final int OTHER_PHASES_SECONDS = 60;

  @Spec CommandSpec spec;

  @Option(names = "--rate", description = "Writes per second. Default: by core count.")
  @Nullable Integer rate;

  @Option(names = "--read-rate", description = "Keys read per second. Default: a tenth of --rate.")
  @Nullable Integer readRate;

  @Option(names = "--vehicles", description = "Default: 10 times --rate.")
  @Nullable Integer vehicleCount;

  @Option(names = "--workload", description = "latest, history, reports or mixed (the default).")
  BenchConfig.Workload workload = BenchConfig.Workload.MIXED;

  @Option(names = "--distribution", description = "Of writes: uniform (the default) or zipf.")
  BenchConfig.Distribution distribution = BenchConfig.Distribution.UNIFORM;

  @Option(names = "--payload", description = "The values: json or random (the default).")
  BenchConfig.PayloadFormat payload = BenchConfig.PayloadFormat.RANDOM;

  @Option(
      names = "--fault",
      description = "The degraded host: slow (the default), stalled, intermittent or paused.")
  HostFault.Variant variant = HostFault.Variant.SLOW;

  @Option(names = "--warmup-seconds", description = "Default: ${DEFAULT-VALUE}.")
  int warmUpSeconds = 15;

  @Option(names = "--baseline-seconds", description = "Default: ${DEFAULT-VALUE}.")
  int baselineSeconds = 15;

  @Option(names = "--fault-seconds", description = "Default: ${DEFAULT-VALUE}.")
  int faultSeconds = 60;

  @Mixin TemporaryDirectoryOption temporaryDirectory = new TemporaryDirectoryOption();

  @Option(names = "--base-port", paramLabel = "PORT", description = "Default: any free range.")
  @Nullable Integer basePort;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of every node.")
  Map<String, String> settings = new TreeMap<>();

  @Option(
      names = "--output-directory",
      paramLabel = "DIR",
      description = "Where to save the results and history, as `weir bench` does.")
  @Nullable Path outputDirectory;

  @Option(names = "--json", description = "Print the result as JSON, and progress to stderr.")
  boolean json;

  /** A failed demo leaves the nodes' logs; a passed or interrupted one leaves nothing. */
  private volatile boolean keepsLogs;

  @Override
  public Integer call() throws IOException {
    PrintWriter progress = json ? spec.commandLine().getErr() : spec.commandLine().getOut();
    HostLoad hostLoad = HostLoad.measurePeak(HOST_SAMPLE_DURATION);
    DemoSizing sizing = DemoSizing.forHost(hostLoad);
    BenchConfig config = createBenchConfig(requireNonNullElse(rate, sizing.writeRate()));
    var durations =
        new DemoScenario.Durations(
            toDuration("--warmup-seconds", warmUpSeconds),
            toDuration("--baseline-seconds", baselineSeconds),
            toDuration("--fault-seconds", faultSeconds));
    ClusterOptions options =
        sizing.createClusterOptions(
            basePort != null ? basePort : Ports.findBasePort(sizing.nodeCount() + 1), settings);
    if (outputDirectory != null) {
      BenchRun.createOutputDirectory(outputDirectory);
    }
    Path directory = createDirectory(config, sizing);
    LocalCluster cluster = new LocalCluster(directory, NODE_TIMEOUT, null, /* detached= */ false);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(cluster, directory)));
    Optional<AotCache> missingCache =
        AotCache.findForLauncher().filter(cache -> !cache.exists() && cache.isWritable());
    if (missingCache.isPresent() && !options.small()) {
      missingCache.get().create(temporaryDirectory, basePort, progress);
    }

    if (hostLoad.isBusy()) {
      progress.println(
          "The host is busy (" + hostLoad.describe() + "), so the demo is sized for the rest");
    }
    progress.println("Weir demo on " + sizing.describe());
    progress.printf(
        Locale.ROOT,
        "%,.0f writes/s of 1 KB (%s, %s) from %,d vehicles, %,.0f reads/s; data in %s%n",
        config.writeRate,
        workload.name().toLowerCase(Locale.ROOT),
        payload.name().toLowerCase(Locale.ROOT),
        config.vehicleCount,
        config.readRate,
        directory);
    DemoResult result;
    try {
      sizing.pinLoadGenerator();
      cluster.start(options);
      progress.println("The cluster is up: weir status --host 127.0.0.1:" + options.basePort());
      result = new DemoScenario(cluster, config, variant, durations, progress).run(outputDirectory);
    } catch (RuntimeException e) {
      keepsLogs = true;
      throw e;
    }
    keepsLogs = !result.isPassed();
    if (json) {
      printJson(result, sizing);
    } else {
      printText(result);
    }
    return result.getExitStatus();
  }

  private BenchConfig createBenchConfig(int writeRate) {
    if (writeRate < 1 || writeRate > 10_000_000) {
      throw new IllegalArgumentException("--rate must be from 1 to 10000000, got " + writeRate);
    }
    BenchConfig config = new BenchConfig();
    config.writeRate = writeRate;
    config.readRate = requireNonNullElse(readRate, Math.max(1, writeRate / WRITES_PER_READ));
    config.vehicleCount = requireNonNullElse(vehicleCount, writeRate * REPORT_INTERVAL_SECONDS);
    config.workload = workload;
    config.distribution = distribution;
    config.payload = payload;
    config.convergenceRate = Math.max(MIN_LOCAL_READ_RATE, writeRate * LOCAL_READS_PER_WRITE);
    config.convergenceShare = Math.max(0.01, Math.min(1, MAX_CHECKED_WRITE_RATE / writeRate));
    config.validate();
    return config;
  }

  private Path createDirectory(BenchConfig config, DemoSizing sizing) {
    long seconds = (long) warmUpSeconds + baselineSeconds + faultSeconds + OTHER_PHASES_SECONDS;
    long requiredBytes =
        Math.round(config.writeRate) * seconds * DISK_BYTES_PER_WRITE
            + (sizing.nodeCount() + 1) * DISK_BYTES_PER_NODE;
    return temporaryDirectory.createDirectory("weir-demo-", requiredBytes);
  }

  /** Runs at every exit, Ctrl-C included. */
  private void cleanUp(LocalCluster cluster, Path directory) {
    // Read first: after Ctrl-C, killing the nodes makes the scenario fail too.
    boolean keep = keepsLogs;
    cluster.destroy();
    if (keep) {
      System.err.println("The nodes' logs are in " + directory.resolve("logs"));
    } else {
      LocalCluster.deleteRecursively(directory);
    }
  }

  private void printText(DemoResult result) {
    PrintWriter out = spec.commandLine().getOut();
    out.println();
    PhaseTable.printPhases(out, result.report().phases());
    out.println();
    out.println("During the fault: " + result.describeFault());
    out.println(
        result.peakRssBytes().entrySet().stream()
            .map(node -> node.getKey() + " " + (node.getValue() >> 20))
            .collect(Collectors.joining(", ", "Peak RSS in MiB: ", "")));
    if (!result.exitedNodes().isEmpty()) {
      out.println("FAIL: these nodes exited by themselves: " + result.exitedNodes());
    }
    out.println();
    result.listVerdicts().forEach(verdict -> out.println(verdict.format()));
  }

  private void printJson(DemoResult result, DemoSizing sizing) throws IOException {
    ObjectMapper mapper =
        new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
    ObjectNode root = mapper.valueToTree(result);
    root.set("report", mapper.readTree(result.report().toJson()));
    root.set("verdicts", mapper.valueToTree(result.listVerdicts()));
    root.put("passed", result.isPassed())
        .put("fault", variant.name().toLowerCase(Locale.ROOT))
        .put("core_count", sizing.coreCount())
        .put("node_count", sizing.nodeCount());
    spec.commandLine().getOut().println(root.toPrettyString());
  }

  private static Duration toDuration(String optionName, int seconds) {
    if (seconds < 1 || seconds > 3_000) {
      throw new IllegalArgumentException(optionName + " must be from 1 to 3000, got " + seconds);
    }
    return Duration.ofSeconds(seconds);
  }
}
