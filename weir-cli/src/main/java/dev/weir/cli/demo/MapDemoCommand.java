package dev.weir.cli.demo;

import static java.util.Objects.requireNonNullElse;

import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.Polling;
import dev.weir.cli.fault.ContinuousRepair;
import dev.weir.cli.fault.HostFault;
import dev.weir.cli.fault.HungTransfers;
import dev.weir.cli.local.ClusterOptions;
import dev.weir.cli.local.Launcher;
import dev.weir.cli.local.LocalCluster;
import dev.weir.cli.local.LocalNode;
import dev.weir.cli.local.NodeProcesses;
import dev.weir.cli.local.Ports;
import dev.weir.cli.local.TemporaryDirectoryOption;
import dev.weir.client.WeirClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code weir demo map}. */
@Command(
    name = "map",
    sortOptions = false,
    description =
        "Show simulated vehicles on a live map, while their temporary cluster goes through the triple fault.")
public final class MapDemoCommand implements Callable<Integer> {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(5);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(30);
  private static final int PROGRESS_INTERVAL_SECONDS = 5;
  private static final int REPORT_INTERVAL_SECONDS = 2;
  private static final int MIN_VEHICLE_COUNT = 2_000;

  /** Three copies of a report with its metadata, if no garbage is collected. */
  private static final long DISK_BYTES_PER_REPORT = 3 * 1_400;

  @Spec CommandSpec spec;

  @Option(names = "--rate", description = "Reports per second. Default: by core count.")
  @Nullable Integer rate;

  @Option(names = "--vehicles", description = "Default: twice --rate, and at least 2,000.")
  @Nullable Integer vehicleCount;

  @Option(
      names = "--fault",
      description = "The degraded host: slow (the default), stalled, intermittent or paused.")
  HostFault.Variant variant = HostFault.Variant.SLOW;

  @Option(
      names = "--healthy-seconds",
      description = "Before the fault, and again after it. Default: ${DEFAULT-VALUE}.")
  int healthySeconds = 45;

  @Option(names = "--fault-seconds", description = "Default: ${DEFAULT-VALUE}.")
  int faultSeconds = 60;

  @Mixin TemporaryDirectoryOption temporaryDirectory = new TemporaryDirectoryOption();

  @Option(names = "--base-port", paramLabel = "PORT", description = "Default: any free range.")
  @Nullable Integer basePort;

  private volatile @Nullable Process indexer;

