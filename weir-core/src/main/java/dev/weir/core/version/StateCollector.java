package dev.weir.core.version;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@link KeyState#collect}.
 *
 * <p>Invariant: while a key remembers anything, collection keeps its <em>last version</em>, the one
 * with the highest bound. Time buckets have terms for versions only, so a comparison by time finds
 * the entries through it, and a deleted key needs no further collection.
 */
final class StateCollector {
  private final KeyState state;

  /** See {@link CrossOriginRule#computeRetentionTimesMs}. */
  private final Map<Actor, Long> retentionTimesMs;

  /** See {@link WriterBranches#computeRetentionTimesMs}. */
  private final Map<Dot, Long> restartTimesMs;

  private StateCollector(KeyState state) {
    this.state = state;
    this.retentionTimesMs = CrossOriginRule.computeRetentionTimesMs(state);
    this.restartTimesMs = WriterBranches.computeRetentionTimesMs(state);
  }

  /** {@code state} has nothing below its floors, which a state that 0.2.0 stored can have. */
  static KeyState collectState(KeyState state, long watermarkMs) {
    var collector = new StateCollector(state);
    KeyState collected =
        collector.dropUnusedEntries(
            state.retainVersions(it -> collector.getEndMs(it) >= watermarkMs), watermarkMs);
    Version last = collector.findLastVersion();
    if (collected.isEmpty() || last == null || collected.findVersion(last.dot()) != null) {
      return collected;
    }
    return collector.dropUnusedEntries(state.retainVersions(last::equals), watermarkMs);
  }

  static KeyState dropPassedVersions(KeyState state, long watermarkMs) {
    return state.retainVersions(version -> getBoundMs(state.vector(), version) >= watermarkMs);
  }

  /** Drops the entries, ranges and floors below {@code watermarkMs} that no version needs. */
  private KeyState dropUnusedEntries(KeyState retained, long watermarkMs) {
    Set<Actor> actors =
        retained.versions().stream().map(it -> it.dot().actor()).collect(Collectors.toSet());
    List<Coverage> coverages = new ArrayList<>();
    for (Coverage coverage : state.vector().coverages) {
      if (coverage instanceof WriterCoverage writer) {
        List<WriterEntry> entries =
            writer.entries.stream()
                .filter(it -> getEndMs(it) >= watermarkMs || retained.hasVersion(it.dot()))
                .toList();
        if (!entries.isEmpty()) {
          coverages.add(WriterCoverage.of(entries));
        }
      } else if (getEndMs(coverage) >= watermarkMs || actors.contains(coverage.actor())) {
        coverages.add(coverage);
      }
    }
    List<PrunedVersionBound> floors =
        state.vector().floors.entries().stream()
            .map(it -> it.localBoundMs() < watermarkMs ? extendFloor(retained, it) : it)
            .filter(it -> it.localBoundMs() >= watermarkMs)
            .toList();
    return new KeyState(
        new VersionVector(coverages, new PrunedVersionBounds(floors)), retained.versions());
  }

  /**
   * An old context or disk can bring back a dropped entry at any time. A writer floor therefore
   * lasts as long as each version that such an entry could cover.
   */
  private static PrunedVersionBound extendFloor(KeyState retained, PrunedVersionBound floor) {
    PrunedVersionBound extended = floor;
    for (Version version : floor.writerMs() > 0 ? retained.versions() : List.<Version>of()) {
      WriterEntry entry = retained.vector().findEntry(version.dot());
      if (entry != null
          && version.dot().actor().origin().equals(floor.origin())
          && version.horizonMs() <= floor.boundMs()) {
        extended =
            extended.merge(
                new PrunedVersionBound(
                    floor.origin(),
                    floor.generatedMs(),
                    floor.writerMs(),
                    entry.boundMs(),
                    entry.localBoundMs(),
                    floor.wallMs()));
      }
    }
    return extended;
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
        && writer.entries.size() == 1) {
      return writer.entries.get(0).localBoundMs();
    }
    return new StateCollector(state).computeCollectionTimeMs();
  }

  private long computeCollectionTimeMs() {
    VersionVector vector = state.vector();
    Version last = findLastVersion();
    int otherCount = vector.floors.entries().size();
    long leastMs = Bounds.PERMANENT;
    for (PrunedVersionBound floor : vector.floors.entries()) {
      leastMs = Math.min(leastMs, floor.localBoundMs());
    }
    for (Coverage coverage : vector.coverages) {
      if (coverage instanceof WriterCoverage writer) {
        for (WriterEntry entry : writer.entries) {
          if (last == null || !entry.dot().equals(last.dot())) {
            otherCount++;
            leastMs = Math.min(leastMs, getEndMs(entry));
          }
        }
      } else if (last == null || !coverage.actor().equals(last.dot().actor())) {
        otherCount++;
        leastMs = Math.min(leastMs, getEndMs(coverage));
      }
    }
    return otherCount == 0 && last != null ? getEndMs(last) : leastMs;
  }

  private @Nullable Version findLastVersion() {
    Version last = null;
    long maxEndMs = Long.MIN_VALUE;
    for (Version version : state.versions()) {
      long endMs = getEndMs(version);
      if (endMs >= maxEndMs) {
        last = version;
        maxEndMs = endMs;
      }
    }
    return last;
  }

  private long getEndMs(Version version) {
    return getEndMs(version.dot().actor(), getBoundMs(state.vector(), version));
  }

  private long getEndMs(WriterEntry entry) {
    long endMs = getEndMs(entry.dot().actor(), entry.localBoundMs());
    return restartTimesMs.isEmpty()
        ? endMs
        : Math.max(endMs, restartTimesMs.getOrDefault(entry.dot(), endMs));
  }

  private long getEndMs(Coverage coverage) {
    return getEndMs(coverage.actor(), coverage.getLocalBoundMs());
  }

  /** Returns the watermark above which an entry of {@code actor} is collected. */
  private long getEndMs(Actor actor, long localBoundMs) {
    return retentionTimesMs.isEmpty()
        ? localBoundMs
        : Math.max(
            localBoundMs,
            retentionTimesMs.getOrDefault(actor.withOrigin(ClusterOrigin.LOCAL), Bounds.NONE));
  }

  static long getBoundMs(VersionVector vector, Version heldVersion) {
    Coverage coverage = Objects.requireNonNull(vector.findCoverage(heldVersion.dot().actor()));
    return coverage instanceof WriterCoverage writer
        ? writer.entries.get(writer.findIndex(heldVersion.dot())).localBoundMs()
        : coverage.getLocalBoundMs();
  }
}
