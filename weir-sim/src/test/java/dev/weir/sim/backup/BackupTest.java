package dev.weir.sim.backup;

import static dev.weir.sim.RepairFixture.GRACE_MS;
import static dev.weir.sim.RepairFixture.configureThreeNodes;
import static dev.weir.sim.RepairFixture.createWrite;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.weir.core.Node;
import dev.weir.core.clock.StampState;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.backup.ClockJumpException;
import dev.weir.core.request.backup.RestoreCheck;
import dev.weir.core.request.backup.RestorePage;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.range.RangeQuery;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.LegacyExpiry;
import dev.weir.core.version.OriginMapper;
import dev.weir.core.version.PrunedVersionBounds;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk;
import dev.weir.sim.version.SingleKeyScenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives the page calls as {@code weir backup} and {@code weir restore} do. */
class BackupTest {
  private static final long HOUR_MS = 3_600_000;
  private static final int CLOCK_MESSAGE_ID = 19;
  private static final int RESTORE_MESSAGE_ID = 113;
  private static final int RESTORE_BATCH_KEY_COUNT = 20;
  private static final int MAX_ATTEMPT_COUNT = 300;

  private final SplittableRandom random = new SplittableRandom(1);

  /** Describes the latest backup. */
  private BackupSource backupSource = new BackupSource(1, 0, BackupSource.NO_OFFSET);

  @Test
  void replicaRefusesRestoreBelowItsHorizonFloor() {
    var target = new RepairFixture(configureThreeNodes());
    target.runSeconds(1);
    target
        .cluster
        .getNetwork()
        .setFrameFilter((from, to, id) -> id != SingleKeyScenario.GET_TIME_MESSAGE_ID);
    long nowMs = target.getNowMs();
    for (SimulatedHost host : List.of(target.second, target.third)) {
      host.getNode().getContext().stamps().adoptState(StampState.createInitial(nowMs, nowMs));
    }
    var entries = List.of(new KeyEntry(Key.of("key"), createWrite("writer", 1, 1)));
    int partitionIndex = target.getPartitionIndex("key");

    assertThatThrownBy(
            () ->
                target.cluster.callNode(
                    target.first,
                    node ->
                        node.getBackup()
                            .restoreEntries(
                                target.cluster.getView(), partitionIndex, createBody(entries))))
        .hasMessageContaining("below horizonFloorMs");
  }

  @Test
  void backupMergesWritesThatEachReplicaMissed() {
    var source = new RepairFixture(configureThreeNodes());
    source.disableExchange();
    source.storeKeys("a", 900, source.first, source.second);
    source.storeKeys("b", 900, source.second, source.third);
    source.storeKeys("c", 900, source.first, source.third);
    source.storeState(
        "a1", createWrite("other", 1, source.getNowMs()), source.second, source.third);
    source.runSeconds(0.1);

    List<KeyEntry> backup = readBackup(source, () -> {});

    assertThat(backup).extracting(KeyEntry::key).hasSize(2700).doesNotHaveDuplicates();
    assertThat(listValues(backup).get("a1")).containsExactly("other:1", "writer:1");
  }

  @Test
  void pageFailsWithoutTwoCaughtUpReplicas() {
    var source = new RepairFixture(configureThreeNodes());
    source.storeKeys("key", 10, source.second, source.third);
    source.second.replaceDisk(new DiskImage());
    source.third.crash();
    source.second.start();
    source.runSeconds(10);

    SimulatedCluster cluster = source.cluster;
    assertThatThrownBy(
            () ->
                cluster.callNode(
                    source.first, node -> node.getBackup().readPage(cluster.getView(), 0, null)))
        .hasMessageContaining("no quorum");
    assertThatThrownBy(
            () ->
                cluster.callNode(
                    source.first,
                    node ->
                        node.getBackup()
                            .restoreEntries(cluster.getView(), 0, createBody(List.of()))))
        .hasMessageContaining("no quorum");
  }

  @Test
  void replicaThatIsNotCaughtUpStoresNoPage() {
    var target = new RepairFixture(configureThreeNodes());
    target.storeKeys("other", 10, target.second, target.third);
    target.second.replaceDisk(new DiskImage());
    target.third.crash();
    target.second.start();
    target.runSeconds(10);
    target.disableExchange();
    RestorePage body =
        createBody(List.of(new KeyEntry(Key.of("key"), createWrite("writer", 1, 1))));

    assertThatThrownBy(
            () ->
                target.cluster.callNode(
                    target.first,
                    node ->
                        node.getBackup()
                            .restoreEntries(
                                target.cluster.getView(), target.getPartitionIndex("key"), body)))
        .hasMessageContaining("not caught up");
    assertThat(target.getValues(target.second, "key")).isEmpty();
  }

  @Test
  void restoreKeepsSiblingsTombstonesTimesAndExpiry() {
    var source = new RepairFixture(configureThreeNodes());
    submitWrite(source, "siblings", "older", "z", 7, 0).getResult();
    submitWrite(source, "siblings", "newer", "a", 7, 0).getResult();
    submitWrite(source, "deleted", "value", "a", 7, 0).getResult();
    submitWrite(source, "deleted", null, "a", 8, 0).getResult();
    submitWrite(source, "expiring", "value", "a", 1, 90).getResult();
    List<Version> siblings = readSiblings(source, "siblings");
    long expiresAtMs = readSiblings(source, "expiring").get(0).expiresAtMs();
    List<KeyEntry> backup = readBackup(source, () -> {});
    RepairFixture target = createTargetWithWatermark(2, source.getNowMs());

    restoreBackup(target, backup, () -> {});

    assertThat(submitWrite(target, "siblings", "late", "a", 6, 0).getErrorCode())
        .isEqualTo(ErrorCode.SUPERSEDED);
    assertThat(submitWrite(target, "deleted", "value", "a", 7, 0).getErrorCode())
        .isEqualTo(ErrorCode.SUPERSEDED);
    assertThat(target.cluster.readValues(target.first, "siblings"))
        .containsExactly("newer", "older");
    assertThat(readSiblings(target, "siblings").stream().map(Version::writtenAtMs))
        .containsExactlyElementsOf(siblings.stream().map(Version::writtenAtMs).toList());
    assertThat(readSiblings(target, "expiring").get(0).expiresAtMs()).isEqualTo(expiresAtMs);
    target.runSeconds(90);
    assertThat(readSiblings(target, "expiring")).isEmpty();
  }

