package dev.weir.core.version;

import dev.weir.core.codec.Codec;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A timeline that stamped lagging writes, and what the nodes that have not stopped since have
 * measured of its lag. The jump of any other node includes its stop, and is only an upper bound.
 *
 * @param measuredMs the highest sum of jumps among those nodes
 * @param isFinal whether the clock of one of them has been confirmed
 */
public record LagSource(long timelineId, long measuredMs, boolean isFinal) {
  public static final Codec<List<LagSource>> LIST_CODEC =
      Codec.listOf(
          Codec.of(
              (source, output) ->
                  output
                      .writeLong(source.timelineId)
                      .writeLong(source.measuredMs)
                      .writeBoolean(source.isFinal),
              input -> new LagSource(input.readLong(), input.readLong(), input.readBoolean())));

  private static final int MAX_COUNT = 8;

  /** Stands for the sources beyond {@link #MAX_COUNT}. Its id is below that of every timeline. */
  private static final LagSource OVERFLOW = new LagSource(-2, 0, false);

  /** Returns the source of a lag that names no timeline, and that no measurement shortens. */
  static LagSource ofFixedLag(long lagMs) {
    return new LagSource(-1, lagMs, true);
  }

  /** Returns one source for each timeline, in ascending order. */
  static List<LagSource> mergeSources(List<LagSource> left, List<LagSource> right) {
    Map<Long, LagSource> sourcesById = new TreeMap<>();
    Stream.concat(left.stream(), right.stream())
        .forEach(source -> sourcesById.merge(source.timelineId, source, LagSource::merge));
    if (sourcesById.size() > MAX_COUNT) {
      sourcesById.put(OVERFLOW.timelineId, OVERFLOW);
    }
    return sourcesById.values().stream().limit(MAX_COUNT).toList();
  }

  /** Returns the highest lag that the writes of this timeline can have. */
  long getLimitMs() {
    return isFinal ? measuredMs : Long.MAX_VALUE;
  }

  private LagSource merge(LagSource other) {
    return new LagSource(
        timelineId, Math.max(measuredMs, other.measuredMs), isFinal || other.isFinal);
  }
}
