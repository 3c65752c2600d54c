package dev.weir.core.version;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.migration.PinnedLosses;
import dev.weir.core.restore.BackupSource;
import dev.weir.core.restore.RestoreRule;
import dev.weir.core.restore.StateImport;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteRule;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class EarlyRestartsTest {
  private static final long GRACE_MS = 5_000;
  private static final long RESTART_MS = 200_000;

  private final KeyState higher = createWrite('w', 100, 100_000, VersionVector.EMPTY);
  private final KeyState restart = createWrite('w', 2, RESTART_MS, VersionVector.EMPTY);

  @Test
  void restartIsHiddenOnlyIfTheCopyHadTheHigherSequenceFirst() {
    assertThat(readSequences(WriteRule.mergeUnchecked(higher, restart))).isEmpty();
    assertThat(readSequences(WriteRule.mergeUnchecked(restart, higher))).containsExactly(2L);
  }

  @Test
  void replicaCopyWithARestartIsShownAfterTheHigherSequenceAndInAReplay() {
    WriteRule.Decision decision = WriteRule.decideWrite(higher, restart, Origin.REPLICA_COPY, 0);

    assertThat(readSequences(decision.state())).containsExactly(2L);
    assertThat(WriteRule.mergeUnchecked(higher, Objects.requireNonNull(decision.loggedDelta())))
        .isEqualTo(decision.state());
    assertThat(
            readSequences(
                WriteRule.decideWrite(higher, higher.merge(restart), Origin.REPLICA_COPY, 0)
                    .state()))
        .isEmpty();
  }

  @Test
  void hintWithTheHigherSequenceAndASuccessorShowsTheSuccessor() {
    KeyState hint = higher.merge(createWrite('w', 5, RESTART_MS, VersionVector.EMPTY));

    assertThat(readSequences(WriteRule.mergeUnchecked(restart, hint))).containsExactly(5L);
  }

  @Test
  void contextWithTheHigherSequenceHidesNoStoredRestart() {
    KeyState write = createWrite('x', 7, RESTART_MS, higher.vector());

    KeyState state = WriteRule.decideWrite(restart, write, Origin.CLIENT, 0).state();

    assertThat(readSequences(state)).containsExactly(2L, 7L);
    assertThat(WriteRule.mergeUnchecked(restart, write)).as("replay").isEqualTo(state);
  }

  @Test
  void restartWhoseContextHasTheHigherSequenceCountsForNoQuorum() {
    KeyState write = createWrite('w', 2, RESTART_MS, higher.vector());

    assertThat(
            WriteRule.decideWrite(KeyState.EMPTY, write, Origin.CLIENT, 0)
                .result()
                .countsForQuorum())
        .isFalse();
  }

  @Test
  void restartWhoseContextReplacesAValueIsShown() {
    KeyState other = createWrite('x', 7, RESTART_MS, VersionVector.EMPTY);
    KeyState current = higher.merge(restart).merge(other);
    KeyState write = createWrite('w', 3, RESTART_MS, other.vector());

    assertThat(readSequences(current)).containsExactly(7L);
    assertThat(readSequences(WriteRule.decideWrite(current, write, Origin.CLIENT, 0).state()))
        .containsExactly(3L);
  }

  @Test
  void flagOutlastsAContextAndIsCollectedWithItsMarker() {
    KeyState flagged = WriteRule.mergeUnchecked(restart, higher);
    KeyState state = flagged.merge(createWrite('w', 3, RESTART_MS, flagged.vector()));
    long boundMs = higher.getCollectionTimeMs();

    assertThat(readSequences(state.collect(boundMs))).containsExactly(3L);
    assertThat(state.collect(boundMs + 1).vector().countEntries()).isOne();
    assertThat(flagged.collect(boundMs + 1)).isEqualTo(restart);
  }

  @Test
  void restoreHidesNeitherAStoredRestartNorARestoredOne() {
    assertThat(readSequences(restoreBackup(restart, higher))).containsExactly(2L);
    assertThat(readSequences(restoreBackup(higher, restart))).containsExactly(2L);
    assertThat(readSequences(restoreBackup(KeyState.EMPTY, higher.merge(restart))))
        .containsExactly(2L);
  }

  @Test
  void markerOfThePreviousReleaseHidesNothing() {
    KeyState undated =
        KeyState.ofWrite(
            higher.versions().get(0), higher.getCollectionTimeMs(), VersionVector.EMPTY);

    assertThat(readSequences(undated.merge(restart))).containsExactly(2L);
  }

  private static KeyState restoreBackup(KeyState current, KeyState backup) {
    var stateImport =
        new StateImport(
            new BackupSource(1, RESTART_MS, false, 0),
            1,
            new WriteTime(RESTART_MS, RESTART_MS, RESTART_MS),
            GRACE_MS);
    return WriteRule.mergeUnchecked(
        current, new RestoreRule(stateImport, PinnedLosses.NONE).createDelta(backup, current));
  }

  private static List<Long> readSequences(KeyState state) {
    return EarlyRestarts.hideValues(state, 0, Long.MAX_VALUE)
        .selectVisibleVersions(0)
        .versions()
        .stream()
        .filter(version -> version.isLive(RESTART_MS))
        .map(version -> version.dot().sequence())
        .toList();
  }

  /** Returns a value with a TTL of 1 s. */
  private static KeyState createWrite(
      char writer, long sequence, long timeMs, VersionVector context) {
    var dot = new Dot(new Actor(true, new byte[] {(byte) writer}), sequence, 0);
    Version version = Version.ofValue(dot, timeMs, timeMs + 1_000, new byte[1]);
    return KeyState.ofDatedWrite(
        version, Bounds.computeNewWriteBoundMs(version, GRACE_MS), context);
  }
}
