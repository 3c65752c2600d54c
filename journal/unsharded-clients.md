# Clients that write to every node

## Problem

On 120 machines, release 0.3.0 had a write p99 of 119 ms with no fault when its Java clients used default settings, and 62 ms when they were sharded by slot.
The floor probe did not run on those machines.

## Question for 120 machines

One machine cannot answer this: loopback has no cost per packet that compares with a real path, and 120 loaded nodes do not fit on it.
The smallest cluster with 120 connections per client and the fleet's rate per node is the full one.

1. What is the floor of an unsharded client there, by flush interval?
2. Where does the default client's time go: its I/O thread, the network path of its host, or the nodes?
3. Do promises 3 and 4 hold at that size with bounded holders and sorted runs?

## Method

120 servers of 2 cores and 20 generators of 4 cores, with 400,000 mixed, skewed writes/s of JSON. All traffic passes through a tunnel process on each machine.
The hosts were busy: the median server lost a quarter of a core to steal time and the worst 1.1 cores; the median generator lost 0.6 cores and the worst 2.2.
Variants ran at the same time on different generators, for 25 s without a fault. The generators' results of a first cluster were lost, because they exceeded a size limit of the copy.

The floor probe, unsharded with batches of 8 ms, had a p99 of 36 to 39 ms on the five best generators, and over 200 ms on eleven. It had only 8 s of warm-up.

## The default client was not direct

| Clients | Direct requests per write | Write p50; p99, ms | A server's socket writes/s | Its peer frames/s | Median server's busy cores |
|---|---|---|---|---|---|
| Default; half of them with paced passes | 0.0; 0.42 with pacing | 40; 183 | 6,950 | 14,600 | 1.34 |
| Direct share fixed at 1, fixed flush intervals, on warmer servers | 1.1 | 31; 158 | 3,600 | 830 | 1.04 |

Wrong guess: that the congestion control had moved the writes to coordinators. It had on starved generators, but the others logged a direct share near 1 and still sent no direct request.
The only other switch for all ranges is the suspension after a failed direct attempt that finds the resend budget empty. Coordinated requests there were slower than the longest hedge delay,
so their hedges and failovers kept that budget empty, and the first failed attempt after each 5 s renewed the suspension. The coordinated load in turn kept the servers slow.

## Options

Each pair is one generator's write p50 and p99 in ms in the second row, with its steal time in percent of a core.

| Variant | Generators | Socket writes/s |
|---|---|---|
| Flush every 8 ms | 16/79 (10), 22/92 (46), 35/137 (66), 45/137 (128), 73/203 (188) | 10,900 |
| The same, with at most one pass of the event loop per ms | 19/83 (25), 19/85 (34), 23/98 (50), 25/86 (56), 46/151 (124) | 12,800 |
| Those passes, and a flush every 14 ms | 19/80 (7), 22/98 (39), 22/83 (41), 25/102 (74), 24/322 (81) | 8,600 |
| Those passes, 8 ms, and two I/O threads | 37/118 (24), 47/124 (44), 61/209 (46), 49/145 (79), 60/185 (123) | 20,600 |

- **Paced passes** saved no wake-ups, because the tunnel preempts the thread at its socket writes. They were not kept.
- **A second I/O thread doubled the latency.** Threads took every other primary, so each was connected to all nodes.
- **14 ms cost an idle host 3 ms of median** and left more slack on busy ones. The timer's lateness alone chose under 2 ms on an idle generator, whose probes meanwhile waited 2 to 10 ms in the tunnel.

## Changes

1. Only failed direct attempts spend the budget that suspends direct requests.
2. The flush interval follows the timer's lateness plus the probes' network delay.
3. Each I/O thread takes consecutive primaries, which share their replicas.

The question for the next run: does the default client now stay direct on 120 machines through the triple fault, and what is its p99 beside that of 0.3.0?

## Results

A new cluster ran the triple fault once for each row, in this order. The median server lost 7 to 17% of a core, and the worst up to 97%. The changes were not separated.
**Only 11 of the 20 generators' results were saved**, the same in each row. The others exceeded the size limit, and larger files may hold longer tails. No run read its writes back.

| Build and clients | Direct requests per write | Healthy p50; p99, ms | Fault p50; p99; p99.9, ms | Fault read p99, ms | Socket writes/s per generator | Floor p50; p99, ms |
|---|---|---|---|---|---|---|
| `c8bccb6b`, default | 1.05 | 16; 48 | 17; 61; 110 | 148 | 10,500 | 15; 27 |
| `c8bccb6b`, sharded, 2 ms | 1.1 | 6.5; 18 | 7.1; 22; 41 | 30 | 6,200 | 6.5; 13 |
| 0.3.0, default, random values | 0.46 | 27; 80 | 27; 89; 136 | 168 | 24,100 | 15; 27 |

A floor is the median generator's. The unsharded probe used batches of 12 ms, and four generators had a p99 of 97 to 1,103 ms.
In the first row, all 45 million copies of those generators were confirmed 40 s after the fault. Beside that check and the spare's transfers, the write p99 was 145 ms, 0.8 requests per write were direct, and 0.03% of the writes failed.

## Open

- An idle generator has a p99 of 39 ms at a median of 11, so the tail is probably in the servers. They use 1.3 of 2 cores, and their event loop waits for a core for 30% of the time.
- A direct write that two starved replicas delay had no fallback while all three store copies. It now has [a retry](direct-fallback.md#two-starved-replicas).
- The logged `UNAVAILABLE` results of healthy phases were nearly all refused lower sequences with an unknown outcome ([VE-8](bugs/VE-8.md)).
- On the first cluster, the read-back of 180 s of writes had not ended after 150 s. The storage threads took 0.6 cores, probably for point reads from sorted runs.

## Question for a complete run

Nine generators' results are missing above, no write was read back, and coordinated requests have never run at this size. What are the p99 of all generators for each kind of client, and do promises 1 and 3 hold?

## The complete run

One run per row, in this order, on `1c0be9c8` with all 20 generators. The median server lost 6 to 17% of a core and the worst a whole one; the worst generator lost 2 of its 4.

| Clients | Direct requests per write | Healthy p50; p99, ms | Fault p50; p99, ms | Best; median; worst generator's fault p99, ms | Server CPU per write in the fault, µs |
|---|---|---|---|---|---|
| Default | 0.95 | 17; 81 | 18; 84 | 41; 49; 159 | 221 |
| Sharded, 2 ms | 1.1 | 7.0; 29 | 6.8; 28 | 12; 19; 64 | 217 |
| Coordinated | 0 | 28; 90 | 30; 106 | 78; 94; 194 | 221 |
| 0.3.0, default, random values | 0.26 | 28; 82 | 31; 91 | 73; 88; 121 | 196 |

- The earlier 61 ms was probably flattered by the missing generators. The p99 follows a generator's steal time, and the fault adds about 12 ms on those with little.
- The sharded floor was 21 ms on the median generator. The unsharded probe is unusable: seven generators had 22 to 45 ms, and the others over 300.
- The first row read back 38 million keys, and none was lost. **Promise 3 failed:** 2,070 of 78 million copies were behind after 60 s, and nearly all examples named one node that lost 0.8 of its 2 cores.
- **Promise 5 failed** with 1.1 million client timeouts. The load's slowest result took 1.3 s, so they belong to the reads of the convergence check or of the read-back. They were not traced.
