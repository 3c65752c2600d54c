# BK-77: A backup that is resumed after a rollback of all disks keeps replaced and deleted values

Status: open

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

**Not tried.** Only the command knows that it was resumed.

- A resumed backup without a file could take a new start time. By reading, a backup that already has a file has the same bug in its other partitions.
- `--resume` could refuse a stamp clock below that of the start. That misses a resumption after the stamp clock has caught up.
- Each partition's file could record its own start and stamp offset. That addresses the cause, and needs a new backup format.

**Remedy.** After a rollback, take a full backup in a new `--dir`.

**Tests.** `RestartedWriterTest.backupThatWasResumedAfterRollbackRevivesNoSequence` and `backup_resumed_after_rollback.py` are expected to fail. In the unit test, restoring the resumed backup last was right for replaced and deleted values.
