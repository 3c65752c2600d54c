package dev.weir.core.cluster.membership;

import java.util.List;
import java.util.stream.Collectors;

/**
 * The outcome of an operator command.
 *
 * @param changed false for a dry run, and for a command whose effect was in place already
 * @param epoch an epoch whose view shows the outcome
 * @param moves every replica move that a membership change needs, started or not
 */
public record OperationResult(boolean changed, long epoch, String message, List<Move> moves) {
  /** The replica of {@code partition} on {@code source} goes to {@code target}. */
  public record Move(int partition, String source, String target) {}

  static OperationResult of(boolean changed, String message) {
    return new OperationResult(changed, 0, message, List.of());
  }

  OperationResult withWarnings(List<String> warnings) {
    return new OperationResult(
        changed,
        epoch,
        message + warnings.stream().map(it -> ". Warning: " + it).collect(Collectors.joining()),
        moves);
  }

  OperationResult withEpoch(long newEpoch) {
    return new OperationResult(changed, newEpoch, message, moves);
  }
}
