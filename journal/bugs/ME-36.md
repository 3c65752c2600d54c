# ME-36: A directory that once started under a fast clock raises a false DATA_LOSS

Status: open (not reached)

**Found by** the simulation, with seed 53018849 of f05c575e. It was not shown on real processes.

**How it showed.** A node rebooted under a fast clock while another was rolled back. After all had caught up, it ran on an empty directory and then on its own again. `DATA_LOSS` was raised, although nothing was lost.

**Cause.** `LateRollbackDetector` takes that earlier start for a rollback. The seed also fails without the local check of [ME-29](ME-29.md).

**Fix.** None was tried.

**Tests.** `LateRollbackTest.returnOfADirectoryThatRebootedUnderAFastClockIsNoSecondLoss` is the expected failure. Its control, with a correct clock, passes.
