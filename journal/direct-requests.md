# Direct requests

## Problem

A coordinated write takes two round trips, and each pause of its coordinator reaches it. On separate machines a bare
prototype with a coordinator already used the whole target of 20 ms.

## Design

The client sends a request to the three replicas and has no view, so each replica makes the checks that a coordinator would
make. Its reply has a *vote* only if it is a caught-up replica of an unfenced placement without a banned replica. The vote
holds the cluster, the epoch and the set of replicas on its host. `DirectQuorum` knows three outcomes: two matching votes, two
`SUPERSEDED`, or a coordinator.

| Question | Choice | Rejected, by reasoning unless a figure follows |
|---|---|---|
| A write's stamp and horizon | The least among the recipients' samples. A node refuses anything above its own, so a forwarded copy cannot advance a clock either. | A tolerance in both directions |
| Its wall time and maximum stamp | The median of upper estimates, within 500 ms of each node's | The client's wall clock; one node's sample |
| The fallback | An ordinary retry with new times, which the merge already handles | Passing the client's times to the coordinator |
| Reads of hot keys | A summary with writer, sequence and bound shows that one state replaces another | Equal digests only, which fail while writes are in flight |
| Read values | From one replica, and fetched from a second if it is late | Always from two: see below |
| A skipped replica | The primary forwards the copy to it or to a fallback | Falling back, which would set the p99 |
| Cool-down samples | One probe per peer and 100 ms while direct writes arrive | A verdict in the heartbeat, which misses a paused process |

## Measurements

Twelve two-core virtual machines and two four-core generators ran the mixed workload with Zipf keys. The hosts took 0 to 37% of
a core as steal time, and the network tunnel used the nodes' cores, so figures are noisy. Each row is one 13 s run of one
generator, on a healthy cluster, in ms. The rate is 40,000 writes/s, with sharding by slot and a batch delay of 2 ms, unless stated.

| Variant | Write p50 | Write p99 | Read p99 | Generator cores | MB/s | Socket writes/s |
|---|---|---|---|---|---|---|
| Coordinated, 2 I/O threads, first run on the cluster | 14.1 | 50.2 | 78 | 0.52 | 23 | 3,297 |
| Coordinated, not sharded | 15.4 | 35.6 | 58 | 0.60 | 23 | 5,579 |
| Direct writes and single reads | 8.2 | 12.7 | 26 | 0.68 | 71 | 10,086 |
| The same, not sharded | 8.7 | 14.5 | 40 | 0.74 | 70 | 11,054 |
| The same, sharded, no batch delay | 8.3 | 14.1 | 37 | 0.66 | 71 | 26,287 |
| 1 I/O thread | 7.9 | 12.0 | 25 | 0.49 | 71 | 5,727 |
| 1 I/O thread, `multiGet` direct too | 5.9 | 10.2 | 11 | 0.56 | 71 | 5,877 |
| The same at 120,000 writes/s | 10.2 | 23.3 | 28 | 0.91 | 212 | 4,834 |
| Coordinated at 120,000 writes/s | 22.9 | 109.6 | 239 | 0.63 | 71 | 4,145 |

The last three rows also have a newer event loop on the servers. At 120,000 writes/s, three sampled servers used 0.45 to 0.61 cores with
direct requests, and 0.82 to 0.89 without. An unsharded client was not measured on a large cluster, where it batches least.

With one slow disk, letting that node confirm reads changed the two generators' read p99 from 27 and 36 ms to 15 and 33.
Values from two replicas gave 12 and 24, but the write p99 of that run was lower by about as much, and a healthy run gained
nothing. That variant was dropped.

In the triple fault, four runs had a write p99 of 21 to 36 ms and a read p99 of 25 to 49. A coordinated run had 54 to 60 and 98 to 100.
A quarter of the keys then need both remaining replicas, so no pause is hidden for them.

## A restart and a burst: three wrong guesses

The hardest test adds to the triple fault the restart of a neighbour of the slow node, then three times the rate. The first
version was worse than coordination there.

| Version | Accepted in the burst, % | Burst p99, ms |
|---|---|---|
| Coordinated | 100 | 174 to 198 |
| Copies may fill twice the send window | 98.2 to 99.4 | 922 or more |
| Requests wait for congested replicas, and cooling nodes get copies | 83 to 93 | Refusals |
| Limits by lag, and no resend for a cooling node (one generator) | 99.2 | 1,004 |
| Final, with the restart 5 s before the burst and no ahead-of-time cache | 99.999 to 100 | 156 to 202 |
| Coordinated, under those conditions | 100 | 291 to 553 |

I took the cause to be the cost of falling back, then a window that was too small, then the resends. The last was a real bug:
failover abandoned every copy on a cooling node at each tick. Counting the reason for each skipped replica, per second, left two more:

- A request queued behind one closed window starved, because the copies of other requests kept that window closed. It now
  leaves the queue as soon as any two of its replicas have room.
- On an unordered connection, a write queued behind a read that waited for an earlier write. Each read of a hot key so cost one write
  latency, and the queue grew without limit once the key's writes were `HINTED`.

The final version also has the servers' new input rotation and thread priorities, and these changes were not measured apart. The target of
40 ms is still missed. A tenth of the writes have one slow and one cold replica, and the other nodes are short of CPU time.

## Overload

Three one-core nodes got 700,000 writes/s from two generators. Figures are one generator's, from one run each.

| Rule after a send queue overflows | Accepted/s | Unknown outcomes | Timeouts in the run |
|---|---|---|---|
| Stay direct, paced by the two fastest replicas | 27,707 | 3,161 | 527 |
| Stay direct, paced by the slowest | 20,373 | 749 | 2,224 |
| **Use coordinators** | 27,701 | 0 | 0 |

The best step of the ramp before it accepted 29,389/s, so the goodput was 94%.

## Checks

The random simulation sends up to 40% of its eligible requests through `DirectQuorum`, with outdated topologies, clones and delays
of up to 2 s. In 3,000 seeds, 207,299 direct writes and 450,354 direct reads succeeded, and no failure involved one. Of 300 seeds, 198 fail without the
summary check and 11 without the catch-up check. None fails without the fence check; the transfer model catches that, and `FenceTest` asserts it.

The later work on bursts and on failed replicas is in [client-congestion.md](client-congestion.md) and [direct-fallback.md](direct-fallback.md).
