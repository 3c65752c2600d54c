package dev.weir.core.version;

import dev.weir.core.codec.Codec;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Says that a period of one node's stamp clock did not lag, up to its reading {@code untilMs},
 * behind the clock that the jump {@code jumpId} has reached.
 */
public record ClockProof(long jumpId, long periodId, long untilMs) {
  public static final Codec<List<ClockProof>> LIST_CODEC =
      Codec.listOf(
          Codec.of(
              (proof, output) ->
                  output.writeLong(proof.jumpId).writeLong(proof.periodId).writeLong(proof.untilMs),
              input -> new ClockProof(input.readLong(), input.readLong(), input.readLong())));

  private static final Comparator<ClockProof> ID_ORDER =
      Comparator.comparingLong(ClockProof::jumpId).thenComparingLong(ClockProof::periodId);

  /** Returns the longest proof for each pair of ids, sorted by those. */
  static List<ClockProof> mergeProofs(List<ClockProof> left, List<ClockProof> right) {
    Map<ClockProof, ClockProof> proofsById = new TreeMap<>(ID_ORDER);
    BinaryOperator<ClockProof> selectLonger =
        BinaryOperator.maxBy(Comparator.comparingLong(ClockProof::untilMs));
    Stream.concat(left.stream(), right.stream())
        .forEach(proof -> proofsById.merge(proof, proof, selectLonger));
    return List.copyOf(proofsById.values());
  }

  /** {@code proofs} is a result of {@link #mergeProofs}. */
  boolean followsFrom(List<ClockProof> proofs) {
    int index = Collections.binarySearch(proofs, this, ID_ORDER);
    return index >= 0 && proofs.get(index).untilMs >= untilMs;
  }
}
