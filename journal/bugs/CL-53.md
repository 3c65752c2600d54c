# CL-53: Large reads through the proxy fail another client's small writes

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** Over a link of 500 Mbit/s, 40 connections read values of 1 MiB. 2 to 5 of 20 to 30 small writes timed out, and the median took 0.3 to 1.0 s (3 of 3 runs).

**Cause.** The Java client had one connection per node and I/O thread. A write's replies waited behind megabytes of results, and the node stopped parsing at 32 MiB of output.

**Fix.** Invariant: a write shares no connection with a read. Each I/O thread has one `Dispatcher` for each kind. A second connection inside one `Node` was rejected: health, windows, clocks and stalls all belong to a connection. Two clients inside the proxy would not have helped Java applications.

The reads themselves exceed the link in that script. They shared it until nearly all were late: 361 succeeded and 3,751 timed out.
The proxy's `ResultWindow` now asks for at most 16 MiB of expected results at a time, and refuses a read that has waited for half of its timeout. 1,197 then succeeded, which is the link's rate, 4,659 got `OVERLOADED`, and none timed out (1 run).
A narrower window per connection was rejected, because a stalled read leaves it. The first burst of large reads is not limited, since their size is unknown.

**Tests.** `ClientFaultTest.writesShareNoConnectionWithReads` and `PendingRequestsTest.asksForNoMoreLargeResultsThanItsWindow` failed without their fixes. `proxy_reads_fail_other_writes.py` passes: 266 of 266 writes, with a median of 32 ms. Its option `--reads` checks the reads.

**Cost.** A client has twice as many connections, and its reads and writes no longer share packets. Each kind learns of a silent node by itself. The effect on the throughput of a mixed load was not measured. While most results are large, small reads wait in the same queue.
