# Running on 120 machines

The method and the current figures are in [runs/scale.md](runs/scale.md).

## The first run collapsed

Twelve machines served 3,333 writes/s each with a p99 of 29 ms. With 120 machines at the same rate per node, and no fault,
5.6% of writes were refused and most seconds had no finite p99. One node had 441 peer connections, with similar traffic to
every other node, although placement gives it 10 replication peers. The network tunnels took 0.85 of its 2 cores.

| Cause | Fix |
|---|---|
| The Java client preferred any healthy member to a cooling replica. Under load it cooled many nodes briefly, so requests went to coordinators that held no copy. Their traffic to distant peers was too sparse to batch, which cost CPU and cooled more nodes. | A non-replica is used only if the remaining replicas are silent, disconnected or full (`CoordinatorRouterTest`). |
| The first ring dealt partitions to nodes in turn, so every slot range touched every node. `--shard-by-slot` did nothing: each generator sent 278 writes/s to each node, about one per packet. | Consecutive partitions share a first replica (`PlacementSolverTest`). |

With both fixes the same load had no miss, a p99 of 34 ms, and 11 busy connections on that node. The fixes were measured
only together, so their shares are unknown, and so is the cost of clients that each write to all nodes.

My first guess was that `KV.MGET` fanned out from one coordinator. The client already splits it by node. Counting segments per
connection found the cause in one step.

## Only reasoned about

| Option | Why not |
|---|---|
| A batch interval of 4 ms | It halves the packets at best, adds about 4 ms to each write, and leaves the feedback loop in place. |
| Never use a non-replica | A client that reaches no replica could no longer write through fallbacks. |
| Shard the generators by first replica | It would help the benchmark and no other client. |
| A smaller additive increase in the scheduler | Repair ran in bursts of up to 26 MB/s and raised the median from 14.6 to 17.2 ms. This is the next thing to try for the 20 ms target. |

## Convergence without the spare copy

With `hint.spare_copy=false`, the sick node of a mixed run missed the 60 s limit. A second run had two sick nodes, one in a part
of the ring with the setting on. That one converged in 37 s; the other was still fetching after 44 s, at about 16 MB/s, and still
behind after 80 s. On one machine the setting had made no such difference ([hints.md](hints.md)). The two nodes were on different
machines, and this is one pair. Whether CPU, round trips or the recovery rate limits the pull was not measured.

## Status at 1,000 nodes

`weir status` asked every member at once and waited 1.5 s. At 1,000 processes it timed out or reported running nodes as down,
probably because one small node cannot finish 1,000 handshakes in that time.

| Option | Outcome |
|---|---|
| Direct calls, 32 at a time | Reasoned only. The node still ends with 1,000 connections, and each silent node holds a slot for 1.5 s. |
| A tree of fan-out 10 | Reasoned only. It has 3 levels, but every queried node needs its own set of new connections. |
| Reports gossiped continuously | Reasoned only. Every node would pay all the time for 1,000 reports. |
| Shortest paths of the view overlay | Chosen. The connections exist, and relays forward reports without decoding them. |

A relay pings each child beside the request. Without the ping, a stopped child looks like one that waits for its own children, and
`repair verify` waits for minutes. A repeated request joins the running one, since bypasses would otherwise double at each level.
A missing report no longer means `down`: the peers' heartbeats decide. With a third of 1,000 simulated nodes without power, the
status named exactly those in 2.7 s.

## Idle cost

120 small processes on one 8-core VM. The old build (e98a589) saturated the VM while idle, so its CPU figures are lower bounds.
One run of each, on the same VM per partition count; the changes were measured only together.

| Per node | 2,048 partitions: old | new | 16,384 partitions: old | new |
|---|---|---|---|---|
| Idle CPU, % of a core (about 6.5 is saturation) | 5.9 to 6.4 | 4.1 to 4.2 | 6.5 | 5.6 to 6.4 |
| Packets/s | 336 | 200 | 353 to 375 | 219 to 240 |
| `cluster start` | 95 s | 91 s | 167 s | **214 s** |
| `GET /v1/status`, three calls | 0.82, 0.35, 0.13 s | 0.19, 0.12, 0.14 s | 2.2, 0.56, 0.66 s | 0.86, 0.44, 0.45 s |
| Accepted of 2,000 writes/s | 81% | 80% | generator out of memory | VM out of memory |

