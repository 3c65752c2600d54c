# BK-57: A copy's stamp does not always say what a marker has replaced

Status: the revivals are fixed by [the plain merge](../restore-as-merge.md); the lost restarts are now part of its contract, not fixed

**Found by.** The fixer of [BK-40](BK-40.md) (a model), by reading that fix.

**How it showed.**

- A source returns to snapshots of all its disks, and a writer restarts without an epoch. A standby dropped the restart if its stamp preceded the copy of a higher sequence. Release 0.4.0 did so only below that sequence's own stamp, so BK-40's fix had widened this case.
- In a unit test, an increment reads a lower sequence, and then the hint that replaces it. If both were written after its start, a restore kept both. Release 0.4.0 did too.

**Cause.** A marker without its version had no wall time, which is the only evidence of a rollback. All pages of a backup shared the stamp of its start.

**Fix.** Invariant: a marker that a cluster has imported covers no later import that was written after the marker's copy.

- An imported marker has `copiedAtMs`. `CoverExtensions` moves a later write past its cover bound, and with it the markers that replace or delete that write.
- A chain is restored newest first, so a backward step of the wall clocks would look like a rollback. `BackupReader` therefore limits each start time to those of the later backups.
- A page of an increment was read after every write in the earlier pages of its file. `PageStamps` uses their latest stamp as its cover bound. That needs no format, and also applies to the chains of 0.4.0.

**Tried.** Counting the moved version as a restart let the writer continue in the standby. A test then lost that write: it replaced the moved version, which was its only evidence. The standby now refuses it with `SUPERSEDED`.
Deriving the time from a marker's expiry was rejected by reasoning: it is exact only to a sixteenth of the TTL, and a value without a TTL has none.

**What remains.** The restart arrives first, and then a backup with the higher sequence and a higher stamp. These two histories give a replica the same states in the same order:

| History | Right result |
|---|---|
| Sequence 100 is backed up, all disks are rolled back, and sequence 1 is written. That is copied, and then the backup is restored. | Both stay. |
| Sequence 1 is written and copied by a link. The wall clocks step back, and sequence 100 is written and copied. | Only 100 stays. |

Sparing would leave replaced values in every standby after any backward step of over 4 s, so the higher sequence wins.

A flag that tells a restore from a link was tried as its effect, with every import treated as a restore. A held version cannot be moved, because a merge keeps the lower horizon, so the attempt lowered the imported cover bound below it.
That passed the first history, and was undone for two reasons:

- A replica that has missed the restart imports the whole bound, and repair then removes the restart: `restartAfterRollbackSurvivesLaterRestoreOnStaleReplica`.
- Two backups around a backward step then return a replaced value even if they are restored in order: `backwardStepOfWallClocksKeepsNoReplacedSequenceInTheStandby`.

The fix above has the opposite pair of histories, which release 0.4.0 resolved the other way. It stays, because a sibling is better than a lost write.

| Higher sequence first, then the lower one with a lower stamp and a later wall time | Right result |
|---|---|
| A rollback of all disks lies between two backups, which are restored in order. | Both stay. |
| A backward step lies between two separate backups, which are restored newest first. | Only the higher stays. |

A key's states cannot separate either pair. The sources could, if each backup recorded the highest wall time of its history. That needs a new manifest field and a replicated record, and was not built.
A marker that was imported while a member ran 0.4.0 has no copy time until its key is copied again.

**Tests.** `RestartedWriterTest.restartAfterRollbackSurvivesLaterCopyOfDeletedSequence`, all cases of `standbyFollowsWriterThatRestartedAfterRollback` and `ChainRestoreTest.hintReplacesLowerSequenceInEarlierPageOfOneIncrement` failed before.
`standby_drops_restart_after_rollback.py` failed before, and passes. `restartAfterRollbackSurvivesLaterRestoreOfSequenceWithHigherStamp` and `restartAfterRollbackSurvivesLaterRestoreOnStaleReplica` are expected to fail.

