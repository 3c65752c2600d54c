# ME-15: DATA_LOSS, READS_FAILING and HANDOFF_FAILING can be false

Status: partly fixed

**Found by.** The simulator, and earlier fault tests.

**How it showed.** About 1 in 20,000 seeds reported `DATA_LOSS` after a single loss.

**Cause.** The fault histories of the five seeds of 0.2.0 suggest these causes. The first two were confirmed by tests.

| Seeds | Cause | State |
|---|---|---|
| 6035286 | A disk counted as lost in all partitions until its last one was synced. | Fixed, unless the node reboots meanwhile |
| 7062526, 2818560 | A restored peer remembers an incarnation from a fast clock, so a reboot looks like a rollback. | Open |
| 7077941 | A disk was restored to the middle of a forced removal. | Open |
| 2813522 | Unknown | Open |

**Fix.** A partition that has counted since the loss is no longer lost. `READS_FAILING` and `HANDOFF_FAILING` are unchanged: both report failures that did occur, and only their advice or duration misleads.

**Tried.** Ignoring incarnations from the future would hide real rollbacks after a fast clock, on which ME-1 depends. An exact fix needs positions that do not come from wall time.

**Tests.** `FalseDataLossTest.restoredCopyIsNotLostWhileOtherPartitionsOfItsDiskWait` failed before. `rebootIsNoRollbackIfARestoredPeerRemembersADiskThatHadFastClock` is the expected failure.

**Cost.** None.
