package dev.weir.core.request.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.migration.PinnedLosses;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteRule;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Coverage;
import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.core.version.Lifetime;
import dev.weir.core.version.PrunedVersionBound;
import dev.weir.core.version.PrunedVersionBounds;
import dev.weir.core.version.RangeCoverage;
import dev.weir.core.version.ReadContext;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriteTime;
import dev.weir.core.version.WriterCoverage;
import dev.weir.core.version.WriterEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One cluster takes a backup after each step of a random history, with retries, restarts, late
 * hints, deletes, rollbacks and steps of its wall clocks. Any selection of those backups must give
 * the same state in every order.
 */
@Execution(ExecutionMode.CONCURRENT)
class BackupOrderTest {
  private static final long FIRST_SEED = Long.getLong("restore.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("restore.seeds", 2_000);
  private static final long SOURCE_ID = 1;
  private static final long START_MS = 1_800_000_000_000L;
  private static final long GRACE_MS = 60_000;
  private static final long[] TTLS_MS = {10_000, 200_000, Version.NEVER_EXPIRES};

  private record Backup(BackupSource source, KeyState state) {}

  @ParameterizedTest
  @ValueSource(longs = {SOURCE_ID, 2})
  void backupsOfOneClusterMergeToTheSameStateInAnyOrder(long targetId) {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .parallel()
        .forEach(seed -> checkOrders(seed, targetId));
  }

  private static void checkOrders(long seed, long targetId) {
    var random = new Random(seed);
    var history = new History(random);
    List<Backup> backups = new ArrayList<>();
    for (int step = 0; step < 24; step++) {
      history.runStep();
      if (random.nextInt(3) == 0) {
        backups.add(history.createBackup());
      }
    }
    KeyState expected = restoreBackups(backups, targetId, history.stampMs);
    if (targetId == SOURCE_ID) {
      KeyState joined = backups.stream().map(Backup::state).reduce(KeyState.EMPTY, KeyState::merge);
      assertThat(expected).as("plain join, seed=%d", seed).isEqualTo(removeLocalTimes(joined));
    }
    for (int order = 0; order < 4; order++) {
      Collections.shuffle(backups, random);
      assertThat(restoreBackups(backups, targetId, history.stampMs))
          .as("seed=%d", seed)
          .isEqualTo(expected);
    }
  }

  private static KeyState restoreBackups(List<Backup> backups, long targetId, long startMs) {
    KeyState state = KeyState.EMPTY;
    long stampMs = startMs;
    for (Backup backup : backups) {
      stampMs = Math.max(stampMs + 1_000, backup.source.getMinStampMs(backup.state, stampMs));
      var time = new WriteTime(stampMs, stampMs - 2_500, stampMs);
      var rule =
          new RestoreRule(
              new StateImport(backup.source, targetId, time, GRACE_MS), PinnedLosses.NONE);
      KeyState merged = WriteRule.mergeUnchecked(state, rule.createDelta(backup.state, state));
      state = KeyStateCodec.WITH_VALUES.fromBytes(KeyStateCodec.WITH_VALUES.toBytes(merged));
      assertThat(WriteRule.mergeUnchecked(state, rule.createDelta(backup.state, state)))
          .as("repeated restore")
          .isEqualTo(state);
    }
    return removeLocalTimes(state);
  }

  /**
   * Leaves out what only repair and collection use: the times of the arrival, and the tombstones
   * that stores derive. Beside a floor it also leaves out the ranges, which may repeat what that
   * floor covers.
   */
  private static KeyState removeLocalTimes(KeyState state) {
    List<Coverage> coverages = new ArrayList<>();
    for (Coverage coverage : state.vector().getCoverages()) {
      if (coverage instanceof WriterCoverage writer) {
        coverages.add(
            WriterCoverage.of(
                writer.getEntries().stream().map(BackupOrderTest::removeLocalTimes).toList()));
      } else if (isClientActor(coverage.actor()) && state.vector().getFloors().isEmpty()) {
        coverages.add(((RangeCoverage) coverage).withImportTimes(coverage.getBoundMs(), 0));
      }
    }
    List<PrunedVersionBound> floors =
        state.vector().getFloors().entries().stream()
            .map(it -> new PrunedVersionBound(it.origin(), it.generatedMs(), 0, it.boundMs()))
            .toList();
    return new KeyState(
            new VersionVector(coverages, new PrunedVersionBounds(floors)), state.versions())
        .retainVersions(it -> isClientActor(it.dot().actor()))
        .mapVersions(it -> it.withArrival(0));
  }

  private static WriterEntry removeLocalTimes(WriterEntry entry) {
    Lifetime lifetime = entry.lifetime();
    return new WriterEntry(
        entry.dot(),
        entry.timestampMs(),
        entry.boundMs(),
        entry.boundMs(),
        entry.expiresAtMs(),
        entry.coverBoundMs(),
        entry.copiedAtMs(),
        entry.removedUntilMs(),
        lifetime == null
            ? null
            : new Lifetime(
                lifetime.writeStampMs(), lifetime.writtenAtMs(), lifetime.ttlMs(), false, 0));
  }

  private static boolean isClientActor(Actor actor) {
    return actor.id().length == 1;
  }

  private static final class History {
    private final Random random;
    private final List<KeyState> snapshots = new ArrayList<>(List.of(KeyState.EMPTY));
    private final Queue<KeyState> hints = new ArrayDeque<>();
    private KeyState state = KeyState.EMPTY;
    private long stampMs = START_MS;
    private long wallOffsetMs;
    private long generatedCount;

    History(Random random) {
      this.random = random;
    }

    void runStep() {
      stampMs += 1 + random.nextInt(random.nextInt(4) == 0 ? 150_000 : 5_000);
      switch (random.nextInt(12)) {
        case 0 -> state = snapshots.get(random.nextInt(snapshots.size()));
        case 1 -> wallOffsetMs = (random.nextInt(3) - 1) * 3_600_000L;
        case 2 -> hints.add(createWrite());
        case 3 -> deliverHints();
        case 4 -> state = deliverHints().collect(stampMs - 5_000);
        default -> state = WriteRule.decideWrite(state, createWrite(), Origin.CLIENT, 0).state();
      }
      snapshots.add(state);
    }

    private KeyState deliverHints() {
      while (!hints.isEmpty()) {
        state = WriteRule.mergeUnchecked(state, hints.remove());
      }
      return state;
    }

    /** Few sequences make most writes a retry or a restart. */
    private KeyState createWrite() {
      long wallMs = stampMs + wallOffsetMs;
      var actor = new Actor(random.nextInt(3) > 0, new byte[] {(byte) random.nextInt(4)});
      boolean isDelete = random.nextInt(8) == 0;
      Dot dot =
          actor.isWriter()
              ? new Dot(actor, random.nextInt(4), isDelete ? 1 : 0)
              : new Dot(actor, ++generatedCount, 0);
      long ttlMs = TTLS_MS[random.nextInt(TTLS_MS.length)];
      long expiresAtMs = ttlMs == Version.NEVER_EXPIRES ? ttlMs : wallMs + ttlMs;
      Version version =
          (isDelete
                  ? Version.ofTombstone(dot, wallMs)
                  : Version.ofValue(dot, wallMs, expiresAtMs, new byte[1]))
              .withStamp(stampMs, stampMs - 2_500)
              .withUnconfirmed(!isDelete && ttlMs != Version.NEVER_EXPIRES && wallOffsetMs < 0);
      long watermarkMs = hints.isEmpty() ? stampMs - 5_000 : 0;
      VersionVector context =
          random.nextInt(3) == 0
              ? ReadContext.createContext(state, watermarkMs, new ReadTime(wallMs, stampMs))
              : VersionVector.EMPTY;
      long boundMs = Bounds.computeNewWriteBoundMs(version, GRACE_MS);
      KeyState write = KeyState.ofDatedWrite(version, boundMs, context);
      return write.versions().isEmpty() ? createWrite() : write;
    }

    Backup createBackup() {
      return new Backup(new BackupSource(SOURCE_ID, stampMs + wallOffsetMs, -wallOffsetMs), state);
    }
  }
}
