# ME-76: A process records only its first rollback

Status: fixed; the fix caused [ME-83](ME-83.md)

**Found by** the independent tester of the data-loss guards (a model), as a lead from reading. The fixer of [ME-74](ME-74.md) (a model) confirmed it in the simulator. It has not run on real processes.

**How it showed.** A node started on an empty disk and caught up. While that process ran, a clone at its address and another replica lost their disks, as in ME-74. There was no `DATA_LOSS`.

**Cause.** `DataLossDetector.hasRecordedRollback` stays set for the life of the process, so the clone's lost position marks no copy as lost. The node still catches up again.

**Tried.** Counting each name conflict with a new lost position. A peer that answered late, with a higher position of the same clone, then marked repaired copies as lost: `LateConflictReportTest.lateReportOfARepairedCloneIsNoSecondLoss` got a false `DATA_LOSS`.

**Fix.** Invariant: each conflict of a running process counts as one loss, however many peers report it. `ConflictLosses` takes a report for a separate loss in two cases:
the other process has not been counted, or the peer has answered since the last such loss and now has a new lost position. The second case also applies to a resumed memory snapshot, which no test covers.

**The same mistake elsewhere.** A peer's first answer shows no conflict. If it revealed the clone first, the synced copies counted as restored, and the conflict from the next peer had no new position.

**Tests.** `SameAddressCloneTest.lossIsReportedIfTheOriginalHasRepairedAnEarlierLoss`, both cases of `lossIsReportedAfterARepairedConflict`, and `LateConflictReportTest.lossIsReportedIfAPeerWithoutAConflictRevealsTheCloneFirst` failed before.

**Cost.** That of ME-74, now at every conflict.
