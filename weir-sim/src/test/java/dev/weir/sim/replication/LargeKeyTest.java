package dev.weir.sim.replication;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.backup.LargeKeyException;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyTransfer;
import dev.weir.protocol.ErrorCode;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A simulated node returns 8 MiB of one key at most. */
class LargeKeyTest {
  private static final String KEY = "album";
  private static final int VALUE_BYTES = 1 << 20;
  private static final int FETCH_ID = 54;
  private static final int FETCH_PART_ID = 55;

  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(5).build();
  private final List<SimulatedHost> replicas = cluster.getReplicas(KEY);
  private final SimulatedHost coordinator = cluster.getFallbacks(KEY).get(0);

  private void writeValues(int first, int end, long ttlSeconds) {
    for (int index = first; index < end; index++) {
      byte[] value = new byte[VALUE_BYTES];
      Arrays.fill(value, (byte) index);
      var request =
          new WriteRequest(Key.of(KEY), value, new byte[] {(byte) index}, 1, null, ttlSeconds);
      cluster.waitForResponse(cluster.submitWrite(coordinator, request)).getResult();
      cluster.runFor(Duration.ofMillis(2));
    }
  }

  private Response<ReadResult> readKey() {
    return cluster.waitForResponse(cluster.submitRead(coordinator, KEY, false));
  }

  private List<Integer> readValueIndexes() {
    return readKey().getResult().siblings().stream()
        .map(sibling -> (int) sibling.value()[VALUE_BYTES - 1])
        .toList();
  }

  private KeyState getState(SimulatedHost host) {
    return host.getStore().getState(cluster.getPlacement(KEY).partitionIndex(), Key.of(KEY));
  }

  private void assertLoadsFitOnePart() {
    assertThat(cluster.getHosts())
        .allSatisfy(
            host ->
                assertThat(host.getStore().getPeakLoadBytes())
                    .isLessThanOrEqualTo(ValueBudget.MAX_PART_BYTES));
  }

  @AfterEach
  void assertNoReservationRemains() {
    assertThat(coordinator.getStore().getValueBudget().getUsedBytes()).isZero();
  }

  @Test
  void handsOffAndRefillsKeyThatNoNodeCanLoad() {
    writeValues(0, 7, 0);
    replicas.forEach(SimulatedHost::crash);
    cluster.runFor(Duration.ofSeconds(3));
    writeValues(7, 14, 0);
    replicas.forEach(SimulatedHost::start);
    cluster.waitUntilConverged();
    replicas.get(2).replaceDisk(new DiskImage());
    replicas.get(2).start();
    cluster.waitUntilConverged();
    assertThat(getState(replicas.get(2)).getValueBytes()).isEqualTo(14L * VALUE_BYTES);
    assertLoadsFitOnePart();
  }