  @Override
  public Integer call() throws IOException {
    DemoSizing sizing = DemoSizing.forHost(HostLoad.measurePeak(Duration.ofSeconds(1)));
    // A report is two keys, and the indexer and a browser need cores too.
    int reportRate = requireNonNullElse(rate, sizing.writeRate() / 2);
    int fleetSize =
        requireNonNullElse(
            vehicleCount, Math.max(MIN_VEHICLE_COUNT, REPORT_INTERVAL_SECONDS * reportRate));
    if (Math.min(Math.min(reportRate, healthySeconds), faultSeconds) < 1
        || fleetSize < MIN_VEHICLE_COUNT) {
      throw new IllegalArgumentException(
          "--rate, --healthy-seconds and --fault-seconds must be at least 1, and --vehicles at least "
              + MIN_VEHICLE_COUNT);
    }
    // The spare node and the indexer follow the members.
    int firstPort = basePort != null ? basePort : Ports.findBasePort(sizing.nodeCount() + 2);
    int indexerPort = firstPort + ClusterOptions.PORT_STRIDE * (sizing.nodeCount() + 1);
    ClusterOptions options = sizing.createClusterOptions(firstPort, Map.of());
    Path directory =
        temporaryDirectory.createDirectory(
            "weir-demo-",
            DISK_BYTES_PER_REPORT * reportRate * (2L * healthySeconds + faultSeconds));
    var cluster = new LocalCluster(directory, STEP_TIMEOUT, null, /* detached= */ false);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(cluster, directory)));
    printLine("Starting a cluster on " + sizing.describe());
    sizing.pinLoadGenerator();
    cluster.start(options);
    LocalNode spare = cluster.startSpareNode();
    String seed = cluster.getNodes().get(0).getAddress().toString();
    String url = "http://127.0.0.1:" + (indexerPort + 1) + "/";
    var map = new MapCheck(url);
    startIndexer(cluster, seed, indexerPort, map);
    CompletableFuture<Void> stream = map.followViewport(fleetSize);
    printLine(
        String.format(
            Locale.ROOT, "%,d vehicles send %,d reports a second.", fleetSize, reportRate));
    printLine("%n    The live map: %s%n    Berlin:       %s#13/52.52/13.40%n".formatted(url, url));
    var fleet = new SimulatedFleet(WeirClient.builder().seeds(seed).build(), fleetSize, reportRate);
    boolean hasKeptMoving;
    try (fleet) {
      hasKeptMoving = runPhases(cluster, spare, fleet, map) && !stream.isDone();
    }
    boolean isCurrent =
        Polling.waitUntil(CATCH_UP_TIMEOUT, () -> map.countOutdatedVehicles(fleet) == 0);
    printVerdict(hasKeptMoving, "the map kept moving through the triple fault");
    printVerdict(
        map.getWrongCount() == 0, "no position in the checked viewport was wrong or moved back");
    printVerdict(isCurrent, "the index ended with each vehicle's last acknowledged report");
    return hasKeptMoving && map.getWrongCount() == 0 && isCurrent ? 0 : 1;
  }

  private void startIndexer(LocalCluster cluster, String seed, int port, MapCheck map)
      throws IOException {
    String arguments =
        "indexer --host %s --listen 127.0.0.1:%d --name vehicles --match %s --geo lon,lat --field service,depot,time_ms --persistent"
            .formatted(seed, port, SimulatedFleet.STATUS_GLOB);
    printLine(
        "Starting weir "
            + arguments.replace(
                SimulatedFleet.STATUS_GLOB, "'" + SimulatedFleet.STATUS_GLOB + "'"));
    Process process =
        new ProcessBuilder(
                Stream.concat(Stream.of(Launcher.getPath()), Stream.of(arguments.split(" ")))
                    .toList())
            .redirectErrorStream(true)
            .redirectOutput(cluster.getLogFile("indexer").toFile())
            .start();
    indexer = process;
    if (!Polling.waitUntil(STEP_TIMEOUT, () -> !process.isAlive() || map.isReady())
        || !process.isAlive()) {
      throw new CommandException("the indexer did not start: " + cluster.readLogTail("indexer"));
    }
  }

  /** Returns whether the map moved throughout the fault. */
  private boolean runPhases(
      LocalCluster cluster, LocalNode spare, SimulatedFleet fleet, MapCheck map) {
    List<LocalNode> nodes = cluster.getNodes();
    AdminClient admin = cluster.getAdminClient(nodes.get(0));
    printLine("== Healthy");
    reportProgress(healthySeconds, fleet, map);

    printLine(
        "== Joining %s with transfers that hang, and pausing %s so that it diverges"
            .formatted(spare.name(), nodes.get(1).name()));
    var transfers = new HungTransfers(cluster, spare, admin);
    transfers.waitUntilHung(STEP_TIMEOUT);
    NodeProcesses.pauseNode(nodes.get(1));
    reportProgress((int) OUTAGE_DURATION.toSeconds(), fleet, map);
    NodeProcesses.resumeNode(nodes.get(1));

    printLine(
        "== TRIPLE FAULT: full repair on every node, hung transfers, and on %s %s"
            .formatted(nodes.get(2).name(), variant.getDescription()));
    var repair = new ContinuousRepair(admin);
    var hostFault = new HostFault(cluster, nodes.get(2), variant);
    boolean hasKeptMoving = reportProgress(faultSeconds, fleet, map);
    var unusedResult = repair.stop();
    hostFault.heal();
    transfers.heal();

    printLine("== Healed");
    reportProgress(healthySeconds, fleet, map);
    return hasKeptMoving;
  }

  /** Returns whether the map moved in each interval. */
  private boolean reportProgress(int seconds, SimulatedFleet fleet, MapCheck map) {
    boolean hasKeptMoving = true;
    for (int elapsed = 0; elapsed < seconds; elapsed += PROGRESS_INTERVAL_SECONDS) {
      Polling.sleep(Duration.ofSeconds(PROGRESS_INTERVAL_SECONDS));
      Histogram latencies = fleet.takeLatenciesMicros();
      Histogram ages = map.takeAgesMs();
      hasKeptMoving &= ages.getTotalCount() > 0;
      printLine(
          String.format(
              Locale.ROOT,
              "reports: %,7d stored, %,d failed, p99 %6.1f ms | map: %,5d moves, p99 %,5d ms after the report; lag up to %,d ms",
              latencies.getTotalCount(),
              fleet.takeFailureCount(),
              latencies.getValueAtPercentile(99) / 1e3,
              ages.getTotalCount(),
              ages.getValueAtPercentile(99),
              map.takeMaxLagMs()));
    }
    return hasKeptMoving;
  }

  private void printVerdict(boolean isPassed, String claim) {
    printLine((isPassed ? "PASS: " : "FAIL: ") + claim);
  }

  private void printLine(String line) {
    spec.commandLine().getOut().println(line);
  }

  /** Runs at every exit, Ctrl-C included. */
  private void cleanUp(LocalCluster cluster, Path directory) {
    Process process = indexer;
    if (process != null) {
      process.destroyForcibly();
    }
    cluster.destroy();
    LocalCluster.deleteRecursively(directory);
  }
}
