# ME-84: A wrong clock hides a rollback or a clone that is revealed late

Status: fixed

**Found by** the fixer of [ME-75](ME-75.md) (a model), by reading. The independent tester of that fix (a model) showed it on real processes.

**How it showed.** As ME-75, but the copy was taken from the stopped node, which then restarted with a clock 1 h fast and took the writes. 1,861 of 1,861 `OK` writes were absent without `DATA_LOSS`. With correct clocks, the loss is reported.

**Cause.** The late disk's earlier positions have no report order, so only their incarnations relate them to the replacement's starts. The fast clock puts the lost process after all of those, and no start skips it.

The reverse order has the same cause, and shows in the simulator. If only a peer's first answer reveals a clone whose clock was slow, the original takes it for an earlier process. It catches up again ([ME-82](ME-82.md)), but does not count its copies as lost.

**Not attempted.** Counting such a position against every start would turn each reboot of the directory into a rollback, which `LateDiskTest.unreportedProcessWithAFastClockDoesNotTurnARebootIntoARollback` forbids.

**Tried, and not kept.** A process reports the earlier starts of its directory, and the peers save and return them. A start counts as a rollback if an unreported process on another directory has recovered the same position, which no clock affects.

1. That rule passed `LateDiskTest.rollbackOfAProcessWithAFastClock…`, but raised a false `DATA_LOSS` under correct clocks. n1's directory is copied, and n1 reboots while n2 replaces its disk.
   Later n1 starts on the copy without reporting, restarts, and then returns to its own disk. The starts are related as in the loss: a fast clock looks like a later start.
2. So the other directory also had to have raised its offset before it reported (about 100 lines in all). The simulator's 157 loss tests had their expected results, 200 new seeds passed, and `fast_clock_hides_late_rollback.py` reported the loss.
   But on real processes the history above raised a false `DATA_LOSS` in 2 of 2 runs, with a slow and with a correct clock, and no write to the copy. Both runs passed without the change.
   By reading, the real store also raises its offset without a write, such as for the record of `LogStore.syncClientWrites`. The simulator did not show this.
   If the unreported process does store a write, the simulator gets the false report too.

Neither rule addresses the clone with a slow clock. The change would have replaced a missed report that needs a wrong clock and two lost disks with a false one that needs neither.

**Fix left to try.** The second rule, with the durable record of stored writes that [ME-86](ME-86.md) needs, instead of the offset. The false report after a stored write would remain.

**Tests.** `LateDiskTest.rollbackOfAProcessWithAFastClockIsReportedAfterAnotherReboot` and `fast_clock_hides_late_rollback.py` are expected to fail, as is `LateConflictReportTest.lossIsReportedIfOnlyAFirstAnswerRevealsACloneWithASlowClock`.
The two `LateDiskTest.laterUnreported…` tests and `unreported_process_turns_reboot_into_rollback.py` pass, and have the histories that defeated the attempts.

**In 0.5.0.** Rollbacks and clones that are [revealed late](../late-rollbacks.md) now raise `POSSIBLE_DATA_LOSS`. No clock decides. `LateDiskTest.rollbackOfAProcessWithAFastClockRaisesAWarningAfterAnotherReboot` and `LateConflictReportTest.warningIsRaisedIfOnlyAFirstAnswerRevealsACloneWithASlowClock` pass.
