# VE-47: A clock that starts from an overdue sample records a false lag

Status: fixed

**Found by** the simulation, with seed 1053019506 of f05c575e.

**How it showed.** A new node's process was paused for 11 s before it had a stamp clock. With no clock fault, a value with a TTL of 3 s was then shown 9 s late.

**Cause.** The node started its clock from a sample that had waited during the pause. It then accepted and tracked the queued writes, so its jumps to the present became their lag, on all nodes.

**Fix.** Only a sample within the round-trip limit starts a clock. An overdue one still shows that the cluster has a clock, so the node starts none from wall time.

**Tests.** `LaggingStampTest.sampleThatWaitedDuringAProcessPauseStartsNoClock` failed without the fix. The seed passes on f05c575e with this change alone. It was not shown on real processes.

**Cost.** Such a node waits for its next sample, about 100 ms.
