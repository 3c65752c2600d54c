package dev.weir.storage.state;

import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteRule;
import dev.weir.core.version.KeyLimits;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.storage.index.PartitionKey;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Confines a bug in reading a key's state or computing its next one to that key. All replicas hold
 * the same state, so an exception would stop them all, again after each restart. Event loop only.
 */
public final class KeyErrors {
  private static final long REPORT_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final EventLoop loop;
  private @Nullable String latestError;
  private long latestErrorNanos;
  private ReadTime readTime = ReadTime.INITIAL;

  KeyErrors(EventLoop loop) {
    this.loop = loop;
  }

  public void setReadTime(ReadTime time) {
    readTime = time;
  }

  /** As {@link WriteRule#decideWrite}; a delta that gives no storable state gets {@code FAILED}. */
  public WriteRule.Decision decideWrite(
      PartitionKey key, KeyState current, KeyState delta, Origin origin, long watermarkMs) {
    try {
      WriteRule.Decision decision =
          WriteRule.decideWrite(current, delta, origin, watermarkMs, KeyLimits.DEFAULT, readTime);
      decision.state().checkInvariant();
      return decision;
    } catch (RuntimeException e) {
      recordError("a merge", key, e);
      return new WriteRule.Decision(ApplyResult.FAILED, current, null);
    }
  }

  /** As {@link KeyState#collect}; returns {@code state} if that gives no storable state. */
  public KeyState collectState(PartitionKey key, KeyState state, long watermarkMs) {
    try {
      KeyState collected = state.collect(watermarkMs);
      collected.checkInvariant();
      return collected;
    } catch (RuntimeException e) {
      recordError("a collection", key, e);
      return state;
    }
  }

  /** Handles what a read has thrown. Only an {@link Error} stops the node. */
  public void recordReadError(Throwable cause) {
    if (!(loop.reportIfUnexpected("a store read", cause) instanceof OperationException)) {
      setLatestError("failed in a read of stored keys");
    }
  }

  public @Nullable String findRecentError() {
    return loop.getNanos() - latestErrorNanos < REPORT_PERIOD_NANOS ? latestError : null;
  }

  private void recordError(String step, PartitionKey key, RuntimeException cause) {
    loop.reportRequestFailure(step, cause);
    setLatestError("failed in %s of a key of partition %d".formatted(step, key.partitionIndex()));
  }

  private void setLatestError(String error) {
    latestError = error;
    latestErrorNanos = loop.getNanos();
  }
}
