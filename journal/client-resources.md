# Resources that clients can use up

The rule: no resource that clients can use up may be one that writes, peers or `weir status` need. Most gaps were found by
listing what a connection holds, and multiplying by the connection limit.

| Resource | Gap | Change |
|---|---|---|
| File descriptors | 10,000 connections, whatever `ulimit -n`. A refused TLS connection waited for its handshake, without a bound. | Sockets that others open get less than half of the limit. |
| HTTP connections | 512 idle sockets locked out `weir status`. | Data clients, operators and unclassified connections have separate limits. The last two evict their oldest. |
| Peer handshakes | 1,024 idle sockets locked out peers. | The oldest is evicted. |
| Heap | Parsed requests were bounded per connection only. Argument arrays and long lines were not counted. | `RequestBudget` counts them. Writes that can start at once are exempt, since admission bounds them. |
| Memory for large requests | Headers that announced 1 MiB and sent nothing blocked every write over 8 KiB for good. | Slow senders are evicted while memory is short, and readers get only half of it. |
| TLS thread | Client handshakes delayed those of peers, in an unbounded queue. | Each port has a thread and a bounded queue. |
| Peer window, hedges, send buffer | Reads shared them with writes. | Reads have their own window and hedges, and large replies their own connection. |

## Event loop time

This gap was found by measuring. One connection wrote every 10 ms while others flooded the same node for 5 s. The machine had a
load average of 30 to 55 on 32 cores, and each figure is from one run.

1. **One rotation for all connections.** A write waited for a turn of every reader, and was shed after 750 ms.
2. **A rotation for writers, and reads that start in turns only.** Before, each result started the next read outside any time
   limit. This helped less than expected: a new connection counted as a writer while its 10,000 keys were parsed, and one finished
   `INFO` encoded every reply behind it at once.
3. **A long request leaves the writers' rotation at its header, and large replies are encoded in turns.**

| Median write latency in ms beside | Step 1 | Step 2 | Step 3 |
|---|---|---|---|
| 500 connections of `KV.MGET` with 10,000 absent keys | 990 | 1,574 | 17 |
| 200 pipelines of `CLUSTER SLOTS`, `COMMAND` and `INFO` | 196 | 304 | 51 |
| 100 connections of `COMMAND INFO` and `INFO` with 9,990 arguments | 1,384 | 415 | 33 |
| 100 connections of `KV.MGET` with 10,000 values of 1 KB | 96 | 42 | 102 cold, 24 warm |

One write still timed out beside the long `INFO` commands, so `INFO` now takes at most 32 sections. The arrival of 500 or 6,000 connections
still got one write shed, so new connections have a third rotation. Fair queueing by CPU time was
rejected without a trial: beside 500 readers, a gateway with all the writes would get one share of 501.
