# TI-7: The fault p99 exceeds 50 ms in several set-ups

Status: partly fixed

**Found by.** Earlier measurements, which the independent review of the journal (a model) collected.

**How it showed.** The p99 was 95 ms with unsharded clients on 120 nodes, up to 52 ms with coordinated requests, 65 to 87 ms from 2-core gateways, 111 to 317 ms in a burst and about 200 ms on cold nodes.

**Cause.** Mostly CPU time, by the earlier analyses in fault-latency.md, client-congestion.md and aot-cache.md. One cause is in the logic: the placement solver ran on the leader's event loop.
Its slices were meant to take 0.5 ms, but a leader solves once per term, so the code is cold. In a new JVM without the ahead-of-time cache, the first task took 46 to 74 ms of CPU time for 3 to 1,000 nodes.

**Fix.** The solver runs on its own thread, and the slices are gone. The effect on a real cluster's p99 was not measured. Nothing was changed for the other set-ups.

One run each, on three 2-core nodes with a 2-core generator and a shared disk, at the fleet's rate:

| Phase | Direct p99 ms | Coordinated p99 ms | Cores in use, of 6 |
|---|---|---|---|
| The first 2 s of new nodes | 244 | 285 | 4.5 to 4.7, at 450 to 475 µs per write |
| Healthy, after 10 s | 23 | 25 | 1.6 to 1.8, at 160 to 180 µs per write |
| Full repair and a slow disk | 17 | 25 | 1.8 to 2.0 |
| The same at 3 times the rate | 132 | 45 | 1.8 to 2.1 |

A cold write costs almost three times the CPU time. The burst was not short of it here: its miss came at its end, after 8 s of at most 36 ms, and was not traced.
Unsharded clients of 120 nodes and slow gateways need separate machines. Their p99 was over 50 ms without any fault: 85 ms, and 52 to 78 ms.

**Tests.** `PlacementGoalTest` failed before the fix, and `ComputationTest` checks the threads. `cold_cluster_misses_latency_limit.py` is the expected failure, with 185 ms on 8 cores.

**Cost.** One more thread on a node that has been the leader or has formed the cluster.
