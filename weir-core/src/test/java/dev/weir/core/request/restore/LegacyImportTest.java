package dev.weir.core.request.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.migration.PinnedLosses;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteRule;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.ClusterOrigin;
import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.core.version.OriginMapper;
import dev.weir.core.version.PrunedVersionBounds;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriteTime;
import dev.weir.core.version.WriterCoverage;
import dev.weir.core.version.WriterEntry;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Restores that meet the results of earlier releases' restores. Each encoded state is what release
 * 0.3.0 stored in the standby for a backup of the primary.
 */
class LegacyImportTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final long NOW_MS = START_MS + 10_800_000;
  private static final long PRIMARY_ID = 1;
  private static final long STANDBY_ID = 2;
  private static final Dot DOT = new Dot(new Actor(false, new byte[] {1}), 0, 0);
  private static final Dot SUCCESSOR_DOT = new Dot(new Actor(false, new byte[] {2}), 0, 0);
  private static final Dot WRITER_DOT = new Dot(new Actor(true, new byte[] {1}), 1, 0);
  private static final KeyState VALUE = createWrite(DOT, START_MS);

  private static final KeyState IMPORTED_VALUE =
      decodeState(
          "AAIEAAEBAgAAgP3MxLE0AAEJAAAAAAAAAAEAAQCBoPHCsTTxtO2/8WmxU4Cg8cKxtEAAAQAAgPqZieNo"
              + "AP+5twMAAAEA");

  /** Has {@link #SUCCESSOR_DOT}, whose floor covers {@link #DOT}. */
  private static final KeyState IMPORTED_FLOOR =
      decodeState(
          "AAIGAAECAgAAgP3MxLE0AAEJAAAAAAAAAAEAAQCUoPHCsTQaiH9dqebsloqg8cKxtEAAAQoAAAAAAAAA"
              + "AQAAAQCKoPHCsTQAAAAAAAAAAJSg8cKxtEAAAQAAgPqZieNoAOu5twMAAAEA");

  private static final KeyState IMPORTED_DELETE =
      decodeState(
          "AAIGAAEBAgAAgP3MxLE0AAAK3MyEjSj10osAAAIAAID9zMSxNIH9zMSxNAEJAAAAAAAAAAEAAQCUoPHC"
              + "sTQAAAAAAAAAAICAgICAgEAAAQEAgPqZieNoAAAAAQ==");

  private static final KeyState IMPORTED_DELETE_OF_FORMAT_1 =
      decodeState(
          "AAIGAArczISNKPXSiwAAAgAAgP3MxLE0gf3MxLE0AQkAAAAAAAAAAQABAJSg8cKxNAAAAAAAAAAAgICA"
              + "gICAQAABCxUYu1fo5S17AAAAAYqg8cKxNAIAAAAAAAAAAICAgICAgEAAAQAAgPqZieNoAAAAAQ==");

  /** Sequence 9 expired after an hour. The restore raised its bound by a day. */
  private static final KeyState PROLONGED_MARKER =
      decodeState(
          "AAIGAArczISNKPXSiwAAAgAAgP3MxLE0gf3MxLE0AQkAAAAAAAAAAQABAJSg8cKxNAAAAAAAAAAAgICA"
              + "gICAQKDXgcWxNAEBAQMACQAAAAAAAAAAgOjXmbE0oNeBxbE0AAkAAAGjE3n//4Do15mxNKDXgcWxNAAJ"
              + "JvKhFIz1IBGA6NeZsTSg14HFsTQBAACA+pmJ42gAAAAB");

  @Test
  void repeatedRestoreShowsOneCopy() {
    assertThat(readDots(restoreToStandby(VALUE, START_MS, IMPORTED_VALUE))).containsExactly(DOT);
  }

  @Test
  void floorOfStandbyCoversWhatItsImportEntryLists() {
    KeyState standby = IMPORTED_VALUE.merge(createSuccessor(NOW_MS - 1));
    Dot unseen = new Dot(DOT.actor(), 1, 0);
    KeyState primary = VALUE.merge(createWrite(unseen, START_MS));

    assertThat(readDots(restoreToStandby(primary, NOW_MS, standby)))
        .containsExactly(unseen, SUCCESSOR_DOT);
    assertThat(readDots(restoreState(standby, STANDBY_ID, NOW_MS, primary, PRIMARY_ID)))
        .containsExactly(unseen, SUCCESSOR_DOT);
  }

  @Test
  void floorOfPrimaryCoversTheImportedCopy() {
    assertThat(readDots(restoreToStandby(createSuccessor(START_MS + 10), NOW_MS, IMPORTED_VALUE)))
        .containsExactly(SUCCESSOR_DOT);
  }

  @Test
  void floorEntryCoversValueOfEarlierBackup() {
    assertThat(readDots(restoreToStandby(VALUE, START_MS, IMPORTED_FLOOR)))
        .containsExactly(SUCCESSOR_DOT);
  }

  @Test
  void laterImportEntryCoversValueOfEarlierBackup() {
    KeyState standby = IMPORTED_DELETE.merge(createSuccessor(NOW_MS - 1));

    assertThat(readDots(restoreToStandby(VALUE, START_MS, standby))).containsExactly(SUCCESSOR_DOT);
  }

  @Test
  void thirdClusterAppliesLaterImportEntryWhenTheEarlierRestoreIsRepeated() {
    assertThat(readDots(restoreState(VALUE, PRIMARY_ID, START_MS, restoreBothToThirdCluster(), 3)))
        .containsExactly(SUCCESSOR_DOT);
  }

  @Test
  void thirdClusterAppliesLaterImportEntryAtOnce() {
    assertThat(readDots(restoreBothToThirdCluster())).containsExactly(SUCCESSOR_DOT);
  }

  @Test
  void thirdClusterKeepsValueThatWasHintedDuringTheBackupOfTheImportEntry() {
    KeyState state = restoreState(VALUE, PRIMARY_ID, START_MS + 1_000, KeyState.EMPTY, 3);
    KeyState standby = IMPORTED_DELETE.merge(createSuccessor(NOW_MS - 1));

    assertThat(readDots(restoreState(standby, STANDBY_ID, NOW_MS, state, 3)))
        .containsExactly(DOT, SUCCESSOR_DOT);
  }

  @Test
  void copyTimePassesThroughAnotherCluster() {
    KeyState third = restoreState(VALUE, PRIMARY_ID, START_MS, KeyState.EMPTY, 3);
    KeyState standby = IMPORTED_DELETE.merge(createSuccessor(NOW_MS - 1));

    assertThat(readDots(restoreState(third, 3, NOW_MS, standby, STANDBY_ID)))
        .containsExactly(SUCCESSOR_DOT);
  }

  @Test
  void deleteEntryCoversValueOfEarlierBackupOfFormat1() {
    var source =
        new BackupSource(
            PRIMARY_ID,
            START_MS,
            BackupSource.NO_OFFSET,
            Set.of(BackupSource.Flag.FORMAT_1_STATES, BackupSource.Flag.FORMAT_1_BACKUP));
    KeyState backup = createWrite(WRITER_DOT, START_MS);

    assertThat(readDots(restoreState(backup, source, IMPORTED_DELETE_OF_FORMAT_1, STANDBY_ID)))
        .isEmpty();
  }

  @Test
  void prolongedMarkerHidesNoRestart() {
    assertThat(
            readDots(restoreToStandby(createWrite(WRITER_DOT, NOW_MS), NOW_MS, PROLONGED_MARKER)))
        .containsExactly(WRITER_DOT);
  }

  @Test
  void writeThatRelease041HasRestoredIsNotStoredAgain() {
    KeyState primary = createWrite(WRITER_DOT, START_MS);
    KeyState standby = importAsRelease041(primary, PRIMARY_ID, START_MS + 200);

    assertThat(restoreToStandby(primary, NOW_MS, standby)).isSameAs(standby);
    assertThat(restoreState(standby, STANDBY_ID, NOW_MS, primary, PRIMARY_ID)).isSameAs(primary);
  }

  @Test
  void importOfRelease041KeepsItsExpiryInAnotherCluster() {
    Version value = Version.ofValue(WRITER_DOT, START_MS, NOW_MS + 1_000, new byte[1]);
    KeyState standby =
        importAsRelease041(KeyState.ofWrite(value, VersionVector.EMPTY), PRIMARY_ID, NOW_MS - 1);

    KeyState third = restoreState(standby, STANDBY_ID, NOW_MS, KeyState.EMPTY, 3);

    assertThat(new ReadTime(NOW_MS, NOW_MS).hasLiveVersion(third)).isTrue();
    assertThat(new ReadTime(NOW_MS + 1_000, NOW_MS + 1_000).hasLiveVersion(third)).isFalse();
  }

  /** The primary's clock lags, so its restart has a stamp within the standby's ended period. */
  @Test
  void failbackJoinsNoOriginsThatWouldRemoveARestart() {
    Version restart =
        Version.ofValue(WRITER_DOT, NOW_MS - 1, Version.NEVER_EXPIRES, new byte[1])
            .withStamp(START_MS, START_MS);
    Version ended =
        Version.ofValue(
            new Dot(WRITER_DOT.actor(), 100, 0), START_MS, START_MS + 1_000, new byte[1]);
    KeyState primary = KeyState.ofWrite(restart, VersionVector.EMPTY);
    KeyState standby =
        KeyState.ofDatedWrite(ended, START_MS + Bounds.DEFAULT_GRACE_MS, VersionVector.EMPTY)
            .merge(importAsRelease041(primary, PRIMARY_ID, NOW_MS));

    assertThat(readDots(restoreState(standby, STANDBY_ID, NOW_MS, primary, PRIMARY_ID)))
        .containsExactly(WRITER_DOT);
  }

  /** The unlimited cover bound is the control. */
  @ParameterizedTest
  @ValueSource(longs = {START_MS + 200, Bounds.PERMANENT})
  void deleteInTheStandbyRemovesLaterRetriesInThePrimary(long coverBoundMs) {
    KeyState primary = createWrite(WRITER_DOT, START_MS);
    KeyState retry = createWrite(WRITER_DOT, START_MS + 60_000);
    Dot copyDot = WRITER_DOT.withOrigin(ClusterOrigin.LOCAL.withClusterId(PRIMARY_ID));
    var copyEntry =
        new WriterEntry(
            copyDot,
            START_MS,
            Bounds.PERMANENT,
            Bounds.PERMANENT,
            WriterEntry.NO_EXPIRY_TIME,
            coverBoundMs);
    KeyState standby =
        KeyState.ofWrite(
            Version.ofTombstone(SUCCESSOR_DOT, NOW_MS - 1),
            VersionVector.of(WriterCoverage.of(copyEntry)));

    assertThat(
            readDots(restoreState(standby, STANDBY_ID, NOW_MS, primary.merge(retry), PRIMARY_ID)))
        .isEmpty();
    assertThat(
            readDots(restoreState(standby, STANDBY_ID, NOW_MS, primary, PRIMARY_ID).merge(retry)))
        .isEmpty();
    KeyState recovered = restoreState(standby, STANDBY_ID, NOW_MS, KeyState.EMPTY, PRIMARY_ID);
    assertThat(readDots(restoreState(retry, PRIMARY_ID, NOW_MS, recovered, PRIMARY_ID))).isEmpty();
  }

  /** A first attempt that the standby has stored itself is the control. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryInTheStandbyGetsItsWholeTtl(boolean isFirstAttemptImported) {
    long ttlMs = 3_600_000;
    KeyState attempt = createExpiringWrite(NOW_MS - ttlMs, ttlMs);
    KeyState retry = createExpiringWrite(NOW_MS - 1_000, ttlMs);
    KeyState standby =
        isFirstAttemptImported ? importAsRelease041(attempt, PRIMARY_ID, NOW_MS - ttlMs) : attempt;

    KeyState retried = WriteRule.decideWrite(standby, retry, Origin.CLIENT, 0).state();

    assertThat(readDots(retried)).containsExactly(WRITER_DOT);
    assertThat(readDots(retried.collect(NOW_MS + ttlMs / 2))).containsExactly(WRITER_DOT);
    assertThat(readDots(restoreToStandby(retry, NOW_MS, standby))).containsExactly(WRITER_DOT);
  }

  private static KeyState createExpiringWrite(long timeMs, long ttlMs) {
    Version value = Version.ofValue(WRITER_DOT, timeMs, timeMs + ttlMs, new byte[1]);
    return KeyState.ofDatedWrite(
        value, Bounds.computeNewWriteBoundMs(value, Bounds.DEFAULT_GRACE_MS), VersionVector.EMPTY);
  }

  private static KeyState importAsRelease041(KeyState backup, long sourceId, long stampMs) {
    return OriginMapper.mapOrigins(backup, it -> it.withClusterId(sourceId))
        .mapVersions(it -> it.withStamp(stampMs, it.horizonMs()));
  }

  private static KeyState restoreBothToThirdCluster() {
    KeyState state = restoreState(VALUE, PRIMARY_ID, START_MS, KeyState.EMPTY, 3);
    return restoreState(
        IMPORTED_DELETE.merge(createSuccessor(NOW_MS - 1)), STANDBY_ID, NOW_MS, state, 3);
  }

  private static KeyState restoreToStandby(KeyState backup, long startedAtMs, KeyState current) {
    return restoreState(backup, PRIMARY_ID, startedAtMs, current, STANDBY_ID);
  }

  private static KeyState restoreState(
      KeyState backup, long sourceId, long startedAtMs, KeyState current, long clusterId) {
    return restoreState(backup, new BackupSource(sourceId, startedAtMs, 0), current, clusterId);
  }

  private static KeyState restoreState(
      KeyState backup, BackupSource source, KeyState current, long clusterId) {
    var stateImport =
        new StateImport(
            source, clusterId, new WriteTime(NOW_MS, NOW_MS, NOW_MS), Bounds.DEFAULT_GRACE_MS);
    return WriteRule.mergeUnchecked(
        current, new RestoreRule(stateImport, PinnedLosses.NONE).createDelta(backup, current));
  }

  private static List<Dot> readDots(KeyState state) {
    return state.selectVisibleVersions(0).versions().stream()
        .filter(it -> it.isLive(NOW_MS))
        .map(it -> it.dot().withOrigin(ClusterOrigin.LOCAL))
        .toList();
  }

  private static KeyState createSuccessor(long timeMs) {
    return createWrite(SUCCESSOR_DOT, timeMs)
        .applyFloors(new PrunedVersionBounds(timeMs, 0, Bounds.PERMANENT));
  }

  private static KeyState createWrite(Dot dot, long timeMs) {
    return KeyState.ofWrite(
        Version.ofValue(dot, timeMs, Version.NEVER_EXPIRES, new byte[1]), VersionVector.EMPTY);
  }

  private static KeyState decodeState(String base64) {
    return KeyStateCodec.WITH_VALUES.fromBytes(Base64.getDecoder().decode(base64));
  }
}
