package dev.weir.core.coordinator;

import dev.weir.core.version.ContextToken;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadContext;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import dev.weir.protocol.ReadSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What a client sees of a key.
 *
 * @param context the token, in ASCII, that covers what this read saw
 * @param siblings the live versions with their values, newest first
 */
public record ReadResult(byte[] context, List<Version> siblings, ReadSource source) {
  /** The error of a quorum read for which {@link KeyState#hasUnsettledRestart} holds. */
  public static final String UNSETTLED_RESTART_MESSAGE =
      "a writer restarted its sequence before the key had forgotten the higher one; retry when the watermark has passed it, or read with STALE";

  private static final Comparator<Version> NEWEST_FIRST =
      Comparator.comparingLong(Version::writtenAtMs).thenComparing(Version::dot).reversed();

  public static ReadResult of(
      long clusterId, Key key, KeyState state, long watermarkMs, ReadTime time, ReadSource source) {
    List<Version> siblings = new ArrayList<>(state.dropPassedVersions(watermarkMs).versions());
    siblings.removeIf(version -> !time.isLive(version));
    siblings.sort(NEWEST_FIRST);
    return new ReadResult(
        ContextToken.encode(clusterId, key, ReadContext.createContext(state, watermarkMs, time)),
        siblings,
        source);
  }
}
