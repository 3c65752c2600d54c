# Placement

## Problem

Batching needs a node to have about 8 to 16 replication peers at any cluster size. Placement must also balance within 10%,
separate hosts and zones, and move little. The hard part is keeping the peer bound after many changes.

## Options that were only reasoned about

| Option | Why not |
|---|---|
| Rendezvous hashing or random tokens | 100 replicas per node give 100 or more peers, and the load deviates by about 10% on average, not at worst. |
| Fixed copysets, changed greedily | A new node must take from 12 or more donors to leave each within 10%, which gives it 15 to 18 peers. Old edges stay, so the mean degree drifts towards 30. |
| Disjoint cells of 9 to 17 nodes | The bound holds by construction, but a cell with zones of 4, 4 and 5 nodes is 20% out of balance, and a split moves a quarter of the cell. |
| Partitions anchored at fixed positions of a circle | Removing neighbours leaves a hole that only the adjacent nodes can fill. |

## Chosen: a span limit on a circle of nodes

A replica set may be any 3 nodes within 8 positions. That bounds peers to 16, and sets overlap, so load can flow round the
circle. The solver repairs violating sets, then moves single replicas along shortest augmenting paths, only for nodes more
than 8% from their share. It therefore changes nothing on its own output, and a new metadata leader can recompute the goal
instead of storing it. The figures are in `runs/membership.md`.

## Measured mistakes

- **Keeping a partition's fallbacks while they stay valid**, to keep deltas small. New nodes were never first fallback and
  old ones were first up to 3.6 times the mean (0 to 85, mean 34, at 121 nodes). Recomputing them gave 17 to 47.
- **Inserting a node beside the most loaded nodes of its zone**, with a cost of 0.02 for an adjacent node of the same zone.
  Runs of one zone formed, whose inner nodes had no valid partners: after doubling a 3-zone cluster of 121, the least load
  was 23 against a mean of 51. A cost of 0.2 gave 45, and 0.6 gave 47.
- **One span for all layouts.** With 3 zones only two thirds of the span can be peers, so load flows poorly. A span of 11
  cut the movement of 60 random removals from 2.15 to 1.56 times the minimum, and of 60 additions from 1.23 to 1.12. (The
  same change raised the cost of an adjacent node on the same host, which this layout does not have.) The cost is up to 18
  peers when the zones are unequal.

## Zones that are too small

Strict separation would give the first node of a third zone a copy of every partition: 33 times its share among 100 nodes.
Separation is therefore relaxed to 2 replicas per zone while it would load any node beyond twice the mean. Hosts are never
relaxed, because the two acknowledged copies must be on distinct hosts.