`cluster start` now includes init's wait for full service, which may explain the slower start.

I expected timers that scan all partitions. The profile is flat instead: 36% in the event loop's own wake-ups and socket reads, 9% in
socket writes, and no other Weir method above 5%. A node pays for the number of its wake-ups and packets. With 410 replicas, the
exchange and its scheduler steps rise to about a fifth.

| Change | Reason |
|---|---|
| Heartbeats every 300 ms, and every 100 ms while the disk is stalled or failing | They were 101 of 166 frames/s. The cost: a pause of 0.7 s, not 0.9 s, can make an idle peer unreachable. |
| Periodic timers share a grid | Each of about ten timers woke the loop on its own. |
| A connection acknowledges input after a whole tick | Otherwise the rarer heartbeats would each draw an acknowledgement. |
| The small footprint uses Netty's pooled allocator | The default one allocated and zeroed a 128 KiB buffer per read: 3% of the profile. |

Work that grew with the cluster was found by reading, and its gain was not measured:

| Work | Now |
|---|---|
| The connection tick visited 3 links per member, 4 times a second | Connected links only |
| Each view compared the owners of all partitions twice, and searched all for transfers | A reference comparison, and the changed partitions |
| The hint horizon sorted all members in each round | Once per membership change |
| The Java client fetched `CLUSTER SLOTS`, 3.6 MB at 16,384 partitions, every 10 s and after each cool-down | `CLUSTER SLOTTABLE`, 0.2 MB |
| The convergence check asked for each partition's replicas every 3 s | Only after the epoch has changed |

Still proportional to the cluster: the copy of the placement array per view, two passes over the members per round on the metadata
leader, one entry of repair times per partition, and `cluster init`, whose node connects to all others once. `weir bench` asks every
node for `INFO`.

## More partitions by default

The default leaves 12 replicas per node after a 20-fold growth, or at 1,000 nodes. `PlacementSolverTest` grows rings of 3 to 11 nodes 20-fold, and finds every node within 10% of the mean.

| Nodes | 3 | 6 | 12 | 30 | 120 | 1,000 |
|---|---|---|---|---|---|---|
| Partitions in 0.3.0 | 256 | 256 | 512 | 1,024 | 4,096 | 16,384 |
| Now | 256 | 512 | 1,024 | 4,096 | 4,096 | 16,384 |

**Wrong at first.** I assumed that balance needs 20 replicas per node, so 400 to 800 at the start, and kept the old default for the cost below. With 12, a node starts with at most 480.
The number of run files does not change, since the partitions of a window share them. The number of runs in them is proportional, and was not measured. The process tests pass their own counts.

`benchmarks/run fleet-cpu --nodes 5 --duration-factor 0.3` ran alternately, twice each, with 21 to 23% of steal time. That is too noisy to size the cost.

| Partitions | Replicas per node | Event loop, µs per write: healthy | In the fault | Write p99 in the fault, ms |
|---|---|---|---|---|
| 256 | 154 | 154, 135 | 177, 178 | 87, 100 |
| 1,024 | 614 | 159, 159 | 185, 185 | 111, 125 |

Three empty nodes had caught up after 13 s with 256 partitions and after 48 s with 4,096. One then used 114 and 308 ms of CPU time a second, in one run each. With 4,096, choosing a partition to collect was 20% of its Java profile, and sampling
the sync lag 15%. The first now ends early if no key is due, and the second runs every 2 s instead of every 250 ms. The table includes both changes, whose own gain was not measured. The exchange still sends a cursor and
a summary for each idle partition every second, and a catch-up still syncs each by itself.

