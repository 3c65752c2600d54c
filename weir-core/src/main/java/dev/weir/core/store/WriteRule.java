package dev.weir.core.store;

import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.protocol.Limits;
import org.jspecify.annotations.Nullable;

/** Decides what a delta does to a key. Every {@link Store} calls it. */
public final class WriteRule {
  /**
   * What to store and what to answer.
   *
   * @param result the answer, due when {@code state} is durable
   * @param state the key's new state. Versions that come from the delta keep their values.
   * @param loggedDelta what a replay must merge to reach {@code state}; null if nothing changed
   */
  public record Decision(ApplyResult result, KeyState state, @Nullable KeyState loggedDelta) {}

  private WriteRule() {}

  public static Decision decideWrite(
      KeyState current, KeyState delta, Origin origin, long watermarkMs) {
    return origin == Origin.REPAIR
        ? mergeDelta(current, dropCollectedVersions(current, delta, watermarkMs))
        : decideClientWrite(current, delta, watermarkMs);
  }

  /**
   * Removes from {@code delta} what it would change below the watermark. The store once held every
   * acknowledged write there, so such a change was replaced and collected, or never acknowledged.
   * The replacements that it made must not take effect either.
   */
  public static KeyState dropCollectedVersions(KeyState current, KeyState delta, long watermarkMs) {
    KeyState retained = delta.collect(watermarkMs);
    // The sender may lack an old tombstone or expired version only because it has collected it.
    boolean changesOldWrites =
        retained.replacedVersionBefore(current, watermarkMs)
            && retained.replacedVersionBefore(
                current.retainVersions(
                    it -> it.isLive(watermarkMs) || it.timestampMs() >= watermarkMs),
                watermarkMs);
    for (Version version : retained.versions()) {
      changesOldWrites |= version.timestampMs() < watermarkMs && current.lacksVersion(version);
    }
    if (changesOldWrites) {
      retained = retained.discardWritesBefore(watermarkMs);
    }
    return retained.versions().isEmpty() ? KeyState.EMPTY : retained;
  }

  private static Decision decideClientWrite(KeyState current, KeyState write, long watermarkMs) {
    Version version = write.versions().get(0);
    Dot dot = version.dot();
    if (version.timestampMs() < watermarkMs) {
      return new Decision(ApplyResult.FAILED, current, null);
    }
    if (dot.actor().isWriter() && current.hasReplaced(dot)) {
      long currentSequence = current.vector().getSequence(dot.actor()).orElseThrow();
      return new Decision(
          new ApplyResult(ApplyResult.Status.SUPERSEDED, currentSequence), current, null);
    }
    Decision decision = mergeDelta(current, write);
    int siblingCount = decision.state().countLiveVersions(version.timestampMs());
    if (siblingCount > Limits.MAX_SIBLING_COUNT
        && siblingCount > current.countLiveVersions(version.timestampMs())) {
      return new Decision(ApplyResult.TOO_MANY_SIBLINGS, current, null);
    }
    return decision;
  }

  @SuppressWarnings("ReferenceEquality") // merge returns its receiver when nothing changes.
  private static Decision mergeDelta(KeyState current, KeyState delta) {
    KeyState merged = current.merge(delta);
    return new Decision(ApplyResult.DURABLE, merged, merged == current ? null : delta);
  }
}
