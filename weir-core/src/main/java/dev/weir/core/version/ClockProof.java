package dev.weir.core.version;

import dev.weir.core.codec.Codec;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Compares a period of one node's stamp clock with the clock that the jump {@code jumpId} has
 * reached.
 *
 * @param untilMs the period did not lag up to this reading
 * @param maxLagMs it never lagged by more, or {@link #UNKNOWN_LAG_MS}
 */
public record ClockProof(long jumpId, long periodId, long untilMs, long maxLagMs) {
  public static final long UNKNOWN_LAG_MS = Long.MAX_VALUE / 2;

  public static final Codec<List<ClockProof>> LIST_CODEC =
      Codec.listOf(
          Codec.of(
              (proof, output) ->
                  output
                      .writeLong(proof.jumpId)
                      .writeLong(proof.periodId)
                      .writeLong(proof.untilMs)
                      .writeLong(proof.maxLagMs),
              input ->
                  new ClockProof(
                      input.readLong(), input.readLong(), input.readLong(), input.readLong())));

  private static final Comparator<ClockProof> ID_ORDER =
      Comparator.comparingLong(ClockProof::jumpId).thenComparingLong(ClockProof::periodId);

  /** Returns one proof for each pair of ids, sorted by those. */
  static List<ClockProof> mergeProofs(List<ClockProof> left, List<ClockProof> right) {
    Map<ClockProof, ClockProof> proofsById = new TreeMap<>(ID_ORDER);
    Stream.concat(left.stream(), right.stream())
        .forEach(proof -> proofsById.merge(proof, proof, ClockProof::merge));
    return List.copyOf(proofsById.values());
  }

  /** Returns a proof that says nothing if {@code sortedProofs} has none with these ids. */
  static ClockProof findProof(List<ClockProof> sortedProofs, long jumpId, long periodId) {
    var empty = new ClockProof(jumpId, periodId, /* untilMs= */ 0, UNKNOWN_LAG_MS);
    int index = Collections.binarySearch(sortedProofs, empty, ID_ORDER);
    return index < 0 ? empty : sortedProofs.get(index);
  }

  private ClockProof merge(ClockProof other) {
    return new ClockProof(
        jumpId, periodId, Math.max(untilMs, other.untilMs), Math.min(maxLagMs, other.maxLagMs));
  }

  /** Returns the highest lag that {@code version} can have, which arrived in this period. */
  long getLimitMs(Version version) {
    long delayMs = Arrival.getDelayMs(version.arrival());
    return version.timestampMs() + delayMs <= untilMs ? delayMs : delayMs + maxLagMs;
  }
}