  @Test
  void resumesInterruptedTransferWithoutRepeatingValues() {
    SimulatedHost puller = replicas.get(2);
    writeValues(0, 14, 0);
    puller.replaceDisk(new DiskImage());
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) -> id != FETCH_PART_ID || getState(puller).versions().size() < 10);
    puller.start();
    cluster.runUntil(() -> getState(puller).versions().size() == 10, Duration.ofSeconds(60));
    cluster.runFor(Duration.ofSeconds(1));
    puller.crash();
    cluster.getNetwork().heal();
    puller.start();
    cluster.waitUntilConverged();
    assertThat(getState(puller).versions()).hasSize(14);
    assertThat(RepairFixture.getStatus(puller).bytesReceived())
        .isLessThanOrEqualTo(8L * VALUE_BYTES);
  }

  @Test
  void refusesOversizedKeyWithContextThatMakesItReadable() {
    writeValues(0, 14, 0);
    Response<ReadResult> refusal = readKey();
    assertThat(refusal.getErrorCode()).isEqualTo(ErrorCode.TOOLARGE);
    String message = refusal.getErrorMessage();
    assertThat(message).contains("14 values", "the oldest 6: ");
    byte[] context = message.substring(message.lastIndexOf(' ') + 1).getBytes(US_ASCII);
    var delete = new WriteRequest(Key.of(KEY), null, null, 0, context, 0);
    cluster.waitForResponse(cluster.submitWrite(coordinator, delete)).getResult();
    assertThat(readValueIndexes()).containsExactly(13, 12, 11, 10, 9, 8, 7, 6);
  }

  @Test
  void readLoadsNoValueThatItHides() {
    writeValues(0, 1, 0);
    writeValues(1, 14, 1);
    cluster.runFor(Duration.ofMillis(1200));
    assertThat(getState(replicas.get(0)).getValueBytes()).isEqualTo(14L * VALUE_BYTES);
    assertThat(readValueIndexes()).containsExactly(0);
    assertLoadsFitOnePart();
  }

  @Test
  void readsCopiesWhoseUnionExceedsTheFirstReservation() {
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                id != FETCH_PART_ID
                    && id != FETCH_ID
                    && (id != 1 || !to.equals(replicas.get(0).getId())));
    writeValues(0, 3, 0);
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                id != FETCH_PART_ID
                    && id != FETCH_ID
                    && (id != 1 || !to.equals(replicas.get(1).getId())));
    replicas.get(2).crash();
    cluster.runFor(Duration.ofSeconds(20));
    writeValues(3, 6, 0);
    assertThat(getState(replicas.get(0)).versions()).hasSize(3);
    assertThat(getState(replicas.get(1)).versions()).hasSize(3);
    assertThat(readValueIndexes()).containsExactly(5, 4, 3, 2, 1, 0);
  }

  @Test
  void refusesLargeReadWhileUnsentResultsFillTheBudget() {
    writeValues(0, 2, 0);
    var unsent = coordinator.getStore().getValueBudget().createReservation(ValueBudget.Use.RESULT);
    assertThat(unsent.tryAddBytes(16L * VALUE_BYTES)).isTrue();
    assertThat(readKey().getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
    unsent.release();
    assertThat(readValueIndexes()).containsExactly(1, 0);
  }

  @Test
  void backsUpLargeKeyInPartsBetweenItsNeighbours() {
    writeValues(0, 14, 0);
    for (int i = 0; i < 200; i++) {
      cluster.writeValue(coordinator, "small" + i, "value");
    }
    cluster.writeValue(coordinator, "{" + KEY + "}", "value");
    int partitionIndex = cluster.getPlacement(KEY).partitionIndex();
    Map<Key, KeyState> backup = new TreeMap<>();
    Key lastKey = null;
    do {
      Key afterKey = lastKey;
      Object reply =
          cluster.callNode(
              coordinator,
              node ->
                  node.getBackup()
                      .readPage(cluster.getView(), partitionIndex, afterKey)
                      .handle(
                          (page, failure) ->
                              page != null ? page : OperationException.unwrap(failure)));
      if (reply instanceof BackupPage page) {
        page.entries().forEach(entry -> backup.put(entry.key(), entry.state()));
        lastKey = page.lastKey();
        continue;
      }
      lastKey = LargeKeyException.parseKey(((LargeKeyException) reply).getMessage());
      for (var transfer = new KeyTransfer(lastKey); !transfer.isComplete(); ) {
        KeyState part =
            cluster.callNode(
                coordinator,
                node ->
                    node.getBackup()
                        .readPart(cluster.getView(), transfer.createRequest(KeyState.EMPTY)));
        backup.merge(lastKey, transfer.acceptPart(part), KeyState::merge);
      }
    } while (lastKey != null);
    assertThat(backup).isEqualTo(replicas.get(0).getStore().getStates(partitionIndex));
    assertLoadsFitOnePart();
    KeyState large = backup.get(Key.of(KEY));
    List<KeyState> restored =
        KeyTransfer.splitState(Key.of(KEY), large, ValueBudget.MAX_PART_BYTES);
    assertThat(restored).hasSize(7).allMatch(KeyState::isLoaded);
    assertThat(restored.stream().reduce(KeyState::merge)).contains(large);
  }

  /** An interrupted transfer leaves such a state if its other values then arrive as writes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairDeliversContextOfValueThatArrivedWithoutIt(boolean isBelowWatermark) {
    var fixture =
        new RepairFixture(
            RepairFixture.configureThreeNodes()
                .setting("tombstone.grace_ms", Long.toString(RepairFixture.GRACE_MS)));
    KeyState replaced = RepairFixture.createWrite("old", 1, fixture.getNowMs());
    fixture.storeState(KEY, replaced, fixture.first, fixture.second, fixture.third);
    if (isBelowWatermark) {
      fixture.waitUntilWatermarkPasses(KEY, fixture.getNowMs());
    }
    fixture.runSeconds(3);
    KeyState successor = RepairFixture.createWrite("new", 1, fixture.getNowMs());
    fixture.storeState(KEY, successor, fixture.third);
    fixture.storeState(
        KEY,
        KeyState.ofWrite(successor.versions().get(0), replaced.vector()),
        fixture.first,
        fixture.second);
    fixture.runSeconds(0.1);
    fixture.cluster.waitUntilConverged();
    assertThat(fixture.getValues(fixture.third, KEY)).hasSize(1);
  }

  @Test
  void sendsNoReadRepairOfStateWithHiddenValue() {
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) ->
                id != FETCH_PART_ID
                    && id != FETCH_ID
                    && (id != 1 || !to.equals(replicas.get(0).getId())));
    writeValues(0, 1, 1);
    replicas.get(2).crash();
    cluster.runFor(Duration.ofMillis(1200));
    // Two reads share the allowance of a first round, so the second needs a reservation.
    cluster.submitRead(replicas.get(0), "other", false);
    Response<ReadResult> read = cluster.submitRead(replicas.get(0), KEY, false);
    assertThat(cluster.waitForResponse(read).getResult().siblings()).isEmpty();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(replicas.get(0).isRunning()).isTrue();
  }

  @Test
  void handsOffMoreKeysWithManySiblingsThanOneBatchHolds() {
    replicas.forEach(SimulatedHost::crash);
    cluster.runFor(Duration.ofSeconds(3));
    for (int i = 0; i < 40 * 64; i++) {
      var write =
          new WriteRequest(
              Key.of("{" + KEY + "}" + i % 40),
              new byte[1],
              new byte[] {(byte) (i / 40)},
              1,
              null,
              0);
      cluster.waitForResponse(cluster.submitWrite(coordinator, write)).getResult();
    }
    replicas.forEach(SimulatedHost::start);
    cluster.waitUntilConverged();
    assertThat(
            replicas
                .get(0)
                .getStore()
                .getStates(cluster.getPlacement(KEY).partitionIndex())
                .values())
        .hasSize(40)
        .allMatch(state -> state.versions().size() == 64);
  }

  @Test
  void sourceLoadsNoMoreThanOnePartOfKeysThatGrewAfterTheirListing() {
    SimulatedHost puller = replicas.get(2);
    for (int i = 0; i < 6; i++) {
      cluster.writeValue(coordinator, "{" + KEY + "}" + i, "small");
    }
    cluster.waitUntilConverged();
    puller.replaceDisk(new DiskImage());
    cluster.getNetwork().delayFrames(puller.getId(), FETCH_ID, 2_000);
    puller.start();
    cluster.runUntil(
        () -> cluster.getNetwork().getFrameCount(FETCH_ID) > 0, Duration.ofSeconds(60));
    for (int i = 0; i < 6; i++) {
      cluster.writeValue(coordinator, "{" + KEY + "}" + i, "x".repeat(VALUE_BYTES));
    }
    cluster.runFor(Duration.ofSeconds(5));
    cluster.getNetwork().heal();
    cluster.waitUntilConverged();
    assertLoadsFitOnePart();
  }
}
