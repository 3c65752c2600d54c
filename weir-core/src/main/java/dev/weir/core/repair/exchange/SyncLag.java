package dev.weir.core.repair.exchange;

import dev.weir.core.repair.exchange.ExchangeProtocol.Cursor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long ago a peer's copy of a partition last held nothing that this node lacks now.
 */
final class SyncLag {
  /** The peer's change sequence was at most that of {@code position} at {@code nanos}. */
  private record Sample(Cursor position, long nanos) {}

  private @Nullable Sample resolved;
  private @Nullable Sample unresolved;

  /** Records the peer's {@code position} in a round, and this node's {@code cursor} after it. */
  void recordRound(long requestNanos, Cursor position, Cursor cursor) {
    var latest = new Sample(position, requestNanos);
    if (unresolved == null
        || unresolved.position().treeId() != position.treeId()
        || cursor.changeSequence() >= position.changeSequence()) {
      unresolved = latest;
    }
    if (cursor.changeSequence() >= unresolved.position().changeSequence()) {
      resolved = unresolved;
      unresolved = latest;
    }
  }

  /** Returns {@link Long#MAX_VALUE} until a round has been resolved. */
  long getLagMs(long nowNanos) {
    return resolved == null
        ? Long.MAX_VALUE
        : TimeUnit.NANOSECONDS.toMillis(nowNanos - resolved.nanos());
  }
}
