package dev.weir.core.version;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes what replaces a value also replace the copy that {@link LateMarkers} writes of it.
 *
 * <p>A state <em>has replaced</em> an original if it has its marker, but neither its version nor a
 * higher sequence. Only a context leaves that, unless the state has collected the higher sequence.
 * That is impossible if the higher marker outlasts the original's, because it then prunes it, and
 * before the higher marker's bound.
 *
 * <p>Invariant: only a key with a late marker gets an entry in another branch.
 */
public final class ReplacedOriginals {
  private ReplacedOriginals() {}

  /** Returns a client's {@code write}, which also covers the copies of the originals it covers. */
  public static KeyState extendContext(KeyState current, KeyState write) {
    if (!current.vector().hasOrigins()) {
      return write;
    }
    List<Version> copies =
        current.versions().stream().filter(it -> findReplacedMarker(write, it) != null).toList();
    KeyState extended =
        write.merge(StateParts.isolateVersions(current, copies).retainVersions(it -> false));
    // The marker of a copy in current refuses a lower sequence that was routed to its branch.
    return extended.versions().isEmpty() ? write : extended;
  }

  /**
   * Returns {@code merged} without the copies whose originals {@code operand}, which is a part of
   * it, has replaced. A copy without a writer is traced through its original's marker in {@code
   * operand}, and removed if the merge brings a later sequence of that writer.
   *
   * @return {@code merged} if there are none
   */
  public static KeyState removeCopies(KeyState merged, KeyState operand) {
    return removeCopiesWithoutWriter(removeBranchCopies(merged, operand), operand);
  }

  private static KeyState removeCopiesWithoutWriter(KeyState merged, KeyState operand) {
    if (merged.versions().size() < 2 || !hasCopyWithoutWriter(merged)) {
      return merged;
    }
    Set<Dot> replacedDots = new HashSet<>();
    for (Version successor : merged.versions()) {
      Dot dot = successor.dot();
      WriterEntry successorMarker = merged.vector().findEntry(dot);
      if (successorMarker != null
          && dot.actor().origin().isLocal()
          && !operand.hasVersion(dot)
          && operand.vector().findCoverage(dot.actor()) instanceof WriterCoverage writer) {
        for (WriterEntry marker : writer.markers) {
          Version copy = merged.findVersion(LateMarkers.deriveDotWithoutWriter(marker.dot()));
          if (copy != null
              && dot.comparePosition(marker.dot()) > 0
              && successorMarker.timestampMs() > copy.timestampMs()) {
            replacedDots.add(copy.dot());
          }
        }
      }
    }
    return replacedDots.isEmpty()
        ? merged
        : merged.retainVersions(it -> !replacedDots.contains(it.dot()));
  }

  private static boolean hasCopyWithoutWriter(KeyState state) {
    for (int i = 0; i < state.versions().size(); i++) {
      Actor actor = state.versions().get(i).dot().actor();
      if (!actor.isWriter() && actor.id().length == Long.BYTES) {
        return true;
      }
    }
    return false;
  }

  private static KeyState removeBranchCopies(KeyState merged, KeyState operand) {
    if (!merged.vector().hasSharedActorId()) {
      return merged;
    }
    KeyState result =
        merged.retainVersions(
            version -> {
              WriterEntry marker = findReplacedMarker(operand, version);
              return marker == null || merged.vector().findEntry(marker.dot()) != null;
            });
    return result.versions().size() == merged.versions().size() ? merged : result;
  }

  /**
   * Returns, in the branch of the copies, the markers of the originals that {@code copy} has
   * replaced and that a late marker of {@code other} covers. A replica that missed the context
   * would otherwise bring its value back as a copy.
   *
   * @param completeMs the time to which {@code copy} is complete, or 0 if that is unknown
   * @param nowMs the stamp clock's time, which no watermark has passed
   */
  public static KeyState preserveMarkers(
      KeyState copy, long completeMs, long nowMs, KeyState other) {
    List<WriterCoverage> moved = new ArrayList<>(0);
    for (Coverage coverage : copy.vector().coverages) {
      if (coverage instanceof WriterCoverage writer
          && writer.actor().origin().isLocal()
          && other.vector().findCoverage(writer.actor()) instanceof WriterCoverage otherWriter) {
        Dot highestDot = otherWriter.markers.get(otherWriter.markers.size() - 1).dot();
        for (WriterEntry marker : writer.markers) {
          // A moved marker must cover no restart that a restore or another late marker has spared.
          if (highestDot.comparePosition(marker.dot()) > 0
              && isReplaced(copy, marker)
              && !marker.hasLimitedCoverBound()
              && copy.vector().listOtherOrigins(writer.actor()).isEmpty()
              && listLateMarkers(otherWriter, marker, completeMs, other).stream()
                  .anyMatch(it -> provesContext(copy, marker, it, nowMs))) {
            moved.add(
                WriterCoverage.of(
                    new WriterEntry(
                        LateMarkers.moveDot(marker.dot()),
                        marker.timestampMs(),
                        marker.boundMs(),
                        marker.boundMs(),
                        marker.expiresAtMs())));
          }
        }
      }
    }
    return moved.isEmpty()
        ? KeyState.EMPTY
        : new KeyState(VersionVector.of(moved, PrunedVersionBounds.NONE), List.of());
  }

  /** A copy of the original in {@code other} also shows that its earlier markers were late. */
  private static List<WriterEntry> listLateMarkers(
      WriterCoverage otherWriter, WriterEntry original, long completeMs, KeyState other) {
    long endMs =
        other.hasVersion(LateMarkers.moveDot(original.dot()))
            ? original.timestampMs()
            : Math.min(completeMs, original.timestampMs());
    return otherWriter.markers.stream()
        .filter(it -> it.dot().comparePosition(original.dot()) > 0 && it.timestampMs() < endMs)
        .toList();
  }

  /**
   * Returns false if {@code copy} may have dropped the original for {@code late} and collected it.
   */
  private static boolean provesContext(
      KeyState copy, WriterEntry original, WriterEntry late, long nowMs) {
    return !original.outlasts(late)
        || (nowMs < Math.min(late.coverBoundMs(), late.localBoundMs())
            && copy.versions().stream().anyMatch(it -> it.timestampMs() > original.timestampMs()));
  }

  /** Returns the marker of the original of {@code copy}, if {@code state} has replaced it. */
  private static @Nullable WriterEntry findReplacedMarker(KeyState state, Version copy) {
    Dot original = LateMarkers.findOriginalDot(copy.dot());
    WriterEntry marker = original == null ? null : state.vector().findEntry(original);
    return marker != null && marker.coverBoundMs() >= copy.horizonMs() && isReplaced(state, marker)
        ? marker
        : null;
  }

  private static boolean isReplaced(KeyState state, WriterEntry marker) {
    Dot dot = marker.dot();
    return !state.hasVersion(dot)
        && dot.equals(state.vector().findCoveringDot(dot, Bounds.NONE))
        && state.vector().findEntry(LateMarkers.moveDot(dot)) == null;
  }
}