A later profile of an idle node with 4,096 replicas was flat. Listing the partitions with data for the handoff had 11%, the polls of maintenance 7%, the ticks of queued watermark syncs 6%, and the exchange about a sixth.
Caching that list would be the next step. The cost per write of the new default was not measured.

## Durability on separate machines

A power loss here kills the processes and drops unsynced writes from the data disk.

- **All nodes at once** (commit 280da43, 6 machines, closed loop at about 65,000 mixed writes/s). After the power loss one
  node was destroyed. 638,321 keys were read back, and none was lost.
- **Random faults for 10 minutes** (13 machines, before the two fixes). Nothing was lost; the figures are in the docs.

## Small nodes under load

32 small processes and one unsharded generator on an 8-core VM, which is the density of 1,000 processes on 120 machines. One run each,
20 s after 40 s of ramp. Every write of those phases was accepted.

| Writes/s per node | p50 ms | p99 ms | Cores used | CPU µs/write |
|---|---|---|---|---|
| 100 | 11 | 37 | 6.6 | 2,083 |
| 400 | 49 | 150 | 7.3 | 573 |

Four times the load took a tenth more CPU, so wake-ups dominate at these rates, as they do when idle.

## Figures of the first series

These precede the work on status, convergence, overload and CPU per write. There were 12 generators, and each stopped when its own
convergence check ended. The mixed runs had `hint.spare_copy=false`.

| Servers, workload | Phase | Writes accepted | p50 ms | p99 ms | p99.9 ms | CPU µs/write | Converged within |
|---|---|---|---|---|---|---|---|
| 12, latest (one of 2 generators) | healthy | 100% | 12.9 | 28.7 | 45.6 | | |
| | fault, 60 s | 100% | 19.6 | **61.4** | 94.2 | | 13.0 s |
| 120, latest | healthy | 100% | 14.6 | 33.8 | 52.5 | 122 | |
| | fault, 120 s | 100% of 48 million | 17.2 | 42.5 | 61.4 | 181 | 13.6 s |
| 120, mixed | healthy | 100% | 14.4 | 36.9 | 56.1 | 140 | |
| | fault, 120 s | 100% of 48 million | 17.3 | 39.4 | 56.8 | 210 | **not in 60 s** |
| 120, mixed, 2 sick nodes | healthy | 100% | 14.6 | 34.8 | 52.0 | 134 | |
| | fault, 120 s | 100% of 48 million | 17.8 | 43.3 | 62.7 | 211 | 37 s and **not in 80 s** |

- No run lost a write or returned a wrong answer. The first mixed run read 48 million keys back.
- Promise 4 (p99 under 50 ms) holds on 120 servers, and **not on 12**. With the latest workload on 120, the sick node's keys had a
  p99 of 57.9 ms and the worst partition 81.9 ms. No run meets the goal of a 20 ms p99, even without faults.
- **Promise 3 fails in both mixed runs with `hint.spare_copy=false`, which is not the default.** The sick node had missed about 600,000 new keys.
  Of 8.2 million sampled copies, 4,965 were behind after 60 s in the first run, and 3,679 after 80 s in the second.
- In the second run, 32 neighbouring nodes had `hint.spare_copy=true`, and the sick node among them converged in 37 s: it received
  about 26 MB/s of hints, while the other pulled about 16 MB/s. That run had no read-back.
- The history workload alone was not run.

| Offered writes/s | Accepted | p50 ms | p99 ms | CPU µs/write |
|---|---|---|---|---|
| 400,000 | 100% | 14.2 | 30.9 | 111 |
| 600,000 | 100% | 15.1 | 35.3 | 87 |
| 800,000 | 100% | 15.8 | 41.0 | 66 |
| 1,000,000 | 100% | 17.2 | 55.0 | 64 |
| 1,200,000 | 99.994% | 19.3 | 68.1 | 58 |

Twelve nodes restarted at once: 99.998% of the writes accepted, a p99 of 58 ms, and 99.87% of the reads answered, over a longer window
than in the second series. The 1,000 processes ran without load, 8 or 9 on each 2-core machine:

