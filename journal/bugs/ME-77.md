# ME-77: No `DATA_LOSS` if the empty partner syncs from an original that has not heard of its clone

Status: open

**Found by** the independent tester of [ME-74](ME-74.md) (a model), on real processes. 0.4.0 has it too.

**How it showed.** A clone at a node's address and another replica acknowledged 181 writes, and lost their disks. The original had kept running, and reached only the empty replica for 20 s. All writes were absent and no health check failed, in 2 of 2 runs, although three peers had recorded the clone.
With all links restored at once, or a rebooted original, the loss was reported.

**Cause, by reading.** `CatchUp.runSync` records an overlap only if the source is not caught up. The empty replica has finished before the original hears of the conflict.

**Fix left to try.** The replica asks its other peers whether its source is the latest process of that name.

**Test.** `partner_recovers_before_clone_is_reported.py` is expected to fail.
