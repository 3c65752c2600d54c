# ME-54: One full disk stops collection on every node

Status: fixed

**Found by** an independent tester (a model).

**How it showed.** With one full disk, the collection of expired keys stopped in every partition, without a time limit.

**Cause.** The writes that the node refused waited as hints, which stop the watermark. A full disk answered the leader's poll as working, so its node was never overdue, however far it lagged.

**Fix.** A node whose disk is full, and that lags a reachable peer by over 10 s, reports itself as degraded, as a slow one does in [ME-46](ME-46.md). After the absence timeout, hints no longer wait for it and its copies are restored elsewhere.
If the other disks lack the space, nothing moves, and the [purge](../purge.md) applies.

The restoration empties the disk. `FullDiskCheck` therefore keeps the node absent until its used and free space together have grown by a quarter, or it would fill again.
Comparing the free space with the size of its former share was rejected: a small volume is full below 80% of its size.

The independent tester of the storage fixes (a model) found that the status told the operator of such a node only to wait (`status_hides_restart_after_full_disk.py`). It now names the space and the restart.

**Tests.** `FullDiskAbsenceTest.laggingNodeIsRestoredAndStaysAbsentUntilItsDiskGrows` fails without the fix. `full_disk_stops_collection_on_all_nodes.py` passes (1 run).

**Cost.** A node that stays full for the absence timeout loses its partitions. If a passing burst had filled it, it returns only after a restart. A restart on a disk that is still too small repeats the cycle.
