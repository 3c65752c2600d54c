# BK-74: A backup that was resumed after a reboot keeps replaced and deleted values

Status: fixed

**Found by.** The independent tester of the backup fixes (a model), on real processes. Release 0.4.0 does not have it.

**How it showed.** A reboot of all hosts interrupted a backup. Clients wrote sequence 1, a second backup copied it, clients replaced or deleted it, and `--resume` finished the first backup.
Another cluster restored both, and all 200 old values returned, in either order.

**Cause.** A marker's copy time was its stamp minus the stamp offset at the backup's start. An outage or a forward step lowers the real offset, so later markers were dated before their own writes.
The value that they had replaced then passed for a restart after a rollback. Both rules of [BK-57](BK-57.md) made that mistake: `LaterRestarts` if the resumed backup came last, and the older `CoverExtensions` if it came first.

**Fix.** `LaterRestarts` is undone. Invariant: the offset at a backup's start dates no marker that was written later.
Such a marker takes its copy time from its own version, or from one that is no older, such as its tombstone. Without one it has no copy time.

**Tried.**

| Attempt | Result |
|---|---|
| Limiting `LaterRestarts` to versions stamped before the start | It fixed 2 of 4 unit cases, and so did undoing it. |
| The latest write time in the key's state as a minimum | It fixed all 4, but not a delete whose tombstone was collected beside an older sibling. |

**Tests.** All four cases of `RestartedWriterTest.backupThatWasResumedAfterOutageRevivesNoSequence` failed before, and `collectedDeleteInResumedBackupRemovesEarlierSequence` failed with the second attempt.
`restartAfterRollbackSurvivesSequenceThatWasWrittenDuringBackup` guards the opposite history. The script is `resumed_backup_keeps_replaced_values.py`, also with `--reverse`.

**Cost.** No format changes. A marker without a copy time spares no restart after a rollback of all disks, as in 0.4.0. That is a known issue under BK-57: the same states follow from a reboot, which is the ordinary fault.
By reasoning, a marker that was written during a backup under a fast clock is dated too late, with the same effect until wall time has passed it.
