# ME-15: DATA_LOSS, READS_FAILING and HANDOFF_FAILING can be false

Status: partly fixed

**Found by.** The simulator, and earlier fault tests.

**How it showed.** About 1 in 20,000 seeds reported `DATA_LOSS` after a single loss.

**Cause.** The five seeds of 0.2.0 show these causes.

| Seeds | Cause | Fix |
|---|---|---|
| 6035286 | A disk counted as lost in all partitions until its last one was synced. | The restored partitions are saved, also across a reboot. |
| 7062526, 2818560 | A restored peer remembers an incarnation from a fast clock, so a reboot looks like a rollback. | A directory saves the positions whose loss it has recorded. |
| 7077941 | A disk was restored to the middle of a forced removal, and its view counted as current. | The reply that reveals the rollback has the peer's epoch. |
| 2813522 | Not traced | |

No false `DATA_LOSS` occurred in 9,000 general seeds before the third fix, or in 2,800 of the rollback profiles. At the old rate, that is weak evidence.

`HANDOFF_FAILING` is unchanged: one failed offer within 15 s of an outage continues the outage's series. A link that fails repeatedly begins in the same way, and must be reported. `READS_FAILING` reports failures that did occur.

**Tried.** Ignoring incarnations from the future would hide real rollbacks after a fast clock. Three versions of the test for 7077941 passed without the fix; it now asserts that the snapshot has a banned replica.

**Tests.** In `FalseDataLossTest`, both cases of `restoredCopyIsNotLostWhileOtherPartitionsOfItsDiskWait`, `rebootIsNoRollbackIfARestoredPeerRemembersADiskThatHadFastClock` and `diskFromTheMiddleOfACompletedForcedRemovalIsTheOnlyLoss` failed before.
`RecipientTest.oneFailureAfterALongOutageHasNotLastedThreeSeconds` is the expected failure.

**Cost.** New fields in three blobs and in the reply to a position report, which has up to 14 more positions.
