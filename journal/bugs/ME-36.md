# ME-36: A wrong clock at an earlier reboot makes a later rollback raise a false DATA_LOSS

Status: fixed

**Found by.** The simulation, in seed 53018849 of f05c575e.

**How it showed.** n2 rebooted with a clock 8 hours slow, while n1 recovered from an erased disk. Both caught up, and the status was healthy.
Later n2 ran on an empty directory for 6 s, and returned to its own. All 4 partitions then reported that n1 and n2 had lost their copies at once.

**Cause.** Under a slow clock, a start raises the incarnation by a random amount of up to 4.7 hours; under a fast one, by the clock's error. The empty directory takes its incarnation from the corrected clock, so it falls into the range that the reboot skipped.
`RecoveredPositions.listRolledBackIncarnations` attributes a lost position to the start that skipped it, here the reboot instead of the return. `LateRollbackDetector` ([ME-29](ME-29.md)) still has that start's sync with n1's lost copy, and reports it.

**Wrong guesses.** The node's own evidence of a rollback, and the limit on the write rate of large blobs. The evidence reports nothing in this seed, and the test also fails on 12269974, which has neither change.

**Fix.** None was attempted, for lack of time. A peer's history is ordered by the time of the reports, and in this seed it shows that the lost position followed the reboot.
Saving the start that lost each position could use that. It changes a blob, and must not hide a rollback that a peer reveals late.

**Tests.** `LateRollbackTest.returnOfADirectoryThatRebootedUnderAFastClockIsNoSecondLoss` is the expected failure. `returnOfADirectoryAfterAnEmptyOneIsNoSecondLoss` has the same history with a correct clock, and passes. It has not been shown on real processes.

**An untested lead.** The start that really was a rollback is not listed as one. If a peer reveals it late, a true loss of two copies might not be reported.

## Fix in 0.4.0

Each lost position is saved with the start that lost it. The incarnations give the first estimate, which is the running process if no start skipped the position. That also answers the lead.
Each peer's history then moves the estimate between the directory's own processes that the peer saw before and after the position. Positions that 0.3.0 saved start from the old rule.
The test passes. The estimate can stay wrong only under a wrong clock, if every peer that saw the position missed a whole process of the directory.
