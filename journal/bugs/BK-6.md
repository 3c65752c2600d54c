# BK-6: A restore drops floors, so a backup's deletes have no effect

Status: fixed

The independent versions tester (a model) found it. After two backups were restored in order, 100 of 100 deleted keys had a value.

**Cause.** The floor was the only record of the replaced values. The restore dropped it, because a floor is only a time and would cover the target's own writes too.

**Fix.** The same cluster keeps its floors, unless all its disks were rolled back. Another cluster records them in `SourceEntries`, together with the source of each restored version.
They are ordinary vector entries that no write has as its dot, so no format changes. A restore applies a source's highest floor to that source's versions, in either order of the backups.

**Tried.** Moving all foreign times below the native ones was rejected without a run: any floor of the target would then cover every value of a later restore.

**Tests.** `RestoreModelTest` ([BK-5](BK-5.md)) and `RestoredStateTest.floorSparesWriteOfClusterWhoseDisksWereRolledBack`. `restore_drops_floor_and_delete.py` passed (one run).

**Cost.** In another cluster, each restored version has one more entry, about 30 bytes for a writer. Values that 0.2.0 restored have no source until their backup is restored again.

**After the fix.** The independent backup tester (a model) restored a standby's backup into the original cluster, where its floor removed nothing. The origin dot had made that floor appear earlier.
An import entry now lists the dots that the standby restored: `RestoreRuleTest.floorOfStandbyRemovesOnlyWhatItHadRestored`. It costs about 40 more bytes for each restored key,
and such a key no longer takes the merge's shortcut for a single writer.
That test failed without the fix, and the tester's script passed once. `RestoredStateTest.writerFloorOfStandbyRemovesWhatItHadRestored` covers the writer floor.
