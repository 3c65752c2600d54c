# BK-14: A sequence that restarted between two restored backups can be lost

Status: partly fixed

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

Seeds 30,000,000 to 30,029,999 ran on the final rule. Two clusters and both properties with a loss passed all 30,000. Three clusters lost a restarted value in two.
At seed 30,020,325, the middle cluster had collected the marker's origin dots but kept its expired version. Seed 30,004,593 was traced only to a marker that a cluster which is behind had prolonged. No fix was tried for them.

**Tried for the clock that is behind.** A negative shift was built. It passes the test of two concurrent restores, but `BackupTest.restoreUnderFastClocksEndsNoValue` then loses a live value, so it was dropped.

| What remains | Expected failure |
|---|---|
| On a clock that is behind, the writer's next sequence gets `SUPERSEDED` until the stamp clock passes the old marker. | `restartedSequenceContinuesOnStampClockThatIsBehind` |
| There, two restores through two coordinators at once can lose the value. The commands choose two only after a node has failed a request. | `restartedSequenceSurvivesConcurrentRestoresOnStampClockThatIsBehind` |
| A permanent marker stays, and the later value is lost, beside another writer's older value that the request lacks: the target's own, or one in another part of a large key. | `restartBetweenBackupsOfFormat1StaysBesideOlderValueOfTarget` |
| Three clusters with outages that restore each other's backups can lose a restarted value (2 of 30,000 histories). | `RestoreModelTest.threeClustersKeepRestartedSequence` |
| A permanent marker also stays in the source's own cluster after a loss that it has not recorded. | `restartBetweenBackupsOfFormat1StaysInItsOwnCluster` |

**Cost.** As for BK-4. A lower sequence that the target accepted before the restore stays, although the backup remembers a higher one that had expired.
