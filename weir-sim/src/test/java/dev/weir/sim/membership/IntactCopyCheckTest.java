package dev.weir.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk.Condition;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The proof that lets a node give up a bad sector while one other replica is impaired. */
class IntactCopyCheckTest {
  private static final String KEY = "key0";
  private static final String FAULT = "has a bad sector";
  private static final long WRITE_AGE_MS = 10_000;

  private final SimulatedCluster cluster =
      new ClusterDriver(SimulatedCluster.builder().nodeCount(3).partitionCount(1)).cluster;
  private final List<SimulatedHost> hosts =
      cluster.getHosts().stream().sorted(Comparator.comparing(SimulatedHost::getId)).toList();

  @BeforeEach
  void writeToAllReplicas() {
    cluster.writeValue(hosts.get(0), KEY, "value");
    cluster.runFor(Duration.ofMillis(WRITE_AGE_MS));
  }

  private long queryCopyLagMs(int hostIndex) {
    return cluster.callNode(
        hosts.get(hostIndex), node -> node.getIntactCopyCheck().queryCopyLagMs());
  }

  private void eraseDisk(int hostIndex) {
    hosts.get(hostIndex).replaceDisk(new DiskImage());
    hosts.get(hostIndex).start();
  }

  @Test
  void onlyTheFirstOfTwoFailingNodesHasProof() {
    hosts.get(0).getDisk().setFault(FAULT);
    hosts.get(1).getDisk().setFault(FAULT);

    assertThat(queryCopyLagMs(0)).isLessThan(WRITE_AGE_MS);
    assertThat(queryCopyLagMs(1)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void failingDiskIsNoProof() {
    hosts.forEach(host -> host.getDisk().setFault(FAULT));

    assertThat(queryCopyLagMs(0)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void waitsForSilentReplica() {
    hosts.get(1).crash();

    assertThat(queryCopyLagMs(0)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void intactReplicaIsProofDuringRefill() {
    hosts.get(0).getDisk().setCondition(Condition.FAILING);
    eraseDisk(1);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(queryCopyLagMs(0)).isLessThan(WRITE_AGE_MS);
  }

  @Test
  void proofDoesNotCoverLastCopy() {
    cluster.isolateHost(hosts.get(2));
    cluster.runFor(Duration.ofSeconds(5));
    cluster.writeValue(hosts.get(0), "key1", "value");
    hosts.get(0).getDisk().setCondition(Condition.FAILING);
    eraseDisk(1);
    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofMillis(WRITE_AGE_MS));

    assertThat(queryCopyLagMs(0)).isGreaterThan(WRITE_AGE_MS);
  }
}
