# ME-6: A leader crash during a rebalance makes keys unreadable

Status: fixed

**Found by.** The independent membership tester (a model).

**How it showed.** 16 to 43 of 2,000 keys stayed unreadable with one node down.

**Cause.** A target that lost the reply to its fence committed without being caught up, and then needed the dead replica.

**Fix.** Invariant: a target is caught up before it commits. It reads the log's epoch while it copies, which proves that it preceded the fence. A process that first sees a fence waits for writes in flight and confirms the fence with the log. `transfer.pml` has that step, and `model/run` passes.

**Tests.** `FenceTest.keyStaysReadableWithOneReplicaDownIfTheReplyToTheFenceIsLost` and `targetIsCaughtUpAtCommit` failed before. `leader_crash_during_rebalance_blocks_reads.py` passes.

**Cost.** One more command for each transfer. A target that restarts while fenced commits 5 s later.

**Other runs.** `ThrottledTransferTest.throttledTargetDoesNotHideStalledReplicas` failed once its schedule changed: the last step of the copy waited 5.5 s for the rate limit, which the test took for idle time. It also fails on 0.2.0 for 2 of 20 seeds, and now counts from the fence.
Three runs of random membership operations on real processes, with 231,600 keys, showed no violation, crash or stuck round.

**A later failure.** One run on an overloaded host ended with 48 of 2,000 keys absent. The script had ignored the replies to its writes, so it is unknown whether those were acknowledged. It now requires and logs them, and a later attempt did get 24 `UNAVAILABLE`. No attempt since has missed a key.
