package dev.weir.cli.faults;

import static dev.weir.cli.faults.Waits.waitForAssertion;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.bench.BenchConfig;
import dev.weir.bench.Verdict;
import dev.weir.cli.fault.RingWatcher;
import dev.weir.cli.local.ClusterOptions;
import dev.weir.cli.local.LocalCluster;
import dev.weir.storage.state.StorageSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestInfo;

/**
 * The base class of the fault tests. A test adjusts the fields below, calls {@link #startCluster}
 * and {@link #startLoad}, injects and ends its faults, and calls {@link #verifyRecovery}. Each test
 * has its own processes, ports and directory, so tests can run in parallel.
 */
@Tag("fault")
abstract class Scenario {
  /** Leaves more than the 1 GiB below which a node reports DISK_FULL. */
  static final int TMPFS_MIB = 1_400;

  private static final int MAX_NODE_COUNT = 12;
  private static final int PORT_BLOCK_SIZE = MAX_NODE_COUNT * ClusterOptions.PORT_STRIDE;
  private static final int PORT_BLOCK_COUNT = 16;

  final Map<String, String> settings = new TreeMap<>(StorageSettings.SMALL_FOOTPRINT);
  final BenchConfig loadConfig = Load.createConfig();
  int nodeCount = Parameters.NODE_COUNT;
  int partitionCount = 16;

  Path directory;
  Nodes nodes;
  Disks disks;
  NetworkProxy network;
  Keys keys;
  Load load;

  private final Map<String, Object> environment = new TreeMap<>();
  private ServerSocket portReservation;
  private PrintWriter log;
  private RingWatcher ringWatcher;

  /** Installs as docs/deployment.md does. Nodes with the small footprint use no cache. */
  @BeforeAll
  static synchronized void createAotCache() throws IOException, InterruptedException {
    if (Parameters.CHECKS_TIMING) {
      String launcher = Parameters.PROJECT_DIRECTORY.resolve("bin/weir").toString();
      ProcessBuilder builder = new ProcessBuilder(launcher, "train").redirectErrorStream(true);
      builder.environment().put("WEIR_NO_BUILD", "1");
      Process training = builder.start();
      String output = new String(training.getInputStream().readAllBytes(), UTF_8);
      assertThat(training.waitFor()).as(output).isZero();
    }
  }

  @BeforeEach
  final void createDirectory(TestInfo test) throws IOException {
    String name = getClass().getSimpleName() + "." + test.getTestMethod().orElseThrow().getName();
    LocalCluster.deleteRecursively(Parameters.OUTPUT_DIRECTORY.resolve(name));
    directory = Files.createDirectories(Parameters.OUTPUT_DIRECTORY.resolve(name)).toRealPath();
    log = new PrintWriter(Files.newBufferedWriter(directory.resolve("load.log")), true);
    nodes = new Nodes(directory);
    portReservation = reservePortBlock();
    Path project = Parameters.PROJECT_DIRECTORY;
    System.setProperty(
        "weir.launcher", project.resolve("weir-cli/src/test/scripts/start-faulty-node").toString());
    environment.put("WEIR_LAUNCHER", project.resolve("bin/weir"));
    settings.put("fault_injection.enabled", "true");
    // WRITES_SLOW would otherwise depend on the speed of the machine that runs the tests.
    settings.put("slow_log.threshold_ms", "60000");
    disks = new Disks(directory, nodes);
  }

  /** Preloads {@code tools/disk-delay} into the nodes. */
  final void enableDiskFaults() throws IOException {
    environment.put("LD_PRELOAD", disks.buildLibrary());
    environment.put("DISK_DELAY_ROOT", directory);
    for (int index = 0; index < nodeCount; index++) {
      disks.separateLog("n" + index);
    }
  }

  /** Starts the nodes as a JDK without an ahead-of-time cache does, which ignores the option. */
  final void disableAotCache() {
    environment.put("WEIR_JAVA_OPTS", "-XX:+IgnoreUnrecognizedVMOptions -XX:AOTMode=off");
  }

  /** Gives each node a file system of its own, whose content ends with the process. */
  final void enableSmallDisks() throws IOException {
    Disks.assumeMountNamespaces();
    environment.put("TMPFS_MIB", TMPFS_MIB);
    settings.put("storage.reserved_disk_mib", "16");
  }

