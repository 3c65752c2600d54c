package dev.weir.cli.faults;

import static dev.weir.cli.faults.Parameters.scaleCount;

import dev.weir.cli.api.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;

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
    Random random = new Random(Parameters.SEED);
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
