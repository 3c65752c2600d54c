# ME-89: A peer's old disk resets a healthy replica, and can raise a false `DATA_LOSS`

Status: the false `DATA_LOSS` is redefined; the needless catch-up is open

**Found by** the independent tester of [ME-82](ME-82.md)'s fix (a model), on real processes.

**How it showed.** n1 restarted, all three disks were replaced in turn, and n2 returned to its old disk. n1 logged a name conflict, and reads failed briefly.
If n1 had booted on its new disk with a clock an hour slow, `DATA_LOSS` named 16 of 16 partitions although all keys were present. Each showed in 2 of 2 runs. The build before that fix and 0.4.0 pass.

**Cause.** It is a regression of that fix. By reading, `DiskCheck.showsConcurrentProcess` takes a process that only the old disk remembers for a concurrent one.

**Attempts.** None. The fix of ME-82 stays, because stale quorum reads are worse than a false report.

**Test.** `returned_disk_resets_other_replica.py --slow-clock` was expected to fail in 0.4.1, and is deleted.

**In 0.5.0.** Rollbacks and clones that are [revealed late](../late-rollbacks.md) now raise `POSSIBLE_DATA_LOSS`. This history raises no `DATA_LOSS` (`ReplacedPeerTest.returnOfAnOldDiskAfterAllWereReplacedIsNoLoss`). A process that only the old disk remembers still causes a catch-up, and the warning.

A later review could not reproduce that catch-up in the simulator. `ReplacedPeerTest.returnOfAnOldDiskResetsNoOtherReplica` passes, and fails on 0.4.1. The script is deleted, so this has not been checked on real processes.
