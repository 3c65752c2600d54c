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

## Open at 1,000 nodes

`weir status` asks every member at once and waits 1.5 s. The likely cause of its false `NODE_DOWN` reports is that one small
node cannot finish 1,000 new handshakes in that time. A bounded fan-out, or collection along a tree, was not tried.

## Durability on separate machines

A power loss here kills the processes and drops unsynced writes from the data disk.

- **All nodes at once** (commit 280da43, 6 machines, closed loop at about 65,000 mixed writes/s). After the power loss one
  node was destroyed. 638,321 keys were read back, and none was lost.
- **Random faults for 10 minutes** (13 machines, before the two fixes). Nothing was lost; the figures are in the docs.
