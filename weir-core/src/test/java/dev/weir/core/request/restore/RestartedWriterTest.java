package dev.weir.core.request.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.migration.PinnedLosses;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteRule;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.core.version.ReadContext;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriteTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A writer retries or restarts without an epoch, after a data loss or in a standby. A restore
 * applies the contract of one cluster: a sequence replaces the lower ones until its period ends.
 */
class RestartedWriterTest {
  private static final long NO_TTL = Version.NEVER_EXPIRES;
  private static final long TTL_MS = 600_000;
  private static final long GRACE_MS = 60_000;
  private static final long LONG_ROLLBACK_MS = 2 * (TTL_MS + GRACE_MS);
  private static final long WRITE_INTERVAL_MS = 10_000;
  private static final Actor WRITER = new Actor(true, new byte[] {'w'});

  private record Backup(BackupSource source, KeyState state) {}

  private long wallMs = 1_800_000_000_000L;
  private long epoch;
  private final Cluster primary = new Cluster(1);
  private final Cluster standby = new Cluster(2);

  /** The cluster clock resumes at a snapshot's value if it counts no downtime. */
  private boolean rollbackRepeatsStamps;

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void lostSequenceReplacesRestartWithinItsPeriodAfterSavingIt(
      boolean hasTtl, boolean isFromStandby) {
    Backup lost = loseSequenceAndRestart(hasTtl ? TTL_MS : NO_TTL);
    standby.restoreBackup(lost);

    primary.restoreBackup(isFromStandby ? standby.createBackup() : lost);

    assertThat(primary.savedSequences).containsExactly(1L);
    primary.assertRefused(2);
    assertConvergence(List.of(100L));
    primary.writeSequence(101, NO_TTL);
    assertConvergence(List.of(101L));
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void backupsAroundTheLossGiveOneResultInEitherOrder(long targetId, boolean isNewestFirst) {
    Backup earlier = loseSequenceAndRestart(NO_TTL);
    Backup later = primary.createBackup();
    var target = new Cluster(targetId);

    target.restoreBackup(isNewestFirst ? later : earlier);
    target.restoreBackup(isNewestFirst ? earlier : later);

    assertThat(target.readSequences()).containsExactly(100L);
    assertThat(target.savedSequences).isEqualTo(isNewestFirst ? List.of(1L) : List.of());
    assertThat(target.presumedReplacedCount).isOne();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void standbyReportsRestartAfterRollbackThatItsCopyReplaces(boolean hasTtl, boolean isDeleted) {
    long ttlMs = hasTtl ? 10 * TTL_MS : NO_TTL;
    rollBackAfterCopy(ttlMs, isDeleted, 500_000);
    primary.writeSequence(1, ttlMs);

    standby.restoreBackup(primary.createBackup());

    assertThat(standby.readSequences()).isEqualTo(isDeleted ? List.of() : List.of(100L));
    assertThat(standby.presumedReplacedCount).isOne();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void restartWithEpochOrAfterThePeriodSurvivesRollback(boolean hasEpoch, boolean isDeleted) {
    rollBackAfterCopy(hasEpoch ? NO_TTL : TTL_MS, isDeleted, 500_000);
    Backup earlier = standby.createBackup();
    epoch = hasEpoch ? 1 : 0;
    wallMs += hasEpoch ? 0 : TTL_MS;

    for (long sequence = 1; sequence <= 3; sequence++) {
      (sequence == 2 ? standby : primary).writeSequence(sequence, NO_TTL);
      primary.restoreBackup(earlier);
      assertConvergence(List.of(sequence));
    }

    assertThat(primary.savedSequences).isEmpty();
    assertThat(standby.savedSequences).isEmpty();
  }

  /** Otherwise each cluster would import the entry again after collecting it, for ever. */
  @Test
  void oppositeLinksForgetAnEndedSequenceOfABusyKey() {
    primary.writeSequence(1, TTL_MS);
    wallMs += TTL_MS / 2;
    var other = new Actor(true, new byte[] {'x'});
    for (long sequence = 1; sequence < 100; sequence++) {
      wallMs += WRITE_INTERVAL_MS;
      Version version = Version.ofValue(new Dot(other, sequence, 0), wallMs, NO_TTL, new byte[1]);
      primary.applyWrite(primary.stampWrite(version, primary.readContext()));
      standby.restoreBackup(primary.createBackup());
      wallMs += WRITE_INTERVAL_MS;
      primary.restoreBackup(standby.createBackup());
    }

    assertThat(List.of(primary, standby))
        .allMatch(it -> it.state.vector().findCoverage(WRITER) == null);
  }

  @ParameterizedTest
  @ValueSource(longs = {NO_TTL, TTL_MS})
  void restoredSequenceReplacesAndRefusesLowerOnesOfWriterThatDidNotRestart(long ttlMs) {
    primary.writeSequence(99, ttlMs);
    KeyState survivor = primary.state;
    primary.writeSequence(100, ttlMs);
    Backup backup = primary.createBackup();
    primary.state = survivor;

    primary.restoreBackup(backup);

    primary.assertRefused(99);
    assertThat(primary.readSequences()).containsExactly(100L);
  }

  /** Each replica gets some of the backups, in any order, with repair in between. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void replicasKeepTheHighestSequenceOfAllLosses(long targetId, boolean hasStalledHorizon) {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      var source = new Cluster(primary.id);
      source.maxHorizonMs = hasStalledHorizon ? wallMs : Long.MAX_VALUE;
      long ttlMs = random.nextBoolean() ? NO_TTL : TTL_MS;
      List<Backup> backups = new ArrayList<>();
      long highestSequence = 0;
      for (long sequence : random.longs(1, 100).distinct().limit(8).toArray()) {
        source.state = KeyState.EMPTY;
        source.writeSequence(sequence, ttlMs);
        if (!backups.isEmpty() && random.nextBoolean()) {
          source.restoreBackup(backups.get(random.nextInt(backups.size())));
        }
        backups.add(source.createBackup());
        highestSequence = Math.max(highestSequence, sequence);
      }
      var replicas = List.of(new Cluster(targetId), new Cluster(targetId), new Cluster(targetId));
      Collections.shuffle(backups, random);
      for (Backup backup : backups) {
        replicas.get(random.nextInt(3)).restoreBackup(backup);
        replicas.get(random.nextInt(3)).restoreBackup(backup);
        replicas.get(random.nextInt(3)).mergeRepair(replicas.get(random.nextInt(3)).state);
      }
      replicas.forEach(it -> replicas.get(0).mergeRepair(it.state));

      assertThat(replicas.get(0).readSequences())
          .as("seed=%d", seed)
          .containsExactly(highestSequence);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteOfFirstAttemptRemovesRetryOfEarlierBackup(boolean isNewestFirst) {
    KeyState hint = primary.createWrite(1, NO_TTL, VersionVector.EMPTY);
    primary.writeSequence(1, NO_TTL);
    Backup earlier = primary.createBackup();
    primary.mergeRepair(hint);
    primary.deleteWithContext();
    Backup later = primary.createBackup();

    standby.restoreBackup(isNewestFirst ? later : earlier);
    standby.restoreBackup(isNewestFirst ? earlier : later);

    assertConvergence(List.of());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void hintOfHigherSequenceReplacesLowerOneThatWasStampedLater(
      boolean hasTtl, boolean isNewestFirst) {
    long ttlMs = hasTtl ? TTL_MS : NO_TTL;
    KeyState hint = primary.createWrite(3, ttlMs, VersionVector.EMPTY);
    primary.writeSequence(2, ttlMs);
    Backup earlier = primary.createBackup();
    wallMs += WRITE_INTERVAL_MS;
    primary.mergeRepair(hint);
    Backup later = primary.createBackup();

    standby.restoreBackup(isNewestFirst ? later : earlier);
    standby.restoreBackup(isNewestFirst ? earlier : later);

    assertConvergence(List.of(3L));
  }

  /** Otherwise two opposite links would send the key back and forth without end. */
  @Test
  void laterCopyOfUnchangedWriterChangesNoState() {
    primary.writeSequence(1, NO_TTL);
    wallMs += WRITE_INTERVAL_MS;
    standby.restoreBackup(primary.createBackup());
    wallMs += WRITE_INTERVAL_MS;
    KeyState expected = standby.state.collect(standby.getTime().horizonMs());

    standby.restoreBackup(primary.createBackup());

    assertThat(standby.state).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyAdoptsExpiryTimeOfLatestAttempt(boolean isNewestFirst) {
    KeyState hint = primary.createWrite(1, TTL_MS, VersionVector.EMPTY);
    primary.writeSequence(1, TTL_MS);
    Backup earlier = primary.createBackup();
    primary.mergeRepair(hint);
    Backup later = primary.createBackup();

    standby.restoreBackup(isNewestFirst ? later : earlier);
    wallMs += WRITE_INTERVAL_MS;
    standby.restoreBackup(isNewestFirst ? earlier : later);

    assertThat(standby.state.versions())
        .filteredOn(it -> it.isLive(wallMs))
        .extracting(Version::expiresAtMs)
        .containsExactly(earlier.state.versions().get(0).expiresAtMs());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linkedClustersKeepTheExpiryTimeOfARetryAfterRollback(boolean isReverseLinkFirst) {
    retryAfterRollback(LONG_ROLLBACK_MS);
    List<Long> expectedTimesMs = primary.readExpiryTimesMs();
    wallMs += 10 * WRITE_INTERVAL_MS;

    if (isReverseLinkFirst) {
      primary.restoreBackup(standby.createBackup());
    }
    assertConvergence(List.of(1L));

    assertThat(primary.readExpiryTimesMs()).as("primary").isEqualTo(expectedTimesMs);
    assertThat(standby.readExpiryTimesMs()).as("standby").isEqualTo(expectedTimesMs);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void successorReplacesARetryAfterRollbackInTheStandby(boolean repeatsStamps, boolean isDelete) {
    rollbackRepeatsStamps = repeatsStamps;
    retryAfterRollback(9 * WRITE_INTERVAL_MS);
    standby.restoreBackup(primary.createBackup());
    if (isDelete) {
      primary.deleteWithContext();
    } else {
      primary.writeSequence(2, TTL_MS);
    }

    standby.restoreBackup(primary.createBackup());

    List<Long> expectedSequences = isDelete ? List.of() : List.of(2L);
    assertThat(standby.readSequences()).isEqualTo(expectedSequences);
    assertConvergence(expectedSequences);
  }

  @Test
  void retryAfterRollbackRevivesNoValueThatTheStandbyHasDeleted() {
    retryAfterRollback(LONG_ROLLBACK_MS);
    standby.deleteWithContext();

    standby.restoreBackup(primary.createBackup());

    assertThat(standby.readSequences()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlierBackupShortensNoRetryAfterRollbackInTheStandby(boolean isStandbyEmpty) {
    Backup earlier = retryAfterRollback(LONG_ROLLBACK_MS);
    if (isStandbyEmpty) {
      standby.state = KeyState.EMPTY;
    }
    assertConvergence(List.of(1L));

    standby.restoreBackup(earlier);

    assertThat(standby.readExpiryTimesMs()).isEqualTo(primary.readExpiryTimesMs());
  }

  @Test
  void deleteRemovesACopiedRetryAfterLongRollback() {
    retryAfterRollback(LONG_ROLLBACK_MS);
    Backup retry = primary.createBackup();
    standby.restoreBackup(retry);
    primary.deleteWithContext();

    standby.restoreBackup(primary.createBackup());

    assertThat(standby.readSequences()).isEmpty();
    standby.restoreBackup(retry);
    assertConvergence(List.of());
  }

  @Test
  void deleteRemovesFirstAttemptAfterLongRollbackIfTheRetryWasNotCopied() {
    retryAfterRollback(LONG_ROLLBACK_MS);
    primary.deleteWithContext();

    standby.restoreBackup(primary.createBackup());

    assertThat(standby.readSequences()).isEmpty();
  }

  @Test
  void higherSequenceReplacesLostOneAfterLongRollback() {
    primary.writeSequence(1, TTL_MS);
    standby.restoreBackup(primary.createBackup());
    rollBackPrimary(LONG_ROLLBACK_MS);
    primary.writeSequence(2, TTL_MS);

    standby.restoreBackup(primary.createBackup());

    assertThat(standby.readSequences()).containsExactly(2L);
  }

  @Test
  @ExpectedToFail("BK-84: only wall time shows that the higher sequence followed the held one")
  void higherSequenceReplacesLostOneAfterLongRollbackThatRepeatsStamps() {
    rollbackRepeatsStamps = true;
    higherSequenceReplacesLostOneAfterLongRollback();
  }

  @Test
  @ExpectedToFail("BK-84: only wall time shows that the deleted attempt followed the held one")
  void deleteRemovesFirstAttemptAfterLongRollbackThatRepeatsStamps() {
    rollbackRepeatsStamps = true;
    deleteRemovesFirstAttemptAfterLongRollbackIfTheRetryWasNotCopied();
  }

  /** As in the two tests above, the last import has a lower stamp and a later wall time. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void earlierBackupUnderFastClocksRemovesNoRestart(long endedSequence) {
    primary.writeSequence(endedSequence, TTL_MS);
    if (endedSequence == 1) {
      primary.deleteWithContext();
    }
    Backup earlier = primary.createBackup();
    wallMs -= 4 * WRITE_INTERVAL_MS;
    primary.offsetMs += LONG_ROLLBACK_MS;
    primary.mergeRepair(KeyState.EMPTY);
    primary.writeSequence(1, TTL_MS);
    standby.restoreBackup(primary.createBackup());

    standby.restoreBackup(earlier);

    assertThat(standby.readSequences()).contains(1L);
  }

  @Test
  void deleteThatARollbackReturnsRemovesNoEqualRestart() {
    primary.writeSequence(1, TTL_MS);
    primary.deleteWithContext();
    standby.restoreBackup(primary.createBackup());
    KeyState snapshot = primary.state;
    wallMs += LONG_ROLLBACK_MS;
    primary.mergeRepair(KeyState.EMPTY);
    primary.writeSequence(1, TTL_MS);
    standby.restoreBackup(primary.createBackup());
    primary.state = snapshot;
    primary.offsetMs -= LONG_ROLLBACK_MS;

    standby.restoreBackup(primary.createBackup());

    assertThat(standby.readSequences()).containsExactly(1L);
  }

  /** Returns the backup of the first attempt, which the standby has restored. */
  private Backup retryAfterRollback(long rollbackMs) {
    primary.writeSequence(1, TTL_MS);
    wallMs += 4 * WRITE_INTERVAL_MS;
    Backup backup = primary.createBackup();
    standby.restoreBackup(backup);
    rollBackPrimary(rollbackMs);
    primary.writeSequence(1, TTL_MS);
    return backup;
  }

  @ParameterizedTest
  @ValueSource(longs = {NO_TTL, TTL_MS})
  void bothClustersShowTheLatestAttemptAfterARetryInTheStandby(long ttlMs) {
    primary.writeSequence(1, ttlMs);
    standby.writeSequence(1, ttlMs);
    long latestAttemptMs = wallMs;
    wallMs += WRITE_INTERVAL_MS;

    standby.restoreBackup(primary.createBackup());
    primary.restoreBackup(standby.createBackup());

    for (Cluster cluster : List.of(primary, standby)) {
      assertThat(cluster.state.selectVisibleVersions(0).versions())
          .filteredOn(it -> it.isLive(wallMs))
          .extracting(Version::writtenAtMs)
          .containsExactly(latestAttemptMs);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2, 101})
  void earlierBackupAfterRollbackRevivesNoReplacedRestart(long successor) {
    rollBackAfterCopy(NO_TTL, /* isDeleted= */ true, 500_000);
    primary.writeSequence(1, NO_TTL);
    Backup earlier = primary.createBackup();
    if (successor == 0) {
      primary.deleteWithContext();
    } else {
      primary.writeSequence(successor, NO_TTL);
    }

    standby.restoreBackup(primary.createBackup());
    standby.restoreBackup(earlier);

    assertThat(standby.readSequences()).isEqualTo(successor == 101 ? List.of(101L) : List.of());
  }

  @ParameterizedTest
  @ValueSource(longs = {200_000, 500_000})
  void oppositeLinksBecomeIdleAfterRollback(long rollbackMs) {
    rollBackAfterCopy(NO_TTL, /* isDeleted= */ false, rollbackMs);
    List<Integer> entryCounts = new ArrayList<>();
    for (int round = 0; round < 6; round++) {
      wallMs += 100;
      primary.restoreBackup(standby.createBackup());
      standby.restoreBackup(primary.createBackup());
      entryCounts.add(primary.state.vector().countWriterEntries());
    }

    assertThat(entryCounts.subList(2, 6)).containsOnly(entryCounts.get(2));
    assertThat(primary.readSequences()).containsExactly(100L);
  }

  /** A resumed backup keeps the times of its start, which precede the outage. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void backupThatWasResumedAfterOutageRevivesNoSequence(boolean isDeleted, boolean isNewestFirst) {
    BackupSource start = primary.createBackup().source;
    primary.advanceOutage();

    assertResumedBackupRevivesNoSequence(start, isDeleted, isNewestFirst);
  }

  private void assertResumedBackupRevivesNoSequence(
      BackupSource start, boolean isDeleted, boolean isNewestFirst) {
    primary.writeSequence(1, NO_TTL);
    Backup other = primary.createBackup();
    primary.writeSequence(2, NO_TTL);
    if (isDeleted) {
      primary.deleteWithContext();
    }
    var resumed = new Backup(start, primary.createBackup().state);

    standby.restoreBackup(isNewestFirst ? resumed : other);
    standby.restoreBackup(isNewestFirst ? other : resumed);

    assertThat(standby.readSequences()).isEqualTo(isDeleted ? List.of() : List.of(2L));
  }

  /** The writes after the rollback have lower stamps than the start of the resumed backup. */
  @Test
  void backupThatWasResumedAfterRollbackRevivesNoSequence() {
    BackupSource start = primary.createBackup().source;
    primary.offsetMs -= TTL_MS;

    assertResumedBackupRevivesNoSequence(start, /* isDeleted= */ false, /* isNewestFirst= */ true);
  }

  @Test
  void backupThatWasResumedAfterOutageRevivesNoSequenceBesideRecentSibling() {
    BackupSource start = primary.createBackup().source;
    wallMs += 1_000;
    writeOtherSibling();
    primary.advanceOutage();
    wallMs -= WRITE_INTERVAL_MS - 1_000;
    primary.writeSequence(1, NO_TTL);
    Backup other = primary.createBackup();
    wallMs -= 2 * WRITE_INTERVAL_MS - 1_000;
    writeAndCollectDelete(2);

    standby.restoreBackup(new Backup(start, primary.createBackup().state));
    standby.restoreBackup(other);

    assertThat(standby.readSequences()).containsExactly(7L);
  }

  @Test
  void collectedDeleteInResumedBackupRemovesEarlierSequence() {
    writeOtherSibling();
    BackupSource start = primary.createBackup().source;
    primary.advanceOutage();
    primary.writeSequence(1, NO_TTL);
    Backup other = primary.createBackup();
    writeAndCollectDelete(2);

    standby.restoreBackup(new Backup(start, primary.createBackup().state));
    standby.restoreBackup(other);

    assertThat(standby.readSequences()).containsExactly(7L);
  }

  @ParameterizedTest
  @CsvSource({
    "1, false, 0",
    "1, true, 0",
    "2, false, 0",
    "2, true, 0",
    "2, false, 1200000",
    "2, true, 1200000"
  })
  void repeatedRestoreRevivesNoSequenceThatAnExpiredValueReplacedAfterRollback(
      long targetId, boolean isNewestFirst, long backupDelayMs) {
    Backup earlier = loseSequenceAndWriteExpiringSuccessor();
    wallMs += backupDelayMs;
    Backup later = primary.createBackup();
    var target = new Cluster(targetId);
    target.restoreBackup(isNewestFirst ? later : earlier);
    target.restoreBackup(isNewestFirst ? earlier : later);

    assertRepeatedRestoreRevivesNoSequence(target, earlier);
  }

  @Test
  void repeatedRestoreRevivesNoSequenceThatAClientOfTheTargetReplacedAfterRollback() {
    Backup earlier = loseSequenceAndWriteExpiringSuccessor();
    primary.restoreBackup(earlier);

    assertRepeatedRestoreRevivesNoSequence(primary, earlier);
  }

  /** The source loses the key before each write. Two of three replicas get each backup. */
  @Test
  void replicasRememberEachReplacedSequenceWithoutTtl() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      List<Backup> backups = new ArrayList<>();
      for (long sequence = 1; sequence <= 6; sequence++) {
        primary.state = KeyState.EMPTY;
        primary.writeSequence(sequence, sequence < 6 && random.nextBoolean() ? NO_TTL : TTL_MS);
        backups.add(primary.createBackup());
      }
      Collections.shuffle(backups, random);
      var replicas = List.of(new Cluster(2), new Cluster(2), new Cluster(2));
      for (Backup backup : backups) {
        int index = random.nextInt(3);
        replicas.get(index).restoreBackup(backup);
        replicas.get((index + 1) % 3).restoreBackup(backup);
        replicas.get((index + 2) % 3).mergeRepair(replicas.get(index).state);
      }
      replicas.forEach(it -> replicas.get(0).mergeRepair(it.state));

      assertRepeatedRestoreRevivesNoSequence(replicas.get(0), backups.get(0));
    }
  }

  private Backup loseSequenceAndWriteExpiringSuccessor() {
    primary.writeSequence(5, NO_TTL);
    Backup earlier = primary.createBackup();
    primary.state = KeyState.EMPTY;
    primary.writeSequence(11, TTL_MS);
    return earlier;
  }

  private void assertRepeatedRestoreRevivesNoSequence(Cluster target, Backup earlier) {
    wallMs += 3 * TTL_MS;
    target.mergeRepair(KeyState.EMPTY);

    target.restoreBackup(earlier);

    assertThat(target.readSequences()).isEmpty();
  }

  /** Collection keeps this version of the key, and not a later tombstone. */
  private void writeOtherSibling() {
    var dot = new Dot(new Actor(true, new byte[] {'x'}), 7, 0);
    primary.applyWrite(
        primary.stampWrite(Version.ofValue(dot, wallMs, NO_TTL, new byte[1]), VersionVector.EMPTY));
  }

  private void writeAndCollectDelete(long sequence) {
    wallMs += WRITE_INTERVAL_MS;
    KeyState write = primary.createWrite(sequence, NO_TTL, VersionVector.EMPTY);
    primary.applyWrite(write);
    var dot = new Dot(new Actor(false, new byte[1]), wallMs, 0);
    primary.applyWrite(primary.stampWrite(Version.ofTombstone(dot, wallMs), write.vector()));
    wallMs += 2 * TTL_MS;
    primary.mergeRepair(KeyState.EMPTY);
  }

  @Test
  void backwardStepOfWallClocksKeepsNoReplacedSequenceInTheStandby() {
    primary.writeSequence(1, NO_TTL);
    standby.restoreBackup(primary.createBackup());
    wallMs -= TTL_MS;
    primary.offsetMs += TTL_MS;
    standby.offsetMs += TTL_MS;
    primary.writeSequence(2, NO_TTL);

    standby.restoreBackup(primary.createBackup());

    assertThat(standby.readSequences()).containsExactly(2L);
  }

  @Test
  void backupUnderFastClocksRevivesNoReplacedSequence() {
    primary.writeSequence(1, NO_TTL);
    Backup earlier = primary.createBackup();
    wallMs -= TTL_MS;
    primary.offsetMs += TTL_MS;
    primary.writeSequence(2, NO_TTL);
    Backup later = primary.createBackup();
    wallMs += 2 * TTL_MS;

    standby.restoreBackup(later);
    standby.restoreBackup(earlier);

    assertThat(standby.readSequences()).containsExactly(2L);
  }

  /** The standby copies sequence 100 after 300 s, and the primary then returns to a snapshot. */
  private void rollBackAfterCopy(long ttlMs, boolean isDeleted, long rollbackMs) {
    primary.writeSequence(100, ttlMs);
    if (isDeleted) {
      primary.deleteWithContext();
    }
    wallMs += 300_000;
    standby.restoreBackup(primary.createBackup());
    rollBackPrimary(rollbackMs);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void writerContinuesAfterFailbackUntilTheEndedMarkerIsCollected(
      boolean hasTtl, boolean hasContext) {
    restartInStandbyAndFailBack();

    for (long sequence = 4; sequence < 90; sequence++) {
      VersionVector context = hasContext ? primary.readContext() : VersionVector.EMPTY;
      primary.applyWrite(primary.createWrite(sequence, hasTtl ? TTL_MS : NO_TTL, context));
      assertConvergence(List.of(sequence));
    }

    assertThat(primary.state.hasVersion(new Dot(WRITER, 89, 0))).isTrue();
  }

  @Test
  void restartedSequenceRefusesItsPredecessorsAndItsDeletedWrite() {
    restartInStandbyAndFailBack();
    primary.assertRefused(2);
    primary.writeSequence(5, TTL_MS);
    primary.assertRefused(4);

    primary.deleteWithContext();

    primary.assertRefused(5);
    assertConvergence(List.of());
    primary.writeSequence(6, TTL_MS);
    assertConvergence(List.of(6L));
  }

  @ParameterizedTest
  @ValueSource(longs = {NO_TTL, 10 * TTL_MS})
  void hintOfContinuedWriteRemovesNoValue(long ttlMs) {
    restartInStandbyAndFailBack();
    KeyState write = primary.createWrite(4, ttlMs, VersionVector.EMPTY);
    primary.applyWrite(write);

    primary.mergeRepair(write);
    primary.writeSequence(4, ttlMs);
    wallMs += 2 * TTL_MS;

    assertConvergence(List.of(4L));
    primary.deleteWithContext();
    assertConvergence(List.of());
  }

  @Test
  void writerContinuesAfterASecondFailback() {
    restartInStandbyAndFailBack();
    primary.writeSequence(50, TTL_MS);
    primary.advanceOutage();
    standby.writeSequence(1, TTL_MS);
    primary.restoreBackup(standby.createBackup());

    primary.writeSequence(2, TTL_MS);

    assertConvergence(List.of(2L));
  }

  @ParameterizedTest
  @ValueSource(longs = {NO_TTL, TTL_MS})
  void contextReplacesSuccessorOfSequenceWithLeadingStamp(long ttlMs) {
    replaceSequenceWithLeadingStamp(ttlMs);

    standby.deleteWithContext();

    assertThat(standby.readSequences()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {NO_TTL, TTL_MS})
  void sequenceWithLeadingStampEndsNoLiveSuccessor(long ttlMs) {
    replaceSequenceWithLeadingStamp(ttlMs);

    standby.assertRefused(150);
  }

  @Test
  void expiringSequenceWithLeadingStampEndsNoGracePeriod() {
    replaceSequenceWithLeadingStamp(TTL_MS);
    wallMs += TTL_MS;

    standby.assertRefused(150);
  }

  /** The primary was formed under fast wall clocks. */
  private void replaceSequenceWithLeadingStamp(long ttlMs) {
    primary.offsetMs = 6 * TTL_MS;
    primary.writeSequence(100, ttlMs);
    standby.restoreBackup(primary.createBackup());
    wallMs += WRITE_INTERVAL_MS;
    standby.writeSequence(200, TTL_MS);
    assertThat(standby.readSequences()).containsExactly(200L);
  }

  private void rollBackPrimary(long rollbackMs) {
    primary.state = KeyState.EMPTY;
    primary.offsetMs -= rollbackRepeatsStamps ? rollbackMs : 0;
  }

  /** Returns the backup that has the lost sequence 100. */
  private Backup loseSequenceAndRestart(long ttlMs) {
    primary.writeSequence(100, ttlMs);
    Backup backup = primary.createBackup();
    primary.state = KeyState.EMPTY;
    primary.writeSequence(1, ttlMs);
    return backup;
  }

  private void restartInStandbyAndFailBack() {
    primary.writeSequence(100, TTL_MS);
    primary.deleteWithContext();
    standby.restoreBackup(primary.createBackup());
    primary.advanceOutage();
    standby.writeSequence(3, TTL_MS);
    primary.restoreBackup(standby.createBackup());
  }

  /** After two exchanges, a further one must change no state. */
  private void assertConvergence(List<Long> expectedSequences) {
    for (int round = 0; round < 3; round++) {
      List<KeyState> previous = List.of(primary.state, standby.state);
      standby.restoreBackup(primary.createBackup());
      primary.restoreBackup(standby.createBackup());
      assertThat(primary.readSequences()).as("primary").isEqualTo(expectedSequences);
      assertThat(standby.readSequences()).as("standby").isEqualTo(expectedSequences);
      if (round == 2) {
        assertThat(List.of(primary.state, standby.state)).isEqualTo(previous);
      }
    }
    assertThat(primary.state.vector().countWriterEntries())
        .as("markers do not accumulate")
        .isLessThanOrEqualTo(6);
  }

  private final class Cluster {
    final long id;
    long offsetMs;
    long maxHorizonMs = Long.MAX_VALUE;
    KeyState state = KeyState.EMPTY;
    final List<Long> savedSequences = new ArrayList<>();
    int presumedReplacedCount;

    Cluster(long id) {
      this.id = id;
    }

    WriteTime getTime() {
      return new WriteTime(
          wallMs + offsetMs, Math.min(maxHorizonMs, wallMs + offsetMs - 3_000), wallMs);
    }

    void advanceOutage() {
      wallMs += 2 * TTL_MS;
      offsetMs -= 2 * TTL_MS;
    }

    KeyState createWrite(long sequence, long ttlMs, VersionVector context) {
      wallMs += WRITE_INTERVAL_MS;
      long expiresAtMs = ttlMs == NO_TTL ? NO_TTL : wallMs + ttlMs;
      return stampWrite(
          Version.ofValue(new Dot(WRITER, epoch, sequence, 0), wallMs, expiresAtMs, new byte[1]),
          context);
    }

    KeyState stampWrite(Version unstamped, VersionVector context) {
      Version version = unstamped.withStamp(getTime().stampMs(), getTime().horizonMs());
      return KeyState.ofDatedWrite(
          version, Bounds.computeNewWriteBoundMs(version, GRACE_MS), context);
    }

    void writeSequence(long sequence, long ttlMs) {
      applyWrite(createWrite(sequence, ttlMs, VersionVector.EMPTY));
    }

    void deleteWithContext() {
      wallMs += WRITE_INTERVAL_MS;
      var dot = new Dot(new Actor(false, new byte[1]), wallMs, 0);
      applyWrite(stampWrite(Version.ofTombstone(dot, wallMs), readContext()));
    }

    void applyWrite(KeyState write) {
      assertThat(WriteRule.findRefusal(state, write.versions().get(0))).isNull();
      WriteRule.Decision decision = decideWrite(write);
      assertThat(decision.result()).isEqualTo(ApplyResult.DURABLE);
      state = decision.state();
    }

    void assertRefused(long sequence) {
      KeyState write = createWrite(sequence, TTL_MS, VersionVector.EMPTY);
      assertThat(WriteRule.findRefusal(state, write.versions().get(0))).isNotNull();
      assertThat(decideWrite(write).result().status()).isEqualTo(ApplyResult.Status.SUPERSEDED);
    }

    WriteRule.Decision decideWrite(KeyState write) {
      return WriteRule.decideWrite(state, write, Origin.CLIENT, getTime().horizonMs());
    }

    void mergeRepair(KeyState delta) {
      KeyState merged = WriteRule.mergeUnchecked(state, delta).collect(getTime().horizonMs());
      state = KeyStateCodec.WITH_VALUES.fromBytes(KeyStateCodec.WITH_VALUES.toBytes(merged));
    }

    Backup createBackup() {
      return new Backup(new BackupSource(id, wallMs, offsetMs), state);
    }

    void restoreBackup(Backup backup) {
      offsetMs = Math.max(offsetMs, backup.source.getMinStampMs(backup.state, wallMs) - wallMs);
      var stateImport = new StateImport(backup.source, id, getTime(), GRACE_MS);
      var rule = new RestoreRule(stateImport, PinnedLosses.NONE);
      rule.listPresumedReplacedValues(backup.state, state)
          .forEach(it -> savedSequences.add(it.dot().sequence()));
      presumedReplacedCount += rule.countPresumedReplacedValues(backup.state, state);
      mergeRepair(rule.createDelta(backup.state, state));
    }

    VersionVector readContext() {
      return ReadContext.createContext(state, getTime().horizonMs(), ReadTime.ofWallTime(wallMs));
    }

    List<Long> readExpiryTimesMs() {
      return state.selectVisibleVersions(getTime().horizonMs()).versions().stream()
          .filter(it -> it.isLive(wallMs))
          .map(Version::expiresAtMs)
          .toList();
    }

    List<Long> readSequences() {
      return state.selectVisibleVersions(getTime().horizonMs()).versions().stream()
          .filter(it -> it.isLive(wallMs))
          .map(it -> it.dot().sequence())
          .sorted()
          .toList();
    }
  }
}
