# The cost of a write on hosts that evict the CPU's caches

This entry continues [history-write-cost.md](history-write-cost.md). It has measurements of `fd58b70d` and a ranked design, and then [a second profile and what was built](#second-profile).
**The CPU targets and the p99 of 5 ms remain missed.**

## Problem

On 120 machines, nodes took 1.3 of 2 cores with their tunnels, and the event loop waited for a core for 30% of the time. On an idle EPYC guest, a copy takes about 20 µs of the loop.
On the busy 32-core Xeon guest of this entry, the same rate took 28 to 52 µs, with up to 35% steal time.

## Method

Each node of a 3-node cluster ran another variant on its own two cores, so all stored the same writes in the same seconds. The load was 10,000 mixed, skewed JSON writes/s and 1,000 reads/s,
for 45 or 60 s after 70 to 80 s of warm-up, on JDK 25 with the ahead-of-time cache. Equal nodes of two simultaneous clusters differed by 1 to 4%. These runs did not read their writes back.

## Roofline

The host evicts a core's caches within a millisecond, also while the thread keeps running. A C program followed pointers through 500 cache lines, on cores that other processes used too.

| Before the traversal | Median ns per load: adjacent lines; one line per page |
|---|---|
| The same traversal | 4; 4 |
| A busy wait of 1 ms | 27; 40 |
| A sleep of 1 ms | 44; 68 |

So a pass probably costs in proportion to the distinct lines of code and data that it touches. The guest has no hardware counters to confirm it. It fits the profile, in which
one `String.split` per commit takes about 8 µs. The floor of [fault-cpu.md](fault-cpu.md#roofline), which is the log thread and the loop's system calls, is 29% of a healthy node here.

## Profile

Figures are percentages of a node's CPU samples. The first two columns are from one run of `benchmarks/run fleet-cpu --nodes 5`. The third is a separate 2-core machine in the triple fault, at
8,300 writes/s per node and a p99 of 190 ms. The fourth is a 3-node cluster.

| Part | Healthy | Triple fault | Overloaded | Coordinated |
|---|---|---|---|---|
| Loop: lookup, merge, log append and index | 15.4 | 12.5 | 13.1 | 16.0 |
| Sockets, sleeps and waking other threads | 12.9 | 7.7 | 6.4 | 11.3 |
| Starting and coordinating a write | 4.9 | 4.7 | 9.3 | 15.6 |
| Completing it | 5.7 | 4.7 | 4.2 | 2.6 |
| Parsing RESP | 2.9 | 2.5 | 2.1 | 1.3 |
| Reads | 6.3 | 4.4 | 5.9 | 5.7 |
| Periodic and background tasks | 4.6 | 11.8 | 7.7 | 4.0 |
| The rest of the loop | 9.1 | 7.0 | 6.3 | 9.7 |
| Log thread | 16.1 | 3.9 | 4.0 | 9.4 |
| Flushes, checkpoints and merges | 10.2 | 8.9 | 14.0 | 11.0 |
| Read threads | 2.7 | 2.9 | 9.4 | 3.4 |
| Scans | 0 | 7.3 | 8.1 | 0 |
| Compilers | 5.6 | 17.6 | 4.1 | 6.6 |

A copy allocates about 6 KB. A healthy node's loop wakes 400 to 1,000 times a second, and its log thread 500 to 1,700 times.

One run of `benchmarks/run saturated-cpu --nodes 4 --duration-factor 0.6` took 94,000 overwrites/s at 59 µs each, against a target of 20: 37 in the loops and 12 in checkpoints, index compaction
and the other storage threads. It accepted 99.86% of the writes. Saturated history and the highest rate in the triple fault were not measured.

Only scan and repair threads have a lower priority. Flushes, merges and the compilers have the loop's weight, and the collector stops it. In the fault, the loop waited for a core
for 100 to 120 ms per second, against 35 to 60 when healthy.

## Options measured

Figures are µs per copy, without the compilers. Each pair is one run.

| Variant | Default; variant | Assessment |
|---|---|---|
| `Tier0ProfileDelayFactor=1` and `Tier2ProfileDelayFactor=1` | 81.6; 78.2, 45.0; 43.4 and 43.1; 42.1 | 2 to 4% less, and 10% less in the log thread |
| Those, with `Tier3InvocationThreshold=50`, `Tier3BackEdgeThreshold=5000` and `Tier4InvocationThreshold=2000` | 81.6; 74.4, 45.0; 41.3 and 43.1; 41.2 | 4 to 9% less. The compilers still took 2 to 4 µs more. |
| The loop on one core, and all other threads on the other | 61.0; 59.5 | The loop's wait fell from 68 to 15 ms per second. The log thread's rose from 51 to 61. |
| Batch and commit intervals of 4 ms | 61.0; 59.3 | Passes and commits were already about that rare. |
| Compact object headers, without the cache | 67.6; 67.4 | No gain |
| The parallel collector, without the cache | 67.6; 67.0 | No gain |
| A longer allocation prefetch | 70.0; 69.3 | No gain |
| A young generation of 32 MiB | 70.0; 73.4 | Worse |
| `InlineSmallCode=4000` and `FreqInlineSize=500` | 61.8; 62.0 | Five times the compiler's CPU time |
| `jvm.warm_up=false` | 61.8; 62.2 | Wrong guess: that the warm-up's classes spoil the type profiles |

With the cache, the JVM delays the optimization of methods that were not hot in the training. Several methods that run once per pass or commit were still interpreted or at a low tier after two minutes.

## Ranked design

Gains without a measurement are estimates from the profile.

| Rank | Change | Gain | Cost or open question |
|---|---|---|---|
| 1 | Charge repair by its CPU time. A rebuild step of 4 to 5 ms is charged 64 KiB, while the scheduler equates 1 ms with 1 MiB. | Up to 15% in the fault | A full repair takes longer. |
| 2 | The five compiler options above | 4 to 9%, measured | Cold starts and the first seconds of a fault were not measured. |
| 3 | Keep flushes, merges and the compilers off the loop's core | Three quarters of its wait, measured | Not tried beside a tunnel, or with the log thread unpinned |
| 4 | Initialize `Transfer` at the start, and train with JSON, skew and a hung transfer | Part of the compilers' share | The first transfer caused about 20 `uninitialized` traps on the write path, of 150 traps from then on. |
| 5 | Store a flushed value's block address in its cache entry, and wake one reader for a batch | 3 to 4% when overloaded | 16 bytes per entry |
| 6 | Prefetch or flatten the per-partition objects: dirty list, write-time buckets, due counts and key filter | 3% | |
| 7 | Rebuild trees from a sequential scan, without a sorted map or the clients' block cache | 2% in the fault | |
| 8 | Remove a finished operation from the dispatcher at once, and cache each placement's holders | 1 to 2% | |
| 9 | Remove streams from each commit and each read's token | 1% | |

Together these would not reach 65 or 100 µs. Batches of encoded records from socket to log remain rejected: the codecs and the merge are about 5% of a node, parsing is 3%, and they would need a second merge rule.

## Second profile

These runs had a 32-core EPYC guest with a load of 60 to 140 from other processes. The healthy profiles are of two 3-node clusters, with the load above and unpinned nodes.
The fault's is of a healthy member in `benchmarks/run fleet-cpu --nodes 5`. All precede the changes below. The profiler adds about a third to a node's CPU time.

| Part, % of a node's samples | Healthy | Triple fault |
|---|---|---|
| Log thread | 12.7; 19.5 | 11.5 |
| The loop's sockets, sleeps and wake-ups | 15.1; 17.9 | 11.4 |
| Lookup, merge, log append and index | 13.5; 12.2 | 9.1 |
| Parsing, starting and completing a write | 13.7; 12.8 | 10.2 |
| Reads, and the read and lookup threads | 8.6; 7.1 | 6.5 |
| Flushes, checkpoints and other files | 11.5; 9.3 | 6.8 |
| Tree rebuilds | 0 | 12.2 |
| Other background and periodic work | 8.6; 4.6 | 10.5 |
| The rest of the loop | 7.7; 8.3 | 6.1 |
| Compilers | 7.6; 7.5 | 14.8 |

**Roofline.** An unprofiled copy took about 40 µs without the compilers. The first two rows are 12 to 16 µs of it, or 36 to 48 µs per write, and flushes and reads add 21 to 26 µs.
So with a commit every 2 ms, 65 µs leaves this host almost nothing for the write path's Java code. This divides the measured time, and is no hardware limit.

**A fault's start recompiles.** Three nodes hit 70 to 130 uncommon traps and started 230 to 300 optimizing compilations in 20 s, with the ahead-of-time cache. Most traps were type checks.

### Built

| Change | Before; after | Measure |
|---|---|---|
| Force the inlining of hash4j's loads. The hash of 1 KB takes 0.1 µs in a loop, but in a node it made a call for each word. | 1.5%; 0.5% | Samples in the value's hash, on two nodes of one cluster |
| No stream for each commit and each read's token (rank 9) | 1.0 and 1.3%; 0.0% | Samples in those streams |
| A key caches its slot (`63c1827b`). Reverted, because it gained nothing. | 0.4 and 0.3%; 0.3% | Samples in `Slots.getSlot` |
| Initialize `Transfer` and `TransferState` at the start (part of rank 4) | 47; 0 | `uninitialized` traps in `Placement` and the two methods that send copies, on 6 nodes through a triple fault |

**No whole node shows the gain.** Beside an unchanged node, one with these changes and `-XX:-ClipInlining` took 36.9, 38.1 and 33.0 µs per copy against 34.2, 38.3 and 32.5.
One run each of `benchmarks/run fleet-cpu --nodes 5 --duration-factor 0.5 --warmup-seconds 90` had 133 µs per write when healthy and 172 in the fault before, and 124 and 177 after.
The second also had changes to repair and the client. Both read all writes back. The saturated cost was not measured again.

### Rejected

Each variant ran on one node beside a default one. Pairs are µs per copy without the compilers, in intervals of 15 or 20 s. All are options or one-line changes, so none has a commit.

| Variant | Default; variant | Assessment |
|---|---|---|
| The five options of rank 2 | 41.1; 40.2 | The compilers took 7.0 µs against 3.5. |
| Those, with `TypeProfileLevel=222` and no `ClipInlining` | 39.4; 39.4 and 42.0; 41.8 | 34 s of compilation against 22 |
| No `ClipInlining`, and the two delay factors | 39.7; 40.9, 39.4; 38.4 and 42.0; 41.7 | No gain |
| No loop unrolling, peeling, unswitching or predication | 45.8; 46.6 and 43.1; 43.4 | 10% less compilation. Wrong guess: that smaller loops would miss the cache less. |
| `MaxInlineLevel=5` | 45.8; 48.0 and 43.1; 44.7 | 17% less compilation |
| Training with JSON and skewed keys, with the built changes | 38.3; 36.9 and 32.5; 33.3 | 29 s of compilation against 30 |
| Batch and commit intervals of 3.2 ms | 41.2; 38.1 and 39.0; 36.4 | 7% less, but each write waits longer, and the p99 comes first. |
| Intervals of 1 ms | 41.2; 43.8 and 39.0; 45.1 | |

Lookups took up to 1.6 µs per copy, probably because a growing key filter passes up to 5% of the new keys. Larger filters were not tried: a full node's filters are at their budget, so only short runs would gain.
