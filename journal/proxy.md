# A RESP proxy on the Java client

## Problem

A redis-py pipeline had stalled for 12 to 17 s with one node killed or paused. A stock library learns of a paused node only through its own
timeout, and nothing that a node does can shorten that. The Java client sends to three replicas and waits for two.

## Design

| Option | Verdict |
|---|---|
| A client library per language | Not built. Each would repeat the quorum, hedging and congestion logic. |
| A new, small RESP server on `weir-client` | Not built. It would repeat the ordering, deadlines, memory budgets and session commands. |
| The node's client port on another backend | Chosen. |

`RespServer` is the same on both. Three types differ: `DataBackend` runs single-key operations, `EndpointCommands` runs or forwards the other
data commands, and `ClusterCommands` describes the topology. Range reads are forwarded unparsed, so their options need no proxy code.
`ProxyTest` compares the proxy's replies with a node's, in both protocol versions. `weir-server` does not depend on `weir-client`; the adapter is in `weir-cli`.

The client's timeout starts at the call, so a chain of put, get, put on one key without a quorum would take 1.9 s per command.
`PendingRequests` enforces the port's deadline instead: a chain of 40 failed in 1.92 s.

## The order of one writer's writes

The client sends a large value through a coordinator and a small one directly, and it retries. Sequence 2 can therefore overtake sequence 1, which then
gets `SUPERSEDED`, the signal of a reset counter.

| Design | 2,000 pipelined puts to one key |
|---|---|
| A node, for comparison | 0.12 to 0.57 s |
| One write in flight per connection and key (e12591ab) | 14 and 21 s |
| One per connection, key and writer; of the waiting puts only the last is sent (`WriterQueues`) | 0.06 to 0.34 s |

The guess that a pipeline rarely repeats a key, so that the first design would do, ignored a vehicle that uploads its backlog.

Puts are left unsent only after a lower sequence of that queue was acknowledged. Otherwise a stored sequence between the first and the last
would make a node answer `SUPERSEDED` where the proxy answers `OK`. An unsent put is acknowledged only once its successor is durable, and by then
it would have been replaced. If the successor is refused, the message names the successor's sequence. Writes with a context, deletes and
repeated sequences still take one round trip each.

## Health

The proxy polls `INFO` on its data connections. The first version kept the latest positive answer for 3 s, which added to a node's own 4 s:
6 s after the loss of three of four nodes, it still reported `ok`. A node's later answer now replaces its earlier one. After two of three nodes were
killed, the survivor was unready after 4.02 s and the proxy after 4.12 s.

## Measurements

Each cell has the p99 and then the longest pipeline in ms, as the range of three phases of 12 s.

| redis-py 8.1 with hiredis | Healthy | One node paused | One node killed |
|---|---|---|---|
| Through the proxy | 23-35; 27-57 | 32-95; 33-112 | 23-39; 26-41 |
| Cluster mode, timeout 2 s | 31-46; 48-60 | 4,090-4,223; 4,165-4,278 | 40-289; 52-350 |
| Plain, on a node that stays healthy | 26-40; 28-66 | 35-137; 39-95 | 25-44; 29-50 |

Each client sent 2,000 writes/s of 1 KiB in pipelines of 100, and a latency is that of a whole pipeline, with Python's time. The proxy took 40 to 71 µs of CPU time per write.
The command was `benchmarks/stock-client --rate 2000 --seconds 12 --faults none none none pause kill none pause kill none pause kill`, whose first two phases are the warm-up.
It ran on a shared 32-core machine with a load average near 100, so compare the rows, not their absolute values.
The machine was oversubscribed, so the 30 ms target is untested.

- The 12 to 17 s did not recur with redis-py 8.1: it stalled for 4.2 s with a paused node and up to 0.35 s with a killed one. Through the proxy, the longest stalls were 112 and 41 ms.
- Without a fault, the proxy's p50 was 1 to 2 ms below that of a plain connection to a node. Its gain is the failover, not the median.
- A cold proxy took 240 µs per write in its first 12 s, 67 µs in the next, and 42 to 46 µs later. One pipeline of 60,000 writes took 23 µs each. It has no ahead-of-time cache.
- `KV.MGET` runs as single reads, which keeps each key's order: 30,000 keys took 2.0 s against 1.2 s on a node. Batching them per node is untried.
- The size of a read's result is unknown until it arrives. After 2,000 small reads, 1,000 reads of 1 MiB started at once, and 802 failed (800 on a node).
  The proxy now narrows the read windows at 256 reads in flight instead of 1,024. Four such connections with 600 large reads each then had 8 refusals.
  These results are counted against the reply budget only once they are decoded.
- The port and the client have one thread each. One shared event loop would save two hand-offs per batch, and is untried.
