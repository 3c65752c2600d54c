package dev.weir.cli.faults;

import static dev.weir.cli.faults.Keys.createKeys;
import static dev.weir.cli.faults.Keys.encode;
import static dev.weir.cli.faults.Keys.getValue;
import static dev.weir.cli.faults.Keys.getValues;
import static dev.weir.cli.faults.Parameters.scaleCount;
import static dev.weir.cli.faults.Waits.waitForAssertion;
import static dev.weir.cli.faults.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.api.Polling;
import dev.weir.cli.api.RequestRefusedException;
import dev.weir.cli.fault.ContinuousRepair;
import dev.weir.cli.fault.HungTransfers;
import dev.weir.cli.faults.Disks.Counter;
import dev.weir.cli.faults.Disks.Location;
import dev.weir.cli.faults.Keys.Outcome;
import dev.weir.cli.local.NodeProcesses;
import dev.weir.client.ConflictException;
import dev.weir.client.ReadResult;
import dev.weir.client.WriteOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Restarts of one node after another, and restarts in the middle of recovery. */
class RestartIT extends Scenario {
  @LongTest
  void rollingRestartKeepsWritesFlowing() throws IOException {
    startClusterWithLoad();

    for (String name : nodes.listNames()) {
      load.beginCheckedPhase("restart-" + name);
      nodes.stop(name);
      nodes.start(name);
      nodes.waitUntilHealthy();
    }

    verifyRecovery();
  }

  @LongTest
  void randomKillsLoseNothing() throws IOException {
    settings.put("storage.checkpoint_interval_ms", "1000");
    settings.put("storage.segment_kib", "1024");
    settings.put("tombstone.grace_ms", "5000");
    loadConfig.ttlSeconds = 20;
    startClusterWithLoad();

    load.beginPhase("random-kills");
    Random random = new Random(1);
    for (int i = 0; i < scaleCount(24); i++) {
      List<String> names = nodes.listNames();
      Collections.shuffle(names, random);
      String[] killedNames = toArray(names.subList(0, 1 + random.nextInt(3)));
      nodes.kill(killedNames);
      nodes.start(killedNames);
      Polling.sleep(Duration.ofMillis(random.nextInt(3_000)));
    }

    verifyRecovery();
  }
}
