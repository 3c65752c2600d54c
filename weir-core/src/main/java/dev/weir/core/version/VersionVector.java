package dev.weir.core.version;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The writes that a state or a context has seen, by actor. Immutable. */
public final class VersionVector {
  public static final VersionVector EMPTY = new VersionVector(List.of(), PrunedVersionBounds.NONE);

  /** Sorted by actor, with no actor twice and none that {@link #floors} covers. */
  final List<Coverage> coverages;

  final PrunedVersionBounds floors;

  public VersionVector(List<Coverage> coverages, PrunedVersionBounds floors) {
    this.coverages =
        List.copyOf(
            floors.isEmpty()
                ? coverages
                : coverages.stream().filter(coverage -> !floors.covers(coverage)).toList());
    this.floors = floors.isEmpty() ? PrunedVersionBounds.NONE : floors;
  }

  public static VersionVector of(Coverage coverage) {
    return new VersionVector(List.of(coverage), PrunedVersionBounds.NONE);
  }

  /** Returns the join of {@code coverages}, which may be in any order. */
  public static VersionVector of(List<? extends Coverage> coverages, PrunedVersionBounds floors) {
    return new VersionVector(
        mergeAll(coverages.stream().map(VersionVector::of).toList()).coverages, floors);
  }

  public List<Coverage> getCoverages() {
    return coverages;
  }

  public PrunedVersionBounds getFloors() {
    return floors;
  }

  public boolean covers(Version version) {
    Coverage coverage = findCoverage(version.dot().actor());
    return (coverage != null && coverage.covers(version)) || floors.covers(version);
  }

  /** Returns whether this vector has the entry or the range of {@code version} itself. */
  public boolean hasEntry(Version version) {
    Coverage coverage = findCoverage(version.dot().actor());
    return coverage instanceof WriterCoverage writer
        ? writer.findIndex(version.dot()) >= 0
        : coverage != null && coverage.covers(version);
  }

  public @Nullable WriterEntry findEntry(Dot dot) {
    if (!(findCoverage(dot.actor()) instanceof WriterCoverage writer)) {
      return null;
    }
    int index = writer.findIndex(dot);
    return index < 0 ? null : writer.entries.get(index);
  }

  /** Returns the entry or range of {@code heldVersion}, without those of other writes. */
  public Coverage isolateEntry(Version heldVersion) {
    Dot dot = heldVersion.dot();
    return findCoverage(dot.actor()) instanceof RangeCoverage ranges
        ? new RangeCoverage(
            dot.actor(),
            new long[] {dot.sequence(), dot.sequence()},
            ranges.latestTimeMs(),
            ranges.boundMs(),
            ranges.localBoundMs(),
            ranges.copiedAtMs())
        : WriterCoverage.of(Objects.requireNonNull(findEntry(dot)));
  }

  /** Returns the coverages of the id of {@code actor} in the origins other than its own. */
  public List<Coverage> listOtherOrigins(Actor actor) {
    int index = findIndex(actor);
    int start = index >= 0 ? index : -index - 1;
    while (start > 0 && coverages.get(start - 1).actor().hasSameId(actor)) {
      start--;
    }
    List<Coverage> others = new ArrayList<>(0);
    for (int i = start; i < coverages.size() && coverages.get(i).actor().hasSameId(actor); i++) {
      if (i != index) {
        others.add(coverages.get(i));
      }
    }
    return others;
  }

  /** Returns whether an actor id occurs in two origins. */
  public boolean hasSharedActorId() {
    for (int i = 1; i < coverages.size(); i++) {
      Actor actor = coverages.get(i).actor();
      if (!actor.origin().isLocal() && actor.hasSameId(coverages.get(i - 1).actor())) {
        return true;
      }
    }
    return false;
  }

  boolean hasOnlyActor(Actor actor) {
    return coverages.isEmpty() || (coverages.size() == 1 && coverages.get(0).actor().equals(actor));
  }

  /** Returns whether an actor or a floor has another origin than {@link ClusterOrigin#LOCAL}. */
  public boolean hasOrigins() {
    for (int i = 0; i < coverages.size(); i++) {
      if (!coverages.get(i).actor().origin().isLocal()) {
        return true;
      }
    }
    return !floors.isEmpty() && floors.entries().stream().anyMatch(it -> !it.origin().isLocal());
  }

