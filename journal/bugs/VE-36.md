# VE-36: With one replica down, a write with a TTL takes two syncs

Status: fixed

**Found by** the independent versions reviewer (a model), on real processes. No release has this bug.

**Cause.** After the fix of [VE-16](VE-16.md), a coordinator stores its own copy of a write with a TTL or without a writer only after a peer has answered. With one replica down, that answer was the other
replica's reply to the write, which follows its sync. The quorum then waited for the coordinator's sync.

**Fix.** If a replica is unusable, the coordinator at once asks the nodes that got the write for their clocks. It asks no other node, so the same clocks vouch for the stamp as before.
A write without a writer still takes two syncs, since an early own copy lost a write after a memory snapshot ([VE-16](VE-16.md)).

**Tests.** `WriteQuorumTest.bothRunningReplicasSyncAWriteWithATtlAtOnce` failed without the fix in its first form, which had no writer. `delayed_own_copy_takes_two_syncs.py` measured writes with a TTL and syncs of 20 ms.
The builds ran alternately, at load averages of 58 to 89 on 32 cores. Every write got `OK`.

| Build | Median at 10 writes/s, ms | Median at 3,000 writes/s, ms | p99 at 3,000 writes/s, ms |
|---|---|---|---|
| 0.2.0 | 26, 29, 29 | 40, 41, 43 | 57, 57, 66 |
| Without the fix | 48, 49, 53 | 69, 70, 71 | 98, 102, 104 |
| With it | 27, 28, 29 | 44, 45, 47 | 60, 72, **104** |

**Cost.** While a replica is unusable, such writes keep one clock request in flight to each node that gets them. A write that starts during that request waits for the next, up to a tick of 4 ms.
Their CPU time was not measured. Release 0.2.0 answers the same request.
