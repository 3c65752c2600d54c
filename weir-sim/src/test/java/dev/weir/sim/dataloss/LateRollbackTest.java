package dev.weir.sim.dataloss;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.admin.ClusterStatus.HealthCheck;
import dev.weir.core.admin.HealthCode;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.version.SingleKeyScenario;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The only nodes that can reveal a rollback return after the replicas have caught up. */
class LateRollbackTest extends SingleKeyScenario {
  private final List<SimulatedHost> holders = List.of(first, second);
  private DiskImage firstImage = new DiskImage();
  private DiskImage secondImage = new DiskImage();

  LateRollbackTest() {
    super(5);
  }

  @BeforeEach
  void writeToTwoReplicas() {
    third.crash();
    fixture.runSeconds(3);
    firstImage = first.getDisk().getImage().copy();
    secondImage = second.getDisk().getImage().copy();
    fixture.storeState(
        KEY, RepairFixture.createWrite("writer", 1, fixture.getNowMs()), first, second);
    fixture.runSeconds(10);
    fallbacks.forEach(SimulatedHost::crash);
    holders.forEach(this::stopHolder);
  }

  void stopHolder(SimulatedHost holder) {
    holder.cutPower(); // Otherwise it detects its rollback itself.
  }

  HealthCode getExpectedCode() {
    return HealthCode.POSSIBLE_DATA_LOSS;
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, false",
    "true, false, false",
    "false, true, false",
    "false, false, true"
  })
  void lossOfTwoCopiesFailsOneCheck(
      boolean isFirstEmpty, boolean restartsBeforeSync, boolean restartsAfterSync) {
    first.replaceDisk(isFirstEmpty ? new DiskImage() : firstImage);
    second.replaceDisk(secondImage);
    holders.forEach(SimulatedHost::start);
    if (restartsBeforeSync) {
      restartHolders();
    }
    syncReplicas();
    assertThat(cluster.readValues(third, KEY)).isEmpty();
    if (restartsAfterSync) {
      restartHolders();
    }

    startFallbacks();

    assertThat(listFailedChecks())
        .singleElement()
        .satisfies(
            check -> {
              assertThat(check.code()).isEqualTo(getExpectedCode());
              assertThat(check.message()).contains(second.getId().name());
            });
  }

  @Test
  void onlyADataLossStopsTheWatermarkUntilItsAcknowledgement() {
    first.replaceDisk(firstImage);
    second.replaceDisk(secondImage);
    holders.forEach(SimulatedHost::start);
    syncReplicas();
    startFallbacks();

    long nowMs = fixture.getNowMs();
    fixture.runSeconds(30);
    boolean isWarning = getExpectedCode() == HealthCode.POSSIBLE_DATA_LOSS;
    assertThat(cluster.getView().getControl().lossEpoch() > 0).isEqualTo(isWarning);
    assertThat(fixture.getWatermarkMs(third, KEY) > nowMs).isEqualTo(isWarning);
    assertThat(listFailedChecks()).extracting(HealthCheck::code).containsExactly(getExpectedCode());

    cluster.callNode(third, node -> node.getAdmin().acknowledgeDataLoss());
    restartHolders();
    fixture.runSeconds(20);

    assertThat(listFailedChecks()).isEmpty();
    assertThat(fixture.getWatermarkMs(third, KEY)).isGreaterThan(nowMs);
  }

  private List<HealthCheck> listFailedChecks() {
    return cluster.callNode(third, node -> node.getAdmin().getClusterStatus()).health();
  }

  @Test
  void rollbackOfOneCopyDuringARebootOfAnotherIsNoLoss() {
    first.replaceDisk(firstImage);
    second.cutPower();
    holders.forEach(SimulatedHost::start);
    syncReplicas();

    startFallbacks();

    assertThat(listLostPartitions(third)).isEmpty();
    assertReplicasHold("writer:1");
  }

  @Test
  void laterLossOfACopyThatRebootedUnderAFastClockIsNoSecondLoss() {
    first.replaceDisk(firstImage);
    second.cutPower();
    second.setClockSkewMs(HOUR_MS);
    holders.forEach(SimulatedHost::start);
    second.setClockSkewMs(0);
    syncReplicas();
    startFallbacks();

    second.replaceDisk(new DiskImage());
    second.start();
    fixture.waitUntilCaughtUp();

    assertThat(listLostPartitions(third)).isEmpty();
  }

  @Test
  void returnOfADirectoryAfterAnEmptyOneIsNoSecondLoss() {
    assertReturnOfDirectoryIsNoSecondLoss(0);
  }

  @Test
  void returnOfADirectoryThatRebootedUnderAFastClockIsNoSecondLoss() {
    assertReturnOfDirectoryIsNoSecondLoss(HOUR_MS);
  }

  /**
   * {@code second} reboots with {@code clockSkewMs} during the rollback of {@code first}. After all
   * replicas have caught up, it runs on an empty directory, and then on its own again.
   */
  private void assertReturnOfDirectoryIsNoSecondLoss(long clockSkewMs) {
    first.replaceDisk(firstImage);
    second.cutPower();
    second.setClockSkewMs(clockSkewMs);
    holders.forEach(SimulatedHost::start);
    second.setClockSkewMs(0);
    syncReplicas();
    startFallbacks();
    DiskImage ownImage = second.getDisk().getImage().copy();

    for (DiskImage image : List.of(new DiskImage(), ownImage)) {
      second.replaceDisk(image);
      second.start();
      fixture.waitUntilCaughtUp();
    }

    assertReplicasHold("writer:1");
    assertThat(listLostPartitions(third)).isEmpty();
  }

  private void syncReplicas() {
    third.start();
    fixture.waitUntil(
        () -> replicas.stream().allMatch(host -> fixture.isCaughtUp(host, KEY)), TIMEOUT);
  }

  private void restartHolders() {
    fixture.runSeconds(2);
    holders.forEach(SimulatedHost::crash);
    holders.forEach(SimulatedHost::start);
    fixture.runSeconds(2);
  }

  private void startFallbacks() {
    fallbacks.forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();
    fixture.runSeconds(5);
  }
}
