package dev.weir.sim.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.backup.RestorePage;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.version.SingleKeyScenario;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A restore must tell a lost value from a replaced one, also below a later floor. */
class RestoreAfterLossTest extends SingleKeyScenario {
  private static final int SURVIVING_ACTOR_COUNT = 20;

  private final SimulatedHost fallback = fallbacks.get(0);

  RestoreAfterLossTest() {
    super(4);
  }

  @BeforeEach
  void writeEarlierValue() {
    rewriteKey(first, "earlier");
    fixture.runSeconds(5);
    waitUntilWatermarkPassesNow();
  }

  @Test
  void lostHintedValueReturnsAndConcurrentSurvivorStaysReplaced() {
    RestorePage backup = loseHintedValue();
    acknowledgeLosses();
    raiseFloor();

    restoreBackup(backup);

    assertReplicasHold("new", "lost");
  }

  @Test
  void survivorFromJustBeforeTheLossStaysReplaced() {
    rewriteKey(second, "survivor");
    RestorePage backup = readBackup();
    eraseDisks(List.of(second, third));
    acknowledgeLosses();
    raiseFloor();

    restoreBackup(backup);

    assertReplicasHold("new");
  }

  /** A nearly full disk refuses fetched values. */
  @Test
  void newLossEpochNeedsNoFetchOfValues() {
    loseHintedValue();
    var fetchCount = new AtomicInteger();
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) -> {
              fetchCount.addAndGet(id == RepairFixture.FETCH_MESSAGE_ID ? 1 : 0);
              return true;
            });

    acknowledgeLosses();
    waitUntilWatermarkPassesNow();

    assertThat(fetchCount).hasValue(0);
  }

  @Test
  void survivorOfKeyWithManyRangesStaysReplaced() {
    third.crash();
    addActors();
    RestorePage backup = readBackup();
    fixture.runSeconds(10);
    eraseDisks(List.of(second, third));
    acknowledgeLosses();
    raiseFloor();
    VersionVector vector = getState(first).vector();
    assertThat(vector.countEntries() - vector.countFrozenRanges()).isLessThan(5);

    restoreBackup(backup);

    assertReplicasHold("new");
  }

  @Test
  void lostHintedValueReturnsToKeyWithManyRanges() {
    RestorePage backup = loseHintedValue();
    addActors();
    acknowledgeLosses();
    raiseFloor();

    restoreBackup(backup);

    assertReplicasHold("new", "lost");
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 10));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void faultsAndWritesAfterTheAcknowledgementChangeNoResult(long seed) {
    var random = new SplittableRandom(seed);
    RestorePage backup = loseHintedValue();
    SimulatedHost rolledBackHost = replicas.get(random.nextInt(replicas.size()));
    DiskImage image =
        random.nextBoolean() ? rolledBackHost.getDisk().getImage().copy() : new DiskImage();
    acknowledgeLosses();
    int rollbackStep = random.nextInt(20);
    for (int step = 0; step < 10; step++) {
      fixture.runSeconds(random.nextDouble(6));
      SimulatedHost host = cluster.getHost(random.nextInt(cluster.getHosts().size()));
      switch (random.nextInt(6)) {
        case 0 -> host.crash();
        case 1 -> host.cutPower();
        case 2 -> dropMessages(RepairFixture.HINT_OFFER_MESSAGE_ID);
        case 3 -> dropMessages();
        default -> {
          fixture.waitUntilCaughtUp();
          fixture.runSeconds(1);
          rewriteKey(host, "intermediate");
        }
      }
      if (step == rollbackStep) {
        rolledBackHost.replaceDisk(image);
      }
      cluster.getHosts().forEach(SimulatedHost::start);
    }
    dropMessages();
    fixture.waitUntilCaughtUp();
    raiseFloor();

    restoreBackup(backup);
    assertReplicasHold("new", "lost");
    raiseFloor();
    restoreBackup(backup);
    assertReplicasHold("new");
  }

  /** The backup has two values with about the same timestamp, of which one survives. */
  private RestorePage loseHintedValue() {
    separateHosts(List.of(first, second));
    fixture.runSeconds(6);
    assertThat(writeKey(third, null, 0, "lost", null, 0).getResult())
        .isEqualTo(WriteOutcome.HINTED);
    writeKey(second, null, 0, "survivor", null, 0).getResult();
    fixture.runSeconds(10);
    cluster.getNetwork().heal();
    cluster.isolateHost(first);
    fixture.runSeconds(15);
    RestorePage backup = readBackup();
    eraseDisks(List.of(second, third, fallback));
    assertThat(cluster.readValues(first, KEY)).containsExactlyInAnyOrder("earlier", "survivor");
    return backup;
  }

  private void eraseDisks(List<SimulatedHost> hosts) {
    hosts.forEach(host -> host.replaceDisk(new DiskImage()));
    cluster.forgetLostViews();
    cluster.getNetwork().heal();
    hosts.forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();
    fixture.runSeconds(5);
  }

  private void acknowledgeLosses() {
    for (SimulatedHost host : cluster.getHosts()) {
      host.getNode().getRepair().getCatchUp().getLossRecords().acknowledgeLosses();
    }
    fixture.runSeconds(0.1);
  }

  private void addActors() {
    for (int index = 0; index < SURVIVING_ACTOR_COUNT; index++) {
      fallback.crash();
      fallback.start();
      fixture.runSeconds(2);
      rewriteKey(fallback, "survivor");
    }
  }

  /** The second round's floor passes every write from before the first. */
  private void raiseFloor() {
    for (int round = 0; round < 2; round++) {
      for (SimulatedHost host : cluster.getHosts()) {
        waitUntilWatermarkPassesNow();
        host.crash(); // The next process has a new actor.
        host.start();
        fixture.runSeconds(2);
        fixture.waitUntilCaughtUp();
        rewriteKey(host, "new");
      }
    }
  }

  private void rewriteKey(SimulatedHost coordinator, String value) {
    writeKey(coordinator, null, 0, value, readContext(coordinator), 0).getResult();
  }

  private RestorePage readBackup() {
    var source =
        new BackupSource(
            cluster.getView().getClusterId(), fixture.getNowMs(), BackupSource.NO_OFFSET);
    BackupPage page =
        cluster.callNode(
            second,
            node ->
                node.getBackup().readPage(cluster.getView(), fixture.getPartitionIndex(KEY), null));
    return new RestorePage(BackupPage.fromBytes(page.toBytes()), source);
  }

  private void restoreBackup(RestorePage backup) {
    cluster.callNode(
        first,
        node ->
            node.getBackup()
                .restoreEntries(cluster.getView(), fixture.getPartitionIndex(KEY), backup));
  }
}
