package dev.weir.core.version;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@link KeyState#collect}.
 *
 * <p>Invariant: while a key remembers anything, collection keeps its <em>last version</em>, the one
 * with the highest bound. Time buckets have terms for versions only, so a comparison by time finds
 * the markers through it, and a deleted key needs no further collection.
 */
final class StateCollector {
  private StateCollector() {}

  /** {@code state} has nothing below its floors, which a state that 0.2.0 stored can have. */
  static KeyState collectState(KeyState state, long watermarkMs) {
    KeyState collected = dropUnusedEntries(dropPassedVersions(state, watermarkMs), watermarkMs);
    Version last = findLastVersion(state);
    if (collected.isEmpty() || last == null || collected.findVersion(last.dot()) != null) {
      return collected;
    }
    return dropUnusedEntries(state.retainVersions(version -> version.equals(last)), watermarkMs);
  }

  static KeyState dropPassedVersions(KeyState state, long watermarkMs) {
    return state.retainVersions(version -> getBoundMs(state.vector(), version) >= watermarkMs);
  }

  /** Drops the markers, ranges and floors below {@code watermarkMs} that no version needs. */
  private static KeyState dropUnusedEntries(KeyState state, long watermarkMs) {
    Set<Actor> actors =
        state.versions().stream().map(version -> version.dot().actor()).collect(Collectors.toSet());
    List<Coverage> coverages = new ArrayList<>();
    for (Coverage coverage : state.vector().coverages) {
      if (coverage instanceof WriterCoverage writer) {
        List<Marker> markers =
            writer.markers.stream()
                .filter(
                    marker ->
                        marker.boundMs() >= watermarkMs || state.findVersion(marker.dot()) != null)
                .toList();
        if (!markers.isEmpty()) {
          coverages.add(WriterCoverage.of(markers));
        }
      } else if (coverage.getBoundMs() >= watermarkMs || actors.contains(coverage.actor())) {
        coverages.add(coverage);
      }
    }
    Floors floors = state.vector().floors;
    if (floors.boundMs() < watermarkMs && floors.writerMs() > 0) {
      floors = extendFloors(state);
    }
    return new KeyState(
        new VersionVector(coverages, floors.boundMs() >= watermarkMs ? floors : Floors.NONE),
        state.versions());
  }

  /**
   * An old context or disk can bring back a dropped marker at any time. The floor therefore lasts
   * as long as each version that such a marker could cover.
   */
  private static Floors extendFloors(KeyState state) {
    Floors floors = state.vector().floors;
    long boundMs =
        state.versions().stream()
            .filter(version -> version.dot().actor().isWriter())
            .filter(version -> version.horizonMs() <= floors.boundMs())
            .mapToLong(version -> getBoundMs(state.vector(), version))
            .reduce(floors.boundMs(), Math::max);
    return new Floors(floors.generatedMs(), floors.writerMs(), boundMs);
  }

  /** The collection time, which is stored, omits the other versions of the last version's actor. */
  static boolean hasPassedEntry(KeyState state, long watermarkMs) {
    return getCollectionTimeMs(state) < watermarkMs
        || (state.versions().size() > 1
            && state.versions().stream()
                .anyMatch(it -> getBoundMs(state.vector(), it) < watermarkMs));
  }

  /** Returns the least bound apart from the last version's, or else that one. */
  static long getCollectionTimeMs(KeyState state) {
    VersionVector vector = state.vector();
    if (vector.floors.isEmpty()
        && vector.coverages.size() == 1
        && vector.coverages.get(0) instanceof WriterCoverage writer
        && writer.markers.size() == 1) {
      return writer.markers.get(0).boundMs();
    }
    Version last = findLastVersion(state);
    int otherCount = vector.floors.isEmpty() ? 0 : 1;
    long leastMs = vector.floors.isEmpty() ? Bounds.PERMANENT : vector.floors.boundMs();
    for (Coverage coverage : vector.coverages) {
      if (coverage instanceof WriterCoverage writer) {
        for (Marker marker : writer.markers) {
          if (last == null || !marker.dot().equals(last.dot())) {
            otherCount++;
            leastMs = Math.min(leastMs, marker.boundMs());
          }
        }
      } else if (last == null || !coverage.actor().equals(last.dot().actor())) {
        otherCount++;
        leastMs = Math.min(leastMs, coverage.getBoundMs());
      }
    }
    return otherCount == 0 && last != null ? getBoundMs(vector, last) : leastMs;
  }

  private static @Nullable Version findLastVersion(KeyState state) {
    Version last = null;
    long maxBoundMs = Long.MIN_VALUE;
    for (Version version : state.versions()) {
      long boundMs = getBoundMs(state.vector(), version);
      if (boundMs >= maxBoundMs) {
        last = version;
        maxBoundMs = boundMs;
      }
    }
    return last;
  }

  static long getBoundMs(VersionVector vector, Version heldVersion) {
    Coverage coverage = Objects.requireNonNull(vector.findCoverage(heldVersion.dot().actor()));
    return coverage instanceof WriterCoverage writer
        ? writer.markers.get(writer.findIndex(heldVersion.dot())).boundMs()
        : coverage.getBoundMs();
  }
}
