# Changed checks: the simulator's oracle, the promise check and the merge model

Each row gives a check of release 0.4.1 and its successor. "Looser" always names the part of the contract that requires it.
[The design](oracle.md) explains the new oracle.

## KeyOracle

| Old check | Successor | Strictness |
|---|---|---|
| A read returns only written values. | `findInvalidValue` | Equal |
| No value loses its writer. | `checkValueWithoutWriter` | Equal |
| No value is a sibling of its successor. | `findInvalidValue` | Stricter: an old disk, a purge or a preserved copy excuses nothing. For lag, see below. |
| An acknowledged write is present, expired, or replaced by a write that is accounted for, without a cycle. | `Accounting` | Stricter: an earlier attempt no longer absorbs a retry, so each acknowledged attempt needs its whole TTL. |
| A higher sequence may remove a write within 9/8 of its period, 5 s and all downtime since the formation. | `ReplacementRule.mayCover` | Stricter: 17/16, 6 s, and only the time that the two requests' clocks can have missed. A lower sequence that got `OK` after the higher one's `OK` is never excused. |
| The same, for a retry | `mayReplaceBySequence` | Looser by rule 3: a replaced write may stay replaced for its own period. The old oracle accepted that as absorption by the first attempt, even without a replacer. |
| A write that got `SUPERSEDED` explains no missing value. | `mayReplaceBySequence`, `mayReplaceByContext` | Equal for a write with a context. Looser without one, because a write replaces lower sequences "whether or not it was acknowledged" (VE-91). It must still be accounted for, and is counted as `UNACKNOWLEDGED_HIGHER_SEQUENCE`. |
| A context may remove any attempt of a value that it saw, and any earlier delete. | `mayReplaceByContext` | Stricter: only within the period of an attempt that was sent before the context's read ended. |
| A shown restart, and its successors, are safe from the ended sequence. | `isProvenUncovered` | Equal for the restart and for a successor with `OK`. Looser for a refused or `HINTED` successor within 6 s of the shown restart: there is no restart flag, and a write's minimum timestamp trails by up to 5 s, so it can still be within the period. |
| `SUPERSEDED` needs a replacer within 9/8 of its period and 12 s, or at any time after a fault. | `checkSuperseded` | Stricter: the bound of `mayCover`, also during and after faults. A refusal is no longer excused because a read has shown the write. |
| One replica's refusal may ignore a shown restart (`checkSingleRefusal`, `WriteReplyLog`). | `checkSuperseded` | Stricter: the exception is deleted, with the decoding of peer messages that it needed. |
| A visible value is not replaced by an earlier `OK`, by sequence or by context. | `mustReplace` | Stricter: the period of each acknowledged attempt counts, not only that of the first, and the tolerance is 1 s, not 2 s. |
| The same under clock faults: only a pair's downtime beyond the period, or an ambiguous pause, excuses. | `StampOrder`, `CLOCK_LAG`, `CLOCK_JUMP` | Stricter where downtime is counted under right wall clocks: there is no lag then. Looser elsewhere: no lag is recorded and corrected (rule 4), so any lag shortens the period by its length, and a jump does too (last cost). |
| No retry brings back an acknowledged value without a TTL that was replaced. | `mustReplace`, `isRetryOfReplacedWrite` | Equal if the replacer is a context or has no TTL, or within its period. After that period the contract calls the retry a new write. The check remains where rule 3 applies for certain: after the first higher sequence, without disk loss or transfer, once replicas have synced. |
| A value that got `SUPERSEDED` is not visible. | `checkVisibleAttempt` | Equal |
| A value that remains was missed by no quorum read. | `checkEarlierMiss` | Equal, without the exception for preserved copies |
| No write with a context is stored after an `OK` for a higher sequence. | `checkPossiblyStored` | As for `mustReplace` |
| Two disks hold each acknowledged write until its TTL has passed. | `checkDurability` | Stricter: also for the TTL of each retry. |
| A value is hidden at most 5 s early. | `ExpiryRule.mayBeHidden` | Stricter: 1 s. |
| Wall-clock errors across an outage, or an ambiguous pause, may hide it earlier. | `SLOW_CLOCKS_AT_WRITE`, `FAST_CLOCKS_AT_READ` | Stricter: both clocks must gain that much. Looser by the fourth cost: any pause by a hypervisor counts, not only an ambiguous one, if wall time was slow at the write or is fast at the read. |
| A value is hidden at most 5 s late; under wrong wall time an eighth of its TTL later; without limit after a standstill. | `ExpiryRule.mustBeHidden` | Stricter: 1 s, and a standstill excuses only its length. Looser by rules 5 and 6: a confirmed value lasts until both clocks have passed, and an unconfirmed one with `OK` for its TTL plus later downtime. Whatever the clocks do, the limit is the TTL plus 12 s in a healthy cluster. |
| An old disk may return an unacknowledged value whose successor is forgotten (ME-1). | `OLD_DIRECTORY` | Equal. It applies per attempt, since a retry now outlasts the entry of an earlier attempt. |
| A purge may return a value without `OK` (VE-56). | `PURGE` | The same |
| A preserved copy needs a late sequence (`checkPreservedValue`), and weakens `mustReplace`. | None | The mechanism is gone. Such a sibling now fails `findInvalidValue`. |
| A consumer that is caught up has each `OK`, and ends equal to a read. | `checkDelivered`, `Workload.checkConvergedConsumer` | Stricter: no node's clock filters the two sides first. |
| Converged replicas have equal values and markers. | `ConvergenceChecker` | Stricter: also equal removal times. |
| No node reports `DATA_LOSS`. | `LossReports` | Equal. The operator acknowledges the new `POSSIBLE_DATA_LOSS` (rule 10) before it waits for a healthy status. That warning must name a node that lost data or was cloned, and only then may a cursor expire for it. |
| Expired keys are collected; a failed write had no two healthy nodes; an answer comes within 2 s. | Unchanged | Equal |

