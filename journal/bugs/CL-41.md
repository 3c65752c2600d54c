# CL-41: Java requests fail beside an isolated node if the other replicas pause or are busy

Status: fixed

**Found by** the independent clients tester (a model). 0.2.0 has it too.

**How it showed.** One of three nodes was cut off from its peers, and the others paused for 100 ms once a second. About 7% of reads and of writes with a writer got `UNAVAILABLE` within 500 ms.

**Cause.** After 45 ms of silence the client chose the isolated node, and never retried its error on a silent replica.

**Fix.** An error is retried on a replica that has been unresponsive for less than a second, which is how long a coordinator waits for one. That includes the keys of a batch.
Retrying whenever the failing node has sent a `RoutingNotice` was rejected on paper. It misses a minority of two nodes, and every read would wait a whole timeout beside two frozen replicas.

**Tests.** Three cases of `ClientFaultTest.retriesOnASilentReplicaOnlyWhileItMayBePaused` failed without the fix.
`isolated_node_fails_requests_in_short_pause.py` failed 283 reads and 271 writes of 4,000 each before it, and none in two runs after it.

**Cost.** In the first second after two replicas freeze, a request can wait for its timeout instead of failing early.

## Bursts

After that fix, `burst_beside_isolated_node.py` once failed 26 of 5,000 writes, at a load average above 100. Idempotent requests ignored the notice, so they went to the isolated node whenever the others were busy or cooling.
Their retries probably exceeded the budget. A node that has sent the notice now comes after every responsive replica. `prefersAResponsiveReplicaToAnUnsuitableOneForIdempotentWrites` failed without that.

With 8 rounds of bursts instead of 3, 2 of 4 runs had errors for a missing quorum before both fixes, and 0 of 4 after them. Nodes shed requests for lack of CPU time in 1 and 2 of those runs.

## Bursts beyond the budget

In 0.4.0 that script failed 1,737 of 5,000 writes within 377 ms, on a busy host. If both other replicas are silent for 45 ms, the whole burst goes to the isolated node, and the budget covers about 2,000 retries.

**Fix.** A write's first retry needs no budget if the failing node has sent the notice. An isolated node's attempt reached no peer, so the retry adds no load to them.

**Tests.** `IsolatedNodeRetryTest` failed without the fix. On processes, two replicas were paused for 150 ms at the start of each of 10 bursts of 5,000 writes, in one run of each build.
Before the fix, 1,585 writes in 4 bursts got the isolated node's error, and after it none. Another 1,304 writes before it and 170 after it found the client's send queue full.
