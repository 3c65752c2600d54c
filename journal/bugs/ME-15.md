# ME-15: DATA_LOSS, READS_FAILING and HANDOFF_FAILING can be false

Status: fixed

**Found by.** The simulator, and earlier fault tests.

**How it showed.** About 1 in 20,000 seeds reported `DATA_LOSS` after a single loss.

**Cause.** The five seeds of 0.2.0 show these causes.

| Seeds | Cause | Fix |
|---|---|---|
| 6035286 | A disk counted as lost in all partitions until its last one was synced. | The restored partitions are saved, also across a reboot. |
| 7062526, 2818560 | A restored peer remembers an incarnation from a fast clock, so a reboot looks like a rollback. | A directory saves the positions whose loss it has recorded. |
| 7077941 | A disk was restored to the middle of a forced removal, and its view counted as current. | The reply that reveals the rollback has the peer's epoch. |
| 2813522 | Not traced | |
| 41010975, on 0.3.0 | A former or restored peer shows a position from before a repaired loss, which the node takes for a new rollback. | Positions that a known rollback skipped are no new loss, unless the peer has seen a process since that rollback. |

No false `DATA_LOSS` occurred in 9,000 general seeds before the third fix, or in 2,800 of the rollback profiles. At the old rate, that is weak evidence.

One failed offer within 15 s of an outage continued the outage's series, and raised `HANDOFF_FAILING`. A series that is a single outage now ends with a successful offer. A link that fails repeatedly is still reported, 3 s after its second failure. `READS_FAILING` reports failures that did occur.

**Tried.** Ignoring incarnations from the future would hide real rollbacks after a fast clock. Three versions of the test for 7077941 passed without the fix; it now asserts that the snapshot has a banned replica.

**Tests.** In `FalseDataLossTest`, both cases of `restoredCopyIsNotLostWhileOtherPartitionsOfItsDiskWait`, `rebootIsNoRollbackIfARestoredPeerRemembersADiskThatHadFastClock` and `diskFromTheMiddleOfACompletedForcedRemovalIsTheOnlyLoss` failed before.
`RecipientTest.oneFailureAfterALongOutageHasNotLastedThreeSeconds` and `DataLossReportTest.restoredPeerDoesNotRevealARepairedLossAgain` failed before too. The history of seed 41010975 passes with its fix.

**Cost.** New fields in three blobs and in the reply to a position report, which has up to 14 more positions.
