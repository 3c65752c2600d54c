# Garbage collector

## Problem

A node has one event loop, so a collection pause delays every request on it. ZGC has almost no pauses, but its barriers and its
concurrent threads take CPU time from a node that has 2 cores.

## Options

Measured with `benchmarks/ablation` at `22fa0c8`: JDK 25, a 640 MiB heap, 6 nodes of 2 cores, overwrites on a healthy cluster.
The two collectors ran side by side on 16 cores each, and took turns for the saturated phase. The values are in the order of the runs.

| Measure | G1, `-Xmn256m -XX:MaxTenuringThreshold=1` (chosen) | Generational ZGC, untuned |
|---|---|---|
| 20,000 writes/s: p99 ms | 11.1, 10.3, 10.8 | 11.6, 10.7, 11.0 |
| p99.9 ms | 13.4, 11.9, 12.4 | 17.9, 13.2, 13.6 |
| µs per write | 66.6, 64.6, 69.9 | 76.0, 71.0, 77.4 |
| Saturated: thousand writes/s | 221, 277, 243 | 215, 235, 216 |
| p99 ms | 47.4, 51.2, 51.2 | 61.4, 53.5, 54.0 |
| p99.9 ms | 83.5, 94.7, 87.0 | 127.5, 96.3, 83.5 |
| µs per write | 24.8, 21.4, 21.8 | 28.1, 25.7, 28.1 |
| Peak RSS MiB | 1,161, 1,170, 1,171 | 1,157, 1,170, 1,162 |

## Decision

G1 stays. ZGC cost 10 to 14% more CPU per write at the fleet's rate and 13 to 29% more when saturated, and its p99 was higher in all
six pairs. The guess that shorter pauses would lower the tail was wrong. The likely reason, not measured, is that a quorum of two
already hides a short pause of one replica.

ZGC was not tried with a larger heap, with more cores or under the triple fault. `WEIR_JAVA_OPTS=-XX:+UseZGC` selects it.
