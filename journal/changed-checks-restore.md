# Changed checks: restores and links

[The plain merge](restore-as-merge.md) has the design. The reasons are:

- **P:** a restored higher sequence replaces a lower one within its period, also a restart after a loss. The restore saves or counts that value.
- **R:** the latest attempt of a write wins.
- **C:** the stamp clock counts downtime, so a rollback no longer repeats stamps, and the target adopts the source's clock.
- **M:** the mechanism is gone: support for older servers, the writer of format 2, or the start file.

## Expected failures that now pass

`RestartedWriterTest.backupUnderFastClocks…` (BK-57), `backupThatWasResumedAfterRollback…` (BK-77), `…BesideRecentSibling` (BK-80) and `repeatedRestoreRevivesNoSequenceThatAClient…` (BK-78) pass with their assertions unchanged.
So do the reproducers `restore_misorders_backups_around_clock_step.py`, `backup_across_clock_step_revives_value.py` and `standby_keeps_deleted_retry_after_long_rollback.py`.
The three unit tests of BK-84 pass only because their rollback no longer lowers the clock (C). Two variants that lower it are expected to fail.

## Checks that passed, and are now expected to fail

These are regressions against 0.4.1, all in `RestoreRuleTest`.

| Test | Bug |
|---|---|
| `deletedValueOfLaggingSourceRefusesRetriesForItsTtl`, which was a case of `deletedValueIsRememberedForItsTtl` | BK-86 |
| `ownMarkerWithoutExpiryTimeAndWithLeadingStampSparesImportedRestart` | BK-86 |
| `slowWallClockHidesRestartWithoutFreeingIt` | BK-86 |
| `deletedSequenceReplacesLowerOneOfClusterThatIsAheadByMoreThanItsTtl`. The other direction with that TTL was dropped from `…ThatIsAhead`, and fails too. | BK-86 |
| `writeWithRepeatedStampReachesTheStandby`. Its original, `writeAfterRollbackOfThePrimary…`, now has a clock that counts downtime. | BK-84 |

## Changed checks

| Check | Change | Reason |
|---|---|---|
| The clusters of `RestoreRuleTest`, `RestoreModelTest` and `RestartedWriterTest` | They adopt the source's clock. The model's collection leaves out those jumps, as a measured age does. | C |
| `OriginModelTest` | Its clusters have equal clocks. It compares both orders also after losses. | C, BK-86 |
| `RestoreModelTest.restoreIntoItsOwnClusterChangesNoValue` | Contexts of 0.2.0 precede the restores. Seed 137 revived a value when such a context raised a writer floor over an entry that this release had restored. | That order cannot occur. |
| Four tests of writer floors in `RestoreRuleTest`, and the model's backups of 0.2.0 | They mark their backups as format 1. | Only 0.2.0 precedes a writer floor. |
| `forgottenDeleteSparesRestartedSequenceWithoutHorizon`, `floorSparesWriteOfClusterWhoseDisksWereRolledBack`, `lostSequenceFreesNoRestartThatFollowedItsBackup`, `markerWithoutExpiryTimeAndWithLeadingStampSparesLaterRestart` | Four tests `…IsSavedBefore…` require the value to be saved instead of kept. | P |
| `restartAfterRollbackOfThePrimary…`, `writerThatRestartedBeforeTheRestore…`, `writerThatRestartedInTheStandby…` | The restart follows the grace period. | P |
| `restartedSequenceContinuesOnStampClockThatIsBehind` | The last write has the adopted clock. | C |
| `retryInAnotherClusterExtendsNoTtl`, `standbyAdoptsExpiryTimeOfFirstAttempt`, `bothClustersShowTheFirstAttempt…` | They expect the latest attempt. | R |
| `linkedClustersKeepTheExpiryTimeOfARetryAfterRollback`, `earlierBackupShortensNoRetry…`, `retryAfterRollbackRevivesNoValue…` | The rollback does not lower the clock. | C |
| `replicasKeepEachSequenceThatNoLaterWriteExceeds`, `earlierBackupAfterRollbackRevivesNoReplacedRestart` | Only the highest sequence stays. | P |
| `BackupTest.restoreAfterOutageExpiresClientValueOnlyIfDowntimeCounts` | An imported value follows `ttl.count_downtime` like any other. | No time is converted. |
| `RandomStates.createRestoredState` | It sets the cover bounds itself. | M |
| `ChainRestoreTest.damagedStartFile…` and the cases of format 2 | Deleted | M |
| `CompletenessTest`: `waitFailsUntilStandbyOfRelease040…`, `noPageIsSentDuringUpgrade…`, `backupBeforeUpgradeHasManifest…`, `backupOfFormat2Fails…`, `backupWithGapAdvises…` | `linkCopiesAllKeysAgainIfRelease041…`, `targetOfAnEarlierReleaseIsRefused`, `incompleteBackupOfAnEarlierFormat…` and an assertion of `backupWithUndeliveredHints…` | M |

