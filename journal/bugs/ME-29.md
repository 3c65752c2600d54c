# ME-29: Two rollbacks that a peer reveals late raise no DATA_LOSS

Status: fixed, with a documented limit

**Found by.** The membership fixer (a model), from a lead.

**How it showed.** In the simulator, both copies of a write were rolled back while the only peers that knew their later positions were down. The write was lost, and no `DATA_LOSS` appeared for its partition, even after those peers returned.

**Cause.** Two copies had to be known as lost when one synced from the other. A rollback that was revealed later counted as repaired in every synced partition.

**Fix.** Invariant: the report does not depend on when a peer reveals a rollback. A node saves each sync between two copies that were not caught up, with the recent starts of both directories. Peers tell each other which of their starts turned out to be rollbacks.

**Tried.** The first version saved a range of incarnations. Seed 2 then reported a false loss: a peer had restarted under a fast clock, and its next directory's first start fell into that range. It now saves the starts themselves.

**Tests.** All four cases of `LateRollbackTest.lossOfTwoCopiesIsReported` failed before. Its two other tests guard against false reports.
`unobserved_rollback_discards_writes.py` has such a history on real processes. It used to end `HEALTHY`, and was inconclusive after the fix. It now requires `DATA_LOSS`, and acknowledges it.

**Cost.** One new blob, which keeps the last 256 such pairs of processes, and a new field in the reply to a position report.

## Why no fix is possible

This concerns rollbacks that no directory has recorded. While the third replica is down, two acknowledge a write, and reboot on snapshots from just before it. All disks then equal those of two nodes that rebooted at that moment and lost nothing.
`DataLossReportTest.lossIsReportedAfterTwoUnobservedRollbacks` is the expected failure.

## A rollback that the node itself notices

The independent tester of the last fixes (a model) rolled one replica back without a reboot and erased another, while the third was stopped. 400 of 400 `OK` writes were lost without `DATA_LOSS`, in 2 of 2 runs and on 0.2.0.
The proof above does not cover this: `DiskEvidence` logs the rollback, but only the positions that peers remember counted as one.

**Fix.** Invariant: a position that the node's own evidence proves lost counts like one that a peer remembers. The evidence keeps that position until the next reboot, since a start can fail before the directory has recorded it.
It also has the store's salt. Otherwise a new cluster or another volume at the same path would look like a rollback.

**Tried.** The first version read its new fields as a blob's digests, so no restart continued its lineage. `DirectoryFingerprintTest.continuesLineageAcrossRestarts` showed that.

**Tests.** Four new cases of `DataLossReportTest` failed before, and `rollback_and_empty_disk_report_no_loss.py` now passes. 3,000 general seeds had no false `DATA_LOSS`.
The tests of unobserved and late rollbacks now reboot the host, which keeps their rollbacks unobserved.

**Cost.** A deliberate return of two replicas to snapshots, without a reboot, now needs `acknowledge-loss`. The evidence of a process of 0.2.0 has no salt, and reveals nothing.

**A gap in that fix.** Its script failed once, because another node started on the host while the directory was being replaced, and deleted the evidence of that absent directory.
Evidence now stays until the parent directory is gone too, at 8 KiB of memory each. `DirectoryFingerprintTest.deletesTheRecordsOfDeletedDirectories` requires both, and failed before.

**A regression.** The independent tester of this fix (a model) rolled a node back to a copy from before its first partition, and erased another. 249 of 249 writes were lost without `DATA_LOSS`, which 0.2.0 reports.
The node had no partition to sync in its old view, and took the loss for repaired. A loss now ends only in a current view with a partition. `lossIsReportedAfterARollbackToACopyWithoutPartitions` failed before.

## 0.4.0: the remainder is a limit

**Proof.** C is down. In one history, A and B acknowledge W and reboot on snapshots from just before it, before any other node has saved a later position of theirs. In the other, they reboot at the time of the snapshots, and W is never sent.
A reboot erases the evidence in memory, so every disk and every process is equal in both. A report in the first history would be a false one after each reboot of two replicas. The first also loses two disks.

**Safe side.** Neither node counts before it has synced from C, and W returns with either disk, also after the watermark has passed it.
`DataLossReportTest.writeThatTwoUnobservedRollbacksLostReturnsWithOneOfItsDisks` checks both, and replaces the expected failure.

**A lead that was not confirmed.** A rolled-back node without a partition does count as a lost disk until it syncs one. But a loss is recorded only between replicas, and a transfer marks its target's copy as restored before the commit.
`RollbackWithoutPartitionTest` erases another replica at that commit, and gets no `DATA_LOSS` in its four cases.