Two of five seeds used the expiring writer's deletes of release 0.2.0. No node writes those, and the contract makes a writer's delete permanent, so all seeds now use permanent deletes.

## KeyOracleTest

| Old test | Successor |
|---|---|
| `requiresValueBeforeExpiryAndRejectsItAfter` | `requiresValueForItsTtlWithAToleranceOfOneSecond` |
| `allowsOnlyASingleReplicaToRefuse…`, `rejectsSupersededOnceTheWatermarkAllowanceHasPassed` | `rejectsSupersededOnceThePeriodHasEndedEvenDuringAnOutage` |
| `requiresLowerSequenceOnceAQuorumReadHasShownIt` | `requiresLowerSequenceThatGotOkAtTheEndOfAPeriod`, `requiresHintedLowerSequenceOnce…` |
| `rejectsDeletedValueAfterLateRetry` | The retry gets `HINTED`, because an `OK` for it is now a violation by itself. |
| `requiresLaterSequencesOnceAQuorumReadHasShownARestart` | The successor follows after 6 s. |
| `excusesMissingValueOnlyIfWrongClocksMeasuredAnOutage` | The two `acceptsEarlyHidingOnlyIf…` |
| `acceptsPreservedValue…`, `acceptsValueThatIsPreserved…` | `rejectsValueWithoutItsWriter`, `acceptsRemovalByAnUnacknowledgedHigherSequenceOnlyWithinItsPeriod` |
| `explainsNoMissingValueByAWriteThatGotSuperseded` | `explainsNoMissingValueByAWriteWithAContextThatGotSuperseded`, `…ByAnUnexpiredWriteThatNoReadShows` |
| `acceptsSiblingOfLaggingSuccessor…` | `acceptsSiblingOfASuccessorOnlyIfTwoNodesLaggedBeyondItsPeriod` |

## tools/promise-check

| Old check | Successor |
|---|---|
| A higher sequence may replace or refuse lower ones until one of them gets `OK`. | Stricter: only within 17/16 of its period and 5 s. |
| An acknowledged value without a TTL stays replaced although an unanswered attempt arrives late. | Looser: an attempt after the successor's period is a new write. |
| A value is hidden 2 s after the TTL from its last answer. | Looser for a write with an unanswered attempt, by the grace period for which a paused node can hold it: a retry extends a TTL. |
| Wrong wall clocks delay that by an eighth of the TTL. | By 10 s, since the measured age then hides it (rule 6). |

`weir bench` needed no change. It already counts a TTL from a write's last attempt, and restarts no sequence.

## The merge model

Two of the prototype's mutants, other estimates of downtime, are deleted: 40,000 histories each violated nothing.

Its oracle required every quorum read to omit a late retry of a replaced value. A directed history violates that in the model itself,
although 240,000 random ones did not ([details](oracle.md#a-late-retry-can-be-shown-and-then-removed)). It now requires that of the final read.

## FailingSeedTest

Its only test replayed a seed of VE-92, which any change of a message or timer made pass. `NewMemberClockTest` is a deterministic scenario of that bug, which is fixed.
