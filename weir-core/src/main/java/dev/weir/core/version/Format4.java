package dev.weir.core.version;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The merge of releases 0.2.0 to 0.4.1, for the replay of their log records. It differs from {@link
 * KeyState#merge} in two ways: of two attempts of one write the earlier one wins, and a superseded
 * write is removed until its own bound.
 */
public final class Format4 {
  /** Release 0.3.0 added this to the TTL of some writes, which is otherwise in whole seconds. */
  private static final long LAG_FLAG_MS = 1;

  private static final Comparator<Version> ATTEMPT_ORDER =
      Comparator.comparingLong((Version it) -> it.getTtlMs() - getLagFlagMs(it))
          .reversed()
          .thenComparingLong(it -> isImported(it) ? it.writtenAtMs() : 0)
          .thenComparingLong(Version::timestampMs)
          .thenComparingLong(Version::writtenAtMs)
          .thenComparingLong(it -> -getLagFlagMs(it))
          .thenComparing(it -> it.kind() == Version.Kind.EXPIRED);

  private Format4() {}

  /** Returns {@code state} if {@code delta} adds nothing. */
  public static KeyState mergeStates(KeyState state, KeyState delta) {
    if (state.isEmpty() || state.vector().isReplacedBy(delta.vector())) {
      return state.merge(delta);
    }
    PrunedVersionBounds floors = state.vector().floors.merge(delta.vector().floors);
    KeyState left = state.applyFloors(floors);
    KeyState right = delta.applyFloors(floors);
    var vector =
        new VersionVector(
            SortedLists.mergeLists(
                left.vector().coverages,
                right.vector().coverages,
                Comparator.comparing(Coverage::actor),
                Format4::mergeCoverages),
            floors);
    List<Version> versions = new ArrayList<>();
    boolean changesKind = false;
    for (Version version : left.versions()) {
      Version copy = right.findVersion(version.dot());
      Version merged = copy == null ? version : mergeAttempts(left, version, right, copy);
      if (copy == null ? !right.vector().covers(version) : !isBelowHigherEntry(vector, merged)) {
        versions.add(merged);
        changesKind |= merged.kind() != version.kind();
      }
    }
    right.versions().stream()
        .filter(it -> !left.hasVersion(it.dot()) && !left.vector().covers(it))
        .forEach(versions::add);
    versions.sort(Comparator.comparing(Version::dot));
    var merged = new KeyState(vector, versions);
    return !changesKind && merged.equals(state) ? state : merged;
  }

  private static boolean isBelowHigherEntry(VersionVector vector, Version version) {
    Dot coveringDot = vector.findCoveringDot(version);
    return coveringDot != null && !coveringDot.equals(version.dot());
  }

  private static Coverage mergeCoverages(Coverage left, Coverage right) {
    if (left instanceof WriterCoverage writer && right instanceof WriterCoverage other) {
      return WriterCoverage.of(
          SortedLists.mergeLists(
              writer.entries,
              other.entries,
              Comparator.comparing(WriterEntry::dot),
              Format4::mergeEntries));
    }
    return left.merge(right);
  }

  private static WriterEntry mergeEntries(WriterEntry left, WriterEntry right) {
    if (left.outlasts(right) || right.outlasts(left)) {
      return left.outlasts(right) ? left : right;
    }
    if (left.timestampMs() != right.timestampMs()) {
      return left.timestampMs() < right.timestampMs() ? left : right;
    }
    return left.merge(right).withLocalBound(Math.min(left.localBoundMs(), right.localBoundMs()));
  }

  /** An attempt after the other's bound is a new write. */
  private static Version mergeAttempts(
      KeyState left, Version leftCopy, KeyState right, Version rightCopy) {
    if (!left.vector().covers(rightCopy)) {
      return rightCopy;
    }
    if (!right.vector().covers(leftCopy)) {
      return leftCopy;
    }
    Version first = ATTEMPT_ORDER.compare(leftCopy, rightCopy) <= 0 ? leftCopy : rightCopy;
    return first.withStamp(
        first.timestampMs(), Math.min(leftCopy.horizonMs(), rightCopy.horizonMs()));
  }

  private static long getLagFlagMs(Version version) {
    return version.getTtlMs() % 1_000 == LAG_FLAG_MS ? LAG_FLAG_MS : 0;
  }

  private static boolean isImported(Version version) {
    ClusterOrigin origin = version.dot().actor().origin();
    return origin.isForeign() || origin.branch() < 0;
  }
}
