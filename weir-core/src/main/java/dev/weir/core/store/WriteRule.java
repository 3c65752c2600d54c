package dev.weir.core.store;

import dev.weir.core.version.Bounds;
import dev.weir.core.version.CrossOriginRule;
import dev.weir.core.version.Dot;
import dev.weir.core.version.DotGenerator;
import dev.weir.core.version.KeyLimits;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.LateMarkers;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.ReplacedOriginals;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriterBranches;
import dev.weir.core.version.WriterEntry;
import dev.weir.protocol.SupersededTerm;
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
    return decideWrite(current, delta, origin, watermarkMs, KeyLimits.DEFAULT);
  }

  public static Decision decideWrite(
      KeyState current, KeyState delta, Origin origin, long watermarkMs, KeyLimits limits) {
    return decideWrite(current, delta, origin, watermarkMs, limits, ReadTime.INITIAL);
  }

  /** {@code readTime} is the latest argument of {@link Store#setReadTime}. */
  public static Decision decideWrite(
      KeyState current,
      KeyState delta,
      Origin origin,
      long watermarkMs,
      KeyLimits limits,
      ReadTime readTime) {
    if (origin == Origin.REPAIR) {
      KeyState repair = LateMarkers.addMovedRetries(current, delta);
      return acceptDelta(current, repair, mergeUnchecked(current, repair));
    }
    Version version = delta.versions().get(0);
    if (!isBelowWatermark(delta, watermarkMs)
        && LateMarkers.hasPreservedCopy(current, version, version.timestampMs())) {
      // The late marker would refuse the retry although its value stays.
      KeyState retry = LateMarkers.moveRetry(current, delta);
      return acceptDelta(current, retry, mergeUnchecked(current, retry));
    }
    KeyState write =
        ReplacedOriginals.extendContext(current, WriterBranches.routeWrite(current, delta));
    return decideClientWrite(current, write, origin, watermarkMs, limits, readTime);
  }

  /**
   * Merges a delta that cannot be refused: a repair, or a logged write that was never decided.
   *
   * @return {@code current} if {@code delta} adds nothing
   */
  public static KeyState mergeUnchecked(KeyState current, KeyState delta) {
    return completeMerge(current, delta, current.merge(delta));
  }

  /**
   * Invariant: a write that changes a key leaves a version at its timestamp or later, because
   * repair finds a change only through a version above the watermark. A superseded write can keep
   * its context or its marker but not its version, and a retry its bound but not its stamp. Each
   * then leaves a tombstone until the watermark passes it. Every node and every replay of one
   * release derives the same one.
   */
  private static KeyState completeMerge(KeyState current, KeyState delta, KeyState joined) {
    KeyState merged =
        CrossOriginRule.freeVersions(
            ReplacedOriginals.removeCopies(ReplacedOriginals.removeCopies(joined, current), delta));
    Version absorbed = findAbsorbedWrite(delta, current, merged);
    if (absorbed == null) {
      absorbed = findAbsorbedWrite(current, delta, merged);
    }
    if (absorbed == null) {
      return merged;
    }
    long horizonMs =
        absorbed.dot().actor().origin().isForeign() ? absorbed.timestampMs() : absorbed.horizonMs();
    Version tombstone =
        Version.ofTombstone(DotGenerator.deriveAbsorbedWriteDot(absorbed), absorbed.writtenAtMs())
            .withStamp(absorbed.timestampMs(), horizonMs);
    return merged.merge(KeyState.ofWrite(tombstone, tombstone.timestampMs(), VersionVector.EMPTY));
  }

  /**
   * Returns the latest version of {@code source}, if it is later than all of {@code merged} and
   * {@code source} has brought its marker to {@code target}, or replaced a value there.
   */
  private static @Nullable Version findAbsorbedWrite(
      KeyState source, KeyState target, KeyState merged) {
    Version latest = findLatestVersion(source);
    Version latestMerged = findLatestVersion(merged);
    if (latest == null
        || (latestMerged != null && latestMerged.timestampMs() >= latest.timestampMs())) {
      return null;
    }
    WriterEntry marker = merged.vector().findEntry(latest.dot());
    WriterEntry known = target.vector().findEntry(latest.dot());
    if (marker != null && (known == null || known.coverBoundMs() < marker.coverBoundMs())) {
      return latest;
    }
    boolean hasReplacedValue =
        !merged.hasVersion(latest.dot())
            && target.versions().stream()
                .filter(version -> version.kind() != Version.Kind.TOMBSTONE)
                .anyMatch(version -> merged.findVersion(version.dot()) == null);
    return hasReplacedValue ? latest : null;
  }

  private static @Nullable Version findLatestVersion(KeyState state) {
    Version latest = null;
    for (int i = 0; i < state.versions().size(); i++) {
      Version version = state.versions().get(i);
      if (latest == null || version.timestampMs() > latest.timestampMs()) {
        latest = version;
      }
    }
    return latest;
  }

  /** A store refuses such a client write, because it may have collected a marker that covers it. */
  public static boolean isBelowWatermark(KeyState write, long watermarkMs) {
    return write.versions().get(0).horizonMs() < watermarkMs;
  }

  /** Returns the refusal of {@code write} if {@code state} has replaced it, or else null. */
  public static @Nullable ApplyResult findRefusal(KeyState state, Version write) {
    if (LateMarkers.hasPreservedCopy(state, write, write.timestampMs())) {
      return null;
    }
    Version version = WriterBranches.routeVersion(state, write);
    Dot coveringDot =
        state.findVersion(version.dot()) == null ? state.vector().findCoveringDot(version) : null;
    return coveringDot == null
        ? findCrossOriginRefusal(state, state, version)
        : createRefusal(state, version, coveringDot);
  }

  /** An earlier attempt has an earlier wall time, so the same marker hides it. */
  private static @Nullable ApplyResult findCrossOriginRefusal(
      KeyState current, KeyState joined, Version version) {
    WriterEntry marker = CrossOriginRule.findHidingMarker(joined, version);
    if (marker == null && WriterBranches.continuesRestart(current, version)) {
      // A replica with a later watermark may have collected the restart, and would free the write.
      marker = CrossOriginRule.findHidingMarker(current.collect(version.horizonMs()), version);
    }
    if (marker == null) {
      WriterEntry remembered = CrossOriginRule.findRememberedMarker(current, version);
      return remembered == null
          ? null
          : ApplyResult.ofSuperseded(
              remembered.dot().epoch(), remembered.dot().sequence(), SupersededTerm.ENDING);
    }
    boolean isPermanent = marker.boundMs() == Bounds.PERMANENT;
    return ApplyResult.ofSuperseded(
        marker.dot().epoch(),
        marker.dot().sequence(),
        isPermanent ? SupersededTerm.PERMANENT : SupersededTerm.TEMPORARY);
  }

  /**
   * No attempt that was stamped before {@code version} has a horizon above its timestamp. One that
   * {@code state} holds is not replaced, although its own marker covers it.
   */
  private static ApplyResult createRefusal(KeyState state, Version version, Dot coveringDot) {
    VersionVector vector = state.vector();
    SupersededTerm term = SupersededTerm.TEMPORARY;
    if (state.findVersion(version.dot()) != null
        || vector.findCoveringDot(version.dot(), version.timestampMs()) == null) {
      term = SupersededTerm.ENDING;
    } else if (vector.findCoveringDot(version.dot(), Bounds.PERMANENT) != null) {
      term = SupersededTerm.PERMANENT;
    }
    return ApplyResult.ofSuperseded(coveringDot.epoch(), coveringDot.sequence(), term);
  }

  private static Decision decideClientWrite(
      KeyState current,
      KeyState write,
      Origin origin,
      long watermarkMs,
      KeyLimits limits,
      ReadTime readTime) {
    Version version = write.versions().get(0);
    if (isBelowWatermark(write, watermarkMs)) {
      return new Decision(ApplyResult.FAILED, current, null);
    }
    // Only the coordinator knows whether it restamped the write, or reused its dot after a
    // rollback.
    Version existing = version.dot().actor().isWriter() ? null : current.findVersion(version.dot());
    if (existing != null && !existing.equals(version)) {
      return new Decision(ApplyResult.DOT_EXISTS, current, null);
    }
    // A floor would drop a passed marker together with those of the sequence that restarted below
    // it.
    KeyState base = write.vector().hasWriterFloor() ? current.collect(watermarkMs) : current;
    KeyState joined = base.merge(write);
    ApplyResult crossOriginRefusal = findCrossOriginRefusal(current, joined, version);
    if (crossOriginRefusal != null) {
      return new Decision(crossOriginRefusal, current, null);
    }
    Decision decision = acceptDelta(base, write, completeMerge(base, write, joined));
    KeyState merged = decision.state();
    Dot coveringDot =
        merged.findVersion(version.dot()) == null ? merged.vector().findCoveringDot(version) : null;
    if (coveringDot != null) {
      ApplyResult refusal = createRefusal(current, version, coveringDot);
      // Another node's copy also has an effect if that node would preserve it.
      boolean isOutlasted =
          current.vector().findCoveringDot(version.dot(), write.getBoundMs(version)) == null
              || LateMarkers.mayPreserveWrite(current.collect(watermarkMs), version);
      return new Decision(isOutlasted ? refusal.toOutlasted() : refusal, current, null);
    }
    // Only repair can preserve a value, so a context with a late marker must arrive that way.
    if (LateMarkers.coversValue(current, watermarkMs, watermarkMs, write)) {
      return new Decision(ApplyResult.FAILED, current, null);
    }
    ApplyResult restartRefusal =
        origin == Origin.CLIENT ? findRestartRefusal(current, version, watermarkMs) : null;
    if (restartRefusal != null) {
      return new Decision(restartRefusal, current, null);
    }
    if (new LimitRule(current, merged, version, limits, readTime).hasTooManySiblings()) {
      return new Decision(ApplyResult.TOO_MANY_SIBLINGS, current, null);
    }
    // The context of the write can bring the higher sequence too.
    long restartBoundMs =
        Math.max(
            current.getReplacingBoundMs(version.dot()), write.getReplacingBoundMs(version.dot()));
    ApplyResult durable =
        restartBoundMs < watermarkMs ? ApplyResult.DURABLE : ApplyResult.ofRestart(restartBoundMs);
    if (merged.countMetadataEntries() <= limits.maxEntryCount() || decision.loggedDelta() == null) {
      return new Decision(durable, merged, decision.loggedDelta());
    }
    // The answer must not depend on whether the store has collected the key yet.
    KeyState collected = merged.collect(watermarkMs);
    return new LimitRule(current.collect(watermarkMs), collected, version, limits, readTime)
            .hasTooMuchMetadata()
        ? new Decision(ApplyResult.TOO_MUCH_METADATA, current, null)
        : new Decision(durable, collected, write);
  }

  /**
   * A writer may restart its sequence only when the watermark has passed the old marker. Until then
   * another node may hold an earlier attempt, whose own marker would replace this write. A writer
   * that has a later marker has restarted already, and continues under {@link
   * ApplyResult#isQuorumEligible}.
   */
  public static @Nullable ApplyResult findRestartRefusal(
      KeyState current, Version version, long watermarkMs) {
    Dot dot = current.vector().findCoveringDot(version.dot(), watermarkMs);
    if (dot == null || current.findVersion(version.dot()) != null) {
      return null;
    }
    return current.vector().hasMarkerAfter(dot.actor(), current.getReplacingBoundMs(version.dot()))
        ? null
        : new ApplyResult(
            ApplyResult.Status.SUPERSEDED_UNTIL_WATERMARK,
            dot.epoch(),
            dot.sequence(),
            SupersededTerm.ENDING);
  }

  @SuppressWarnings("ReferenceEquality") // merge returns its receiver when nothing changes.
  private static Decision acceptDelta(KeyState current, KeyState delta, KeyState merged) {
    return new Decision(ApplyResult.DURABLE, merged, merged == current ? null : delta);
  }
}
