# ME-78: No `DATA_LOSS` if no peer that recorded a clone answers during the recovery

Status: fixed

**Found by** the independent tester of [ME-74](ME-74.md) (a model), as a lead. The fixer of [ME-77](ME-77.md) (a model) confirmed it in the simulator. It has not run on real processes.

**How it showed.** As ME-77, but the third replica had not heard of the clone, and the peers that had were down until the empty replica had caught up. A clone counts without the third replica only while that is excluded.

**Cause.** `SourceCheck` skips a peer that the recovering replica does not reach, since a catch-up must not wait for a node that is no source.

**Tried, and not kept.** The replica remembered the skipped peers in memory, and ran the check when each answered. The test passed, but `cloneAfterACatchUpWithoutWitnessIsNoSecondLoss` got a false `DATA_LOSS`:
the peer returned while the replica was cut off, and recorded a clone that began after the catch-up. Its record does not show which came first. By reading, the attempt also misses the loss after a restart of the replica or a reboot of the original.

**Fix left to try.** A peer saves the stamp of a lineage's first claim, and the replica saves the stamp of each sync of a lost copy.

**Test.** `LateConflictReportTest.lossIsReportedIfAllWitnessesAreDownDuringTheCatchUp` is expected to fail.

**In 0.5.0.** Rollbacks and clones that are [revealed late](../late-rollbacks.md) now raise `POSSIBLE_DATA_LOSS`. The witness has not answered since the catch-up, so its answer raises the warning. `LateConflictReportTest.warningIsRaisedIfAllWitnessesAreDownDuringTheCatchUp` passes.
