package dev.weir.cli.faults;

import static dev.weir.cli.faults.Keys.getValue;
import static dev.weir.cli.faults.Waits.waitForAssertion;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.faults.Disks.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A flipped bit is never served, and the node gets the data back from its peers. */
class CorruptionIT extends Scenario {
  private static final String DAMAGED_NODE = "n1";

  @Test
  void flippedBitInLogTailIsRepaired() throws IOException {
    settings.put("storage.checkpoint_interval_ms", "3600000");
    startClusterWithLoad();
    String key = writeReplicatedKey();
    List<String> later = keys.writeAll("later", 500);

    load.beginCheckedPhase("corrupt-log");
    nodes.kill(DAMAGED_NODE);
    flipBitInValue(key);
    nodes.start(DAMAGED_NODE);
    keys.assertReadable(later);

    verifyRecovery();
    assertThat(nodes.getReport(DAMAGED_NODE).at("/store/corruption_count").asLong()).isPositive();
    keys.assertReplicasHold(key, getValue(key));
  }

  @LongTest
  void flippedBitInUnreadValueIsFoundAndRepaired() throws IOException {
    settings.put("storage.checkpoint_interval_ms", "2000");
    startCluster();
    String key = writeReplicatedKey();
    keys.writeAll("later", 60_000);

    flipBitInValue(key);
    waitForAssertion(
        Duration.ofMinutes(2),
        () ->
            assertThat(nodes.getReport(DAMAGED_NODE).at("/store/corruption_count").asLong())
                .isPositive());

    waitForAssertion(() -> keys.assertReplicasHold(key, getValue(key)));
    startLoad();
    verifyRecovery();
  }

  @LongTest
  void flippedBitInIndexStopsTheNodeAndIsNeverServed() throws IOException {
    settings.put("storage.checkpoint_interval_ms", "2000");
    startCluster();
    List<String> stored = keys.writeAll("stored", 30_000);
    startLoad();

    load.beginCheckedPhase("corrupt-index");
    nodes.stop(DAMAGED_NODE);
    List<Path> tables = disks.listFiles(DAMAGED_NODE, ".sst");
    Path table = Collections.max(tables, Comparator.comparingLong(path -> path.toFile().length()));
    new Location(table, Files.size(table) / 3).flipBit();
    nodes.startUntilExit(
        DAMAGED_NODE,
        () -> {
          keys.assertReadable(stored);
          nodes.startFullRepair();
        });
    assertThat(nodes.cluster.getLogFile(DAMAGED_NODE))
        .content()
        .contains("is corrupt", "start the node with an empty data directory");
    nodes.destroy(DAMAGED_NODE);
    nodes.start(DAMAGED_NODE);

    verifyRecovery();
    keys.assertNodeHolds(DAMAGED_NODE, stored);
  }

  private String writeReplicatedKey() {
    String key = keys.findKey("damaged", replicas -> replicas.contains(DAMAGED_NODE));
    keys.writeAll(List.of(key), Keys.FIRST_REPORT);
    waitForAssertion(() -> keys.assertReplicasHold(key, getValue(key)));
    return key;
  }

  private void flipBitInValue(String key) throws IOException {
    List<Location> locations = disks.findInSegments(DAMAGED_NODE, getValue(key));
    assertThat(locations).isNotEmpty();
    for (Location location : locations) {
      location.flipBit();
    }
  }
}
