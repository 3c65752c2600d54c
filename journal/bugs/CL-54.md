# CL-54: A STALE read fails behind another caller's write of that key

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** While 2 of 3 nodes were paused, 36 of 141 and 14 of 169 `KV.GET key STALE` through the proxy failed.

**Cause.** A node holds a read until its connection's earlier writes of that key have ended. All callers shared a connection, so a read spent its deadline behind another caller's write without a quorum.

**Fix.** The separate connections of [CL-53](CL-53.md). They need no new option on the node, so they also help with nodes of earlier releases. The proxy orders the commands of each of its own connections.

**Tests.** `ClientFaultTest.writesShareNoConnectionWithReads` failed without the fix. `stale_read_fails_behind_other_write.py` passes.

**Cost.** As for CL-53. A read that overlaps a write of the same client now misses it more often, which the documentation has always allowed.
