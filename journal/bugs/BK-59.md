# BK-59: No backup is possible beside one full and one dead replica

Status: fixed

**Found by.** An independent backup tester (a model). It is a regression from [BK-35](BK-35.md).

**How it showed.** One replica's disk was full, the other two acknowledged 500 writes, and one of those died. `KV.GET` returned all keys, but `weir backup` wrote no file and exited with 1, in 2 of 2 runs. Release 0.4.0 backed up all keys.

**Cause.** After a failed write-back, `QuorumExport` required the replies of all replicas, which the dead node prevents.

**Fix.** The export still asks all replicas. If one does not answer, the page is exported provided that a quorum has answered the read, and the replicas that lack a write have refused it. A write-back without a reply still fails the page.

**Tests.** `BackupFaultTest.lastCopyIsExportedBesideFullAndDeadReplica` fails without the fix, and `unansweredWriteBackBesideDeadReplicaFailsExport` checks the opposite case. `backup_fails_beside_full_and_dead_node.py` passes.

**Cost.** Such a backup holds writes that only one live disk has. A refusal carries no cause, so a failing disk, or a replica that loses the partition between the read and the write-back, counts as full. By reading, each such page waits for the call to the silent replica to fail.
