# ME-87: A late report of a stopped clone turns a forced removal into a false `DATA_LOSS`

Status: redefined

**Found by** the simulator, in seed 1200016560 at f1333747.

**How it showed.** A clone of n2 ran and stopped. The original was readmitted 30 s later, and received another partition by a transfer. Two replicas of that partition were then removed by force, one after the other.
Both removals passed the data loss check, but `DATA_LOSS` named n2 and the second removed node.

**Cause.** Only n2's former peers had recorded the clone's log position, and n2 reports only to its current peers. The second removal made a former peer the transfer target.
Its first answer showed the clone, so n2 marked all its copies as lost, including the one that it had received after the clone had stopped. `CatchUp.updatePartition` then found that copy beside a replica that was removed by force.

Unlike [ME-71](ME-71.md) and [ME-86](ME-86.md), this needs no remembered sync in `LateRollbackDetector`.

**Fix left to try.** None was tried. A readmitted node collects its name's positions from all members before it receives a partition. Ignoring the late report instead could hide a real loss ([ME-73](ME-73.md)).

**Test.** `ReadmittedOriginalTest.lateReportOfAStoppedCloneDoesNotTurnAForcedRemovalIntoALoss` is expected to fail. The same steps without the clone report no loss. It has not run on real processes.

**In 0.5.0.** Rollbacks and clones that are [revealed late](../late-rollbacks.md) now raise `POSSIBLE_DATA_LOSS`. This history raises no `DATA_LOSS` any more, and can raise that warning.
