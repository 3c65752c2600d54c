# ME-76: A process records only its first rollback

Status: open

**Found by** the independent tester of the data-loss guards (a model), as a lead from reading. The fixer of [ME-74](ME-74.md) (a model) confirmed it in the simulator. It has not run on real processes.

**How it showed.** A node started on an empty disk and caught up. While that process ran, a clone at its address and another replica lost their disks, as in ME-74. There was no `DATA_LOSS`.

**Cause.** `DataLossDetector.hasRecordedRollback` stays set for the life of the process, so the clone's lost position marks no copy as lost. The node still catches up again.

**Fix left to try.** None was attempted. Clear the flag at a name conflict.
A peer that answers late with a higher position of the same clone would then mark repaired copies as lost again, which can raise a false `DATA_LOSS`. The flag probably has to name the lost process.

**Test.** `SameAddressCloneTest.lossIsReportedIfTheOriginalHasRepairedAnEarlierLoss` is expected to fail.
