# CL-53: Large reads through the proxy fail another client's small writes

Status: fixed for writes; a known issue for the reads

**Found by.** The independent clients tester (a model).

**How it showed.** Over a link of 500 Mbit/s, 40 connections read values of 1 MiB. 2 to 5 of 20 to 30 small writes timed out, and the median took 0.3 to 1.0 s (3 of 3 runs).

**Cause.** The Java client had one connection per node and I/O thread. A write's replies waited behind megabytes of results, and the node stopped parsing at 32 MiB of output.

**Fix.** Invariant: a write shares no connection with a read. Each I/O thread has one `Dispatcher` for each kind. A second connection inside one `Node` was rejected: health, windows, clocks and stalls all belong to a connection. Two clients inside the proxy would not have helped Java applications.

**Tests.** `ClientFaultTest.writesShareNoConnectionWithReads` failed without the fix. `proxy_reads_fail_other_writes.py` passes: 266 of 266 writes, with a median of 32 ms.

**Cost.** A client has twice as many connections, and its reads and writes no longer share packets. Each kind learns of a silent node by itself. The effect on the throughput of a mixed load was not measured.

## The reads

In that script the reads exceed the link, and share it until nearly all are late: 361 succeeded and 3,751 timed out. That is no regression: on 0.4.0, 579 succeeded and 2,973 timed out (1 run).

**A failed attempt.** With commit 9e259674, the proxy asked for at most 16 MiB of expected results at a time, and refused a read that had waited for half of its timeout. 1,197 reads then succeeded, which is the link's rate, and none timed out (1 run).
The independent tester of the client fixes (a model) showed that reads without a quorum kept their share of that window until they timed out. With two of five nodes paused, reads of keys with three running replicas got `OVERLOADED` in 7 of 7 pauses, and in none of 4 on 0.4.0.
The window is removed, because it let one application fail another's reads on an idle link. `proxy_reads_without_quorum_block_others.py` guards against it.

Two repairs were rejected without a trial:

- If a stalled read leaves the window, 200 such reads still pass through 32 slots at one round per fifth of the timeout, so a read behind them is refused. Reads that wait for the link stall too, which also rules out a narrower window per connection.
- If the window opens while no result arrives, each healthy result closes it again, and large results that share a slow link open it.

`PendingRequests` sees only whole results, so it cannot tell a read that waits for replicas from one that waits for the link. A limit needs the rate of received bytes, which only the client's connections have.

**A second failed attempt (413f1741, undone).** The client's `ResultWindow` limited each connection's unanswered reads to its recent replies. Invariant: the limit starts only when a large result has taken half of the timeout, and the backlog would take more than the whole.
Only slow, large results prolong it. So a load that fits its timeout never meets it, and reads without a quorum can neither start nor keep it. The script allows half as many timeouts as successes.

| The limit starts | It covers | Replies of | Succeeded | Timed out |
|---|---|---|---|---|
| At a result after the timeout | That node | A quarter of the timeout | 933; 1,024 | 898; 377 |
| The same | That node, until all nodes are prompt | A quarter | 905 to 1,000 | 598 to 947 |
| At a slow result with a backlog | The same | A quarter | 1,003 to 1,105 | 580 to 925 |
| **The same** | **All nodes** | **An eighth** | 1,064 to 1,112 | 422 to 442 |

The last three rows have three runs each. With a limit for one node, the router sent its excess to the others, which then overflowed in turn.
Nine tenths of the remaining timeouts are in the first 6 s, since the first burst leaves before any result has shown its size. That is part of [CL-74](CL-74.md).

Its invariant did not hold: over a long round trip, one short pause started a limit that never ended ([CL-81](CL-81.md)). That is worse than timeouts under a load that exceeds the link, so the commit is undone.

**Tests.** `PendingRequestsTest.asksForNoMoreLargeResultsThanItsWindow` and `proxy_reads_fail_other_writes.py --reads` are expected to fail.
