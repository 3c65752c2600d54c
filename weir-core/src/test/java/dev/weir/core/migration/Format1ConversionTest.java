package dev.weir.core.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.runtime.Settings;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Coverage;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Format1;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriterCoverage;
import dev.weir.core.version.WriterEntry;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Format1ConversionTest {
  private static final Actor WRITER = new Actor(true, new byte[] {'w'});
  private static final long DELETE_MS = 1_800_000_000_000L;
  private static final long GRACE_MS = Bounds.DEFAULT_GRACE_MS;
  private static final KeyState DELETE =
      createDecoded(Version.ofTombstone(new Dot(WRITER, 101, 0), DELETE_MS));

  @ParameterizedTest
  @CsvSource({
    "600000, 600000, 0",
    "600000, 600000, 150000",
    "5000, 5000, 1250",
    "86400000, 86400000, 21600000",
    "600000, 5000, 150000",
    "600000, 86400000, 0",
    "600000, 86400000, 150000",
    "60000, 86400000, 15000",
    "60000, 600000, 15000"
  })
  void forgottenDeleteDoesNotReplaceRestartedSequence(
      long oldGraceMs, long newGraceMs, long watermarkLagMs) {
    long graceMs =
        Format1Settings.getGraceMs(
            new Settings(
                Map.of(
                    "tombstone.grace_ms",
                    "" + newGraceMs,
                    "upgrade.previous_grace_ms",
                    "" + oldGraceMs)));
    long watermarkMs = DELETE_MS + Format1.COLLECTION_DELAY_MS + 1;
    KeyState restarted =
        new Format1Conversion(watermarkMs, graceMs)
            .convertState(createValue(1, watermarkMs + oldGraceMs));
    KeyState uncollected =
        new Format1Conversion(watermarkMs - watermarkLagMs, graceMs).convertState(DELETE);

    assertThat(uncollected.merge(restarted).versions()).containsAll(restarted.versions());
  }

  @Test
  void shortTtlReplacesMigratedValueAfterRaisedGracePeriodIsLoweredAgain() {
    KeyState migrated =
        new Format1Conversion(DELETE_MS - GRACE_MS, 86_400_000)
            .convertState(createValue(1, DELETE_MS));
    Version next =
        Version.ofValue(new Dot(WRITER, 2, 0), DELETE_MS + 1, DELETE_MS + 1_000, new byte[1]);

    assertThat(migrated.merge(KeyState.ofWrite(next, VersionVector.EMPTY)).versions())
        .containsExactly(next);
  }

  @Test
  void expiredValueWithoutWriterIsCollectedAsOnTheReplicasThatHadCollectedIt() {
    var dot = new Dot(new Actor(false, new byte[1]), 0, 0);
    KeyState expired =
        KeyState.ofWrite(
            Version.ofValue(dot, DELETE_MS, DELETE_MS + 1, new byte[1]), VersionVector.EMPTY);
    long watermarkMs = DELETE_MS + 5_000;

    assertThat(
            new Format1Conversion(watermarkMs, 10_000).convertState(expired).collect(watermarkMs))
        .isEqualTo(Format1Replay.collectState(expired, watermarkMs))
        .isEqualTo(KeyState.EMPTY);
  }

  @Test
  void rememberedDeleteReplacesLateRetryWhileTheWatermarkIsStopped() {
    var conversion = new Format1Conversion(DELETE_MS, GRACE_MS);
    KeyState retry = conversion.convertState(createValue(100, DELETE_MS + 10 * GRACE_MS));
    KeyState delete = conversion.convertState(DELETE);

    assertThat(retry.merge(delete).versions()).isEqualTo(delete.versions());
    assertThat(conversion.convertState(delete)).isEqualTo(delete);
    assertThat(conversion.convertState(retry)).isEqualTo(retry);
  }

  @Test
  void replayedContextIsRememberedFromItsOwnTime() {
    var conversion = new Format1Conversion(DELETE_MS - GRACE_MS, GRACE_MS);
    KeyState value = conversion.convertState(createValue(100, DELETE_MS - 10 * GRACE_MS));
    var marker = new WriterEntry(value.versions().get(0).dot(), DELETE_MS, DELETE_MS + GRACE_MS);
    var context = new KeyState(VersionVector.of(WriterCoverage.of(marker)), List.of());

    for (KeyState delta : List.of(DELETE, context)) {
      assertThat(conversion.convertMerge(value.merge(delta), List.of(value, delta)))
          .isEqualTo(conversion.convertState(delta));
    }
  }

  @Test
  void replayedCollectionOfExpiredSiblingEqualsMigrationOfLaterCheckpoint() {
    KeyState first = createNodeWrite(0, Version.NEVER_EXPIRES, VersionVector.EMPTY);
    KeyState second = createNodeWrite(1, Version.NEVER_EXPIRES, first.vector());
    KeyState siblings = second.merge(createNodeWrite(2, DELETE_MS + 10, VersionVector.EMPTY));
    long watermarkMs = DELETE_MS + 5_000;
    KeyState early = new Format1Conversion(DELETE_MS, GRACE_MS).convertState(siblings);

    assertThat(Format1Replay.collectState(early, watermarkMs))
        .isEqualTo(
            new Format1Conversion(watermarkMs, GRACE_MS)
                .convertState(Format1Replay.collectState(siblings, watermarkMs)));
  }

  @Test
  void keyWithExpiringValuesAndRecentDeleteKeepsItsDeleteEntry() {
    Version tombstone =
        Version.ofTombstone(new Dot(new Actor(false, new byte[1]), 0, 0), DELETE_MS);
    Version value =
        Version.ofValue(new Dot(WRITER, 2, 0), DELETE_MS + 1, DELETE_MS + 10, new byte[1]);
    KeyState migrated =
        new Format1Conversion(DELETE_MS - GRACE_MS, GRACE_MS)
            .convertState(createDecoded(tombstone).merge(createDecoded(value)));

    assertThat(
            migrated
                .collect(DELETE_MS + 10 * GRACE_MS)
                .vector()
                .findCoverage(Format1Deletes.MIGRATED.deriveActor(WRITER)))
        .extracting(Coverage::getBoundMs)
        .isEqualTo(Bounds.PERMANENT);
  }

  private static KeyState createNodeWrite(long counter, long expiresAtMs, VersionVector context) {
    var dot = new Dot(new Actor(false, new byte[1]), counter, 0);
    return KeyState.ofWrite(
        Version.ofValue(dot, DELETE_MS + counter, expiresAtMs, new byte[1]), context);
  }

  private static KeyState createValue(long sequence, long timeMs) {
    return createDecoded(
        Version.ofValue(new Dot(WRITER, sequence, 0), timeMs, Version.NEVER_EXPIRES, new byte[1]));
  }

  private static KeyState createDecoded(Version version) {
    return KeyState.ofWrite(version.withStamp(version.timestampMs(), 0), VersionVector.EMPTY);
  }
}