  /** Returns whether the writer of {@code dot} has entries, all of which have lower positions. */
  public boolean isSuccessor(Dot dot) {
    return findCoverage(dot.actor()) instanceof WriterCoverage writer
        && writer.entries.get(writer.entries.size() - 1).dot().comparePosition(dot) < 0;
  }

  /** Returns the latest dot of the writer of {@code version} that covers it. */
  public @Nullable Dot findCoveringDot(Version version) {
    return findCoveringDot(version.dot(), version.horizonMs());
  }

  public @Nullable Dot findCoveringDot(Dot dot, long horizonMs) {
    return findCoverage(dot.actor()) instanceof WriterCoverage coverage
        ? coverage.findCoveringDot(dot, horizonMs)
        : null;
  }

  public int getActorCount() {
    return coverages.size();
  }

  /** Counts the entries and ranges. */
  public int countEntries() {
    int count = 0;
    for (int i = 0; i < coverages.size(); i++) {
      count += coverages.get(i).getEntryCount();
    }
    return count;
  }

  public int countWriterEntries() {
    return coverages.stream()
        .filter(coverage -> coverage.actor().isWriter())
        .mapToInt(Coverage::getEntryCount)
        .sum();
  }

  /** Counts the ranges that no floor of this cluster can drop any more. */
  public int countFrozenRanges() {
    long lossEpoch =
        coverages.stream()
            .map(it -> it.actor().origin())
            .filter(it -> !it.isForeign())
            .mapToLong(ClusterOrigin::lossEpoch)
            .reduce(0, Math::max);
    ClusterOrigin current = ClusterOrigin.LOCAL.withLossEpoch(lossEpoch);
    return coverages.stream()
        .filter(it -> !it.actor().isWriter() && !it.actor().origin().equals(current))
        .mapToInt(Coverage::getEntryCount)
        .sum();
  }

  public boolean hasWriterFloor() {
    return floors.getLocalFloor().writerMs() > 0;
  }

  public boolean isEmpty() {
    return coverages.isEmpty() && floors.isEmpty();
  }

  /** Returns a 64-bit hash of all fields, which is part of the hash tree format. */
  public long getHash() {
    long hash = floors.getHash();
    for (int i = 0; i < coverages.size(); i++) {
      Coverage coverage = coverages.get(i);
      hash += Key.HASHER.hashLongLongToLong(coverage.actor().getHash(), coverage.getHash());
    }
    return hash;
  }

  public VersionVector merge(VersionVector other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    return new VersionVector(
        SortedLists.mergeLists(
            coverages,
            other.coverages,
            (left, right) -> left.actor().compareTo(right.actor()),
            Coverage::merge),
        floors.merge(other.floors));
  }

  /** Merges halves, because merging one vector at a time takes quadratic time. */
  public static VersionVector mergeAll(List<VersionVector> vectors) {
    if (vectors.size() <= 1) {
      return vectors.isEmpty() ? EMPTY : vectors.get(0);
    }
    int middle = vectors.size() / 2;
    return mergeAll(vectors.subList(0, middle))
        .merge(mergeAll(vectors.subList(middle, vectors.size())));
  }

  /**
   * Returns whether a made-up vector of this form could replace a later write that is acknowledged.
   * A local entry can only refuse one, as a write of its writer could.
   */
  boolean canCoverFutureWrites() {
    return !floors.isEmpty()
        || (!coverages.isEmpty() && !coverages.get(0).actor().isWriter())
        || hasOrigins();
  }

  /**
   * Returns this untrusted context without the generated actors that {@code known} no longer needs,
   * or null if it covers a generated dot or a time that is not known to be in the past.
   *
   * @param horizonFloorMs no write that starts from now on has a lower horizon
   */
  public @Nullable VersionVector verifyAgainst(VersionVector known, long horizonFloorMs) {
    for (PrunedVersionBound floor : floors.entries()) {
      PrunedVersionBound knownFloor = known.floors.getFloor(floor.origin());
      long pastMs = floor.origin().isForeign() ? 0 : horizonFloorMs;
      if (floor.generatedMs() > Math.max(pastMs, knownFloor.generatedMs())
          || floor.writerMs() > Math.max(pastMs, knownFloor.writerMs())) {
        return null;
      }
    }
    List<Coverage> verified = new ArrayList<>();
    for (Coverage coverage : coverages) {
      if (!(coverage instanceof RangeCoverage ranges)
          || (known.findCoverage(ranges.actor()) instanceof RangeCoverage knownRanges
              && ranges.getLastCounter() <= knownRanges.getLastCounter()
              && ranges.getLastWriteCounter() <= knownRanges.getLastWriteCounter())) {
        verified.add(coverage);
      } else if (!known.floors.covers(coverage) && coverage.getLocalBoundMs() >= horizonFloorMs) {
        return null;
      }
    }
    return new VersionVector(verified, floors);
  }

