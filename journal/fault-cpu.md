# Server CPU at the fleet's rate, healthy and in the triple fault

This entry continues [cpu-per-write.md](cpu-per-write.md). The targets are 65 µs per write when healthy and 100 µs in the triple fault.
**Both are missed.** The fault's cost fell from 177 to 156 µs, and the healthy cost of about 100 µs did not fall. All figures precede the sorted runs; [history-write-cost.md](history-write-cost.md) has later ones.

## Problem

Three alternating runs of `benchmarks/run fleet-cpu --payload random --duration-factor 0.5` on an idle 32-core guest. The floor probe's p99 was 6.2 to 7.0 ms.

| Commit | Healthy, µs | Fault, µs | Fault p99, ms |
|---|---|---|---|
| `57e8b57` | 85, 94, 97 | 177, 171, 192 | 7.2, 7.1, 8.6 |
| `c024de05`, the write path of 0.3.0 | 126, 122, 96 | 205, 207, 189 | 8.4, 8.8, 7.5 |

`cdda75d7` then removed the `stat` of the synced segment ([commit-path-check.md](commit-path-check.md)). The target of 5 ms is below that machine's floor.

## Where the time goes

The same benchmark with `--duration-factor 0.35 --warmup-seconds 60`, alternately on an idle 32-core EPYC guest with JDK 25 and the ahead-of-time cache. "Before" is `8a91ce04`.
"After" is `732b3332` **with the `dontinline` list below, which was then rejected**; that commit did not run without it. Figures are µs per write.

| Threads | Healthy before | Healthy after | Fault before | Fault after |
|---|---|---|---|---|
| Event loop | 59, 58, 59 | 65, 59, 66 | 108, 106, 105 | 89, 88, 87 |
| Log | 18, 17, 18 | 18, 16, 17 | 21, 21, 21 | 19, 20, 19 |
| Compilers | 15, 19, 13 | 21, 20, 24 | 39, 37, 38 | 31, 36, 34 |
| Background scans | 0 | 0 | 24, 20, 20 | 18, 17, 18 |
| Other storage threads | 13, 8, 8 | 8, 8, 9 | 8, 6, 7 | 6, 7, 6 |
| Garbage collector | 0.3 | 0.3 | 1.3, 1.5, 1.3 | 1.0, 1.1, 1.0 |
| **`server_cpu_us`** | 105, 101, 95 | 112, 99, 115 | 184, 177, 177 | 156, 158, 154 |
| Sum of all threads | 106, 103, 98 | 113, 104, 117 | 200, 192, 193 | 167, 170, 166 |
| Write p99, ms | 5.5, 4.6, 5.3 | 5.6, 4.7, 5.4 | 7.8, 6.9, 7.7 | 7.4, 7.0, 7.3 |
| Trees rebuilt | | | 2,076; 1,901; 1,868 | 1,907; 1,793; 1,730 |
| Thousand keys repaired | | | 47, 47, 49 | 49, 47, 46 |

`server_cpu_us` covers the nodes that the client knows. The sum also has the spare, which probably explains the difference. The 7% fewer trees are undiagnosed.
Whole runs had 11, 6 and 8 failed requests before, and 5, 7 and 62 after.

The healthy phase starts after 26 s of load, so the compilers' share is still warm-up. Without it, a healthy write costs 82 to 90 µs.

**Continuous repair has no fixed cost.** It takes the rate that the scheduler grants. A rebuilt key is charged 16 bytes and a listed key 128, for CPU times of the same order.
Fewer listings should therefore buy more rebuilds rather than less CPU time. Reaching 100 µs needs cheaper keys or a lower rate of repair.

## Roofline

A node stores 10,000 copies per second, in at most 500 passes and commits.

| Per copy | µs | Source |
|---|---|---|
| Three copies of 1 KB, its CRC and its hash | 0.5 | Calculated at 10 GB/s |
| A twentieth of a commit: three device requests and four wake-ups, on ext4 without a journal | 5.9 | The log thread above |
| The loop's sockets, sleeps and signals | 4 | A fifth of its profile |
| **Floor with a commit every 2 ms** | **10.4** | 31 µs per write |
| The loop's Java code | 15.5 | The rest of the loop |
| Checkpoints, lookups and reads | 2.7 | Other storage threads |

The profile is async-profiler's, of one healthy node of five on a loaded machine, with 10,925 samples.

| Part of the event loop | % of the node's CPU |
|---|---|
| Sockets, sleeps and signals | 12 |
| State cache, prefetch, hash tree and segment table | 9 |
| Reads | 5 |
| Periodic tasks and peer messages | 5 |
| Completion of a write and its reply | 3.4 |
| Encoding and decoding states | 2.9 |
| Parsing RESP | 2.3 |
| Creating the delta, with the value's hash | 1.4 |
| Appending frames | 1.2 |
| The merge and `WriteRule` | 1.1 |

Batches of encoded records from socket to log would replace at most the last five rows, which are 9%. That does not reach 65 µs and needs a second merge rule, so it was not built.

## Changes

The whole runs above combine them. Each has its own, narrower measurement.

| Change | Its own effect | Method |
|---|---|---|
| A rebuild that finds the same terms keeps the live tree | Catch-up work fell by 9 to 13% on the healthy nodes and 12 to 19% on the slow one. The slow node listed 5% more pages in all. | Scheduler bytes in the simulator, two seeds: 3 nodes, 500 skewed writes/s that one node misses, a full repair every 5 s |
| A transfer target gets a forwarded write as a spare copy | No `CHECK_RESTART` call, instead of one to each usable replica for every write until its first sync ends | Message ids in the simulator |
| Equal listed states are not merged | 480 to 670 ns and 464 bytes per key became 76 to 144 ns and none | Thread CPU time in a loop |
| A scan counts live versions without a stream | 55 to 98 ns and 80 bytes per key became 29 to 40 ns and none | The same |
| A spare copy reads two counters instead of the store's status | Removes 0.5% of a node's profile in the fault | Profile before the change only |
| Complete times are in a primitive hash map | Replaces 0.7% of a healthy node's profile | The same |

**The tree.** A replaced tree has a new id and no history, so each peer compared all its buckets again. Against a node that lags by seconds, every bucket with an overwritten key then differs.
A full repair's own comparison still ignores the history. Trusting it there too saved a further 22 to 24% of the comparison work, but a key that was wrongly removed would stay unrepaired.

**The target.** The primary forwards a write only after it has stored it, so the target's question was already answered. A target whose disk is three quarters full now refuses these
copies, and its syncs fetch them.

## No gain

A node's optimizing compiler emitted 6 MB in 1,900 compilations during one run with JFR. Five methods of the peer send path took 67 to 112 KB each.
Wrong guess: that cutting such inlining would save compiler time. [aot-cache.md](aot-cache.md) had predicted otherwise.

| Attempt | Result |
|---|---|
| `dontinline` for 20 methods: buffer allocation, codecs, the merge, sends, futures and streams | In the runs above, the compilers took about 4 µs less in the fault and 6 µs more before it, and the healthy loop was up to 12% slower. |
| Tier 4 thresholds times 10 | In one cluster on a loaded machine, that node's compiler took 15 ms/s against 87 to 123, and its loop 351 against 263 to 300. |
| No uncommon traps | In the same run, 69 and 323 ms/s. |

## Open

- A differing bucket is listed whole, by the lagging node from both peers and by both peers from it. In the simulator, the healthy nodes listed 27,000 keys each to fetch at most one.
- On an overloaded machine, the Java client moved much of its load to coordinated writes, which cost the servers more.
- The saturated cost, the writes per core and the burst were not measured again.
