# ME-5: A paused original counts beside a clone at its address

Status: fixed

**Found by.** The independent membership tester (a model).

**How it showed.** Quorum reads returned replaced values for up to 2.1 s after the original resumed.

**Cause.** A process counted until a peer told it of the other one.

**Fix.** Invariant: a copy counts only within 3 s of sending a claim that another replica confirmed. A new lineage waits that long, plus a write deadline, after both replicas have its claim. A stopped monotonic clock defeats the lease, as it does other timeouts.

**Tried.** Checking only after a pause or a new connection was rejected by reasoning: it misses a process that is cut off from the replicas and keeps a client.

**Tests.** `ClonedDiskTest.pausedReplicaCountsOnlyAfterAnotherHasConfirmedItsClaim` failed before. `same_address_clone_causes_stale_reads.py` passes, also with `--slow-disk`.

**Cost.** With one node down and the link between the other two replicas cut, their partitions are `HINTED` and unreadable: 25 of 100 reads in the review, against 0 before. The error calls those replicas not caught up. After a pause of over 2 s a node may not count for one round trip. The lookup on each request was not measured.

**A false conflict.** A process took any rise of a peer's predecessor count for a clone. A peer that returns with an old disk after an empty one has a higher count too, so an independent tester (a model) saw
three healthy nodes log the error and catch up again. A claim now lists its last 16 predecessors, and is a conflict only if the process's own lineage is among them, or if the list is shorter than the rise.
`CatchUpTest.peerStaysCaughtUpWhenAnOldDiskReturns` covers it.
