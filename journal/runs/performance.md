# Performance

This is a record of earlier runs. [Performance](../../docs/performance.md) has the current figures.

Unless a row says otherwise: 6 nodes with 2 cores each, on one KVM guest with 32 AMD EPYC cores, JDK 25 and one virtio disk
for all nodes. Values are 1 KB of random bytes. Latency runs from the scheduled send time, and server CPU includes the kernel,
the garbage collector and the compilers. The data fits in memory. Run `bin/weir train` first: the
figures of `5bf2344` and later use its [cache](#the-ahead-of-time-cache), which the baseline and `4c50056` predate.

## Targets

"Baseline" is the commit with that tag. A figure in parentheses comes from another method, which
[its journal entry](../baseline.md) gives. A dash means not measured.

| Measure | Target | Measured | Baseline | Cassandra | Roofline | |
|---|---|---|---|---|---|---|
| [Triple fault](#the-triple-fault), accepted | 99.99% | 100% | 100% | 99.98 to 99.997% at 45% of the rate | | Met |
| Its p99 | 20 ms | 14.9 to 16.3 ms; [up to 30 ms](protections.md#all-protections-on) beside a second cluster | 16.1 to 16.6 | 293 and 410 | 4 to 10 without faults | Met with its own disk |
| Its p99 over the healthy p99 | 1.5x | 1.35, 1.43 and 1.56x | 1.47 to 1.51x | 23 and 34x | 1x | **Missed** in 1 of 3 |
| Its p99.9 | 50 ms | 24 ms; once 94 ms beside a second cluster | 25 to 30 | - | | Met with its own disk |
| The sick host's keys; the [worst partition](protections.md#all-protections-on) | p99 50 ms | 16 to 17 ms; 20 to 45 ms | 18; - | - | | Met |
| [Triple fault at 3x the rate](protections.md) | p99 50 ms | 19 to 33 ms; 62 and 459 ms in two faults beside a second cluster | (22) | Above its peak | | Met with its own disk |
| [A node killed or frozen](workloads.md#faults-under-load), at 54 to 74% of the peak | p99.9 100 ms | 43 to 167 ms, all accepted | - | - | | **Missed** in 3 of 8 |
| [Saturated CPU per overwrite](#peak) | 25 µs | 26, 29 and 38 µs; 36 to 41 µs with 1 million keys at `4c50056` and earlier | 34 to 42 | 459 to 467 at best | 11 | **Missed** |
| Saturated CPU per new key | 55 µs | 36 to 51 µs at `4c50056` | 48 to 54 | 430 to 440 at best | 36 | Met |
| CPU per write at 3,333/s per node | 150 µs | 81 to 92 µs | 94 to 107 | About 1,070 at 45% of the rate | 65 to 135 | Met |
| [Peak with p99 ≤ 50 ms](#against-cassandra), overwrites and new keys | 10x | 7.4 and 7.9x; 6.8 and 8.9x, at `6bf54a5` and `4c50056` | - | 1x | | **Missed** |
| [`KV.MGET`](workloads.md#java-client), 3,333 keys/s per node | p99 20 ms | 17.5 and 18.1 ms on 3 nodes | - | - | | Met |
| [10x overload](workloads.md#overload) | 90% of the peak | 93% or more through the Java client; RESP floods 70 to 131% with 1 B values, and 24 to 62% with 1 KB | - | - | | Met for the Java client; **missed** for most RESP floods |
| [Convergence](repair.md#speed) after 2 minutes | 20 s | 11 s for overwrites; 31 and 48 s for new keys, and 36 to 40 s on 12 machines | - | - | | **Missed** for new keys |
| The same after 10 minutes | 60 s | 16 s for overwrites; beyond the repair rate for new keys | - | - | | **Missed** for new keys |
| [Cool-down](protections.md#all-protections-on) | 500 ms | 244 to 434 ms in 41 of 45 faults | - | - | | **Missed** in 4 of 45 |
| [Unacknowledged repair bytes](protections.md#unacknowledged-repair-bytes) per sender | 8 MiB | 0.6 to 1.0 MiB with a slow disk; 1.2 to 2.6 MiB with a stalled one, on 4 nodes | - | - | | Met |
| [Restart](storage.md#restart-time) with 20 million keys | 5 s | 3.6, 4.9 and 5.6 s with 1.9 GiB of memory; without that limit 3.2 to 4.3 s, or 2.4 to 2.8 s with an AOT cache | - | - | | **Missed** in 1 of 9 without the cache |
| [10x the stored data](storage.md#data-growth) | Costs within 1.5x | CPU 1.3x, RSS 1.1x, repair 0.8x | - | - | | Met, with small values |
| [120 machines](scale.md), 400,000 writes/s | As the first rows | All accepted; fault p99 40 to 45 ms, and 76 ms in a network stall | - | - | | **Missed**: 29 to 44 ms without faults |
| Their peak | 1.2 million/s | 1.4 million/s, with a p99 of 61 ms | - | - | | Met |
| [1,000 nodes](scale.md#1000-nodes) | CPU within 20%; ring change in 5 s | 7% more, at 100 writes/s per node; 2.8 s | - | - | | Met, but the p99 was 56 ms without faults |

The rooflines come from a prototype with no versions, hash trees or timeouts.

## Cluster size

Pairs are without faults, then during the triple fault. Every run in this table accepted every write. The 6 nodes are those of the [next section](#the-triple-fault).
The others are separate machines, and [scale](scale.md) has their method, their commits and each run.

| Nodes | Workload | Runs | Writes/s | CPU µs/write | Write p99 ms | Network round trip p99 ms |
|---|---|---|---|---|---|---|
| 6 | mixed | 3 | 20,000 | 81 to 92; 188 to 214 | 10 to 11; 15 to 16 | Loopback |
| 12 | mixed | 4 | 40,000 | 140 to 152; 203 to 217 | 29 to 34; 45 to **57** | 8 to 9; 10 to 15 |
| 12 | history | 3 | 40,000 | 146 to 172; 188 to 207 | 38 to 47; 49.7 to **61** | Not measured |
| 120 | latest | 1 | 400,000 | 126; 183 | 29; 42 | 9; 12 |
| 120 | history | 5 | 400,000 | 128 to 143; 193 to 216 | 31 to 44; 40 to 45, and once **76** | 9 to 11; 11 to 17, in the first four |
| 120 small | mixed | 1 | 12,000 | 2,683; 3,113 | 28; 35 | 9; 11 |
| 1,000 small | mixed | 1 | 100,000 | 2,863; 3,300 | **56**; **64** | 20; 17 |

No run on separate machines meets the goal of a 20 ms p99, even without faults. The [small nodes](scale.md#1000-nodes) take 100 writes/s each, so their CPU time
is mostly wake-ups, and is comparable only with each other.

## The triple fault

`baseline` and `5bf2344` ran alternately on an idle machine, three times each, at 20,000 mixed writes/s with a slow disk. Every write
of the healthy and fault phases was accepted, and all six promises held. [Protections](protections.md) has runs of each kind of sick host.

```sh
bin/weir train
bin/weir demo --warmup-seconds 30 --baseline-seconds 15 --fault-seconds 60
```

| Measure | `5bf2344` | `baseline` |
|---|---|---|
| Healthy p99 ms | 10.8, 10.4, 11.0 | 11.0, 11.2, 11.0 |
| Fault p99 ms | 15.4, 16.3, 14.9 | 16.1, 16.6, 16.6 |
| Fault p99.9 ms | 24.3, 24.5, 23.8 | 25.5, 30.3, 25.9 |
| Fault p99 ms of the sick host's keys | 16.6, 17.4, 16.1 | 17.5, 18.1, 18.1 |
| CPU µs per write, healthy | 92, 81, 87 | 98, 107, 94 |
| CPU µs per write, fault | 195, 214, 188 | 211, 209, 216 |
| p99 ms after healing, beside the convergence check | 22.5, 24.1, 21.6 | 19.7, 21.4, 22.4 |
| Last copy seen behind, s | 5.9, 5.9, 5.1 | 21.0, 21.0, 21.0 |
| End of the check, s | 31.9, 32.1, 29.0 | 22.6, 22.8, 22.2 |
| p99 ms after a node is destroyed | 23, 22, 23 | 45, 43, 65 |
| p99 ms of a new cluster's first 30 s | 34, 62, 23 | 268, 274, 217 |

The two commits' checks differ, so their times do not isolate the repair rate. Every copy had converged by the end of the check.
A host that withholds CPU time breaks the 50 ms limit with or without faults.

## The ahead-of-time cache

When a fault begins or heals, rare branches invalidate compiled code, and the JIT compiler competes with requests for a few seconds.
`weir train` (80 s, JDK 25) records the profiles of a node that has been through faults, so the first compilation has those branches.

| Measure | Without | With |
|---|---|---|
| Optimizing compiler's CPU-seconds on six nodes: warm-up; partition; healing | 81; 9.4; 11.2 | 47; 2.6; 4.0 |
| p99 ms in the 6 s after a partition heals, one run on each of two 8-core machines | 99; 70 | 47; 15 |
| Saturated, the first 10 s: thousand overwrites/s | 138 to 173 | 179 to 192 |
| Saturated, seconds 45 to 60 | 245 to 262 | 228 to 235 |

The warm peak is 8% lower, because the code is compiled for more cases. The last two rows compare `d195315` with `c3164d0`, which has
other changes too. TLS, the HTTP data API, backups and large values are not trained. The [journal](../aot-cache.md) has the alternatives.

## Peak

Three alternating runs of each commit, with the fleet's 33,333 vehicles per node:

```sh
weir cluster start --dir run/peak --nodes 6 --cpus-per-node 2
taskset -c 12-19 weir bench --workload latest --vehicles 200000 --concurrency 3072 --batch-delay-ms 1 --read-rate 0 \
  --shared-share 0 --duplicate-share 0 --reorder-share 0 --phase warmup:45,healthy:15 --skip-read-back
```

| Workload | Commit | Thousand writes/s | p99 ms | Server µs per write | Client cores |
|---|---|---|---|---|---|
| `latest` | `c069cf2` | 181, 210, 236 | 43, 52, 50 | 37.6, 28.9, 26.2 | 2.2 to 2.7 |
| | `baseline` | 197, 195, 171 | 46, 47, 77 | 34.3, 36.9, 42.0 | 2.2 to 2.5 |
| `history`, `warmup:30,healthy:12` | `4c50056` | 208, 97, 166 | 45, 113, 65 | 36.3, 43.0, 50.5 | 0.9 to 2.2 |
| | `baseline` | 149, 181, 86 | 92, 54, 105 | 53.8, 47.6, 49.0 | 0.9 to 2.1 |

The host withheld 251 and 164 s of CPU time in the first `latest` pair, and 26 s in the baseline's second run. Both commits' ranges overlap.
The baseline was 17% slower than in an [earlier series](../baseline.md#against-4c50056), where `4c50056`, without the cache, took 24 µs per overwrite.
The `history` rows are from that series. Their slow runs used only 4 of the 12 cores, probably because the shared disk was the limit.

For overwrites the limit is each node's one event loop, which takes about 70% of the CPU time. Nearly half of the loop is the store, where each
cache miss costs 190 ns on this guest. More keys add checkpoint, compaction and garbage collection work. The
[journal](../write-path-speed.md) has the profiles and what was tried.

## Against Cassandra

[`benchmarks/compare`](../../benchmarks/README.md) runs Weir and then Cassandra 5.0.9, with a synced commit log, on the same cores. It overwrites 1 million keys.
In the first of two runs, at `6bf54a5`, the other cores were busy and Weir had 30 s of warm-up. In the second, at `4c50056`, two other cores were
busy during Cassandra's part.

| Measure | Weir | Cassandra | Ratio |
|---|---|---|---|
| Overwrites/s with p99 ≤ 50 ms | 166,815; 177,690 | 22,430; 22,508 | 7.4; 7.9 |
| At any p99 | 206,015; 199,361 | 22,551; 22,508 | 9.1; 8.9 |
| New keys/s with p99 ≤ 50 ms | 146,652; 169,434 | 21,472; 19,008 | 6.8; 8.9 |
| At any p99 | 190,370; 198,862 | 22,940; 23,792 | 8.3; 8.4 |
| Server µs per overwrite, in the first row's trials | 41; 40 | 462; 467 | 11; 12 |
| Client cores in those trials | 1.4; 1.5 | 0.9; 0.9 | |
| p99 ms at 9,000 writes/s, healthy | 9.3; 9.2 | 13.0; 12.1 | |
| The same under faults | 17.8; 17.7 | 293; 410 | |

Weir's trials leave nearly half of the cores idle, because a node has one event loop. The plot is from the second run.

![Write latency over time under faults, for Weir and Cassandra](timeline.svg)
