package dev.weir.cli.faults;

import static dev.weir.cli.faults.Keys.createKeys;
import static dev.weir.cli.faults.Parameters.scaleCount;
import static dev.weir.cli.faults.Waits.waitForAssertion;
import static dev.weir.cli.faults.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.api.RequestRefusedException;
import dev.weir.cli.fault.HungTransfers;
import dev.weir.cli.faults.Keys.Outcome;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Handoff, transfers and membership changes that fail or hang halfway. */
class ClusterOperationIT extends Scenario {
  @LongTest
  void failingHandoffIsReportedAndDoesNotBlockAnother() throws IOException {
    enableNetworkFaults();
    startClusterWithLoad();
    load.beginCheckedPhase("outage");
    nodes.kill("n1", "n4");
    List<String> missed = keys.writeAll("missed", scaleCount(40_000));

    load.beginCheckedPhase("connections-closed");
    network.closeBackgroundConnectionsAfter("n1", 1_000_000);
    nodes.start("n1", "n4");
    waitForAssertion(
        () ->
            assertThat(nodes.getStatus().path("health").toString())
                .containsPattern(
                    "HANDOFF_FAILING[^}]*n1 has been failing for \\d+ s, last with: \\w"));
    waitForAssertion(() -> keys.assertNodeHolds("n4", missed));
    load.runForSeconds(120);
    assertThat(network.getClosedConnectionCount()).isPositive();
    network.heal();

    verifyRecovery();
    keys.assertNodeHolds("n1", missed);
  }

  @Test
  void transferToSuspendedTargetIsAbortedAndDoesNotBlockRemoval() throws IOException {
    settings.put("transfer.stall_timeout_ms", "off");
    startCluster();
    List<String> stored = keys.writeAll("stored", scaleCount(20_000));
    String target = nodes.startSpare();
    startLoad();

    load.beginCheckedPhase("target-suspended");
    var transfers = new HungTransfers(nodes.cluster, nodes.cluster.getNode(target), nodes.getApi());
    transfers.waitUntilHung(Waits.TIMEOUT);
    nodes.pause(target);
    transfers.heal();
    String id = nodes.listTransfers().get(0).path("id").asText();
    load.runForSeconds(20);
    nodes.getApi().post("/v1/transfers/" + id + "/abort");
    assertThat(nodes.listTransfers().findValuesAsText("id")).doesNotContain(id);
    nodes.getApi().post("/v1/nodes/n3/remove");
    long partitionCountBefore = nodes.countPartitions("n3");
    waitUntil("a partition left n3", () -> nodes.countPartitions("n3") < partitionCountBefore);
    assertThat(nodes.countPartitions(target)).isZero();
    nodes.resume(target);

    nodes.waitForTransfers();
    waitForAssertion(() -> assertThat(nodes.listMembers("n0")).doesNotContain("n3"));
    nodes.destroy("n3");
    verifyRecovery();
    keys.assertNodeHolds(target, stored);
  }

  @LongTest
  void transferHungHalfwayKeepsWritesFlowingAndCanBeForced() throws IOException {
    settings.put("transfer.stall_timeout_ms", "off");
    startCluster();
    List<String> stored = keys.writeAll("stored", scaleCount(50_000));
    String target = nodes.startSpare();
    startLoad();

    load.beginCheckedPhase("transfer-hung");
    nodes.getApi().post("/v1/faults/hang-transfer");
    nodes.getApi().post("/v1/nodes/" + target + "/add");
    nodes.waitForHealthCode("TRANSFER_STALLED");
    load.runForSeconds(60);
    waitForAssertion(() -> assertThat(nodes.listTransfers()).hasSize(1));
    JsonNode transfer = nodes.listTransfers().get(0);
    String source = transfer.path("source").asText();
    nodes.pause(source);
    nodes.getApi().post("/v1/transfers/" + transfer.path("id").asLong() + "/force");
    waitForAssertion(() -> assertThat(nodes.listTransfers()).isEmpty());
    nodes.resume(source);

    nodes.waitForTransfers();
    verifyRecovery();
    keys.assertNodeHolds(target, stored);
  }

  @LongTest
  void replacedNodeNeverReturns() throws IOException {
    startClusterWithLoad();
    load.beginCheckedPhase("replacement");
    nodes.stop("n5");
    String replacement = nodes.startSpare();
    nodes.getApi().post("/v1/nodes/n5/replace", Map.of("with", replacement));
    nodes.waitForTransfers();
    nodes.kill("n1");
    nodes.start("n1");
    nodes.waitUntilHealthy();

    load.beginCheckedPhase("old-node-started");
    nodes.start("n5");
    List<String> probes = createKeys("through-replaced-node", 200);
    List<Outcome> outcomes = keys.putAllThrough("n5", probes);
    load.runForSeconds(90);
    for (String name : nodes.listNames("n5")) {
      assertThat(nodes.listMembers(name)).contains(replacement).doesNotContain("n5");
    }
    assertThat(nodes.countPartitions("n5")).isZero();

    // If n5 had counted as a copy, its loss and that of one more node could lose a write.
    nodes.destroy("n5");
    nodes.destroy("n2");
    nodes.start("n2");
    verifyRecovery();
    keys.assertReadable(Keys.selectAcknowledged(probes, outcomes));
  }

  @LongTest
  void sixNewNodesNeverReportExistingKeysAsMissing() throws IOException {
    partitionCount = 64;
    enableDiskFaults();
    startCluster();
    List<String> stored = keys.writeAll("stored", 10_000);
    List<String> spares = Stream.generate(nodes::startSpare).limit(6).toList();
    for (String spare : spares) {
      disks.setFault(spare, Disks.SLOW);
    }
    startLoad();

    load.beginPhase("expansion");
    nodes.getApi().post("/v1/nodes/" + String.join(",", spares) + "/add");
    readDuring(stored, nodes::waitForTransfers);
    for (String spare : spares) {
      disks.heal(spare);
    }

    verifyRecovery();
    spares.forEach(spare -> keys.assertNodeHolds(spare, stored));
  }

  /** One replica missed the keys and another lost them, so those two must not form a quorum. */
  @Test
  void nodeWithEmptyDiskNeverReportsExistingKeysAsMissing() throws IOException {
    startClusterWithLoad();
    load.beginPhase("empty-disk");
    nodes.kill("n1");
    List<String> stored = keys.writeAll("stored", scaleCount(10_000));
    String key = keys.findKey("stored", replicas -> replicas.containsAll(List.of("n1", "n2")));
    nodes.destroy("n2");

    List<String> holders = nodes.listNames();
    holders.forEach(nodes::pause);
    nodes.start("n1", "n2");
    for (String name : List.of("n1", "n2")) {
      assertThatThrownBy(() -> nodes.getApi(name).get("/v1/kv/" + key))
          .isInstanceOfSatisfying(
              RequestRefusedException.class, e -> assertThat(e.getHttpStatus()).isEqualTo(503));
    }
    holders.forEach(nodes::resume);
    readDuring(stored, nodes::waitUntilHealthy);

    verifyRecovery();
    keys.assertNodeHolds("n2", stored);
  }

  private void readDuring(List<String> stored, Runnable operation) {
    var finished = CompletableFuture.runAsync(operation, task -> new Thread(task).start());
    try {
      while (!finished.isDone()) {
        keys.assertReadable(stored);
      }
    } finally {
      finished.exceptionally(cause -> null).join();
    }
    finished.join();
  }
}
