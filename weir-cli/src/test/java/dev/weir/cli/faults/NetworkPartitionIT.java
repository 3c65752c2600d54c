package dev.weir.cli.faults;

import static dev.weir.cli.faults.Keys.createKeys;
import static dev.weir.cli.faults.Parameters.scaleCount;
import static dev.weir.cli.faults.Waits.waitForAssertion;
import static dev.weir.cli.faults.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.api.Polling;
import dev.weir.cli.faults.Keys.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Partitions between the nodes, while clients reach all of them. */
class NetworkPartitionIT extends Scenario {
  @Test
  void bothSidesOfPartitionAcceptWritesAndKeepThemAsSiblings() throws IOException {
    enableNetworkFaults();
    startClusterWithLoad();
    List<String> names = nodes.listNames();

    load.beginCheckedPhase("partition");
    network.partition(names.subList(0, nodeCount / 2), names.subList(nodeCount / 2, nodeCount));
    load.runForSeconds(60);
    for (String name : List.of("n0", names.get(nodeCount - 1))) {
      String query = "seq=1&writer=" + name;
      waitUntil(
          "a write through " + name,
          () -> keys.putThrough(name, "contended", name, query).join().isAcknowledged());
    }
    network.heal();

    verifyRecovery();
    keys.assertReplicasHold("contended", "n0", names.get(nodeCount - 1));
  }

  @LongTest
  void isolatedNodeRefusesWritesWhileOthersContinue() throws IOException {
    enableNetworkFaults();
    startClusterWithLoad();
    List<String> isolated = List.of("n2");
    List<String> others = nodes.listNames("n2");

    load.beginCheckedPhase("isolated");
    network.partition(isolated, others);
    assertThat(keys.putAllThrough("n2", createKeys("isolated", 100)))
        .noneMatch(Outcome::isAcknowledged);
    load.runForSeconds(30);
    network.heal();
    nodes.waitUntilHealthy();

    load.beginCheckedPhase("cannot-send");
    network.blockOneWay(isolated, others);
    load.runForSeconds(30);
    network.heal();
    nodes.waitUntilHealthy();

    load.beginCheckedPhase("cannot-receive");
    network.blockOneWay(others, isolated);
    load.runForSeconds(30);
    network.heal();

    verifyRecovery();
  }

  @LongTest
  void randomPartitionsDuringMembershipChangesLoseNothing() throws IOException {
    partitionCount = 64;
    settings.put("transfer.stall_timeout_ms", "3000");
    enableNetworkFaults();
    startCluster();
    String spare = nodes.startSpare();
    List<String> stored = keys.writeAll("stored", scaleCount(100_000));
    startLoad();

    load.beginPhase("random-partitions");
    nodes.getApi().post("/v1/nodes/" + spare + "/add");
    nodes.getApi().post("/v1/nodes/n3/remove");
    Random random = new Random(Parameters.SEED);
    for (int i = 0; i < scaleCount(40); i++) {
      List<String> names = nodes.listNames();
      Collections.shuffle(names, random);
      int firstSideSize = 1 + random.nextInt(3);
      // A node on neither side reaches both.
      int secondSideEnd = names.size() - random.nextInt(2);
      network.partition(
          names.subList(0, firstSideSize), names.subList(firstSideSize, secondSideEnd));
      Polling.sleep(Duration.ofMillis(500 + random.nextInt(4_000)));
      network.heal();
      Polling.sleep(Duration.ofMillis(random.nextInt(1_000)));
    }

    nodes.waitForTransfers();
    waitForAssertion(() -> assertThat(nodes.listMembers("n0")).doesNotContain("n3"));
    nodes.destroy("n3");
    verifyRecovery();
    keys.assertReadable(stored);
  }
}
