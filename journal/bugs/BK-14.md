# BK-14: A sequence that restarted between two restored backups can be lost

Status: fixed

**In 0.4.0.** [Origins](../origins.md) replace the rules below. Two backups of one cluster merge on that cluster's own stamps, and a later, lower sequence ends a marker of format 1. The four expected failures pass, in `RestoreRuleTest`.

## Up to 0.3.0

`RestoreModelTest` found it.

**Cause.** The earlier backup brings a marker that the source had forgotten when the sequence restarted. If a writer floor of 0.2.0 or the collection of 0.1.0 dropped it, it is permanent.
If the target's stamp clock is behind the source's, its bound has not passed there.

**Fix.**

- The later value gets a horizon above a finite marker of an earlier backup. Every replica now derives that from a quorum's states ([BK-4](BK-4.md)), and a partition's pages queue at their coordinator.
- A permanent marker is dropped by the least writer floor above it, unless that floor would cover another write.
- A backup's finite marker of an ended value does not enter above a version that the backup holds or has never seen. The new two-cluster property showed that a failback prolongs such markers (seeds 124, 138, 267 and 613 lost a value).
- An ended marker in the source's own future is shifted less, so a failback does not prolong it by the difference of the clocks. Before that, 7 of 10,000 new seeds failed, one with a loss; six of them now pass.

**Tried.** Lifting the horizon on each replica by itself failed, because a replica that missed the earlier backup keeps the lower horizon, which wins a merge.
Omitting a writer only if all its bounds were below the version's write time failed at seed 138. Moving bounds back by wall time would remove the cause on a clock that is behind, but lets fast clocks end live values ([BK-8](BK-8.md)).

**Tests.** `BackupTest.restartedSequenceFollowsEarlierBackupOnStampClockThatIsBehind`, `RestoredStateTest.sequenceThatRestartedBelowWriterFloorFollowsEarlierBackup`, `sequenceThatRestartedBetweenTwoBackupsOfFormat1Stays`
and `RestoreModelTest.twoClustersRestoreTheBackupsOfBoth` failed without the fix. `restore_misorders_sequences_after_outage.py` runs it on real processes.

## The failing seeds

Six of seeds 1,000,000 to 1,029,999 failed with two clusters. A new property with three clusters failed over 30 of 25,500.

| Seed | Cause | Fix | Test in `RestoredStateTest` |
|---|---|---|---|
| 1,000,083 (a loss) | An ended marker was compared only with the writer's lowest version, which had expired. | It is compared with each. | `endedMarkerSparesRestartBesideExpiredLowerSequence` |
| 1,006,768 and three more | A failback prolonged an ended marker, which pruned that of a deleted restart. An earlier backup then brought the value. | It does not enter above a later, lower marker either. | `markerThatAFailbackProlongsKeepsRestartedSequenceDeleted` |
| 1,010,020 | A shifted horizon made a replaced sequence look like a restart. | Markers' timestamps are compared, and a successor prevents the lift. | `ownBackupKeepsImportedLowerSequenceReplaced` |
| Three clusters, a loss | A cluster that is behind lowered the horizon on the way. | The lift needs no horizon, but evidence of a common source ([BK-26](BK-26.md)). | `restartedSequencePassesThroughClusterThatIsBehind` |
| Three clusters, a revival | A marker in its source's future kept its bound, which had passed in the target. | Its shift is only reduced. A marker without its version replaces that write whatever its bound. | `deletePassesThroughClusterThatIsBehind` |

For a permanent marker, `RestartFloor` now raises the other writers' markers to the floor, and the backup supplies their values again. After a recorded loss, that also works in the source's own cluster.
`restartBetweenBackupsOfFormat1StaysBesideOlderSibling` and `restartBetweenBackupsOfFormat1StaysInItsOwnClusterAfterRecordedLoss` cover both. All seven tests failed before.
Reads of a restored restart no longer fail ([VE-9](VE-9.md)).

Seeds 30,000,000 to 30,029,999 ran on that rule. Two clusters and both properties with a loss passed all 30,000. Three clusters lost a restarted value in two.

## Derived dots

