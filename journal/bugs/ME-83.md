# ME-83: A peer that returns to its own disk causes a false `DATA_LOSS`

Status: fixed; no release had it

**Found by** the independent tester of the fixes of ME-75 to ME-77 (a model), on real processes.

**How it showed.** In a cluster upgraded from 0.3.0, n1's disk was replaced. n2 started once on an empty directory, and returned to its own. The cluster was `HEALTHY` before each step. `DATA_LOSS` named both for all partitions, and all keys were present.

**Cause.** The fix of [ME-76](ME-76.md). n2's own disk had a higher claim count for n1 than the empty directory, without the lineage ids, so n1 could not rule out a conflict.
`ConflictLosses` took that for a separate loss, because n2's last other process of n1 was the erased one. More than 16 reboots of n1 have the same effect without 0.3.0.

**Fix.** Invariant: a possible conflict restarts the catch-up, but only a proven one can be a separate loss. The proof is this lineage among the claim's predecessors, a resumed snapshot, or a new position that no known rollback explains.

**Tests.** `ReplacedPeerTest.returnedDiskWithATruncatedClaimHistoryIsNoSecondLoss` failed before. `returned_disk_raises_false_data_loss.py` is the first case, also with `--mixed`.

**Cost.** A peer of 0.3.0 has no lineage ids, so its conflict counts as a second loss of a process only by a new position.
