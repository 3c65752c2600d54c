# BK-80: A sibling from before an outage dated a marker of a resumed backup

Status: fixed by [the plain merge](../restore-as-merge.md)

**Found by** an independent tester (a model), by reading the fix of [BK-74](BK-74.md). A unit test confirmed it. It was not run on real processes.

**How it showed.** A backup was resumed after an outage. A key had a sibling from just before the outage, and the marker of a value that was deleted within 4 s of stamps after it. Another cluster then restored a backup with that writer's lower sequence, which returned.

**Cause.** `computeCopyTimeMs` lets a version from up to 4 s before a marker date it, since a tombstone's stamp can trail by the clock skew. The outage lay between the two.

**Fix.** That of [BK-77](BK-77.md): the file has the stamp offset from after the outage, so no version needs to date the marker.

**What remains.** An earlier release's command records no such offset. By reasoning, dropping the 4 s would leave such a delete undated, which loses a restart after a rollback.

**Tests.** `ChainRestoreTest.siblingFromBeforeOutageDatesNoMarkerOfResumedBackup` returned the value once the `.start` file was deleted. `RestartedWriterTest.backupThatWasResumedAfterOutageRevivesNoSequenceBesideRecentSibling` is expected to fail.