| Measure | Result |
|---|---|
| `cluster init`, 16,384 partitions | 27 s, with the 5 voters still unconfirmed |
| A ring change, from the request | 966 nodes within 3 s. The other 34, on 4 machines, were seen within 10.6 s; their pollers may have started late. |
| Memory | About 120 MB of RSS per node |
| CPU, a minute after the start | 64% and 83% of two sampled machines, tunnels included, plus steal. The cause was not profiled. |
| `weir status` | **Unusable.** One call timed out after 10 s. Another reported running nodes as down, and 99% of the partitions as unavailable. |

## The second series

The builds were `c00ea48` and `b37ed55`. The generators of the restart run and the second history run also had the change of `63859e8`.
The zone cut, the replaced machine, 12 added nodes and the mixed workload on 120 servers were not repeated.

### The convergence check slowed what it measured

I added `--convergence-node` to read every copy on the sick node, and the first history run failed promise 3 with it. The node had missed
1.1 million keys, gained about 15,000 a second beyond the load, and had 0.2 to 0.3 of its 2 cores idle. Its key count was still catching up when
the load ended. The checker repeated each failed read at once, with up to half of its rate, and never got far beyond its sample.

With a backoff on failing retries, 40% of the read rate and the sample alone, another sick node gained about 22,000 keys a second and
converged in 40 to 46 s. Its key count returned to the rate of the load at the same time, which supports the sample. The three changes were measured only
together, on different machines, and the server did not change. That node was short of CPU too: 0.85 cores in Weir, about 0.75 in the tunnels and the kernel.
Its profile is flat: 58% in the event loop, 11% in value reads, 8% in checkpoints. So the margin for new keys is about a third.

Reading all 2 million copies of one node within 60 s is too much for these machines. On 12 servers the full check of 700,000 copies took 63 s.

### A stall of the network during the second history run

I destroyed the 110 machines of the 1,000-node run while this run was in its fault phase. Both used the same tunnel network.

| Interval | Round trip p99 (max) ms | Cool-downs | TCP retransmissions per 5 s | Write p99 of each second, ms |
|---|---|---|---|---|
| The first 45 s of the fault | 9 to 12 (39) | 25 | 300 to 1,400 | 29 to 49 |
| The 5 s with the removal | 98 (331) | 927 | 10,000 | up to 659 |
| The next 35 s | 16 to 26 (190) | 70 | 1,900 to 6,800 | 40 to 152 |
| The last 35 s | 11 to 15 (47) | 3 | 700 to 1,300 | 33 to 50 |

Every write was accepted. I did not separate how much of the slow recovery was the network's, and how much the hints and repair that the
cool-downs caused. The run counts as a miss. Late in it the p99 alternates by about 8 ms with a period of 2 s, which is how often the fault script
starts a repair; that cause was not confirmed.

### Attempts to lower the p99

No default changed. The table of intervals is in the docs.

| Attempt, on 12 servers | Result |
|---|---|
| No client batch delay, after each of the 6 interval runs | p50 9.3 to 17.4 ms against 11.0 to 15.8; p99 32 to 42 ms against 28 to 50. No consistent difference. |
| Scan, checkpoint, compaction and C2 threads at nice 19, in alternate 5 s of a fault | Mean p99 of a second: 49 ms against 52. Within the noise. |
| The scheduler's additive increase at 1 MiB, 256 KiB and 64 KiB, for 10 s each in turn | 43, 39 and 47 ms. Invalid: my 30 s cycle equals the checkpoint interval. The whole 150 s fault had a p99 of 45.3 ms, and its convergence check was inconclusive (42 to more than 65 s). |

During the fault a server's profile has 54% in the event loop, 15% in index scans, 11% in the log and 10% in C2.
With the default intervals a server uses 0.4 cores, and the tunnels 0.65. A network with a shorter tail was not available.

### Density for 1,000 nodes

120 small nodes, 100 writes/s each unless noted:

