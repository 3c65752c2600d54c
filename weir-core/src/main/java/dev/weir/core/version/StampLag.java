package dev.weir.core.version;

import dev.weir.core.codec.Codec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says that {@code writes} were stamped by a clock that later jumped by up to {@code lagMs}. That
 * jump does not count towards their lifetimes.
 *
 * @param offsetMs the highest stamp minus wall time that any of them would have had without a lag
 * @param gaps the stamps between separate lags, which none of the writes has, in ascending order
 * @param sources the timelines of the writes, each of which limits the lag of its own for reads
 * @param proofs show which {@link Arrival}s limit the lag of a source, sorted by their ids
 */
public record StampLag(
    WriteRange writes,
    long lagMs,
    long offsetMs,
    List<Interval> gaps,
    List<LagSource> sources,
    List<ClockProof> proofs) {
  public static final StampLag NONE = new StampLag(WriteRange.EMPTY, 0, Long.MIN_VALUE);

  /** Omits the three lists, and so decodes to a superset. */
  public static final Codec<StampLag> CODEC =
      Codec.of(
          (lag, output) -> {
            WriteRange.CODEC.encode(lag.writes, output);
            output.writeLong(lag.lagMs).writeLong(lag.offsetMs);
          },
          input ->
              new StampLag(WriteRange.CODEC.decode(input), input.readLong(), input.readLong()));

  /** A blob of release 0.3.0 has none of the lists. */
  public StampLag {
    gaps = Objects.requireNonNullElse(gaps, List.of());
    sources = Objects.requireNonNullElse(sources, List.of());
    proofs = Objects.requireNonNullElse(proofs, List.of());
    if (sources.isEmpty() && lagMs != 0 && writes.minStampMs() <= writes.maxStampMs()) {
      sources = List.of(LagSource.ofFixedLag(writes, lagMs));
    }
  }

  public StampLag(WriteRange writes, long lagMs, long offsetMs) {
    this(writes, lagMs, offsetMs, List.of(), List.of());
  }

  public StampLag(
      WriteRange writes, long lagMs, long offsetMs, List<Interval> gaps, List<LagSource> sources) {
    this(writes, lagMs, offsetMs, gaps, sources, List.of());
  }

  /** Returns an upper bound, since no exclusion applies without the key. */
  public long getLagMs(Version version) {
    return getLagMs(/* keyHash= */ 0, version);
  }

  public long getLagMs(long keyHash, Version version) {
    return writes.contains(version)
            && gaps.stream().noneMatch(gap -> gap.contains(version.timestampMs()))
        ? Math.min(
            getLimitMs(keyHash, version),
            Math.max(0, version.writtenAtMs() + offsetMs - version.timestampMs()))
        : 0;
  }

  private long getLimitMs(long keyHash, Version version) {
    return Math.min(
        lagMs,
        sources.stream()
            .filter(source -> source.contains(keyHash, version))
            .mapToLong(source -> getLimitMs(source, version))
            .max()
            .orElse(0));
  }

  private long getLimitMs(LagSource source, Version version) {
    return Math.min(source.getLimitMs(), getProvenLimitMs(source.jumpId(), version));
  }

  public long getProvenLimitMs(long jumpId, Version version) {
    return ClockProof.getLimitMs(proofs, jumpId, version);
  }

  /** Returns the writes that still have a lag, by {@link LagSource#jumpId}. */
  public Map<Long, WriteRange> groupWritesByJump() {
    return sources.stream()
        .filter(source -> source.jumpId() != 0 && source.getLimitMs() != 0)
        .collect(Collectors.toMap(LagSource::jumpId, LagSource::writes, WriteRange::merge));
  }

  public StampLag addProofs(List<ClockProof> added) {
    List<ClockProof> merged = added.isEmpty() ? proofs : ClockProof.mergeProofs(proofs, added);
    return merged.equals(proofs)
        ? this
        : new StampLag(writes, lagMs, offsetMs, gaps, sources, merged);
  }

  /** Returns this object if the timeline of {@code measurement} stamped none of the writes. */
  public StampLag addMeasurement(LagSource measurement) {
    return sources.stream().anyMatch(source -> source.timelineId() == measurement.timelineId())
        ? new StampLag(
            writes,
            lagMs,
            offsetMs,
            gaps,
            LagSource.mergeSources(sources, List.of(measurement)),
            proofs)
        : this;
  }

  public StampLag addGap(Interval gap) {
    List<Interval> newGaps =
        Stream.concat(gaps.stream(), Stream.of(gap))
            .sorted(Comparator.comparingLong(Interval::min))
            .toList();
    return new StampLag(writes, lagMs, offsetMs, newGaps, sources, proofs);
  }

  public StampLag merge(StampLag other) {
    if (other.equals(NONE) || other.equals(this)) {
      return this;
    }
    return new StampLag(
        writes.merge(other.writes),
        Math.max(lagMs, other.lagMs),
        Math.max(offsetMs, other.offsetMs),
        findGaps(Stream.concat(streamStamps(), other.streamStamps())),
        LagSource.mergeSources(sources, other.sources),
        ClockProof.mergeProofs(proofs, other.proofs));
  }

  private Stream<Interval> streamStamps() {
    List<Interval> stamps = new ArrayList<>();
    long startMs = writes.minStampMs();
    for (Interval gap : gaps) {
      stamps.add(new Interval(startMs, Math.min(gap.min() - 1, writes.maxStampMs())));
      startMs = Math.max(startMs, gap.max() + 1);
    }
    stamps.add(new Interval(startMs, writes.maxStampMs()));
    return stamps.stream().filter(it -> it.min() <= it.max());
  }

  /** Returns the gaps between {@code stamps}. */
  private static List<Interval> findGaps(Stream<Interval> stamps) {
    List<Interval> gaps = new ArrayList<>();
    Interval covered = Interval.EMPTY;
    for (Interval next : stamps.sorted(Comparator.comparingLong(Interval::min)).toList()) {
      if (!covered.equals(Interval.EMPTY) && next.min() - 1 > covered.max()) {
        gaps.add(new Interval(covered.max() + 1, next.min() - 1));
      }
      covered = covered.merge(next);
    }
    return List.copyOf(gaps);
  }

  /** Drops each source for which {@code horizonMs} has passed the bounds of all writes. */
  public StampLag dropIfPassed(long horizonMs) {
    if (writes.maxBoundMs() <= horizonMs) {
      return NONE;
    }
    List<LagSource> remaining =
        sources.stream().filter(source -> source.writes().maxBoundMs() > horizonMs).toList();
    if (remaining.size() == sources.size()) {
      return this;
    }
    WriteRange remainingWrites =
        remaining.stream()
            .map(LagSource::writes)
            .reduce(WriteRange.ofBound(writes.maxBoundMs()), WriteRange::merge);
    List<Interval> remainingGaps =
        gaps.stream()
            .filter(gap -> gap.max() >= remainingWrites.minStampMs())
            .filter(gap -> gap.min() <= remainingWrites.maxStampMs())
            .toList();
    Set<Long> jumpIds = remaining.stream().map(LagSource::jumpId).collect(Collectors.toSet());
    List<ClockProof> remainingProofs =
        proofs.stream().filter(proof -> jumpIds.contains(proof.jumpId())).toList();
    return new StampLag(
        remainingWrites, lagMs, offsetMs, remainingGaps, remaining, remainingProofs);
  }
}
