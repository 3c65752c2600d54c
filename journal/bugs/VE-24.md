# VE-24: A replay stored a refused write

Status: fixed

**Found by** reading, as a lead, and confirmed in a test of the real store by the fixer (models). It was not shown on real processes.

**Cause.** A write to an uncached key is logged before its lookup, and a refusal record follows. A replay honoured that record only if it refused the write itself.
A repair that is merged during the lookup follows the write in the log. The replay then accepted the write, whose context removed a sibling.

**Fix.** Invariant: a replay merges no delta that has a refusal record. `RefusalScan` collects those records first. That replaces the deferred deltas of [ST-5](ST-5.md).

**Tests.** `ReplayTest.skipsWriteThatWasRefusedForARepairWhichFollowsItInTheLog` failed without the fix. `replay_exhausts_heap.py` still passes.

**Cost.** A start reads the replayed log twice; the time was not measured. No format changes.
