# ME-20: A read without a quorum waits 1.5 s for a lease

Status: fixed

**Found by.** the client fixer (a model). The lease of [ME-5](ME-5.md) caused it; no release has it.

**How it showed.** With two of five nodes down, a `KV.MGET` took 1,513 ms, against 11 ms on 0.2.0.

**Cause.** The last replica has no lease and answers that it is not caught up, so the read was repeated until its deadline.

**Fix.** That answer causes a retry only while the replicas that are not silent can form a quorum. Such reads then failed in 1 to 9 ms on real processes.

**Tests.** `ReadQuorumTest.readDoesNotWaitForTheLeaseOfTheLastReplica` failed without the fix.

**Cost.** A read no longer succeeds if a silent replica returns within its deadline.
