# Running on 120 machines

The method and the current figures are in [docs/scale.md](../docs/scale.md).

## The first run collapsed

Twelve machines served 3,333 writes/s each with a p99 of 29 ms. With 120 machines at the same rate per node, and no fault,
5.6% of writes were refused and most seconds had no finite p99. One node had 441 peer connections, with similar traffic to
every other node, although placement gives it 10 replication peers. The network tunnels took 0.85 of its 2 cores.

| Cause | Fix |
|---|---|
| The Java client preferred any healthy member to a cooling replica. Under load it cooled many nodes briefly, so requests went to coordinators that held no copy. Their traffic to distant peers was too sparse to batch, which cost CPU and cooled more nodes. | A non-replica is used only if the remaining replicas are silent, disconnected or full (`RouterTest`). |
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

## Open: convergence without the spare copy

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
