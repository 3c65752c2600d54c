# BK-9: A restore undoes an earlier delete, and shortens how long a delete is remembered

Status: fixed, with a documented limit

**In 0.4.0.** `weir restore` now stops the watermarks from its start, and a marker stays for as long as it hides a restored value. `BackupTest.collectionHoldKeepsExpiredSuccessorForTheRestore` runs with and without that hold. The proof below holds only for a successor that was collected before the command started. Weir then restores the value: `RestoreRuleTest.keyThatForgotItsSuccessorBeforeTheRestoreCountsAsLost`.

## Up to 0.3.0

The independent operator tester (a model) found it on real processes. 100 of 100 deleted values returned in each of two scripts.

**Cause.** The restore cut the bound of a marker without a live version to the grace period. Separately, a delete was remembered only for the grace period unless the key has the value's own marker, which a new cluster lacks.

**Fix.** Bounds stay ([BK-5](BK-5.md)), and a coordinator gives every writer's delete a permanent bound. `OrphanCheck` discards such a delete too, or an unacknowledged one on an old disk would replace a restarted sequence.

**Tried.** Changing `Bounds.computeBoundMs` itself failed over 20 tests of weir-core and weir-storage. It would also have changed the decoding of format 1, whose results are hashed, so only new writes get the bound.
Simulator tests and scripts that need a forgotten sequence now use a TTL of 1 s, or store a delete as 0.2.0 did. Both history checkers require the permanent delete.

**Tests.** `RestoredStateTest.deletedValueIsRememberedForItsTtl`, `BackupTest.deleteOfAbsentKeyOutlastsTheGracePeriod` and `OldWriteTest.oldDiskDoesNotReturnItsOnlyCopyOfADeleteAboveARestartedSequence`.
The last two were seen to fail without their fixes. All three scripts pass.

**Cost.** A key that a writer deletes keeps about 100 bytes plus its name for ever, even if its values had a TTL. That writer needs `EPOCH` to restart its sequence.
Deletes by about 500 writers fill a key's metadata until a write with its context.

**Format 1.** The independent backup tester (a model) showed that two backups of 0.1.0, restored newest first, revive deleted values, as in 0.2.0. Letting their passed deletes enter
failed, because the target's watermark had already passed them. Making them permanent would replace a sequence that 0.1.0 had let restart.
`Format1Deletes` records them permanently under derived actors, which cover no write, and a restore omits the earlier values that they name.
`collectedDeleteOfFormat1ReplacesValueOfEarlierBackup` and `contextDeleteOfFormat1ReplacesValueOfEarlierBackup` failed without it, the latter in both orders.

## Why no fix is possible

A higher sequence with a TTL that a new cluster has forgotten does not replace the backup's value. History that only expires must leave nothing, so that cluster equals one that never had the write,
and in which the value must be restored. `forgottenValueWithTtlReplacesLowerSequenceOfBackup` is the expected failure.
