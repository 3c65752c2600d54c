package dev.weir.core.repair.sync;

import dev.weir.core.net.NodeId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Measures the bytes that this node has requested from each source and not yet made durable, over
 * all of that source's windows.
 *
 * <p>Thread ownership: the event loop.
 */
public final class UnacknowledgedBytes {
  private final Map<NodeId, Long> bytesBySource = new HashMap<>();
  private long peakBytes;

  /** Counts {@code costBytes} until {@code request} completes. */
  <T> CompletableFuture<T> trackRequest(
      NodeId sourceId, long costBytes, CompletableFuture<T> request) {
    peakBytes = Math.max(peakBytes, bytesBySource.merge(sourceId, costBytes, Long::sum));
    return request.whenComplete(
        (result, failure) -> bytesBySource.merge(sourceId, -costBytes, Long::sum));
  }

  /** Returns the highest total of any one source since the process started. */
  public long getPeakBytes() {
    return peakBytes;
  }
}
