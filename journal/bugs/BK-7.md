# BK-7: A restore revives a value below the writer floor

Status: fixed

The independent operator and versions testers (models) both found it. 10 of 10 deleted keys returned.

**Cause.** The restore gave markers the present as their time, which is above every floor.

**Fix.** Markers keep their times ([BK-5](BK-5.md)), and the floor drops a version with its marker.

**Tests.** `RestoreModelTest.restoreIntoItsOwnClusterChangesNoValue`, with two retained writers. `restore_revives_values_of_merged_writers.py` passed (one run).

**Cost.** None.
