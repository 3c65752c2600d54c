package dev.weir.sim.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.clock.SavedClock;
import dev.weir.core.codec.Codec;
import dev.weir.core.context.NodeContext;
import dev.weir.core.version.Version;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.version.SingleKeyScenario;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Nodes start on the clock blobs of release 0.4.1, whose stamp clock counted no downtime. */
class ClockUpgradeTest extends SingleKeyScenario {
  private static final int TTL_SECONDS = 120;

  ClockUpgradeTest() {
    super(SimulatedCluster.builder().nodeCount(5).partitionCount(8));
    fixture.runSeconds(15);
  }

  @Test
  void valueThatAnOutageHadHiddenStaysHiddenAlsoOnANewNode() {
    putSequence(first, 1, TTL_SECONDS).getResult();
    long outageEndMs = recordOutage();

    upgradeHosts(cluster.getHosts(), outageEndMs, null);
    fallbacks.get(0).replaceDisk(new DiskImage());
    fallbacks.get(0).start();
    fixture.runSeconds(10);

    assertThat(getState(first).versions())
        .extracting(Version::kind)
        .containsExactly(Version.Kind.VALUE);
    assertThat(cluster.getHosts()).allMatch(host -> cluster.readValues(host, KEY).isEmpty());
  }

  /** Upgraded clocks that advanced by the outage would stamp sequence 8 after the period of 9. */
  @Test
  void laterSequenceOfTheEarlierReleaseReplacesOneOfTheUpgradedNodes() {
    long outageEndMs = recordOutage();
    separateFallbacks();
    upgradeHosts(fallbacks, outageEndMs, null);
    fixture.runSeconds(5);
    putSequence(fallbacks.get(0), 8, 0).getResult();
    putSequence(first, 9, TTL_SECONDS).getResult();

    upgradeHosts(replicas, outageEndMs, null);
    cluster.getNetwork().heal();

    assertReplicasHold("writer:9");
    assertThat(cluster.getHosts()).allMatch(host -> getStamps(host).getSuspensionCount() == 0);
  }

  /** Both clocks of the pair lag, and its blobs say only that its clock was unconfirmed. */
  @Test
  void writeOfAnUnconfirmedClockLastsForItsTtlIfThatClockJumpsAfterTheUpgrade() {
    List<SimulatedHost> pair = List.of(first, second);
    pair.forEach(host -> host.getLoop().suspend());
    separateHosts(pair);
    fixture.runSeconds(2 * TTL_SECONDS);
    pair.forEach(host -> host.setClockSkewMs(-2_000L * TTL_SECONDS));
    pair.forEach(host -> host.getLoop().resume());
    long expiryMs = fixture.getNowMs() + TTL_SECONDS * 1_000;
    putSequence(first, 1, TTL_SECONDS).getResult();
    Version write = getState(first).versions().get(0);
    assertThat(write.isUnconfirmed()).isFalse();

    upgradeHosts(pair, /* outageEndMs= */ 0, write);
    fixture.runSeconds(3);
    cluster.getNetwork().heal();
    fixture.runSeconds(5);
    pair.forEach(host -> host.setClockSkewMs(0));

    fixture.runSeconds((expiryMs - fixture.getNowMs()) / 1_000.0 - 1);
    assertThat(cluster.readValues(third, KEY)).containsExactly("writer:1");
    fixture.runSeconds(2);
    assertThat(cluster.readValues(third, KEY)).isEmpty();
  }

  /** Leaves the clocks as an outage of one hour did in 0.4.1, and returns the stamp at its end. */
  private long recordOutage() {
    fixture.runSeconds(1);
    cluster.getHosts().forEach(host -> host.setClockSkewMs(HOUR_MS));
    fixture.runSeconds(5);
    return getStamps(first).getMillis();
  }

  /** Restarts the processes in the same boot, on blobs in the format of 0.4.1. */
  private void upgradeHosts(
      List<SimulatedHost> hosts, long outageEndMs, @Nullable Version unconfirmedWrite) {
    hosts.forEach(host -> stopWithOldBlob(host, outageEndMs, unconfirmedWrite));
    hosts.forEach(SimulatedHost::start);
  }

  private void stopWithOldBlob(
      SimulatedHost host, long outageEndMs, @Nullable Version unconfirmedWrite) {
    NodeContext context = host.getNode().getContext();
    cluster.callNode(host, node -> context.stamps().saveState());
    SavedClock saved = SavedClock.CODEC.fromBytes(context.blobs().get(SavedClock.BLOB_NAME));
    Map<String, @Nullable Object> timeline = new HashMap<>();
    timeline.put(
        "unconfirmed",
        unconfirmedWrite == null ? null : Map.of("writes", describeRange(unconfirmedWrite)));
    Map<String, Object> blob =
        Map.of(
            "stampMs", saved.stampMs(),
            "horizonMs", saved.horizonMs(),
            "horizonFloorMs", saved.horizonFloorMs(),
            "timeline", timeline,
            "downtime", Map.of("endStampMs", outageEndMs, "offsetMs", saved.offsetMs()),
            "hostTime", saved.hostTime(),
            "ages", saved.ages(),
            "uptimeMs", saved.uptimeMs());
    host.crash();
    host.getDisk().getImage().putBlob(SavedClock.BLOB_NAME, Codec.json(Object.class).toBytes(blob));
  }

  private static Map<String, Long> describeRange(Version write) {
    return Map.of(
        "minStampMs", write.timestampMs(),
        "maxStampMs", write.timestampMs(),
        "maxOffsetMs", write.timestampMs() - write.writtenAtMs());
  }
}
