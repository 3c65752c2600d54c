package dev.weir.core.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.core.clock.SavedClock;
import dev.weir.core.codec.Codec;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.LegacyExpiry;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Release 0.4.1 wrote this blob after an outage of ten days, a lag and several restores. */
class Format4ClockTest {
  private static final long STAMP_MS = 1_578_269_124_893L;
  private static final long OUTAGE_END_MS = 1_578_269_034_496L;
  private static final long OFFSET_MS = -863_768_571L;
  private static final long LAG_MS = 18_078;
  private static final long LAGGING_STAMP_MS = 1_578_269_047_000L;
  private static final int LAGGING_TAG = 2_016_043_777;
  private static final int CLIENT_TAG = 2;
  private static final long TTL_MS = 3_600_000;

  private final ObjectNode blob;

  Format4ClockTest() throws IOException {
    blob =
        (ObjectNode)
            new JsonMapper().readTree(getClass().getResource("clock-0.4.1.json").openStream());
  }

  @Test
  void clockKeepsItsValueAndItsOffsetFromWallTime() {
    SavedClock clock = decodeBlob(true);

    assertThat(clock.stampMs()).isEqualTo(STAMP_MS);
    assertThat(clock.offsetMs()).isBetween(OFFSET_MS - 10, OFFSET_MS + 10);
    assertThat(clock.isConfirmed()).isTrue();
    assertThat(clock.uptimeMs()).isEqualTo(278_146);
    assertThat(clock.ages().ranges()).isNotEmpty();
    assertThat(Format4Clock.decodeClock(SavedClock.CODEC.toBytes(clock), false)).isEqualTo(clock);
  }

  @Test
  void outageCountsOnlyForEarlierValuesAndWithTheSetting() {
    Version earlier = createValue(OUTAGE_END_MS - 1, 0, CLIENT_TAG);
    Version later = createValue(OUTAGE_END_MS, OFFSET_MS + TTL_MS, CLIENT_TAG);

    assertThat(getShiftMs(earlier, true)).isEqualTo(OFFSET_MS);
    assertThat(getShiftMs(earlier, false)).isZero();
    assertThat(getShiftMs(later, true)).isZero();
  }

  @Test
  void slowWallClockOfAWriteAddsNothingToTheOutage() {
    assertThat(getShiftMs(createValue(OUTAGE_END_MS - 1, TTL_MS, CLIENT_TAG), true))
        .isEqualTo(OFFSET_MS);
  }

  @Test
  void outageThatNotAllMembersHaveConfirmedCounts() {
    blob.put("mayHaveStopped", true).put("outageEndStampMs", STAMP_MS);
    blob.putObject("assumedOutage").put("endStampMs", STAMP_MS).put("offsetMs", OFFSET_MS - 5_000);

    assertThat(getShiftMs(createValue(STAMP_MS - 1, OFFSET_MS, CLIENT_TAG), true))
        .isEqualTo(-5_000);
  }

  @Test
  void lagAppliesOnlyToTheWritesOfItsTimeline() {
    long offsetMs = -863_786_146L;

    assertThat(getShiftMs(createValue(LAGGING_STAMP_MS, offsetMs, LAGGING_TAG), true))
        .isEqualTo(LAG_MS);
    assertThat(getShiftMs(createValue(LAGGING_STAMP_MS, offsetMs, CLIENT_TAG), true)).isZero();
  }

  @Test
  void importKeepsItsAbsoluteExpiryTime() {
    long stampMs = OUTAGE_END_MS + 59_000;
    long ageMs = 600_000;

    assertThat(getShiftMs(createValue(stampMs, OFFSET_MS + ageMs, /* tag= */ 0), true))
        .isBetween(-ageMs - 10, -ageMs + 10);
    assertThat(getShiftMs(createValue(stampMs, OFFSET_MS + ageMs, CLIENT_TAG), true)).isZero();
  }

  @Test
  void laterImportWithTheSameWriteStampIsNotShifted() {
    Version imported = createValue(OUTAGE_END_MS - 1, 0, /* tag= */ 0).withArrival(STAMP_MS);

    assertThat(getShiftMs(imported, true)).isZero();
  }

  @Test
  void blobOfRelease020HasNoRecords() {
    blob.retain(List.of("stampMs", "horizonMs", "horizonFloorMs"));

    SavedClock clock = decodeBlob(true);

    assertThat(clock.stampMs()).isEqualTo(STAMP_MS);
    assertThat(clock.isConfirmed()).isFalse();
    assertThat(clock.legacyExpiry()).isEqualTo(LegacyExpiry.NONE);
    assertThat(clock.pendingLag()).isNull();
  }

  @Test
  void recordsOfTwoNodesMergeInEitherOrder() {
    LegacyExpiry complete = decodeBlob(true).legacyExpiry();
    blob.remove(List.of("timeline", "restores"));
    LegacyExpiry partial = decodeBlob(true).legacyExpiry();

    assertThat(partial).isNotEqualTo(complete);
    assertThat(List.of(partial.merge(complete), complete.merge(partial))).containsOnly(complete);
  }

  private SavedClock decodeBlob(boolean countsDowntime) {
    return Format4Clock.decodeClock(Codec.json(JsonNode.class).toBytes(blob), countsDowntime);
  }

  /** Returns how far the blob's records move the expiry stamp of {@code version}. */
  private long getShiftMs(Version version, boolean countsDowntime) {
    var time =
        new ReadTime(0, 0, 0, ReadTime.UNKNOWN_SKIP, decodeBlob(countsDowntime).legacyExpiry());
    return time.getExpiryStampMs(version) - version.getExpiryStampMs();
  }

  /** {@code offsetMs} is the stamp minus the wall time of the write. */
  private static Version createValue(long stampMs, long offsetMs, int tag) {
    var dot = new Dot(new Actor(true, new byte[1]), 1, 0);
    long wallMs = stampMs - offsetMs;
    return Version.ofValue(dot, wallMs, wallMs + TTL_MS, new byte[1])
        .withStamp(stampMs, stampMs)
        .withTimelineTag(tag);
  }
}
