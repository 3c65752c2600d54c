# Placement and gossip runs

This is a record of earlier runs. [Performance](../../docs/performance.md) has the current figures.

## Placement

| Nodes, zones, partitions | Change | Replicas per node (min, mean, max) | Peers (mean, max) | Replicas moved ÷ minimum |
|---|---|---|---|---|
| 120, 1, 4,096 | new | 102, 102, 104 | 10, 10 | |
| | add 1 | 98, 102, 104 | 10, 16 | 1.0 |
| | add 60 more, one at a time | 63, 68, 73 | 14, 16 | 1.04 |
| | remove 60 at random, one at a time | 94, 102, 107 | 16, 16 | 1.13 |
| 120, 3, 4,096 | add 61, one at a time | 63, 68, 73 | 13, 16 | 1.12 |
| | remove 60 at random, which leaves unequal zones | 88, 102, 119 | 13, 18 | 1.56 |
| 1,000, 1, 16,384 | new | 49, 49, 50 | 11, 12 | |
| | add 61, then remove 60 at random | 46, 49, 53 | 13, 16 | 1.17 |

`PlacementSolverTest` checks these properties on random clusters. Planning a change for 1,000 nodes takes about 30 ms of CPU,
in slices of under 1 ms.

## Views

| Measure | 120 nodes | 1,000 nodes |
|---|---|---|
| Whole view | 56 kB | 335 kB |
| CPU to encode it: after every 128 to 256 kB of deltas, and on voters every 50 log entries | 1.7 ms | 8 ms |
| Delta that starts 4 transfers | 176 bytes | 178 bytes |
| CPU to apply that delta | 0.2 ms | 0.2 ms |
| Control traffic per node while one change spreads (simulated) | 418 bytes | 473 bytes |
| Commit to durable on every live node (simulated) | under 0.4 s | 0.5 s |

CPU times are medians of 41 runs on a shared AMD EPYC with JDK 17. The simulation has a fifth of the nodes down, 1% message
loss and delays of up to 20 ms:

```sh
mvn -Dquick -pl weir-sim -am test -Dtest=ViewGossipTest -Dsurefire.failIfNoSpecifiedTests=false \
  -Dgossip.nodes=1000 -Dgossip.partitions=16384 -DargLine=-Xmx10g
```