  @Test
  void repeatedRestoreChangesNothingAndKeepsLaterWrites() {
    var cluster = new RepairFixture(configureThreeNodes());
    submitWrite(cluster, "kept", "value", "a", 1, 0).getResult();
    submitWrite(cluster, "replaced", "old", "a", 1, 0).getResult();
    List<KeyEntry> backup = readBackup(cluster, () -> {});
    submitWrite(cluster, "replaced", "new", "a", 2, 0).getResult();
    List<KeyEntry> expected = readBackup(cluster, () -> {});

    restoreBackup(cluster, backup, () -> {});

    assertThat(readBackup(cluster, () -> {})).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void restoreUnderFastClocksCanBeRepeatedAfterTheirCorrection(int delaySeconds) {
    var source = new RepairFixture(configureThreeNodes());
    submitWrite(source, "expiring", "value", "a", 1, 600).getResult();
    List<KeyEntry> backup = readBackup(source, () -> {});
    var target = new RepairFixture(configureThreeNodes().setting("tombstone.grace_ms", "5000"));
    target.cluster.getHosts().forEach(host -> host.setClockSkewMs(SingleKeyScenario.HOUR_MS));
    target.runSeconds(3);
    restoreBackup(target, backup, () -> {});
    target.runSeconds(delaySeconds);
    target.cluster.getHosts().forEach(host -> host.setClockSkewMs(0));
    target.runSeconds(3);

    restoreBackup(target, backup, () -> {});

    target.runSeconds(60);
    assertThat(target.cluster.readValues(target.first, "expiring")).containsExactly("value");
  }

  @Test
  void restoreUnderFastClocksEndsNoValue() {
    var source = new RepairFixture(configureThreeNodes());
    submitWrite(source, "expiring", "value", "a", 1, 600).getResult();
    List<KeyEntry> backup = readBackup(source, () -> {});
    RepairFixture target = createTargetWithWatermark(2, source.getNowMs());
    target.cluster.getHosts().forEach(host -> host.setClockSkewMs(SingleKeyScenario.HOUR_MS));
    target.runSeconds(3);
    restoreBackup(target, backup, () -> {});
    target.runSeconds(60);
    target.cluster.getHosts().forEach(host -> host.setClockSkewMs(0));
    target.runSeconds(30);

    assertThat(target.cluster.readValues(target.first, "expiring")).containsExactly("value");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noNodeShowsValueThatExpiredBeforeItsRestore(boolean restartsNodes) {
    assertRestoredValueIsExpired(SimulatedCluster.builder(), restartsNodes);
  }

  @Test
  void restoredValueExpiresWithoutCountedDowntime() {
    assertRestoredValueIsExpired(
        SimulatedCluster.builder().setting("ttl.count_downtime", "false"),
        /* restartsNodes= */ false);
  }

  @ParameterizedTest
  @CsvSource({"-3600000, 0", "0, 3600000"})
  void restoreAfterForwardStepOfWallClocksHidesNoClientValue(long writeSkewMs, long readSkewMs) {
    var target = new RepairFixture(configureThreeNodes());
    submitWrite(target, "unrelated", "value", "a", 1, 0).getResult();
    List<KeyEntry> backup = readBackup(target, () -> {});
    restoreBackup(target, backup, () -> {});
    target.cluster.getHosts().forEach(host -> host.setClockSkewMs(writeSkewMs));
    target.runSeconds(5);
    submitWrite(target, "expiring", "value", "a", 1, 60).getResult();
    target.cluster.getHosts().forEach(host -> host.setClockSkewMs(readSkewMs));
    target.runSeconds(5);

    restoreBackup(target, backup, () -> {});

    for (SimulatedHost host : target.cluster.getHosts()) {
      assertThat(target.cluster.readValues(host, "expiring")).containsExactly("value");
    }
    target.runSeconds(56);
    assertThat(target.cluster.readValues(target.first, "expiring")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outageExpiresOwnAndImportedValuesOnlyIfDowntimeCounts(boolean countsDowntime) {
    var source = new RepairFixture(configureThreeNodes());
    submitWrite(source, "imported", "value", "a", 1, 60).getResult();
    List<KeyEntry> backup = readBackup(source, () -> {});
    var target =
        new RepairFixture(
            configureThreeNodes().seed(2).setting("ttl.count_downtime", "" + countsDowntime));
    restoreBackup(target, backup, () -> {});
    submitWrite(target, "own", "value", "a", 1, 60).getResult();
    target.runSeconds(1);
    target.cluster.getHosts().forEach(SimulatedHost::cutPower);
    target.runSeconds(70);
    target.cluster.getHosts().forEach(SimulatedHost::start);
    target.runSeconds(10);
    assertThat(target.cluster.readValues(target.first, "imported"))
        .as("after the outage")
        .hasSize(countsDowntime ? 0 : 1);
    assertThat(target.cluster.readValues(target.first, "own")).hasSize(countsDowntime ? 0 : 1);

    restoreBackup(target, backup, () -> {});

    assertThat(target.cluster.readValues(target.first, "imported")).hasSize(countsDowntime ? 0 : 1);
    assertThat(target.cluster.readValues(target.first, "own")).hasSize(countsDowntime ? 0 : 1);
  }

  @Test
  void clockJumpOfOverAnHourNeedsAConfirmation() {
    var target = new RepairFixture(configureThreeNodes());
    List<KeyEntry> backup = createBackupWithLead(target, 2 * HOUR_MS);

    CompletableFuture<Integer> refused = submitRestore(target, createBody(backup));
    target.cluster.runUntil(refused::isDone, Duration.ofMinutes(1));

    assertThatThrownBy(refused::join).hasCauseInstanceOf(ClockJumpException.class);
    assertThat(target.cluster.readValues(target.first, "key")).isEmpty();
    assertClockLeads(target, 0);
    backupSource = backupSource.withFlags(Set.of(BackupSource.Flag.ACCEPTS_CLOCK_JUMP));
    restoreBackup(target, backup, () -> {});
    assertThat(target.cluster.readValues(target.first, "key")).hasSize(1);
    assertClockLeads(target, 2 * HOUR_MS);
  }

  @Test
  void clockJumpUpToWallTimeNeedsNoConfirmation() {
    var target = new RepairFixture(configureThreeNodes().setting("ttl.count_downtime", "false"));
    target.cluster.getHosts().forEach(SimulatedHost::cutPower);
    target.cluster.runFor(Duration.ofHours(2));
    target.cluster.getHosts().forEach(SimulatedHost::start);
    target.runSeconds(20);

    restoreBackup(target, createBackupWithLead(target, 0), () -> {});

    assertClockLeads(target, 0);
  }

  /** Without a recorded outage the wall clocks may be fast, so they alone hide nothing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outageOfAnEarlierReleaseProlongsNoRestoredValue(boolean hasRecordedOutage) {
    var target = new RepairFixture(configureThreeNodes());
    long outageMs = 3_600_000;
    var outage = new LegacyExpiry.Downtime(target.getNowMs(), -outageMs);
    for (SimulatedHost host : target.cluster.getHosts()) {
      host.setClockSkewMs(outageMs);
      if (hasRecordedOutage) {
        SingleKeyScenario.getStamps(host)
            .adoptLegacyExpiry(
                new LegacyExpiry(List.of(), List.of(outage), 0, LegacyExpiry.Restores.NONE));
      }
    }
    target.runSeconds(5);
    long wallMs = target.getNowMs() + outageMs;
    long backupMs = wallMs - outageMs / 2;
    backupSource = new BackupSource(7, backupMs, 0);
    List<KeyEntry> backup =
        List.of(
            createExpiringEntry("expired", backupMs, wallMs - 60_000),
            createExpiringEntry("live", backupMs, wallMs + 60_000));

    restoreBackup(target, backup, () -> {});
    long arrivalMs = readArrivalStampMs(target, "live");
    target.runSeconds(50);
    restoreBackup(target, backup, () -> {});

    int prolongedCount = hasRecordedOutage ? 0 : 1;
    assertThat(readArrivalStampMs(target, "live")).isEqualTo(arrivalMs);
    assertThat(target.cluster.readValues(target.first, "expired")).hasSize(prolongedCount);
    assertThat(target.cluster.readValues(target.first, "live")).hasSize(1);
    target.runSeconds(12);
    assertThat(target.cluster.readValues(target.first, "live")).hasSize(prolongedCount);
  }

  private static KeyEntry createExpiringEntry(String key, long writeMs, long expiresAtMs) {
    var dot = new Dot(new Actor(true, new byte[] {1}), 1, 0);
    Version value = Version.ofValue(dot, writeMs, expiresAtMs, new byte[] {1});
    return new KeyEntry(Key.of(key), KeyState.ofWrite(value, VersionVector.EMPTY));
  }

  private static long readArrivalStampMs(RepairFixture fixture, String key) {
    return fixture
        .cluster
        .waitForResponse(fixture.cluster.submitRead(fixture.first, key, false))
        .getResult()
        .siblings()
        .get(0)
        .timestampMs();
  }

  /** The jump passes the bounds of the target's own values, but ends none of their periods. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clockJumpHidesNoValueAndForgetsNoDelete(boolean hasWriter) {
    var target = new RepairFixture(configureThreeNodes());
    submitWrite(target, "kept", "value", "a", 1, 600).getResult();
    byte[] writer = hasWriter ? "a".getBytes(UTF_8) : null;
    var write =
        new WriteRequest(
            Key.of("deleted"), "value".getBytes(UTF_8), writer, hasWriter ? 1 : 0, null, 600);
    SimulatedCluster cluster = target.cluster;
    cluster.waitForResponse(cluster.submitWrite(target.first, write)).getResult();
    RestorePage ownBackup = createBody(readBackup(target, () -> {}));
    restoreBackup(target, createBackupWithLead(target, HOUR_MS - 60_000), () -> {});
    waitForWatermark(target, target.getNowMs() + HOUR_MS / 2);
    target.third.crash();
    ReadResult read =
        cluster.waitForResponse(cluster.submitRead(target.first, "deleted", false)).getResult();
    var delete = new WriteRequest(Key.of("deleted"), null, null, 0, read.context(), 0);
    cluster.waitForResponse(cluster.submitWrite(target.first, delete)).getResult();
    target.runSeconds(30);
    target.third.start();
    target.runSeconds(60);
    assertThat(cluster.readValues(target.third, "deleted")).as("after the repair").isEmpty();

    backupSource = ownBackup.source();
    restoreBackup(target, ownBackup.page().entries(), () -> {});

    assertThat(cluster.readValues(target.third, "deleted")).as("after the restore").isEmpty();
    assertThat(cluster.readValues(target.third, "kept")).containsExactly("value");
  }

  private List<KeyEntry> createBackupWithLead(RepairFixture target, long leadMs) {
    backupSource = new BackupSource(7, target.getNowMs(), leadMs);
    return List.of(
        new KeyEntry(Key.of("key"), createWrite("writer", 1, target.getNowMs() + leadMs)));
  }

  private static void assertClockLeads(RepairFixture target, long expectedLeadMs) {
    target.runSeconds(1);
    for (SimulatedHost host : target.cluster.getHosts()) {
      CompletableFuture<Long> stampMs =
          target.cluster.submitCall(
              host, node -> CompletableFuture.completedFuture(node.getBackup().getStampMs()));
      target.cluster.runUntil(stampMs::isDone, Duration.ofSeconds(1));
      assertThat(stampMs.join() - target.getNowMs()).isCloseTo(expectedLeadMs, within(5_000L));
    }
  }

  @Test
  void rangeReadSkipsExpiredImportsInOnePage() {
    var source = new RepairFixture(configureThreeNodes());
    for (int index = 0; index < 300; index++) {
      submitWrite(source, "{tag}a" + index, "value", "a", 1, 30).getResult();
    }
    submitWrite(source, "{tag}b", "value", "a", 1, 0).getResult();
    List<KeyEntry> backup = readBackup(source, () -> {});
    SimulatedCluster.Builder builder = configureThreeNodes().seed(2);
    var target = new RepairFixture(builder);
    target.runSeconds(45);
    restoreBackup(target, backup, () -> {});
    Key tagKey = Key.of("{tag}");
    var query =
        new RangeQuery(tagKey, KeyRange.ofPrefix(tagKey.getOrderHash(), new byte[0], false), 1);
    var response = new Response<RangeResult>();
    EventLoop loop = target.first.getLoop();

    loop.execute(
        () -> target.first.getNode().getRanges().readRange(query, loop.getNanos(), response));

    assertThat(target.cluster.waitForResponse(response).getResult().entries())
        .extracting(RangeResult.Entry::key)
        .containsExactly(Key.of("{tag}b"));
  }

  @Test
  void expiredImportsDoNotCountTowardsTheReadLimit() {
    var source = new RepairFixture(configureThreeNodes());
    String largeValue = "v".repeat(1 << 20);
    for (int index = 0; index < 2; index++) {
      submitWrite(source, "key", largeValue, "imported" + index, 1, 60).getResult();
    }
    List<KeyEntry> backup = readBackup(source, () -> {});
    var target = new RepairFixture(configureThreeNodes().seed(2));
    target.runSeconds(45);
    restoreBackup(target, backup, () -> {});
    for (int index = 0; index < 7; index++) {
      submitWrite(target, "key", largeValue, "own" + index, 1, 0).getResult();
    }
    Response<?> refusal = target.cluster.submitRead(target.first, "key", false);
    assertThat(target.cluster.waitForResponse(refusal).getErrorCode())
        .isEqualTo(ErrorCode.TOOLARGE);

    target.runSeconds(25);

    for (SimulatedHost host : target.cluster.getHosts()) {
      assertThat(target.cluster.readValues(host, "key").size()).isEqualTo(7);
    }
  }

  private void assertRestoredValueIsExpired(
      SimulatedCluster.Builder builder, boolean restartsNodes) {
    var source = new RepairFixture(configureThreeNodes());
    submitWrite(source, "expiring", "value", "a", 1, 30).getResult();
    List<KeyEntry> backup = readBackup(source, () -> {});
    var target = new RepairFixture(builder.seed(2).nodeCount(5).partitionCount(4));
    target.runSeconds(45);

    restoreBackup(target, backup, () -> {});
    if (restartsNodes) {
      target.cluster.getHosts().forEach(SimulatedHost::crash);
      target.cluster.getHosts().forEach(SimulatedHost::start);
      target.runSeconds(5);
    }

    for (SimulatedHost host : target.cluster.getHosts()) {
      assertThat(target.cluster.readValues(host, "expiring")).as("on %s", host).isEmpty();
    }
  }

  @Test
  void restoreRevivesNothingThatWasReplacedLongAgo() {
    var fixture = new RepairFixture(configureThreeNodes().setting("tombstone.grace_ms", "5000"));
    submitWrite(fixture, "deleted", "value", "a", 1, 0).getResult();
    submitWrite(fixture, "expiring", "value", "a", 1, 86_400).getResult();
    fixture.cluster.writeValue(fixture.first, "chain", "first");
    List<KeyEntry> backup = readBackup(fixture, () -> {});
    submitWrite(fixture, "deleted", null, "a", 2, 0).getResult();
    submitWrite(fixture, "expiring", null, "a", 2, 0).getResult();
    SimulatedCluster cluster = fixture.cluster;
    byte[] context =
        cluster
            .waitForResponse(cluster.submitRead(fixture.first, "chain", false))
            .getResult()
            .context();
    var request = new WriteRequest(Key.of("chain"), "second".getBytes(UTF_8), null, 0, context, 0);
    cluster.waitForResponse(cluster.submitWrite(fixture.second, request)).getResult();
    waitForWatermark(fixture, fixture.getNowMs() + 60_000);
    fixture.runSeconds(30);

    restoreBackup(fixture, backup, () -> {});

    assertThat(readSiblings(fixture, "deleted")).isEmpty();
    assertThat(readSiblings(fixture, "expiring")).isEmpty();
    assertThat(cluster.readValues(fixture.first, "chain")).containsExactly("second");
  }

  @Test
  void replicaThatMissedRestoreIsRepairedAboveWatermark() {
    var source = new RepairFixture(configureThreeNodes());
    source.storeKeys("key", 200, source.first, source.second, source.third);
    List<KeyEntry> backup = readBackup(source, () -> {});
    RepairFixture target = createTargetWithWatermark(2, source.getNowMs());
    target
        .cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                id != RESTORE_MESSAGE_ID || !receiver.equals(target.third.getId()));

    restoreBackup(target, backup, () -> {});

    assertRestored(target, backup);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void checkFindsValueBelowFloorThatOneReplicaLacksWhileAnotherIsDown(int staleIndex) {
    var target = new RepairFixture(configureThreeNodes());
    target.disableExchange();
    SimulatedCluster cluster = target.cluster;
    SimulatedHost stale = cluster.getHosts().get(staleIndex);
    SimulatedHost stopped = cluster.getHosts().get((staleIndex + 1) % 3);
    SimulatedHost holder = cluster.getHosts().get((staleIndex + 2) % 3);
    long floorMs = target.getNowMs();
    backupSource = new BackupSource(7, floorMs, BackupSource.NO_OFFSET);
    var dot = new Dot(new Actor(false, new byte[] {1}), 0, 0);
    KeyState lost =
        KeyState.ofWrite(
            Version.ofValue(dot, floorMs - 1, Version.NEVER_EXPIRES, "lost".getBytes(UTF_8)),
            VersionVector.EMPTY);
    int partitionIndex = target.getPartitionIndex("key");
    target.storeState(
        "key", OriginMapper.mapOrigins(lost, it -> it.withClusterId(7)), stopped, holder);
    target.runSeconds(0.1);
    stopped.crash();
    var later =
        new KeyEntry(
            Key.of("key"), lost.applyFloors(new PrunedVersionBounds(floorMs, 0, Bounds.PERMANENT)));
    Function<List<KeyEntry>, List<KeyEntry>> check =
        saved ->
            cluster
                .callNode(
                    stale,
                    node ->
                        node.getBackup()
                            .checkRestore(
                                cluster.getView(),
                                partitionIndex,
                                new RestoreCheck(backupSource, List.of(later), saved)))
                .entries();
    assertThat(target.getValues(stale, "key")).isEmpty();

    List<KeyEntry> unsaved = check.apply(List.of());

    assertThat(listValues(unsaved)).isEqualTo(Map.of("key", List.of("lost")));
    assertThat(check.apply(unsaved)).isEmpty();
    assertThat(target.getValues(holder, "key")).containsExactly("lost");
    holder.crash();
    assertThatThrownBy(() -> check.apply(List.of())).hasMessageContaining("no quorum");
  }

  @Test
  void replicaThatWasDownGetsRestoredDeleteOfASibling() {
    var source = new RepairFixture(configureThreeNodes());
    KeyState deleted = createWrite("deleted", 1, source.getNowMs());
    KeyState kept = createWrite("kept", 1, source.getNowMs());
    source.storeState("key", deleted.merge(kept), source.first, source.second, source.third);
    source.runSeconds(1);
    List<KeyEntry> earlier = readBackup(source, () -> {});
    RepairFixture target = createTargetWithWatermark(2, source.getNowMs());
    restoreBackup(target, earlier, () -> {});
    assertRestored(target, earlier);
    target.runSeconds(20);
    SimulatedHost stopped = target.cluster.getReplicas("key").get(2);
    stopped.crash();
    // The source has collected the tombstone.
    var later =
        List.of(
            new KeyEntry(
                Key.of("key"), new KeyState(deleted.merge(kept).vector(), kept.versions())));

    restoreBackup(target, later, () -> {});
    stopped.start();

    assertRestored(target, later);
  }

  @Test
  void deleteOfAbsentKeyOutlastsTheGracePeriod() {
    var source = new RepairFixture(configureThreeNodes());
    submitWrite(source, "key", "value", "a", 1, 0).getResult();
    List<KeyEntry> backup = readBackup(source, () -> {});
    RepairFixture target = createTargetWithWatermark(2, source.getNowMs());
    submitWrite(target, "key", null, "a", 2, 0).getResult();
    target.runSeconds(60);

    restoreBackup(target, backup, () -> {});

    assertThat(readSiblings(target, "key")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"120000, 0", "5000, 1"})
  void collectionHoldKeepsExpiredSuccessorForTheRestore(long holdMs, int expectedValueCount) {
    var source = new RepairFixture(configureThreeNodes());
    submitWrite(source, "key", "value", "a", 1, 0).getResult();
    List<KeyEntry> backup = readBackup(source, () -> {});
    RepairFixture target = createTargetWithWatermark(2, source.getNowMs());
    target.third.getNode().getRepair().getCollectionHolds().setHold(1, holdMs);
    submitWrite(target, "key", "successor", "a", 2, 1).getResult();
    target.runSeconds(60);

    restoreBackup(target, backup, () -> {});
    target.third.getNode().getRepair().getCollectionHolds().setHold(1, 0);
    long releasedAtMs = target.getNowMs();
    target.runSeconds(60);

    assertThat(readSiblings(target, "key")).hasSize(expectedValueCount);
    assertThat(
            target
                .first
                .getNode()
                .getContext()
                .store()
                .getWatermarkMs(target.getPartitionIndex("key")))
        .isGreaterThan(releasedAtMs);
  }

  @Test
  void restoreContinuesAfterKeysWithMuchMetadata() {
    var target = new RepairFixture(configureThreeNodes());
    List<KeyEntry> backup = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < 10; keyIndex++) {
      String key = "{tag}" + keyIndex;
      KeyState state = KeyState.EMPTY;
      for (int writerIndex = 0; writerIndex < 500; writerIndex++) {
        state = createWrite("writer" + writerIndex, 1, target.getNowMs(), state.vector());
      }
      target.storeState(key, state, target.first, target.second, target.third);
      backup.add(new KeyEntry(Key.of(key), createWrite("restored", 1, target.getNowMs())));
    }
    target.runSeconds(1);

    restoreBackup(target, backup, () -> {});

    assertThat(listValues(readBackup(target, () -> {})).values())
        .allMatch(values -> values.contains("restored:1"));
  }

  @Test
  void valueThatFormat1HadDeletedSparesRestartedSequenceThatOneReplicaMissed() {
    var target = new RepairFixture(configureThreeNodes());
    long backupMs = target.getNowMs() - SingleKeyScenario.HOUR_MS;
    backupSource =
        new BackupSource(
            target.cluster.getView().getClusterId(),
            backupMs,
            BackupSource.NO_OFFSET,
            Set.of(BackupSource.Flag.FORMAT_1_STATES, BackupSource.Flag.FORMAT_1_BACKUP));
    target.disableExchange();
    target.storeState(
        "key", createWrite("writer", 1, target.getNowMs()), target.second, target.third);
    target.runSeconds(0.1);

    restoreBackup(
        target, List.of(new KeyEntry(Key.of("key"), createWrite("writer", 9, backupMs))), () -> {});

    target.cluster.getNetwork().setFrameFilter((sender, receiver, id) -> true);
    target.cluster.waitUntilConverged();
    assertThat(target.cluster.readValues(target.first, "key")).containsExactly("writer:1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedSequenceFollowsEarlierBackupOnStampClockThatIsBehind(boolean isConcurrent) {
    RepairFixture target = restoreRestartedSequence(isConcurrent);

    assertThat(target.cluster.getHosts())
        .allSatisfy(host -> assertThat(target.getValues(host, "key")).contains("restarted"));
  }

  @Test
  void restartedSequenceIsReadableOnStampClockThatIsBehind() {
    RepairFixture target = restoreRestartedSequence(/* isConcurrent= */ false);

    assertThat(target.cluster.readValues(target.first, "key")).containsExactly("restarted");
  }

  /** Restores the backups from before and after a restart. One replica misses the earlier one. */
  private RepairFixture restoreRestartedSequence(boolean isConcurrent) {
    var source = new RepairFixture(configureThreeNodes().setting("tombstone.grace_ms", "5000"));
    source.runSeconds(120);
    submitWrite(source, "key", "expired", "a", 100, 1).getResult();
    RestorePage earlier = createBody(readBackup(source, () -> {}));
    source.runSeconds(40);
    submitWrite(source, "key", "restarted", "a", 1, 0).getResult();
    RestorePage later = createBody(readBackup(source, () -> {}));
    var target = new RepairFixture(configureThreeNodes().seed(2));
    SimulatedCluster cluster = target.cluster;
    var droppedPage = new AtomicBoolean();
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                (id == RESTORE_MESSAGE_ID && receiver.equals(target.third.getId()))
                    ? droppedPage.getAndSet(true)
                    : id != RepairFixture.SUMMARIZE_MESSAGE_ID);

    CompletableFuture<Integer> first = submitRestore(target, earlier);
    cluster.runUntil(() -> isConcurrent || first.isDone(), Duration.ofMinutes(1));
    CompletableFuture<Void> both = CompletableFuture.allOf(first, submitRestore(target, later));
    cluster.runUntil(both::isDone, Duration.ofMinutes(1));

    assertThat(both).isCompleted();
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> true);
    cluster.waitUntilConverged();
    return target;
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void lostValueJoinsKeyThatThreeNodesHaveRewritten(boolean isSameCluster, boolean isAcknowledged) {
    var source =
        new RepairFixture(
            SimulatedCluster.builder()
                .nodeCount(8)
                .partitionCount(32)
                .setting("tombstone.grace_ms", "5000"));
    rewriteThroughAllNodes(source, "lost");
    source.runSeconds(5);
    List<KeyEntry> backup = readBackup(source, () -> {});
    for (SimulatedHost replica : source.cluster.getReplicas("key")) {
      replica.replaceDisk(new DiskImage());
    }
    source.cluster.getHosts().forEach(SimulatedHost::start);
    RepairFixture target = isSameCluster ? source : createTargetWithWatermark(2, source.getNowMs());
    target.waitUntilCaughtUp();
    if (isAcknowledged) {
      acknowledgeLosses(target);
    }
    rewriteThroughAllNodes(target, "before");

    restoreBackup(target, backup, () -> {});

    assertThat(target.cluster.readValues(target.first, "key")).containsExactly("before", "lost");
    acknowledgeLosses(target);
    rewriteThroughAllNodes(target, "after");
    restoreBackup(target, backup, () -> {});
    assertThat(target.cluster.readValues(target.first, "key")).containsExactly("after");
  }

  @Test
  void valueThatSurvivedTheLossOfTwoDisksStaysReplaced() {
    var fixture = new RepairFixture(configureThreeNodes().setting("tombstone.grace_ms", "5000"));
    waitForWatermark(fixture, fixture.getNowMs() + 5_000);
    fixture.third.crash();
    fixture.runSeconds(10);
    var request = new WriteRequest(Key.of("key"), "survivor".getBytes(UTF_8), null, 0, null, 0);
    fixture
        .cluster
        .waitForResponse(fixture.cluster.submitWrite(fixture.first, request))
        .getResult();
    List<KeyEntry> backup = readBackup(fixture, () -> {});
    fixture.runSeconds(5);
    fixture.second.replaceDisk(new DiskImage());
    fixture.third.replaceDisk(new DiskImage());
    fixture.cluster.getHosts().forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();
    acknowledgeLosses(fixture);
    rewriteThroughAllNodes(fixture, "before");
    rewriteThroughAllNodes(fixture, "after");

    restoreBackup(fixture, backup, () -> {});

    assertThat(fixture.cluster.readValues(fixture.first, "key")).containsExactly("after");
  }

  @Test
  void lostValueReturnsAfterTwoEmptyDisksStartOneAfterTheOther() {
    var fixture = new RepairFixture(configureThreeNodes().setting("tombstone.grace_ms", "5000"));
    SimulatedCluster cluster = fixture.cluster;
    waitForWatermark(fixture, fixture.getNowMs() + 5_000);
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                sender.equals(fixture.first.getId()) == receiver.equals(fixture.first.getId()));
    fixture.runSeconds(5);
    var request = new WriteRequest(Key.of("key"), "lost".getBytes(UTF_8), null, 0, null, 0);
    cluster.waitForResponse(cluster.submitWrite(fixture.second, request)).getResult();
    List<KeyEntry> backup = readBackup(fixture, () -> {});
    fixture.second.replaceDisk(new DiskImage());
    fixture.third.replaceDisk(new DiskImage());
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> true);
    fixture.second.start();
    fixture.runSeconds(20);
    fixture.third.start();
    fixture.waitUntilCaughtUp();
    acknowledgeLosses(fixture);
    rewriteThroughAllNodes(fixture, "before");
    rewriteThroughAllNodes(fixture, "after");

