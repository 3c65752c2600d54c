package dev.weir.core.version;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps a restarted sequence apart from the higher one that its own cluster still remembers, or
 * remembers again after a restore. Each has its own {@link ClusterOrigin#branch}, so {@link
 * KeyState#merge} does not compare them. See journal/origins.md.
 *
 * <p>Invariant: a branch only spares versions. The branches of a cluster share its stamp clock, and
 * an entry still replaces the lower sequences that were stamped before it.
 */
public final class WriterBranches {
  /** Two requests whose stamps are this close may have raced, and are no restart. */
  private static final long MAX_RACE_MS = 2 * Version.MAX_CLOCK_SKEW_MS;

  private WriterBranches() {}

  /**
   * Moves a client's write past each branch whose higher sequences have all ended.
   *
   * @return {@code write} if it stays in branch 0
   */
  public static KeyState routeWrite(KeyState current, KeyState write) {
    Version version = write.versions().get(0);
    Version routed = routeVersion(current, version);
    ClusterOrigin origin = routed.dot().actor().origin();
    if (origin.equals(version.dot().actor().origin())) {
      return write;
    }
    KeyState moved =
        OriginMapper.moveActors(StateParts.isolateVersions(write, List.of(version)), it -> origin);
    KeyState result =
        StateParts.omitVersions(write, Set.of(version.dot()))
            .merge(moved.mapVersions(it -> routed));
    // A write that its own context covers is refused in branch 0.
    return result.versions().isEmpty() ? write : result;
  }

  /** As {@link #routeWrite}, for the version alone. */
  public static Version routeVersion(KeyState current, Version version) {
    Dot dot = version.dot();
    if (!dot.actor().origin().isLocal() || !current.vector().hasSharedActorId()) {
      return version;
    }
    int branch = 0;
    while (isBelowOnlyEndedEntries(current, dot)) {
      dot = dot.withOrigin(ClusterOrigin.LOCAL.withBranch(++branch));
    }
    return branch == 0 || isRetryInBranchZero(current, version, dot)
        ? version
        : version
            .withDot(dot)
            .withTimelineTag(version.timelineTag())
            .withCopyAge(version.copyAge());
  }

  /** A replica that had collected the ended entries has stored the first attempt. */
  private static boolean isRetryInBranchZero(KeyState current, Version version, Dot routedDot) {
    return current.vector().findEntry(routedDot) == null
        && version.dot().equals(current.vector().findCoveringDot(version));
  }

  private static boolean isBelowOnlyEndedEntries(KeyState state, Dot dot) {
    List<WriterEntry> higher = listHigherEntries(state, dot);
    return !higher.isEmpty() && higher.stream().allMatch(it -> hasEnded(state, it));
  }

  /** Returns whether another origin accepted a lower sequence after this one had expired. */
  private static boolean hasEnded(KeyState state, WriterEntry entry) {
    long expiresAtMs = new EntryExpiry(state).getExpiryTimeMs(entry);
    return CrossOriginRule.listOtherEntries(state, entry.dot()).stream()
        .filter(it -> it.dot().comparePosition(entry.dot()) < 0)
        .anyMatch(it -> estimateWriteTimeMs(state, it) > expiresAtMs);
  }

  /**
   * Exceeds the wall time of the write if its cluster was formed under fast clocks. It therefore
   * only selects a branch, in which {@link CrossOriginRule} still refuses a delayed request.
   */
  private static long estimateWriteTimeMs(KeyState state, WriterEntry entry) {
    long minTimeMs = getMinWriteTimeMs(state, entry);
    return state.hasVersion(entry.dot()) ? minTimeMs : Math.max(entry.timestampMs(), minTimeMs);
  }

  /** Returns at most the wall time of the write. A stamp is no such limit, since it can lead. */
  private static long getMinWriteTimeMs(KeyState state, WriterEntry entry) {
    Version version = state.findVersion(entry.dot());
    long lifetimeMs = entry.boundMs() - entry.timestampMs();
    return version != null ? version.writtenAtMs() : entry.expiresAtMs() - lifetimeMs;
  }

  /**
   * Returns {@code context} without the entries that would cover a write before it is routed. The
   * entry of a value that the read returned stays.
   */
  static VersionVector omitEndedEntries(KeyState state, VersionVector context) {
    List<Coverage> coverages = new ArrayList<>();
    for (Coverage coverage : context.coverages) {
      Coverage remaining =
          coverage instanceof WriterCoverage writer && writer.actor().origin().isLocal()
              ? writer.removeEntries(it -> !hasValue(state, it) && hasEnded(state, it), dot -> true)
              : coverage;
      if (remaining != null) {
        coverages.add(remaining);
      }
    }
    return new VersionVector(coverages, context.floors);
  }

  private static boolean hasValue(KeyState state, WriterEntry entry) {
    Version version = state.findVersion(entry.dot());
    return version != null && version.kind() == Version.Kind.VALUE;
  }

  /**
   * Returns whether the held {@code version} restarted below {@code entry} in its cluster, or
   * continues such a restart in another cluster.
   */
  static boolean isRestart(KeyState state, WriterEntry entry, Version version) {
    if (entry.dot().actor().origin().clusterId() != version.dot().actor().origin().clusterId()) {
      return findContinuedRestart(state, entry, version).isPresent();
    }
    return isRestart(entry, version.dot(), getWriteStampMs(state, version), version.horizonMs());
  }

  /** Returns whether {@code write} continues a restart that another cluster has accepted. */
  public static boolean continuesRestart(KeyState state, Version write) {
    return !state.vector().hasOnlyActor(write.dot().actor())
        && CrossOriginRule.listOtherEntries(state, write.dot()).stream()
            .anyMatch(it -> findContinuedRestart(state, it, write).isPresent());
  }

  /** Returns a restart below {@code entry} that {@code version} continues in another cluster. */
  private static Optional<WriterEntry> findContinuedRestart(
      KeyState state, WriterEntry entry, Version version) {
    if (entry.dot().actor().origin().clusterId() == version.dot().actor().origin().clusterId()
        || entry.dot().comparePosition(version.dot()) <= 0
        || version.writtenAtMs() <= getMinWriteTimeMs(state, entry)) {
      return Optional.empty();
    }
    return listRestarts(state, entry).stream()
        .filter(it -> version.writtenAtMs() > getMinWriteTimeMs(state, it))
        .findFirst();
  }

  /**
   * Returns the time until which the entry of a restart must stay, because it alone keeps a higher
   * sequence from replacing the version that continues it.
   */
  static Map<Dot, Long> computeRetentionTimesMs(KeyState state) {
    if (!state.vector().hasSharedActorId()) {
      return Map.of();
    }
    Map<Dot, Long> timesMs = new HashMap<>();
    for (Version version : state.versions()) {
      for (WriterEntry entry : CrossOriginRule.listOtherEntries(state, version.dot())) {
        findContinuedRestart(state, entry, version)
            .ifPresent(
                it ->
                    timesMs.merge(
                        it.dot(),
                        Math.min(entry.localBoundMs(), state.getBoundMs(version)),
                        Math::max));
      }
    }
    return timesMs;
  }

  private static boolean isRestart(WriterEntry entry, Dot dot, long timestampMs, long horizonMs) {
    ClusterOrigin origin = entry.dot().actor().origin();
    ClusterOrigin otherOrigin = dot.actor().origin();
    boolean followsCoverBound =
        entry.hasLimitedCoverBound()
            && entry.coverBoundMs() < horizonMs
            && origin.withBranch(otherOrigin.branch()).equals(otherOrigin);
    boolean followsInOtherBranch =
        !origin.equals(otherOrigin)
            && mayPrecede(entry.dot(), dot)
            && entry.timestampMs() < timestampMs;
    return entry.dot().comparePosition(dot) > 0 && (followsCoverBound || followsInOtherBranch);
  }

  /** Returns whether {@code state} remembers a restart below {@code entry} in its cluster. */
  static boolean hasRestart(KeyState state, WriterEntry entry) {
    return !listRestarts(state, entry).isEmpty();
  }

  private static List<WriterEntry> listRestarts(KeyState state, WriterEntry entry) {
    List<WriterEntry> entries =
        new ArrayList<>(CrossOriginRule.listOtherEntries(state, entry.dot()));
    if (state.vector().findCoverage(entry.dot().actor()) instanceof WriterCoverage writer) {
      entries.addAll(writer.entries);
    }
    entries.removeIf(
        it -> !isRestart(entry, it.dot(), it.timestampMs(), it.timestampMs() - MAX_RACE_MS));
    return entries;
  }

  /**
   * A fallback or a stale replica cannot route a write, and the ended entry then covers its copy.
   * Returns whether {@code entry} may be left of such a copy, and so proves no replacement of
   * {@code version}.
   */
  static boolean isUnroutedCopy(KeyState state, WriterEntry entry, Version version) {
    if (version.dot().actor().origin().branch() <= 0
        || !mayPrecede(entry.dot(), version.dot())
        || state.hasVersion(entry.dot())) {
      return false;
    }
    boolean isEarlierAttempt = entry.timestampMs() < getWriteStampMs(state, version);
    return listHigherEntries(state, entry.dot()).stream()
        .filter(it -> it.timestampMs() < entry.timestampMs())
        .anyMatch(it -> isEarlierAttempt || version.horizonMs() <= it.boundMs());
  }

  /** A restore stamps a version again, but not its entry. */
  private static long getWriteStampMs(KeyState state, Version version) {
    WriterEntry entry = state.vector().findEntry(version.dot());
    return entry == null ? version.timestampMs() : entry.timestampMs();
  }

  private static boolean mayPrecede(Dot dot, Dot other) {
    ClusterOrigin origin = dot.actor().origin();
    ClusterOrigin otherOrigin = other.actor().origin();
    return Integer.signum(origin.branch()) <= Integer.signum(otherOrigin.branch())
        && origin.withBranch(otherOrigin.branch()).equals(otherOrigin);
  }

  private static List<WriterEntry> listHigherEntries(KeyState state, Dot dot) {
    return state.vector().findCoverage(dot.actor()) instanceof WriterCoverage writer
        ? writer.entries.stream().filter(it -> it.dot().comparePosition(dot) > 0).toList()
        : List.of();
  }
}
