# BK-59: No backup is possible beside one full and one dead replica

Status: open

**Found by.** An independent backup tester (a model). It is a regression from [BK-35](BK-35.md).

**How it showed.** One replica's disk was full, the other two acknowledged 500 writes, and one of those died. `KV.GET` returned all keys, but `weir backup` wrote no file and exited with 1, in 2 of 2 runs. Release 0.4.0 backed up all keys.

**Cause.** After a failed write-back, `QuorumExport` required the replies of all replicas, which the dead node prevents.

**Tests.** `backup_fails_beside_full_and_dead_node.py` is expected to fail.
