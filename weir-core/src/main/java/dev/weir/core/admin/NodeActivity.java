package dev.weir.core.admin;

import dev.weir.core.coordinator.Coordinator;
import dev.weir.core.coordinator.RequestMetrics;
import dev.weir.core.scheduler.SchedulerStatus;
import dev.weir.protocol.ErrorCode;

/**
 * One node's recent load. Request rates and percentiles cover the successful requests that it
 * coordinated in the last second.
 *
 * @param failedRequestCount {@code UNAVAILABLE} and {@code OVERLOADED} results of the coordinator
 *     since the process started
 * @param localWriteLatencyMs the latency by which the scheduler adapts the background limit
 */
public record NodeActivity(
    double writesPerSecond,
    double writeP99Ms,
    double readsPerSecond,
    long failedRequestCount,
    long backgroundLimitBytesPerSecond,
    long backgroundUsedBytesPerSecond,
    double localWriteLatencyMs) {

  public static NodeActivity of(Coordinator.Status requests, SchedulerStatus scheduler) {
    return new NodeActivity(
        requests.writes().perSecond(),
        requests.writes().p99Ms(),
        requests.reads().perSecond(),
        countFailures(requests.writes()) + countFailures(requests.reads()),
        scheduler.limitBytesPerSecond(),
        scheduler.usedBytesPerSecond(),
        scheduler.writeLatencyMs());
  }

  private static long countFailures(RequestMetrics.Status requests) {
    return requests.outcomeCounts().getOrDefault(ErrorCode.UNAVAILABLE.name(), 0L)
        + requests.outcomeCounts().getOrDefault(ErrorCode.OVERLOADED.name(), 0L);
  }
}
