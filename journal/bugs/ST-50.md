# ST-50: An unreadable directory of skipped segments prevents a start

Status: fixed

**Found by** the independent tester of the merge of skipped writes (a model). It is a regression from the last fix of [ST-33](ST-33.md).

**How it showed.** With `EIO` for `store/skipped/`, the node exited at its start, in 2 of 2 runs.

**Cause.** Only the errors of the files in it were caught.

**Fix.** The start logs the error, and leaves the merge to a later one.

**Tests.** `CorruptionTest.startsAlthoughTheRetainedDirectoryCannotBeListed` failed without the fix. The script is `unreadable_skipped_directory_prevents_start.py`.

**Cost.** None.
