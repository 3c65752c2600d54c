# BK-4: Restoring a 0.1.0 backup destroys newer writes

Status: partly fixed

The independent operator tester (a model) found it on real processes. 100 of 100 live values vanished.

**Cause.** A marker whose bound had passed long ago entered the cluster, and covered versions with the horizon 0. Its bound also assumed the default grace period.

**Fix.** The command tells the nodes that a page has format 1, and they apply the conversion of [BK-2](BK-2.md). A marker whose bound has passed does not enter; it only removes
the values that were written before that bound ([BK-5](BK-5.md)). Format 1 also forgot deleted values, so a backup's writer is left out if its own cluster holds a later, lower sequence.

**Tried.** With the fix of BK-2 alone, the script still failed.

**Tests.** `RestoreModelTest.backupsOfFormat1RemoveNoValueAfterTheUpgrade` and `RestoredStateTest`; BK-5 has the results without the fix. `restored_tombstone_destroys_migrated_value.py` passed (one run).

**Cost.** As for BK-5.

**After the fix.** The independent backup tester (a model) found three more failures. The later of two backups was skipped, because the comparison used the timestamp that the first restore had set; it now uses the write time.
A replica that was being refilled lacked the restarted sequence, and its delta destroyed 63 of 200 values; a copy that does not count now refuses the page. A replica that counts but has just missed
that write, or that runs 0.2.0, can still derive such a delta (by reading). Both fixes have a test that failed without them, and a script that passed once.
The third failure, of backups in reverse order, is part of [BK-9](BK-9.md). `RestoredStateTest.replicaThatMissedRestartedSequenceSparesIt` is the expected failure.
