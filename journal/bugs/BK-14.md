# BK-14: A sequence that restarted between two restored backups can be lost

Status: partly fixed

`RestoreModelTest` found it.

**Cause.** The earlier backup brings a marker that the source had forgotten when the sequence restarted. If a writer floor of 0.2.0 or the collection of 0.1.0 dropped it, it is permanent.
If the target's stamp clock is behind the source's, its bound has not passed there.

**Fix.**

- The later value gets a horizon above a finite marker of an earlier backup. Every replica now derives that from a quorum's states ([BK-4](BK-4.md)), and a partition's pages queue at their coordinator.
- A permanent marker is dropped by the least writer floor above it, unless that floor would cover another write.
- A backup's finite marker of an ended value does not enter above a version that the backup holds or has never seen. The new two-cluster property showed that a failback prolongs such markers (seeds 124, 138, 267 and 613 lost a value).
- An ended marker in the source's own future keeps its bound, so a failback does not prolong it by the difference of the clocks. Before that, 7 of 10,000 new seeds failed, one with a loss; six of them now pass.

**Tried.** Lifting the horizon on each replica by itself failed, because a replica that missed the earlier backup keeps the lower horizon, which wins a merge.
Omitting a writer only if all its bounds were below the version's write time failed at seed 138. Moving bounds back by wall time would remove the cause on a clock that is behind, but lets fast clocks end live values ([BK-8](BK-8.md)); it was not built.

**Tests.** `BackupTest.restartedSequenceFollowsEarlierBackupOnStampClockThatIsBehind`, `RestoredStateTest.sequenceThatRestartedBelowWriterFloorFollowsEarlierBackup`, `sequenceThatRestartedBetweenTwoBackupsOfFormat1Stays`
and `RestoreModelTest.twoClustersRestoreTheBackupsOfBoth` failed without the fix. No script runs it on real processes.

| What remains | Expected failure |
|---|---|
| On a clock that is behind, the value is stored, but quorum reads fail until the watermark passes the marker. | `restartedSequenceIsReadableOnStampClockThatIsBehind` |
| There, two restores through two coordinators at once can lose it. The commands choose two only after a node has failed a request. | `restartedSequenceSurvivesConcurrentRestoresOnStampClockThatIsBehind` |
| A failback can revive a writer's replaced value. This is the seventh seed, 1,006,768, which was not traced. Its test first named 1,006,851, which passes. | `failbackKeepsRestartedSequenceReplaced` |
| A permanent marker stays, and the later value is lost, beside another writer's older value or in the source's own cluster. | `restartBetweenBackupsOfFormat1StaysBesideOlderSibling` |

**Cost.** As for BK-4. A lower sequence that the target accepted before the restore stays, although the backup remembers a higher one that had expired.

Of seeds 1,000,000 to 1,004,999, three failed before the last change above, and two others fail after it, each time one with a loss. `RestoreModelTest.failbackKeepsWriterValueAcrossOutages` is the expected failure for the present loss, which was not traced.
