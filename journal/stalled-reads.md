# Reads behind keys without a quorum

## Problem

`KV.MGET` of 16 keys without a quorum and one healthy key refused the healthy one after 1.5 s. A waiting read held a slot in three
limiters: its connection's window (16 at first), its command's window (256) and admission (8,192). It also shared the peer window
and the hedge budget with writes.

## Options

| Option | Verdict |
|---|---|
| Larger windows | Rejected. It moves the threshold, and the windows bound the memory of large values. |
| Fail a read after 200 ms of silence | Rejected. With one node down, a collection pause on a second would refuse reads. |
| Release the slots of any read older than 100 ms | Rejected. A slow disk would lose its backpressure. |
| Release the slots when only unresponsive replicas could complete the quorum | Chosen. |

A replica is unresponsive if it has answered no read for 100 ms while reads were pending. Such a read is *stalled*: it moves to a
pool of 4,096 whose oldest entries fail when it is full. The first stalled read must see five timer ticks, because after a pause
of the coordinator every peer looks unresponsive. A read whose missing replicas have been silent for a second still asks them, but
waits only for the hedge delay. So an ordered pipeline is delayed during the first second of a partition only.

## The partition's latency had another cause

The first guess was that the same windows caused the p99 of over a second at the start of a partition. That was wrong. Nine nodes
ran in network namespaces, split 3 to 6, with three Java clients at 1,000 requests a second each: one on each side, and one that
reached both. On the release, only the third was slow. It sent a read to a replica that was alone on its side, and its hedge
budget of 5% ran out.

The client now refunds a hedge that succeeds within the hedge delay, and its first retry after `UNAVAILABLE` is free. These are
single runs of 10 s for the client that reached both sides, on a 32-core machine with a load average of 50 to 70.

| Build | Read p99, ms | Read-modify-write p99, ms | Failed requests of 10,000 |
|---|---|---|---|
| Release | 1,155 | 1,521 | 582 |
| Server change alone | 85 | 147 | 238 |
| Server and client change | 150 | 219 | 0 |
| The same, with stalled reads checked less often | 61 | 88 | 0 |

Noise probably explains most of the difference among the last three rows: their plain writes had a p99 of 55, 120 and 35 ms.
