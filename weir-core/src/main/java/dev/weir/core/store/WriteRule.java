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
        ? mergeDelta(current, delta)
        : decideClientWrite(current, delta, origin, watermarkMs);
  }

  /** A store refuses such a client write, because it may have collected a marker that covers it. */
  public static boolean isBelowWatermark(KeyState write, long watermarkMs) {
    return write.versions().get(0).horizonMs() < watermarkMs;
  }

  private static Decision decideClientWrite(
      KeyState current, KeyState write, Origin origin, long watermarkMs) {
    Version version = write.versions().get(0);
    if (isBelowWatermark(write, watermarkMs)) {
      return new Decision(ApplyResult.FAILED, current, null);
    }
    Decision decision = mergeDelta(current, write);
    KeyState merged = decision.state();
    Dot coveringDot =
        merged.findVersion(version.dot()) == null ? merged.vector().findCoveringDot(version) : null;
    if (coveringDot != null) {
      return new Decision(
          ApplyResult.ofSuperseded(coveringDot.epoch(), coveringDot.sequence()), current, null);
    }
    Dot earlierDot =
        origin == Origin.CLIENT ? findUnsettledDot(current, version, watermarkMs) : null;
    if (earlierDot != null) {
      var status = ApplyResult.Status.SUPERSEDED_UNTIL_WATERMARK;
      return new Decision(
          new ApplyResult(status, earlierDot.epoch(), earlierDot.sequence()), current, null);
    }
    long nowMs = version.writtenAtMs();
    int siblingCount = merged.countLiveVersions(nowMs);
    if (siblingCount > Limits.MAX_SIBLING_COUNT
        && siblingCount > current.countLiveVersions(nowMs)) {
      return new Decision(ApplyResult.TOO_MANY_SIBLINGS, current, null);
    }
    if (merged.countMetadataEntries() <= Limits.MAX_METADATA_ENTRY_COUNT
        || decision.loggedDelta() == null) {
      return decision;
    }
    // The answer must not depend on whether the store has collected the key yet.
    KeyState collected = merged.collect(watermarkMs);
    int entryCount = collected.countMetadataEntries();
    return entryCount > Limits.MAX_METADATA_ENTRY_COUNT
            && entryCount > current.collect(watermarkMs).countMetadataEntries()
        ? new Decision(ApplyResult.TOO_MUCH_METADATA, current, null)
        : new Decision(ApplyResult.DURABLE, collected, write);
  }

  /**
   * A writer may restart its sequence only when the watermark has passed the old marker. Until then
   * another node may hold an earlier attempt, whose own marker would replace this write.
   */
  private static @Nullable Dot findUnsettledDot(
      KeyState current, Version version, long watermarkMs) {
    Dot dot = current.vector().findCoveringDot(version.dot(), watermarkMs);
    if (dot == null || current.findVersion(version.dot()) != null) {
      return null;
    }
    boolean hasRestarted =
        current.versions().stream()
            .map(Version::dot)
            .anyMatch(held -> held.actor().equals(dot.actor()) && held.comparePosition(dot) < 0);
    return hasRestarted ? null : dot;
  }

  @SuppressWarnings("ReferenceEquality") // merge returns its receiver when nothing changes.
  private static Decision mergeDelta(KeyState current, KeyState delta) {
    KeyState merged = current.merge(delta);
    return new Decision(ApplyResult.DURABLE, merged, merged == current ? null : delta);
  }
}
