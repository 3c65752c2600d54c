# Java client: threading, batching and failure detection

## Problem

One gateway process must send 500,000 writes/s of 1 KB, in few packets, and keep p99.9 under 100 ms when a node freezes.
A frozen process still accepts TCP connections and bytes, so nothing tells the client except the absence of replies.

All figures come from `ClientBenchmark`: 4 mock nodes in the client's process, 16 cores of a shared machine, JDK 17, 6 s per
run. They are single runs, not alternated repeats, so only large differences mean anything.

## Which thread serves a request (reasoned, not measured)

| Option | Consequence |
|---|---|
| By calling thread or round robin | Every event loop connects to every node, which divides the batch size by the loop count. |
| By node, with hedges crossing loops | Fewest connections, but an operation's state needs atomics. |
| **By the key's first replica; hedges stay on that loop** | One loop carries a node's regular traffic and no operation state is shared. Costs idle connections for hedges, and each loop learns a node's health separately. |

Closed loop with 4,096 in flight: 587,000 writes/s on 1 loop (1.7 µs of loop CPU per write), 1,133,000 on 4.

Deadlines use one list in arrival order, and hedges one cursor per connection, both advanced by a 5 ms tick. No request has a timer.

## A wrong guess: that queued tasks alternate with socket reads

The first version queued a drain task whenever a caller found none queued. Closed-loop runs looked fine (624,000 to
1,048,000 writes/s). Open loop at 500,000/s had a median of 23 ms and a p99 of 236 ms with no fault; with a frozen node,
669,542 of 3 million writes failed and there were 9 cool-downs.

Netty 4.2 runs queued tasks for up to 1 s (`io.netty.eventLoop.maxTaskProcessingQuantumMs`) before it polls sockets. A steady
caller kept the task queue non-empty, so replies went unread. A closed loop hides this, because its caller stops when replies
stop. The drain flag is now cleared by a tail task, which allows one drain per pass. That change alone gave a median of 0.2 ms
and a p99 of 11 ms.

The next fault runs still had a p99 of 408-699 ms. That was the mock: it made one socket write per delayed reply and
saturated when one node took two ranges. With the mock batching its replies, and the client unchanged, p99.9 was 13-16 ms.
The lesson holds for real nodes: a range's traffic moves to its second replica, which needs the headroom.

## Detecting a sick node

| Option | Result |
|---|---|
| Hedges alone (reasoned) | A frozen node needs every request re-sent, which a 5% budget forbids. A larger budget amplifies overload. |
| Age of the oldest request (reasoned) | Cools every node when all disks are slow, and one slow key cools a healthy node. |
| **Silence despite a `PING`, or losing races to hedges** | With every node replying after 80 ms: 0 cool-downs, hedges at exactly the 5% budget. With one node replying after 500 ms: cooled, p99.9 16 ms. |

Silence is counted in ticks, so a pause of the client counts as 5 ms whatever its length. At high rates the lost races fire
first (worst latency 23 ms at 500,000/s); the 45 ms silence limit is the bound when no hedge can be sent.

Known cost: the probe is a `PING`, so a node that answers it but is slow for data returns and cools again, at intervals that
double up to 8 s (5 cool-downs in a 4 s fault, over 2 loops). Idempotent requests pay one hedge delay each time. Writes
with no writer that reach the node in that window wait for it.

## Batching

| 3,333 writes/s per node, replies after 2 ms | Writes per socket write | Median | p99 |
|---|---|---|---|
| One flush per event loop pass | 1.0 | 2.4 ms | 4.5 ms |
| `maxBatchDelay` 2 ms | 6.9 | 3.5 ms | 5.2 ms |

A flush per pass batches only when the loop is saturated: 1.2 writes per flush at 100,000/s, 5-7 at 500,000/s. The delay is
therefore what saves packets at fleet rates. It is off by default because it adds latency for callers that did not ask for
it. It spaces flushes instead of holding each request, and a request with nothing in flight ahead of it is sent at once, so
a sequential caller never waits.
