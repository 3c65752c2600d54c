# ME-19: With one node down, a slow transfer target fails quorum reads

Status: fixed

**Found by.** The independent operator tester (a model).

**How it showed.** 21 of 28,200 reads failed while a node with 200 ms syncs was added.

**Cause.** The fenced quorum needed the target, which counted only after its final syncs.

**Fix.** A target that preceded the fence counts once it has saved it. The two old replicas of the quorum hold every write. `transfer.pml` has the rule, and `model/run` passes. With a replica down, reads still wait while the target saves a view, as they do for any replica.

**Tried.** Not fencing while a replica is down was rejected, since no rebalance would finish with a node down.

**Tests.** `FenceTest.keyStaysReadableWithOneReplicaDownDuringTheFinalSync` fails without the fix. `slow_transfer_target_fails_reads.py` passes.

**Cost.** None.