| Processes per 8 cores | Healthy p99 ms | Fault p99 ms | CPU µs/write, healthy |
|---|---|---|---|
| 15, just started, overwrites, at 100, 200 and 400 writes/s | 49, 48, 71 | | 2,777; 1,445; 764 |
| 15 | 33 | 63 | 2,532 |
| 10 (chosen) | 28 | 35 | 2,683 |

A small node used a quarter of a core at any of these rates. The 1,000-node run shared the hosts with the 120-server cluster, 1,200 cores in all.
Its median machine matched the 120-node run, at 4.6 ms in the coordinator against 3.9, but the two worst took 16 and 31 ms, with 2.8 and 3.5 of 8 cores stolen.
It was not repeated on other machines.

## The third series

No history run on 120 servers had met promises 3 and 4 together, so I planned two identical runs in advance, and no third. They used `240b02d`,
new machines, empty data directories and the same sick node. No machine joined or left the network during them. The check was
`--convergence-share 0.0625 --convergence-node NAME --convergence-rate 360000`.

| Measure | History 3 | History 4 |
|---|---|---|
| Writes accepted in the healthy, fault and healed phases | 100% | 100% |
| Write p99 ms: healthy, fault, healed | 38.1, 42.0, **57.1** | 32.1, 40.2, **69.6** |
| Worst second's p99 ms: healthy, fault, healed | 64, 60, 81 | 48, 57, 119 |
| CPU µs/write: healthy, fault, healed | 143, 216, 190 | 133, 211, 212 |
| Slowest reply | 618 ms | 864 ms |
| Keys read back, with none lost | 101,896,063 | 101,896,556 |
| Promise 3 | **Inconclusive** | **Inconclusive** |
| Generators that finished their check, and the last of them | 18 of 20, at 55.1 s | 18 of 20, at 48.7 s |
| A copy was last seen behind at | 48.6 s | 47.3 s |
| Copies confirmed by 65 s, of about 16.3 million | 15,000,250 | 14,955,730 |

### The check could not finish at the rate that I chose

I took the rate of history 2, instead of history 1's 900,000, to limit the load on the sick node, and computed 16.3 million ÷ 360,000 = 45 s. That was wrong.
Each generator gets a twentieth of the rate, but with `--shard-by-slot` two of them own over 90% of the sick node's keys. Each of those had about 1.55 million
copies to read, which takes 86 s at 18,000 a second, so no server could have passed. They confirmed 0.9 million each. I saw this when the second run had
started, and left it as planned.

A pass needs a rate of at least 520,000, plus the retries. Whether the sick node then converges in time was not measured: it had only 0.13 to 0.3 cores idle
during the catch-up of history 3.

### Key counts

The sick node's `weir_store_keys` is separate evidence, because nearly every history write is a new key. The deficit is its count before the fault, times the
median growth of the other nodes, minus its count. It is an estimate, good to a few thousand keys, so it cannot show that every copy arrived.

| Seconds after the faults end | 0 | 10 | 20 | 30 | 40 | 45 | 50 | 55 | 60 |
|---|---|---|---|---|---|---|---|---|---|
| Deficit in thousands of keys, history 3 | 1,123 | 922 | 623 | 363 | 128 | 34 | 5 | 1 | 1 |
| The same, history 4 | 1,120 | 919 | 681 | 451 | 179 | 34 | -2 | -3 | -3 |

The node gained about 24,000 keys a second beyond the load, mostly from hints. So the margin is about 10 s, and a fault of 2.5 minutes would probably use it up.

In history 4, `weir_hints` stayed near 48,000 from 50 to 60 s. Those keys were on two nodes, one after the other, and the one that I inspected had accepted no hinted write.
They were probably partitions that had just moved to the spare; I did not confirm that.

During the read-back, after the measured phases, the cluster counted about 22 cool-downs a second in both runs. Every read-back still found its key.

## The fourth series

The budget allowed one more run on 120 servers, history 5 at `c069cf2`, with the [faster catch-up](catch-up-speed.md) and the [ahead-of-time cache](aot-cache.md). It was made once.

