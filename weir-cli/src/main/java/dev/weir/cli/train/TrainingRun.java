package dev.weir.cli.train;

import dev.weir.bench.BenchConfig;
import dev.weir.bench.BenchRun;
import dev.weir.bench.BenchmarkTarget;
import dev.weir.bench.WeirStore;
import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.Polling;
import dev.weir.cli.api.RequestRefusedException;
import dev.weir.cli.fault.ContinuousRepair;
import dev.weir.cli.fault.HostFault;
import dev.weir.cli.local.ClusterOptions;
import dev.weir.cli.local.LocalCluster;
import dev.weir.cli.local.LocalNode;
import dev.weir.cli.local.NodeProcesses;
import dev.weir.cli.local.Ports;
import dev.weir.client.WeirClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes one recording node through every role that a fault can give it, under load. The other nodes
 * have the small footprint. Runs once.
 */
final class TrainingRun {
  /** With less free space, the nodes report a full disk from the start. */
  static final long MIN_DISK_BYTES = 1L << 30;

  private static final String RECORDED_NODE = "n0";
  private static final int NODE_COUNT = 4;
  private static final int PARTITION_COUNT = 64;
  private static final Duration NODE_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STEP_DURATION = Duration.ofSeconds(2);

  /** From 8 cores on, the rate is high enough for batching. */
  private static final int WRITE_RATE_PER_CORE = 1_000;

  private static final int MAX_CORE_COUNT = 8;
  private static final int BURST_FACTOR = 8;

  /** Short intervals, so that checkpoints, expiry and collection all occur within the run. */
  private static final Map<String, String> SETTINGS =
      Map.of(
          "fault_injection.enabled", "true",
          "storage.checkpoint_interval_ms", "3000",
          "tombstone.grace_ms", "5000");

  private final LocalCluster cluster;
  private final Path outputFile;
  private final BenchConfig config;

  TrainingRun(Path directory) {
    cluster = new LocalCluster(directory, NODE_TIMEOUT, null, /* detached= */ false);
    outputFile = directory.resolve("server.aot");
    int coreCount = Math.min(MAX_CORE_COUNT, Runtime.getRuntime().availableProcessors());
    config = createConfig((double) coreCount * WRITE_RATE_PER_CORE / 2);
  }

  private static BenchConfig createConfig(double writeRate) {
    var config = new BenchConfig();
    config.writeRate = writeRate;
    config.readRate = config.writeRate / 5;
    config.vehicleCount = (int) (config.writeRate * 2);
    config.sharedShare = 0.02;
    config.payload = BenchConfig.PayloadFormat.JSON;
    config.ttlSeconds = 30; // The shortest TTL that sorted runs take.
    return config;
  }

  /** Returns the cache file, in this run's directory. */
  Path recordCache(@Nullable Integer requestedBasePort) {
    int basePort =
        requestedBasePort == null ? Ports.findBasePort(NODE_COUNT + 1) : requestedBasePort;
    cluster.start(new ClusterOptions(NODE_COUNT, basePort, PARTITION_COUNT, SETTINGS, 0, 0, true));
    LocalNode spare = cluster.startSpareNode();
    String seed = cluster.getNode("n3").getAddress().toString();
    // Half of the load is coordinated, as that of a stock client is.
    try (BenchmarkTarget store =
            WeirStore.connectWithoutErrorLog(WeirClient.builder().seeds(seed));
        BenchmarkTarget coordinatedStore =
            WeirStore.connectWithoutErrorLog(
                WeirClient.builder().seeds(seed).directRequests(false));
        BenchRun load = BenchRun.start(config, store, "training", progress -> {});
        BenchRun coordinatedLoad =
            BenchRun.start(
                createConfig(config.writeRate), coordinatedStore, "training", progress -> {})) {
      List<BenchRun> loads = List.of(load, coordinatedLoad);
      Polling.sleep(STEP_DURATION);
      LocalNode recorded = restartWithRecording();
      AdminClient admin = cluster.getAdminClient(recorded);
      runWithMonitoring(admin, 5);
      loads.forEach(each -> each.setWriteRate(config.writeRate * BURST_FACTOR));
      runWithMonitoring(admin, 2);
      loads.forEach(each -> each.setWriteRate(config.writeRate / BURST_FACTOR));
      runWithMonitoring(admin, 1);
      loads.forEach(each -> each.setWriteRate(config.writeRate));

      injectFaults(recorded, admin);
      postUntilAccepted(admin, "/v1/nodes/" + spare.name() + "/add");
      postUntilAccepted(admin, "/v1/nodes/n2/remove");
      runWithMonitoring(admin, 2);
      // Only the check's local reads matter here, so its verdict is not awaited.
      var unused = load.checkConvergence(config.writeRate * 2);
      runWithMonitoring(admin, 3);
      return stopRecording(recorded);
    }
  }

  void destroyCluster() {
    cluster.destroy();
  }

  /** The recording begins with recovery and catch-up. */
  private LocalNode restartWithRecording() {
    NodeProcesses.killNodes(List.of(cluster.getNode(RECORDED_NODE)));
    Polling.sleep(STEP_DURATION);
    return cluster.startNode(
        RECORDED_NODE, Map.of("WEIR_FOOTPRINT", "", "WEIR_AOT_OUTPUT", outputFile.toString()));
  }

  private void injectFaults(LocalNode recorded, AdminClient admin) {
    ContinuousRepair repair = new ContinuousRepair(cluster.getAdminClient(cluster.getNode("n3")));
    injectFault(HostFault.Variant.SLOW, "n1");
    injectFault(HostFault.Variant.SLOW, recorded.name());
    repair.stop();
    injectFault(HostFault.Variant.PAUSED, "n1", "n2");
    injectFault(HostFault.Variant.PAUSED, recorded.name());
    NodeProcesses.killNodes(List.of(cluster.getNode("n1")));
    runWithMonitoring(admin, 1);
    cluster.startNode("n1");
    runWithMonitoring(admin, 1);
  }

  /** Runs one step with the fault and one after it. */
  private void injectFault(HostFault.Variant variant, String... nodeNames) {
    List<HostFault> faults =
        Stream.of(nodeNames).map(n -> new HostFault(cluster, cluster.getNode(n), variant)).toList();
    Polling.sleep(STEP_DURATION);
    faults.forEach(HostFault::heal);
    Polling.sleep(STEP_DURATION);
  }

  /** On a slow host, a node may be unreachable for a moment, and the ring change is refused. */
  private static void postUntilAccepted(AdminClient admin, String path) {
    long deadlineNanos = System.nanoTime() + NODE_TIMEOUT.toNanos();
    while (true) {
      try {
        admin.post(path);
        return;
      } catch (RequestRefusedException e) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw e;
        }
        Polling.sleep(STEP_DURATION);
      }
    }
  }

  private static void runWithMonitoring(AdminClient admin, int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      admin.get("/v1/status");
      admin.getBytes("/metrics", Map.of());
      Polling.sleep(STEP_DURATION);
    }
  }

  /** The JVM assembles the cache as it exits, which takes longer than a normal shutdown. */
  private Path stopRecording(LocalNode recorded) {
    recorded.findProcess().ifPresent(ProcessHandle::destroy);
    NodeProcesses.killNodes(cluster.getNodes().stream().filter(n -> !n.equals(recorded)).toList());
    if (!Polling.waitUntil(NODE_TIMEOUT, () -> !recorded.isRunning())
        || !Files.exists(outputFile)) {
      throw new CommandException(
          "the JVM wrote no cache; its log ends with:\n" + cluster.readLogTail(recorded.name()));
    }
    return outputFile;
  }
}
