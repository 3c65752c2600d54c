package dev.weir.core.replication.catchup;

import dev.weir.core.store.LogPosition;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The highest known position of each of the latest processes with one name, on whichever disks. A
 * node and its peers exchange it, so it outlasts any number of disks that are lost one at a time.
 */
record PositionSet(List<LogPosition> positions) {
  static final PositionSet EMPTY = new PositionSet(List.of());

  private static final int MAX_PROCESS_COUNT = 16;

  PositionSet withPositions(List<LogPosition> added) {
    if (added.isEmpty()) {
      return this;
    }
    var offsetsByIncarnation = new TreeMap<Long, Long>(Comparator.reverseOrder());
    Stream.concat(positions.stream(), added.stream())
        .forEach(it -> offsetsByIncarnation.merge(it.incarnation(), it.offset(), Math::max));
    return new PositionSet(
        offsetsByIncarnation.entrySet().stream()
            .limit(MAX_PROCESS_COUNT)
            .map(it -> new LogPosition(it.getKey(), it.getValue()))
            .toList());
  }

  boolean hasProcessOf(LogPosition position) {
    return positions.stream().anyMatch(it -> it.incarnation() == position.incarnation());
  }

  boolean coversPosition(LogPosition position) {
    return positions.stream().anyMatch(it -> it.coversPosition(position));
  }
}
