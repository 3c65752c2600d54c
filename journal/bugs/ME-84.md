# ME-84: A wrong clock hides a rollback or a clone that is revealed late

Status: open

**Found by** the fixer of [ME-75](ME-75.md) (a model), by reading. The independent tester of that fix (a model) showed it on real processes.

**How it showed.** As ME-75, but the copy was taken from the stopped node, which then restarted with a clock 1 h fast and took the writes. 1,861 of 1,861 `OK` writes were absent without `DATA_LOSS`. With correct clocks, the loss is reported.

**Cause.** The late disk's earlier positions have no report order, so only their incarnations relate them to the replacement's starts. The fast clock puts the lost process after all of those, and no start skips it.

The reverse order has the same cause, by reading. If only a peer's first answer reveals a clone whose clock was slow, the original takes it for an earlier process. It catches up again ([ME-82](ME-82.md)), but does not count its copies as lost.

**Not attempted.** Counting such a position against every start would turn each reboot of the directory into a rollback, which `LateDiskTest.unreportedProcessWithAFastClockDoesNotTurnARebootIntoARollback` forbids.

**Fix left to try.** That of [ME-71](ME-71.md): a process reports the starts of its directory, which show where two directories diverged.

**Tests.** `LateDiskTest.rollbackOfAProcessWithAFastClockIsReportedAfterAnotherReboot` and `fast_clock_hides_late_rollback.py` are expected to fail.
