package dev.weir.sim.membership;

import dev.weir.core.admin.ClusterStatus;
import dev.weir.core.ring.Absence;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A cluster with a short absence timeout and a short grace period. */
final class AbsenceFixture {
  static final Duration TIMEOUT = Duration.ofSeconds(20);

  final ClusterDriver driver;
  final SimulatedCluster cluster;

  AbsenceFixture(SimulatedCluster.Builder builder) {
    this(builder, TIMEOUT);
  }

  AbsenceFixture(SimulatedCluster.Builder builder, Duration timeout) {
    driver =
        new ClusterDriver(
            builder
                .partitionCount(32)
                .setting("tombstone.grace_ms", "5000")
                .setting("node.absence_timeout_ms", String.valueOf(timeout.toMillis())));
    cluster = driver.cluster;
  }

  List<SimulatedHost> getHosts(int... indexes) {
    return IntStream.of(indexes).mapToObj(cluster::getHost).toList();
  }

  ClusterStatus getStatus() {
    return cluster.callNode(driver.getResponsiveHost(), node -> node.getAdmin().getClusterStatus());
  }

  /** Blocks the links between {@code group} and all other hosts. */
  void isolateHosts(List<SimulatedHost> group) {
    for (SimulatedHost inside : group) {
      for (SimulatedHost outside : cluster.getHosts()) {
        if (!group.contains(outside)) {
          cluster.getNetwork().blockLink(inside.getAddress(), outside.getAddress());
          cluster.getNetwork().blockLink(outside.getAddress(), inside.getAddress());
        }
      }
    }
  }

  /** Runs until the absence has reached or passed {@code phase}. */
  void waitForPhase(SimulatedHost host, Absence.Phase phase) {
    waitForAbsence(host, absence -> absence.phase().compareTo(phase) >= 0);
  }

  void waitForObstacle(SimulatedHost host, Absence.Obstacle obstacle) {
    waitForAbsence(host, absence -> absence.obstacle() == obstacle);
  }

  private void waitForAbsence(SimulatedHost host, Predicate<Absence> condition) {
    cluster.runUntil(
        () ->
            cluster
                .getView()
                .getControl()
                .absence()
                .findAbsence(host.getId())
                .filter(condition)
                .isPresent(),
        ClusterDriver.TIMEOUT);
  }
}
