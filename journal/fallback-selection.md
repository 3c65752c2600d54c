# Writing to any two reachable nodes

Superseded by [bounded holders](bounded-holders.md): the search is deleted, and only the holders are probed.

## Problem

A write tried its 3 replicas, up to 4 fallbacks and its coordinator. With 4 of 12 nodes cut off, about 7% of their writes found
only the coordinator among those, and failed for the whole network partition.

## Options

| Option | Result |
|---|---|
| List all members as fallbacks, and hedge through them | Not built. At one hedge per 8 ms, 120 nodes take about 1 s and 120 copies of each value, and the hedge budget is 0.2 per write. |
| Add the replication peers | Not built. With 2 of 120 nodes cut off, the other one is usually no peer. |
| Send heartbeats to all members | Not built. Idle traffic would grow with the cluster. |
| Search on demand with probes that all writes share | Chosen. |

A write that lacks two responsive nodes after 100 ms goes to any member that has just completed a sync, without a hedge token.
If there is none, the coordinator probes its tracked peers, and 200 ms later up to 128 other members per second. An overloaded
replica still completes syncs, so overload starts no search.

In the simulator, no write fails from the first millisecond with 4 of 12 nodes at 2,000 writes/s, or with 2 of 120 at 200 writes/s.
The same holds for random healthy sets of 2 or 3 among 8 to 24 nodes, whose others are cut off, crashed, stalled or full.

## Limits

A write that cannot succeed now waits for its deadline while any member is untried, instead of failing at once. With 2 of 1,000
nodes, the search can take 8 s by calculation. Writes that began with three usable replicas still wait 200 ms for an `OK` before
they settle for `HINTED`.
