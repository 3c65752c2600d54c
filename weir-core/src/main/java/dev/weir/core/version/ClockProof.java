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

  /** Returns the highest lag behind the jump that the arrivals of {@code version} allow. */
  static long getLimitMs(List<ClockProof> sortedProofs, long jumpId, Version version) {
    return Math.min(
        getLimitMs(sortedProofs, jumpId, version.timestampMs(), version.arrival()),
        getLimitMs(sortedProofs, jumpId, version.timestampMs(), version.forwardedArrival()));
  }

  private static long getLimitMs(
      List<ClockProof> sortedProofs, long jumpId, long stampMs, long arrival) {
    var searchKey =
        new ClockProof(jumpId, Arrival.getPeriodId(arrival), /* untilMs= */ 0, UNKNOWN_LAG_MS);
    int index = Collections.binarySearch(sortedProofs, searchKey, ID_ORDER);
    ClockProof proof = index < 0 ? searchKey : sortedProofs.get(index);
    long delayMs = Arrival.getDelayMs(arrival);
    return stampMs + delayMs <= proof.untilMs ? delayMs : delayMs + proof.maxLagMs;
  }

  private ClockProof merge(ClockProof other) {
    return new ClockProof(
        jumpId, periodId, Math.max(untilMs, other.untilMs), Math.min(maxLagMs, other.maxLagMs));
  }
}
