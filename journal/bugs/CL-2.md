# CL-2: The Java client moves to another cluster through one reused address

Status: partly fixed

**Found by.** The independent clients tester (a model). The tester who tried failures reported for other stores found it too.

**How it showed.** After a node of cluster B started at a former address of cluster A, up to 3,180 of 4,000 `OK` writes were missing from A, with no error.

**Cause.** Neither the handshake nor the slot table identified the cluster.

**Fix.** Invariant: a connection carries no request until its node has shown the cluster id that the client saw first. The handshake sends `CLUSTER INFO`, which now has `weir_cluster_id`. A node without a ring is refused too,
because it can still join any cluster. A new argument of `KV.UNORDERED` was rejected, since a node of 0.2.0 would refuse it. Such a node has no id to show.

The first fix accepted it everywhere. The independent reviewer of the client fixes (a model) then lost 3,460 of 4,000 writes to a cluster of 0.2.0. An address that has shown the id must now keep showing it, and that run loses none.
A node of 0.2.0 is still accepted at an address where the client has seen no id, since it may be a member during a rolling upgrade. `ClientFaultTest.refusesAnUnidentifiedNodeAtAnAddressThatWasNeverReached` is an expected failure.

**Tests.** `ClientFaultTest.sendsNothingToAForeignNodeAtAReusedAddress` failed before the fix. `client_switches_cluster_at_reused_address.py` passes.

**Cost.** One more pipelined command per connection. After a restore into a new cluster at the same addresses, applications need a new client. The released clients keep the bug.
