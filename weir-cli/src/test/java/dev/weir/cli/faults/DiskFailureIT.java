package dev.weir.cli.faults;

import static dev.weir.cli.faults.Keys.createKeys;
import static dev.weir.cli.faults.Keys.getValue;
import static dev.weir.cli.faults.Keys.getValues;
import static dev.weir.cli.faults.Waits.waitForAssertion;
import static dev.weir.cli.faults.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.api.Polling;
import dev.weir.cli.faults.Disks.Counter;
import dev.weir.cli.faults.Disks.Location;
import dev.weir.cli.faults.Keys.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Failed syncs, full disks and the loss of all processes at once. */
class DiskFailureIT extends Scenario {
  private static final String BLOCKED_SYNC = "sync_delay_us=block";

  @LongTest
  void writeWithFailedSyncIsRefusedOrSurvives() throws IOException {
    enableDiskFaults();
    enableNetworkFaults();
    startCluster();
    String key = "failed-sync";
    List<String> pair = nodes.listReplicas(key).subList(0, 2);
    String failing = pair.get(0);
    network.partition(pair, nodes.listNames(toArray(pair)));

    disks.setFault(failing, BLOCKED_SYNC);
    Polling.sleep(Duration.ofMillis(30));
    CompletableFuture<Outcome> write =
        keys.putThrough(pair.get(1), key, getValue(key), "writer=vehicle&seq=1");
    waitUntil("a blocked sync", () -> disks.getCount(failing, Counter.WAITING_CALLS) > 0);
    // The kernel may drop the pages of a failed sync, so only writing them again makes them
    // durable.
    for (Location location : disks.findInSegments(failing, getValue(key))) {
      location.flipBit();
    }
    disks.setFault(failing, "sync_errno=EIO");
    Polling.waitUntil(Waits.TIMEOUT, () -> disks.getCount(failing, Counter.FAILED_CALLS) > 0);
    disks.heal(failing);
    boolean isAcknowledged = write.join().isAcknowledged();
    waitForAssertion(
        () ->
            assertThat(nodes.cluster.getLogFile(failing)).content().contains("Input/output error"));

    nodes.kill(failing);
    nodes.destroy(pair.get(1));
    network.heal();
    nodes.startAll();
    nodes.waitUntilHealthy();
    List<String> values = getValues(keys.read(key));
    assertThat(values).isSubsetOf(getValue(key));
    assertThat(isAcknowledged && values.isEmpty()).as("an acknowledged write is lost").isFalse();
  }

  @LongTest
  void nodeWithFailingDiskIsReportedAndRecovers() throws IOException {
    enableDiskFaults();
    settings.put("storage.checkpoint_interval_ms", "2000");
    startClusterWithLoad();

    for (String fault : List.of("sync_errno=EIO", "write_errno=EIO", "write_errno=ENOSPC")) {
      load.beginCheckedPhase(fault.replace('=', '-'));
      disks.setFault("n2", fault);
      nodes.waitForHealthCode("DISK_ERROR");
      load.runForSeconds(20);
      disks.heal("n2");
      nodes.waitUntilHealthy();
    }

    nodes.kill("n2");
    nodes.start("n2");
    verifyRecovery();
  }

  @LongTest
  void nodesAcceptWritesAgainAfterFullDisk() throws IOException {
    enableSmallDisks();
    startClusterWithLoad();

    load.beginCheckedPhase("one-full");
    disks.fillDisk("n2");
    nodes.waitForHealthCode("DISK_FULL");
    load.runForSeconds(30);
    disks.freeDisk("n2");
    nodes.waitUntilHealthy();

    load.beginPhase("all-but-one-full");
    // A full node can still use its prewritten segment, and frees space by reclaiming garbage.
    waitForAssertion(
        () -> {
          nodes.listNames("n0").forEach(disks::fillDisk);
          assertThat(keys.putAllThrough("n0", createKeys("full:" + System.nanoTime(), 200)))
              .noneMatch(Outcome::isAcknowledged);
        });
    load.runForSeconds(30);
    for (String name : nodes.listNames("n0")) {
      disks.freeDisk(name);
    }
    nodes.waitUntilHealthy();

    load.beginCheckedPhase("freed");
    load.runForSeconds(10);
    verifyRecovery();
  }

  /** A killed process leaves its unsynced writes, so this also checks that none is acknowledged. */
  @Test
  void acknowledgedWritesSurviveLossOfAllProcessesAndOneDisk() throws IOException {
    enableDiskFaults();
    startClusterWithLoad();
    String added = nodes.startSpare();
    nodes.getApi().post("/v1/nodes/" + added + "/add");

    load.beginPhase("outage");
    List<String> names = nodes.listNames();
    for (String name : names) {
      disks.setFault(name, BLOCKED_SYNC);
    }
    Polling.sleep(Duration.ofMillis(100));
    assertThat(keys.putAllThrough("n0", createKeys("unsynced", 20)))
        .noneMatch(Outcome::isAcknowledged);
    nodes.kill(toArray(names));
    nodes.destroy("n1");
    for (String name : names) {
      disks.heal(name);
    }
    nodes.startAll();

    nodes.waitForTransfers();
    assertThat(nodes.listMembers("n0")).contains(added);
    verifyRecovery();
  }
}
