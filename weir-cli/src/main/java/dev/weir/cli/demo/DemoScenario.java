package dev.weir.cli.demo;

import dev.weir.bench.BenchConfig;
import dev.weir.bench.BenchRun;
import dev.weir.bench.BenchmarkTarget;
import dev.weir.bench.Outages;
import dev.weir.bench.Progress;
import dev.weir.bench.WeirStore;
import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.Polling;
import dev.weir.cli.fault.ContinuousRepair;
import dev.weir.cli.fault.HostFault;
import dev.weir.cli.fault.HungTransfers;
import dev.weir.cli.fault.HungTransfers.RaceResult;
import dev.weir.cli.fault.RingHistory;
import dev.weir.cli.fault.RingWatcher;
import dev.weir.cli.fault.WriteProbe;
import dev.weir.cli.local.LocalCluster;
import dev.weir.cli.local.LocalNode;
import dev.weir.cli.local.NodeProcesses;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The steps of the demo, on a started cluster of at least four nodes. Runs once. */
final class DemoScenario {
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(5);
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration MAX_ABORT_DELAY = Duration.ofSeconds(5);
  private static final Duration LOAD_AFTER_DESTRUCTION = Duration.ofSeconds(3);
  private static final int ISOLATED_WRITE_COUNT = 100;
  private static final int PROGRESS_INTERVAL_SECONDS = 2;

  record Durations(Duration warmUp, Duration baseline, Duration fault) {}

  private final LocalCluster cluster;
  private final BenchConfig config;
  private final HostFault.Variant variant;
  private final Durations durations;
  private final PrintWriter out;

  /** Never faulty; takes the operator's requests. */
  private final LocalNode survivor;

  /** Misses writes before the fault, and is destroyed after it. */
  private final LocalNode divergent;

  private final LocalNode faultyNode;
  private final LocalNode secondOperator;
  private final AdminClient admin;
  private final Outages outages = new Outages();
  private final Map<String, Long> peakRssBytes = new TreeMap<>();

  DemoScenario(
      LocalCluster cluster,
      BenchConfig config,
      HostFault.Variant variant,
      Durations durations,
      PrintWriter out) {
    this.cluster = cluster;
    this.config = config;
    this.variant = variant;
    this.durations = durations;
    this.out = out;
    List<LocalNode> nodes = cluster.getNodes();
    survivor = nodes.get(0);
    divergent = nodes.get(1);
    faultyNode = nodes.get(2);
    secondOperator = nodes.get(3);
    admin = cluster.getAdminClient(survivor);
    config.watchedNode = faultyNode.name();
  }

  DemoResult run(@Nullable Path outputDirectory) throws IOException {
    LocalNode spare = cluster.startSpareNode();
    printStep("Warming up");
    try (BenchmarkTarget store =
            WeirStore.connectWithKnownOutages(survivor.getAddress().toString(), outages);
        BenchRun load = BenchRun.start(config, store, "warmup", this::printProgress)) {
      warmUp();
      beginPhase(load, config.baselinePhase, "Measuring the healthy baseline");
      Polling.sleep(durations.baseline());

      beginPhase(load, "prepare", "Joining %s with transfers that hang halfway", spare.name());
      HungTransfers transfers = new HungTransfers(cluster, spare, admin);
      transfers.waitUntilHung(STEP_TIMEOUT);
      createDivergence();

      beginPhase(
          load,
          config.faultPhase,
          "TRIPLE FAULT: full repair on every node, hung transfers, and on %s %s",
          faultyNode.name(),
          variant.getDescription());
      NodeProcesses.resumeNode(divergent);
      outages.endOutage(divergent.clientPort());
      if (variant == HostFault.Variant.PAUSED) {
        outages.beginOutage(faultyNode.clientPort());
      }
      ContinuousRepair repair = new ContinuousRepair(admin);
      HostFault hostFault = new HostFault(cluster, faultyNode, variant);
      HostLoad hostLoad = HostLoad.measurePeak(durations.fault());
      List<Long> hungIds = transfers.listHungIds(durations.fault());
      List<String> healthCodes =
          admin.get("/v1/status").path("health").findValuesAsText("code").stream()
              .distinct()
              .toList();

      beginPhase(load, "race", "Racing `transfer abort` against `transfer force`");
      ContinuousRepair.Result repairResult = repair.stop();
      RingWatcher watcher = new RingWatcher(cluster);
      RaceResult race =
          HungTransfers.raceAbortAndForce(
              transfers.listHungIds(Duration.ZERO),
              admin,
              cluster.getAdminClient(secondOperator),
              MAX_ABORT_DELAY);

      beginPhase(load, "healed", "Healing; checking every replica's copies, with writes still on");
      hostFault.heal();
      outages.endOutage(faultyNode.clientPort());
      var convergence = load.checkConvergence();
      transfers.heal();
      convergence.join();

      destroyNodeAndVerify(load);
      RingHistory.Result rings = watcher.stop();
      List<String> exitedNodes = listExitedNodes();
      if (outputDirectory != null) {
        load.saveResults(outputDirectory);
      }
      return new DemoResult(
          load.getReport(),
          hostLoad,
          repairResult,
          hungIds.size(),
          healthCodes,
          race,
          rings,
          divergent.name(),
          probeIsolatedNode(),
          peakRssBytes,
          exitedNodes);
    }
  }

