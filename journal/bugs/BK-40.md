# BK-40: A standby keeps values that a hint has replaced

Status: fixed

**Found by.** The independent backup tester (a model).

**How it showed.** Sequence 3 got `HINTED` on one side of a partition, and sequence 2 got `OK` on the other 8 s later. After healing, the standby showed both, or the deleted value.

**Cause.** A restored marker covered only the stamps up to its writer's last one, and the lower sequence had a later stamp.

**Fix.** The cover bound is now the source's stamp at the copy: a source that had the marker then had replaced every lower sequence that it had accepted. Backups of 0.4.0 have that stamp, so they restore correctly, and a new full copy repairs a standby.
[The origins entry](../origins.md#cover-bounds) had rejected this for three reasons, which `CoverExtensions` and the manifest now answer.

- A fast host clock: a backup's start time is now the cluster's.
- A rollback of all disks repeats stamps: a value that wall time shows to follow the copy is spared.
- Each later copy would rewrite each key, and two opposite links would never become idle: a replica keeps the first copy's bound.

**Tried.** Keeping the highest replaced stamp in the source's marker would be exact. It was not built, because it changes the format and the write path, and repairs no existing standby.

**What remains.** This fix widened [BK-57](BK-57.md), whose fix reverses that. By reading, a restart after a loss is also covered if a fast host clock dated a backup of 0.4.0 later than that restart.

**Tests.** `RestartedWriterTest.hintOfHigherSequenceReplacesLowerOneThatWasStampedLater` and `nextCopyRemovesReplacedValueThatAnEarlierReleaseKept` failed before. Two more tests there cover the rollback and the idle links. `standby_keeps_value_replaced_by_hinted_write.py` passes.

**Cost.** The first copy after the upgrade rewrites each key with a writer once. No format changes.
