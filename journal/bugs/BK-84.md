# BK-84: A standby keeps a deleted value after a long rollback of all disks

Status: fixed by [the plain merge](../restore-as-merge.md), unless the stamp clock returns with the disks

**Found by** the independent tester of the version fixes (a model), on real processes. Release 0.4.0 has it too.

**How it showed.** A link copied values with a TTL of 32 s, under a grace period of 5 s. All disks of the primary were rolled back by 55 s. The client repeated the writes, and then deleted or replaced them with a context.
After `replication wait` the standby still showed 20 of 20 old values, in 2 of 2 runs. So it did beside a sequence 2 that followed no retry. The primary was always right, and a short rollback passed.

**Cause.** The standby's version has a horizon from before the rollback, or one that [BK-79](BK-79.md) has moved above that. A later marker's bound is its rolled-back stamp plus the TTL and the grace period, which is lower.
`CoverBounds` took the version for a new write after that marker's period.

**Attempt.** Invariant: a marker without its version removes the same write, wherever an import has moved its horizon. A move keeps the marker's timestamp, so an equal dot and timestamp identify the write. No wall time is used.

**Tried.** For the rest, an imported marker covered every held version of a lower or equal sequence that had an earlier wall time. That passed both expected failures below.
It was not kept, because it removed an acknowledged restart in both cases of `earlierBackupUnderFastClocksRemovesNoRestart`. No other of the 297 restore tests failed. In both of these histories the last import has the lower stamp and the later wall time:

| History | Right result |
|---|---|
| Sequence 1 is copied. All disks are rolled back, and sequence 2 is written and copied. | Only 2 stays. |
| Sequence 2 is backed up under fast wall clocks, which are corrected. After its period, a restart with sequence 1 is copied. Then the backup is restored. | Sequence 1 stays. |

A link never imports an earlier state last, but a replica cannot tell a link from a restore. [BK-57](BK-57.md) has the attempts at such evidence.

**What remains.** The standby keeps the value from before the rollback until its TTL ends, if the primary has written a higher sequence without a retry, or has deleted the retry before a link copied it.

**Tests.** In `RestartedWriterTest`, all four cases of `deleteRemovesACopiedRetryAfterLongRollback` failed without the fix. `deleteThatARollbackReturnsRemovesNoEqualRestart` guards the opposite history.
`deleteRemovesFirstAttemptAfterLongRollbackIfTheRetryWasNotCopied` and `higherSequenceReplacesLostOneAfterLongRollback` are expected to fail.
`standby_keeps_deleted_retry_after_long_rollback.py` passed once. A run on saturated cores showed no wrong key, and aborted because the restart outlasted the TTL. With `--no-retry` it fails, as expected.

**Cost.** No format changes.

**Undone.** The attempt above is commit 92ac674e. With it, a reverse link removed an acknowledged write from the primary ([BK-85](BK-85.md)), which is worse than this bug.
So the standby also keeps a deleted retry that it has copied. `deleteRemovesACopiedRetryAfterLongRollback` is now an expected failure with one case, and so is the script without `--no-retry`.
