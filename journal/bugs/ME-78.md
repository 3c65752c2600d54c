# ME-78: No `DATA_LOSS` if no peer that recorded a clone answers during the recovery

Status: open

**Found by** the independent tester of [ME-74](ME-74.md) (a model), as a lead. The fixer of [ME-77](ME-77.md) (a model) confirmed it in the simulator. It has not run on real processes.

**How it showed.** As ME-77, but the third replica had not heard of the clone, and the peers that had were down until the empty replica had caught up. A clone counts without the third replica only while that is excluded.

**Cause.** `SourceCheck` skips a peer that the recovering replica does not reach, since a catch-up must not wait for a node that is no source.

**Test.** `LateConflictReportTest.lossIsReportedIfAllWitnessesAreDownDuringTheCatchUp` is expected to fail.
