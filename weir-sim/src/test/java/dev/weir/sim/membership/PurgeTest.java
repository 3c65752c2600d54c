package dev.weir.sim.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.store.Origin;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three zones is absent, so that no copy moves and no watermark advances. */
class PurgeTest {
  private static final String KEY = "key";

  private final AbsenceFixture fixture =
      new AbsenceFixture(SimulatedCluster.builder().nodeCount(6).zoneCount(3));
  private final SimulatedCluster cluster = fixture.cluster;
  private final SimulatedHost coordinator = cluster.getHost(0);
  private final List<SimulatedHost> zone = fixture.getHosts(2, 5);
  private final List<SimulatedHost> survivors = fixture.getHosts(0, 1, 3, 4);

  PurgeTest() {
    cluster.makeDiskSpaceScarce();
  }

  @Test
  void replacedValueOfAnIsolatedZoneStaysReplacedWhileTheDisksHaveRoom() {
    cluster.getHosts().forEach(host -> host.getDisk().setSpace(600L << 30, 400L << 30));
    fixture.isolateHosts(zone);
    assertThat(putSequence(zone.get(0), KEY, 5, 0)).isEqualTo(WriteOutcome.HINTED);
    putSequence(coordinator, KEY, 6, 1);
    cluster.runFor(Duration.ofMinutes(2));

    cluster.getNetwork().heal();
    cluster.waitUntilConverged();

    assertThat(cluster.readValues(coordinator, KEY)).isEmpty();
  }

  /** The store keeps room for a rewrite of its index, which holds the expired keys. */
  @Test
  void purgeStartsBeforeAnIndexTakesTheQuotaOfClientValues() {
    cluster.getHosts().forEach(host -> host.getDisk().setSpace(400L << 30, 600L << 30));
    cluster.getHosts().forEach(host -> host.getDisk().setIndexBytes(400L << 30));
    zone.forEach(SimulatedHost::cutPower);
    putSequence(coordinator, KEY, 1, 1);

    waitUntilPurged();
  }

  /** Replicas that stop at different times would differ in all later buckets. */
  @Test
  void purgeContinuesAfterItHasFreedSpace() {
    zone.forEach(SimulatedHost::cutPower);
    putSequence(coordinator, KEY, 1, 1);
    waitUntilPurged();
    cluster.getHosts().forEach(host -> host.getDisk().setSpace(100L << 30, 900L << 30));
    putSequence(coordinator, KEY, 2, 1);

    waitUntilPurged();
  }

  @Test
  void newNodeStampsAboveAnyPurgeFloorBeforeItsFirstRound() {
    var driver =
        new ClusterDriver(
            SimulatedCluster.builder()
                .partitionCount(4)
                .setting("node.absence_timeout_ms", "5000"));
    SimulatedHost added = driver.joinNewHost();

    driver.cluster.runFor(Duration.ofSeconds(1));

    var time = added.getNode().getContext().stamps().getWriteTime();
    assertThat(time.stampMs() - time.horizonMs()).isLessThan(10_000);
  }

  @Test
  void keyCountStaysFlatAndHintsAreDeleted() {
    zone.forEach(SimulatedHost::cutPower);
    List<Long> keyCounts = new ArrayList<>();
    for (int second = 0; second < 150; second++) {
      putSequence(coordinator, "history" + second, 1, 5);
      cluster.runFor(Duration.ofSeconds(1));
      keyCounts.add(countKeys());
    }
    fixture.driver.writeKeys(50, "value");
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(keyCounts.subList(70, 150)).allMatch(count -> count <= keyCounts.get(70) + 10);
    assertThat(survivors)
        .allMatch(host -> host.getNode().getAdmin().getNodeReport().hintKeyCount() == 0);
    zone.forEach(SimulatedHost::start);
    fixture.driver.verifyKeys(50, "value");
  }

  @Test
  void returningMarkerDoesNotReplaceARestartedSequence() {
    putSequence(coordinator, KEY, 100, 5);
    cluster.runFor(Duration.ofSeconds(1));
    zone.forEach(SimulatedHost::cutPower);
    waitUntilPurged();
    assertThat(putSequence(coordinator, KEY, 1, 0)).isEqualTo(WriteOutcome.OK);

    // The zone's other node still stops the watermark.
    cluster.getReplicas(KEY).forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(cluster.readValues(coordinator, KEY)).containsExactly("1");

    zone.forEach(SimulatedHost::start);
    cluster.waitUntilConverged();

    assertThat(cluster.readValues(coordinator, KEY)).containsExactly("1");
  }

  @Test
  void expiredWriteOfAnIsolatedZoneStillReplacesItsPredecessor() {
    fixture.isolateHosts(zone);
    putSequence(coordinator, KEY, 5, 0);
    putSequence(zone.get(0), KEY, 6, 1);
    cluster.runFor(Duration.ofSeconds(90));

    cluster.getNetwork().heal();
    cluster.waitUntilConverged();

    assertThat(cluster.readValues(coordinator, KEY)).isEmpty();
  }

  /** A limit (journal/purge.md): the other replicas equal those of a key that was never written. */
  @Test
  void hintedValueOfAnIsolatedZoneOutlastsItsPurgedSuccessor() {
    fixture.isolateHosts(zone);
    assertThat(putSequence(zone.get(0), KEY, 5, 0)).isEqualTo(WriteOutcome.HINTED);
    putSequence(coordinator, KEY, 6, 1);
    waitUntilPurged();

    cluster.getNetwork().heal();
    cluster.waitUntilConverged();

    assertThat(cluster.readValues(coordinator, KEY)).containsExactly("5");
  }

