package dev.weir.core.request.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.migration.Format1Conversion;
import dev.weir.core.migration.PinnedLosses;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteRule;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.ClusterOrigin;
import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyLimits;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.core.version.LegacyContexts;
import dev.weir.core.version.ReadContext;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriteTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs one key through random histories with backups. Whatever the order and number of restores, a
 * cluster shows exactly the unexpired values that it has received, apart from those that a client
 * replaced, either there or before a restored backup.
 */
@Execution(ExecutionMode.CONCURRENT)
class RestoreModelTest {
  private static final long FIRST_SEED = Long.getLong("restore.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("restore.seeds", 300);
  private static final long GRACE_MS = 60_000;
  private static final long HORIZON_LAG_MS = 3_000;
  private static final long DAY_MS = 86_400_000;
  private static final int STEP_COUNT = 30;
  private static final KeyLimits LIMITS = new KeyLimits(2, 64, 1_024);
  private static final Actor MOVING_WRITER = new Actor(true, "moving:0".getBytes(UTF_8));

  @Test
  void restoreIntoItsOwnClusterChangesNoValue() {
    runSeeds(
        model -> {
          // Only release 0.2.0 raises a writer floor, so its writes precede every restore.
          for (int step = 0; step < STEP_COUNT && model.hasLegacyContexts; step++) {
            model.advanceSource();
          }
          model.hasLegacyContexts = false;
          for (int step = 0; step < STEP_COUNT; step++) {
            model.advanceSource();
            model.source.restoreBackups(model.selectBackup(), model.selectBackup());
          }
        });
  }

  @Test
  void restoresAfterDataLossCommute() {
    runSeeds(
        model -> {
          model.source.restartsBelowFloor = false;
          for (int step = 0; step < STEP_COUNT; step++) {
            model.advanceSource();
          }
          model.restoreAllAndContinue(model.new Cluster(model.source.id, model.source.offsetMs));
        });
  }

  @Test
  void restoresIntoAnotherClusterCommuteWithEachOtherAndWithItsWrites() {
    runSeeds(
        model -> {
          Model.Cluster target = model.new Cluster(2, model.selectOffsetMs());
          model.source.restartsBelowFloor = false;
          target.hasHorizon = model.random.nextBoolean();
          for (int step = 0; step < STEP_COUNT; step++) {
            model.advanceSource();
            target.writeRandomly(/* makesFloors= */ true);
            if (model.random.nextInt(4) == 0) {
              target.restoreBackups(model.selectBackup(), model.selectBackup());
            }
          }
          model.restoreAllAndContinue(target);
        });
  }

  @Test
  void twoClustersRestoreTheBackupsOfBoth() {
    runSeeds(RestoreModelTest::exchangeBackups);
  }

  @ParameterizedTest
  @ValueSource(
      longs = {
        613, 2_698, 1_000_013, 1_002_505, 1_003_209, 1_005_284, 1_006_851, 1_009_748, 1_000_083,
        1_006_768
      })
  void failbackFromStampClockThatIsBehindKeepsRestartedSequences(long seed) {
    exchangeBackups(new Model(seed));
  }

  @Test
  void threeClustersRestoreTheBackupsOfAll() {
    runSeeds(model -> exchangeBackups(model, 3));
  }

  @Test
  void writerWithRisingSequenceMovesBetweenClusters() {
    runSeeds(RestoreModelTest::moveWriter);
  }

  @ParameterizedTest
  @ValueSource(longs = {30_004_593, 30_020_325, 40_015_181, 40_029_938})
  void threeClustersKeepRestartedSequence(long seed) {
    exchangeBackups(new Model(seed), 3);
  }

  @ParameterizedTest
  @ValueSource(longs = {30_005_347, 30_027_782})
  void movedWriterKeepsLowerSequenceReplaced(long seed) {
    moveWriter(new Model(seed));
  }

  @Test
  void frequentRestartsPassThroughThreeClusters() {
    runSeeds(RestoreModelTest::restartFrequently);
  }

  @ParameterizedTest
  @ValueSource(
      longs = {1_053, 2_814, 3_066, 6_362, 9_558, 13_770, 15_853, 23_710, 25_640, 25_946, 26_659})
  void derivedDotsStayWithTheirWrite(long seed) {
    restartFrequently(new Model(seed));
  }

  @Test
  void restartBelowReusedSequencePassesThroughThreeClusters() {
    restartFrequently(new Model(50_001_270));
  }

  private static void restartFrequently(Model model) {
    model.hasFrequentRestarts = true;
    exchangeBackups(model, 3);
  }

  private static void moveWriter(Model model) {
    model.movingWriterTtlMs = model.random.nextBoolean() ? Version.NEVER_EXPIRES : 2 * DAY_MS;
    exchangeBackups(model, 2 + model.random.nextInt(2));
  }

  @Test
  void lostValuesReturnAfterTheKeyHasBeenRewritten() {
    runSeeds(
        model -> {
          Model.Cluster cluster = model.source;
          cluster.limits = KeyLimits.DEFAULT;
          for (int step = 0; step < STEP_COUNT; step++) {
            model.advanceSource();
          }
          cluster.loseData(model.random.nextBoolean() ? null : model.selectBackup());
          // Other writers continue, since the model does not compare lost and new sequences.
          model.source = model.new Cluster(2, 0);
          for (int step = 0; step < 2 * STEP_COUNT; step++) {
            model.advanceCluster(cluster);
            if (model.random.nextInt(6) == 0) {
              cluster.restoreBackups(model.selectBackup(), model.selectBackup());
            }
          }
        });
  }

  @Test
  void standbyAndPrimaryDropNoValueAcrossDataLoss() {
    runSeeds(
        model -> {
          model.allowsReplacedValues = true;
          Model.Cluster primary = model.source;
          var clusters = List.of(primary, model.new Cluster(3, model.selectOffsetMs()));
          primary.limits = KeyLimits.DEFAULT;
          for (int step = 0; step < 2 * STEP_COUNT; step++) {
            if (step == STEP_COUNT) {
              primary.loseData(null);
              model.source = model.new Cluster(2, 0);
            }
            model.advanceCluster(clusters.get(model.random.nextInt(4) / 3));
            if (model.random.nextInt(5) == 0) {
              clusters
                  .get(model.random.nextInt(2))
                  .restoreBackups(model.selectBackup(), model.selectBackup());
            }
          }
        });
  }

  private static void exchangeBackups(Model model) {
    exchangeBackups(model, 2);
  }

  private static void exchangeBackups(Model model, int clusterCount) {
    model.source.limits = KeyLimits.DEFAULT;
    List<Model.Cluster> clusters = new ArrayList<>(List.of(model.source));
    for (int id = 2; id <= clusterCount; id++) {
      clusters.add(model.new Cluster(id, model.selectOffsetMs()));
    }
    for (int step = 0; step < 2 * STEP_COUNT; step++) {
      Model.Cluster cluster = clusters.get(model.random.nextInt(clusterCount));
      long outageMs = model.random.nextInt(20) == 0 ? model.random.nextInt(400_000) : 0;
      model.wallMs += outageMs;
      cluster.offsetMs -= outageMs;
      model.advanceCluster(cluster);
      if (model.random.nextInt(3) == 0) {
        Backup recent = model.backups.get(Math.max(0, step - model.random.nextInt(4)));
        clusters
            .get(model.random.nextInt(clusterCount))
            .restoreBackups(recent, model.selectBackup());
      }
    }
  }

  @Test
  void clusterAndItsStandbyContinueAfterAllItsDisksAreRolledBack() {
    runSeeds(RestoreModelTest::rollBackDisks);
  }

  @Test
  void standbyKeepsSequenceThatRestartedAfterRollback() {
    rollBackDisks(new Model(40_006_940));
    rollBackDisks(new Model(40_010_968));
  }

  private static void rollBackDisks(Model model) {
    Model.Cluster original = model.source;
    Model.Cluster standby = model.new Cluster(2, 0);
    original.limits = KeyLimits.DEFAULT;
    long startMs = model.wallMs;
    for (int step = 0; step < 2 * STEP_COUNT; step++) {
      model.advanceSource();
      if (step == STEP_COUNT) {
        model.source = model.new Cluster(original.id, original.offsetMs + startMs - model.wallMs);
      }
      Backup latest = model.backups.get(step);
      model.source.restoreBackups(latest, latest);
      standby.restoreBackups(latest, latest);
    }
  }

  /** Format 1 forgot its deletes, so its earlier backups can add values. */
  @Test
  void backupsOfFormat1RemoveNoValueAfterTheUpgrade() {
    runSeeds(
        model -> {
          Model.Cluster cluster = model.new Cluster(1, 0);
          model.source = cluster;
          cluster.isFormat1 = true;
          cluster.limits = LIMITS;
          for (int step = 0; step < STEP_COUNT; step++) {
            model.advanceSource();
          }
          cluster.isFormat1 = false;
          Backup latest = model.backups.get(STEP_COUNT - 1);
          model.new Cluster(2, model.selectOffsetMs()).restoreBackups(latest, latest);
          for (int step = 0; step < STEP_COUNT; step++) {
            cluster.restoreBackups(latest, latest);
            assertThat(model.listLiveDots(cluster.mergeBackup(cluster.state, model.selectBackup())))
                .containsAll(model.listLiveDots(cluster.state));
            cluster.writeRandomly(/* makesFloors= */ true);
          }
        });
  }

  @Test
  void anotherClusterKeepsLatestValuesBesideBackupsOfFormat1() {
    runSeeds(
        model -> {
          Model.Cluster cluster = model.new Cluster(1, 0);
          model.source = cluster;
          cluster.isFormat1 = true;
          cluster.limits = LIMITS;
          int upgradeStep = STEP_COUNT - model.random.nextInt(10);
          for (int step = 0; step < STEP_COUNT; step++) {
            if (step == upgradeStep) {
              cluster.isFormat1 = false;
              cluster.limits = KeyLimits.DEFAULT;
              long watermarkMs = cluster.getTime().horizonMs() - GRACE_MS;
              cluster.state =
                  new Format1Conversion(watermarkMs, GRACE_MS).convertState(cluster.state);
            }
            model.advanceSource();
          }
          Backup latest = model.backups.get(STEP_COUNT - 1);
          var backups =
              new ArrayList<>(List.of(latest, model.selectBackup(), model.selectBackup()));
          Collections.shuffle(backups, model.random);
          Model.Cluster target = model.new Cluster(2, 0);
          for (Backup backup : backups) {
            model.wallMs += 5_000;
            target.state = target.mergePart(target.state, backup, backup.state());
          }
          assertThat(model.listLiveDots(latest.state()))
              .isSubsetOf(model.listLiveDots(target.state));
        });
  }

  private static void runSeeds(Consumer<Model> scenario) {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .parallel()
        .forEach(seed -> runSeed(seed, scenario));
  }

  private static void runSeed(long seed, Consumer<Model> scenario) {
    for (boolean hasLegacyContexts : List.of(false, true)) {
      var model = new Model(seed);
      model.hasLegacyContexts = hasLegacyContexts;
      try {
        scenario.accept(model);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed=" + seed + ", hasLegacyContexts=" + hasLegacyContexts, e);
      }
    }
  }

  private record Backup(BackupSource source, KeyState state, Set<Dot> replacedDots) {}

  private static final class Model {
    final Random random;
    boolean hasLegacyContexts = true;
    Cluster source;
    final List<Backup> backups = new ArrayList<>();
    long wallMs = 1_800_000_000_000L;
    long writeCount;
    boolean allowsReplacedValues;
    final boolean restoresParts;

    /** Has fewer writers, longer pauses and few permanent markers. */
    boolean hasFrequentRestarts;

    /** The TTL of {@link #MOVING_WRITER}, or 0 if it does not write. */
    long movingWriterTtlMs;

    final List<Dot> movingWriterDots = new ArrayList<>();

    Model(long seed) {
      random = new Random(seed);
      restoresParts = seed % 2 == 0;
      source = new Cluster(1, selectOffsetMs());
      source.limits = LIMITS;
    }

    long selectOffsetMs() {
      return random.nextInt(3) == 0 ? -DAY_MS : 0;
    }

    Backup selectBackup() {
      return backups.get(random.nextInt(backups.size()));
    }

    void advanceSource() {
      advanceCluster(source);
    }

    void advanceCluster(Cluster cluster) {
      cluster.writeRandomly(!cluster.isFormat1);
      backups.add(
          new Backup(
              new BackupSource(
                  cluster.id,
                  wallMs,
                  cluster.limits.equals(LIMITS) ? BackupSource.NO_OFFSET : cluster.offsetMs,
                  cluster.listBackupFlags()),
              cluster.state,
              Set.copyOf(cluster.replacedDots)));
    }

    /** A data loss stops the watermark, and so the floors, until it is acknowledged. */
    void restoreAllAndContinue(Cluster target) {
      Collections.shuffle(backups, random);
      for (Backup backup : backups) {
        target.restoreBackups(backup, selectBackup());
        target.writeRandomly(/* makesFloors= */ target.id != source.id);
      }
      target.hasHorizon = true;
      target.limits = LIMITS;
      for (int step = 0; step < STEP_COUNT; step++) {
        target.writeRandomly(/* makesFloors= */ true);
        target.restoreBackups(selectBackup(), selectBackup());
      }
    }

    List<Dot> listLiveDots(KeyState state) {
      return state.selectVisibleVersions(0).versions().stream()
          .filter(it -> it.isLive(wallMs))
          .map(RestoreModelTest::getWriteId)
          .sorted()
          .toList();
    }

    final class Cluster {
      final long id;
      long offsetMs;

      /** The sum of the clock's jumps, which no measured age includes. */
      long skippedMs;

      final Map<Dot, Version> receivedVersions = new HashMap<>();
      final Set<Dot> replacedDots = new HashSet<>();
      ClusterOrigin generatedOrigin = ClusterOrigin.LOCAL;
      KeyState state = KeyState.EMPTY;
      boolean hasHorizon = true;
      boolean hasHadWriterFloor;
      boolean isFormat1;

      /** With {@link #LIMITS}, it has the writer floors, deletes and backups of release 0.2.0. */
      KeyLimits limits = KeyLimits.DEFAULT;

      /** An earlier backup has the marker that the floor drops; see RestoreRuleTest. */
      boolean restartsBelowFloor = true;

      Cluster(long id, long offsetMs) {
        this.id = id;
        this.offsetMs = offsetMs;
      }

      Set<BackupSource.Flag> listBackupFlags() {
        if (isFormat1) {
          return Set.of(BackupSource.Flag.FORMAT_1_STATES, BackupSource.Flag.FORMAT_1_BACKUP);
        }
        return limits.equals(LIMITS) ? Set.of(BackupSource.Flag.FORMAT_1_BACKUP) : Set.of();
      }

      String getActorPrefix() {
        if (equals(source)) {
          return "source:";
        }
        return id == 3 ? "third:" : "target:";
      }

      /** Returns to the state of {@code survivor}, or to the empty state if it is null. */
      void loseData(@Nullable Backup survivor) {
        state = survivor == null ? KeyState.EMPTY : survivor.state();
        receivedVersions.clear();
        state.versions().forEach(it -> receivedVersions.put(getWriteId(it), it));
        replacedDots.retainAll(survivor == null ? Set.of() : survivor.replacedDots());
        wallMs++;
        generatedOrigin = ClusterOrigin.LOCAL.withLossEpoch(getTime().stampMs());
      }

      WriteTime getTime() {
        long stampMs = wallMs + offsetMs;
        return new WriteTime(stampMs, hasHorizon ? stampMs - HORIZON_LAG_MS : 0, wallMs);
      }

      long getCollectionTimeMs() {
        return getTime().horizonMs() - skippedMs;
      }

      private VersionVector createContext(long watermarkMs, ReadTime time) {
        return hasLegacyContexts && generatedOrigin.isLocal()
            ? LegacyContexts.createContext(state, watermarkMs, time, limits)
            : ReadContext.createContext(state, watermarkMs, time, limits, generatedOrigin);
      }

      /** Sequences are random, so one restarts whenever the key has forgotten a higher one. */
      void writeRandomly(boolean makesFloors) {
        wallMs +=
            1 + random.nextInt(random.nextInt(hasFrequentRestarts ? 2 : 4) == 0 ? 100_000 : 5_000);
        WriteTime time = getTime();
        if (isFormat1) {
          state = state.retainVersions(it -> state.getBoundMs(it) >= time.horizonMs());
        }
        if (isFormat1 || random.nextBoolean()) {
          state = state.collect(getCollectionTimeMs());
        }
        boolean isWriter = random.nextBoolean() || (hasFrequentRestarts && random.nextBoolean());
        int actorIndex = random.nextInt(hasFrequentRestarts ? 2 : 4);
        var actor =
            new Actor(
                isWriter,
                (getActorPrefix() + actorIndex).getBytes(UTF_8),
                isWriter ? ClusterOrigin.LOCAL : generatedOrigin);
        writeCount++;
        hasHadWriterFloor |= state.vector().hasWriterFloor();
        long sequence =
            hasHadWriterFloor && !restartsBelowFloor ? 6 + writeCount : random.nextInt(6);
        Dot dot =
            actor.isWriter() ? new Dot(actor, sequence, writeCount) : new Dot(actor, writeCount, 0);
        boolean isPermanent =
            hasFrequentRestarts ? random.nextInt(isWriter ? 60 : 8) == 0 : random.nextBoolean();
        long expiresAtMs =
            isPermanent ? Version.NEVER_EXPIRES : wallMs + 1 + random.nextInt(200_000);
        Version version =
            (random.nextInt(hasFrequentRestarts && isWriter ? 100 : 4) == 0
                    ? Version.ofTombstone(dot, wallMs)
                    : Version.ofValue(dot, wallMs, expiresAtMs, new byte[1]))
                .withStamp(time.stampMs(), time.horizonMs());
        if (movingWriterTtlMs > 0 && random.nextInt(3) == 0) {
          version = createMovingWrite().withStamp(time.stampMs(), time.horizonMs());
        }
        VersionVector context =
            random.nextBoolean()
                ? VersionVector.EMPTY
                : createContext(
                    makesFloors ? Math.max(0, getCollectionTimeMs()) : 0,
                    ReadTime.ofWallTime(wallMs));
        KeyState write =
            limits.equals(LIMITS)
                ? KeyState.ofWrite(
                    version, Bounds.computeBoundMs(version, time.stampMs(), GRACE_MS), context)
                : KeyState.ofDatedWrite(
                    version, Bounds.computeNewWriteBoundMs(version, GRACE_MS), context);
        if (write.versions().isEmpty()) {
          return;
        }
        KeyState next =
            WriteRule.decideWrite(state, write, Origin.CLIENT, time.horizonMs()).state();
        List<Dot> nextDots = listLiveDots(next);
        listLiveDots(state).stream()
            .filter(it -> !nextDots.contains(it))
            .forEach(replacedDots::add);
        next.versions().forEach(it -> receivedVersions.put(getWriteId(it), it));
        state =
            isFormat1
                ? new Format1Conversion(0, GRACE_MS, time.horizonMs()).convertState(next)
                : next;
      }

      /** Replaces all earlier sequences, in whichever cluster they were written. */
      Version createMovingWrite() {
        var dot = new Dot(MOVING_WRITER, writeCount, writeCount);
        replacedDots.addAll(movingWriterDots);
        movingWriterDots.add(dot);
        long expiresAtMs =
            movingWriterTtlMs == Version.NEVER_EXPIRES
                ? movingWriterTtlMs
                : wallMs + movingWriterTtlMs;
        return Version.ofValue(dot, wallMs, expiresAtMs, new byte[1]);
      }

      /** Runs both restores at once. Their quorums share one replica, and repair follows. */
      void restoreBackups(Backup first, Backup second) {
        wallMs++;
        KeyState firstReplica = mergeBackup(state, first);
        KeyState sharedReplica = mergeBackup(firstReplica, second);
        KeyState secondReplica = second.equals(first) ? firstReplica : mergeBackup(state, second);
        state = secondReplica.merge(firstReplica).merge(sharedReplica);
        for (Backup backup : List.of(first, second)) {
          backup.state().versions().forEach(it -> receivedVersions.put(getWriteId(it), it));
          replacedDots.addAll(backup.replacedDots());
        }
        List<Dot> expected =
            receivedVersions.values().stream()
                .filter(it -> it.isLive(wallMs) && !replacedDots.contains(getWriteId(it)))
                .map(RestoreModelTest::getWriteId)
                .toList();
        List<Dot> actual = listLiveDots(state.dropPassedVersions(getCollectionTimeMs()));
        if (allowsReplacedValues) {
          assertThat(expected).isSubsetOf(actual);
        } else {
          assertThat(actual).isEqualTo(expected.stream().sorted().toList());
        }
      }

      /** Restores the key whole or one value at a time, which must leave the same values. */
      KeyState mergeBackup(KeyState current, Backup backup) {
        KeyState whole = mergePart(current, backup, backup.state());
        if (!restoresParts) {
          return whole;
        }
        KeyState metadata = backup.state().toMetadata();
        KeyState merged = current;
        for (Version version : backup.state().versions()) {
          if (version.valueLength() > 0) {
            KeyState value = StateParts.isolateVersions(backup.state(), List.of(version));
            merged =
                mergePart(merged, backup, StateParts.attachValues(metadata, value::findVersion));
          }
        }
        merged = mergePart(merged, backup, metadata);
        assertThat(listLiveDots(merged))
            .as("in parts")
            .containsExactlyElementsOf(listLiveDots(whole));
        return merged;
      }

      KeyState mergePart(KeyState current, Backup backup, KeyState part) {
        long jumpMs =
            Math.max(0, backup.source().getMinStampMs(part, wallMs) - getTime().stampMs());
        offsetMs += jumpMs;
        skippedMs += jumpMs;
        KeyState delta =
            new RestoreRule(
                    new StateImport(backup.source(), id, getTime(), GRACE_MS), PinnedLosses.NONE)
                .createDelta(part, current);
        KeyState merged = WriteRule.mergeUnchecked(current, copyThroughCodec(delta));
        if (!merged.equals(current)) {
          assertThat(merged.versions())
              .anyMatch(it -> it.timestampMs() == getTime().stampMs(), "is found by repair");
        }
        return copyThroughCodec(merged);
      }
    }
  }

  private static KeyState copyThroughCodec(KeyState state) {
    return KeyStateCodec.WITH_VALUES.fromBytes(KeyStateCodec.WITH_VALUES.toBytes(state));
  }

  private static Dot getWriteId(Version version) {
    return version.dot().withOrigin(ClusterOrigin.LOCAL);
  }
}