    restoreBackup(fixture, backup, () -> {});

    assertThat(cluster.readValues(fixture.first, "key")).containsExactly("after", "lost");
  }

  @Test
  void restoreCountsValueThatOnlyAFloorCovers() {
    var fixture = new RepairFixture(configureThreeNodes().setting("tombstone.grace_ms", "5000"));
    rewriteThroughAllNodes(fixture, "first");
    RestorePage body = createBody(readBackup(fixture, () -> {}));
    CompletableFuture<Integer> countBeforeFloor = submitRestore(fixture, body);
    fixture.waitUntil(countBeforeFloor::isDone, Duration.ofMinutes(1));
    // A restart gives each coordinator a new actor, and a floor drops the old ones.
    for (SimulatedHost host : fixture.cluster.getHosts()) {
      host.crash();
      host.start();
      fixture.waitUntilCaughtUp();
    }
    rewriteThroughAllNodes(fixture, "second");
    rewriteThroughAllNodes(fixture, "third");

    CompletableFuture<Integer> countBelowFloor = submitRestore(fixture, body);
    fixture.waitUntil(countBelowFloor::isDone, Duration.ofMinutes(1));

    assertThat(countBeforeFloor).isCompletedWithValue(0);
    assertThat(countBelowFloor).isCompletedWithValue(1);
    assertThat(fixture.cluster.readValues(fixture.first, "key")).containsExactly("third");
  }

  private static void acknowledgeLosses(RepairFixture fixture) {
    for (SimulatedHost host : fixture.cluster.getHosts()) {
      host.getNode().getRepair().getCatchUp().getLossRecords().acknowledgeLosses();
    }
    waitForWatermark(fixture, fixture.getNowMs());
  }

  private static void rewriteThroughAllNodes(RepairFixture fixture, String value) {
    SimulatedCluster cluster = fixture.cluster;
    for (SimulatedHost host : cluster.getHosts()) {
      fixture.runSeconds(10);
      byte[] context =
          cluster.waitForResponse(cluster.submitRead(host, "key", false)).getResult().context();
      var request = new WriteRequest(Key.of("key"), value.getBytes(UTF_8), null, 0, context, 0);
      cluster.waitForResponse(cluster.submitWrite(host, request)).getResult();
    }
  }

  private static CompletableFuture<Integer> submitRestore(RepairFixture target, RestorePage body) {
    ClusterView view = target.cluster.getView();
    return target.cluster.submitCall(
        target.first,
        node -> node.getBackup().restoreEntries(view, target.getPartitionIndex("key"), body));
  }

  @Test
  void restoreLeavesClientsTheRoomOfLowDisks() {
    var target = new RepairFixture(configureThreeNodes());
    target.cluster.getHosts().forEach(host -> host.getDisk().setSpace(SimulatedDisk.Space.LOW));
    var entries = List.of(new KeyEntry(Key.of("key"), createWrite("writer", 1, 1)));

    CompletableFuture<Integer> restore = submitRestore(target, createBody(entries));
    target.waitUntil(restore::isDone, Duration.ofSeconds(60));

    assertThatThrownBy(restore::join).hasMessageContaining("is full or failing");
    assertThat(submitWrite(target, "key", "value", "a", 1, 0).isSuccess()).isTrue();
  }

  @Test
  void coordinatorWithUnconfirmedClockRefusesRestore() {
    var target = new RepairFixture(configureThreeNodes());
    SimulatedCluster cluster = target.cluster;
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> id != CLOCK_MESSAGE_ID);
    target.first.crash();
    target.first.setClockSkewMs(3_600_000);
    target.first.start();
    target.runSeconds(1);
    var entry = new KeyEntry(Key.of("key"), createWrite("writer", 1, 1));
    assertThatThrownBy(
            () ->
                cluster.callNode(
                    target.first,
                    node ->
                        node.getBackup()
                            .restoreEntries(
                                cluster.getView(),
                                target.getPartitionIndex("key"),
                                createBody(List.of(entry)))))
        .hasMessageContaining("no peer whose clock");
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("backup.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void acknowledgedWritesSurviveCrashesAndRingChanges(long seed) {
    var faultRandom = new SplittableRandom(seed);
    var source =
        new RepairFixture(SimulatedCluster.builder().seed(seed).nodeCount(4).partitionCount(16));
    Map<String, List<String>> acknowledged = new HashMap<>();
    source.cluster.getHost(faultRandom.nextInt(4)).crash();
    SimulatedHost coordinator = selectHost(source);
    // Large values give each partition several pages.
    String padding = "x".repeat(150_000);
    for (int i = 0; i < 160; i++) {
      String value = i % 2 == 0 ? i + padding : "small" + i;
      if (source.cluster.writeValue(coordinator, "key" + i, value) == WriteOutcome.OK) {
        acknowledged.put("key" + i, List.of(value));
      }
    }
    assertThat(acknowledged).hasSizeGreaterThan(100);

    List<KeyEntry> backup = readBackup(source, startFaults(source, faultRandom));
    assertThat(listValues(backup).entrySet().containsAll(acknowledged.entrySet())).isTrue();

    RepairFixture target = createTargetWithWatermark(seed, source.getNowMs());
    restoreBackup(target, backup, startFaults(target, faultRandom));
    target.cluster.getHosts().forEach(SimulatedHost::cutPower);
    // Lets a power cut that is still scheduled pass.
    target.runSeconds(0.1);
    target.cluster.getHosts().forEach(SimulatedHost::start);
    assertRestored(target, backup);
  }

  /** Adds a node, and returns a step that restarts all nodes or cuts the power of one. */
  private Runnable startFaults(RepairFixture fixture, SplittableRandom faultRandom) {
    SimulatedCluster cluster = fixture.cluster;
    SimulatedHost added = cluster.addHost();
    fixture.runSeconds(2);
    cluster.callNode(added, node -> node.getOperations().addNodes(List.of(added.getId()), false));
    return () -> {
      fixture.runSeconds(faultRandom.nextDouble(0.2));
      if (faultRandom.nextInt(12) == 0) {
        cluster.getHosts().forEach(SimulatedHost::start);
        SimulatedHost victim = cluster.getHost(faultRandom.nextInt(cluster.getHosts().size()));
        cluster.getSimulator().scheduleMillis(faultRandom.nextInt(10), victim::cutPower);
      }
    };
  }

  /** Returns a cluster of another shape, whose watermarks are above {@code minWatermarkMs}. */
  private static RepairFixture createTargetWithWatermark(long seed, long minWatermarkMs) {
    var target =
        new RepairFixture(
            SimulatedCluster.builder()
                .seed(seed)
                .nodeCount(5)
                .partitionCount(4)
                .setting("tombstone.grace_ms", Long.toString(GRACE_MS)));
    // Every simulation starts at the same wall time.
    target.cluster.runFor(Duration.ofMillis(Math.max(0, minWatermarkMs - target.getNowMs())));
    waitForWatermark(target, minWatermarkMs);
    return target;
  }

  private static void waitForWatermark(RepairFixture fixture, long minWatermarkMs) {
    SimulatedCluster cluster = fixture.cluster;
    fixture.waitUntil(
        () ->
            cluster.getView().getPlacements().stream()
                .allMatch(
                    placement ->
                        placement.replicas().stream()
                            .map(replica -> cluster.getHost(replica).getStore())
                            .allMatch(
                                store ->
                                    store.getWatermarkMs(placement.partitionIndex())
                                        > minWatermarkMs)),
        Duration.ofMinutes(10));
  }

  /** Checks every replica, after the watermark has passed the restore. */
  private static void assertRestored(RepairFixture target, List<KeyEntry> backup) {
    waitForWatermark(target, target.getNowMs());
    target.cluster.waitUntilConverged();
    listValues(backup)
        .forEach(
            (key, values) -> {
              for (SimulatedHost replica : target.cluster.getReplicas(key)) {
                assertThat(target.getValues(replica, key).equals(values))
                    .as("%s on %s", key, replica)
                    .isTrue();
              }
            });
  }

  private RestorePage createBody(List<KeyEntry> entries) {
    return new RestorePage(new BackupPage(entries, null), backupSource);
  }

  private List<KeyEntry> readBackup(RepairFixture fixture, Runnable faults) {
    backupSource =
        new BackupSource(
            fixture.cluster.getView().getClusterId(), fixture.getNowMs(), BackupSource.NO_OFFSET);
    List<KeyEntry> entries = new ArrayList<>();
    for (int index = 0; index < fixture.cluster.getView().getPartitionCount(); index++) {
      int partitionIndex = index;
      Key lastKey = null;
      do {
        Key afterKey = lastKey;
        BackupPage page =
            callWithRetries(
                fixture,
                faults,
                (node, view) -> node.getBackup().readPage(view, partitionIndex, afterKey));
        entries.addAll(BackupPage.fromBytes(page.toBytes()).entries());
        lastKey = page.lastKey();
      } while (lastKey != null);
    }
    return entries;
  }

  private void restoreBackup(RepairFixture fixture, List<KeyEntry> backup, Runnable faults) {
    Map<Integer, List<KeyEntry>> partitions = new TreeMap<>();
    for (KeyEntry entry : backup) {
      int partitionIndex = fixture.getPartitionIndex(entry.key().toString());
      partitions.computeIfAbsent(partitionIndex, index -> new ArrayList<>()).add(entry);
    }
    partitions.forEach(
        (partitionIndex, entries) -> {
          for (int first = 0; first < entries.size(); first += RESTORE_BATCH_KEY_COUNT) {
            List<KeyEntry> batch =
                entries.subList(first, Math.min(entries.size(), first + RESTORE_BATCH_KEY_COUNT));
            callWithRetries(
                fixture,
                faults,
                (node, view) ->
                    node.getBackup().restoreEntries(view, partitionIndex, createBody(batch)));
          }
        });
  }

  private <T> T callWithRetries(
      RepairFixture fixture,
      Runnable faults,
      BiFunction<Node, ClusterView, CompletableFuture<T>> call) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      faults.run();
      SimulatedHost host = selectHost(fixture);
      CompletableFuture<T> result =
          fixture.cluster.submitCall(host, node -> call.apply(node, node.getTopology().getView()));
      fixture.cluster.runUntil(() -> result.isDone() || !host.isRunning(), Duration.ofMinutes(2));
      if (result.isDone() && !result.isCompletedExceptionally()) {
        return result.join();
      }
      fixture.runSeconds(0.5);
    }
    throw new AssertionError("no success in attemptCount=" + MAX_ATTEMPT_COUNT);
  }

  private SimulatedHost selectHost(RepairFixture fixture) {
    List<SimulatedHost> hosts =
        fixture.cluster.getHosts().stream().filter(host -> host.getView() != null).toList();
    return hosts.get(random.nextInt(hosts.size()));
  }

  private static Map<String, List<String>> listValues(List<KeyEntry> entries) {
    Map<String, List<String>> values = new TreeMap<>();
    for (KeyEntry entry : entries) {
      values.put(entry.key().toString(), SimulatedCluster.decodeValues(entry.state().versions()));
    }
    return values;
  }

  private static Response<WriteOutcome> submitWrite(
      RepairFixture fixture, String key, String value, String writer, long sequence, long ttl) {
    byte[] bytes = value == null ? null : value.getBytes(UTF_8);
    var request = new WriteRequest(Key.of(key), bytes, writer.getBytes(UTF_8), sequence, null, ttl);
    fixture.runSeconds(0.01);
    return fixture.cluster.waitForResponse(fixture.cluster.submitWrite(fixture.first, request));
  }

  private static List<Version> readSiblings(RepairFixture fixture, String key) {
    SimulatedCluster cluster = fixture.cluster;
    return cluster
        .waitForResponse(cluster.submitRead(fixture.first, key, false))
        .getResult()
        .siblings();
  }
}