  /**
   * Returns this context with each entry replaced by that of {@code known} for the same dot, or
   * dropped if there is none.
   */
  public VersionVector adoptEntries(VersionVector known) {
    List<Coverage> adopted = new ArrayList<>();
    for (Coverage coverage : coverages) {
      if (!(coverage instanceof WriterCoverage writer)) {
        adopted.add(coverage);
      } else if (known.findCoverage(writer.actor()) instanceof WriterCoverage knownWriter) {
        List<WriterEntry> entries =
            knownWriter.entries.stream().filter(it -> writer.findIndex(it.dot()) >= 0).toList();
        if (!entries.isEmpty()) {
          adopted.add(WriterCoverage.of(entries));
        }
      }
    }
    return new VersionVector(adopted, floors);
  }

  /** A context is not always signed, so it must not supply the times of a later attempt. */
  VersionVector removeLifetimes() {
    List<Coverage> stripped = null;
    for (int i = 0; i < coverages.size(); i++) {
      if (coverages.get(i) instanceof WriterCoverage writer
          && writer.entries.stream().anyMatch(it -> it.lifetime() != null)) {
        stripped = stripped == null ? new ArrayList<>(coverages) : stripped;
        stripped.set(
            i,
            WriterCoverage.of(
                writer.entries.stream()
                    .map(it -> it.withRemoval(it.removedUntilMs(), /* newLifetime= */ null))
                    .toList()));
      }
    }
    return stripped == null ? this : new VersionVector(stripped, floors);
  }

  /** Drops the entries that a later one outlasts. */
  VersionVector pruneEntries() {
    if (countEntries() == coverages.size()) {
      return this;
    }
    return new VersionVector(
        coverages.stream()
            .map(it -> it instanceof WriterCoverage writer ? WriterCoverage.of(writer.entries) : it)
            .toList(),
        floors);
  }

  /** Returns this vector with no floor of this cluster above {@code maxFloorMs}. */
  VersionVector limitFloors(long maxFloorMs) {
    if (floors.isEmpty()) {
      return this;
    }
    return new VersionVector(
        coverages,
        new PrunedVersionBounds(
            floors.entries().stream()
                .map(
                    it ->
                        it.origin().isForeign()
                            ? it
                            : it.withLimits(
                                Math.min(it.generatedMs(), maxFloorMs),
                                Math.min(it.writerMs(), maxFloorMs)))
                .toList()));
  }

  /** Detects the main job's case: one writer, of which {@code other} has a later sequence. */
  boolean isReplacedBy(VersionVector other) {
    return coverages.size() == 1
        && other.coverages.size() == 1
        && floors.isEmpty()
        && coverages.get(0) instanceof WriterCoverage coverage
        && other.coverages.get(0) instanceof WriterCoverage otherCoverage
        && coverage.isReplacedBy(otherCoverage);
  }

  /** Returns the index of the coverage of {@code actor}, as {@link SortedLists#findIndex} does. */
  int findIndex(Actor actor) {
    if (coverages.size() == 1 && coverages.get(0).actor().equals(actor)) {
      return 0;
    }
    return SortedLists.findIndex(
        coverages, actor, (coverage, key) -> coverage.actor().compareTo(key));
  }

  public @Nullable Coverage findCoverage(Actor actor) {
    int index = findIndex(actor);
    return index < 0 ? null : coverages.get(index);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof VersionVector vector
        && coverages.equals(vector.coverages)
        && floors.equals(vector.floors);
  }

  @Override
  public int hashCode() {
    return coverages.hashCode();
  }

  @Override
  public String toString() {
    return floors.isEmpty() ? coverages.toString() : coverages + " " + floors;
  }
}