## Deleted checks

These tests of `RestartedWriterTest` required a restart without `EPOCH` to survive beside a lost sequence, or concerned the cover bounds and branches that did so (P).
Their successors are `lostSequenceReplacesRestartWithinItsPeriodAfterSavingIt`, `backupsAroundTheLossGiveOneResultInEitherOrder`, `standbyReportsRestartAfterRollbackThatItsCopyReplaces`, `restartWithEpochOrAfterThePeriodSurvivesRollback` and `BackupOrderTest`.

- `lostSequenceBecomesSiblingOfRestartUntilTheWriterPassesIt`
- `restoreOnReplicaThatMissedTheRestartRemovesNoValue`
- `backupsAroundTheLossKeepBothSequencesInEitherOrder`
- `standbyReplicaThatMissedTheLaterBackupRemovesNoRestart`
- `nextCopyRemovesReplacedValueThatAnEarlierReleaseKept`
- `restartAfterRollbackSurvivesBackupWithLaterStamp`
- `restartAfterRollbackSurvivesLaterCopyOfDeletedSequence`
- `standbyFollowsWriterThatRestartedAfterRollback`
- `restartAfterRollbackSurvivesRepairWithStaleReplica`
- `continuedRestartOutlivesTheMarkerOfItsPredecessor`
- `restartDoesNotContinueAfterAnotherReplicaMayHaveCollectedItsMarker`
- `restartAfterRollbackSurvivesFailback`
- `restartAfterRollbackSurvivesLaterRestoreOfSequenceWithHigherStamp`
- `restartAfterRollbackSurvivesSequenceThatWasWrittenUnderFastClocks`
- `restartAfterRollbackSurvivesDeleteThatWasCollectedDuringBackup`
- `markerThatIsRetainedAfterRollbackCoversNoLaterRestart`
- `restartAfterRollbackSurvivesSequenceThatWasWrittenDuringBackup`
- `restartAfterBackwardStepAndRollbackReachesTheStandby`
- `restartAfterRollbackSurvivesLaterRestoreIntoItsOwnCluster`
- `restartAfterRollbackSurvivesLaterRestoreFromTheStandby`
- `restartAfterRollbackSurvivesLaterRestoreOnStaleReplica`
- `restartAfterRollbackOfSourceWithFastClocksReachesTheStandby`
- `restartContinuesInStandbyThatHasBothBackups`
- `writerThatRestartedAfterTheLossContinuesInTheStandby`
- `restartsAfterTwoLossesAllSurvive`
- `mutualRestoresConvergeAfterTheLoss`
- `restartWithLeadingStampContinuesInTheStandby`

Each of these reproducers ran once under the plain merge, and showed the new contract.

| Reproducer | Successor | Reason |
|---|---|---|
| `restarted_writer_survives_restore.py`, `standby_drops_restart_after_rollback.py`, `restore_drops_restart_after_rollback.py`, `rollback_by_step_length_drops_restart.py`, `backup_after_fast_clock_drops_restart.py` | The tests above, and `StandbyTest.restoreSavesARestart…` | P |
| `link_makes_downtime_count.py` | `BackupTest.clockJumpUpToWallTimeNeedsNoConfirmation` | The adopted clock has counted the outage, so values end after their real TTL. |
| `import_outlives_expiry_after_outage.py` | `BackupTest.outageExpiresOwnAndImportedValues…` | No time is converted. |
