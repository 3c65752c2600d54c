# CL-2: The Java client moves to another cluster through one reused address

Status: fixed

**Found by.** The independent clients tester (a model). The tester who tried failures reported for other stores found it too.

**How it showed.** After a node of cluster B started at a former address of cluster A, up to 3,180 of 4,000 `OK` writes were missing from A, with no error.

**Cause.** Neither the handshake nor the slot table identified the cluster.

**Fix.** Invariant: a connection carries no request until its node has shown the cluster id that the client saw first. The handshake sends `CLUSTER INFO`, which now has `weir_cluster_fingerprint`. A node without a ring is refused too,
because it can still join any cluster. A new argument of `KV.UNORDERED` was rejected, since a node of 0.2.0 would refuse it. Such a node has no id to show.

The first fix accepted it everywhere. The independent reviewer of the client fixes (a model) then lost 3,460 of 4,000 writes to a cluster of 0.2.0. The second fix required an id at each address that had shown one, which left the others open.

A node of 0.2.0 does show its cluster: the checksum of every context covers the cluster id. The fingerprint is therefore the context of a key that is never written, and the client reads it from such a node with `KV.LOCAL`.
In a cluster of both releases, all five nodes gave the same one.

**Tests.** `ClientFaultTest.sendsNothingToAForeignNodeAtAReusedAddress` failed before the fix. `refusesAnUnidentifiedNodeAtAnAddressThatWasNeverReached` was an expected failure, and passes.
`SlotMapTest.fingerprintIsThatOfRelease020` has a value from that release. `client_switches_cluster_at_reused_address.py` passes, also with `--previous-release`.

**Cost.** One more pipelined command per connection, and a round trip for a node of 0.2.0, which must be able to read. After a restore into a new cluster at the same addresses, applications need a new client. The released clients keep the bug.
