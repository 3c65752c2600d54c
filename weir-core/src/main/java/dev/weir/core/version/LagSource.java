package dev.weir.core.version;

import dev.weir.core.codec.Codec;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A timeline that stamped lagging writes, and what the nodes that have not stopped since have
 * measured of its lag. The jump of any other node includes its stop, and is only an upper bound.
 *
 * @param maxLagMs the highest sum of jumps that any node has recorded for {@code writes}
 * @param measuredMs the highest sum of jumps among those nodes
 * @param isFinal whether the clock of one of them has been confirmed
 * @param exclusions the sorted {@link WriteFingerprint}s that no lagging one of the writes has
 * @param jumpId names the unexplained jump that showed the lag; 0 for any other lag
 */
public record LagSource(
    long timelineId,
    WriteRange writes,
    long maxLagMs,
    long measuredMs,
    boolean isFinal,
    List<Long> exclusions,
    long jumpId) {
  private static final Codec<List<Long>> EXCLUSIONS_CODEC =
      Codec.listOf(Codec.of((value, output) -> output.writeLong(value), input -> input.readLong()));

  public static final Codec<List<LagSource>> LIST_CODEC =
      Codec.listOf(
          Codec.of(
              (source, output) -> {
                WriteRange.FULL_CODEC.encode(source.writes, output.writeLong(source.timelineId));
                output
                    .writeLong(source.maxLagMs)
                    .writeLong(source.measuredMs)
                    .writeBoolean(source.isFinal);
                EXCLUSIONS_CODEC.encode(source.exclusions, output);
                output.writeLong(source.jumpId);
              },
              input ->
                  new LagSource(
                      input.readLong(),
                      WriteRange.FULL_CODEC.decode(input),
                      input.readLong(),
                      input.readLong(),
                      input.readBoolean(),
                      EXCLUSIONS_CODEC.decode(input),
                      input.readLong())));

  public LagSource(
      long timelineId, WriteRange writes, long maxLagMs, long measuredMs, boolean isFinal) {
    this(timelineId, writes, maxLagMs, measuredMs, isFinal, List.of(), /* jumpId= */ 0);
  }

  /** Returns the source of {@code writes} before any node has measured their lag. */
  public static LagSource ofJump(long timelineId, WriteRange writes, long lagMs) {
    return new LagSource(timelineId, writes, lagMs, 0, false);
  }

  /**
   * Returns the source of a lag that names no timeline, and that no measurement shortens. Those of
   * the same length in seconds share a negative id.
   */
  static LagSource ofFixedLag(WriteRange writes, long lagMs) {
    return new LagSource(-1 - lagMs / 1_000, writes, lagMs, lagMs, true);
  }

  /** Returns one source for each timeline, in ascending order. */
  static List<LagSource> mergeSources(List<LagSource> left, List<LagSource> right) {
    Map<Long, LagSource> sourcesById = new TreeMap<>();
    Stream.concat(left.stream(), right.stream())
        .forEach(source -> sourcesById.merge(source.timelineId, source, LagSource::merge));
    return List.copyOf(sourcesById.values());
  }

  boolean contains(long keyHash, Version version) {
    return writes.contains(version)
        && Collections.binarySearch(
                exclusions, WriteFingerprint.computeFingerprint(keyHash, version))
            < 0;
  }

  /** Returns the highest lag that the writes of this timeline can have. */
  long getLimitMs() {
    return isFinal ? measuredMs : Math.max(maxLagMs, measuredMs);
  }

  private LagSource merge(LagSource other) {
    return new LagSource(
        timelineId,
        writes.merge(other.writes),
        Math.max(maxLagMs, other.maxLagMs),
        Math.max(measuredMs, other.measuredMs),
        isFinal || other.isFinal,
        exclusions.equals(other.exclusions) ? exclusions : List.of(),
        jumpId == other.jumpId ? jumpId : 0);
  }
}
