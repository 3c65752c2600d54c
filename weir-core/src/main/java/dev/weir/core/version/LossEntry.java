package dev.weir.core.version;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The vector entry in which a backup's key carries its partition's {@link LossPeriod}s. Another
 * cluster may hold the only copy of a lost value, which a later floor must not remove. No store
 * keeps the entry.
 */
public final class LossEntry {
  private static final Actor ACTOR = new Actor(true, new byte[Long.BYTES + 4]);

  private LossEntry() {}

  public static KeyState addPeriods(KeyState state, List<LossPeriod> periods) {
    if (periods.isEmpty() || state.isEmpty()) {
      return state;
    }
    long boundMs = SourceEntries.getMaxBoundMs(state.vector());
    List<Marker> markers =
        periods.stream()
            .collect(
                Collectors.toMap(LossPeriod::untilMs, LossPeriod::fromMs, Math::min, TreeMap::new))
            .entrySet()
            .stream()
            .map(
                it ->
                    new Marker(
                        new Dot(ACTOR, 0, it.getKey()),
                        SourceEntries.ABOVE_ALL_FLOORS_MS + it.getValue(),
                        boundMs))
            .toList();
    return new KeyState(
        state.vector().merge(VersionVector.of(WriterCoverage.of(markers))), state.versions());
  }

  static List<LossPeriod> decodePeriods(KeyState state) {
    return state.vector().findCoverage(ACTOR) instanceof WriterCoverage entry && isLossEntry(entry)
        ? entry.markers.stream()
            .map(
                it ->
                    new LossPeriod(
                        it.timestampMs() - SourceEntries.ABOVE_ALL_FLOORS_MS, it.dot().digest()))
            .toList()
        : List.of();
  }

  static VersionVector removeEntry(VersionVector vector) {
    return new VersionVector(
        vector.coverages.stream().filter(it -> !isLossEntry(it)).toList(), vector.floors);
  }

  private static boolean isLossEntry(Coverage coverage) {
    return coverage.actor().equals(ACTOR)
        && ((WriterCoverage) coverage)
            .markers.stream().allMatch(it -> it.timestampMs() >= SourceEntries.ABOVE_ALL_FLOORS_MS);
  }
}
