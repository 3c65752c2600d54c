package dev.weir.core.store;

import dev.weir.core.version.Bounds;
import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyLimits;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.OriginRules;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriterEntry;
import dev.weir.protocol.SupersededTerm;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a delta does to a key. Every {@link Store} calls it.
 *
 * <p>Another node's state is always joined. A client write is <em>admitted</em> unless it is below
 * the watermark, the join would not leave it current, or it exceeds a limit.
 */
public final class WriteRule {
  /**
   * What to store and what to answer.
   *
   * @param result the answer, due when {@code state} is durable
   * @param state the key's new state. Versions that come from the delta keep their values.
   * @param loggedDelta what {@link #mergeUnchecked} turns into {@code state}; null if nothing
   *     changed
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
      return acceptDelta(current, delta, mergeUnchecked(current, delta));
    }
    if (isBelowWatermark(delta, watermarkMs)) {
      return new Decision(ApplyResult.FAILED, current, null);
    }
    if (delta.isSingleWriteReplacing(current)) {
      return new Decision(ApplyResult.DURABLE, delta, delta);
    }
    KeyState write = addObservedRemovals(current, OriginRules.routeWrite(current, delta));
    return admitWrite(current, write, watermarkMs, limits, readTime);
  }

  /**
   * Joins a delta that cannot be refused: a repair, or a logged one.
   *
   * @return {@code current} if {@code delta} adds nothing
   */
  public static KeyState mergeUnchecked(KeyState current, KeyState delta) {
    return completeJoin(current, delta, current.merge(delta));
  }

  /** Returns what a store keeps of {@code joined}, which is the join of the other two states. */
  static KeyState completeJoin(KeyState current, KeyState delta, KeyState joined) {
    return AbsorbedWrites.addTombstone(
        current, delta, OriginRules.removeVersions(current, delta, joined));
  }

  /** A store refuses such a client write, because it may have collected an entry that covers it. */
  public static boolean isBelowWatermark(KeyState write, long watermarkMs) {
    return write.versions().get(0).horizonMs() < watermarkMs;
  }

  /** Returns the refusal of {@code version} if {@code state} has replaced it, or else null. */
  public static @Nullable ApplyResult findRefusal(KeyState state, Version version) {
    Version routed = OriginRules.routeVersion(state, version);
    Dot coveringDot =
        state.hasVersion(routed.dot()) ? null : state.vector().findCoveringDot(routed);
    return coveringDot == null
        ? findCrossOriginRefusal(state, state, routed)
        : createRefusal(state, routed, coveringDot);
  }

  /**
   * Adds to the context of {@code write} its writer's earlier current versions that outlast it. A
   * retry of such a version then stays replaced for its own period, not only for that of {@code
   * write}. The join alone cannot do that: it does not know which write was stored first.
   */
  private static KeyState addObservedRemovals(KeyState current, KeyState write) {
    Version version = write.versions().get(0);
    KeyState extended = write;
    for (int i = 0; i < current.versions().size(); i++) {
      Version held = current.versions().get(i);
      if (held.dot().actor().isWriter()
          && held.dot().actor().equals(version.dot().actor())
          && held.dot().comparePosition(version.dot()) < 0
          && held.horizonMs() <= version.timestampMs()
          && current.getBoundMs(held) > write.getBoundMs(version)) {
        var context = VersionVector.of(current.vector().isolateEntry(held));
        extended = extended.merge(new KeyState(context, List.of()));
      }
    }
    return extended;
  }

  private static Decision admitWrite(
      KeyState current, KeyState write, long watermarkMs, KeyLimits limits, ReadTime readTime) {
    Version version = write.versions().get(0);
    // Only the coordinator knows whether it restamped the write, or reused its dot after a
    // rollback.
    Version existing = version.dot().actor().isWriter() ? null : current.findVersion(version.dot());
    if (existing != null && !existing.equals(version)) {
      return new Decision(ApplyResult.DOT_EXISTS, current, null);
    }
    // A writer floor would drop a passed entry together with those of a restart below it.
    KeyState base =
        write.vector().hasWriterFloor()
            ? collectState(current, version, watermarkMs, readTime)
            : current;
    KeyState joined = base.merge(write);
    ApplyResult refusal = findCrossOriginRefusal(current, joined, version);
    if (refusal != null) {
      return new Decision(refusal, current, null);
    }
    KeyState merged = completeJoin(base, write, joined);
    Dot coveringDot =
        merged.hasVersion(version.dot()) ? null : merged.vector().findCoveringDot(version);
    if (coveringDot != null) {
      refusal = createRefusal(current, version, coveringDot);
      boolean isOutlasted =
          current.vector().findCoveringDot(version.dot(), write.getBoundMs(version)) == null;
      return new Decision(isOutlasted ? refusal.toOutlasted() : refusal, current, null);
    }
    if (new LimitRule(current, merged, version, limits, readTime).hasTooManySiblings()) {
      return new Decision(ApplyResult.TOO_MANY_SIBLINGS, current, null);
    }
    Decision decision = acceptDelta(base, write, merged);
    if (merged.countMetadataEntries() <= limits.maxEntryCount() || decision.loggedDelta() == null) {
      return decision;
    }
    // The answer must not depend on whether the store has collected the key yet.
    KeyState collected = collectState(merged, version, watermarkMs, readTime);
    return new LimitRule(
                collectState(current, version, watermarkMs, readTime),
                collected,
                version,
                limits,
                readTime)
            .hasTooMuchMetadata()
        ? new Decision(ApplyResult.TOO_MUCH_METADATA, current, null)
        : new Decision(ApplyResult.DURABLE, collected, decision.loggedDelta());
  }

  /** No attempt that was stamped before {@code version} has a horizon above its timestamp. */
  private static ApplyResult createRefusal(KeyState state, Version version, Dot coveringDot) {
    VersionVector vector = state.vector();
    SupersededTerm term = SupersededTerm.TEMPORARY;
    if (vector.findCoveringDot(version.dot(), version.timestampMs()) == null) {
      term = SupersededTerm.ENDING;
    } else if (vector.findCoveringDot(version.dot(), Bounds.PERMANENT) != null) {
      term = SupersededTerm.PERMANENT;
    }
    return createRefusal(coveringDot, term);
  }

  private static ApplyResult createRefusal(Dot coveringDot, SupersededTerm term) {
    return ApplyResult.ofSuperseded(coveringDot.epoch(), coveringDot.sequence(), term);
  }

  private static @Nullable ApplyResult findCrossOriginRefusal(
      KeyState current, KeyState joined, Version version) {
    WriterEntry hiding = OriginRules.findHidingEntry(current, joined, version);
    if (hiding != null) {
      boolean isPermanent = hiding.boundMs() == Bounds.PERMANENT;
      return createRefusal(
          hiding.dot(), isPermanent ? SupersededTerm.PERMANENT : SupersededTerm.TEMPORARY);
    }
    WriterEntry ending = OriginRules.findEndingEntry(current, version);
    return ending == null ? null : createRefusal(ending.dot(), SupersededTerm.ENDING);
  }

  @SuppressWarnings("ReferenceEquality") // merge returns its receiver when nothing changes.
  private static Decision acceptDelta(KeyState current, KeyState delta, KeyState merged) {
    return new Decision(ApplyResult.DURABLE, merged, merged == current ? null : delta);
  }

  /** After a jump of the stamp clock, the watermark can pass the bound of a live value. */
  private static KeyState collectState(
      KeyState state, Version write, long watermarkMs, ReadTime readTime) {
    return state.collect(state.limitWatermark(watermarkMs, readTime.withTimesOf(write)::isLive));
  }
}
