package dev.weir.core.admin;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a node's clients have sent in the last 10 to 20 s, and where its slow requests have waited.
 *
 * @param slowWrites null unless over 1% of the writes have been slow in each of three such windows
 * @param slowestStage the stage in which slow requests spent the most time, or null without any
 * @param topUsers the few with the most requests
 */
public record RequestLoad(
    @Nullable SlowWrites slowWrites, @Nullable Stage slowestStage, List<UserRate> topUsers) {
  public static final RequestLoad NONE = new RequestLoad(null, null, List.of());

  /** A part of a request's time in one process. */
  public enum Stage {
    QUEUE("for the node's CPU"),
    ORDER("behind earlier commands on their keys or connections"),
    DISK("for the node's disk"),
    REPLICAS("for replicas");

    final String description;

    Stage(String description) {
      this.description = description;
    }

    @JsonValue
    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** In the last complete window, this share of the writes took over {@code thresholdMs}. */
  public record SlowWrites(double share, long thresholdMs) {}

  /** Counts keys, and pages as one request each. */
  public record UserRate(String user, double requestsPerSecond) {}
}
