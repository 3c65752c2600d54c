# BK-1: A backup that overlaps a collection cannot be restored

Status: fixed

The independent operator tester (a model) found it on real processes. The backup and `--dry-run` exited with 0, and every restore aborted with thousands of keys missing.

**Cause.** A key that was collected between the scan and the read of its values gave an empty state. Only the restore route checked entries, and it refused one without a version.

**Fix.** A `BackupPage` omits empty states, also when it is decoded from an existing file. Its decoder has all checks of an entry, so the backup, the dry run and the node accept the same pages.
A key with markers and no version is restored, with a tombstone through which repair finds it.

**Tests.** All four cases of `BackupPageTest` failed without the fix. `backup_during_collection_is_not_restorable.py` passed (one run); `--default-grace` was not run.

**Cost.** None.
