package dev.weir.core.migration;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.weir.core.clock.AgeSnapshot;
import dev.weir.core.clock.ClockSkip;
import dev.weir.core.clock.SavedClock;
import dev.weir.core.codec.Codec;
import dev.weir.core.version.LegacyExpiry;
import dev.weir.core.version.LegacyExpiry.Downtime;
import dev.weir.core.version.LegacyExpiry.Lag;
import dev.weir.core.version.LegacyExpiry.Restores;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the clock blobs of releases 0.2.0 to 0.4.1. The clock keeps its value, because members of
 * the earlier release go on stamping writes during the upgrade (journal/cluster-clock.md).
 */
public final class Format4Clock {
  private static final JsonMapper MAPPER = new JsonMapper();
  private static final Codec<JsonNode> CODEC = Codec.json(MAPPER, JsonNode.class);

  private Format4Clock() {}

  /** Decodes a blob of any release. {@code countsDowntime} is {@code ttl.count_downtime}. */
  public static SavedClock decodeClock(byte @Nullable [] bytes, boolean countsDowntime) {
    if (bytes == null) {
      return SavedClock.NOT_STARTED;
    }
    JsonNode blob = CODEC.fromBytes(bytes);
    return blob.has("legacyExpiry")
        ? SavedClock.CODEC.fromBytes(bytes)
        : convertClock(blob, countsDowntime);
  }

  private static SavedClock convertClock(JsonNode blob, boolean countsDowntime) {
    long stampMs = blob.path("stampMs").asLong();
    long horizonMs = blob.path("horizonMs").asLong();
    JsonNode timeline = blob.path("timeline");
    SavedClock.HostTime hostTime =
        MAPPER.convertValue(blob.get("hostTime"), SavedClock.HostTime.class);
    AgeSnapshot ages = MAPPER.convertValue(blob.get("ages"), AgeSnapshot.class);
    long offsetMs =
        hostTime == null
            ? blob.path("downtime").path("offsetMs").asLong()
            : stampMs - hostTime.wallMs();
    return new SavedClock(
        stampMs,
        /* measuredMs= */ stampMs,
        horizonMs,
        blob.path("horizonFloorMs").asLong(),
        offsetMs,
        new ClockSkip(stampMs, /* skippedMs= */ 0),
        /* isStopped= */ false,
        timeline.path("unconfirmed").isNull(),
        hostTime,
        ages != null
            ? ages
            : AgeSnapshot.ofStamps(
                horizonMs, stampMs - timeline.path("lag").path("lagMs").asLong()),
        blob.path("uptimeMs").asLong(),
        /* uptimeId= */ 0,
        convertExpiry(blob, offsetMs, countsDowntime),
        convertUnconfirmed(timeline.path("unconfirmed")));
  }

  private static LegacyExpiry convertExpiry(JsonNode blob, long offsetMs, boolean countsDowntime) {
    Downtime last = findLastDowntime(blob, offsetMs);
    List<Downtime> downtimes = new ArrayList<>();
    if (countsDowntime && last.endStampMs() != 0) {
      for (JsonNode entry : blob.path("offsets").path("entries")) {
        if (entry.path("startStampMs").asLong() < last.endStampMs()) {
          downtimes.add(
              new Downtime(entry.path("startStampMs").asLong(), entry.path("offsetMs").asLong()));
        }
      }
      downtimes.add(last);
      downtimes.add(convertDowntime(blob.path("downtime")));
    }
    Restores restores =
        blob.hasNonNull("restores")
            ? MAPPER.convertValue(blob.get("restores"), Restores.class)
            : Restores.NONE;
    // Imports counted every later outage, whatever the setting.
    if (!countsDowntime
        && restores.maxStampMs() != 0
        && last.endStampMs() > restores.maxStampMs()) {
      long leastOffsetMs = Math.min(restores.offsetMs(), last.offsetMs());
      restores = new Restores(restores.minStampMs(), restores.maxStampMs(), leastOffsetMs);
    }
    var expiry =
        new LegacyExpiry(
            List.of(),
            downtimes,
            blob.path("downtime").path("importEndStampMs").asLong(),
            restores);
    for (Lag lag : convertLags(blob.path("timeline").path("lag"))) {
      expiry = expiry.addLag(lag);
    }
    return expiry;
  }

  /** Reads counted an outage that not all members had confirmed yet. */
  private static Downtime findLastDowntime(JsonNode blob, long offsetMs) {
    Downtime recorded = convertDowntime(blob.path("downtime"));
    long outageEndMs = blob.path("outageEndStampMs").asLong();
    if (!blob.path("mayHaveStopped").asBoolean()) {
      return recorded;
    }
    Downtime measured = convertDowntime(blob.path("assumedOutage"));
    return new Downtime(
        Math.max(
            recorded.endStampMs(), outageEndMs != 0 ? outageEndMs : blob.path("stampMs").asLong()),
        measured.endStampMs() != 0 ? measured.offsetMs() : offsetMs);
  }

  private static Downtime convertDowntime(JsonNode downtime) {
    return new Downtime(downtime.path("endStampMs").asLong(), downtime.path("offsetMs").asLong());
  }

  /** Ignores the receipts and proofs that exempted single writes, which then expire late. */
  private static List<Lag> convertLags(JsonNode lag) {
    long maxLagMs = lag.path("lagMs").asLong();
    long offsetMs = lag.path("offsetMs").asLong();
    List<Lag> lags = new ArrayList<>();
    for (JsonNode source : lag.path("sources")) {
      long lagMs =
          Math.max(
              source.path("measuredMs").asLong(),
              source.path("isFinal").asBoolean() ? 0 : source.path("maxLagMs").asLong());
      lags.add(new Lag(convertWrites(source.path("writes")), Math.min(lagMs, maxLagMs), offsetMs));
    }
    if (lags.isEmpty() && maxLagMs != 0) {
      lags.add(new Lag(convertWrites(lag.path("writes")), maxLagMs, offsetMs));
    }
    return lags;
  }

  private static @Nullable Lag convertUnconfirmed(JsonNode unconfirmed) {
    LegacyExpiry.Writes writes = convertWrites(unconfirmed.path("writes"));
    return writes.minStampMs() > writes.maxStampMs()
        ? null
        : new Lag(writes, 0, writes.maxOffsetMs())
            .addJump(unconfirmed.path("earlierLagMs").asLong());
  }

  private static LegacyExpiry.Writes convertWrites(JsonNode range) {
    return new LegacyExpiry.Writes(
        range.path("minStampMs").asLong(Long.MAX_VALUE),
        range.path("maxStampMs").asLong(),
        range.path("minOffsetMs").asLong(Long.MIN_VALUE),
        range.path("maxOffsetMs").asLong(),
        range.path("timelineTags").path("min").asLong(Long.MIN_VALUE),
        range.path("timelineTags").path("max").asLong(Long.MAX_VALUE));
  }
}