  @Test
  void isolatedZoneKeepsWritingAndLosesNothing() {
    fixture.isolateHosts(zone);
    putSequence(coordinator, "history", 1, 1);
    waitUntilPurged();
    assertThat(putSequence(zone.get(0), KEY, 1, 600)).isEqualTo(WriteOutcome.HINTED);

    cluster.getNetwork().heal();
    putSequence(zone.get(0), "other", 1, 0);
    cluster.waitUntilConverged();

    assertThat(cluster.readValues(coordinator, KEY)).containsExactly("1");
  }

  @Test
  void valueOfARebootedZoneLastsItsTtl() {
    fixture.isolateHosts(zone);
    zone.forEach(SimulatedHost::cutPower);
    cluster.runFor(Duration.ofSeconds(150));
    putSequence(coordinator, KEY, 1, 60);
    zone.forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(3));
    putSequence(zone.get(0), KEY, 2, 60);

    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(50));
    assertThat(cluster.readValues(coordinator, KEY)).containsExactly("2");
    cluster.runFor(Duration.ofSeconds(15));
    assertThat(cluster.readValues(coordinator, KEY)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateLowerSequenceKeepsItsWriter(boolean refillsReplica) {
    putSequence(coordinator, KEY, 100, 30);
    cluster.runFor(Duration.ofSeconds(20));
    SimulatedHost fallback = findFallback(zone);
    zone.forEach(cluster::isolateHost);
    storeHint(fallback, 1, Version.NEVER_EXPIRES);
    waitUntilPurged();
    if (refillsReplica) {
      SimulatedHost replica =
          survivors.stream().filter(cluster.getReplicas(KEY)::contains).findFirst().orElseThrow();
      replica.replaceDisk(new DiskImage());
      replica.start();
      int partitionIndex = cluster.getPlacement(KEY).partitionIndex();
      cluster.runUntil(
          () -> replica.getStore().getWatermarkMs(partitionIndex) > 0, ClusterDriver.TIMEOUT);
      survivors.stream()
          .filter(host -> !host.equals(replica) && cluster.getReplicas(KEY).contains(host))
          .forEach(SimulatedHost::crash);
    }
    zone.stream().filter(host -> !host.equals(fallback)).forEach(SimulatedHost::crash);
    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(20));
    zone.forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(20));
    survivors.forEach(SimulatedHost::start);
    cluster.waitUntilConverged();

    putSequence(coordinator, KEY, 200, 0);

    assertThat(cluster.readValues(coordinator, KEY)).containsExactly("200");
  }

  /** Sequence 1 is written 41 s after the hint. */
  @ParameterizedTest
  @CsvSource({"10000, true", "60000, false"})
  void expiredHintOfAnOldDiskRemovesOnlyAValueOfItsPeriod(long ttlMs, boolean isKept) {
    SimulatedHost fallback = findFallback(survivors);
    cluster.isolateHost(fallback);
    storeHint(
        fallback, 50, cluster.getSimulator().getWallClockMillis() + ttlMs, Bounds.MIN_GRACE_MS);
    cluster.runFor(Duration.ofSeconds(1));
    DiskImage oldImage = fallback.getDisk().getImage().copy();
    fallback.replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    fallback.start();
    cluster.runFor(Duration.ofSeconds(40));
    zone.forEach(SimulatedHost::cutPower);
    assertThat(putSequence(coordinator, KEY, 1, 0)).isEqualTo(WriteOutcome.OK);
    cluster.runFor(Duration.ofSeconds(90));

    fallback.replaceDisk(oldImage);
    fallback.start();
    cluster.runFor(Duration.ofSeconds(20));
    zone.forEach(SimulatedHost::start);
    cluster.waitUntilConverged();

    assertThat(cluster.readValues(coordinator, KEY)).isEqualTo(isKept ? List.of("1") : List.of());
  }

  private SimulatedHost findFallback(List<SimulatedHost> hosts) {
    return hosts.stream()
        .filter(host -> !cluster.getReplicas(KEY).contains(host))
        .findFirst()
        .orElseThrow();
  }

  private void storeHint(SimulatedHost fallback, long sequence, long expiresAtMs) {
    storeHint(fallback, sequence, expiresAtMs, Bounds.DEFAULT_GRACE_MS);
  }

  private void storeHint(SimulatedHost fallback, long sequence, long expiresAtMs, long graceMs) {
    Version version =
        Version.ofValue(
            new Dot(new Actor(true, "writer".getBytes(UTF_8)), sequence, 0),
            cluster.getSimulator().getWallClockMillis(),
            expiresAtMs,
            String.valueOf(sequence).getBytes(UTF_8));
    fallback
        .getStore()
        .apply(
            cluster.getPlacement(KEY).partitionIndex(),
            Key.of(KEY),
            KeyState.ofWrite(
                version, Bounds.computeNewWriteBoundMs(version, graceMs), VersionVector.EMPTY),
            Origin.HINT,
            result -> {});
  }

  private void waitUntilPurged() {
    assertThat(countKeys()).isPositive();
    cluster.runUntil(() -> countKeys() == 0, ClusterDriver.TIMEOUT);
  }

  private long countKeys() {
    return survivors.stream().mapToLong(host -> host.getStore().getStatus().keyCount()).sum();
  }

  private WriteOutcome putSequence(SimulatedHost host, String key, long sequence, long ttlSeconds) {
    var request =
        new WriteRequest(
            Key.of(key),
            String.valueOf(sequence).getBytes(UTF_8),
            "writer".getBytes(UTF_8),
            sequence,
            null,
            ttlSeconds);
    return cluster.waitForResponse(cluster.submitWrite(host, request)).getResult();
  }
}