  /** Routes all client and peer traffic through {@link #network}. */
  final void enableNetworkFaults() throws IOException {
    environment.put("PROXY_HOST", NetworkProxy.HOST);
    network = new NetworkProxy(nodes.outages);
    for (int index = 0; index < MAX_NODE_COUNT; index++) {
      network.addNode("n" + index, getClientPort(index));
    }
  }

  final void startCluster() throws IOException {
    Files.write(
        directory.resolve("node.env"),
        environment.entrySet().stream().map(e -> e.getKey() + "='" + e.getValue() + "'").toList());
    settings.putAll(Parameters.getSettingOverrides());
    boolean isSmall = !Parameters.CHECKS_TIMING;
    nodes.startAll(
        new ClusterOptions(nodeCount, getClientPort(0), partitionCount, settings, 0, 0, isSmall));
    nodes.waitUntilHealthy();
    ringWatcher = new RingWatcher(nodes.cluster);
    keys = new Keys(getSeeds(), nodes);
  }

  final void startLoad() {
    load = new Load(getSeeds(), nodes.outages, loadConfig, this::logEvent);
  }

  /** Starts the cluster and then the load. */
  final void startClusterWithLoad() throws IOException {
    startCluster();
    startLoad();
  }

  /** Call this as soon as the faults have ended. It runs every check and ends the load. */
  final void verifyRecovery() {
    verifyConvergence();
    nodes.waitUntilHealthy();
    load.verifyHistory();
    waitForAssertion(
        () -> assertThat(nodes.getRepairStatus().path("hint_key_count").asLong(-1)).isZero());
    assertReplicasAgree();
    assertThat(ringWatcher.stop().conflicts()).as("partitions with two owners").isEmpty();
    // Last, so that a missed latency limit does not skip a safety check.
    load.verifyThroughput();
  }

  /** Reads every replica's copy of the load's keys and the scenario's, within one time limit. */
  final void verifyConvergence() {
    long deadlineNanos = System.nanoTime() + Waits.TIMEOUT.toNanos();
    CompletableFuture<Verdict> convergence = load.startConvergenceCheck();
    keys.waitForAllCopies(deadlineNanos);
    Verdict verdict = convergence.join();
    logEvent(verdict.format());
    assertThat(verdict.status()).as(verdict.format()).isEqualTo(Verdict.Status.PASS);
  }

  /** Runs {@code weir repair verify}. */
  final void assertReplicasAgree() {
    JsonNode comparison = nodes.getApi().post("/v1/repair/verify");
    assertThat(comparison.path("consistent").asBoolean()).as("%s", comparison).isTrue();
  }

  /** Appends a line to the scenario's {@code load.log}, with the time as the nodes print it. */
  final void logEvent(String line) {
    log.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + line);
  }

  static String[] toArray(List<String> names) {
    return names.toArray(String[]::new);
  }

  private int getClientPort(int nodeIndex) {
    int basePort = portReservation.getLocalPort() + 1 - PORT_BLOCK_SIZE;
    return basePort + nodeIndex * ClusterOptions.PORT_STRIDE;
  }

  /** Binds the last port of a free block, which excludes the scenarios of other processes too. */
  private static ServerSocket reservePortBlock() throws IOException {
    for (int blockCount = 1; ; blockCount++) {
      int lastPort = Parameters.BASE_PORT + blockCount * PORT_BLOCK_SIZE - 1;
      try {
        return new ServerSocket(lastPort, 1, InetAddress.getLoopbackAddress());
      } catch (BindException e) {
        if (blockCount == PORT_BLOCK_COUNT) {
          throw e;
        }
      }
    }
  }

  private String getSeeds() {
    String host = network == null ? "127.0.0.1" : NetworkProxy.HOST;
    return nodes.listNames().stream()
        .map(name -> host + ":" + nodes.cluster.getNode(name).clientPort())
        .collect(Collectors.joining(","));
  }

  @AfterEach
  @SuppressWarnings("try") // The resources exist to be closed in order, whichever of them fails.
  final void destroyCluster() throws Exception {
    try (AutoCloseable ports = portReservation;
        AutoCloseable output = log;
        AutoCloseable proxy = network;
        AutoCloseable processes = nodes::destroyAll;
        AutoCloseable watcher = ringWatcher == null ? null : ringWatcher::stop;
        AutoCloseable client = keys;
        AutoCloseable generator = load) {
      for (String name : nodes.listNames()) {
        nodes
            .getApi(name)
            .withTimeout(Duration.ofSeconds(2))
            .getIfAvailable("/v1/node")
            .ifPresent(log::println);
      }
      nodes.assertNoUnexpectedExit();
    }
  }
}
