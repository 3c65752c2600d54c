package dev.weir.bench.findings;

import org.jspecify.annotations.Nullable;

/** What the checker found; mergeable across workers and generators. Not thread-safe. */
public final class CheckResults {
  public final Violations violations = new Violations();
  public long checkedReadCount;
  public long multiSiblingReadCount;
  public MissingReplies missingReplies = MissingReplies.NONE;

  /** The read-back after the run; null if it did not run. */
  public @Nullable SweepResult readBack;

  /** The convergence checks; null if none ran. */
  public @Nullable SweepResult convergence;

  public void add(CheckResults other) {
    violations.addAll(other.violations);
    checkedReadCount += other.checkedReadCount;
    multiSiblingReadCount += other.multiSiblingReadCount;
    missingReplies = missingReplies.merge(other.missingReplies);
    readBack = SweepResult.merge(readBack, other.readBack);
    convergence = SweepResult.merge(convergence, other.convergence);
  }
}
