package dev.weir.sim.membership;

import static dev.weir.core.metadata.ClusterOperationException.Code.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write is on two nodes. One loses its disk, and an operator tries to give up the other. */
class DataLossCheckTest {
  private static final String KEY = "key0";

  private final ClusterDriver driver =
      new ClusterDriver(SimulatedCluster.builder().nodeCount(7).partitionCount(1));
  private final SimulatedCluster cluster = driver.cluster;

  /** Indexes 0 to 2 are the replicas of {@link #KEY}, and higher ones its fallbacks. */
  private SimulatedHost getHost(int index) {
    return index < 3
        ? cluster.getReplicas(KEY).get(index)
        : cluster.getFallbacks(KEY).get(index - 3);
  }

  /** Stores {@link #KEY} on exactly the two hosts, which stay cut off from the others. */
  private void writeToPair(SimulatedHost holder, SimulatedHost second) {
    cluster.isolateHost(holder);
    cluster.isolateHost(second);
    cluster.getNetwork().unblockLink(holder.getId(), second.getId());
    cluster.getNetwork().unblockLink(second.getId(), holder.getId());
    cluster.runFor(Duration.ofSeconds(5));
    cluster.writeValue(holder, KEY, "value");
    cluster.runFor(Duration.ofSeconds(3));
  }

  private void leaveLastCopyOnPausedHolder(SimulatedHost holder, SimulatedHost erased) {
    writeToPair(holder, erased);
    holder.getLoop().pause();
    erased.replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    erased.start();
    cluster.runFor(Duration.ofSeconds(10));
  }

  private void assertRefused(SimulatedHost holder, String expectedReason) {
    NodeId spare = cluster.addHost().getId();
    cluster.runFor(Duration.ofSeconds(15));
    for (boolean dryRun : List.of(true, false)) {
      assertThat(driver.expectFailure(REFUSED, it -> it.removeNode(holder.getId(), true, dryRun)))
          .contains(expectedReason, "--accept-data-loss");
      assertThat(driver.expectFailure(REFUSED, it -> it.replaceNode(holder.getId(), spare, dryRun)))
          .contains(expectedReason, "--accept-data-loss");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1, caught up",
    "0, 3, possible loss",
    "3, 0, possible loss",
    "3, 4, possible loss"
  })
  void refusesUntilTheLastCopyIsReplicated(
      int holderIndex, int erasedIndex, String expectedReason) {
    SimulatedHost holder = getHost(holderIndex);
    SimulatedHost erased = getHost(erasedIndex);
    leaveLastCopyOnPausedHolder(holder, erased);
    // The loss must be remembered across a restart with an intact disk.
    erased.crash();
    erased.start();
    assertRefused(holder, expectedReason);

    holder.getLoop().resume();
    cluster.runFor(Duration.ofSeconds(15));
    holder.cutPower();
    driver.runOperation(it -> it.removeNode(holder.getId(), true, false));
    driver.waitUntilDeleted(holder);
    driver.verifyKeys(1, "value");
  }

  @Test
  void refusesWhileTheOtherNodeIsDownAndAfterItIsBanned() {
    SimulatedHost holder = getHost(3);
    SimulatedHost destroyed = getHost(4);
    writeToPair(holder, destroyed);
    holder.getLoop().pause();
    destroyed.cutPower();
    cluster.getNetwork().heal();
    assertRefused(holder, "no answer came from " + destroyed);

    assertThat(
            driver
                .runOperation(it -> it.removeNode(destroyed.getId(), true, true, false))
                .message())
        .contains("accepting data loss");
    driver.waitUntilDeleted(destroyed);
    assertRefused(holder, "possible loss");

    holder.getLoop().resume();
    driver.verifyKeys(1, "value");
  }

  @Test
  void removalOfTheErasedNodeDoesNotDropItsRecord() {
    SimulatedHost holder = getHost(3);
    SimulatedHost erased = getHost(4);
    leaveLastCopyOnPausedHolder(holder, erased);
    driver.runOperation(it -> it.removeNode(erased.getId(), false, false));
    cluster.runFor(Duration.ofSeconds(30));
    assertRefused(holder, "possible loss");

    holder.getLoop().resume();
    driver.waitUntilDeleted(erased);
    driver.verifyKeys(1, "value");
  }

  @Test
  void acceptsOneDestroyedNodeAfterARestartAndAJoin() {
    driver.writeKeys(1, "value");
    SimulatedHost destroyed = getHost(0);
    destroyed.cutPower();
    getHost(1).crash();
    getHost(1).start();
    cluster.runFor(Duration.ofSeconds(10));
    driver.joinNewHost();
    cluster.runFor(Duration.ofSeconds(2));

    driver.runOperation(it -> it.removeNode(destroyed.getId(), true, false));

    driver.waitUntilDeleted(destroyed);
    driver.verifyKeys(1, "value");
  }
}
