package dev.weir.core.replication.hint;

import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.OperationException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Backoff for the deliveries to one node, across all partitions. */
final class Recipient {

  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Failures this close together are one series, even if offers succeed between them. */
  private static final long SERIES_GAP_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** 0 while its last offer of hints succeeded. A successful probe does not reset it. */
  private long backoffNanos;

  private long failedAtNanos;
  private boolean needsProbe;
  private boolean isProbing;
  private boolean hasLastProbeFailed;

  /** Hides the series unless it continues, as it does on a link that fails again and again. */
  private boolean hasOutageEnded;

  /** Whether offers have succeeded between the failures of the series. */
  private boolean isSeriesIntermittent;

  private long seriesStartNanos;
  private @Nullable String lastError;

  void recordSuccess() {
    backoffNanos = 0;
  }

  void recordFailure(long nowNanos, Throwable failure) {
    if (lastError == null || nowNanos - failedAtNanos >= SERIES_GAP_NANOS) {
      seriesStartNanos = nowNanos;
      isSeriesIntermittent = false;
    } else if (!hasFailed() && !isSeriesIntermittent) {
      isSeriesIntermittent = true;
      if (hasOutageEnded) {
        seriesStartNanos = nowNanos; // A single outage is no part of a link's later failures.
      }
    }
    lastError = String.valueOf(OperationException.unwrap(failure).getMessage());
    backoffNanos = Math.max(MIN_BACKOFF_NANOS, Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos));
    failedAtNanos = nowNanos;
    needsProbe = true;
    hasOutageEnded = false;
  }

  Optional<HandoffStatus.Failure> findFailure(NodeId node, long nowNanos) {
    long ageMs = TimeUnit.NANOSECONDS.toMillis(failedAtNanos - seriesStartNanos);
    long expiryNanos = hasFailed() ? SERIES_GAP_NANOS : MAX_BACKOFF_NANOS;
    return lastError == null || hasOutageEnded || nowNanos - failedAtNanos >= expiryNanos
        ? Optional.empty()
        : Optional.of(new HandoffStatus.Failure(node, ageMs, lastError));
  }

  boolean answersProbes() {
    return !hasLastProbeFailed;
  }

  boolean hasFailed() {
    return backoffNanos > 0;
  }

  /** Returns whether it gets no hints until it has answered a probe. */
  boolean needsProbe() {
    return needsProbe;
  }

  boolean tryStartProbe(long nowNanos) {
    boolean isDue = needsProbe && !isProbing && nowNanos - failedAtNanos >= backoffNanos;
    isProbing |= isDue;
    return isDue;
  }

  void finishProbe(@Nullable Throwable failure, long nowNanos) {
    isProbing = false;
    needsProbe = false;
    if (failure != null) {
      recordFailure(nowNanos, failure);
    } else if (hasLastProbeFailed) {
      hasOutageEnded = true;
    }
    hasLastProbeFailed = failure != null;
  }
}
