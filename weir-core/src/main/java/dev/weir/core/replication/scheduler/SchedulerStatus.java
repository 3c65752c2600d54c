package dev.weir.core.replication.scheduler;

import java.util.List;

/**
 * A snapshot of the {@link Scheduler}. Rates and latencies are those of the last interval.
 *
 * @param backoffCount how often foreground latency cut the rate of running background work
 */
public record SchedulerStatus(
    long limitBytesPerSecond,
    long recoveryLimitBytesPerSecond,
    long usedBytesPerSecond,
    double writeLatencyMs,
    double baselineWriteLatencyMs,
    double loopLagMs,
    long backoffCount,
    boolean isStarved,
    List<ClassStatus> classes) {

  /** One class's queue, and its totals since the process started. */
  public record ClassStatus(
      WorkClass workClass,
      int queuedStepCount,
      int runningStepCount,
      long admittedStepCount,
      long admittedBytes) {}
}
