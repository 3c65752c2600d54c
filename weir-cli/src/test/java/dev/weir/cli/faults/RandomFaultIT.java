package dev.weir.cli.faults;

import static dev.weir.cli.faults.Parameters.scaleCount;
import static dev.weir.cli.faults.Waits.waitForAssertion;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.bench.BenchConfig;
import dev.weir.cli.api.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Rounds of overlapping faults on small segments and caches. Each round also loses one disk or
 * changes the membership, and ends when the replicas agree, so that the next may lose another disk.
 */
class RandomFaultIT extends Scenario {
  private static final List<String> DISK_FAULTS =
      List.of(
          Disks.SLOW,
          Disks.STALLED,
          "sync_errno=EIO",
          "write_errno=EIO",
          "write_errno=ENOSPC",
          "read_errno=EIO");

  private enum Change {
    EMPTY_DISK,
    ADD_NODE,
    REMOVE_NODE,
    OLD_DISK,
    REPLACE_NODE,
    REMOVE_DESTROYED_NODE
  }

  private final Random random = new Random(Parameters.SEED);

  @LongTest
  void overlappingFaultsLoseNothing() throws IOException {
    nodeCount = 7;
    partitionCount = 32;
    settings.putAll(
        Map.of(
            "storage.checkpoint_interval_ms", "1500",
            "storage.segment_kib", "512",
            "storage.state_cache_mib", "2",
            "storage.value_cache_mib", "1",
            "tombstone.grace_ms", "5000",
            "transfer.stall_timeout_ms", "4000"));
    loadConfig.ttlSeconds = 45;
    loadConfig.distribution = BenchConfig.Distribution.ZIPF;
    loadConfig.sharedShare = 0.2;
    loadConfig.seed = Parameters.SEED;
    enableDiskFaults();
    enableNetworkFaults();
    startClusterWithLoad();

    List<Change> changes = new ArrayList<>(List.of(Change.values()));
    Collections.shuffle(changes, random);
    for (Change change : changes) {
      load.beginPhase(change.name());
      String departingName = beginChange(change, selectNode());
      for (int i = 0; i < scaleCount(6); i++) {
        injectOverlappingFaults(departingName);
      }
      load.beginCheckedPhase(change + "-recovery");
      nodes.waitForTransfers();
      if (departingName != null) {
        waitForAssertion(
            () ->
                assertThat(nodes.listMembers(nodes.listNames(departingName).get(0)))
                    .doesNotContain(departingName));
        nodes.destroy(departingName);
      }
      verifyConvergence();
      nodes.waitUntilHealthy();
      assertReplicasAgree();
    }

    verifyRecovery();
  }

  /** Returns {@code name} if that node leaves the cluster, or else null. */
  private String beginChange(Change change, String name) throws IOException {
    logEvent(change + " " + name);
    switch (change) {
      case EMPTY_DISK -> {
        nodes.destroy(name);
        nodes.start(name);
      }
      case OLD_DISK -> {
        nodes.backUp(name);
        Polling.sleep(Duration.ofSeconds(20));
        nodes.rollBack(name);
        nodes.start(name);
      }
      case ADD_NODE -> postChange(nodes.startSpare() + "/add", Map.of());
      case REMOVE_NODE -> {
        postChange(name + "/remove", Map.of());
        return name;
      }
      case REPLACE_NODE -> {
        postChange(name + "/replace", Map.of("with", nodes.startSpare()));
        return name;
      }
      case REMOVE_DESTROYED_NODE -> {
        nodes.destroy(name);
        postChange(name + "/remove", Map.of("force", true));
        return name;
      }
    }
    return null;
  }

  /** A change is idempotent, and may have to wait for the election of a leader. */
  private void postChange(String path, Map<String, ?> parameters) {
    waitForAssertion(() -> nodes.getApi().post("/v1/nodes/" + path, parameters));
  }

  /** Applies one fault to each of up to three nodes, and then ends them all. */
  private void injectOverlappingFaults(String departingName) throws IOException {
    List<String> names = nodes.listNames();
    Collections.shuffle(names, random);
    List<String> affectedNames = names.subList(0, 1 + random.nextInt(3));
    if (affectedNames.size() == 1) {
      load.beginCheckedPhase("one-fault");
    } else {
      load.beginPhase("several-faults");
    }
    List<String> killedNames = new ArrayList<>();
    for (String name : affectedNames) {
      int kind = random.nextInt(DISK_FAULTS.size() + 6);
      if (kind < DISK_FAULTS.size()) {
        logEvent(name + " " + DISK_FAULTS.get(kind));
        disks.setFault(name, DISK_FAULTS.get(kind));
      } else if (kind < DISK_FAULTS.size() + 2) {
        logEvent(name + " paused");
        nodes.pause(name);
      } else if (kind < DISK_FAULTS.size() + 4) {
        List<String> others = names.subList(3, 4 + random.nextInt(names.size() - 3));
        logEvent(name + " separated from " + others);
        network.partition(List.of(name), others);
      }
      Polling.sleep(Duration.ofMillis(random.nextInt(1_500)));
      // A node may also die in the middle of its other fault.
      boolean isKilled = kind >= DISK_FAULTS.size() + 4 || random.nextInt(4) == 0;
      if (isKilled && !name.equals(departingName)) {
        logEvent(name + " killed");
        nodes.kill(name);
        killedNames.add(name);
      }
    }
    Polling.sleep(Duration.ofMillis(random.nextInt(4_000)));
    logEvent("healed");
    network.heal();
    for (String name : affectedNames) {
      disks.heal(name);
      nodes.resume(name);
    }
    nodes.start(toArray(killedNames));
  }

  private String selectNode() {
    List<String> names = nodes.listNames();
    return names.get(random.nextInt(names.size()));
  }
}
