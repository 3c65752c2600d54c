package dev.weir.bench.check;

import dev.weir.bench.findings.SweepResult;

/** A check that a worker polls on its thread. */
public interface WorkerCheck {
  /** Sends the reads that are due, and returns whether the check has ended. */
  boolean poll(long nowNanos);

  /** Returns the findings so far. */
  SweepResult getResult();
}
