package dev.weir.core.version;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Relates the writes of one actor id in different origins, which {@link KeyState#merge} keeps
 * apart. A writer can move between clusters, and a retry or a restore can put one write into two.
 *
 * <p>Invariant: wall time only <em>hides</em> a version, and a key keeps the entry that hides it. A
 * version is <em>freed</em> only by a proof that needs no wall clock.
 */
public final class CrossOriginRule {
  /**
   * Of two copies of one write, reads show the last. Of equal attempts, that is the earliest in
   * every cluster.
   */
  private static final Comparator<Version> COPY_ORDER =
      Comparator.comparing((Version it) -> it.kind() == Version.Kind.VALUE)
          .thenComparingLong(Version::expiresAtMs)
          .thenComparingLong(it -> -it.writtenAtMs())
          .thenComparingLong(Version::timestampMs);

  private CrossOriginRule() {}

  /** Returns whether another origin of {@code state} has replaced {@code version}. */
  public static boolean isHidden(KeyState state, Version version) {
    return version.dot().actor().isWriter()
        ? findHidingEntry(state, version) != null || isEndedVersion(state, version)
        : isReplacedCopy(state, version);
  }

  /**
   * Returns the entry of another origin that replaces {@code version}: that of a higher position or
   * of a replaced copy, whose value had not expired when {@code version} was written. A later lower
   * sequence is a restart.
   */
  public static @Nullable WriterEntry findHidingEntry(KeyState state, Version version) {
    if (state.vector().hasOnlyActor(version.dot().actor())) {
      return null;
    }
    var expiry = new EntryExpiry(state);
    WriterEntry hiding = null;
    for (WriterEntry entry : listOtherEntries(state, version.dot())) {
      if ((hiding == null || entry.dot().comparePosition(hiding.dot()) > 0)
          && replaces(state, entry, version)) {
        long graceMs =
            entry.dot().comparePosition(version.dot()) == 0 ? getGraceMs(state, entry, version) : 0;
        long endMs =
            isEnded(state, entry) ? entry.timestampMs() : expiry.getExpiryTimeMs(entry) + graceMs;
        if (version.writtenAtMs() <= endMs || isEntryOfCopy(state, entry, version)) {
          hiding = entry;
        }
      }
    }
    return hiding;
  }

  /**
   * Returns an entry of another origin that is within its grace period, in which {@code write} may
   * be a delayed request. It only refuses writes, and none of a writer that has restarted already.
   */
  public static @Nullable WriterEntry findRememberedEntry(KeyState state, Version write) {
    Actor actor = write.dot().actor();
    if (state.vector().hasOnlyActor(actor)) {
      return null;
    }
    long latestWriteMs = 0;
    for (Version held : state.versions()) {
      if (held.dot().actor().hasSameId(actor)) {
        latestWriteMs = Math.max(latestWriteMs, held.writtenAtMs());
      }
    }
    var expiry = new EntryExpiry(state);
    for (WriterEntry entry : listOtherEntries(state, write.dot())) {
      long expiresAtMs = expiry.getExpiryTimeMs(entry);
      if (follows(state, entry, write)
          && !getOrigin(entry).isFormat1()
          && latestWriteMs <= expiresAtMs
          && write.writtenAtMs() - getGraceMs(state, entry, write) <= expiresAtMs
          && !WriterBranches.hasRestart(state, entry)
          && !WriterBranches.isUnroutedCopy(state, entry, write)) {
        return entry;
      }
    }
    return null;
  }

  /** An entry without its version counts as having the TTL of {@code version}. */
  private static long getGraceMs(KeyState state, WriterEntry entry, Version version) {
    long ttlMs = Objects.requireNonNullElse(state.findVersion(entry.dot()), version).getTtlMs();
    return entry.expiresAtMs() == WriterEntry.NO_EXPIRY_TIME || entry.boundMs() == Bounds.PERMANENT
        ? 0
        : Math.max(0, Math.max(0, entry.boundMs() - entry.timestampMs()) - ttlMs);
  }

  /**
   * Returns {@code state} without the versions that another origin has provably replaced. Their
   * entries stay, so the removal spreads like any other.
   *
   * @return {@code state} if there are none
   */
  public static KeyState freeVersions(KeyState state) {
    if (!state.vector().hasSharedActorId()
        || state.versions().stream().noneMatch(it -> isFreed(state, it))) {
      return state;
    }
    return state.retainVersions(it -> !isFreed(state, it));
  }

  private static boolean isFreed(KeyState state, Version version) {
    if (!version.dot().actor().isWriter()) {
      return isReplacedCopy(state, version);
    }
    return listOtherEntries(state, version.dot()).stream()
        .filter(entry -> replaces(state, entry, version))
        .anyMatch(
            entry ->
                (entry.boundMs() == Bounds.PERMANENT && !getOrigin(entry).isFormat1())
                    || wasWrittenAfterRestore(state, entry, version));
  }

  /** Both timestamps are this cluster's, since a restore stamps the versions that it brings. */
  private static boolean wasWrittenAfterRestore(
      KeyState state, WriterEntry entry, Version version) {
    Version successor = getOrigin(entry).isForeign() ? null : state.findVersion(entry.dot());
    return successor != null
        && Math.min(entry.timestampMs(), successor.timestampMs()) > version.timestampMs();
  }

  /** Returns {@code state}'s versions among {@code candidates} that a read may show. */
  static List<Version> selectVisibleVersions(KeyState state, List<Version> candidates) {
    Map<Dot, Version> versionsByWrite = new HashMap<>();
    for (Version version : candidates) {
      if (!isHidden(state, version)) {
        versionsByWrite.merge(
            version.dot().withOrigin(ClusterOrigin.LOCAL),
            version,
            (left, right) -> COPY_ORDER.compare(left, right) < 0 ? right : left);
      }
    }
    return versionsByWrite.values().stream().sorted(Comparator.comparing(Version::dot)).toList();
  }

  /**
   * Returns the time until which the entries of an actor id must stay, in all origins, because they
   * hide or spare a version, or end an entry. The keys have the origin {@link ClusterOrigin#LOCAL}.
   */
  static Map<Actor, Long> computeRetentionTimesMs(KeyState state) {
    if (!state.vector().hasSharedActorId()) {
      return Map.of();
    }
    Map<Actor, Long> timesMs = new HashMap<>();
    for (Version version : state.versions()) {
      if (isHidden(state, version) || hasUnroutedCopy(state, version)) {
        Actor id = version.dot().actor().withOrigin(ClusterOrigin.LOCAL);
        timesMs.merge(id, state.getBoundMs(version), Math::max);
      }
    }
    for (Coverage coverage : state.vector().coverages) {
      if (coverage instanceof WriterCoverage writer) {
        Actor id = writer.actor().withOrigin(ClusterOrigin.LOCAL);
        writer.entries.stream()
            .filter(it -> isEnded(state, it))
            .forEach(it -> timesMs.merge(id, it.localBoundMs(), Math::max));
      }
    }
    return timesMs;
  }

  private static boolean hasUnroutedCopy(KeyState state, Version version) {
    return listOtherEntries(state, version.dot()).stream()
        .anyMatch(
            it -> follows(state, it, version) && WriterBranches.isUnroutedCopy(state, it, version));
  }

  private static boolean replaces(KeyState state, WriterEntry entry, Version version) {
    return follows(state, entry, version)
        && !WriterBranches.isRestart(state, entry, version)
        && !WriterBranches.isUnroutedCopy(state, entry, version);
  }

  private static boolean follows(KeyState state, WriterEntry entry, Version version) {
    int order = entry.dot().comparePosition(version.dot());
    return order > 0
        || (order == 0
            && entry.dot().digest() == version.dot().digest()
            && !state.hasVersion(entry.dot()));
  }

  /** Two entries with one timestamp come from one request, which a restore has copied. */
  private static boolean isEntryOfCopy(KeyState state, WriterEntry entry, Version version) {
    WriterEntry own = state.vector().findEntry(version.dot());
    return own != null
        && own.timestampMs() == entry.timestampMs()
        && own.dot().comparePosition(entry.dot()) == 0;
  }

  /** A generated dot is never reused, so its range is exact in every origin. */
  private static boolean isReplacedCopy(KeyState state, Version version) {
    Dot dot = version.dot();
    for (Coverage other : state.vector().listOtherOrigins(dot.actor())) {
      if (other.covers(version) && !state.hasVersion(dot.withOrigin(other.actor().origin()))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isEndedVersion(KeyState state, Version version) {
    WriterEntry entry =
        version.dot().actor().origin().isFormat1() ? state.vector().findEntry(version.dot()) : null;
    return entry != null && isEnded(state, entry);
  }

  /**
   * Format 1 forgot a replaced value together with its successor. A later, lower sequence in a
   * later state of the same cluster proves that.
   */
  private static boolean isEnded(KeyState state, WriterEntry entry) {
    ClusterOrigin origin = getOrigin(entry);
    return origin.isFormat1()
        && listOtherEntries(state, entry.dot()).stream()
            .filter(it -> getOrigin(it).clusterId() == origin.clusterId())
            .filter(
                it ->
                    !getOrigin(it).isFormat1()
                        || getOrigin(it).format1BackupMs() > origin.format1BackupMs())
            .anyMatch(
                it ->
                    it.dot().comparePosition(entry.dot()) < 0
                        && it.timestampMs() > entry.timestampMs());
  }

  static List<WriterEntry> listOtherEntries(KeyState state, Dot dot) {
    List<WriterEntry> entries = new ArrayList<>();
    for (Coverage other : state.vector().listOtherOrigins(dot.actor())) {
      if (other instanceof WriterCoverage writer) {
        entries.addAll(writer.entries);
      }
    }
    return entries;
  }

  private static ClusterOrigin getOrigin(WriterEntry entry) {
    return entry.dot().actor().origin();
  }
}
