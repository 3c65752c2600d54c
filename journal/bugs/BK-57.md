# BK-57: A copy's stamp does not always say what a marker has replaced

Status: open

**Found by.** The fixer of [BK-40](BK-40.md) (a model), by reading that fix. Neither case was run on real processes.

**How it showed.** In unit tests of the import:

- A source returns to snapshots of all its disks, and a writer restarts without an epoch. A standby drops the restart if its stamp precedes the copy of a higher sequence that a context has deleted. Release 0.4.0 did so only below that sequence's own stamp, so BK-40's fix widened this case.
- An increment reads a lower sequence, and then the hint that replaces it. If both were written after its start, a restore keeps both. Release 0.4.0 did too.

**Cause.** A marker without its version has no wall time, which is the only evidence of a rollback. All pages of a backup share the stamp of its start.

**Tried.** Nothing was built. Sparing every lower sequence beside such a marker would revive deleted values after a plain network partition.
The first case needs the wall time of the copy in the marker, and the second a stamp for each page of an increment.

**Tests.** `RestartedWriterTest.restartAfterRollbackSurvivesLaterCopyOfDeletedSequence` and `hintReplacesLowerSequenceInEarlierPageOfOneIncrement` are expected to fail.
