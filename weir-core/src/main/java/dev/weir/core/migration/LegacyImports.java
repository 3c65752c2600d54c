package dev.weir.core.migration;

import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.ClusterOrigin;
import dev.weir.core.version.Coverage;
import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Lifetime;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriterCoverage;
import dev.weir.core.version.WriterEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What an import must know about the restores of releases up to 0.4.1. They put another cluster's
 * writers into an origin of that cluster, and gave each version the stamp of the restore.
 */
public final class LegacyImports {
  private static final ClusterOrigin LOST_BRANCH = ClusterOrigin.LOCAL.withBranch(-1);

  private LegacyImports() {}

  /**
   * Returns {@code backup} with write stamps that give each value its original expiry. They can be
   * too low, which hides nothing before wall time has passed that expiry too.
   */
  public static KeyState recoverWriteStamps(KeyState backup) {
    return backup.mapVersions(it -> recoverWriteStamp(it, backup));
  }

  private static Version recoverWriteStamp(Version version, KeyState state) {
    if (version.arrivalDelayMs() != 0 || version.isUnconfirmed()) {
      return version;
    }
    long stampMs = version.timestampMs();
    ClusterOrigin origin = version.dot().actor().origin();
    if (origin.isForeign() || origin.branch() < 0) {
      WriterEntry entry = state.vector().findEntry(version.dot());
      stampMs = Math.min(stampMs, entry == null ? version.horizonMs() : entry.timestampMs());
    }
    // This release marks such a write as unconfirmed.
    if (version.expiresAtMs() != Version.NEVER_EXPIRES
        && stampMs - version.writtenAtMs() > Version.MAX_CLOCK_SKEW_MS) {
      stampMs = version.writtenAtMs();
    }
    long delayMs = version.timestampMs() - stampMs;
    return delayMs == 0
        ? version
        : version.withLifetime(
            new Lifetime(
                stampMs,
                version.writtenAtMs(),
                version.getTtlMs(),
                /* isUnconfirmed= */ false,
                delayMs));
  }

  /**
   * Returns {@code version} with the write stamp that a clock which is {@code uncountedMs} behind
   * wall time would have given it. Reads would otherwise show it for that long after its expiry.
   *
   * @param held this cluster's copy. If it is the same attempt its stamp stays, so that a repeated
   *     restore changes nothing.
   */
  public static Version lowerWriteStamp(Version version, @Nullable Version held, long uncountedMs) {
    long excessMs = uncountedMs - Math.max(0, version.writtenAtMs() - version.getWriteStampMs());
    if (version.expiresAtMs() == Version.NEVER_EXPIRES || excessMs <= Version.MAX_CLOCK_SKEW_MS) {
      return version;
    }
    if (held != null
        && held.writtenAtMs() == version.writtenAtMs()
        && held.expiresAtMs() == version.expiresAtMs()) {
      return version.withLifetime(held.getLifetime());
    }
    return version.withLifetime(
        new Lifetime(
            version.getWriteStampMs() - excessMs,
            version.writtenAtMs(),
            version.getTtlMs(),
            /* isUnconfirmed= */ false,
            version.arrivalDelayMs() + excessMs));
  }

  /**
   * Returns {@code imported}, changed so that a write which either state has replaced stays
   * replaced for its whole period. Such a restore limited the cover bounds of its entries, and a
   * retry in the source can be later than that limit.
   */
  public static KeyState extendRemovals(KeyState imported, KeyState current) {
    return addRemovals(addRemovals(imported, imported, current), current, imported);
  }

  private static KeyState addRemovals(KeyState delta, KeyState remover, KeyState holder) {
    KeyState extended = delta;
    for (Coverage coverage : remover.vector().getCoverages()) {
      if (coverage instanceof WriterCoverage writer) {
        for (WriterEntry copy : writer.getEntries()) {
          WriterEntry entry =
              remover.hasVersion(copy.dot()) ? null : holder.vector().findEntry(copy.dot());
          WriterEntry removal = entry == null ? null : entry.extendRemoval(copy);
          if (removal != null) {
            extended =
                extended.merge(
                    new KeyState(VersionVector.of(WriterCoverage.of(removal)), List.of()));
          }
        }
      }
    }
    return extended;
  }

  /**
   * Returns whether {@code joined} shows the same writes as {@code backup}, from which it differs
   * in that two origins of a writer may have become one. Their stamps need not be comparable.
   */
  public static boolean showsSameWrites(KeyState backup, KeyState joined) {
    return !backup.vector().hasSharedActorId()
        || listVisibleWrites(backup).equals(listVisibleWrites(joined));
  }

  private static Set<Dot> listVisibleWrites(KeyState state) {
    return state.selectVisibleVersions(Bounds.NONE).versions().stream()
        .filter(it -> it.dot().actor().isWriter() && it.kind() == Version.Kind.VALUE)
        .map(it -> it.dot().withOrigin(ClusterOrigin.LOCAL))
        .collect(Collectors.toSet());
  }

  /**
   * Returns {@code imported} without the writers' versions that such a restore has stored in {@code
   * current}. A second copy would double their size, and its join could supersede them.
   *
   * @param sourceId the source as {@code current} names it
   */
  public static KeyState omitRestoredVersions(KeyState imported, KeyState current, long sourceId) {
    if (!current.vector().hasOrigins()) {
      return imported;
    }
    Set<Dot> dots = new HashSet<>();
    for (Version version : imported.versions()) {
      Actor actor = version.dot().actor();
      if (actor.isWriter() && !actor.origin().isForeign() && !current.hasVersion(version.dot())) {
        ClusterOrigin origin =
            sourceId == ClusterOrigin.THIS_CLUSTER
                ? LOST_BRANCH
                : actor.origin().withClusterId(sourceId);
        Version copy = current.findVersion(version.dot().withOrigin(origin));
        if (copy != null && copy.expiresAtMs() >= version.expiresAtMs()) {
          dots.add(version.dot());
        }
      }
    }
    return dots.isEmpty() ? imported : StateParts.omitVersions(imported, dots);
  }
}
