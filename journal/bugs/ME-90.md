# ME-90: A readmission discards an erased replica's completed sync, and its catch-up stalls

Status: fixed

**Found by** an independent reviewer (a model), by restoring a deleted test.

**How it shows.** In a cluster of 5 nodes, one replica is cut off and excluded, and another is erased. The erased one syncs from the remaining replica, which then stops, and the first one returns.
The erased replica does not catch up within 60 s, so the partition has no read quorum while the stopped one is down. No write is lost.

**Cause**, by reading. The readmission changes the placement epoch before the erased replica has synced from the readmitted one. `CatchUp` keeps its completed syncs for one epoch, so it needs the stopped source again.

**Rate.** The history ran with 12 delays before the stop. Release 0.4.1 stalled with 8 of them, and finished within 2.3 s with the other 4. This release stalls with all 12. So the bug is old, but its test had passed by timing.

**Fix.** A catch-up keeps its completed syncs if the next epoch only readmits a replica. Each such sync began after the last write of an earlier process had reached its second replica, and a readmission moves no data.
Equal replicas in two distant epochs would not be enough: two transfers between them can move a write to a replica after its sync. `model/replica_set.pml` has the rule, and its six searches without a mutant hold.

**Tests.** `StoppedSourceTest.catchUpFinishesIfTheSourceStopsBeforeTheThirdReplicaIsReadmitted` failed before the fix. Its control has three nodes, and so no exclusion.
