# ST-4: A node whose directory was deleted keeps acknowledging

Status: fixed

**Found by.** The independent storage tester (a model).

**How it showed.** 45 s after the directory of a running node was deleted, the cluster was `HEALTHY`. 1,000 of 1,000 later writes were lost with one other disk.

**Cause.** Writes and syncs of an open file succeed after it is unlinked. No health check saw the failing checkpoints, blob writes or disk measurements.

**Fix.** Invariant: a commit is acknowledged only if its segment's path still led to the same inode after the sync. Otherwise the node stops, since its directory lock is probably gone too. `DirectoryMonitor` checks the directory's
permanent entries each second, so an idle node stops as well. Failing checkpoints, blob writes and measurements raise `DISK_ERROR`, unless the disk is low, which is reported itself.

**Tests.** `CorruptionTest.acknowledgesNoWriteToDeletedLogSegment` failed before the fix. `LifecycleTest.idleNodeFailsWhenItsDirectoryIsGone` and `HealthRulesTest.reportsDiskFaultOfNodeThatStillWrites` cover the rest. `deleted_directory_stays_healthy.py` passes.

**Cost.** One `stat` for each commit. Moving or renaming the directory of a running node stops it.

**A missed variant.** The independent tester of the fix (a model) deleted only the tables of the index. The node kept acknowledging, and could not start again. The live tables are now checked each second.
`CorruptionTest.stopsNodeWhenIndexTableIsDeleted` failed before that, and the script is `deleted_index_files_stay_healthy.py`.
