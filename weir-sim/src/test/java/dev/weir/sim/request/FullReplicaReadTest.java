package dev.weir.sim.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.range.RangeQuery;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.PartRequest;
import dev.weir.protocol.ErrorCode;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk;
import dev.weir.sim.feed.ChangeFeedTest;
import dev.weir.sim.version.SingleKeyScenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two replicas have no space for the writes that they missed, and reboot. */
class FullReplicaReadTest extends SingleKeyScenario {
  private final List<SimulatedHost> fullHosts = List.of(first, second);

  FullReplicaReadTest() {
    super(4);
  }

  @Test
  void readMergesAllThreeReplicas() {
    putSequence(third, 1, 0).getResult();
    waitUntilWatermarkPassesNow();

    missWriteAndReboot();

    for (SimulatedHost coordinator : cluster.getHosts()) {
      assertThat(cluster.readValues(coordinator, KEY))
          .containsExactlyInAnyOrder("writer:1", "missed");
    }
  }

  @Test
  void feedMergesAllThreeReplicas() {
    cluster.writeValue(first, "replicated", "1");
    fixture.runSeconds(1);
    missWriteAndReboot();

    assertThat(ChangeFeedTest.readFromStart(cluster, first, "replicated"))
        .containsOnly("replicated=[1]");
  }

  @Test
  void twoFullReplicasFormNoQuorum() {
    missWriteAndReboot();

    third.crash();

    assertReadIsUnavailable();
  }

  @Test
  void oneFullReplicaCompletesNoQuorum() {
    missWriteAndReboot();

    second.crash();

    assertReadIsUnavailable();
  }

  @Test
  void rolledBackReplicaDoesNotCount() {
    putSequence(third, 1, 0).getResult();
    fixture.runSeconds(1);
    DiskImage image = first.getDisk().getImage().copy();
    putSequence(third, 2, 1).getResult();
    waitUntilWatermarkPassesNow();
    first.cutPower();
    first.replaceDisk(image);

    missWriteAndReboot();

    assertReadIsUnavailable();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupAndRangeReadNeedAllThreeReplicas(boolean isReplicaDown) {
    missWriteAndReboot();
    if (isReplicaDown) {
      second.crash();
    }

    var page =
        cluster.submitCall(
            first,
            node ->
                node.getBackup().readPage(cluster.getView(), fixture.getPartitionIndex(KEY), null));
    var range = new Response<RangeResult>();
    var query =
        new RangeQuery(
            Key.of(KEY), KeyRange.ofPrefix(Key.of(KEY).getOrderHash(), new byte[0], false), 10);
    first
        .getLoop()
        .execute(
            () -> first.getNode().getRanges().readRange(query, first.getLoop().getNanos(), range));
    fixture.runSeconds(30);

    if (isReplicaDown) {
      assertThat(page).isCompletedExceptionally();
      assertThat(range.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    } else {
      assertThat(page).isCompleted();
      assertThat(page.join().entries()).extracting(KeyEntry::key).containsExactly(Key.of(KEY));
      assertThat(range.getResult().entries()).hasSize(1);
    }
  }

  @Test
  void writeWithWriterAndContextSucceeds() {
    missWriteAndReboot();
    byte[] context =
        cluster.waitForResponse(cluster.submitRead(third, KEY, false)).getResult().context();

    assertThat(writeKey(third, "other", 2, "next", context, 0).getErrorCode()).isNull();
  }

  @Test
  void fullReplicasAlonePassNoSequenceCheck() {
    putSequence(third, 1, 0).getResult();
    byte[] context = readContext(third);
    missWriteAndReboot();
    third.crash();

    assertThat(writeKey(first, "other", 0, "late", context, 0).getErrorCode())
        .isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void contextPassesOnlyWithTheMarkersThatFullReplicasHold() {
    putSequence(third, 1, 0).getResult();
    fixture.runSeconds(1);
    byte[] replicatedContext = readContext(third);
    missWriteAndReboot();

    assertThat(writeKey(third, "editor", 1, "edit", readContext(third), 0).getErrorCode())
        .isEqualTo(ErrorCode.OVERLOADED);
    assertThat(writeKey(third, "editor", 2, "edit", replicatedContext, 0).getErrorCode()).isNull();
    assertThat(cluster.readValues(third, KEY)).containsExactlyInAnyOrder("missed", "edit");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partOfALargeKeyNeedsAllThreeReplicas(boolean isReplicaDown) {
    missWriteAndReboot();
    if (isReplicaDown) {
      second.crash();
    }
    var request = new PartRequest(Key.of(KEY), KeyState.EMPTY, KeyState.EMPTY);

    var part =
        cluster.submitCall(first, node -> node.getBackup().readPart(cluster.getView(), request));
    fixture.runSeconds(30);

    if (isReplicaDown) {
      assertThat(part).isCompletedExceptionally();
    } else {
      assertThat(part).isCompleted();
      assertThat(part.join().versions().get(0).value()).asString().isEqualTo("missed");
    }
  }

  private void missWriteAndReboot() {
    fullHosts.forEach(SimulatedHost::cutPower);
    fixture.runSeconds(3);
    writeKey(third, "other", 1, "missed", null, 0).getResult();
    for (SimulatedHost host : fullHosts) {
      host.getDisk().setCondition(SimulatedDisk.Condition.FULL);
      host.start();
    }
    fixture.runSeconds(15);
    assertThat(fullHosts).noneMatch(host -> fixture.isCaughtUp(host, KEY));
  }

  private void assertReadIsUnavailable() {
    assertThat(cluster.waitForResponse(cluster.submitRead(first, KEY, false)).getErrorCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }
}
