# The client's choice of path and batch size

## Problem

Direct requests were worse than the previous release in two cases: a burst to 3 times the rate lost 8 to 37% of its writes, and a client that
writes to all 120 nodes had twice the p99. The guess was that a 2-core gateway cannot send 210 MB/s.

All figures are from 12 two-core virtual machines and two generators, whose hosts took up to a third of a core as steal time. Their tunnel runs ahead of
every other process. A temporary build printed the client's queues each second, and switched paths within one run.

## Where the burst was lost

It was not the link. On the 2-core generator the client's I/O thread ran 39% of the time and waited for a core 61%. Its 5 ms timer was 17 to 31 ms late, TCP's round trip was
9 to 15 ms, and no send window had more than 65 operations waiting. The refusals came from the submission queue. The profile was flat: 35% for starting requests, 28% for replies and 23% for socket writes.

| 60,000 writes/s per generator, no fault, one run | 2 cores: accepted, %; p50; p99 | 4 cores: p50; p99 | One server's busy cores |
|---|---|---|---|
| Three copies | 60; 422; missed | 11; 65 | 0.65 |
| Two copies, and the primary forwards the third | 89; 219; missed | 12; 59 | 1.04 |
| Coordinated | 100; 23; 61 | 18; 59 | 1.12 |
| Three copies, batches of 6 ms instead of 2 | 61; 451; missed | 14; 65 | 0.73 |

The servers got a fifth fewer writes in the rows with refusals. Two copies cost them nearly as much as coordination and did not save the client, so that path was not built.
Coordination is the only remedy for a starved client, and the worst one for starved servers. So the signal must tell the two apart.

## Many connections

Ten connections per node gave each client the 120 connections, and each server the 20, of the large cluster. Each cell is the write p99 in ms of one 6 s phase, at 20,000 writes/s.

| Path and flush interval | 2 cores | 4 cores |
|---|---|---|
| Direct, 2 ms, as before | 151, 102, 138 | 46, 58, 34 |
| Coordinated, 2 ms, as in the previous release | 107, 94, 69 | 44, 51, 45 |
| Direct, 8 ms | 120, 89 | 39, 33 |
| Adaptive | 88, 95 | 34, 35 |

Once each batch has a request, three copies need no more packets than one. So the interval rises first, and in proportion to the connections.

## Options

| Option | Result |
|---|---|
| Compare the latencies of both paths | Reasoned only. Both wait in the queue that the direct one causes. |
| The loop's utilization | Reasoned only. It was 90% on a generator with a median of 11 ms, because a busy loop batches by itself. |
| The age of unread requests, or a `PING` | Reasoned only. Saturated servers raise both, and would get the path that costs them more. |
| **The timer's lateness, and probes less their wait inside the node** | Chosen. |
| One smoothed delay for both signals | Against a modelled link the share oscillated, down to 0.17 where 0.5 fits. A queue integrates, so the link got its own proportional and integral control. |
| One flush time for all connections | 120 socket writes in a row made the timer late, which held the interval at its maximum: p99 49 to 67 ms per second on 4 cores, against 29 to 38. |
| Coordinators from a lateness of 3 or 4 ms | A 4-core client at 60,000 writes/s reaches that, and diverted up to 40% to saturated servers. The limit is now 7 ms. |

## Amplifiers

With the client relieved, the servers' loops were the limit, and the client added to their load.

- It hedged direct attempts after at most 50 ms, and so sent its whole budget of 5% to coordinators, which asked the same replicas. The delay is now 6 times the
  average. With fewer copies for fallbacks and the higher limit above, the burst's median fell from 49 to 18 ms and its p99 from 215 to 150, in one run each.
- Copies pass a closed window, so they kept it closed to hedges and writes with a context. Those waited for 950 ms and were refused. They now have their own room.

## Results

Each run is the triple fault on an empty cluster. A node is killed after 5 s and started 10 s later, and a 3x burst of 10 s follows 5 s after that.
"Before" is this release without these changes and [the fallback](direct-fallback.md). The new builds also have that day's server changes. A cell is the write p99 in ms, in the order of the runs.

| Generator | Build | Healthy | Fault | Node down | Restart | Burst | Accepted in the burst, % |
|---|---|---|---|---|---|---|---|
| 4 cores, beside another such | 0.1.0 | 35, 32 | 38, 44 | 53, 44 | 51, 41 | 248, 668 | 100 |
| | New | 11, 11 | 17, 16 | 20, 19 | 15, 15 | 161, 144 | 100 |
| 4 cores, beside the 2-core one | 0.1.0 | 33 | 35 | 46 | 41 | 293 | 100 |
| | Before | 20, 11 | 40, 16 | 78, 31 | 41, 27 | Missed, 121 | 97.7, 99.999 |
| | New | 11, 15, 14, 14 | 17, 19, 23, 18 | 23, 23, 28, 23 | 16, 19, 21, 18 | 140, 317, 182, 111 | 99.999 to 100 |
| 2 cores | 0.1.0 | 32 | 35 | 56 | 57 | 393 | 100 |
| | Before | 38, 57 | 53, 81 | 104, 105 | 55, 62 | Missed | 77, 52 |
| | New | 59, 52, 78, 52 | 65, 82, 87, 72 | 93, 86, 92, 144 | 39, 58, 59, 51 | 459, then missed | 100, 97.8, 91.6, 90.2 |

The first two rows are one run each, with both generators. The last two new runs ended the direct share at a lateness of 11 ms instead of 13, which gained nothing and was reverted.

- **The 2-core generator is still worse than with 0.1.0.** At the fleet's rate its timer is late by less than the 7 ms at which it changes paths. A limit of 4 ms gave 41, 60, 70 and 59 ms and
  accepted the whole burst, in one run. In its two worst bursts 99% of the requests were coordinated, and the loop still fell behind. The likely causes, which were not isolated,
  are the compilation of a path that had hardly run, and the selection of recipients for requests that are then coordinated. A limit that follows the nodes' own queues was not built.
- **The burst misses 40 ms everywhere.** Ten nodes store the copies of twelve, and their loops run 55 to 60% of the time and wait for a core 30%. The first 3 s had a p99 of 40 to 80 ms. It rose
  once the returning node pulled and the checkpoints began. A run with an eighth of the background floor was spoiled by steal time.
- With one generator's link limited to 1 Gbit/s, it sent 117 MB/s in the burst and had every write accepted, with a p99 of 473 ms.
- In a closed loop of 4,096 writes, one generator reached 92,000 to 112,000 writes/s, and 81,000 to 110,000 when forced to stay direct.
- In a run whose 4-core generator had 0.7 to 1.4 cores of steal time, the healthy p99 was 254 ms and the burst lost 2.3%. The link's target then fell from 15 to 10 ms.
