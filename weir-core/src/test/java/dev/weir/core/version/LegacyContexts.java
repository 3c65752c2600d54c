package dev.weir.core.version;

import java.util.Comparator;
import java.util.List;

/** Creates contexts that raise the writer floor, as those of release 0.2.0 do. */
public final class LegacyContexts {
  private LegacyContexts() {}

  public static VersionVector createContext(
      KeyState state, long watermarkMs, ReadTime time, KeyLimits limits) {
    KeyState collected = state.collect(watermarkMs);
    VersionVector vector = collected.vector();
    long maxFloorMs =
        collected.dropPassedVersions(watermarkMs).versions().stream()
            .filter(version -> version.kind() != Version.Kind.TOMBSTONE && !time.isLive(version))
            .mapToLong(version -> getMaxFloorMs(vector, version))
            .reduce(watermarkMs, Math::min);
    var raised =
        new PrunedVersionBounds(
            0, computeWriterFloorMs(vector, limits.retainedWriterCount(), maxFloorMs), 0);
    long boundMs =
        vector.coverages.stream()
            .filter(it -> !it.equals(it.applyFloors(raised, collected::hasVersion)))
            .mapToLong(Coverage::getBoundMs)
            .max()
            .orElse(0);
    PrunedVersionBounds floors =
        vector.floors.merge(new PrunedVersionBounds(0, raised.getLocalFloor().writerMs(), boundMs));
    return ReadContext.createContext(collected.applyFloors(floors), watermarkMs, time, limits);
  }

  /** Returns the highest floor that does not replace {@code heldVersion}. */
  private static long getMaxFloorMs(VersionVector vector, Version heldVersion) {
    long timeMs = PrunedVersionBounds.getTimeMs(heldVersion);
    return vector.findCoverage(heldVersion.dot().actor()) instanceof WriterCoverage writer
        ? Math.min(timeMs, writer.entries.get(writer.findIndex(heldVersion.dot())).timestampMs())
        : timeMs;
  }

  /** Returns the least floor that drops all droppable writers but the latest ones, or 0. */
  private static long computeWriterFloorMs(
      VersionVector vector, int retainedCount, long maxFloorMs) {
    List<Long> timesMs =
        vector.coverages.stream()
            .filter(coverage -> coverage.actor().isWriter())
            .map(Coverage::getLatestTimeMs)
            .sorted(Comparator.reverseOrder())
            .toList();
    if (timesMs.size() <= retainedCount) {
      return 0;
    }
    long limitMs = Math.min(maxFloorMs, timesMs.get(retainedCount - 1));
    return timesMs.stream().filter(timeMs -> timeMs < limitMs).findFirst().orElse(-1L) + 1;
  }
}
