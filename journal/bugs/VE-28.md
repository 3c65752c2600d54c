# VE-28: A jump of the stamp clock that arrives in small steps is not noticed

Status: fixed

**Found by** a fixer (a model). `MetadataLogTest.suspendedVoterCommitsNothingUntilItHasRecoveredFromBothOthers` failed once Raft messages carried the clock.

**Cause.** A resumed node reads the frames that were sent meanwhile, and each raises its clock by less than the tolerance. No lag was recorded, so a value could be freed early, and a voter did not recover. By the code, queued writes do the same in 0.2.0.

**Fix.** `JumpDetector` sums the steps, and forgets an eighth of the elapsed time, which covers a slewed peer.

**Tests.** `LaggingStampTest.jumpInManySmallStepsIsALag` failed without the fix. It was not run on real processes.

**Cost.** None.
