# BK-35: A backup keeps deletes that a crash undoes

Status: fixed

**Found by.** The independent backup tester (a model).

**How it showed.** A full backup ran while deletes awaited their sync, and all nodes were then killed. The source served all 200 values, and the restored chain had none.

**Cause.** `BackupReplica` answered with unsynced states. No change log lists the undoing, so no increment corrects it. A write that only one disk had was exported too.

**Fix.** Invariant: what leaves the cluster is durable on a quorum. A replica answers once its commits are synced, and `QuorumExport` writes back what only one copy has.
The second replica now says which of the first one's entries it has, and each reply carries its watermark, so pages and parts use the merge of a point read (VE-51).

**Tried.** Failing a page whose write-back fails broke `FullReplicaReadTest`: two full disks would prevent the backup of a last copy. Such a page is now exported if all three replicas have answered.

**What remained.** By reading, two cases still export a write from one disk: those full disks, and the replacement records of a key over 2 MiB that changes between its parts. Both matter only if that disk is then lost.

**Tests.** `BackupFaultTest.exportWaitsUntilTheWriteIsSynced` and `writeOnOneReplicaIsWrittenBackBeforeItsExport` fail without the fix. `backup_keeps_delete_that_a_crash_undoes.py` passes.

**Cost.** A page waits for a running sync on each replica, and for a write of each key that differs. Protocol 7 has two new messages. Until its gate opens, both replicas send their values. Throughput was not measured.

## Writes from one disk

A backup cannot omit a write that two full replicas refuse. The same disks result from an `OK` write whose second disk was rolled back, and that write must be in the backup.
The backup is right when it is taken, and only a later increment could be wrong.

**Fix.** After a partition's export, the cursor is confirmed. If no two replicas can store writes then, it records a [sole copy](FE-19.md#the-loss-of-the-only-disk), and an increment is refused after the loss of that disk. An increment confirms its cursor after the parts of a large key.

**Tests.** `BackupFaultTest.incrementFailsOnlyAfterTheLossOfAnExportedSoleCopy` replaces the expected failure, which demanded the omission and so contradicted `lastCopyIsExportedBesideFullAndDeadReplica`. `CompletenessTest.fullBackupSavesCursorThatCoversItsExport` covers the command.

**Cost.** One more request for each partition. The confirmation goes by the disks' state, not by the exported writes. After a backup beside two full disks, the loss or removal of the third therefore always needs a new full backup, and that of any replica if all three were full.
It misses disks that get space during the export if the third is lost before repair has copied its writes. `incrementFailsAfterTheLossOfASoleCopyIfDisksGotSpaceDuringTheExport` is expected to fail.

## The export names its sole copies

**Fix.** A page or part names the nodes from which it took a write that no quorum has. The command passes them to the confirmation, which no longer looks at the disks' state.
If such a disk is lost before the confirmation, the backup succeeds, because it may be the last copy, and the next increment is refused. An increment confirms after each page's large keys.

**Tests.** `incrementFailsAfterTheLossOfASoleCopyIfDisksGotSpaceDuringTheExport` was an expected failure. It passes, and now demands the expiry for pages, parts and a loss during the export.
`incrementFailsOnlyAfterTheLossOfAnExportedSoleCopy` and `fullBackupSavesCursorThatCoversItsExport` had not been seen failing. Both failed with the earlier confirmation disabled.
`CompletenessTest.incrementSavesCursorThatCoversItsLargeKey` and `incrementConfirmsLargeKeyBeforeItsNextPage` fail without an increment's confirmation. The second also fails if it confirms only at its end.

**Cost.** None in requests. The names follow the page, where the commands of earlier releases ignore them. A backup beside full disks that exported no sole copy now survives the loss of the third.
