# ME-71: A clone turns an earlier reboot into a false `DATA_LOSS`

Status: redefined

**Found by** seed 30005096 of the random simulation.

**How it showed.** n3 rebooted while n2 restored a rolled-back disk, and the cluster became `HEALTHY`. A clone of n3 ran 18 s later. Once it had stopped, `DATA_LOSS` named n2 and n3, although no two copies had been lost together.

**Cause.** n3 learned of the clone's log position, which no start of its directory had skipped. Such a position counted against the start of the running process, because a lost disk may have had a fast clock.
That made the reboot a rollback, and `LateRollbackDetector` reported the sync between n2 and n3 that it had remembered from then.

**Tried and undone (90415ddb).** Invariant: a start is a rollback only by a process that may have preceded the start's catch-up. A position counts against no start if three facts agree: its incarnation is later than that of the running process, the process has synced all its partitions,
and the same process of the peer has since answered without that position. The copy still counts as lost from then on, and catches up again.

The seed passed with it. But a lost disk that boots late gives the same three facts, and the rule then hid a real loss ([ME-73](ME-73.md)). A missed `DATA_LOSS` is worse than a false one.

**Tried again, with the fix of [ME-75](ME-75.md).** A late disk's earlier positions then reveal the rollback, if the clocks were correct. The rule made the first of the two tests pass.
But `LateDiskTest.rollbackIsReportedToTheRunningReplacement` then missed a lost write: the copy was from a stopped node, and the process that took the write had a fast clock, so no start skips any of its positions. The rule was not kept.

**Fix left to try.** A process reports the starts of its directory. A clone that descends from a start shows no rollback of it, whatever the clocks.

**Tests.** Both `FalseDataLossTest.laterCloneDoesNotTurnARebootIntoARollback` tests are expected to fail. Seed 30005096 failed on a build without the rule.

**In 0.5.0.** Rollbacks and clones that are [revealed late](../late-rollbacks.md) now raise `POSSIBLE_DATA_LOSS`. This history raises no `DATA_LOSS` any more, and can raise that warning.