| Phase | Accepted | Write p50, p99, p99.9 ms | Worst second's p99 | Worst partition's p99 | CPU µs/write |
|---|---|---|---|---|---|
| Healthy | 100% | 15.6, 44.0, 86.5 | 108 | 164 | 137 |
| Fault | 100% | 17.7, 45.1, 69.6 | 83 | 82 | 194 |
| Healed | 100% | 20.9, **102**, 190 | 178 | 311 | 211 |

Promises 1 to 5 passed: 101,733,835 keys were read back, and 16,391,973 copies were confirmed after 48.2 s. The sick node's deficit of 1.1 million keys was gone after 36 s.
Three generators had a healthy p99 of 51 to 114 ms, and the other 17 had 28 to 37 ms. The p99 after healing is worse than the 56 to 70 ms of the third series. The check read twice as fast
and recovery yields less; the two were not separated.

Three rehearsals on 12 servers all missed promise 4 or came close. Their hosts stole up to a quarter of one server's CPU time. Pairs are the two generators.

| Run | Healthy p99 ms | Fault p99 ms | After healing |
|---|---|---|---|
| `3aeb183`, whose cache the copy had invalidated | 32, 31 | 60, 66 | 145, 176 ms; promise 3 inconclusive at 61 and 65 s |
| `3e8dbd5` with the cache; ended before its report | About 30 by second | 40 to 107 by second, often over 50 | Up to 415 ms by second |
| The same with all background work fixed at 1 MB/s, for 50 s | 36, 34 | 48, 55 | |

Routine repair raises every node to about 0.7 cores, because the controller does not see the tunnels' delay. The last row suggests that a lower cap under load would help there. One noisy run was too little to change the default.

## Questions for the last runs of 0.4.0

One machine has no tunnels, no packet costs of 120 destinations, and no nodes with only 2 cores of their own. These questions need separate machines:

1. Which scheduling policy for background threads gives the gain of real-time priority without privileges? Two clusters of 12 nodes answer that, with the policies in turn.
2. Which flush interval suits an unsharded client of 120 nodes? Fewer nodes have other packet counts, so this needs 120.
3. Does the final build keep promises 3 to 5 there for default and stock clients, beside the floor and 0.3.0? And what does it accept of 2 million writes/s, on disks that do not fill?

## Results of the last runs

One run each, with mixed, skewed JSON and the client of the 0.4.0 build. Rows with `a8f1793d` and 0.3.0 ran in this order on the same machines. Those with 12 nodes had sharded clients and 8,300 writes/s per node.

| Nodes, build, clients | Median; highest steal of a server, cores | Healthy; fault p99, ms | Fault p50, ms | Accepted in the fault, % |
|---|---|---|---|---|
| 120, `b579e49f`, default; other machines, 18 of 20 generators | 0.11; 1.1 | 86; 66 | 17 | 99.9997 |
| 120, `a8f1793d`, default | 0.23; 1.1 | 391; 506 | 20 | 99.71 |
| 120, 0.3.0, default | 0.26; 1.1 | 256; 270 | 27 | 99.96 |
| 120, `a8f1793d`, sharded | 0.25; 1.0 | 144; 94 | 11 | 99.9997 |
| 12, `b579e49f`, policies in turn; other machines | 0.20; 0.4 | 20; 72 | 12 | 99.9999 |
| 12, `a8f1793d` | Not comparable | 293; 389 | 46 | 99.96 |
| 12, 0.3.0 | 0.16; 1.0 | 245; 399 | 71 | 99.62 |
| 12, `a8f1793d`, `jvm.realtime=true` | 0.34; 0.8 | 67; 122 | 19 | 99.9995 |

The floor was 29 ms on the median generator, and 63, 103 and 308 on the worst three. So the hosts explain much of the tail, but a regression between the two builds on starved nodes is not excluded.
The second row read back 43 million keys and lost none. It had 85,308 copies behind after 60 s, 51,016 client timeouts and a result after 2.3 s. The first row also missed promises 3 and 5.

Coordinated clients and 2 million writes/s were not run again. The results of two small clusters were lost, because they exceeded a size limit of the copy.
