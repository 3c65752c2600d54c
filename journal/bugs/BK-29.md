# BK-29: A restore drops a sequence that restarted in another cluster

Status: the case is now part of the contract of [the plain merge](../restore-as-merge.md), not fixed

**In 0.4.0.** [Origins](../origins.md) replace the rules below. Both expected failures pass, and `OriginModelTest` has the restarting writer.

**Why no fix is possible** for the rest. A lower sequence that was written before the higher one expired equals a restart under wall clocks that are that much slower, because two clusters share no other clock.
Weir hides it and frees nothing: `RestoreRuleTest.slowWallClockHidesRestartWithoutFreeingIt`.

**A restart below a lost value** was freed by the restored marker. That marker now gets a [branch](../origins.md#branches), and reads return both values.
They must: the first request of a restarted writer and a delayed request of the old sequence can have the same bytes and arrival time, and need opposite results. The case also needs the loss of two disks.
`RestoreRuleTest.lostSequenceFreesNoRestartThatFollowedItsBackup` failed before. `RestartedWriterTest` adds stale replicas, standbys and mutual restores.

**A stale replica** of another cluster kept the lost marker in branch 0, and repair then removed the restart. A restored marker now has a [cover bound](../origins.md#cover-bounds), which needs no replica's state.
`RestartedWriterTest.standbyReplicaThatMissedTheLaterBackupRemovesNoRestart` failed before.

## Up to 0.3.0

**Found by.** The fixer of the restore code (a model), with a variant of `RestoreModelTest`. Its moving writer has a TTL of 30 s, and restarts its sequence after 100 s without a write.
The clusters' outages differ by up to a day. It was not run on real processes.

**How it showed.** A cluster lacked the writer's latest value after a restore in 351 of 6,000 histories.

**Cause.** A cluster that is behind still has the old sequence's marker. A restored version passed that marker only if the cluster that held the version had supplied the marker ([BK-26](BK-26.md)).

**Fix.** If the target still holds the marker's expired version, its wall time is evidence too ([BK-14](BK-14.md#derived-dots)). With the other changes listed there, 166 of the 6,000 histories still fail.

**Tried.** A version passed every marker whose original bound was below its stamp. That left 62 failures, but `deletedSequenceReplacesLowerOneOfClusterThatIsAhead` failed,
and a rising sequence with a TTL of 200 s failed in 540 of 3,000 histories instead of 221. It was dropped.

A second attempt compared no stamps if every higher marker had an expired version. It left 123 failures and both rollback seeds, and broke no directed test.
It was then compared with a569caa0 on the same 6,000 seeds for each property, with one kind of context per seed.

| Property | First seed | Failed without it | Failed with it |
|---|---|---|---|
| The restarting writer above | 0 | 166 | 123: 44 pass, and seed 1,911 is new |
| A rising sequence with a TTL of 200 s | 0 | 498 | The same 498 |
| A rising sequence with a TTL of 30 s | 0 | 193 | The same 193 |
| `frequentRestartsPassThroughThreeClusters` ([BK-33](BK-33.md)) | 50,000,000 | 1 | The same 1 |
| The other 11 of `RestoreModelTest` | 50,000,000 | 0 | 0 |

At seed 1,911, the kept restart changes which later writes another cluster accepts. One of them leaves a marker without a version, which drops a live value that survives without the attempt.
The attempt also puts a restored horizon into the target's future, by 87 s at that seed. It was not kept, because it loses a value in a history that passes now.

**What remains.** A marker without its version has no wall time. The states of that test and of `RestoredStateTest.sequenceThatRestartedDuringOutageOfStandbyIsRestoredThere`, the expected failure, have markers with the same stamps, and need opposite results.
A restart whose stamp is below the marker's is dropped even beside the expired version. A rollback of all the source's disks also causes such stamps, in 2 of 30,000 histories.
`RestoreModelTest.standbyKeepsSequenceThatRestartedAfterRollback` is their expected failure.

**Tests.** `RestoredStateTest.restartFollowsExpiredVersionWhoseOriginDotWasCollected` failed before.

**Cost.** None.