  /** Includes one full repair, so that the fault does not also measure its first compilation. */
  private void warmUp() {
    Polling.sleep(durations.warmUp().dividedBy(3));
    admin.post("/v1/repair/start", Map.of("full", true));
    Polling.sleep(durations.warmUp().multipliedBy(2).dividedBy(3));
    if (!Polling.waitUntil(
        STEP_TIMEOUT, () -> !admin.get("/v1/repair/status").path("running").asBoolean())) {
      throw new CommandException(
          "the warm-up's repair did not end within " + STEP_TIMEOUT.toSeconds() + " s");
    }
  }

  /** Leaves {@link #divergent} paused, so that nothing is repaired before the fault starts. */
  private void createDivergence() {
    printStep(
        "Pausing %s for %d s, so that it diverges", divergent.name(), OUTAGE_DURATION.toSeconds());
    outages.beginOutage(divergent.clientPort());
    NodeProcesses.pauseNode(divergent);
    Polling.sleep(OUTAGE_DURATION);
  }

  private void destroyNodeAndVerify(BenchRun load) {
    recordPeakRss();
    beginPhase(load, "destroyed", "Killing %s and deleting its disk", divergent.name());
    cluster.destroyNode(divergent.name());
    Polling.sleep(LOAD_AFTER_DESTRUCTION);
    load.stop();
    printStep("Reading back every acknowledged write from the surviving disks (up to a minute)");
    load.verifyWrites();
    recordPeakRss();
  }

  private List<WriteProbe.Result> probeIsolatedNode() {
    printStep("Pausing, then killing, all nodes but %s; timing its errors", survivor.name());
    List<LocalNode> others = cluster.getNodes().stream().filter(n -> !n.equals(survivor)).toList();
    others.forEach(NodeProcesses::pauseNode);
    WriteProbe.Result paused =
        WriteProbe.sendWrites(survivor.getAddress(), "paused:", ISOLATED_WRITE_COUNT);
    NodeProcesses.killNodes(others);
    return List.of(
        paused, WriteProbe.sendWrites(survivor.getAddress(), "killed:", ISOLATED_WRITE_COUNT));
  }

  private List<String> listExitedNodes() {
    return cluster.getNodes().stream()
        .filter(node -> !node.equals(divergent) && !node.isRunning())
        .map(LocalNode::name)
        .toList();
  }

  private void recordPeakRss() {
    for (LocalNode node : cluster.getNodes()) {
      NodeProcesses.readPeakRssBytes(node).ifPresent(bytes -> peakRssBytes.put(node.name(), bytes));
    }
  }

  @SuppressWarnings("AnnotateFormatMethod") // Error Prone's annotations are not a dependency.
  private void beginPhase(BenchRun load, String phase, String format, Object... arguments) {
    printStep(format, arguments);
    load.beginPhase(phase);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void printStep(String format, Object... arguments) {
    out.println("== " + format.formatted(arguments));
  }

  private void printProgress(Progress progress) {
    boolean hasMisses = progress.writes().accepted() < progress.writes().offered();
    if (hasMisses || progress.elapsedSeconds() % PROGRESS_INTERVAL_SECONDS == 0) {
      out.println(progress.format());
    }
  }
}
