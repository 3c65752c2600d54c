package dev.weir.core.version;

import dev.weir.core.codec.Codec;
import dev.weir.core.runtime.OperationException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * One step of the transfer of a key whose values are too large to move at once. Merging the parts
 * in order has the effect of merging the whole state.
 *
 * <p>Invariant: a part covers no held version that it leaves out, and only the last part covers
 * other writers' replaced writes. A transfer that ends early therefore removes no value without its
 * successor, and the next comparison finds what is missing.
 */
public record StatePart(KeyState state, boolean isLast) {
  /** Older peers move a key whole. */
  public static final int MIN_PROTOCOL_VERSION = 5;

  public static final Codec<StatePart> CODEC =
      Codec.of(
          (part, output) -> {
            KeyStateCodec.WITH_VALUES.encode(part.state, output);
            output.writeBoolean(part.isLast);
          },
          input -> new StatePart(KeyStateCodec.WITH_VALUES.decode(input), input.readBoolean()));

  /**
   * Returns the next part of {@code source}.
   *
   * @param known the receiver's state, merged with the earlier parts
   * @param maxValueBytes is exceeded only by a part with a single value
   */
  public static StatePart selectNext(KeyState source, KeyState known, long maxValueBytes) {
    Set<Dot> knownDots = new HashSet<>();
    List<KeyState> missing = new ArrayList<>();
    long valueBytes = 0;
    for (Version version : source.versions()) {
      if (version.valueLength() == 0) {
        continue;
      }
      KeyState write = isolateVersion(source.vector(), version);
      if (isKnown(write, known)) {
        knownDots.add(version.dot());
        continue;
      }
      valueBytes += version.valueLength();
      if (valueBytes > maxValueBytes && !missing.isEmpty()) {
        return new StatePart(mergeStates(missing), false);
      }
      missing.add(write);
    }
    KeyState remainder = omitVersions(source, knownDots);
    // Its floors can drop the marker for which the receiver has refused an omitted version.
    KeyState merged = known.merge(remainder);
    return new StatePart(remainder, merged.equals(known) || !merged.lacksWritesOf(source));
  }

  /**
   * Returns a vector that covers, of the versions that {@code state} holds, only {@code versions}.
   */
  public static VersionVector coverVersions(KeyState state, List<Version> versions) {
    return mergeStates(versions.stream().map(it -> isolateVersion(state.vector(), it)).toList())
        .vector();
  }

  /** Throws if requesting the next part would repeat this one. */
  public void checkProgress(KeyState known) {
    if (!isLast && includesState(known, state)) {
      throw new OperationException("a part of a large key adds nothing to the known state");
    }
  }

  /** Unlike equality, this tells a value from its expired copy. */
  @SuppressWarnings("ReferenceEquality") // merge returns its receiver when nothing changes.
  private static boolean includesState(KeyState state, KeyState other) {
    return state.merge(other) == state;
  }

  /** Merges halves, because merging one state at a time takes quadratic time. */
  private static KeyState mergeStates(List<KeyState> states) {
    int middle = states.size() / 2;
    return middle == 0
        ? states.get(0)
        : mergeStates(states.subList(0, middle))
            .merge(mergeStates(states.subList(middle, states.size())));
  }

  /** Returns {@code version} with its own entry of {@code vector}. */
  private static KeyState isolateVersion(VersionVector vector, Version version) {
    Dot dot = version.dot();
    Coverage coverage = Objects.requireNonNull(vector.findCoverage(dot.actor()));
    Coverage entry =
        coverage instanceof WriterCoverage writer
            ? WriterCoverage.of(writer.markers.get(writer.findIndex(dot)))
            : new RangeCoverage(
                dot.actor(),
                new long[] {dot.sequence(), dot.sequence()},
                coverage.getLatestTimeMs(),
                coverage.getBoundMs());
    return new KeyState(VersionVector.of(entry), List.of(version));
  }

  /** Returns whether {@code write}, which has one version, adds nothing to {@code known}. */
  private static boolean isKnown(KeyState write, KeyState known) {
    Dot dot = write.versions().get(0).dot();
    Coverage coverage = known.vector().findCoverage(dot.actor());
    Version copy = known.findVersion(dot);
    var relevant =
        new KeyState(
            new VersionVector(
                coverage == null ? List.of() : List.of(coverage), known.vector().floors),
            copy == null ? List.of() : List.of(copy));
    return includesState(relevant, write);
  }

  /** Returns {@code state} without the versions that have {@code dots}, and their own entries. */
  private static KeyState omitVersions(KeyState state, Set<Dot> dots) {
    List<Coverage> coverages = new ArrayList<>();
    for (Coverage coverage : state.vector().coverages) {
      if (coverage instanceof WriterCoverage writer) {
        List<Marker> markers =
            writer.markers.stream().filter(marker -> !dots.contains(marker.dot())).toList();
        if (!markers.isEmpty()) {
          coverages.add(WriterCoverage.of(markers));
        }
      } else {
        long[] counters =
            dots.stream()
                .filter(dot -> dot.actor().equals(coverage.actor()))
                .mapToLong(Dot::sequence)
                .sorted()
                .toArray();
        Coverage remaining = ((RangeCoverage) coverage).removeCounters(counters);
        if (remaining != null) {
          coverages.add(remaining);
        }
      }
    }
    return new KeyState(new VersionVector(coverages, state.vector().floors), state.versions())
        .retainVersions(version -> !dots.contains(version.dot()));
  }
}
