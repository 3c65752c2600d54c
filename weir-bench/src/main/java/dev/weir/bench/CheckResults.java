package dev.weir.bench;

import org.jspecify.annotations.Nullable;

/** What the checker found; mergeable across workers and generators. Not thread-safe. */
final class CheckResults {
  final Violations violations = new Violations();
  long checkedReadCount;
  long multiSiblingReadCount;
  MissingReplies missingReplies = MissingReplies.NONE;

  /** The read-back after the run; null if it did not run. */
  @Nullable SweepResult readBack;

  /** The convergence checks; null if none ran. */
  @Nullable SweepResult convergence;

  void add(CheckResults other) {
    violations.addAll(other.violations);
    checkedReadCount += other.checkedReadCount;
    multiSiblingReadCount += other.multiSiblingReadCount;
    missingReplies = missingReplies.merge(other.missingReplies);
    readBack = SweepResult.merge(readBack, other.readBack);
    convergence = SweepResult.merge(convergence, other.convergence);
  }
}
