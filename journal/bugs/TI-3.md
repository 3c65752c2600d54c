# TI-3: A formerly slow node can miss the 60 s of convergence

Status: partly fixed

**Found by.** A run on 120 machines. The independent liveness tester (a model) showed the symptom on six busy local nodes.

**How it showed.** 60 s after the triple fault, 6,831 of 83.7 million copies were behind. Locally, 66 of the node's 128 partitions were current while 41 still lacked over 80% of the fault's writes.

**Cause.** Pulls were ordered by how long their partition had had any pull, so a queued full repair let current partitions overtake the others. Hints could be deferred for 2 minutes, and the cool-down of [TI-1](TI-1.md) spent most pulls on new writes.
By reading, a peer that says that it is behind is not pulled from for 600 rounds.

**Fix.** The order now counts only pulls of the same priority, hints wait 30 s at most, and the cool-down is gone. The 600 rounds are unchanged, because listing a lagging node slows it, and that was not measured.
Neither the six-node case nor the run on 120 machines has been repeated.

**Tests.** `PartitionRepairTest.pendingRoutinePullGivesItsPartitionNoPrecedenceInRecovery` failed before the fix. The shorter deferral has no test of its own. `BucketTrackerTest.pullsFromPeerThatIsBehindWithinSixtyRounds` is the expected failure.

**Cost.** During a long refill, more hinted values are sent twice.
