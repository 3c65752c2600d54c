# ST-19: Plain reads and writes of 1 MiB values stop a node

Status: fixed

**Found by.** The independent tester of clients (a model).

**How it showed.** 8 readers with `KV.MGET` and 140 slow uploaders ended a default node within 8 s.

**Cause.** The limits of requests, replies and HTTP bodies added up to 552 of 640 MiB, and G1 stored each value of 1 MiB in two regions of 1 MiB.

**Fix.** All of them reserve in the node's one budget ([value-budget.md](../value-budget.md)), and regions have 8 MiB. An HTTP reply is encoded outside the heap. Peer frames above 8 MiB have a total limit, and do not queue during a dial.

**Tests.** `SharedHeapTest` and `PeerNetworkTest.holdsNoLargeFrameOnTheHeapDuringTheDial` fail with their limits disabled. `BodyBudgetTest.sharesTheHeapWithOtherHoldersOfValues` showed that the first version left requests out of the total. `large_values_exhaust_heap.py` passes.

**Cost.** Large values get `OVERLOADED` earlier. Each request updates a few atomic counters. The effect of that and of the region size on throughput was not measured.
