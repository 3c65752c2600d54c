# BK-73: A full backup fails with the message of an expired increment

Status: fixed

**Found by** the independent operator-tools tester (a model), on real processes.

**How it showed.** A full backup that overlapped a rollback failed, as it must. But it said that the cluster "no longer retains all changes since the last copy", and named `changes.retention_ms`.

**Cause.** The confirmation of an export refuses its cursor as the feed does, and both had one message. A confirmation reads no change log, so the retention cannot be its cause.

**Fix.** A full backup says that the cluster may have lost data or been rolled back during the backup.

**Test.** `CompletenessTest.fullBackupReportsALossDuringItsExport` fails without the fix. The run on real processes was not repeated.

**Cost.** None.
