package dev.weir.core.replication.exchange;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long ago a peer's copy of a partition last held nothing that this node lacks now.
 * Change sequences cannot tell: an overwrite raises that of a bucket whose older writes are
 * missing.
 */
final class SyncLag {
  private static final long UNKNOWN = Long.MIN_VALUE;

  /** By the start of each unresolved bucket: this node has what the peer had in it at that time. */
  private final Map<Long, Long> syncedNanosByBucket = new HashMap<>();

  private long lastRoundNanos = UNKNOWN;

  /** Cached between changes, because a backlog has hundreds of buckets and is sampled often. */
  private @Nullable Long syncedNanos;

  void recordRound(long requestNanos, Set<Long> unresolvedBucketsMs) {
    syncedNanosByBucket.keySet().retainAll(unresolvedBucketsMs);
    unresolvedBucketsMs.forEach(
        startMs -> syncedNanosByBucket.putIfAbsent(startMs, lastRoundNanos));
    lastRoundNanos = requestNanos;
    syncedNanos = null;
  }

  /** Returns {@link Long#MAX_VALUE} until the first round has been resolved. */
  long getLagMs(long nowNanos) {
    if (syncedNanos == null) {
      syncedNanos = syncedNanosByBucket.values().stream().reduce(lastRoundNanos, Math::min);
    }
    return syncedNanos == UNKNOWN ? Long.MAX_VALUE : (nowNanos - syncedNanos) / 1_000_000;
  }
}
