# BK-13: A floor of the target covers a restored value that it never saw

Status: fixed, with a documented limit

**In 0.4.0.** [Origins](../origins.md) and loss epochs replace the import entries, pins and synced times below. A floor covers one epoch of one cluster, which ends the cases of a standby's delete and of over 16 ranges. Their tests pass.
The two proofs below still hold. After an undetected loss, `weir restore --new-origin` brings the value back. After a restore by 0.2.0, Weir keeps it: `RestoreRuleTest.valueThatWasRestoredWithoutImportEntryCountsAsUnseen`.
The first proof also covers a key whose pins overflowed under 0.3.0, where Weir now restores the value.

**A third cluster.** Release 0.3.0 restored a delete into a standby, whose floor then dropped its range. A third cluster restores an earlier backup of the primary, and then the standby's. The deleted value stayed until the first restore was repeated.
The standby's import entry proves the delete only against the start of the earlier backup, which no key recorded. The version's write time would remove a `HINTED` write that the later backup lacked.
Each foreign range now has that time, `RangeCoverage.copiedAtMs`, in 6 bytes. The merge takes the later one, which removes less.
`LegacyImportTest.thirdClusterAppliesLaterImportEntryAtOnce` failed before. A marker has no such time, because 0.3.0 raises no writer floor.

