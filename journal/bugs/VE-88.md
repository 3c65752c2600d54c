# VE-88: A replica that missed the ended sequence loses a restart

Status: redefined by the contract

**In 0.5.0.** The unacknowledged higher sequence replaces the restart, whichever replica gets it first: `EndedSequenceTest.repairGivesTheSameResult…`. See [the merge rule](../merge-rule.md).

**Found by** an independent tester (a model), by reading the fix of [VE-76](VE-76.md). A simulator test confirmed it. It was not run on real processes.

**How it showed.** Each replica was cut off. One had an unacknowledged sequence 5, one had the ended sequence 6 and a restart with sequence 4, and one had only that restart.
The last pulled sequence 5 first, and all replicas lost the restart. A read of those two omitted it.

**Cause.** A replica asks the other holders only if its own copy has the ended sequence. It otherwise stores sequence 5, and then counts as its second holder ([VE-63](VE-63.md)).
A restart that a quorum read has shown normally survives, because the read repair brings the ended sequence (`restartThatAReadHasShownSurvivesOnAReplicaThatHadMissedTheEndedSequence`).

**Tried and undone.** Every lower sequence that was written after a higher one's stamp counted as undecided, and `HolderCheck` looked for the ended sequence in all holders' states. The repair test passed.
The read test, a direct read, still failed, which was not traced. Two tests of `CopyMergerTest` failed, and so did `readBeforeRepairShowsAnAcknowledgedSequenceAboveADelayedRetryWhileAReplicaIsDown`, with `UNAVAILABLE`.

That test is an ordinary history: sequence 5 got `OK`, a delayed retry of sequence 4 is on one replica, and the replica that could have sequence 6 is down.
The two others have the same states as in this bug. They must show sequence 5 there, or refuse reads while one node is down.

**Tests.** `EndedSequenceTest.restartSurvivesRepairOfAReplicaThatMissedTheEndedSequence` and `restartSurvivesReadOf…` are expected to fail.

**On real processes.** A later tester (a model) lost 63 of 100 restarts with this trigger, and 48 on 25ecc5f0, in one run each. That script is not adopted.
