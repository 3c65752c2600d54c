package dev.weir.core.migration;

import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.ClusterOrigin;
import dev.weir.core.version.Coverage;
import dev.weir.core.version.Format1;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.OriginMapper;
import dev.weir.core.version.PrunedVersionBounds;
import dev.weir.core.version.RangeCoverage;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriterCoverage;
import dev.weir.core.version.WriterEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives the writers in a backup of format 1 an origin of their own. That format forgot deleted
 * values without a TTL and let their sequences restart, so two of its backups are not one history.
 */
public final class Format1Backups {
  private Format1Backups() {}

  /**
   * Also makes the replacements in {@code converted} permanent, because format 1 does not say
   * whether the replaced value had a TTL.
   *
   * @param converted the result of a {@link Format1Conversion}
   */
  public static KeyState assignOrigins(KeyState converted, long backupStartMs) {
    var origin = new ClusterOrigin(ClusterOrigin.THIS_CLUSTER, 0, Math.max(1, backupStartMs));
    KeyState moved =
        OriginMapper.moveActors(
            converted, it -> it.actor().isWriter() ? origin : ClusterOrigin.LOCAL);
    Map<Actor, List<Version>> versionsByActor =
        moved.versions().stream().collect(Collectors.groupingBy(it -> it.dot().actor()));
    List<Coverage> coverages = new ArrayList<>();
    for (Coverage coverage : moved.vector().getCoverages()) {
      if (coverage instanceof WriterCoverage writer) {
        coverages.add(
            WriterCoverage.of(
                writer.getEntries().stream()
                    .map(it -> retainDelete(it, moved.findVersion(it.dot())))
                    .toList()));
        continue;
      }
      coverages.add(coverage);
      RangeCoverage replaced =
          ((RangeCoverage) coverage)
              .removeCounters(
                  versionsByActor.getOrDefault(coverage.actor(), List.of()).stream()
                      .mapToLong(it -> it.dot().sequence())
                      .toArray());
      if (replaced != null) {
        coverages.add(
            new RangeCoverage(
                replaced.actor().withOrigin(origin),
                replaced.limits(),
                replaced.latestTimeMs(),
                Bounds.PERMANENT));
      }
    }
    return new KeyState(VersionVector.of(coverages, PrunedVersionBounds.NONE), moved.versions());
  }

  /** A delete hides only the writes that preceded it, so a restarted sequence stays. */
  private static WriterEntry retainDelete(WriterEntry marker, @Nullable Version version) {
    return version == null || version.kind() == Version.Kind.TOMBSTONE
        ? marker
            .withLocalBound(Bounds.PERMANENT)
            .withExpiryTime(marker.timestampMs() + Format1.COLLECTION_DELAY_MS)
        : marker;
  }
}
