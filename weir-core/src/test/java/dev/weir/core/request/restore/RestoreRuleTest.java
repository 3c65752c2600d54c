package dev.weir.core.request.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.tuple;

import dev.weir.core.migration.Format1Conversion;
import dev.weir.core.migration.Format1Replay;
import dev.weir.core.migration.PinnedLosses;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.backup.RestorePage;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteRule;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.ClusterOrigin;
import dev.weir.core.version.Coverage;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyLimits;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.core.version.LossPeriod;
import dev.weir.core.version.PrunedVersionBounds;
import dev.weir.core.version.RangeCoverage;
import dev.weir.core.version.ReadContext;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriteTime;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The cases that {@link RestoreModelTest} does not generate. */
class RestoreRuleTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final long HOUR_MS = 3_600_000;
  private static final long NOW_MS = START_MS + 3 * HOUR_MS;
  private static final long FAR_FUTURE_MS = NOW_MS + 10_000 * HOUR_MS;
  private static final long NEVER = Version.NEVER_EXPIRES;
  private static final Actor WRITER = new Actor(true, new byte[] {'w'});
  private static final Actor FIRST_NODE = new Actor(false, new byte[] {1});
  private static final Actor SECOND_NODE = new Actor(false, new byte[] {2});
  private static final Cluster PRIMARY = new Cluster(1, 0);
  private static final Cluster BEHIND = new Cluster(2, -24 * HOUR_MS);
  private static final LossPeriod LOSS =
      new LossPeriod(START_MS, START_MS + 1_000, /* pinned= */ true);

  /** {@code offsetMs} is its stamp clock minus wall time. */
  private record Cluster(long id, long offsetMs) {}

  private BackupSource source = new BackupSource(1, START_MS + 2 * HOUR_MS, BackupSource.NO_OFFSET);
  private long clusterId = 2;
  private long restoreWallMs = NOW_MS;
  private List<LossPeriod> lossPeriods = List.of();
  private WriteTime time = new WriteTime(NOW_MS, NOW_MS - 3_000, NOW_MS);

  @Test
  void deletedValueRefusesRetriesForItsTtl() {
    assertDeletedValueRefusesRetry(/* sourceLagMs= */ 0);
  }

  @Test
  @ExpectedToFail("BK-86: the source's periods end early by the lag of its cluster clock")
  void deletedValueOfLaggingSourceRefusesRetriesForItsTtl() {
    assertDeletedValueRefusesRetry(48 * HOUR_MS);
  }

  private void assertDeletedValueRefusesRetry(long sourceLagMs) {
    Version retry = createValue(WRITER, 1, START_MS + 24 * HOUR_MS, NEVER);
    assertThat(WriteRule.findRefusal(restoreDelete(sourceLagMs), retry)).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 48 * HOUR_MS})
  void deletedValueIsRememberedForItsTtl(long sourceLagMs) {
    KeyState restored = restoreDelete(sourceLagMs);

    assertThat(listLiveDots(restoreState(restored, createValueOfOneDay(sourceLagMs)))).isEmpty();
  }

  private static KeyState createValueOfOneDay(long sourceLagMs) {
    return createWrite(
        new Cluster(1, -sourceLagMs), createValue(WRITER, 1, START_MS, START_MS + 24 * HOUR_MS));
  }

  private KeyState restoreDelete(long sourceLagMs) {
    long stampMs = START_MS - sourceLagMs;
    KeyState delete =
        KeyState.ofWrite(
            Version.ofTombstone(new Dot(FIRST_NODE, 0, 0), START_MS).withStamp(stampMs, stampMs),
            createValueOfOneDay(sourceLagMs).vector());
    return restoreState(KeyState.EMPTY, delete).collect(START_MS + 24 * HOUR_MS);
  }

  @Test
  void restartWithoutHorizonIsSavedBeforeAnEndedSequenceRemovesIt() {
    Version restarted = createValue(WRITER, 1, NOW_MS, NEVER).withStamp(NOW_MS, 0);

    assertSaved(
        createWrite(restarted),
        createWrite(createValue(WRITER, 100, START_MS, START_MS + 1)),
        restarted);
  }

  @Test
  void forgottenWriteStillReplacesValueOfEarlierBackup() {
    KeyState first =
        restoreState(KeyState.EMPTY, createWrite(createValue(WRITER, 1, START_MS, NEVER)));
    KeyState expired = createWrite(createValue(WRITER, 2, START_MS + 1, START_MS + 2));

    assertThat(listLiveDots(restoreState(first, expired))).isEmpty();
  }

  @Test
  void valueThatFormat1HadDeletedSparesRestartedSequence() {
    source = createFormat1Source(clusterId, START_MS);
    KeyState restarted = createWrite(createValue(WRITER, 1, START_MS + HOUR_MS, NEVER));

    assertThat(
            listLiveDots(
                restoreState(restarted, createWrite(createValue(WRITER, 100, START_MS, NEVER)))))
        .isEqualTo(listLiveDots(restarted));
  }

  @Test
  void writerReplacesRestoredValueOnStampClockThatIsBehind() {
    setStampClockBehind();
    KeyState restored =
        restoreState(KeyState.EMPTY, createWrite(createValue(WRITER, 1, START_MS, NEVER)));
    Version next =
        createValue(WRITER, 2, NOW_MS, NOW_MS + 1).withStamp(time.stampMs(), time.horizonMs());

    assertThat(restored.merge(createWrite(next)).selectVisibleVersions(0).versions())
        .containsExactly(next);
  }

  @Test
  void writeWithRepeatedStampIsSavedBeforeAFloorRemovesIt() {
    clusterId = source.clusterId();
    Version later = createValue(FIRST_NODE, 0, NOW_MS, NEVER).withStamp(START_MS, START_MS);

    assertSaved(createWrite(later), createWriteWithFloors(), later);
  }

  @Test
  void importClearsTheTimelineTag() {
    KeyState backup = createWrite(createValue(WRITER, 1, START_MS, NOW_MS).withTimelineTag(2));
    clusterId = source.clusterId();

    assertThat(restoreState(KeyState.EMPTY, backup).versions())
        .extracting(Version::timelineTag)
        .containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldBackupRevivesNoValueInStandbyWithSlowClocks(boolean isStandbyRebuilt) {
    var standby = new Cluster(2, 0);
    long floorMs = START_MS + 1_000;
    KeyState oldBackup = createWrite(createValue(FIRST_NODE, 0, START_MS, NEVER));
    restoreWallMs = floorMs + 1_000 - HOUR_MS;
    KeyState state =
        restoreBackup(
            PRIMARY, floorMs + 1_000, createWriteWithFloors(floorMs), standby, KeyState.EMPTY);
    Version current = createValue(WRITER, 1, restoreWallMs, NEVER);
    state = deleteValues(state).merge(createWrite(current));
    long standbyWallMs = restoreWallMs;
    restoreWallMs += HOUR_MS;
    KeyState echo =
        restoreBackup(standby, standbyWallMs, state, PRIMARY, createWriteWithFloors(floorMs))
            .retainVersions(it -> it.kind() == Version.Kind.VALUE);
    restoreWallMs = standbyWallMs + 1_000;
    state =
        restoreBackup(
            PRIMARY, floorMs + 2_000, echo, standby, isStandbyRebuilt ? KeyState.EMPTY : state);
    restoreWallMs += 1_000;

    assertThat(listLiveDots(restoreBackup(PRIMARY, START_MS + 1, oldBackup, standby, state)))
        .containsExactly(current.dot());
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "-24, 0", "0, 24"})
  void writeAfterRollbackOfThePrimaryReachesTheStandby(long standbySkewHours, long hostSkewHours) {
    assertWriteAfterRollbackIsRestored(standbySkewHours, hostSkewHours, NOW_MS);
  }

  @Test
  @ExpectedToFail("BK-84: a clock that counts no downtime repeats the stamps below the floor")
  void writeWithRepeatedStampReachesTheStandby() {
    assertWriteAfterRollbackIsRestored(0, 0, START_MS);
  }

  private void assertWriteAfterRollbackIsRestored(
      long standbySkewHours, long hostSkewHours, long stampMs) {
    var standby = new Cluster(2, 0);
    long backupMs = START_MS + HOUR_MS + 1_000;
    restoreWallMs = backupMs + standbySkewHours * HOUR_MS;
    KeyState state =
        restoreBackup(
            PRIMARY,
            backupMs + hostSkewHours * HOUR_MS,
            createWriteWithFloors(),
            standby,
            KeyState.EMPTY);
    Version later = createValue(FIRST_NODE, 0, NOW_MS, NEVER).withStamp(stampMs, stampMs);
    restoreWallMs = NOW_MS + 1 + standbySkewHours * HOUR_MS;

    state =
        restoreBackup(
            PRIMARY, NOW_MS + 1 + hostSkewHours * HOUR_MS, createWrite(later), standby, state);

    assertThat(listLiveDots(state)).contains(later.dot());
  }

  @Test
  void restartAfterRollbackOfThePrimaryReachesTheStandby() {
    assertRestartAfterRollbackIsRestored(/* standbySkewMs= */ 0);
  }

  @Test
  void restartAfterRollbackOfThePrimaryReachesStandbyWithSlowClocks() {
    assertRestartAfterRollbackIsRestored(-HOUR_MS);
  }

  private void assertRestartAfterRollbackIsRestored(long standbySkewMs) {
    var standby = new Cluster(2, 0);
    KeyState lost = createWrite(createValue(WRITER, 100, START_MS, START_MS + 1_000));
    restoreWallMs = START_MS + 1 + standbySkewMs;
    KeyState state = restoreBackup(PRIMARY, START_MS + 1, lost, standby, KeyState.EMPTY);
    Version restarted = createValue(WRITER, 1, START_MS + HOUR_MS, NEVER);
    restoreWallMs += HOUR_MS;

    state = restoreBackup(PRIMARY, START_MS + HOUR_MS + 1, createWrite(restarted), standby, state);

    assertThat(listLiveDots(state)).contains(restarted.dot());
  }

  @Test
  void markerWithoutExpiryTimeSparesLaterRestart() {
    assertUndatedMarkerSparesRestart(/* leadMs= */ 0);
  }

  @Test
  void restartIsSavedBeforeAnEntryWithLeadingStampRemovesIt() {
    var leading = new Cluster(2, 24 * HOUR_MS);
    KeyState backup =
        deleteValues(createWrite(leading, createValue(WRITER, 3, START_MS, START_MS + 1_000)));
    Version restarted = createValue(WRITER, 1, NOW_MS - 1, NEVER);

    restoreBackup(leading, START_MS + 1, backup, PRIMARY, createWrite(restarted));

    assertSaved(createWrite(restarted), backup, restarted);
  }

  @Test
  @ExpectedToFail("BK-86: the periods of a cluster whose clock leads end late for other clusters")
  void ownMarkerWithoutExpiryTimeAndWithLeadingStampSparesImportedRestart() {
    var target = new Cluster(2, 24 * HOUR_MS);
    long stampMs = NOW_MS - 2 * HOUR_MS + target.offsetMs();
    Version higher = createValue(WRITER, 3, START_MS, START_MS + 1_000).withStamp(stampMs, stampMs);
    KeyState current = deleteValues(KeyState.ofWrite(higher, VersionVector.EMPTY));
    Version restarted = createValue(WRITER, 1, NOW_MS - 1, NEVER);

    KeyState state = restoreBackup(PRIMARY, NOW_MS, createWrite(restarted), target, current);

    assertThat(listLiveDots(state)).containsExactly(restarted.dot());
  }

  @Test
  @ExpectedToFail("BK-86: as above, after an outage that has shortened the lead")
  void ownMarkerWithoutExpiryTimeSparesImportedRestartAfterAnOutage() {
    long outageMs = 3 * HOUR_MS;
    var target = new Cluster(2, 24 * HOUR_MS - outageMs);
    long writtenAtMs = NOW_MS - outageMs - HOUR_MS;
    long stampMs = writtenAtMs + 24 * HOUR_MS;
    Version higher =
        createValue(WRITER, 3, writtenAtMs, writtenAtMs + 1_000).withStamp(stampMs, stampMs);
    KeyState current = deleteValues(KeyState.ofWrite(higher, VersionVector.EMPTY));
    Version restarted = createValue(WRITER, 1, NOW_MS - 2 * HOUR_MS, NEVER);

    KeyState state = restoreBackup(PRIMARY, NOW_MS, createWrite(restarted), target, current);

    assertThat(listLiveDots(state)).containsExactly(restarted.dot());
  }

  /** The rule gets the same arguments as after the outage above, and the opposite is right. */
  @Test
  void ownMarkerWithoutExpiryTimeHidesEarlierImportWithTheSameLeadAndNoOutage() {
    var target = new Cluster(2, 21 * HOUR_MS);
    long writtenAtMs = NOW_MS - HOUR_MS;
    long stampMs = writtenAtMs + target.offsetMs();
    Version higher =
        createValue(WRITER, 3, writtenAtMs, writtenAtMs + 1_000).withStamp(stampMs, stampMs);
    KeyState current = deleteValues(KeyState.ofWrite(higher, VersionVector.EMPTY));
    Version replaced = createValue(WRITER, 1, NOW_MS - 2 * HOUR_MS, NEVER);

    KeyState state = restoreBackup(PRIMARY, NOW_MS, createWrite(replaced), target, current);

    assertThat(listLiveDots(state)).isEmpty();
  }

  @Test
  void ownMarkerWithoutExpiryTimeAndWithLeadingStampHidesEarlierImport() {
    var target = new Cluster(2, 24 * HOUR_MS);
    long stampMs = START_MS + target.offsetMs();
    Version higher = createValue(WRITER, 3, START_MS, START_MS + 1_000).withStamp(stampMs, stampMs);
    KeyState current = deleteValues(KeyState.ofWrite(higher, VersionVector.EMPTY));
    Version replaced = createValue(WRITER, 1, START_MS - 1, NEVER);

    KeyState state = restoreBackup(PRIMARY, NOW_MS, createWrite(replaced), target, current);

    assertThat(listLiveDots(state)).isEmpty();
  }

  private void assertUndatedMarkerSparesRestart(long leadMs) {
    long stampMs = START_MS + leadMs;
    Version higher = createValue(WRITER, 3, START_MS, START_MS + 1_000).withStamp(stampMs, stampMs);
    KeyState backup = deleteValues(KeyState.ofWrite(higher, VersionVector.EMPTY));
    Version restarted = createValue(WRITER, 1, NOW_MS - 1, NEVER);

    KeyState state =
        restoreBackup(
            new Cluster(2, leadMs), START_MS + 1, backup, PRIMARY, createWrite(restarted));

    assertThat(listLiveDots(state)).containsExactly(restarted.dot());
  }

  @Test
  void laterBackupOfFormat1FollowsEarlierOne() {
    source = createFormat1Source(clusterId, START_MS);
    KeyState first =
        restoreState(KeyState.EMPTY, createWrite(createValue(WRITER, 1, START_MS, NEVER)));
    Version later = createValue(WRITER, 2, START_MS + HOUR_MS, NEVER);

    assertThat(listLiveDots(restoreState(first, createWrite(later)))).containsExactly(later.dot());
  }

  @Test
  void collectedDeleteOfFormat1ReplacesValueOfEarlierBackup() {
    source = createFormat1Source(1, START_MS);
    KeyState delete = createWrite(Version.ofTombstone(new Dot(WRITER, 2, 0), START_MS + 1));
    KeyState first = restoreState(KeyState.EMPTY, delete).collect(time.horizonMs());

    assertThat(
            listLiveDots(restoreState(first, createWrite(createValue(WRITER, 1, START_MS, NEVER)))))
        .isEmpty();
  }

  @Test
  void floorOfStandbyRemovesOnlyWhatItHadRestored() {
    KeyState original = createWrite(createValue(FIRST_NODE, 0, START_MS, NEVER));
    KeyState standby = rewriteWithFloors(restoreState(KeyState.EMPTY, original), NOW_MS);
    Version unseen = createValue(FIRST_NODE, 1, START_MS, NEVER);
    source = new BackupSource(2, NOW_MS, BackupSource.NO_OFFSET);
    clusterId = 1;

    assertThat(listLiveDots(restoreState(original.merge(createWrite(unseen)), standby)))
        .containsExactly(unseen.dot(), new Dot(SECOND_NODE, 0, 0));
  }

  @Test
  void writerFloorCoversValueOfAnotherClusterOnlyAfterItsFirstRestore() {
    useBackupOfRelease020();
    Version value = createValue(WRITER, 1, START_MS, NEVER);
    KeyState replaced =
        rewriteWithFloors(restoreState(KeyState.EMPTY, createWrite(value)), START_MS + HOUR_MS);
    KeyState unseen = restoreState(createWriteWithFloors(), createWrite(value));

    assertThat(listLiveDots(restoreState(unseen, createWrite(value)))).contains(value.dot());
    assertThat(listLiveDots(restoreState(replaced, createWrite(value))))
        .doesNotContain(value.dot());
  }

  @Test
  void valueThatWasRestoredBeforeStillReplacesLateLowerSequence() {
    Version value = createValue(WRITER, 2, START_MS, NOW_MS + HOUR_MS);
    KeyState backup = restoreState(KeyState.EMPTY, createWrite(value));
    source = new BackupSource(2, NOW_MS, BackupSource.NO_OFFSET);
    clusterId = 3;

    assertThat(
            listLiveDots(restoreState(createWrite(createValue(WRITER, 1, NOW_MS, NEVER)), backup)))
        .containsExactly(value.dot());
  }

  @Test
  void writerFloorOfStandbyRemovesWhatItHadRestored() {
    useBackupOfRelease020();
    Version value = createValue(WRITER, 1, START_MS, NEVER);
    KeyState standby =
        rewriteWithFloors(restoreState(KeyState.EMPTY, createWrite(value)), START_MS + HOUR_MS);
    source = new BackupSource(2, NOW_MS, BackupSource.NO_OFFSET);
    clusterId = 1;

    assertThat(listLiveDots(restoreState(createWrite(value), standby))).doesNotContain(value.dot());
  }

  @Test
  void floorOfRewrittenKeySparesRestoredValue() {
    Version lost = createValue(FIRST_NODE, 0, START_MS, NEVER);

    assertThat(listLiveDots(restoreState(createWriteWithFloors(), createWrite(lost))))
        .contains(lost.dot());
  }

  @Test
  void sequenceThatRestartedBelowWriterFloorFollowsEarlierBackup() {
    useBackupOfRelease020();
    KeyState first =
        restoreState(KeyState.EMPTY, createWrite(createValue(WRITER, 100, START_MS, NEVER)));
    Version restarted = createValue(WRITER, 1, START_MS + 2 * HOUR_MS, NEVER);

    assertThat(
            listLiveDots(
                restoreState(first, createWriteWithFloors().merge(createWrite(restarted)))))
        .contains(restarted.dot());
  }

  @Test
  void restartedSequenceSurvivesConcurrentRestoresOnStampClockThatIsBehind() {
    setStampClockBehind();
    KeyState first =
        restoreState(KeyState.EMPTY, createWrite(createValue(WRITER, 100, START_MS, START_MS + 1)));
    Version restarted = createValue(WRITER, 1, START_MS + 2 * HOUR_MS, NEVER);

    assertThat(listLiveDots(first.merge(restoreState(KeyState.EMPTY, createWrite(restarted)))))
        .contains(restarted.dot());
  }

  @Test
  void originDotsCauseNoFloorInAContext() {
    KeyState state = KeyState.EMPTY;
    for (int sourceId : List.of(1, 3)) {
      source = new BackupSource(sourceId, NOW_MS, BackupSource.NO_OFFSET);
      state = restoreState(state, createWrite(createValue(FIRST_NODE, 0, START_MS, NEVER)));
    }

    VersionVector context =
        ReadContext.createContext(state, NOW_MS + HOUR_MS, ReadTime.ofWallTime(NOW_MS));

    assertThat(context.getFloors().getLocalFloor().generatedMs()).isZero();
  }

  @Test
  void restoreRefusesEntryWithAMillionRanges() {
    long[] limits = LongStream.range(0, 2_000_000).map(index -> 2 * index).toArray();
    var ranges = new RangeCoverage(FIRST_NODE, limits, START_MS, Bounds.PERMANENT);
    KeyState state =
        KeyState.ofWrite(createValue(WRITER, 1, START_MS, NEVER), VersionVector.of(ranges));
    var page = new BackupPage(List.of(new KeyEntry(Key.of("key"), state)), null);
    byte[] bytes = new RestorePage(page, source).toBytes();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> RestorePage.fromBytes(bytes))
        .withMessageContaining("metadataEntryCount=1000000");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void contextDeleteOfFormat1ReplacesValueOfEarlierBackup(boolean isNewestFirst) {
    Version value = createValue(FIRST_NODE, 0, START_MS, NEVER);
    KeyState delete =
        KeyState.ofWrite(
            Version.ofTombstone(new Dot(SECOND_NODE, 0, 0), START_MS + 1),
            VersionVector.of(Coverage.of(value, START_MS + Bounds.DEFAULT_GRACE_MS)));

    assertThat(restoreFormat1Backups(createWrite(value), delete, isNewestFirst)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sequenceThatRestartedBetweenTwoBackupsOfFormat1Stays(boolean isNewestFirst) {
    KeyState deleted = createWrite(createValue(WRITER, 100, START_MS, NEVER));
    Version restarted = createValue(WRITER, 1, START_MS + HOUR_MS, NEVER);

    assertThat(restoreFormat1Backups(deleted, createWrite(restarted), isNewestFirst))
        .containsExactly(restarted.dot());
  }

  @Test
  void failbackRemovesValueThatAFloorHidFromTheSecondRestore() {
    Version deleted = createValue(FIRST_NODE, 0, START_MS, NEVER);
    KeyState standby =
        rewriteWithFloors(restoreState(KeyState.EMPTY, createWrite(deleted)), NOW_MS);
    KeyState primary =
        createWrite(deleted).merge(createWrite(createValue(WRITER, 1, NOW_MS, NEVER)));
    time = new WriteTime(NOW_MS + HOUR_MS, NOW_MS + HOUR_MS, NOW_MS + HOUR_MS);
    source = new BackupSource(1, NOW_MS + 1, BackupSource.NO_OFFSET);
    standby = restoreState(standby, primary);
    source = new BackupSource(2, time.wallMs(), BackupSource.NO_OFFSET);
    clusterId = 1;

    assertThat(listLiveDots(restoreState(primary, standby)))
        .hasSize(2)
        .doesNotContain(deleted.dot());
  }

  @Test
  void keyAtTheMetadataLimitIsRestoredWhole() {
    List<Version> versions =
        LongStream.range(0, 8_192)
            .mapToObj(
                index -> new Actor(index >= 4_096, ByteBuffer.allocate(10).putLong(index).array()))
            .map(actor -> createValue(actor, 0, START_MS, NEVER))
            .toList();
    var backup =
        new KeyState(
            VersionVector.mergeAll(versions.stream().map(it -> createWrite(it).vector()).toList()),
            versions);

    KeyState restored = restoreState(KeyState.EMPTY, backup);

    assertThat(restored.versions()).hasSameSizeAs(versions);
    assertThat(restoreState(restored, backup)).isSameAs(restored);
  }

  @Test
  void standbySavesValueAfterUndetectedLossOfPrimary() {
    Version lost = createValue(FIRST_NODE, 0, START_MS, NEVER);
    KeyState standby = restoreBackup(PRIMARY, START_MS, createWrite(lost), BEHIND, KeyState.EMPTY);
    KeyState later = createWriteWithFloors();
    KeyState restored = restoreBackup(PRIMARY, NOW_MS, later, BEHIND, standby);

    assertThat(RestoreRule.canPresumeReplacement(later)).isTrue();
    KeyState saved =
        RestoreRule.detachValues(
            StateParts.isolateVersions(
                standby, createRule().listPresumedReplacedValues(later.toMetadata(), standby)),
            BEHIND.id());

    KeyState recovered = restoreBackup(BEHIND, NOW_MS, saved, BEHIND, restored);
    assertThat(listLiveDots(restoreBackup(PRIMARY, NOW_MS, later, BEHIND, recovered)))
        .contains(lost.dot());
    assertThat(listLiveDots(restoreBackup(BEHIND, NOW_MS, saved, PRIMARY, later)))
        .contains(lost.dot());
  }

  @Test
  void valueThatARangeOfTheBackupCoversIsNotSaved() {
    KeyState earlier = createWriteWithFloors();
    KeyState standby = restoreBackup(PRIMARY, NOW_MS, earlier, BEHIND, KeyState.EMPTY);

    assertThat(listLiveDots(standby)).hasSize(1);
    assertThat(listLiveDots(restoreState(standby, deleteValues(earlier)))).isEmpty();
    assertThat(createRule().listPresumedReplacedValues(deleteValues(earlier), standby)).isEmpty();
  }

  @Test
  void standbyReportsValueThatOnlyAFloorRemovesAndCanRestoreIt() {
    KeyState earlier = createWrite(createValue(FIRST_NODE, 0, START_MS, NEVER));
    KeyState later = rewriteThroughFourNodes(KeyState.EMPTY);
    assertThat(KeyStateCodec.WITH_VALUES.toBytes(rewriteThroughFourNodes(earlier)))
        .as("a key that replaced the value has the bytes of one that lost it")
        .isEqualTo(KeyStateCodec.WITH_VALUES.toBytes(later));
    KeyState standby = restoreBackup(PRIMARY, START_MS, earlier, BEHIND, KeyState.EMPTY);

    KeyState restored = restoreBackup(PRIMARY, NOW_MS, later, BEHIND, standby);

    assertThat(listLiveDots(restored)).isEqualTo(listLiveDots(later));
    assertThat(createRule().countPresumedReplacedValues(later, standby)).isOne();
    assertThat(createRule().countPresumedReplacedValues(later, restored)).isZero();
    source =
        new BackupSource(PRIMARY.id(), START_MS, BackupSource.NO_OFFSET)
            .withFlags(Set.of(BackupSource.Flag.NEW_ORIGIN));
    assertThat(listLiveDots(restoreState(restored, earlier))).containsAll(listLiveDots(earlier));
  }

  private static KeyState rewriteThroughFourNodes(KeyState initial) {
    KeyState state = initial;
    for (byte node = 2; node <= 5; node++) {
      long timeMs = START_MS + 60_000L * node;
      Version value = createValue(new Actor(false, new byte[] {node}), 0, timeMs, NEVER);
      state =
          state.merge(
              KeyState.ofWrite(
                  value, ReadContext.createContext(state, timeMs, ReadTime.ofWallTime(timeMs))));
    }
    return state;
  }

  @Test
  void valueBelowFloorOfItsOwnClusterIsReportedAndStaysRestorable() {
    clusterId = source.clusterId();
    KeyState backup = createWrite(createValue(FIRST_NODE, 0, START_MS, NEVER));
    KeyState afterLoss = createWriteWithFloors();
    assertThat(rewriteWithFloors(backup, START_MS + HOUR_MS))
        .as("a key that replaced the value equals one that lost it")
        .isEqualTo(afterLoss);

    assertThat(createRule().countPresumedReplacedValues(backup, afterLoss)).isOne();
    assertThat(restoreState(afterLoss, backup)).isEqualTo(afterLoss);

    source = source.withFlags(Set.of(BackupSource.Flag.NEW_ORIGIN));
    assertThat(createRule().countPresumedReplacedValues(backup, afterLoss)).isZero();
    assertThat(listLiveDots(restoreState(afterLoss, backup))).containsAll(listLiveDots(backup));
  }

  @Test
  void restartIsSavedBeforeALostSequenceRemovesItAndReturnsWithoutItsWriter() {
    clusterId = source.clusterId();
    KeyState lost = createWrite(createValue(WRITER, 100, START_MS, NEVER));
    Version restarted = createValue(WRITER, 1, NOW_MS - 1, NEVER);
    assertSaved(createWrite(restarted), lost, restarted);
    KeyState restored = restoreState(createWrite(restarted), lost);
    KeyState saved = RestoreRule.detachValues(createWrite(restarted), clusterId);

    KeyState recovered = restoreState(restoreState(restored, saved), lost);

    assertThat(listLiveDots(restored)).isEqualTo(listLiveDots(lost));
    assertThat(recovered.versions())
        .filteredOn(it -> it.isLive(NOW_MS))
        .extracting(it -> it.dot().actor().isWriter(), Version::writtenAtMs)
        .containsExactly(tuple(false, NOW_MS - 1), tuple(true, START_MS));
    assertThat(restoreState(recovered, saved)).isEqualTo(recovered);
  }

  @ParameterizedTest
  @ValueSource(longs = {-24 * HOUR_MS, 0, 24 * HOUR_MS})
  void valueThatALaterOrRacingWriteReplacesIsNotSaved(long offsetMs) {
    var primary = new Cluster(1, offsetMs);
    KeyState value = createWrite(primary, createValue(WRITER, 1, START_MS, NEVER));
    KeyState standby = restoreBackup(primary, START_MS, value, new Cluster(2, 0), KeyState.EMPTY);

    for (KeyState backup :
        List.of(
            deleteValues(value),
            createWrite(primary, createValue(WRITER, 2, START_MS - 1_000, NEVER)),
            createWrite(primary, createValue(WRITER, 2, START_MS + HOUR_MS, NEVER)))) {
      assertThat(restoreState(standby, backup).hasVersion(value.versions().get(0).dot())).isFalse();
      assertThat(createRule().listPresumedReplacedValues(backup, standby)).isEmpty();
      assertThat(createRule().countPresumedReplacedValues(backup, standby)).isZero();
    }
  }

  @Test
  void markerWithoutExpiryTimeSparesLowerSequenceOfClusterThatIsAhead() {
    Version lower = createValue(WRITER, 2, NOW_MS - 20, NEVER);
    long stampMs = NOW_MS - 10 + BEHIND.offsetMs();
    Version higher =
        createValue(WRITER, 3, NOW_MS - 10, NOW_MS + HOUR_MS).withStamp(stampMs, stampMs);
    KeyState standby = deleteValues(KeyState.ofWrite(higher, VersionVector.EMPTY));

    KeyState state = restoreBackup(BEHIND, NOW_MS, standby, PRIMARY, createWrite(lower));

    assertThat(listLiveDots(state.collect(FAR_FUTURE_MS))).containsExactly(lower.dot());
  }

  @Test
  void newOriginRestoresValueBelowFloorAfterAnUnrecordedLoss() {
    clusterId = source.clusterId();
    source = source.withFlags(Set.of(BackupSource.Flag.NEW_ORIGIN));

    floorOfRewrittenKeySparesRestoredValue();
  }

  @Test
  void keyThatFormat1HadForgottenCountsAsLost() {
    source = createFormat1Source(clusterId, START_MS);

    assertThat(
            listLiveDots(
                restoreState(KeyState.EMPTY, createWrite(createValue(WRITER, 1, START_MS, NEVER)))
                    .collect(FAR_FUTURE_MS)))
        .containsExactly(new Dot(WRITER, 1, 0));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void deleteAfterOutageOfSourceReplacesValueOfEarlierBackup(
      boolean isNewestFirst, boolean hasOffset) {
    long offsetMs = -2 * HOUR_MS;
    Version deleted =
        createValue(WRITER, 1, NOW_MS - 2, NOW_MS + HOUR_MS)
            .withStamp(NOW_MS + offsetMs, NOW_MS + offsetMs);
    KeyState earlier =
        createWrite(createValue(FIRST_NODE, 0, START_MS, NEVER)).merge(createWrite(deleted));
    KeyState state = KeyState.EMPTY;
    for (boolean isLater : List.of(isNewestFirst, !isNewestFirst)) {
      source =
          new BackupSource(
              1, isLater ? NOW_MS : NOW_MS - 1, hasOffset ? offsetMs : BackupSource.NO_OFFSET);
      state = restoreState(state, earlier.retainVersions(it -> !isLater || !it.equals(deleted)));
    }

    assertThat(listLiveDots(state)).containsExactly(new Dot(FIRST_NODE, 0, 0));
  }

  @Test
  void deleteInBackupWithoutOffsetReplacesValueThatIsRestoredLater() {
    deleteAfterOutageOfSourceReplacesValueOfEarlierBackup(
        /* isNewestFirst= */ true, /* hasOffset= */ false);
  }

  @Test
  void keyThatForgotItsSuccessorBeforeTheRestoreCountsAsLost() {
    KeyState expired =
        createWrite(createValue(WRITER, 2, START_MS + 1, START_MS + 2)).collect(time.horizonMs());

    assertThat(
            listLiveDots(
                restoreState(expired, createWrite(createValue(WRITER, 1, START_MS, NEVER)))
                    .collect(FAR_FUTURE_MS)))
        .containsExactly(new Dot(WRITER, 1, 0));
    assertThat(expired).isEqualTo(KeyState.EMPTY);
  }

  @Test
  void uncollectedSuccessorHidesLowerSequenceOfBackupForEver() {
    KeyState expired = createWrite(createValue(WRITER, 2, START_MS + 1, START_MS + 2));

    KeyState state = restoreState(expired, createWrite(createValue(WRITER, 1, START_MS, NEVER)));

    assertThat(listLiveDots(state.collect(FAR_FUTURE_MS))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"2, 6000, true", "1, 6000, true", "2, 3600000, false", "1, 3600000, false"})
  void deletedWriteOfAnotherClusterRefusesRetriesForItsGracePeriod(
      long sequence, long sinceExpiryMs, boolean isRefused) {
    KeyState deleted = deleteValues(createWrite(createValue(WRITER, 2, NOW_MS - 6_000, NOW_MS)));
    long retryMs = NOW_MS + sinceExpiryMs;
    KeyState retry = createWrite(createValue(WRITER, sequence, retryMs, retryMs + 6_000));

    ApplyResult result =
        WriteRule.decideWrite(restoreState(KeyState.EMPTY, deleted), retry, Origin.CLIENT, 0)
            .result();

    assertThat(result.status())
        .isEqualTo(isRefused ? ApplyResult.Status.SUPERSEDED : ApplyResult.Status.DURABLE);
  }

  @Test
  void restoredDeleteHidesRetryThatFollowedTheExpiry() {
    KeyState deleted =
        deleteValues(createWrite(createValue(WRITER, 1, NOW_MS - 9_000, NOW_MS - 3_000)));
    KeyState retry = createWrite(createValue(WRITER, 1, NOW_MS, NOW_MS + 6_000));

    assertThat(listLiveDots(restoreState(retry, deleted))).isEmpty();
  }

  @Test
  void writerThatRestartedBeforeTheRestoreContinues() {
    KeyState ended = createWrite(createValue(WRITER, 100, START_MS, START_MS + 6_000));
    KeyState state = restoreState(createWrite(createValue(WRITER, 1, NOW_MS - 1, NEVER)), ended);
    Version next = createValue(WRITER, 2, NOW_MS, NEVER);

    assertThat(
            listLiveDots(WriteRule.decideWrite(state, createWrite(next), Origin.CLIENT, 0).state()))
        .containsExactly(next.dot());
  }

  @Test
  void writerThatRestartedInTheStandbyContinuesAfterTheFailback() {
    KeyState ended = createWrite(createValue(WRITER, 100, START_MS, START_MS + 6_000));
    KeyState state = restoreState(ended, createWrite(createValue(WRITER, 1, NOW_MS - 1, NEVER)));
    Version next = createValue(WRITER, 2, NOW_MS, NEVER);

    assertThat(
            listLiveDots(WriteRule.decideWrite(state, createWrite(next), Origin.CLIENT, 0).state()))
        .containsExactly(next.dot());
  }

  @ParameterizedTest
  @CsvSource({"16000, 40000", "16000, 41000", "3600000, 40000"})
  void retryInAnotherClusterGetsItsWholeTtl(long delayMs, long retryTtlMs) {
    long retryMs = NOW_MS - 30_000;
    KeyState first =
        createWrite(createValue(WRITER, 1, retryMs - delayMs, retryMs - delayMs + 40_000));
    KeyState retry = createWrite(createValue(WRITER, 1, retryMs, retryMs + retryTtlMs));

    assertThat(listLiveDots(restoreState(first, retry))).hasSize(1);
    assertThat(listLiveDots(restoreState(retry, first))).hasSize(1);
  }

  @Test
  @ExpectedToFail("BK-86: a restart whose clocks were both behind looks like an earlier write")
  void slowWallClockHidesRestartWithoutFreeingIt() {
    Version restarted = createValue(WRITER, 1, START_MS - HOUR_MS, NEVER);
    KeyState ended = createWrite(createValue(WRITER, 100, START_MS, START_MS + 1));
    KeyState state = restoreState(createWrite(restarted), ended).collect(FAR_FUTURE_MS);
    VersionVector context =
        ReadContext.createContext(state, FAR_FUTURE_MS, ReadTime.ofWallTime(NOW_MS));

    assertThat(listLiveDots(state)).isEmpty();
    assertThat(state.merge(new KeyState(context, List.of())).versions()).contains(restarted);
  }

  @Test
  void valueThatWasRestoredWithoutImportEntryCountsAsUnseen() {
    Version value = createValue(FIRST_NODE, 0, START_MS, NEVER);
    KeyState replaced = createWrite(value).merge(createWriteWithFloors());

    assertThat(listLiveDots(restoreState(replaced, createWrite(value)).collect(FAR_FUTURE_MS)))
        .containsExactly(value.dot(), new Dot(SECOND_NODE, 0, 0));
    assertThat(replaced)
        .as("equals a key that never had the value")
        .isEqualTo(createWriteWithFloors());
  }

  @Test
  void restartBetweenBackupsOfFormat1StaysBesideOlderSibling() {
    KeyState sibling =
        createWrite(createValue(new Actor(true, new byte[1]), 1, START_MS - 1, NEVER));
    KeyState earlier = sibling.merge(createWrite(createValue(WRITER, 100, START_MS, NEVER)));
    Version restarted = createValue(WRITER, 1, START_MS + HOUR_MS, NEVER);

    assertThat(
            restoreFormat1Backups(
                earlier, sibling.merge(createWrite(restarted)), /* isNewestFirst= */ false))
        .containsExactly(sibling.versions().get(0).dot(), restarted.dot());
  }

  @Test
  void restartBetweenBackupsOfFormat1RemovesNoSiblingThatMayBeLost() {
    KeyState sibling =
        createWrite(createValue(new Actor(true, new byte[1]), 1, START_MS - 1, NEVER));
    KeyState earlier = sibling.merge(createWrite(createValue(WRITER, 100, START_MS, NEVER)));
    Version restarted = createValue(WRITER, 1, START_MS + HOUR_MS, NEVER);

    assertThat(restoreFormat1Backups(earlier, createWrite(restarted), /* isNewestFirst= */ false))
        .containsExactly(sibling.versions().get(0).dot(), restarted.dot());
  }

  @Test
  void twoWritersRestartInSuccessiveBackupsOfFormat1() {
    var otherWriter = new Actor(true, new byte[1]);
    KeyState first =
        createWrite(createValue(otherWriter, 100, START_MS - 1, NEVER))
            .merge(createWrite(createValue(WRITER, 100, START_MS, NEVER)));
    KeyState second = createWrite(createValue(WRITER, 1, START_MS + HOUR_MS, NEVER));
    KeyState third =
        second.merge(createWrite(createValue(otherWriter, 1, START_MS + 2 * HOUR_MS, NEVER)));
    List<KeyState> backups = List.of(first, second, third);

    KeyState state = KeyState.EMPTY;
    for (int index = 0; index < backups.size(); index++) {
      source = createFormat1Source(1, START_MS + index * HOUR_MS);
      state = restoreState(state, backups.get(index));
    }

    assertThat(listLiveDots(state)).isEqualTo(listLiveDots(third));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteOfFormat1SparesValueWithTheSameSequence(boolean isNewestFirst) {
    KeyState delete = createWrite(Version.ofTombstone(new Dot(WRITER, 1, 1), START_MS));
    Version value = createValue(WRITER, 1, START_MS + 1, NEVER);

    assertThat(restoreFormat1Backups(delete, delete.merge(createWrite(value)), isNewestFirst))
        .containsExactly(value.dot());
  }

  @Test
  void deletedHigherSequenceReplacesEarlierWriteOfTheTarget() {
    Version lower = createValue(WRITER, 2, START_MS, START_MS + 24 * HOUR_MS);
    Version higher = createValue(WRITER, 3, START_MS + 1_000, START_MS + 24 * HOUR_MS);
    KeyState delete =
        KeyState.ofWrite(
            Version.ofTombstone(new Dot(FIRST_NODE, 0, 0), START_MS + 2_000),
            createWrite(higher).vector());

    assertThat(listLiveDots(restoreState(createWrite(lower), delete))).isEmpty();
  }

  @Test
  void floorPassesThroughAThirdCluster() {
    Version replaced = createValue(FIRST_NODE, 0, START_MS, NEVER);
    KeyState imported = restoreState(KeyState.EMPTY, createWrite(replaced));
    KeyState replacing = rewriteWithFloors(imported, NOW_MS + HOUR_MS);
    assertThat(listLiveDots(restoreLater(2, 1, createWrite(replaced), replacing)))
        .doesNotContain(replaced.dot());

    KeyState forwarded = restoreLater(2, 3, KeyState.EMPTY, replacing);
    assertThat(listLiveDots(restoreLater(3, 1, createWrite(replaced), forwarded)))
        .as("through cluster 3")
        .doesNotContain(replaced.dot());
  }

  @Test
  void endedMarkerSparesRestartBesideExpiredLowerSequence() {
    KeyState lowest = createWrite(createValue(WRITER, 1, START_MS, START_MS + 1));
    KeyState highest = createWrite(createValue(WRITER, 3, START_MS + 10, START_MS + 60_000));
    Version restarted =
        Version.ofValue(new Dot(WRITER, 1, 1), START_MS + HOUR_MS, NEVER, new byte[1]);

    KeyState state = restoreBackup(PRIMARY, START_MS, lowest, BEHIND, KeyState.EMPTY);
    state = restoreBackup(PRIMARY, NOW_MS, createWrite(restarted), BEHIND, state);
    state = restoreBackup(PRIMARY, START_MS + 10, highest, BEHIND, state);

    assertThat(listLiveDots(state)).containsExactly(restarted.dot());
  }

  @Test
  void markerThatAFailbackProlongsKeepsRestartedSequenceDeleted() {
    KeyState ended = createWrite(createValue(WRITER, 4, START_MS, START_MS + HOUR_MS));
    KeyState standby = restoreBackup(PRIMARY, START_MS, ended, BEHIND, KeyState.EMPTY);
    KeyState restarted = createWrite(createValue(WRITER, 2, NOW_MS - 10, NOW_MS + 1));
    // An outage of the standby after its restore leaves the marker in its past.
    var afterOutage = new Cluster(BEHIND.id(), START_MS - NOW_MS);

    KeyState state =
        restoreBackup(afterOutage, NOW_MS, deleteValues(standby), PRIMARY, deleteValues(restarted));

    assertThat(listLiveDots(restoreBackup(PRIMARY, NOW_MS - 5, restarted, PRIMARY, state)))
        .isEmpty();
  }

  @Test
  void ownBackupKeepsImportedLowerSequenceReplaced() {
    KeyState lower = createWrite(BEHIND, createValue(WRITER, 2, NOW_MS - 20, NOW_MS + 1));
    KeyState higher = createWrite(BEHIND, createValue(WRITER, 3, NOW_MS - 10, NOW_MS + HOUR_MS));
    KeyState deleted = deleteValues(createWrite(createValue(FIRST_NODE, 0, START_MS, NEVER)));
    KeyState standby = restoreBackup(PRIMARY, START_MS, deleted, BEHIND, lower);
    KeyState backup = restoreBackup(BEHIND, NOW_MS - 20, standby, PRIMARY, KeyState.EMPTY);
    KeyState state = restoreBackup(BEHIND, NOW_MS - 10, standby.merge(higher), PRIMARY, backup);

    assertThat(listLiveDots(restoreBackup(PRIMARY, NOW_MS, backup, PRIMARY, state)))
        .containsExactly(new Dot(WRITER, 3, 0));
  }

  @Test
  void restartedSequencePassesThroughClusterThatIsBehind() {
    KeyState ended = createWrite(createValue(WRITER, 100, START_MS, START_MS + 1));
    Version restarted = createValue(WRITER, 1, START_MS + HOUR_MS, NEVER);
    var third = new Cluster(3, BEHIND.offsetMs());
    KeyState forwarded =
        restoreBackup(PRIMARY, NOW_MS, createWrite(restarted), BEHIND, KeyState.EMPTY);
    KeyState state = restoreBackup(PRIMARY, START_MS, ended, third, KeyState.EMPTY);

    assertThat(listLiveDots(restoreBackup(BEHIND, NOW_MS, forwarded, third, state)))
        .containsExactly(restarted.dot());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void deletePassesThroughClusterThatIsBehind(long heldSequence) {
    var origin = new Cluster(1, -2 * HOUR_MS);
    var third = new Cluster(3, 0);
    long expiryMs = NOW_MS + HOUR_MS;
    KeyState held =
        createWrite(
            origin, createValue(WRITER, heldSequence, NOW_MS - 10 + heldSequence, expiryMs));
    KeyState deleted = createWrite(origin, createValue(WRITER, 2, NOW_MS - 8, expiryMs));
    KeyState forwarded =
        deleteValues(restoreBackup(origin, NOW_MS, deleted, BEHIND, KeyState.EMPTY));
    KeyState state = restoreBackup(BEHIND, NOW_MS, forwarded, third, KeyState.EMPTY);
    KeyState reversed = restoreBackup(origin, NOW_MS - 5, held, third, KeyState.EMPTY);

    assertThat(listLiveDots(restoreBackup(origin, NOW_MS - 5, held, third, state))).isEmpty();
    assertThat(listLiveDots(restoreBackup(BEHIND, NOW_MS, forwarded, third, reversed))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostValueReturnsOnceAfterRecordedLoss(boolean isFromStandby) {
    Version lost = createValue(FIRST_NODE, 0, START_MS, NEVER);
    var supplier = new Cluster(isFromStandby ? 2 : 1, 0);
    KeyState backup =
        isFromStandby
            ? restoreBackup(PRIMARY, START_MS, createWrite(lost), supplier, KeyState.EMPTY)
            : createWrite(lost);
    lossPeriods = List.of(LOSS);

    KeyState state = restoreBackup(supplier, START_MS, backup, PRIMARY, createWriteWithFloors());
    KeyState replaced = rewriteWithFloors(state, NOW_MS);

    assertThat(listLiveDots(state)).contains(lost.dot());
    assertThat(
            listLiveDots(
                restoreBackup(supplier, START_MS, backup, new Cluster(1, HOUR_MS), replaced)))
        .doesNotContain(lost.dot());
  }

  @ParameterizedTest
  @CsvSource({"-1, 0", "0, 1000"})
  void floorCoversValueThatSurvivedRecordedLoss(long writeOffsetMs, long backupOffsetMs) {
    Version replaced = createValue(FIRST_NODE, 0, START_MS + writeOffsetMs, NEVER);
    lossPeriods = List.of(LOSS);

    KeyState state =
        restoreBackup(
            PRIMARY,
            START_MS + backupOffsetMs,
            createWrite(replaced),
            PRIMARY,
            createWriteWithFloors());

    assertThat(listLiveDots(state)).doesNotContain(replaced.dot());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void survivorsStayReplacedAndLostValueReturnsInALaterLossEpoch(int survivorCount) {
    KeyState state = KeyState.EMPTY;
    for (int index = 0; index < survivorCount; index++) {
      state = state.merge(createWrite(createValue(createActor(index), 0, START_MS, NEVER)));
    }
    Version lost = createValue(FIRST_NODE, 0, START_MS, NEVER);
    KeyState backup = state.merge(createWrite(lost));
    KeyState rewritten = rewriteAfterLoss(state, START_MS + HOUR_MS);

    assertThat(listLiveDots(restoreBackup(PRIMARY, START_MS, backup, PRIMARY, rewritten)))
        .containsExactly(listLiveDots(rewritten).get(0), lost.dot());
  }

  /** Writes with contexts through enough actors to raise the floor of the epoch after the loss. */
  private static KeyState rewriteAfterLoss(KeyState state, long timeMs) {
    ClusterOrigin origin = ClusterOrigin.LOCAL.withLossEpoch(LOSS.untilMs() + 1);
    for (int index = 0; index < 6; index++) {
      VersionVector context =
          ReadContext.createContext(
              state, timeMs + index, ReadTime.ofWallTime(timeMs), KeyLimits.DEFAULT, origin);
      Version version =
          createValue(createActor(1_000 + index).withOrigin(origin), 0, timeMs + index, NEVER);
      state = state.merge(KeyState.ofWrite(version, context));
    }
    assertThat(state.vector().getFloors().getFloor(origin).generatedMs()).isGreaterThan(timeMs);
    return state;
  }

  private static Actor createActor(int index) {
    return new Actor(false, ByteBuffer.allocate(Integer.BYTES).putInt(index).array());
  }

  @Test
  void ownBackupFromAfterTheLossSparesValueThatAStandbySupplied() {
    Version lost = createValue(FIRST_NODE, 0, START_MS, NEVER);
    KeyState standby = restoreBackup(PRIMARY, START_MS, createWrite(lost), BEHIND, KeyState.EMPTY);
    lossPeriods = List.of(LOSS);
    KeyState recovered = restoreBackup(BEHIND, START_MS, standby, PRIMARY, createWriteWithFloors());
    KeyState later = new PinnedLosses(lossPeriods).addEntry(createWriteWithFloors());

    assertThat(listLiveDots(restoreBackup(PRIMARY, NOW_MS, later, PRIMARY, recovered)))
        .contains(lost.dot());
  }

  @Test
  void deleteThatAStandbySuppliesAfterTheLossOutlastsAFloor() {
    KeyState value = createWrite(createValue(FIRST_NODE, 0, START_MS, NEVER));
    KeyState standby =
        restoreBackup(PRIMARY, START_MS + 10, deleteValues(value), BEHIND, KeyState.EMPTY);
    KeyState state =
        rewriteAfterLoss(
            restoreBackup(BEHIND, START_MS + 20, standby, PRIMARY, KeyState.EMPTY), NOW_MS);

    assertThat(
            listLiveDots(restoreBackup(PRIMARY, START_MS, value, new Cluster(1, HOUR_MS), state)))
        .isEqualTo(listLiveDots(state));
  }

  @Test
  void lostRestartReturnsFromStandbyAfterItsEarlierBackup() {
    KeyState ended = createWrite(createValue(WRITER, 3, START_MS, START_MS + 1));
    Version restarted = createValue(WRITER, 1, START_MS + HOUR_MS, NEVER);
    KeyState earlier = restoreBackup(PRIMARY, START_MS, ended, BEHIND, KeyState.EMPTY);
    KeyState later =
        restoreBackup(PRIMARY, START_MS + HOUR_MS, createWrite(restarted), BEHIND, earlier);
    lossPeriods = List.of(new LossPeriod(0, NOW_MS, /* pinned= */ true));

    KeyState state = restoreBackup(BEHIND, NOW_MS - 1, earlier, PRIMARY, KeyState.EMPTY);

    assertThat(listLiveDots(restoreBackup(BEHIND, NOW_MS, later, PRIMARY, state)))
        .containsExactly(restarted.dot());
    KeyState afterLoss = new PinnedLosses(lossPeriods).addEntry(state);
    lossPeriods = List.of();
    assertThat(listLiveDots(restoreBackup(PRIMARY, NOW_MS, afterLoss, BEHIND, later)))
        .containsExactly(restarted.dot());
  }

  @Test
  void restartedSequenceContinuesOnStampClockThatIsBehind() {
    KeyState ended = createWrite(createValue(WRITER, 100, START_MS, START_MS + 1));
    KeyState restarted = createWrite(createValue(WRITER, 1, START_MS + HOUR_MS, NEVER));
    KeyState state = restoreBackup(PRIMARY, START_MS, ended, BEHIND, KeyState.EMPTY);
    state = restoreBackup(PRIMARY, NOW_MS, restarted, BEHIND, state);
    Version next = createValue(WRITER, 2, NOW_MS, NEVER);

    assertThat(listLiveDots(state.merge(createWrite(next)))).containsExactly(next.dot());
  }

  @ParameterizedTest
  @CsvSource({"false, 1000", "true, 1000", "false, 3600000", "true, 3600000"})
  void deleteInBackupOfFormat1ReplacesEarlierSequenceOfTheTarget(boolean isByContext, long ageMs) {
    long deleteMs = NOW_MS - ageMs;
    KeyState delete = createWrite(Version.ofTombstone(new Dot(WRITER, 3, 0), deleteMs));
    KeyState backup =
        isByContext
            ? KeyState.ofWrite(
                Version.ofTombstone(new Dot(FIRST_NODE, 0, 0), deleteMs), delete.vector())
            : delete;
    source = createFormat1Source(1, deleteMs);

    assertThat(
            listLiveDots(
                restoreState(createWrite(createValue(WRITER, 2, START_MS, NEVER)), backup)))
        .isEmpty();
  }

  @Test
  void deletedSequenceOfClusterThatIsBehindPassesThroughAThirdCluster() {
    long expiryMs = NOW_MS + 48 * HOUR_MS;
    KeyState lower = createWrite(createValue(WRITER, 2, NOW_MS - 20, expiryMs));
    KeyState standby =
        deleteValues(createWrite(BEHIND, createValue(WRITER, 3, NOW_MS - 10, expiryMs)))
            .merge(createWrite(BEHIND, Version.ofTombstone(new Dot(FIRST_NODE, 0, 0), NOW_MS - 5)));
    var third = new Cluster(3, 0);
    KeyState forwarded = restoreBackup(BEHIND, NOW_MS, standby, third, KeyState.EMPTY);

    assertThat(listLiveDots(restoreBackup(third, NOW_MS, forwarded, PRIMARY, lower))).isEmpty();
  }

  @Test
  void valueThatAnExpiringWriteOfFormat1ReplacedCountsAsLost() {
    Version value = createValue(FIRST_NODE, 1, START_MS, NEVER);
    KeyState replacing =
        KeyState.ofWrite(
            createValue(SECOND_NODE, 0, START_MS + 1, START_MS + 2),
            VersionVector.of(Coverage.of(value, START_MS + Bounds.DEFAULT_GRACE_MS)));
    KeyState migrated =
        new Format1Conversion(START_MS, Bounds.DEFAULT_GRACE_MS).convertState(replacing);
    source = createFormat1Source(clusterId, START_MS);

    assertThat(
            listLiveDots(
                restoreState(migrated.collect(NOW_MS), createWrite(value)).collect(FAR_FUTURE_MS)))
        .containsExactly(value.dot());
  }

  @Test
  void originDotLastsAsLongAsItsProlongedMarker() {
    KeyState live = createWrite(createValue(WRITER, 2, NOW_MS - 10, NOW_MS + 1));
    KeyState forwarded = restoreBackup(PRIMARY, NOW_MS, live, BEHIND, KeyState.EMPTY);
    KeyState state = restoreBackup(BEHIND, NOW_MS, forwarded, new Cluster(3, 0), KeyState.EMPTY);
    Version restarted = createValue(WRITER, 1, NOW_MS + HOUR_MS, NEVER);

    assertThat(
            listLiveDots(
                restoreLater(1, 3, state.collect(NOW_MS + HOUR_MS), createWrite(restarted))))
        .contains(restarted.dot());
  }

  @Test
  void standbyKeepsValueThatPrimaryHasLost() {
    assertThat(restoreBackupsAroundLoss(/* isNewestFirst= */ false)).hasSize(2);
  }

  @Test
  void lostValueFollowsLaterBackupIntoAnotherCluster() {
    assertThat(restoreBackupsAroundLoss(/* isNewestFirst= */ true)).hasSize(2);
  }

  private List<Dot> restoreBackupsAroundLoss(boolean isNewestFirst) {
    KeyState earlier = createWrite(createValue(FIRST_NODE, 0, START_MS, NEVER));
    KeyState later = new PinnedLosses(List.of(LOSS)).addEntry(createWriteWithFloors());
    KeyState state = KeyState.EMPTY;
    for (boolean isLater : List.of(isNewestFirst, !isNewestFirst)) {
      state =
          restoreBackup(
              PRIMARY,
              isLater ? NOW_MS : START_MS,
              isLater ? later : earlier,
              new Cluster(2, 0),
              state);
    }
    return listLiveDots(state);
  }

  @Test
  void restartBetweenBackupsOfFormat1StaysInItsOwnClusterAfterRecordedLoss() {
    lossPeriods = List.of(new LossPeriod(0, NOW_MS, /* pinned= */ true));
    restartBetweenBackupsOfFormat1StaysInItsOwnCluster();
  }

  @Test
  void restartBetweenBackupsOfFormat1StaysInItsOwnCluster() {
    clusterId = 1;
    sequenceThatRestartedBetweenTwoBackupsOfFormat1Stays(/* isNewestFirst= */ false);
  }

  @Test
  void restartBetweenBackupsOfFormat1StaysBesideOlderValueOfTarget() {
    Version sibling = createValue(new Actor(true, new byte[1]), 1, START_MS - 1, NEVER);
    Version restarted = createValue(WRITER, 1, START_MS + HOUR_MS, NEVER);
    source = createFormat1Source(1, START_MS);
    KeyState state =
        restoreState(createWrite(sibling), createWrite(createValue(WRITER, 100, START_MS, NEVER)));
    source = createFormat1Source(1, NOW_MS);

    assertThat(listLiveDots(restoreState(state, createWrite(restarted))))
        .containsExactly(sibling.dot(), restarted.dot());
  }

  @Test
  void writerFloorOfSourceCoversMarkerThatWasRaised() {
    Version value = createValue(WRITER, 1, START_MS, NEVER);
    KeyState raised = restoreState(createWriteWithFloors(), createWrite(value));
    source = new BackupSource(1, NOW_MS, BackupSource.NO_OFFSET);

    assertThat(listLiveDots(restoreState(raised, createWriteWithFloors())))
        .doesNotContain(value.dot());
  }

  @Test
  void flooredValueEndsOnReplicaThatMissedTheLaterBackup() {
    useBackupOfRelease020();
    KeyState lower = createWrite(createValue(WRITER, 1, START_MS, START_MS + 1));
    KeyState earlier = createWrite(createValue(WRITER, 2, START_MS + 10, NEVER));

    KeyState informed = restoreState(restoreState(lower, createWriteWithFloors()), earlier);

    assertThat(listLiveDots(informed.merge(restoreState(lower, earlier))))
        .containsExactly(new Dot(SECOND_NODE, 0, 0));
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, false"})
  void deleteThatFormat1StillRememberedOutlastsTheUpgrade(
      boolean hasWriter, boolean isWriterDelete) {
    Version value = createValue(hasWriter ? WRITER : FIRST_NODE, 1, START_MS, NEVER);
    KeyState delete =
        KeyState.ofWrite(
            Version.ofTombstone(new Dot(isWriterDelete ? WRITER : SECOND_NODE, 2, 0), START_MS + 1),
            VersionVector.of(Coverage.of(value, START_MS + Bounds.DEFAULT_GRACE_MS)));
    KeyState migrated =
        new Format1Conversion(START_MS, Bounds.DEFAULT_GRACE_MS).convertState(delete);
    source = createFormat1Source(clusterId, START_MS);

    assertThat(listLiveDots(restoreState(migrated.collect(NOW_MS), createWrite(value)))).isEmpty();
    assertThat(Format1Replay.collectState(migrated, NOW_MS)).isEqualTo(KeyState.EMPTY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedRestoreOfLargeKeyRemovesNothingAndCanBeRepeated(boolean restoresEarlierBackup) {
    KeyState replaced = createWrite(createValue(WRITER, 1, START_MS, NEVER));
    KeyState first = createWrite(createValue(FIRST_NODE, 0, START_MS, NEVER));
    KeyState second = createWrite(createValue(FIRST_NODE, 1, START_MS, NEVER));
    KeyState metadata = deleteValues(replaced).merge(first).merge(second).toMetadata();

    KeyState state = restoreState(replaced, StateParts.attachValues(metadata, first::findVersion));
    assertThat(listLiveDots(state))
        .containsExactly(new Dot(FIRST_NODE, 0, 0), new Dot(WRITER, 1, 0));

    if (restoresEarlierBackup) {
      BackupSource interrupted = source;
      source = new BackupSource(source.clusterId(), START_MS, BackupSource.NO_OFFSET);
      state = restoreState(state, replaced);
      source = interrupted;
    }
    state = deleteValues(state.merge(createWriteWithFloors(NOW_MS)));
    time = new WriteTime(NOW_MS + 1, NOW_MS + 1, NOW_MS + 1);
    for (KeyState part : List.of(first, second, KeyState.EMPTY)) {
      state = restoreState(state, StateParts.attachValues(metadata, part::findVersion));
    }
    assertThat(listLiveDots(state)).containsExactly(new Dot(FIRST_NODE, 1, 0));
  }

  @ParameterizedTest
  @CsvSource({"48, false", "48, true"})
  void deletedSequenceReplacesLowerOneOfClusterThatIsAhead(long ttlHours, boolean isFailback) {
    long expiryMs = NOW_MS + ttlHours * HOUR_MS;
    KeyState lower = createWrite(createValue(WRITER, 2, NOW_MS - 20, expiryMs));
    KeyState earlier = createWrite(createValue(WRITER, 1, NOW_MS - 30, expiryMs));
    KeyState standby =
        deleteValues(
                restoreBackup(PRIMARY, NOW_MS - 30, earlier, BEHIND, KeyState.EMPTY)
                    .merge(createWrite(BEHIND, createValue(WRITER, 3, NOW_MS - 10, expiryMs))))
            .merge(createWrite(BEHIND, Version.ofTombstone(new Dot(FIRST_NODE, 0, 0), NOW_MS - 5)));

    KeyState state =
        isFailback
            ? restoreBackup(BEHIND, NOW_MS, standby, PRIMARY, lower)
            : restoreBackup(PRIMARY, NOW_MS, lower, BEHIND, standby);

    assertThat(listLiveDots(state)).isEmpty();
  }

  @Test
  @ExpectedToFail("BK-86: the periods of a cluster whose clock lags end early for other clusters")
  void deletedSequenceReplacesLowerOneOfClusterThatIsAheadByMoreThanItsTtl() {
    deletedSequenceReplacesLowerOneOfClusterThatIsAhead(1, /* isFailback= */ true);
  }

  @Test
  @ExpectedToFail("BK-86: as above, if the cluster whose clock lags is the target")
  void deletedSequenceReplacesRestoredOneOfClusterThatIsAheadByMoreThanItsTtl() {
    deletedSequenceReplacesLowerOneOfClusterThatIsAhead(1, /* isFailback= */ false);
  }

  @Test
  void restartFollowsExpiredVersionWhoseOriginDotWasCollected() {
    var origin = new Cluster(3, BEHIND.offsetMs());
    KeyState backup =
        deleteValues(createWrite(origin, createValue(FIRST_NODE, 0, START_MS, NEVER)))
            .merge(createWrite(origin, createValue(WRITER, 2, NOW_MS, NOW_MS + 1)));
    KeyState forwarded =
        restoreBackup(origin, NOW_MS, backup, PRIMARY, KeyState.EMPTY).collect(NOW_MS + HOUR_MS);
    restoreWallMs += 2 * HOUR_MS;
    KeyState state = restoreBackup(PRIMARY, restoreWallMs, forwarded, BEHIND, KeyState.EMPTY);
    Version restarted = createValue(WRITER, 1, restoreWallMs, NEVER);

    state = restoreBackup(origin, restoreWallMs, createWrite(origin, restarted), BEHIND, state);

    assertThat(listLiveDots(state)).containsExactly(restarted.dot());
  }

  @Test
  void successorInLaterBackupReplacesRestartWithRaisedHorizon() {
    KeyState ended = createWrite(createValue(WRITER, 3, START_MS, START_MS + 1));
    KeyState state = restoreBackup(PRIMARY, START_MS, ended, BEHIND, KeyState.EMPTY);

    for (long sequence : List.of(1L, 2L)) {
      Version value = createValue(WRITER, sequence, NOW_MS - 10 + sequence, NOW_MS + HOUR_MS);
      state = restoreBackup(PRIMARY, value.writtenAtMs(), createWrite(value), BEHIND, state);
      assertThat(listLiveDots(state)).containsExactly(value.dot());
    }
    Version successor = createValue(WRITER, 4, NOW_MS, NOW_MS + HOUR_MS);

    assertThat(listLiveDots(restoreBackup(PRIMARY, NOW_MS, createWrite(successor), BEHIND, state)))
        .containsExactly(successor.dot());
  }

  @Test
  void expiredRestartBesideHigherSequenceIsRestorable() {
    KeyState expired =
        createWrite(createValue(WRITER, 1, NOW_MS - 20, NOW_MS - 10))
            .mapVersions(it -> it.withStamp(NOW_MS + BEHIND.offsetMs(), it.horizonMs()));
    Version higher = createValue(WRITER, 2, NOW_MS, NOW_MS + HOUR_MS);
    KeyState backup = expired.merge(createWrite(BEHIND, higher));

    assertThat(listLiveDots(restoreBackup(BEHIND, NOW_MS, backup, PRIMARY, KeyState.EMPTY)))
        .containsExactly(higher.dot());
  }

  @Test
  void sequenceThatRestartedDuringOutageOfStandbyIsRestoredThere() {
    long beforeOutageMs = NOW_MS + BEHIND.offsetMs();
    KeyState standby =
        deleteValues(
            createWrite(createValue(WRITER, 3, beforeOutageMs - 10, beforeOutageMs + HOUR_MS)));
    Version restarted = createValue(WRITER, 2, NOW_MS - 20, NOW_MS + HOUR_MS);

    assertThat(
            listLiveDots(restoreBackup(PRIMARY, NOW_MS, createWrite(restarted), BEHIND, standby)))
        .containsExactly(restarted.dot());
  }

  @Test
  void deletedSequenceReplacesLowerOneAfterItsTombstoneIsCollected() {
    long expiryMs = NOW_MS + 48 * HOUR_MS;
    KeyState lower = createWrite(createValue(WRITER, 2, NOW_MS - 20, expiryMs));
    KeyState standby =
        deleteValues(createWrite(BEHIND, createValue(WRITER, 3, NOW_MS - 10, expiryMs)));

    assertThat(listLiveDots(restoreBackup(BEHIND, NOW_MS, standby, PRIMARY, lower))).isEmpty();
  }

  /**
   * The standby's backup has the same stamps as in {@link
   * #deletedSequenceReplacesLowerOneOfClusterThatIsAheadByMoreThanItsTtl}, but its outage followed
   * sequence 3.
   */
  @Test
  void sequenceThatRestartedDuringOutageOfStandbyStays() {
    long beforeOutageMs = NOW_MS + BEHIND.offsetMs();
    KeyState standby =
        deleteValues(
                createWrite(createValue(WRITER, 3, beforeOutageMs - 10, beforeOutageMs + HOUR_MS)))
            .merge(createWrite(BEHIND, Version.ofTombstone(new Dot(FIRST_NODE, 0, 0), NOW_MS - 5)));
    Version restarted = createValue(WRITER, 2, NOW_MS - 20, NOW_MS + HOUR_MS);

    assertThat(
            listLiveDots(restoreBackup(BEHIND, NOW_MS, standby, PRIMARY, createWrite(restarted))))
        .containsExactly(restarted.dot());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteEntryOfMigrationAppliesInAnotherCluster(boolean isNewestFirst) {
    KeyState earlier = createWrite(createValue(WRITER, 5, START_MS, NEVER));
    Version replacing = createValue(FIRST_NODE, 0, START_MS + 1, NEVER);
    KeyState later = migrateState(deleteValues(earlier).merge(createWrite(replacing)));
    Version own = Version.ofValue(new Dot(WRITER, 5, 1), START_MS, NEVER, new byte[1]);

    KeyState state = createWrite(own);
    for (boolean isLater : List.of(isNewestFirst, !isNewestFirst)) {
      source =
          new BackupSource(
              1,
              isLater ? NOW_MS : START_MS,
              BackupSource.NO_OFFSET,
              !isLater
                  ? Set.of(BackupSource.Flag.FORMAT_1_STATES, BackupSource.Flag.FORMAT_1_BACKUP)
                  : Set.of());
      state = restoreState(state, isLater ? later.collect(NOW_MS) : earlier);
    }

    assertThat(listLiveDots(state)).containsExactlyInAnyOrder(replacing.dot(), own.dot());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void migrationRemembersPredecessorOfExpiringValueBesidePermanentOne(boolean hasWriter) {
    Actor actor = hasWriter ? WRITER : FIRST_NODE;
    Version replaced = createValue(actor, 1, START_MS, NEVER);
    KeyState replacing =
        KeyState.ofWrite(
            createValue(actor, 2, START_MS + 1, START_MS + 2),
            VersionVector.of(Coverage.of(replaced, START_MS + Bounds.DEFAULT_GRACE_MS)));
    Version sibling = createValue(SECOND_NODE, 0, START_MS, NEVER);
    KeyState migrated = migrateState(replacing.merge(createWrite(sibling)));
    source = createFormat1Source(clusterId, START_MS);

    assertThat(listLiveDots(restoreState(migrated.collect(NOW_MS), createWrite(replaced))))
        .containsExactly(sibling.dot());
    assertThat(migrateState(migrated)).isEqualTo(migrated);
    assertThat(migrateState(replacing).collect(NOW_MS)).isEqualTo(KeyState.EMPTY);
  }

  @Test
  void deleteEntryWithAFastClockSparesValueWrittenAfterItsBackup() {
    KeyState value = createWrite(createValue(WRITER, 5, NOW_MS + HOUR_MS, NEVER));
    KeyState deleted = migrateState(deleteValues(value));
    Version rewritten = Version.ofValue(new Dot(WRITER, 5, 1), NOW_MS - 1, NEVER, new byte[1]);
    source = new BackupSource(clusterId, NOW_MS - 2, BackupSource.NO_OFFSET);

    assertThat(listLiveDots(restoreState(deleted.merge(createWrite(rewritten)), deleted)))
        .containsExactly(rewritten.dot());
  }

  @Test
  void sequenceRestartsBelowValueThatADeleteEntryExcluded() {
    KeyState value = createWrite(createValue(WRITER, 5, START_MS, NEVER));
    KeyState deleted = migrateState(deleteValues(value)).collect(START_MS + HOUR_MS);
    Version restarted = createValue(WRITER, 1, NOW_MS - 1, NEVER);
    KeyState state = restoreState(KeyState.EMPTY, deleted);
    source = createFormat1Source(1, START_MS);
    state = restoreState(state, value);
    source = new BackupSource(1, NOW_MS, BackupSource.NO_OFFSET);

    assertThat(listLiveDots(state)).isEmpty();
    assertThat(listLiveDots(restoreState(state, deleted.merge(createWrite(restarted)))))
        .containsExactly(restarted.dot());
  }

  @Test
  void predecessorEntrySparesItsOwnSequence() {
    KeyState expiring = createWrite(createValue(WRITER, 2, START_MS, NOW_MS + HOUR_MS));
    KeyState delete = createWrite(Version.ofTombstone(new Dot(FIRST_NODE, 0, 0), START_MS));
    KeyState migrated = migrateState(expiring.merge(delete));
    List<Coverage> entries =
        migrated.vector().getCoverages().stream()
            .filter(it -> it.getLatestTimeMs() > NOW_MS)
            .toList();
    var afterLoss = new KeyState(new VersionVector(entries, PrunedVersionBounds.NONE), List.of());
    source = createFormat1Source(clusterId, START_MS);

    assertThat(entries).hasSize(1);
    assertThat(listLiveDots(restoreState(afterLoss, expiring))).isEqualTo(listLiveDots(expiring));
    assertThat(Format1Replay.collectState(migrated, START_MS + HOUR_MS))
        .as("equals a replica that collected the delete before its migration")
        .isEqualTo(migrateState(expiring));
  }

  /** Format 1 has the state of {@link #valueThatAnExpiringWriteOfFormat1ReplacedCountsAsLost}. */
  @Test
  void migratedKeyWhoseValuesAllHadTtlsLeavesNothing() {
    Version value = createValue(FIRST_NODE, 1, START_MS, START_MS + 2);
    KeyState replacing =
        KeyState.ofWrite(
            createValue(SECOND_NODE, 0, START_MS + 1, START_MS + 2),
            VersionVector.of(Coverage.of(value, START_MS + Bounds.DEFAULT_GRACE_MS)));

    assertThat(migrateState(replacing).collect(NOW_MS)).isEqualTo(KeyState.EMPTY);
  }

  private static KeyState migrateState(KeyState state) {
    return new Format1Conversion(START_MS, Bounds.DEFAULT_GRACE_MS).convertState(state);
  }

  /** Restores at {@link #restoreWallMs} what {@code supplier} backed up at {@code startedAtMs}. */
  private KeyState restoreBackup(
      Cluster supplier, long startedAtMs, KeyState backup, Cluster target, KeyState current) {
    long stampMs = restoreWallMs + target.offsetMs();
    time = new WriteTime(stampMs, stampMs - 3_000, restoreWallMs);
    source = new BackupSource(supplier.id(), startedAtMs, supplier.offsetMs());
    clusterId = target.id();
    return restoreState(current, backup);
  }

  private static KeyState deleteValues(KeyState state) {
    return state.retainVersions(version -> false);
  }

  /** Replaces what a read of {@code state} sees, with a context that also has floors. */
  private static KeyState rewriteWithFloors(KeyState state, long timeMs) {
    return deleteValues(state).merge(createWriteWithFloors(timeMs));
  }

  private KeyState restoreLater(long sourceId, long targetId, KeyState current, KeyState backup) {
    long nowMs = time.wallMs() + 2 * HOUR_MS;
    time = new WriteTime(nowMs, nowMs - 3_000, nowMs);
    source = new BackupSource(sourceId, nowMs, BackupSource.NO_OFFSET);
    clusterId = targetId;
    return restoreState(current, backup);
  }

  private List<Dot> restoreFormat1Backups(KeyState earlier, KeyState later, boolean isNewestFirst) {
    KeyState state = KeyState.EMPTY;
    for (boolean isLater : List.of(isNewestFirst, !isNewestFirst)) {
      source = createFormat1Source(1, START_MS + (isLater ? 2 * HOUR_MS : 0));
      state = restoreState(state, isLater ? later : earlier).collect(time.horizonMs());
    }
    return listLiveDots(state);
  }

  private static BackupSource createFormat1Source(long sourceId, long startedAtMs) {
    return new BackupSource(
        sourceId,
        startedAtMs,
        BackupSource.NO_OFFSET,
        Set.of(BackupSource.Flag.FORMAT_1_STATES, BackupSource.Flag.FORMAT_1_BACKUP));
  }

  /** Only the backups of release 0.2.0 precede a writer floor. */
  private void useBackupOfRelease020() {
    source = source.withFlags(Set.of(BackupSource.Flag.FORMAT_1_BACKUP));
  }

  private void assertSaved(KeyState current, KeyState backup, Version expected) {
    assertThat(createRule().listPresumedReplacedValues(backup.toMetadata(), current))
        .containsExactly(expected);
    assertThat(createRule().countPresumedReplacedValues(backup, current)).isOne();
  }

  private void setStampClockBehind() {
    time = new WriteTime(START_MS - HOUR_MS, START_MS - HOUR_MS - 3_000, NOW_MS);
  }

  private KeyState restoreState(KeyState current, KeyState backup) {
    long sourceStampMs = source.getMinStampMs(backup, time.wallMs());
    if (sourceStampMs > time.stampMs()) {
      time = new WriteTime(sourceStampMs, sourceStampMs - 3_000, time.wallMs());
    }
    return WriteRule.mergeUnchecked(current, createRule().createDelta(backup, current));
  }

  private RestoreRule createRule() {
    var stateImport = new StateImport(source, clusterId, time, Bounds.DEFAULT_GRACE_MS);
    return new RestoreRule(stateImport, new PinnedLosses(lossPeriods));
  }

  private List<Dot> listLiveDots(KeyState state) {
    return state.selectVisibleVersions(0).versions().stream()
        .filter(it -> it.isLive(restoreWallMs))
        .map(it -> it.dot().withOrigin(ClusterOrigin.LOCAL))
        .toList();
  }

  private static KeyState createWriteWithFloors() {
    return createWriteWithFloors(START_MS + HOUR_MS);
  }

  private static KeyState createWriteWithFloors(long timeMs) {
    var floors = new PrunedVersionBounds(timeMs, timeMs, Bounds.PERMANENT);
    return KeyState.ofWrite(
        createValue(SECOND_NODE, 0, timeMs, NEVER), new VersionVector(List.of(), floors));
  }

  private static KeyState createWrite(Version version) {
    return KeyState.ofDatedWrite(
        version,
        Bounds.computeBoundMs(version, version.timestampMs(), Bounds.DEFAULT_GRACE_MS),
        VersionVector.EMPTY);
  }

  private static KeyState createWrite(Cluster cluster, Version version) {
    long stampMs = version.writtenAtMs() + cluster.offsetMs();
    return createWrite(version.withStamp(stampMs, stampMs));
  }

  private static Version createValue(Actor actor, long sequence, long timeMs, long expiresAtMs) {
    return Version.ofValue(new Dot(actor, sequence, 0), timeMs, expiresAtMs, new byte[1]);
  }
}
