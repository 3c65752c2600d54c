package dev.weir.core.version;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Relates a <em>preserved copy</em> to its original. Releases up to 0.4.1 wrote one when a higher
 * sequence arrived after a restart: 0.4.1 in branch 1 of the writer, and earlier releases under a
 * derived actor without a writer. Nothing creates them any more.
 */
final class PreservedCopies {
  private static final ClusterOrigin BRANCH = ClusterOrigin.LOCAL.withBranch(1);

  private PreservedCopies() {}

  /** Returns whether {@code state} holds a preserved copy of {@code write} that nothing hides. */
  static boolean hasCopy(KeyState state, Version write) {
    return write.dot().actor().isWriter()
        && write.dot().actor().origin().isLocal()
        && state.selectVisibleVersions(write.timestampMs()).hasVersion(toCopyDot(write.dot()));
  }

  /**
   * Returns {@code retry} as an attempt of the preserved copy in {@code state}. Its entry keeps the
   * stamp of the copy's, so that the same successors replace it.
   */
  static KeyState moveRetry(KeyState state, KeyState retry) {
    Version version = retry.versions().get(0);
    Dot dot = toCopyDot(version.dot());
    long stampMs = Objects.requireNonNull(state.vector().findEntry(dot)).timestampMs();
    long boundMs = retry.getBoundMs(version);
    long expiresAtMs =
        version.expiresAtMs() == Version.NEVER_EXPIRES
            ? WriterEntry.NO_EXPIRY_TIME
            : version.expiresAtMs();
    var entry = new WriterEntry(dot, stampMs, boundMs, boundMs, expiresAtMs);
    return new KeyState(VersionVector.of(WriterCoverage.of(entry)), List.of(version.withDot(dot)));
  }

  /** Returns a client's {@code write}, which also covers the copies of the originals it covers. */
  static KeyState extendContext(KeyState current, KeyState write) {
    List<Version> copies =
        current.versions().stream().filter(it -> findRemovedOriginal(write, it) != null).toList();
    KeyState extended =
        write.merge(StateParts.isolateVersions(current, copies).retainVersions(it -> false));
    // The entry of a copy in current refuses a lower sequence that was routed to its branch.
    return extended.versions().isEmpty() ? write : extended;
  }

  /** Returns the dot of the original if {@code dot} is that of a copy in a branch, or else null. */
  static @Nullable Dot findOriginalDot(Dot dot) {
    return dot.actor().isWriter() && dot.actor().origin().equals(BRANCH)
        ? new Dot(
            dot.actor().withOrigin(ClusterOrigin.LOCAL), dot.epoch(), dot.sequence(), ~dot.digest())
        : null;
  }

  /** Returns whether {@code state} may hold a copy without a writer: its actor id has 8 bytes. */
  static boolean hasCopyWithoutWriter(KeyState state) {
    for (int i = 0; i < state.versions().size(); i++) {
      Actor actor = state.versions().get(i).dot().actor();
      if (!actor.isWriter() && actor.id().length == Long.BYTES) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns {@code joined} without the copies whose originals are replaced, as {@code operand} of
   * that join shows.
   *
   * @return {@code joined} if there are none
   */
  static KeyState removeCopies(KeyState joined, KeyState operand) {
    Set<Dot> removedDots = new HashSet<>();
    for (Version version : joined.versions()) {
      WriterEntry original = findRemovedOriginal(operand, version);
      if (original != null && joined.vector().findEntry(original.dot()) == null) {
        removedDots.add(version.dot());
      }
      addCopiesWithoutWriter(joined, operand, version.dot(), removedDots);
    }
    return removedDots.isEmpty()
        ? joined
        : joined.retainVersions(it -> !removedDots.contains(it.dot()));
  }

  /** Adds the earlier copies of the lower sequences, if {@code operand} lacks the successor. */
  private static void addCopiesWithoutWriter(
      KeyState joined, KeyState operand, Dot successorDot, Set<Dot> removedDots) {
    WriterEntry successor = joined.vector().findEntry(successorDot);
    if (successor != null
        && successorDot.actor().origin().isLocal()
        && !operand.hasVersion(successorDot)
        && operand.vector().findCoverage(successorDot.actor()) instanceof WriterCoverage writer) {
      for (WriterEntry original : writer.entries) {
        Version copy = joined.findVersion(toDotWithoutWriter(original.dot()));
        if (copy != null
            && successorDot.comparePosition(original.dot()) > 0
            && successor.timestampMs() > copy.timestampMs()) {
          removedDots.add(copy.dot());
        }
      }
    }
  }

  /** Returns the entry of the original of {@code copy}, if a context has removed it. */
  private static @Nullable WriterEntry findRemovedOriginal(KeyState state, Version copy) {
    Dot dot = findOriginalDot(copy.dot());
    WriterEntry entry = dot == null ? null : state.vector().findEntry(dot);
    return entry != null
            && entry.removedUntilMs() >= copy.horizonMs()
            && !state.hasVersion(entry.dot())
            && entry.dot().equals(state.vector().findCoveringDot(entry.dot(), Bounds.NONE))
            && state.vector().findEntry(copy.dot()) == null
        ? entry
        : null;
  }

  /** The digest differs, because the entry of the original can stay in branch 0. */
  private static Dot toCopyDot(Dot dot) {
    return new Dot(dot.actor().withOrigin(BRANCH), dot.epoch(), dot.sequence(), ~dot.digest());
  }

  private static Dot toDotWithoutWriter(Dot dot) {
    long hash = Key.HASHER.hashLongLongToLong(dot.actor().getHash(), dot.getHash());
    return new Dot(new Actor(false, ByteBuffer.allocate(Long.BYTES).putLong(hash).array()), 0, 0);
  }
}
