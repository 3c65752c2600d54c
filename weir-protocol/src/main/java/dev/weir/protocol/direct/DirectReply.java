package dev.weir.protocol.direct;

import dev.weir.protocol.WriteOutcome;
import org.jspecify.annotations.Nullable;

/**
 * One replica's reply to a direct request.
 *
 * @param vote see {@link ReplicaAck}
 * @param result the answer for the caller if another reply confirms it; null if it was not sent
 */
public record DirectReply<T>(long vote, StateSummary summary, @Nullable T result) {
  public static DirectReply<WriteOutcome> ofWrite(long vote) {
    return new DirectReply<>(vote, StateSummary.EMPTY, WriteOutcome.OK);
  }

  boolean isConfirmedBy(DirectReply<?> other) {
    return ReplicaAck.isQuorum(vote, other.vote) && summary.includes(other.summary);
  }
}
