# BK-28: A restore fails on an expired version whose marker a higher sequence outlasts

Status: fixed

**Found by.** The fixer of the restore code (a model), with a variant of `RestoreModelTest` in which one writer moves between clusters and restarts its sequence.

**How it showed.** `RestoredState.createDelta` threw `IndexOutOfBoundsException` in 26 of 6,000 histories. It was not run on real processes.

**Cause.** An ended marker in its source's future is shifted less ([BK-14](BK-14.md)). A higher sequence then outlasted and pruned it, and its expired version stayed without a marker.

**Fix.** The version is dropped with its marker. No history threw afterwards.

**Tests.** `RestoredStateTest.expiredRestartBesideHigherSequenceIsRestorable` threw before.

**Cost.** None.
