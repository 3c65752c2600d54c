package dev.weir.core.request.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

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
import dev.weir.core.version.ReadContext;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriteTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Three clusters write one key, and restore each other's backups. Writers move between them, retry
 * there and restart their sequences. The oracle uses only the identities of the writes and real
 * time.
 *
 * <p>With unequal stamp clocks only the writer without a TTL takes part, since the periods of the
 * others depend on the clocks (BK-86).
 */
@Execution(ExecutionMode.CONCURRENT)
class OriginModelTest {
  private static final long FIRST_SEED = Long.getLong("restore.firstSeed", 0);
  private static final long GRACE_MS = 60_000;
  private static final long DAY_MS = 86_400_000;
  private static final int STEP_COUNT = 60;

  /** The first writer restarts its sequence after a pause of {@link #RESTART_PAUSE_MS}. */
  private static final long[] WRITER_TTLS_MS = {30_000, 200_000, Version.NEVER_EXPIRES};

  private static final long RESTART_PAUSE_MS = 100_000;

  /** {@code generation} counts the restarts of its writer's sequence. */
  private record Write(Version version, int generation, Set<Dot> replacedDots) {}

  private record Backup(BackupSource source, KeyState state, BitSet knownWrites) {}

  @ParameterizedTest
  @CsvSource({"6000, false, false", "2000, true, false", "2000, false, true", "1000, true, true"})
  void clustersShowExactlyTheLiveWritesThatNoKnownWriteReplaced(
      int seedCount, boolean losesData, boolean hasUnequalClocks) {
    LongStream.range(FIRST_SEED, FIRST_SEED + seedCount)
        .parallel()
        .forEach(seed -> runSeed(seed, losesData, hasUnequalClocks));
  }

  private static void runSeed(long seed, boolean losesData, boolean hasUnequalClocks) {
    try {
      new History(seed, losesData, hasUnequalClocks).runSteps();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed=" + seed, e);
    }
  }

  private static final class History {
    final SplittableRandom random;
    final boolean losesData;
    final boolean hasUnequalClocks;
    final Write[] writes = new Write[STEP_COUNT + 1];
    final List<Backup> backups = new ArrayList<>();
    final long[] sequences = new long[WRITER_TTLS_MS.length];
    long wallMs = 1_800_000_000_000L;
    int writeCount;
    long lastRestartingWriteMs;
    int generation;

    History(long seed, boolean losesData, boolean hasUnequalClocks) {
      this.losesData = losesData;
      this.hasUnequalClocks = hasUnequalClocks;
      random = new SplittableRandom(seed);
    }

    void runSteps() {
      List<Cluster> clusters = List.of(new Cluster(1), new Cluster(2), new Cluster(3));
      for (int step = 0; step < STEP_COUNT; step++) {
        Cluster cluster = clusters.get(random.nextInt(3));
        long outageMs = random.nextInt(20) == 0 ? random.nextInt(400_000) : 0;
        wallMs += outageMs + 1 + random.nextInt(random.nextInt(3) == 0 ? 100_000 : 5_000);
        cluster.offsetMs -= hasUnequalClocks ? outageMs : 0;
        if (losesData && step % 20 == 19) {
          cluster.loseData(backups.get(random.nextInt(step)));
        }
        Version version = createVersion(cluster.generatedOrigin);
        boolean hasContext = random.nextInt(3) == 0;
        cluster.writeVersion(version, hasContext);
        if (!hasContext && version.dot().actor().isWriter() && random.nextInt(8) == 0) {
          clusters.get(random.nextInt(3)).writeVersion(version, /* hasContext= */ false);
        }
        backups.add(cluster.createBackup());
        if (random.nextInt(3) == 0) {
          Backup recent = backups.get(Math.max(0, step - random.nextInt(4)));
          clusters
              .get(random.nextInt(3))
              .restoreBackups(recent, backups.get(random.nextInt(step + 1)));
        }
      }
    }

    Version createVersion(ClusterOrigin generatedOrigin) {
      int actorIndex = random.nextInt(hasUnequalClocks ? 2 : 0, 6);
      boolean isWriter = actorIndex < sequences.length;
      writeCount++;
      if (actorIndex == 0) {
        if (wallMs - lastRestartingWriteMs > RESTART_PAUSE_MS) {
          sequences[0] = 0;
          generation++;
        }
        lastRestartingWriteMs = wallMs;
      }
      byte[] id = Long.toString(isWriter ? actorIndex : writeCount).getBytes(UTF_8);
      Dot dot =
          isWriter
              ? new Dot(new Actor(true, id), ++sequences[actorIndex], writeCount)
              : new Dot(new Actor(false, id, generatedOrigin), 0, 0);
      if (actorIndex >= 2 && random.nextInt(5) == 0) {
        return Version.ofTombstone(dot, wallMs);
      }
      long generatedTtlMs =
          random.nextBoolean() ? Version.NEVER_EXPIRES : random.nextLong(1, 201) * 1_000;
      long ttlMs = isWriter ? WRITER_TTLS_MS[actorIndex] : generatedTtlMs;
      return Version.ofValue(
          dot, wallMs, ttlMs == Version.NEVER_EXPIRES ? ttlMs : wallMs + ttlMs, new byte[1]);
    }