Those two seeds, and a denser property (`frequentRestartsPassThroughThreeClusters`), showed origin dots and bound dots that had parted from their write.
Invariant: a derived dot is shifted, omitted and prolonged together with the write whose position and timestamp it has.

| Seed | Cause | Fix |
|---|---|---|
| 30,020,325 | The middle cluster had collected the dots, but kept the expired version. | A version that was written after that write's period, by wall time, passes its marker. The shifted bound is not recorded as the original one. |
| 30,004,593 | A restart's marker was raised above an old one, which pruned the restart's dots. | They are raised too. |
| Dense 26,659 | The dots of a live value counted as ended markers, were shifted less, and were pruned. | They are judged by their write's version. |
| Dense 13,770 | The dots of two writes with one sequence were prolonged beyond both markers. | The markers of restored versions are prolonged too. |
| Dense 9,558 | The passed time changed between the parts of a key, so the dots entered without their write. | It is computed from the whole backup. |
| Dense 1,053 (a revival) | A raised horizon kept a restart above its successor from a later backup. | Their markers' timestamps are compared. |

The dense property failed 11 of 30,000 seeds before. `threeClustersKeepRestartedSequence` and `derivedDotsStayWithTheirWrite` have the seeds, and [the runs](../runs/backup.md) the counts afterwards.
`RestoredStateTest.restartFollowsExpiredVersionWhoseOriginDotWasCollected` and `successorInLaterBackupReplacesRestartWithRaisedHorizon` failed before.

## Backups of format 1

A generated history restored the latest backup and two random ones of 0.1.0 into another cluster. It lost a live value in 130 of 120,000 runs, and in none after these fixes.
`anotherClusterKeepsLatestValuesBesideBackupsOfFormat1` states that property. Each test failed before.

| Cause | Fix | Test in `RestoredStateTest` |
|---|---|---|
| Another writer's older value prevented the floor, although the source had deleted it. | The floor may drop a value of the source that its later backup lacks. | `restartBetweenBackupsOfFormat1StaysAfterOlderSiblingWasDeleted` |
| The floor then dropped that value's marker and raised its origin dot, which covered a later restart. | The marker is raised too. | `twoWritersRestartInSuccessiveBackupsOfFormat1` |
| A delete entry covered another value with the same sequence. | It spares a value that a backup holds beside that delete. | `deleteOfFormat1SparesValueWithTheSameSequence` |

If 0.1.0 had lost the other writer's value rather than deleted it, the floor drops it too.

## Attempts at the remainder

**Tried for the clock that is behind.** A negative shift was built. It passes the test of two concurrent restores, but `BackupTest.restoreUnderFastClocksEndsNoValue` then loses a live value, so it was dropped.
These were built too, and dropped. Each passes one expected failure.

| Attempt | Passes | Effect |
|---|---|---|
| A negative shift, limited to the marker's remaining time at the backup, so that no wall clock ends a value | Concurrent restores | `deletePassesThroughClusterThatIsBehind` revives a value. The writer still gets `SUPERSEDED`. |
| The replica supplies the target's older value again, above the floor | Older value of the target | A delete with a context from before the restore no longer removes that value, because the floor drops the context's marker. |
| A cluster's own backup of format 1 counts as an import | Own cluster | Of 10,000 histories, 2 instead of 170 lose a value. With a backup from after the upgrade, 2,178 instead of 1,248 revive one. |

| What remains | Expected failure |
|---|---|
| On a clock that is behind, the writer's next sequence gets `SUPERSEDED` until the stamp clock passes the old marker. | `restartedSequenceContinuesOnStampClockThatIsBehind` |
| There, two restores through two coordinators at once can lose the value. The commands choose two only after a node has failed a request. | `restartedSequenceSurvivesConcurrentRestoresOnStampClockThatIsBehind` |
| A permanent marker stays, and the later value is lost, beside another writer's older value that the request lacks: the target's own, or one in another part of a large key. | `restartBetweenBackupsOfFormat1StaysBesideOlderValueOfTarget` |
| A permanent marker also stays in the source's own cluster after a loss that it has not recorded. | `restartBetweenBackupsOfFormat1StaysInItsOwnCluster` |

**Cost.** As for BK-4. A lower sequence that the target accepted before the restore stays, although the backup remembers a higher one that had expired.
