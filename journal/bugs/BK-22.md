# BK-22: A restore empties keys if the stamp clock is behind the floors

Status: fixed

**Found by.** the independent operator tester (a model).

**How it showed.** A failback from a standby that had had an outage left 100 of 100 keys empty, as on 0.2.0. So did a cluster's own fresh backup after all its disks had been rolled back and restored, which 0.2.0 survives.

**Cause.** Floors were compared with horizons from another clock. The first case is [BK-13](BK-13.md). In the second, the key had recorded a floor from before the rollback, which covered the writes after it.

**Fix.** A floor entry has the wall time at which the floor existed. It does not apply to a backup in which it would cover a later write.
A restore also no longer estimates when a held version was written on the source's clock. It removes a version that the backup has never seen only for a higher sequence that is live or permanent.

**Tests.** `RestoreModelTest.clusterAndItsStandbyContinueAfterAllItsDisksAreRolledBack` and `twoClustersRestoreTheBackupsOfBoth` failed without the fix. `failback_after_outage_empties_keys.py` passes with and without `--snapshot`.

**Cost.** A floor entry is a marker that no floor drops. Floor entries and origins that earlier builds of 0.3.0 stored have no effect until their backup is restored again.