    List<Dot> readDots(KeyState state) {
      return state.selectVisibleVersions(0).versions().stream()
          .filter(it -> it.isLive(wallMs))
          .map(it -> it.dot().withOrigin(ClusterOrigin.LOCAL))
          .sorted()
          .toList();
    }

    final class Cluster {
      final long id;
      long offsetMs = hasUnequalClocks && random.nextInt(3) == 0 ? -DAY_MS : 0;

      /** The sum of the clock's jumps, which no measured age includes. */
      long skippedMs;

      ClusterOrigin generatedOrigin = ClusterOrigin.LOCAL;
      KeyState state = KeyState.EMPTY;
      BitSet knownWrites = new BitSet();

      Cluster(long id) {
        this.id = id;
      }

      WriteTime getTime() {
        return new WriteTime(wallMs + offsetMs, wallMs + offsetMs - 3_000, wallMs);
      }

      void writeVersion(Version unstamped, boolean hasContext) {
        long watermarkMs = getTime().horizonMs() - skippedMs;
        if (random.nextBoolean()) {
          state = state.collect(watermarkMs);
        }
        Version version = unstamped.withStamp(getTime().stampMs(), getTime().horizonMs());
        VersionVector context =
            hasContext
                ? ReadContext.createContext(
                    state,
                    watermarkMs,
                    ReadTime.ofWallTime(wallMs),
                    KeyLimits.DEFAULT,
                    generatedOrigin)
                : VersionVector.EMPTY;
        Dot dot = version.dot().withOrigin(ClusterOrigin.LOCAL);
        boolean canRestart = dot.actor().isWriter() && version.getTtlMs() == WRITER_TTLS_MS[0];
        writes[writeCount] =
            new Write(
                version,
                canRestart ? generation : 0,
                hasContext ? Set.copyOf(readDots(state)) : Set.of());
        knownWrites.set(writeCount);
        KeyState write =
            KeyState.ofDatedWrite(
                version, Bounds.computeNewWriteBoundMs(version, GRACE_MS), context);
        state = WriteRule.decideWrite(state, write, Origin.CLIENT, watermarkMs).state();
        checkRead();
      }

      Backup createBackup() {
        return new Backup(
            new BackupSource(id, wallMs, offsetMs), state, (BitSet) knownWrites.clone());
      }

      void restoreBackups(Backup first, Backup second) {
        wallMs++;
        knownWrites.or(first.knownWrites);
        knownWrites.or(second.knownWrites);
        List<Dot> importedDots = readDots(restoreBackup(restoreBackup(state, second), first));
        state = restoreBackup(restoreBackup(state, first), second);
        assertThat(importedDots).as("in reverse order").isEqualTo(readDots(state));
        checkRead();
      }

      KeyState restoreBackup(KeyState current, Backup backup) {
        long jumpMs =
            Math.max(0, backup.source.getMinStampMs(backup.state, wallMs) - getTime().stampMs());
        offsetMs += jumpMs;
        skippedMs += jumpMs;
        var rule = new RestoreRule(createImport(backup), PinnedLosses.NONE);
        KeyState merged =
            WriteRule.mergeUnchecked(current, rule.createDelta(backup.state, current));
        KeyState decoded =
            KeyStateCodec.WITH_VALUES.fromBytes(KeyStateCodec.WITH_VALUES.toBytes(merged));
        assertThat(decoded).isEqualTo(merged);
        return decoded;
      }

      StateImport createImport(Backup backup) {
        return new StateImport(backup.source, id, getTime(), GRACE_MS);
      }

      void loseData(Backup survivor) {
        boolean isOwn = survivor.source.clusterId() == id;
        state = isOwn ? survivor.state : KeyState.EMPTY;
        knownWrites = isOwn ? (BitSet) survivor.knownWrites.clone() : new BitSet();
        generatedOrigin = generatedOrigin.withLossEpoch(getTime().stampMs());
      }

      void checkRead() {
        Set<Dot> replacedDots = new HashSet<>();
        Set<List<?>> laterSequences = new HashSet<>();
        List<Dot> expected = new ArrayList<>();
        // A write can replace only writes that were created before it.
        for (int i = knownWrites.length() - 1; i >= 0; i = knownWrites.previousSetBit(i - 1)) {
          Write write = writes[i];
          Dot dot = write.version.dot().withOrigin(ClusterOrigin.LOCAL);
          boolean isLatest =
              !dot.actor().isWriter() || laterSequences.add(List.of(dot.actor(), write.generation));
          if (isLatest && write.version.isLive(wallMs) && !replacedDots.contains(dot)) {
            expected.add(dot);
          }
          replacedDots.addAll(write.replacedDots);
        }
        assertThat(readDots(state)).isEqualTo(expected.stream().sorted().toList());
      }
    }
  }
}
