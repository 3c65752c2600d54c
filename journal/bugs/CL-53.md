# CL-53: Large reads through the proxy fail another client's small writes

Status: fixed

**Found by.** The independent clients tester (a model).

**How it showed.** Over a link of 500 Mbit/s, 40 connections read values of 1 MiB. 2 to 5 of 20 to 30 small writes timed out, and the median took 0.3 to 1.0 s (3 of 3 runs).

**Cause.** The Java client had one connection per node and I/O thread. A write's replies waited behind megabytes of results, and the node stopped parsing at 32 MiB of output.

**Fix.** Invariant: a write shares no connection with a read. Each I/O thread has one `Dispatcher` for each kind. A second connection inside one `Node` was rejected: health, windows, clocks and stalls all belong to a connection. Two clients inside the proxy would not have helped Java applications.

The reads themselves still exceed the link in that script: 361 succeeded and 3,751 timed out, as before the fix. Limiting the expected reply bytes in flight would raise that share, and was not tried.

**Tests.** `ClientFaultTest.writesShareNoConnectionWithReads` failed without the fix. `proxy_reads_fail_other_writes.py` passes: 266 of 266 writes, with a median of 32 ms.

**Cost.** A client has twice as many connections, and its reads and writes no longer share packets. Each kind learns of a silent node by itself. The effect on the throughput of a mixed load was not measured.
