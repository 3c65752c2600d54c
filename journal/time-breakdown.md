# Where the time goes

[full-size.md](full-size.md) has the later runs, on 120 machines and with `benchmarks/fleet`, which replaced the benchmark that this page names.

**This is 12 nodes on one machine, a tenth of the fleet's 120.** No separate machines were available. Writes take 2.3 to 5 times the limit, and healing about 65 times.
At the fleet's rate the nodes mostly wait for their own batch interval. The p99 first passes 50 ms at 2 to 3 times that rate.

## Method

`benchmarks/run time-breakdown` ran three times on b9ca5b11, on an idle AMD EPYC virtual machine with 32 cores, one disk and JDK 25. Figures are medians of those runs.
12 nodes and a spare have 2 cores each, the default client 4, and the sampler 2. The load is 40,000 writes/s of 1 KB JSON with Zipf keys and 3 copies, and 4,000 reads/s: the fleet's rate per node.
In the triple fault, every node repeats a full repair, transfers hang, and each sync of `n2` takes 50 ms longer. All runs passed promises 1 to 5. [0.4.0 ran alternately](cost-of-fixes.md#release-041-on-12-nodes).

| Limit | How it was counted | Value |
|---|---|---|
| One write | A bare 2-of-3 synced write (`benchmarks/topology-probe`) at the same rate, on the same 12 pairs of cores and disk, without batch intervals | Median 1.3 ms, p99 2.1 ms |
| Healing | `n2` lacks about 319,000 keys, by the count of hints. At 1,088 bytes each, they are written once at the disk's 2,000 MB/s, which was measured with 3 s of direct 4 MiB writes. | 0.17 s |
| Write rate | 3 copies of 1,088 bytes at that bandwidth | 610,000 writes/s |

The last two count only the disk, so no real system reaches them. The floor that other benchmarks print, 4.5 and 6.2 ms here, is no limit: its client and servers batch for 2 ms.

## The table

Shares are percent of one thread's time, as the mean of the 11 healthy nodes. They come from `schedstat`, `stat` and samples of `wchan` in `/proc`.
Healing latencies cover 25 s, and healing shares the time until convergence. The benchmark's check of every copy runs then too, and reads stop.

| | Healthy, 15 s | Fault, 60 s | Healing | `n2`, healing |
|---|---|---|---|---|
| **Time** | | | | |
| Write median, ms (times the limit) | 3.0 (2.3) | 3.2 (2.5) | 4.0 (3.1) | |
| Write p99, ms (times the limit) | 7.3 (3.5) | 6.7 (3.2) | 10.6 (5.0) | |
| Read median; p99, ms | 3.4; 6.6 | 3.6; 6.5 | | |
| Until every copy is confirmed, s (times the limit) | | | 11.4 (65) | |
| **Nodes done: 50%; 90%; all, s** | | | | |
| First full rebuild of the hash trees | | 10; 16; **37** | | 37 in the fault |
| Hints of the fault delivered | | | 11; 12; 13 | It held none |
| All older writes received | | | 11; 12; 12 | 12 |
| Transfers to the spare ended | | | 10; 10; 10 | |
| **Event loop, %** | | | | |
| Computing, in user mode | 17 | 21 | 38 | 62 |
| Sending and receiving: at most its kernel time | 5 | 6 | 5 | 6 |
| Waiting for a core | 3 | 4 | 6 | 13 |
| Asleep | 76 | 69 | 51 | 19 |
| **Log thread, %** | | | | |
| On a core | 6 | 6 | 6 | 6 |
| Waiting for a core | 4 | 4 | 5 | 8 |
| Waiting for the disk | 29 | 28 | 31 | 26 |
| Waiting for the next commit | 58 | 57 | 52 | 54 |
| **Other threads, % of a core** | | | | |
| Scans | 0 | 8 | 12 | 22 |
| Other storage threads | 3 | 7 | 8 | 14 |
| Compilers | 6 | 7 | 16 | 28 |
| Garbage collector | 0.2 | 0.4 | 0.9 | 5 |
| All threads, % of the node's 2 cores | 18 | 28 | 43 | 71 |
| **The shared disk** | | | | |
| Written; read, MB/s | 371; 15 | 347; 47 | 396; 147 | |
| Time with a request in flight, % | 74 | 81 | 92 | |
| Syncs per node and second | 476 | 475 | 468 | 433 |

The sleeping loop is waiting out its batch interval of 2 ms. In the healthy phases of the two 12-node runs below, it was parked in 71 and 74% of the samples, and waited for sockets in under 1%.
The log thread's rows leave 3 to 6% unassigned, because its last two are sampled.

## Why the last ones were last

| Last | Reason | Evidence |
|---|---|---|
| Rebuild: `n2`, 21 s after the others | The fault | It was last in all runs, and nearly idle: its loop used 12% of a core, and its scans 1.7% against 7.7%. |
| Hints: `n4` | More work | It was last in all runs, and held the most hints: 55,000 against a mean of 29,000. |
| Catch-up: `n2`, level with its peers | Waiting for one node | Every hint of the fault goes to `n2`, so most nodes end together. It took 34 to 42 MB/s, and its loop ran or waited for a core 81% of the time. |
| Healing writes | CPU | The worst seconds were the first two in all runs, at 18 ms against 9.7. The loops then used 57% and waited for a core 11%, the compilers used 33%, and the generator 2.4 cores. |
| Writes in the fault | No single cause | The worst tenth of the seconds had a p99 of 9.2 ms against 6.3. Compilers used 12% against 7%, and recovery moved 1.5 MB/s against 0.3. The loops and the disk's latency barely changed. |
| Healthy writes | Not diagnosed | The phase's first second, 16 s after the cold start, was among its two worst in every run. The median second had a p99 of 5.6 ms. |

## Beyond the fleet's rate

These ran on 9ba2b786 with `--skip-floor --duration-factor 0.6`. Each step lasts 9 s in the triple fault, and inherits the backlog of the one before. A pair of figures is two runs. "Miss" means that over 1% of the writes failed.

| Writes/s (times the fleet's rate per node) | Accepted, % | p99, ms | Busiest loop, % | Log waits for the disk, % | Disk write, ms | Busiest generator thread, % |
|---|---|---|---|---|---|---|
| **12 nodes,** `--steps 2 3 4 6` | | | | | | |
| 80,000 (2) | 99.997; 99.999 | **537**; 11 | 51; 46 | **77**; 33 | **1.7**; 0.2 | 80; 79 |
| 120,000 (3) | 100; 96.0 | 142; miss | 54; 63 | 41; **76** | 0.5; **3.2** | **95; 90** |
| 160,000 (4) | 96.6; 87.0 | Miss | 58; 65 | 50; 35 | 0.6; 0.3 | **98; 100** |
| 240,000 (6) | 52.6; 57.4 | Miss | 69; 57 | **95**; 63 | **17**; 1.4 | **92; 92** |
| **6 nodes,** `--nodes 6 --client sharded --steps 4 6 8 12` | | | | | | |
| 80,000 (4) | 99.999 | 48 | 67 | 12 | 0.1 | 37 |
| 120,000 (6) | 94.1 | Miss | **84** | 7 | 0.2 | 57 |
| 160,000 (8) | 85.1 | Miss | **90** | 4 | 0.3 | 56 |
| 240,000 (12) | 59.0 | Miss | **90** | 41 | 4.4 | 59 |
| **12 nodes on a0dd66b4,** `--zipf-exponent 1.5 --steps 1 2 3 4` | | | | | | |
| 40,000 (1) | 99.999 | 8.1 | 38 | 31 | 0.2 | 59 |
| 80,000 (2), with 1.2% steal time | 99.999 | 274 | 59 | 43 | 0.4 | 83 |
| 120,000 (3) | 99.999 | 18 | 69 | 35 | 0.2 | **95** |
| 160,000 (4) | 94.7 | Miss | **88** | **68** | **2.5** | **98** |

- **Only promise 4's p99 broke.** No run lost a write or gave a wrong answer. The slowest write had its result after 1,916 ms, most failures were `OVERLOADED`, and the replicas converged in 14 to 21 s.
- **With 12 nodes, the machine saturates first.** The shared disk stalls at varying times, and one thread of the generator's process is full from 120,000 writes/s. The best step accepted 155,000 writes/s, a quarter of the limit.
- **With 6 nodes, the event loops saturate,** between 4 and 6 times the fleet's rate. At 6 times, a loop runs 83% of the time and waits for a core 12%, while the compilers take 35% of a core.
  Overload also adds work: a node's traffic from peers rises from 2 to 32 and then 59 MB/s, which fits clients that fall back to coordinators. The accepted rate still rises, to 141,000 writes/s.
- **More skew loads one loop more:** the busiest used 69% at 120,000 writes/s, against a mean of 44%. Three nodes needed 167 to 169 s for their first full rebuild, and the others at most 23 s; that was not diagnosed.
  An earlier such run on 9ba2b786 also kept every promise at the fleet's rate and lost nothing, but a timeout ended it before it printed its steps.

## Not measured

- Separate machines, a real network, and a disk per node. [Older runs](scale.md#results-of-the-last-runs) on 120 busy machines had a fault p99 of 66 to 506 ms, beside a floor of 29 ms on the median generator. They have no such breakdown.
- More data: a node held under 1 million keys at the fleet's rate, so these rebuild times say nothing about 30 TB. Rebuilds have no counted limit.
- The stages of one request. Shares are of threads' time, and completion times have a resolution of 1 s. [An earlier patch](write-tail.md#diagnosis) timed the stages.
- In the three main runs, collection pauses and what the sleeping loop waits for. The sampler had a bug in each, since fixed. In the skewed run, pauses took 0.2% of the time at the fleet's rate, and 1.7% at 4 times that.
- The sampler's own cost. It asks for each node's metrics and the cluster's status once a second.
- Warm nodes. Each run lasts about 2 minutes, so the compilers' share is higher than in service.

## What stands in the way of twice the limit

| Aim | Now | Obstacle | Measurement |
|---|---|---|---|
| Median of 2.6 ms | 3.0 to 4.0 | The batch and commit intervals of 2 ms, which save CPU time | The loop sleeps 69 to 76% of the time, and a sync blocks for only 0.6 ms. [Without the intervals](write-tail.md#options-that-were-rejected), an earlier build's median fell from 3.4 to 2.0 ms. |
| p99 of 4.2 ms | 6.7 to 10.6 | Those intervals, and then background work on the one loop and its 2 cores | Removing the intervals took only 1.6 ms from that build's p99. From healthy to healing, the loop's CPU time and its wait for a core double, and the median second's p99 goes from 5.6 to 9.7 ms. |
| Healing in 0.35 s | 11.4 | One node takes all missed keys through its one loop | `n2` gains about 28,000 keys/s beside 10,000 new copies, with its loop asleep only 19% of the time. The disk could take them over 50 times as fast. |
| 305,000 writes/s | 155,000 at best | On this machine, the disk and the generator; then the loops | The disk gets 7.7 to 9.3 KB per write, where 3.3 are needed; the sources were not separated. Six loops are full at 141,000 writes/s, or 23,500 per node. |
