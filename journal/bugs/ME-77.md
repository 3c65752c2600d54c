# ME-77: No `DATA_LOSS` if the empty partner syncs from an original that has not heard of its clone

Status: fixed; [ME-78](ME-78.md) was a remaining case

**Found by** the independent tester of [ME-74](ME-74.md) (a model), on real processes. 0.4.0 has it too.

**How it showed.** A clone at a node's address and another replica acknowledged 181 writes, and lost their disks. The original had kept running, and reached only the empty replica for 20 s. All writes were absent and no health check failed, in 2 of 2 runs, although three peers had recorded the clone.
With all links restored at once, or a rebooted original, the loss was reported.

**Cause, by reading.** `CatchUp.runSync` records an overlap only if the source is not caught up. The empty replica has finished before the original hears of the conflict.

**Fix.** Invariant: a catch-up finishes only after each source has seen what the reachable peers have recorded of its name. The reply to a position report lists the peers that do not answer the source.
The recovering replica fetches their records, and the source evaluates them (`SourceCheck`). Its copy is lost if another lineage has followed its own, and it has not repaired the loss of that process.

The replica cannot decide that alone: if the source reboots after the sync, the peer's record is the same. A source that stops before its check delays no catch-up.

**Tests.** Three cases of `LateConflictReportTest` failed before: a broken link to the third replica, an excluded third replica, and one that returns after the sync from the original. Three more guard against a false report or a stalled catch-up.
`partner_recovers_before_clone_is_reported.py` now reports the loss while the links are still broken.

**Cost.** Two peer messages of protocol 7, and a field in the position reply. For each peer that answers the replica but not the source, a partition's catch-up takes two more round trips. There is no check during a rolling upgrade.
