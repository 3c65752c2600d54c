# When a client leaves the direct path

## Problem

On [120 machines](unsharded-clients.md#the-complete-run), default clients had a fault p99 of 84 ms and sharded ones 28. The median generators had 49 and 19 ms, and the worst 159 and 64, so starved generators set the total.
The default clients sent a seventh of their requests to coordinators, whose p99 was 106 ms. On [30 hosts](hosts.md#results-on-separate-hosts), they sent all writes there once the nodes were saturated.

## Diagnosis

One client sent 20,000 writes/s and 2,000 reads/s to 120 mock nodes in another process, which answered after 4 ms. `SIGSTOP` of that process imitated a stall of the client's network path, as when the core of its tunnel is stolen.
Each cell is one run of 8 s. A mock coordinates for free, so only the counts mean anything.

| Disturbance | Direct requests before, % | Hedges; retries; cool-downs | After, % | Hedges; retries; cool-downs |
|---|---|---|---|---|
| None | 100 | 0; 0; 0 | 100 | 0; 0; 0 |
| The client stops for 20 ms of each 40 | 35 | 0; 0; 0 | 100 | 0; 0; 0 |
| The path stops for 60 ms, twice a second | 87 | 788; 15,492; 600 | 100 | 0; 0; 0 |
| The path stops for 120 ms every 2 s | 45 | 575; 6,257; 120 | 100 | 0; 0; 0 |

- A stall of the path made all nodes silent, one after the other. The client failed over among them, spent its budget, and suspended direct requests for 5 s.
- The average lateness of the timer counted pauses. Coordinators shorten no pause, and with 120 connections they save no packet.
- A node reported a probe's wait only from its socket read, so the rest of a long pass counted as the link's delay.

## Changes

Invariant: a client leaves the direct path only for a queue that coordinators shorten, or in a sustained overload.

1. A node adds the time for which it ignored its sockets to the wait that it reports.
2. The direct share follows the minimum of 12 ticks, as CoDel does, less the two further waits in the nodes that a coordinator adds.
3. `StallDetector` stops the nodes' silence timers and the hedges while nothing arrives and most nodes owe a reply. After 300 ms it gives up, because unused nodes may be reachable.

A `PING` to an idle node would also tell a stall from a frozen node. It was not built: it delays every failover of a sequential caller by a round trip.

## Results on real nodes

`benchmarks/run starvation --client default --duration-factor 0.3` ran alternately on an idle 32-core machine. One of 10 nodes and one of 10 generators stop for 20 ms of each 40. The later commit also has changes to the nodes' catch-up.

| Measure | afd9cc06 | df20c7e6 |
|---|---|---|
| Write p99 with the pauses alone, ms | 28, 30, 29 | 26, 26, 27 |
| With the triple fault too, ms | 29, 32, 125 | 30, 28, 36 |
| While it heals, ms | 211, 725, 177 | 123, 983, 157 |
| Failed requests of the whole load | 1, 24, 6 | 13,741, 11,818, 2 |
| Slowest result, ms | 876, 1,405, 443 | 3,194, 3,351, 503 |

**The failures of those two runs are unexplained.** They came after the fault had healed, and their logs were not kept. A result after 3 s means that a generator itself stalled, since the client's timeout is 1.9 s.
Two runs with 5 nodes had 1 and 2 failures. All six runs missed promise 5, with [timeouts](flush-policy.md#reads-that-miss-the-caches) whose probable causes were fixed later.

On 120 machines, all clients then stayed direct through the fault. That was [not enough](flush-policy.md) for promise 4.

## Failed: staying direct in a sustained overload

After a send queue overflows, a client uses coordinators, which cost the nodes more. In a first trial without that rule, five one-core nodes accepted 248,000 writes/s against 138,000.
Four further runs gave 85,000 to 173,000 against 101,000 and 127,000, on a noisier host and with saturated generators.

The rules were then switched every 7 s within a run. Five nodes shared two or three cores and kept their data on tmpfs, and two generators offered 160,000 or 200,000 writes/s of 300 bytes.
Each figure covers the last 4 s of a turn. Compare only within a run.

| Run | Rule after an overflow | Accepted, 1,000/s | Unknown outcomes | Direct, % |
|---|---|---|---|---|
| 1 | **Coordinators** | 20, 31, 45 | 24 to 602 | 0 |
| | Direct, once two windows are open | 35, 24, 38 | 7,148 to 10,746 | 49 to 72 |
| | The same, in the queue's order (25426633) | 33, 32, 41 | 5,927 to 7,144 | 73 to 90 |
| | The same, with at most three windows on the third replica | 31, 26, 33 | 4,494 to 7,382 | 67 to 76 |
| 2 | **Coordinators** | 42, 54, 70 | 33 to 143 | 0 |
| | Two open windows, and direct only to all three replicas | 57, 71, 65 | 1,597 to 2,883 | 6 to 38 |
| | The same, with at most three windows on the third | 69, 52, 64 | 1,472 to 5,044 | 25 to 39 |
| | Wait for three open windows | 41, 104, 60 | 2 to 370 | 78 to 100 |
| 3 | **Coordinators** | 28, 66, 60, 73 | 6 to 49 | 0 |
| | Direct with three open windows, a coordinator with two, and otherwise wait | 38, 70, 65, 58 | 30 to 1,134 | 15 to 28 |
| | Direct with three open windows, and otherwise a coordinator | 48, 52, 56, 67 | 21 to 76 | 0 |

The rule stays. If the quorum sets the pace, the slowest replica falls behind until it is skipped, and forwarded copies and hints probably cost what the direct path saves.
Only waiting for all three avoids that, and then one slow node could keep its partitions overloaded indefinitely.

So a load between the capacities of the two paths can still stay overloaded once a queue has overflowed.
