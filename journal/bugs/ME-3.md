# ME-3: The data loss check counts a node with a dead disk

Status: fixed

**Found by.** The independent membership tester (a model).

**How it showed.** `node replace` banned the last copy of 3,000 writes while the other node ran on a disk that failed every operation.

**Cause.** Any answer counted as a copy.

**Fix.** Invariant: a member counts only if a sync and a scan succeed within 1.5 s of the query, and its store reports no error or fault (`DiskProbe`). The scan may be served from a cache. `transfer force` is unchanged, since it bans nobody and its target still syncs.

**Tests.** `DataLossCheckTest.refusesWhileTheOtherNodeRunsOnADeadDisk` failed before, for a failing and for a stalled disk. `loss_check_trusts_node_with_dead_disk.py` passes.

**Cost.** One sync on each member for each check. A forced removal needs `--accept-data-loss` while another disk's syncs take over 1.5 s.
