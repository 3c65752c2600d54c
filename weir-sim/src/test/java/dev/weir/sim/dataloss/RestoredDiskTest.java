package dev.weir.sim.dataloss;

import static dev.weir.sim.RepairFixture.GRACE_MS;
import static dev.weir.sim.RepairFixture.createWrite;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Restores a backup with writes that no other node has, while the watermark passes them. */
class RestoredDiskTest {
  private static final int SEED_COUNT = Integer.getInteger("weir.restoredDiskSeedCount", 8);
  private static final int KEY_COUNT = 200;
  private static final String TAG = "{tag}";

  enum Role {
    FALLBACK,
    REPLICA
  }

  /** What the write in the backup does, and the values that it may leave. */
  private enum UniqueWrite {
    INSERT(List.of(List.of("unique"))),
    OVERWRITE(List.of(List.of("unique"))),
    DELETE(List.of(List.of())),
    NEXT_SEQUENCE(List.of(List.of("writer:2")));

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    final List<List<String>> validOutcomes;

    UniqueWrite(List<List<String>> validOutcomes) {
      this.validOutcomes = validOutcomes;
    }

    static UniqueWrite selectForKey(int keyIndex) {
      return values()[keyIndex % values().length];
    }

    KeyState createDelta(long timestampMs, KeyState acknowledged) {
      KeyState put = createWrite("writer", 2, timestampMs);
      Version tombstone = Version.ofTombstone(put.versions().get(0).dot(), timestampMs);
      var dot = new Dot(new Actor(false, new byte[10]), 0, 0);
      Version value =
          Version.ofValue(dot, timestampMs, Version.NEVER_EXPIRES, "unique".getBytes(UTF_8));
      return switch (this) {
        case INSERT -> KeyState.ofWrite(value, VersionVector.EMPTY);
        case OVERWRITE -> KeyState.ofWrite(value, acknowledged.vector());
        case DELETE -> KeyState.ofWrite(tombstone, VersionVector.EMPTY);
        case NEXT_SEQUENCE -> put;
      };
    }
  }

  @ParameterizedTest
  @EnumSource(Role.class)
  void allReplicasAgreeOnEachUniqueWrite(Role role) {
    List<String> failures = new ArrayList<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      failures.addAll(restoreBackup(seed, role));
    }

    assertThat(failures.size())
        .as("wrong keys, such as %s", failures.stream().findFirst())
        .isZero();
  }

  @Test
  void secondStartDoesNotTrustTheCompleteTimesOfARolledBackStore() {
    var fixture =
        new RepairFixture(
            RepairFixture.configureThreeNodes().setting("tombstone.grace_ms", "5000"));
    SimulatedHost restored = fixture.first;
    fixture.runSeconds(60);
    DiskImage oldStore = restored.getDisk().getImage().copy();
    fixture.cluster.writeValue(restored, "key", "value");
    fixture.runSeconds(120);
    restored.cutPower();
    restored.replaceDisk(oldStore.withBlobsOf(restored.getDisk().getImage()));

    restored.start();
    restored.crash();
    restored.start();
    fixture.runSeconds(30);

    assertThat(fixture.cluster.getDurableValues(restored, "key")).containsExactly("value");
  }

  @Test
  void intactDiskOffersNoKeysAfterRestartAlthoughItsLeavesDiffer() {
    var fixture =
        new RepairFixture(
            RepairFixture.configureThreeNodes().setting("tombstone.grace_ms", "120000"));
    SimulatedHost restarted = fixture.first;
    restarted.getStore().pauseCollection();
    fixture.storeExpiringDelete(TAG, 1, fixture.cluster.getHosts());
    fixture.runSeconds(1);
    // The collection follows a step of the watermark, so the restart is between two steps.
    fixture.waitUntil(
        () -> fixture.second.getStore().getPartitionsWithData().isEmpty(), Duration.ofMinutes(5));
    fixture.runSeconds(3);
    restarted.crash();
    restarted.start();
    restarted.getStore().pauseCollection();
    // The others reach their next complete time first.
    fixture
        .cluster
        .getNetwork()
        .delayFrames(restarted.getId(), RepairFixture.DESCRIBE_MESSAGE_ID, 4_000);
    fixture.runSeconds(90);

    assertThat(restarted.getStore().getPartitionsWithData()).isNotEmpty();
    assertThat(fixture.cluster.getNetwork().getFrameCount(RepairFixture.HINT_OFFER_MESSAGE_ID))
        .isZero();
  }

  /** Returns a description of each key that ends with different or invalid values. */
  private static List<String> restoreBackup(int seed, Role role) {
    var fixture =
        new RepairFixture(
            SimulatedCluster.builder()
                .seed(seed)
                .nodeCount(5)
                .partitionCount(2)
                .setting("tombstone.grace_ms", Long.toString(GRACE_MS)));
    List<SimulatedHost> replicas = fixture.cluster.getReplicas(TAG);
    SimulatedHost restored =
        role == Role.REPLICA ? replicas.get(seed % 3) : fixture.cluster.getFallbacks(TAG).get(0);
    KeyState acknowledged = createWrite("writer", 1, fixture.getNowMs());
    for (int i = 0; i < KEY_COUNT; i++) {
      if (UniqueWrite.selectForKey(i) != UniqueWrite.INSERT) {
        fixture.storeState(TAG + i, acknowledged, replicas.toArray(new SimulatedHost[0]));
      }
    }
    fixture.waitUntilWatermarkPasses(TAG, fixture.getNowMs());
    DiskImage backup = restored.getDisk().getImage().copy();
    long backupMs = fixture.getNowMs();
    for (int i = 0; i < KEY_COUNT; i++) {
      backup.mergeState(
          fixture.getPartitionIndex(TAG),
          Key.of(TAG + i),
          UniqueWrite.selectForKey(i)
              .createDelta(backupMs - GRACE_MS * i / KEY_COUNT, acknowledged));
    }
    fixture.runSeconds(3 + fixture.cluster.getSimulator().getRandom().nextDouble(20));
    restored.replaceDisk(backup);
    restored.start();
    fixture.waitUntilWatermarkPasses(TAG, fixture.getNowMs());

    List<String> failures = new ArrayList<>();
    for (int i = 0; i < KEY_COUNT; i++) {
      String key = TAG + i;
      UniqueWrite write = UniqueWrite.selectForKey(i);
      List<List<String>> copies =
          replicas.stream().map(host -> fixture.getValues(host, key)).distinct().toList();
      if (copies.size() > 1 || !write.validOutcomes.contains(copies.get(0))) {
        failures.add("seed=%d key=%s write=%s: %s".formatted(seed, key, write, copies));
      }
    }
    return failures;
  }
}
