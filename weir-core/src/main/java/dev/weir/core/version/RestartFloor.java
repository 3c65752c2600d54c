package dev.weir.core.version;

import java.util.ArrayList;
import java.util.List;

/**
 * A writer floor that drops permanent markers below which a backup's source has restarted a
 * sequence, as releases 0.1.0 and 0.2.0 could. The markers of other writers are raised to the
 * floor, so they stay. Their values must be stored again from {@code backup}.
 *
 * @param forgotten markers of {@code current}; not empty
 */
record RestartFloor(KeyState current, KeyState backup, List<Marker> forgotten) {
  long getFloorMs() {
    return forgotten.stream().mapToLong(Marker::timestampMs).max().orElseThrow() + 1;
  }

  /** Returns the state that results once the values of the raised markers are stored again. */
  KeyState applyFloor() {
    VersionVector raised = raiseMarkers(/* includesHeld= */ true);
    long floorMs = getFloorMs();
    return current.merge(
        new KeyState(raised, current.versions())
            .retainVersions(raised::hasEntry)
            .mapVersions(it -> it.withStamp(Math.max(it.timestampMs(), floorMs), it.horizonMs())));
  }

  /** Returns the floor, and the raised markers that keep no version. */
  KeyState createDelta() {
    return new KeyState(raiseMarkers(/* includesHeld= */ false), List.of());
  }

  private VersionVector raiseMarkers(boolean includesHeld) {
    long floorMs = getFloorMs();
    List<Coverage> coverages = new ArrayList<>();
    for (Coverage coverage : current.vector().coverages) {
      if (coverage instanceof WriterCoverage writer
          && forgotten.stream().noneMatch(it -> it.dot().actor().equals(writer.actor()))) {
        List<Marker> markers =
            writer.markers.stream()
                .filter(it -> it.timestampMs() < floorMs)
                .filter(
                    it ->
                        includesHeld
                            || !current.hasVersion(it.dot())
                            || !backup.hasVersion(it.dot()))
                .map(it -> new Marker(it.dot(), floorMs, it.boundMs()))
                .toList();
        if (!markers.isEmpty()) {
          coverages.add(WriterCoverage.of(markers));
        }
      }
    }
    return new VersionVector(coverages, new Floors(0, floorMs, Bounds.PERMANENT));
  }
}
