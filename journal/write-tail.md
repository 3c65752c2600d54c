# What the slowest writes wait for on one machine

## Problem

The write p99 was 7.5 ms in the triple fault and 14 ms while it healed, against targets of 5 and 8.

## Diagnosis

A temporary patch timed each stage of each commit, and each pass. The table is one run of 5 nodes at the fleet's rate on a shared 32-core EPYC guest, under a profiler, with the variants of the next section.
Its p99 was 12 and 17 ms. A figure is the time that a healthy node spent in a stage beyond that stage's first 2 ms, in ms per second. The rows overlap.

| Stage | Healthy | Fault | Healing |
|---|---|---|---|
| Writing and syncing, on a disk that other processes used | 16 | 25 | 35 |
| A pass of the loop | 3 | 15 | 133 |
| A safepoint | 1 | 7 | 20 |
| Waking the loop after a sync | 2 | 5 | 16 |
| Waking the log thread | 0 | 1 | 3 |

No single task dominates the fault's slow passes: background tasks had 37% of their CPU samples, status reports 10% and tree rebuilds 8%.
While healing, background tasks had 48%. These include the completions of `KV.LOCALSEQ`, with which the benchmark checks every copy at that time.

## Options that were rejected

The intervals changed every second, so each row is the median of 12 seconds of that fault.

| Batch interval; commit interval, ms | Median, ms | p99, ms |
|---|---|---|
| 2; 2, the default | 3.4 | 9.6 |
| 2; 0 | 3.3 | 9.4 |
| 0; 2 | 2.9 | 8.9 |
| 1; 1 | 2.5 | 9.0 |
| 0; 0 | 2.0 | 8.0 |

Wrong guess: that the intervals are most of the p99. They are 1.5 ms of it, and save CPU time, so they stay. A commit in each batched pass showed no gain at 1.8 times the rate either, in a noisy run.

Wrong guess: that a pause shrinks with the young generation. With 64 MiB instead of 256, the median pause fell only from 7.1 to 5.5 ms, and their sum tripled. A tenuring threshold of 0 changed nothing.

## Changes

| Change | Reason | Its own gain |
|---|---|---|
| Background tasks get the idle part of the batch interval, and at least a third of a pass. | A slice of twice the foreground's time lets passes grow without a limit once clients need a third of the loop. Below that, the loop slept beside a backlog. | In paired seconds of one noisy run, 6 to 8 per cell: 18.8 to 17.9 and 17.2 to 12.5 ms with the default commits, but 17.9 to 25.7 and 13.9 to 14.0 with a commit per pass |
| A rebuild step has 1,024 keys instead of 4,096, for the same charge. | It was charged a 70th of its CPU time. The full charge would stretch the repair of 250 million keys to about a day. | 9 to 46% of the p99 in those seconds. Under load, a full repair rebuilds 60% fewer trees per second. |
| `-XX:-ClassUnloadingWithConcurrentMark` | A remark pause took 14 to 63 ms. | 0.5 to 1.8 ms on two nodes of the same run. Only a full collection now frees obsolete compiled code; no long run has measured that growth. |
| [Thread policies](loop-priority.md#policies-without-a-privilege) | The loop waited for background threads. | Not measured alone |

## Whole runs

Three alternating pairs of `benchmarks/run burst --duration-factor 0.7`, extended by a healing phase, ran on an idle 32-core EPYC guest. Merges and checkpoints did not have the batch policy yet. All runs kept promises 1 to 5.

| Measure | `9d9b4202` | `0a9ac337` |
|---|---|---|
| Healthy p99, ms | 5.7, 5.7, 5.3 | 4.8, 5.7, 5.6 |
| Fault p99, ms | 8.0, 8.3, 8.8 | 8.0, 7.1, 7.4 |
| p99 in a 3-fold burst, ms | 12.7, 13.5, 13.3 | 10.8, 11.3, 12.4 |
| Read p99 in that burst, ms | 10.1, 10.2, 12.4 | 7.8, 7.8, 8.3 |
| Server CPU per write in that burst, µs | 81, 83, 82 | 77, 72, 79 |
| Healing p99, ms | 12.9, 13.9, 14.7 | 12.3, 10.9, 14.5 |
| Convergence, s | 12.8, 12.0, 11.1 | 10.1, 10.5, 12.1 |
| Trees rebuilt | 3,708, 3,940, 4,087 | 1,547, 1,557, 1,590 |

**The targets of 5 and 8 ms remain missed.** Part of the gain comes from the slower repair. Convergence on a saturated loop, where background tasks now get a third instead of two thirds, was not compared.

## The release against 0.3.0

Three alternating pairs of `benchmarks/run triple-fault --duration-factor 0.67` ran on another such guest, both with the new client. The second run of 0.3.0 missed promise 4; all other promises held.

| Measure | `5bdc0723` | `797839cf` |
|---|---|---|
| Healthy p99, ms | 7.3, 7.3, 6.7 | 8.2, 7.3, 8.5 |
| Fault p99, ms | 12.1, 51.2, 13.4 | 9.5, 7.9, 10.2 |
| Healing p99, ms | 18.6, 33.5, 19.1 | 15.6, 17.9, 17.9 |
| Trees rebuilt | 3,681, 3,394, 3,520 | 2,206, 2,329, 2,204 |
| The machine's CPU seconds, with the start and the read-back | 931, 980, 922 | 1,339, 1,143, 1,361 |

With an earlier client on another guest, 0.3.0 had a fault p99 of 7.4 to 7.8 ms. Whether the guest or the client causes that difference is not known, so these runs may overstate the gain. The last row is not explained either.
