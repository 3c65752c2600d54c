# Changed checks: the join and admission

Each row gives a check of release 0.4.1, its successor and the reason. [The merge rule](merge-rule.md) has the contract. Its three relevant changes are:

- **U:** an unacknowledged higher sequence replaces a restart within its period.
- **W:** a restart does not wait for the watermark.
- **R:** each attempt gets its whole TTL, so the latest attempt wins.

## Expected failures that now pass unchanged

`EndedSequenceTest.retriedDeleteRemovesTheRetryWhileOneOfItsHoldersIsDown` (VE-63), `hintedDeleteRemovesTheRetryAfterARollbackThatNoPeerCanDetect` (VE-81), and
`RestartCheckFloorTest`, now `CatchUpFloorTest` (VE-90).

## Unit tests

| Old check | Successor | Reason |
|---|---|---|
| `KeyStateTest.retryWithLaterTimestampChangesNothing`, `repeatedWriteExtendsTheExpiryOnlyWithALongerTtl` | `latestAttemptWinsInEitherOrder`, `repeatedWriteExpiresWithTheLastOfItsAttempts` | R |
| `KeyStateTest.replacedValueWithoutTtlNeverReturns` | `…ReturnsOnlyAsAnAttemptAfterThePeriodOfItsSuccessor`, and `WriteRuleTest.retryAfterThePeriodOfItsSuccessor…` | The join covers a retry for the successor's period. Only the observed removal of a client write covers it for ever. |
| `KeyStateTest.floorThatDropsAMarkerReplacesItsLaterRetry`, `MissedRetryTest.fullRepairDeliversABoundThatHasNoVersion` | The same assertions | They build a state of an earlier release, now with `Format4`. |
| `FloorModelTest` with contexts of 0.2.0 | The same assertions | The model refuses a restart before the watermark in that mode, as 0.2.0 did. Seed 736 failed without this. **This narrows the check:** see [what stays for old data](merge-rule.md#what-stays-for-old-data). |
| `WriteRuleTest.sequenceRestartsOnlyWhenTheWatermark…`, `secondRestartWaits…` | `sequenceRestartsAfterTheBoundWhateverTheWatermark` | W |
| `WriteRuleTest.refusalOfARetryDoesNotCoverTheAttemptThatIsHeld` | `retryWithinAnEndedPeriodIsDurable…` | R: the join leaves the write current. |
| `CopyMergerTest`: the agreement of reads, pages and repair | `JoinLawsTest`, `OrphanSequenceTest.everyReadPathJoins…` | All paths are the same join. |
| `CopyMergerTest`: successors and retries of preserved values | `OriginRulesTest`, on stored states | Nothing creates such values. |
| `CopyMergerTest`: undecided reads, a preserved delete, restarts that survive | Deleted | U |

## Simulator tests

| Old check | Successor | Reason |
|---|---|---|
| `LateMarkerTest`: a restart survives an old disk's sequence, on each read path, in read repair, write-back and catch-up | `OrphanSequenceTest`: it is replaced, unless it has a higher `EPOCH` or follows the period | U |
| `LateMarkerTest`: contexts and deletes of a restart | `hintedContextOfTheRestart…`, `orphanRevivesNoRestart…` | The same results, including the expected failure VE-64. Cases that need a preserved copy are deleted. |
| `LateMarkerTest`: retries of a preserved value, and unequal complete times (VE-78) | `OriginRulesTest`, or deleted | The mechanism is gone. |
| `EndedSequenceTest`: a restart survives an unacknowledged hint or replica (VE-63's limit, VE-88) | The same histories, in which it is removed | U |
| `EndedSequenceTest`: six variants of that for the holder check and delivery records, and two for the blob `intact-period` | Deleted | The mechanisms are gone. |
| `EndedSequenceTest`: reads, backups and feeds before repair are undecided or refused | `…BeforeRepairJoinsTheCopiesOfItsQuorum` | U. They now must succeed. |
| `SupersededRetryMarkerTest` (VE-91) | `SupersededRetryTest.firstAttemptRefusesARestart…` | U |
| `PurgeTest.expiredMarkerOfAnOldDiskRemovesNoAcknowledgedValue` | `expiredHintOfAnOldDiskRemovesOnlyAValueOfItsPeriod` | U. The value must stay after the period. |
| `OldWriteTest`: a restart survives an old disk's delete, or a hint without a TTL | The same histories, in which it is removed | U |
| `OldWriteTest`: five restarts or successors get `HINTED`, `OVERLOADED` or `SUPERSEDED` above the watermark | They must be acknowledged, and end on all replicas. | W |
| `RestartSafetyTest.retriesOfARestartedSequence…`: some get `UNAVAILABLE`, and raise no health code | All must be acknowledged. `retryOfAWriteThatAContextReplaced…` checks the health code for such an error. | W |
| `LateSequenceTest` and `RefusedWriteTest`: a restart or its successor gets `HINTED` or `ERR` | It must get `OK`. | W; stricter |
| `LateSequenceTest.higherSequenceReplacesALowerOne…`: sequence 3 is refused | Sequence 1 is refused within the period, and sequence 3 is accepted after it. | W |
| `MissedRetryTest.replicaThatMissedARetryGetsItsBound` | It waits for the retry's TTL before it expects no value. | R |
| `DirectRequestTest`, `FrameFuzzTest`: the restart check and delivery records | Removed from the tests | The messages are gone. |

## Reproducers

| Scripts | Reason |
|---|---|
| `range_omits_acknowledged_restart`, `old_disk_removes_restarted_ok_write` | U. Both were run, and failed as the contract predicts. |
| `down_fallback_loses_ok_restart`, `added_node_loses_ok_restart`, `reads_miss_restart_until_holder_check`, `longer_retry_of_preserved_value_is_lost` | U. They were not run. |
| `upgrade_keeps_restarts_below_unequal_bounds` | It needs a rolling upgrade from 0.4.0, and preserved values. |
| `range_read_omits_ok_write_below_late_marker`, `returning_fallback_removes_writer_of_ok_value`, `late_hint_loses_its_writer`, `context_delete_misses_preserved_value`, `retry_in_partition_revives_deleted_value`, `late_detected_rollback_revives_deleted_value` | They passed with the new join. Their bugs were in the preservation of values, which is gone. |