**Cost.** An imported marker takes 6 more bytes on disk and in a context, behind the gate of protocol 7. Every marker takes 8 more bytes of heap. Exports omit the time, so the backup format is unchanged.
Two separate backups around a backward step of the wall clocks can return a replaced value as a sibling, if the older is restored last. `backupUnderFastClocksRevivesNoReplacedSequence` passes on 0.4.0, and is expected to fail.

## The source's record of a backward step (undone)

Every node already saves the last backward step of its wall clock, so it seemed that the sources could separate both pairs without a replicated record. Commit `e95a3da8` has the code and its tests.

**Attempt.** A backup stored a `WallHistory`: the highest wall time so far, and the stamp offset before the step, if wall time has not passed it again.

- An imported marker keeps that offset. A lower sequence that was written at that offset belongs to the marker's history, and is not spared. Links send the offset too.
- A held version that is later than the backup's highest wall time follows a rollback. `LaterRestarts` moves the imported writer before it, in the cluster itself and in another one. The state then equals that after an ordinary loss.

**Tried.**

| Attempt | Result |
|---|---|
| The highest wall time as the copy time, on paper | After an hour of fast clocks, a standby would drop every restart after a rollback for an hour. |
| Lowering only the cover bound of another cluster's marker | It passed in a standby, and failed all 8 cases in the cluster itself, which moves a state from its future to another origin. The writer now stays in its origin, with an earlier timestamp. |
| A field in the manifest, on paper | Release 0.4.0 refuses unknown fields, so the record is a file of its own. |

**Gain.** On real processes, `restore_misorders_backups_around_clock_step.py` and `restore_drops_restart_after_rollback.py` went from 100 of 100 wrong keys to none.

**Why it was undone.** Both rules took a missing or matching record for evidence. The independent tester of this change (a model) broke each of them.

| History | Before | With the record |
|---|---|---|
| A backup is resumed after a reboot, and restored in order ([BK-74](BK-74.md)). | Right | 200 of 200 replaced or deleted values return. |
| A rollback undoes as much time as an earlier step ([BK-75](BK-75.md)). | Right | 100 of 100 restarts are lost. |
| A node that has missed a backward step serves the later backup, which is restored in order (unit test). | Right | The replaced value stays. |
| The backup's node once started with a fast clock ([BK-76](BK-76.md)). | The restart is lost. | The same |

A narrower `LaterRestarts` required that the held version's stamp precede the backup's start. Of the six unit cases that failed, that fixed the two resumed backups that are restored in order.
It cannot fix the missed step, whose inputs equal those of a rollback, and it does not affect BK-75.

**Left to try.** The record must prove that a write is not in the backup's history. It would need the range of stamps that its node has observed without a gap, and the stamp offsets in that range. No node stores that today.

**What remains.** Both pairs of histories above, and two more cases. Their tests and the two scripts are expected to fail.

- A standby's export has no copy times, so the higher sequence that it returns is undated: `restartAfterRollbackSurvivesLaterRestoreFromTheStandby`.
- A marker that was written during its backup has no copy time if its tombstone was collected ([BK-74](BK-74.md)): `restartAfterRollbackSurvivesDeleteThatWasCollectedDuringBackup`.

## Evidence from outside the states

| Attempt at the backups around a backward step | Result |
|---|---|
| A backup that starts in the target's future spares no restart. | Not kept. It passed `backupUnderFastClocksRevivesNoReplacedSequence` if the restore came within the step's length. But a source with fast clocks then lost its restart after a rollback: `restartAfterRollbackOfSourceWithFastClocksReachesTheStandby`. |
| A restart is spared only if all of its source's processes started after the marker's copy, on paper | A return to memory snapshots starts no process, and would lose the restart. A node that booted with the fast clock would still return the value. |

Both replace a sibling by a lost write. The record of observed stamps and offsets above was not built.