**An undetected loss** needs the loss of two disks, and leaves the same key as a replacement ([proof](#why-no-fix-is-possible)). A restore skips the value, which stays in the backup, and reports the count and the remedy.
That is a limit: `RestoreRuleTest.valueBelowFloorOfItsOwnClusterIsReportedAndStaysRestorable`.
A standby freed its copy when it restored a later backup, and so did one that followed a replication link, which has no earlier backup. Both now [save it first](#saved-values).

The restore now counts that value too, and the earlier backup brings it back with `--new-origin`.
`standbyReportsValueThatOnlyAFloorRemovesAndCanRestoreIt` builds both histories from real contexts. Their backups have the same bytes, so the standby must treat the fault-free one alike:

| Alternative | Effect in the fault-free history |
|---|---|
| Show the value | A replaced or deleted value returns. |
| Hide it, and keep it | No later evidence can free it, because the primary has dropped the range. A key with one value keeps one more for each restore, without bound, and a delete never frees its space. |
| Keep it for a time, or keep the last few | The loss is only delayed, and a timeout then removes the value. |
| Refuse the restore | Each later backup is refused once any key has been written with contexts through three nodes. |
| Exact ranges instead of floors | A key can get a new actor with each write, so its metadata reaches the limit and writes are refused. |
| A count or hash of the dropped dots | The standby lacks the dots that came and went between two backups, so it sees a mismatch without a loss. |

Keeping such values by default was rejected. Of the 300 histories of `RestoreModelTest.restoreIntoItsOwnClusterChangesNoValue`, which have no fault, 266 restore a replaced value below a floor. Each would revive it.
A floor with a lower limit would recognize a key that was lost whole, but no rollback, and was not built.

## Saved values

Every alternative above keeps the value inside the cluster, where reads and metadata limits pay for it. A file has neither cost.
Invariant: before any replica gets a page, each value that the page removes without an exact marker or range is durable in a backup that `weir restore` accepts.

- `RestoreTarget`, which serves `weir restore` and `weir replication`, sends the metadata of the keys with a floor to `/v1/restore/check`. A quorum returns the affected values, 2 MiB at a time, until none is unsaved.
- The check is a round of its own. If each replica refused the page by itself, one that lacked the value would store the floor, and repair would free the other copies before they were read.
- The rule also covers what `LegacyProofs` infers from the records of earlier releases, and values that a wall clock shows as expired.
- Saved values get a derived origin, which has no floor. They need no `--new-origin`, and a link that still runs does not remove them again.
- A page without floors, such as any of keys with a `WRITER`, takes no further request.

| Option | Why not |
|---|---|
| Receipts that prove a later backup's descent | Backups of released formats have none, so each would revive replaced values. A receipt and a value need not be on the same two disks, so a receipt can survive the value. |
| A quorum read of each key with a floor | One request and 2 MiB of scheduler budget for each key, also in an empty cluster. |
| Files on the replicas | Up to three copies on disks that may be full, spread over all nodes. |

**The limit.** Reads of the standby, like those of the primary, lack the value until the operator restores the saved backup: two disks were lost, and the [histories have the same bytes](#why-no-fix-is-possible).
The saved backup grows in a fault-free history too, by at most the values that the standby held, until the operator deletes it.
A value that a concurrent restore of an earlier backup delivers between the check and the page is not saved. It is in that backup, as if it had arrived after the page.

**Tests.** `RestoreRuleTest.standbySavesValueAfterUndetectedLossOfPrimary` replaces the expected failure, which demanded the first alternative above.
`StandbyTest.restoreAndLinkSaveValuesThatThePrimaryLostUndetected` uses two real clusters, values beyond one reply and an unwritable directory.
`BackupTest.checkFindsValueBelowFloorThatOneReplicaLacksWhileAnotherIsDown` covers the quorum.

On six processes with `tombstone.grace_ms=10000`, real contexts raised floors over 50 values while the link was stopped. A restore saved 26 and the link 24, and all 50 returned to both clusters. Four more rewrites under the running link saved nothing.
Two earlier attempts, with the default grace period, ended before any floor rose. One that rolled back all three disks was detected as a loss, and the standby kept showing all 50 values.

## Up to 0.3.0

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

## After a recorded loss

A restore after `acknowledge-loss` still dropped the value. Each partition now keeps its `LossPeriod`s for ever, also when it moves ([ME-28](ME-28.md)).

- A backup from before a period counts as another source, with a derived id. The cluster's floor covers its values only if their horizons are below the period.
- Every key of a later backup carries the periods (`LossEntry`). Another cluster records them, and moves what it knows from before to a derived id. A standby therefore keeps the only copy of a lost value, in either order of the restores.
- `KeyProvenance` replaces the separate rules for each direction ([BK-25](BK-25.md)).

The independent tester of the backup fixes (a model) broke the first version in three ways, each in 3 of 3 runs.

| Find | Cause | Repair |
|---|---|---|
| A new cluster that restored the later backup first dropped 101 of 101 values. 0.2.0 passes. | It recorded the floor without the periods. | The second point above. |
| The primary's own later backup removed 101 of 101 values that a standby had supplied. | The periods were ignored in the same cluster. | They apply there too. |
| After a loss of two disks that lost nothing, 128 of 400 deleted values returned. 0.2.0 passes. | Complete times stop while a member is down, so the period held every write since the first failure. | The period excludes the writes that the surviving copy had pulled, by the exchange's sync lag. |

A second tester (a model) showed that this narrowing dropped 640 of 640 lost values if the two empty nodes started 12 s apart. The first copied the survivor's complete time, and then counted as intact.
A peer now counts only once the survivor is complete beyond that peer's start. `BackupTest.lostValueReturnsAfterTwoEmptyDisksStartOneAfterTheOther` and `two_disk_loss_drops_restored_values.py --stagger` failed before.

The third find is only narrowed. The change stays, because the old behaviour loses the value that the backup is restored for, and a revived value can be deleted again.
A floor with a lower limit was designed and not built: it changes every context, and helps only a key that was lost whole.

**Tests.** `BackupTest.valueThatSurvivedTheLossOfTwoDisksStaysReplaced`, and in `RestoredStateTest` `lostValueReturnsOnceAfterRecordedLoss`, `standbyKeepsValueThatPrimaryHasLost`, `lostValueFollowsLaterBackupIntoAnotherCluster`,
`ownBackupFromAfterTheLossSparesValueThatAStandbySupplied` and `lostRestartReturnsFromStandbyAfterItsEarlierBackup`, failed without their fixes. `RestoreModelTest` has two new properties with a loss.
The one with a standby checks only that no value is dropped: about 4% of its histories revive one. The three that were traced all had a delete from before the loss that reached a cluster through a backup.
The scripts are `restore_drops_value_under_generated_floor.py --data-loss --acknowledge`, `floor_after_loss_drops_restored_value.py` and `two_disk_loss_revives_replaced_values.py --delay`. That option is new, and leaves out the remaining window.
The tester's own form failed until the pins below. After the last repair `--delay` failed twice too: its partitions were empty until the first failure, and a partition's first write looks like a restart. It now writes earlier keys, and passed once.
Two runs of `--stagger` were inconclusive, because the paused node shut down, probably on a hang-up signal of a background shell. Both passed in the foreground.

**Cost.** A partition with `DATA_LOSS` collects no metadata until `acknowledge-loss`. After a loss, each of its keys takes up to six more markers in a backup, and an earlier backup leaves the same entries as another cluster's.

| What remains | Expected failure |
|---|---|
| A loss without a period drops the value: an undetected one, one that 0.2.0 found, or a forced removal that raises no `DATA_LOSS`. | `floorOfItsOwnClusterSparesLostValue` |
| In a key with over 16 ranges in the period, a surviving value returns if it was written in the last seconds before the loss, or anywhere in the period if the replicas had restarted or the partition was empty just before the first failure, or since. This is new. | `floorCoversValueThatSurvivedWithinLossPeriod` |
| A delete from before the loss that a standby supplied is forgotten under a later floor. Joining the source's ids would fix it; that was not built. | `deleteThatAStandbySuppliesAfterTheLossOutlastsAFloor` |
| A value that 0.2.0 restored returns if only a floor had replaced it. This is new. | `valueThatWasRestoredWithoutImportEntryStaysBelowFloor` |

## Why no fix is possible

**An undetected loss.** In one history, a context replaces a value after its backup, and a floor drops its range. In the other, the key is rolled back to before that value, and the same writes follow.
Both leave the same key and backup, but need different answers. Only a record of every actor, which is unbounded, tells them apart.
Within a recorded period the two histories are the same again. There the pins of the last section tell them apart.

**A restore by 0.2.0.** It left nothing in the key but the value and its range. In one history it restored the value, and a floor then replaced it. In the other it restored nothing of that key, and the same writes followed.
The keys are equal, but the value must stay replaced in the first, and be restored in the second. 0.2.0 loses it in the second. This release shows a sibling in the first.

## Lost writes that were hinted

The independent tester of the last fixes (a model) split four nodes in half, and later destroyed three disks. After `acknowledge-loss` and contexts through three nodes, a restore dropped 193 of 193 lost values that had got `HINTED`, in 2 of 2 runs and on 0.2.0.
By reading, the synced time follows either peer, which covers only `OK` writes. The lesser time of both would widen the revival after two successive disk failures, and was not built.

**Fix.** Invariant: no floor drops a range that survived a loss period, so a restore needs no estimate of what survived.
After the acknowledgement, a replica raises its complete time only beyond the whole period. Before that, it scans the partition, and stores `RangePins` on all three replicas for each range since the period's start.
The period is then `pinned`, and a restore ignores its synced time. That also ends the revival of a value from the last seconds before the loss.

**Tried.** These were rejected by reasoning.

- No single time works, not even the lesser of both peers. In the new test, a lost and a surviving value of one key are written within milliseconds, on the two sides of the split.
- Trusting the synced time only if no third disk was lost would trade the drop for a revival after three failures.
- A summary of the surviving actors is unbounded, because each key has its own.
- Unlimited pins would stay in every context. A key can get a new actor with each write, so a day's outage could leave thousands.

**Tests.** Twelve cases of `RestoreAfterLossTest` failed before. Its seeded test adds restarts, lost offers, a rolled-back or empty disk and writes after the acknowledgement, and passed 300 seeds.
`restore_drops_lost_hinted_values.py` and `two_disk_loss_revives_replaced_values.py` now pass.

**Cost.** Up to three scans of the partition's metadata, at the rate of an operator repair, during which its watermark waits. Each pinned actor keeps at least two entries in its key and contexts.

**What remains.** A key with over 16 such ranges, including those of earlier losses, gets one overflow entry instead, and the synced time decides as before. `lostHintedValueReturnsToKeyWithTooManyRanges` is the expected failure.

**Finds of the independent tester of the pins (a model).**

- Nearly full replicas stopped the watermark after the acknowledgement, because the receiver of a pin fetched the key's values too. It now stores the pin itself. `pinsNeedNoFetchOfValues` failed before.
- If a lost replica ran 0.2.0 until just before the restore, 144 and 149 of 1,500 keys revived a value, against 336 without pins. The cause was not found. `pinned_history.py --mixed --short` is the expected failure.
- In one run of its `--old-contexts`, with contexts from before the loss, 3 of 1,500 keys revived a value. That was not traced.

Release 0.4.1 writes no pins, cannot join a node of 0.2.0, and refuses a restore while a member runs 0.3.0, so neither find can be traced on it. It passed one run each of `--mixed --short` with 0.3.0 and with 0.4.0, and of `--old-contexts --short`.
