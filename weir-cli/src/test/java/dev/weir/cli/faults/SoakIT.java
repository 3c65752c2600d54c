package dev.weir.cli.faults;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.Polling;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;

/** Under overwrites, expiring history and recurring faults, resource use must level off. */
@Tag("soak")
class SoakIT extends Scenario {
  /** Never restarted, so that a leak accumulates in it. */
  private static final String OBSERVED_NODE = "n0";

  private static final Duration FAULT_DURATION = Duration.ofSeconds(10);
  private static final int FAULT_KIND_COUNT = 6;
  private static final String CHAIN_KEY = "read-modify-write";

  /** A quantity, with the growth that is noise at any level. */
  private enum Measure {
    RSS_MIB(32),
    FILE_HANDLES(20),
    DISK_MIB(64),
    /** Tombstones and expired versions count until they are collected. */
    KEYS(1_000),
    HINTS(5_000),
    CONTEXT_BYTES(100);

    final long tolerance;

    Measure(long tolerance) {
      this.tolerance = tolerance;
    }
  }

  private final List<Map<Measure, Long>> samples = new ArrayList<>();

  @LongTest
  void resourceUseLevelsOff() throws IOException {
    settings.put("tombstone.grace_ms", "30000");
    loadConfig.ttlSeconds = 60;
    enableDiskFaults();
    startClusterWithLoad();

    load.beginCheckedPhase("soak");
    Random random = new Random(Parameters.SEED);
    long endNanos = System.nanoTime() + Parameters.SOAK_DURATION.toNanos();
    try (var output =
        new PrintWriter(Files.newBufferedWriter(directory.resolve("samples.log")), true)) {
      for (int round = 0; System.nanoTime() - endNanos < 0; round++) {
        injectFault(round % FAULT_KIND_COUNT, "n" + (1 + random.nextInt(nodeCount - 1)));
        nodes.waitUntilHealthy();
        Polling.sleep(FAULT_DURATION);
        samples.add(takeSample());
        output.println(samples.get(samples.size() - 1));
      }
    }

    // The sweep of the whole history is 80 times the load.
    load.beginPhase("sweep");
    verifyRecovery();
    int count = samples.size();
    SoftAssertions checks = new SoftAssertions();
    for (Measure measure : Measure.values()) {
      long middleMaximum = getMaximum(measure, count / 3, 2 * count / 3);
      // Growth from zero at a constant rate would make the last third's maximum 1.5 times the
      // middle
      // one's. Most of the RSS is the heap, which is touched at the start and is no such growth.
      double factor = measure == Measure.RSS_MIB ? 1 : 1.15;
      checks
          .assertThat(getMaximum(measure, 2 * count / 3, count))
          .as("maximum of %s in the last third", measure)
          .isLessThanOrEqualTo((long) (factor * middleMaximum) + measure.tolerance);
    }
    checks.assertAll();
  }

  private void injectFault(int kind, String name) throws IOException {
    switch (kind) {
      case 0 -> {
        nodes.kill(name);
        Polling.sleep(FAULT_DURATION);
        nodes.start(name);
      }
      case 1 -> {
        nodes.pause(name);
        Polling.sleep(FAULT_DURATION);
        nodes.resume(name);
      }
      case 2, 3 -> {
        disks.setFault(name, kind == 2 ? Disks.SLOW : Disks.STALLED);
        Polling.sleep(FAULT_DURATION);
        disks.heal(name);
      }
      case 4 -> {
        nodes.startFullRepair();
        nodes.waitForRepair();
      }
      default -> {
        nodes.destroy(name);
        nodes.start(name);
      }
    }
  }

  private Map<Measure, Long> takeSample() throws IOException {
    // Writes without a writer add an actor to the key's version vector at every process start.
    for (String name : nodes.listNames()) {
      String context = AdminClient.encodeComponent(keys.read(CHAIN_KEY).context());
      keys.putThrough(name, CHAIN_KEY, name, "context=" + context).join();
    }
    Path process = Path.of("/proc/" + nodes.cluster.getNode(OBSERVED_NODE).pid());
    JsonNode store = nodes.getReport(OBSERVED_NODE).path("store");
    Map<Measure, Long> sample = new EnumMap<>(Measure.class);
    sample.put(Measure.RSS_MIB, nodes.getPeakRssBytes(OBSERVED_NODE) >> 20);
    try (Stream<Path> handles = Files.list(process.resolve("fd"))) {
      sample.put(Measure.FILE_HANDLES, handles.count());
    }
    sample.put(Measure.DISK_MIB, store.required("disk_bytes").asLong() >> 20);
    sample.put(Measure.KEYS, store.required("key_count").asLong());
    sample.put(Measure.HINTS, nodes.getRepairStatus().required("hint_key_count").asLong());
    sample.put(Measure.CONTEXT_BYTES, (long) keys.read(CHAIN_KEY).context().length());
    return sample;
  }

  private long getMaximum(Measure measure, int startIndex, int endIndex) {
    return samples.subList(startIndex, endIndex).stream()
        .mapToLong(sample -> sample.get(measure))
        .max()
        .orElseThrow();
  }
}
