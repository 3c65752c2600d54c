# BK-7: A restore revives a value below the writer floor

Status: fixed

The independent operator and versions testers (models) both found it. 10 of 10 deleted keys returned.

**Cause.** The restore gave markers the present as their time, which is above every floor.

**Fix.** Markers keep their times ([BK-5](BK-5.md)), and the floor drops a version with its marker.

**Tests.** `RestoreModelTest.restoreIntoItsOwnClusterChangesNoValue`, with two retained writers. `restore_revives_values_of_merged_writers.py` passed (one run).

**Cost.** None.

**After the fix.** The independent backup tester (a model) showed that this let the target's own writer floor drop a value at its first restore into another cluster.
Such a value's markers get the present as their time, unless the key's import entry ([BK-6](BK-6.md)) shows an earlier restore:
`RestoredStateTest.writerFloorCoversValueOfAnotherClusterOnlyAfterItsFirstRestore`. After a data loss in the same cluster, it is part of [BK-13](BK-13.md), which 0.2.0 did not have for writers.
That test failed without the fix, and the tester's script passed once.

A marker that was raised in that way escaped the source's later writer floor, so a deleted value stayed. The import entry now has the marker's time in the source.
`RestoredStateTest.writerFloorOfSourceCoversMarkerThatWasRaised` failed before. So did `flooredValueEndsOnReplicaThatMissedTheLaterBackup`, from the model's seed 5,004,587: an older, lower version had been taken for a restart.
