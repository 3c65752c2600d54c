# CL-56: Expensive reads delay other clients' writes

Status: fixed

**Found by.** The independent guards tester (a model).

**How it showed.** Another client's median write took 118 to 186 ms beside a pipeline of `KV.HOTKEYS`, 440 ms beside `CLIENT LIST`, and 113 ms beside 50 connections with HTTP batch reads.

**Cause.** A turn was bounded by its count of arguments, and the work of these commands does not depend on that. An HTTP batch started its 256 reads at once.

**Fix.** `KV.HOTKEYS`, `CLUSTER`, `CLIENT LIST` and `CLIENT KILL` end their connection's turn. An HTTP batch runs 16 reads while the node has a backlog, as an ordered RESP connection does. A stalled read leaves that window.

**Tests.** `ConnectionIsolationTest.commandWhoseWorkGrowsWithTheNodeEndsItsTurn` and `ReplySizeTest.batchReadsWaitOutsideTheCoordinatorDuringABacklog` fail without the fix.
`hot_keys_pipeline_delays_other_writes.py`, also with `--client-list`, and `http_batch_reads_delay_other_writes.py` pass. In one run each on four cores that also ran a build, the medians were 13, 37 and 25 ms.

**Cost.** A pipeline of these commands takes one turn for each. One `CLIENT LIST` still runs without interruption, so its time grows with the number of connections.

`costly_flood_delays_other_writes.py slots` missed its p99 of 50 ms in 2 of 3 runs afterwards, and the turn for each `CLUSTER` was suspected. At load averages of 77 to 123, it also missed in 2 of 3 runs without that rule, and in 3 of 6 on 0.4.0.
The medians were 16 to 17 ms with the rule, 19 to 22 without it, and 19 to 23 on 0.4.0. It has not been run on an idle host.
