# Batching and input scheduling on the event loop

## Problem

At the fleet's rate, 3,333 writes/s per node, a write causes about five small messages. A prototype showed that their
cost is packets and thread wake-ups, not bytes: 15-22 µs per message when each is flushed alone, and about 1 µs at 64 a
flush. The target is 150 µs of CPU per write in the whole cluster, without delaying a lone request.

All figures below: 3 nodes with 2 cores each and the generator on 2 more, on loopback in one 8-core EPYC VM, JDK 25, 1 KB
overwrites. The host took about 20% of the VM's busy time as steal, and this varied by the minute, so compare
only neighbouring rows. With 3 nodes each has 2 peers; the effect with 8 to 16 peers was not measured.

## Options for batching

| Option | Status |
|---|---|
| Flush each connection once per pass | Built; it is `network.batch_interval_us=0`. A pass handles about one event at this rate, so it batches little. |
| Delay flushes to a shared tick, and read at once | Reasoned only. It saves packets, but each arriving packet and each disk completion still wakes the loop. |
| Sleep between passes, then poll and flush everything | Built and chosen. A hop waits half an interval on average, as with delayed flushes, and nothing wakes the loop in between. |

`weir bench --workload latest --rate 10000 --read-rate 0`, in the order of the runs:

| Interval µs | CPU µs/write | Passes/write | Socket writes/write | p50 ms | p99 ms |
|---|---|---|---|---|---|
| 2,000 | 142 | 0.14 | 0.32 | 11.3 | 24.7 |
| 0 | 174 | 0.43 | 0.54 | 8.1 | 21.8 |
| 4,000 | 122 | 0.09 | 0.20 | 17.8 | 38.9 |
| 2,000 | 153 | 0.14 | 0.30 | 13.0 | 36.4 |
| 0 | 181 | 0.33 | 0.43 | 10.1 | 28.5 |
| 2,000 (current policy from here) | 177 | 0.17 | 0.39 | 9.3 | 17.3 |
| 0 (quieter host from here) | 128 | 1.09 | 1.00 | 2.6 | 5.7 |
| 2,000 | 112 | 0.18 | 0.42 | 7.4 | 11.8 |
| 0 | 122 | 1.11 | 1.02 | 2.4 | 5.2 |

2 ms saves 10-18% of the CPU and adds 3-5 ms to the median. I expected far more. A slow loop batches by itself, and in a
profile with batching on, system calls were a fifth of the loop's time while cache misses in the store led. The default
stays at 2 ms because the number of packets grows with the number of peers and p99 stays within its 20 ms target on a quiet
host. A small cluster that cares about latency should set 0.

## When to batch

Clients that wait for each reply lose throughput to every added millisecond, and a node cannot tell them from an open loop
by rate alone. So it batches for a trial of 100 ms, and stops if the request rate falls.

| Policy | Writes/s with 24 in flight | The same with batching off |
|---|---|---|
| Each node runs its own trials, with exponential backoff (commit 8a979bb) | 3,002 and 2,614; 1,806 at 4 ms | 3,838 and 3,721 |
| All nodes run a trial at the same wall-clock time, every 1.6 s | 10,375; 5,292 while the host was noisy | 11,012 and 11,254 |

The first policy passed its single-node unit test and failed on a cluster. My explanation: a client's loop spans all
nodes, so one node's trial moves the rate by less than the threshold, and each node's baseline already includes the others'
delay. The remaining loss is 7% at 24 in flight and 11% at 96 (35,635 against 40,553 and 39,216), and the trials show in
p99. At 2,000 in flight the runs were 89,650 against 98,143 and 100,503 in the quiet period, and 46,862 to 65,891 against
54,121 to 72,203 before it: batching may cost up to 10% of that peak.

One request at a time is never batched: p50 was 4.8 and 5.6 ms with the 2 ms setting, and 4.6 and 5.1 ms without.

## Overload

The first loop read all ready input and then ran tasks for at most 2 ms. Disk completions are tasks. On a cold JVM that was
short of CPU, a pass admitted more than it finished: timers ran 3.3 s late, and no write at all met its deadline for 15 s.
A limit of 8,192 requests in flight does not help when the node serves 1,000 a second.

| Option | Status |
|---|---|
| Adapt the in-flight limit to request latency | Reasoned only. One partition without a quorum would shrink the limit for all. |
| Backpressure alone | Kept for ordered connections, where a bulk load must not fail. For callers with deadlines it only moves the queue into the client. |
| Shed everything above capacity at the server | Reasoned only. At 10x, parsing the nine refused requests costs about as much as serving one. |
| Run all queued tasks; give client input 1 ms per pass; read ahead 8 MiB and shed what has waited 250 ms | Chosen. Work in flight follows the node's actual speed, and the shedding rate is bounded. |

With it, a cold cluster accepts 97.3-99.9% of 10,000 writes/s in its first 8 s (five runs). The collapse was seen on an
oversubscribed machine, so these are not a controlled pair.

The rest of the queue was in the Java client. With all three nodes confined to one core:

| Client send queue per node | Offered/s | Accepted/s | Closed loop just before | Client GC in 15 s | Slowest reply |
|---|---|---|---|---|---|
| 64 MiB | 200,000 | 5,084 | 8,646 (2,000 in flight) | 7.3 s | 3.9 s |
| 16 MiB | 100,000 | 26,265 | 14,519 (1,000 in flight) | 0.3 s | 2.07 s |

The rows differ in rate and host noise too, and each is one run. Goodput above the closed loop's shows that the closed loop
had not reached the peak, so the second row is an overload of 4x to 7x, not 10x. Latency was normal 4 s after it. Its slowest
reply, the client's own 1.9 s timeout firing late, still misses the 2 s limit.

## Other clients

One run each, in the noisy period, after warm-up, with the first batching policy. redis-benchmark writes new 1 KB keys with
a TTL. The CPU is that of all three nodes.

| Client | Operations/s | p99 ms | CPU µs/operation |
|---|---|---|---|
| redis-benchmark, 1 connection | 279 | 8.5 | - |
| 50 connections to one node | 7,618 | 15 | 195 |
| 50 connections, pipeline of 32 | 49,293 | 47 | 57 |
| Cluster mode, 48 connections | 7,976 | 14 | 215 |
| Cluster mode, pipeline of 32 | 90,651 | 40 | 35 |
| 9,990 connections to one node | 20,573 | 562 | 173 |
| `KV.GET` of absent keys, 50 connections | 20,197 | 8.7 | 62 |
| HTTP `PUT` with wrk, 64 connections | 6,706 and 7,109 | 34 and 19 | 297 and 208 |
| Java client, `KV.MGET`, offered 100,000 keys/s beside 1,000 writes/s | 100,071 | 49 | at most 19 |
| Java client, 100 B values, 2,000 in flight | 58,669 | 76 | 42 |
| Java client, 64 KiB values, 64 in flight | 3,846 | 40 | 632 |
| Java client, 1 MiB values, 16 in flight | 308 | 100 | 12,120 |

A client without pipelining is bound by the round trip, which includes a disk sync. Large values cost about 10 µs per KiB,
which was not profiled.

TLS on all ports, in the order on, off, on: 65,820, 80,557 and 64,523 writes/s with 2,000 in flight, and 159, 129 and 128 µs
per write at 10,000 writes/s. It costs about 19% of the peak; its CPU cost at the fleet's rate is within the noise.
