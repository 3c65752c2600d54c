package dev.weir.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Which keys the {@code LATEST} option of a put may name. Nodes and the Java client apply it. */
public final class LatestKeyRule {
  private LatestKeyRule() {}

  /** Returns why a put of {@code key} cannot also write {@code latestKey}, or null if it can. */
  public static @Nullable String findViolation(byte[] key, byte[] latestKey) {
    int tagEnd = Slots.findTagEnd(key);
    int latestTagEnd = Slots.findTagEnd(latestKey);
    if (tagEnd < 0
        || latestTagEnd < 0
        || !Arrays.equals(
            key,
            Slots.findTagStart(key),
            tagEnd,
            latestKey,
            Slots.findTagStart(latestKey),
            latestTagEnd)) {
      return "the key and the LATEST key must have the same hash tag, such as {17}";
    }
    return Arrays.equals(key, latestKey) ? "the LATEST key must differ from the key" : null;
  }
}
