package dev.weir.sim.dataloss;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.version.KeyState;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The two holders of a skipped {@code HINTED} write are replicas of no common partition. */
class SkippedHintTest extends SkippedWriteScenario {
  private final SimulatedHost fallback =
      fallbacks.stream()
          .filter(it -> cluster.getPlacement(KEY).fallbacks().contains(it.getId()))
          .filter(it -> !cluster.getView().getPeers(first.getId()).contains(it.getId()))
          .findFirst()
          .orElseThrow();

  SkippedHintTest() {
    super(SimulatedCluster.builder().nodeCount(9).partitionCount(16));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastCopyReturnsAfterTheLossOfTheOtherDisk(boolean isOnFallback) {
    KeyState skipped = writeValue(fallback);
    SimulatedHost holder = isOnFallback ? fallback : first;
    holder.replaceDisk(createDiskWithSkippedWrites());
    (isOnFallback ? first : fallback).replaceDisk(new DiskImage());
    startHosts(List.of(first, fallback));
    fixture.runSeconds(60);

    assertLossIsRecovered(holder, skipped);
  }

  @Test
  void lastCopyReturnsAfterTheRemovalOfTheOtherNode() {
    KeyState skipped = writeValue(fallback);
    first.replaceDisk(createDiskWithSkippedWrites());
    fallback.cutPower();
    cluster.getNetwork().heal();
    first.start();
    fixture.runSeconds(20);
    cluster.callNode(
        third, it -> it.getOperations().removeNode(fallback.getId(), true, true, false));
    fixture.runSeconds(60);

    assertLossIsRecovered(first, skipped);
  }

  @Test
  void lastCopyReturnsIfTheTwoNodesCannotQueryEachOtherAtFirst() {
    KeyState skipped = writeValue(fallback);
    first.replaceDisk(createDiskWithSkippedWrites());
    fallback.replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    dropQueriesBetween(first, fallback);
    List.of(first, fallback).forEach(SimulatedHost::start);
    fixture.runSeconds(60);
    assertThat(listLostPartitions(third)).isEmpty();
    cluster.getNetwork().heal();
    fixture.runSeconds(60);

    assertLossIsRecovered(first, skipped);
  }

  private void assertLossIsRecovered(SimulatedHost holder, KeyState skipped) {
    assertWriteReturns(holder, skipped);
    assertThat(listLostPartitions(third)).contains(fixture.getPartitionIndex(KEY));

    cluster.callNode(third, node -> node.getAdmin().acknowledgeDataLoss());
    waitUntilWatermarkPassesNow();
    assertThat(listLostPartitions(third)).isEmpty();
  }
}
