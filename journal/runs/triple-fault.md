# The triple fault with direct requests

The method is in [performance-0.4.1.md](performance-0.4.1.md#method). "New" is 5caf8d0 and "release" is 30fd6d2. The rows are in the order of the runs, and merge all generators.
The new build's compilers ran at nice 7 on 120 nodes and in the first run on 12, and unintentionally at nice -4 in the later ones. The launcher now uses 0.

## 12 nodes of 16 GB

| Build | Healthy p99 | Fault p50 | Fault p99 | Fault p99.9 | Worst partition | Fault read p99 | Healing p99 | Writes missed in the fault |
|---|---|---|---|---|---|---|---|---|
| Release | 60 | 18.6 | 47 | 70 | 68 | 76 | 66 | 0 |
| New, started late and mostly without the cache | 100 | 9.6 | 47 | 88 | 95 | 153 | 29 | 10 |
| Release | 61 | 17.9 | 46 | 69 | 64 | 74 | 62 | 0 |
| New | 17 | 9.1 | 38 | 83 | 90 | 52 | 33 | 11 |
| Release | 60 | 19.2 | 44 | 62 | 57 | 71 | 75 | 0 |
| New | 17 | 8.8 | 33 | 67 | 68 | 43 | 26 | 10 |

The late run also failed 5% of its healthy phase's reads, while its nodes caught up. The missed writes, of 2.4 million, got `UNAVAILABLE` well before their deadline.
The generator keeps no error text. The guess is that they were out-of-order reports whose refusal was not final.

One more pair killed a node 5 s into the fault, started it 10 s later, and tripled the rate for 10 s from 20 s on.

| Build | Restart p99 | Burst accepted | Burst p50 | Burst p99 | Next 30 s p99 |
|---|---|---|---|---|---|
| New | 77 | 91.3% | 238 | Missed | 101 |
| Release | 67 | 100% | 58 | 309 | 62 |

Seven empty clusters then ran that burst with the new build, once on each path and in alternating order. A cell is the mean of the two generators' accepted shares.

| Path | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Direct, % | 62.7 | 86.6 | 83.7 | 82.7 | 83.8 | 91.9 | 85.7 |
| Coordinated, % | 100 | 99.5 | 100 | 100 | 99.3 | 99.6 | 100 |

**The direct path causes the refusals.** The two generators of a cluster differed by up to 32 points, which suggests that their 2-core machines cannot
send 210 MB/s through the tunnels. That was not confirmed. The client should return to coordinators while its output is backlogged.

## 120 empty nodes

| Build | Clients | Healthy p99 | Fault p50 | Fault p99 | Fault p99.9 | Fault read p99 | Healing p99 | Client cores | Writes missed in the fault |
|---|---|---|---|---|---|---|---|---|---|
| Release | Sharded | 43 | 18.7 | 49 | 75 | 83 | 52 | 11.9 | 0 |
| New | Sharded | 30 | 8.4 | 26 | 51 | 34 | 25 | 12.3 | 0 |
| New | Sharded | 21 | 7.7 | 22 | 46 | 29 | 42 | 12.2 | 0 |
| New | Unsharded | 283 | 37.9 | 212 | 389 | 463 | 216 | 17.0 | 1,118 |
| Release | Unsharded | 111 | 38.9 | 110 | 220 | 258 | 120 | 15.8 | 0 |
| New | Unsharded, coordinated | 212 | 32.0 | 100 | 152 | 195 | 109 | 12.4 | 0 |

The third run healed for 62 s beside the convergence check, and read all 40 million keys back. In the second, the generator whose slots include the slow node had a fault p99 of 50 ms.
The first two rebuilt 115,740 and 38,705 trees. Their server processes used 0.46 and 0.48 cores when healthy, and 0.64 and 0.56 in the fault.
Over the whole run, with its cold start, the unsharded runs had 959,000, 339,000 and 310,000 errors.

**Direct requests are a regression for unsharded clients of a large cluster on this network.** Such a generator makes 27,000 socket writes/s, against 6,000 when sharded.
The default was chosen from 12 nodes, before this was measured. The client should choose the path from its own batch sizes, and does not yet.

## With the client's fallback and the yielding scheduler

"New" is 73bcd984, and 889e9a12 in the last run on 120 nodes. The generators have 4 cores. The rows are in the order of the runs, and merge all generators.

Each 12-node run started from a snapshot of 12 million keys per node, which the release had written and the new build had migrated. No repair ran in the healthy phase.

| Build | Healthy p99 | Fault p50 | Fault p99 | Fault p99.9 | Worst partition | Fault read p99 | Healing p99 | Trees rebuilt | Writes missed in the fault |
|---|---|---|---|---|---|---|---|---|---|
| Release | 36.6 | 16.6 | 48.1 | 77 | 81 | 81.9 | 61.7 | 768 | 0 |
| New | 10.5 | 7.1 | 18.7 | 34 | 29 | 18.4 | 25.1 | 731 | 0 |
| Release | 37.9 | 16.1 | 47.1 | 71 | 76 | 78.9 | 55.0 | 730 | 0 |
| New | 14.8 | 7.5 | 21.3 | 48 | 81 | 21.0 | 27.5 | 618 | 1 |
| Release | 48.9 | 16.8 | 40.7 | 61 | 54 | 68.6 | 55.0 | 702 | 0 |
| New | 13.5 | 6.8 | 17.5 | 28 | 31 | 18.6 | 18.9 | 814 | 1 |

Neither release reaches 64 trees on every node in 60 s at this size: the mean is 52 to 68. An earlier pair is void, because its generators started before the servers.

The 120 nodes started empty, and ran a full repair during the ramp.

| Build | Clients | Healthy p99 | Fault p50 | Fault p99 | Fault p99.9 | Worst partition | Fault read p99 | Healing p99 | Client cores | Trees rebuilt | Writes missed in the fault |
|---|---|---|---|---|---|---|---|---|---|---|---|
| New | Sharded | 16.8 | 6.5 | 15.0 | 23 | 28 | 19.5 | 14.5 | 11.0 | 124,674 | 8 |
| Release | Sharded | 32.1 | 17.3 | 43.8 | 69 | 94 | 77.3 | 43.8 | 9.6 | 131,309 | 0 |
| New | Unsharded | 85.0 | 33.3 | 95.2 | 135 | 139 | 154.6 | 107.0 | 13.1 | | 3 |
| New | Sharded | 17.5 | 7.1 | 17.5 | 29 | 47 | 22.1 | 23.6 | 11.1 | 126,433 | 8 |

The unsharded clients sent 28% of their requests directly, and had 46,298 errors in the cold ramp. No run read its writes back.

**The last run broke promise 3.** It healed for 62 s beside the convergence check. After 60 s, 6,831 of 83.7 million copies were behind, and the examples of both generators that saw any name the node whose disk had been slow.
That node lacked 329,000 keys when the fault ended. An earlier build had confirmed all copies after 28 s. The nodes' logs were not kept. The suspects are the cool-down of a node that is far behind, the spare hints that are no longer
offered, and the full repair that was still queued.

Two runs of 889e9a12 on 12 empty nodes then converged in 39 s with the default settings, and in 42 s without that cool-down. So the cool-down is probably not the cause, and the margin after this fault is small at any size.

## Summary for release 0.2.0

The 120 nodes start empty, and ran twice with 0.2.0 and once with 0.1.0. The 12 nodes start each run from the same 15 GB each, and ran three times with each release.

| Nodes | Measure | Target | Measured | 0.1.0 | Result |
|---|---|---|---|---|---|
| 120 | Writes accepted in the fault, % | 99.99 | 99.9999 | 100 | Met |
| 120 | Healthy write p99, ms | 20 | 17 to 18 | 32 | Met |
| 120 | Fault write p99, ms | 20 | 15 to 18 | 44 | Met |
| 120 | Fault write p99.9, ms | 50 | 23 to 29 | 69 | Met |
| 120 | Healing write p99, ms | 20 | 15 | 44 | Met |
| 120 | The same over 62 s, beside the convergence check, ms | 20 | 24 | | Missed |
| 120 | Worst partition's fault p99, ms | 50 | 28 to 47 | 94 | Met |
| 120 | Fault read p99, ms | 20 | 19 to 22 | 77 | Missed once |
| 120 | Copies still behind 60 s after the fault, of 84 million | 0 | 6,831 | | **Missed** |
| 12 | Writes accepted in the fault, % | 99.99 | 99.9999 | 100 | Met |
| 12 | Healthy write p99, ms | 20 | 11 to 15 | 37 to 49 | Met |
| 12 | Fault write p99, ms | 20 | 18 to 21 | 41 to 48 | Missed once |
| 12 | Fault write p99.9, ms | 50 | 28 to 48 | 61 to 77 | Met |
| 12 | Healing write p99, ms | 20 | 19 to 28 | 55 to 62 | Missed twice |
| 12 | Worst partition's fault p99, ms | 50 | 29 to 81 | 54 to 81 | Missed once |
| 12 | Fault read p99, ms | 20 | 18 to 21 | 69 to 82 | Missed once |

**The one convergence check on 120 nodes broke promise 3**, on the node whose disk had been slow. The cause was not isolated. On 12 empty nodes, that check passed after 39 s.
Both releases rebuilt about as many trees. The 20 clients together used 11.0 cores instead of 9.6, and sent 1,420 MB/s instead of the 495 MB/s of coordinated requests.
