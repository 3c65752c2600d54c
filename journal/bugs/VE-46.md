# VE-46: One lagging copy of a restamped write shortens its TTL

Status: fixed

**Found by** a fixer (a model), with `HiddenPauseModelTest`: 4 of 250 seeds missed an acknowledged value, and the same four failed on 12269974.

**How it showed.** Two hosts had a hidden pause, and only one stored a write with a lagging stamp. The write was then stamped again and acknowledged. It ended early by the pause.

**Cause.** Two copies of one write merge to the lower stamp. The fix of [VE-15](VE-15.md) assumed that two nodes store each lagging stamp, but the second may only have issued it, or answered the clock request for the coordinator's own copy.

**Fix.** Invariant: every node with an unexplained jump reports it. The report covers all stamps from its last round of samples to the end of the jump, whatever it has stored.

**Tests.** `LaggingStampTest.oneLaggingCopyAfterHiddenPausesShortensNoTtlOfTheRetry` and those seeds failed without the fix. It was not shown on real processes.
The model's first form passed 200 seeds. It had 5 nodes and left the wall clocks slow, which can show a value after its TTL has ended on the stamp clock.

**Cost.** Two hidden pauses now count as common whenever they overlap, which widens the remainder of [VE-41](VE-41.md) to a partner that stored nothing.
