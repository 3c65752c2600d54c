# BK-77: A backup that is resumed after a rollback of all disks keeps replaced and deleted values

Status: fixed by [the plain merge](../restore-as-merge.md)

**Found by.** The independent tester of backups and links (a model), on real processes. It is the remainder of [BK-74](BK-74.md). Release 0.4.0 and the control pass.

**How it showed.** An outage interrupted a backup, and all disks returned to snapshots that were 40 s old. Within 40 s, clients wrote sequence 1, a second backup copied it, and clients replaced or deleted it. `--resume` then exited with 0.
Another cluster restored the resumed backup first, and all 200 old values returned.

**Cause.** `CoverBounds.computeCopyTimeMs` takes a stamp below that of the backup's start as proof that the marker precedes the start. A rollback repeats the stamps, so the marker is dated before its own write.
`CoverExtensions.spareLaterWrite` then takes the replaced value for a restart.

**Tried.**

| Attempt | Result |
|---|---|
| Dating every marker no earlier than its own version, or one that is no older | Not kept. It fixed the unit test, but lost a restart that got `OK` and survives today: `restartAfterRollbackSurvivesSequenceThatWasWrittenUnderFastClocks` failed, and no other case of `RestartedWriterTest`. |

A write under fast clocks that are corrected before the backup also has a stamp before the backup's start and a write time after it. The stored states do not tell the two histories apart, and a returned value is better than a lost one.

Two more were rejected by reasoning. Refusing a stamp clock below that of the start misses a resumption after the clock has caught up.
Refusing by a cursor from the start needs a quorum of every partition at once, and misses running snapshots of an idle cluster.

**Fix.** Invariant: a file's stamp offset exceeds none that the cluster reported during its export by more than the clock skew.
The command already reads the cluster's clocks with the cursor before and after each file, and with each page of an increment. If the offset has fallen, `FileStart` takes the new one, and the lower of the two stamps.
It saves them in a `.start` file, with which the restore replaces the manifest's times. No resumption is refused, and a rollback under a running command is covered too.

- A backup without an outage, a rollback or a forward step has no such file, and restores as before.
- A file for which no reply had confirmed clocks gets no offset, as a backup that started then would.
- A cluster with a member of 0.3.0 has no cursors, so there the command uses the clocks of its own start.

**Cost.** One more synced file of 24 bytes for each affected partition, and no request. The backup format stays 3, and earlier releases ignore the file. A restore does not notice if it is deleted.
By reasoning, a file that is exported during a forward step is dated like a backup under fast clocks ([BK-57](BK-57.md)).

**What remains.** A backup of an earlier release's command has no such file, and its states equal those of the table's other history. Restoring it last is right.

**Tests.** All six cases of `ChainRestoreTest.backupThatWasResumedAfterRollbackRevivesNoSequence` failed before, as did `rollbackDuringExportOfOneFileRevivesNoSequence` and `backupThatWasResumedUnderUnconfirmedClocksRevivesNoSequence`.
`backup_resumed_after_rollback.py` passes, and no longer accepts a refusal. `RestartedWriterTest.backupThatWasResumedAfterRollbackRevivesNoSequence` is expected to fail.
