package dev.weir.core.version;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Moves the entries and versions of a state to other origins. */
public final class OriginMapper {
  private OriginMapper() {}

  /** Moves all actors and floors. */
  public static KeyState mapOrigins(KeyState state, UnaryOperator<ClusterOrigin> mapper) {
    return mapOrigins(state, mapper, mapper);
  }

  /**
   * Moves the writers with {@code writerMapper}, and the other actors and the floors with {@code
   * mapper}.
   */
  public static KeyState mapOrigins(
      KeyState state,
      UnaryOperator<ClusterOrigin> mapper,
      UnaryOperator<ClusterOrigin> writerMapper) {
    PrunedVersionBounds floors = state.vector().floors;
    return moveActors(
            state.applyFloors(floors),
            it -> (it.actor().isWriter() ? writerMapper : mapper).apply(it.actor().origin()))
        .applyFloors(
            PrunedVersionBounds.of(
                floors.entries().stream()
                    .map(it -> it.withOrigin(mapper.apply(it.origin())))
                    .toList()));
  }

  /** Moves each actor to the origin that {@code selector} returns. The result has no floors. */
  public static KeyState moveActors(KeyState state, Function<Coverage, ClusterOrigin> selector) {
    List<KeyState> parts = new ArrayList<>();
    List<Version> versions = state.versions();
    int versionIndex = 0;
    for (Coverage coverage : state.vector().coverages) {
      ClusterOrigin origin = selector.apply(coverage);
      List<Version> moved = new ArrayList<>();
      while (versionIndex < versions.size()
          && versions.get(versionIndex).dot().actor().equals(coverage.actor())) {
        Version version = versions.get(versionIndex++);
        moved.add(
            origin.equals(coverage.actor().origin())
                ? version
                : version.withDot(version.dot().withOrigin(origin)));
      }
      parts.add(new KeyState(VersionVector.of(moveCoverage(coverage, origin)), moved));
    }
    return parts.isEmpty() ? KeyState.EMPTY : StateParts.mergeStates(parts);
  }

  private static Coverage moveCoverage(Coverage coverage, ClusterOrigin origin) {
    if (origin.equals(coverage.actor().origin())) {
      return coverage;
    }
    if (coverage instanceof RangeCoverage ranges) {
      return new RangeCoverage(
          ranges.actor().withOrigin(origin),
          ranges.limits(),
          ranges.latestTimeMs(),
          ranges.boundMs(),
          ranges.localBoundMs(),
          origin.isForeign() ? ranges.copiedAtMs() : 0);
    }
    return WriterCoverage.of(
        ((WriterCoverage) coverage).entries.stream().map(it -> moveEntry(it, origin)).toList());
  }

  private static WriterEntry moveEntry(WriterEntry entry, ClusterOrigin origin) {
    return new WriterEntry(
        entry.dot().withOrigin(origin),
        entry.timestampMs(),
        entry.boundMs(),
        entry.localBoundMs(),
        entry.expiresAtMs(),
        entry.coverBoundMs(),
        entry.copiedAtMs(),
        entry.removedUntilMs(),
        entry.lifetime());
  }
}
