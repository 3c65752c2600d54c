# BK-13: A floor of the target covers a restored value that it never saw

Status: partly fixed

The backup documentation of 0.2.0 mentioned it. `restore_drops_value_under_generated_floor.py` lost 500 of 500 values in a new cluster, and 11 of 11 after a data loss.

**Cause.** A floor covers every version below a time, because its read reflected every acknowledged write below the watermark. That is false for a lost key, and for another cluster's writes.

**Fix.** Invariant: a floor covers no write that its read has not seen.

- Another cluster's version gets the target's horizon at its first restore, like a new write. The import entry ([BK-6](BK-6.md)) tells the first restore from a repetition, and has both horizons, so each cluster's floor is compared with its own clock only.
- An unacknowledged data loss stops the partition's watermark, so no floor rises before the runbook's restore.
- This release makes no writer floor for a context ([VE-10](VE-10.md)), which ends the case of over 256 writers.

**Tried.** One source horizon per actor failed the model twice: after a failback, and after a rollback of the source. Raising only the ranges that have versions revived a value at seed 3,093, because a floor with a finite bound dropped a permanent range.
Treating a backup as foreign after a loss was rejected without a run: most keys survive the loss of two copies, and their replaced values would return.

**Tests.** `BackupTest.lostValueJoinsKeyThatThreeNodesHaveRewritten` (both clusters), `RestoredStateTest.floorOfRewrittenKeySparesRestoredValue` and `RestoreModelTest`, whose target now makes floors, failed without the fix.
Both forms of the script failed before and pass. Its control was inconclusive, because another job had filled the disk.
The fix broke `WatermarkTest.emptyAndCorruptedDisksRecoverDataBelowTheWatermark`, which now acknowledges its loss of two copies first.

**Cost.** A partition with `DATA_LOSS` collects no metadata until `acknowledge-loss`, as if a member were down. A restored value without a writer has two import markers.
A restore by 0.2.0 left no import entry, so a value that it restored returns as a sibling if only a floor had replaced it (`valueThatWasRestoredWithoutImportEntryStaysBelowFloor`).
That is new, and was accepted: such a key equals one that never had the value, and the alternative is the loss.

## Why no fix is possible

This concerns an undetected loss. In one history, a context replaces a value after its backup, and a floor drops its range. In the other, the value is lost, and the same writes follow.
Both leave the same key and backup, but need different answers. Only a record of every actor, which is unbounded, tells them apart.
After `acknowledge-loss` the same holds for each key of a partition that lost two copies. For a partition that lost all three, a permanent record would do; it was not built. `floorOfItsOwnClusterSparesLostValue` is the expected failure.

**A moved partition.** The independent tester of the backup fixes (a model) removed the three erased nodes before the restore. `DATA_LOSS` then vanished unacknowledged, because only the nodes that found it record it.
The new replicas advanced the watermark, and the restore dropped 10 of 10 values. No fix was tried; a transfer could carry the record. `moved_partition_forgets_data_loss.py` is the expected failure.
