# Several nodes in one process

## Problem

Each node of a host had its own JVM, and each JVM compiled the same code for about 30 CPU-seconds after a start ([compiler-time.md](compiler-time.md)).
An earlier prototype with three nodes also saved 18% in the steady state, in one run and for no known reason.

## Measurement

Commit f787a1e0 (branch `shared-jvm`) starts further nodes in one JVM, and has the script `benchmarks/shared-jvm`. Three hosts of 8 cores each hold one copy of the same load at the same time,
so the machine's drift affects them equally. They ran on 32 AMD EPYC cores with JDK 25, the ahead-of-time cache, no synthetic warm-up, and data on tmpfs. The load was mixed, skewed JSON:
32 s at the fleet's rate per core, 40 s at 3 times that rate, and 24 s at 5 times. The first two layouts have six runs, and the others three. Figures are ranges, in µs per copy.

| | 4 JVMs | 1 JVM, 4 nodes | 1 JVM, 3 nodes | 1 JVM, 6 nodes |
|---|---|---|---|---|
| First 32 s: compilers | 32 to 42 | 6.2 to 8.1 | 6.3 to 6.7 | 5.7 to 7.7 |
| First 32 s: all other threads | 39 to 52 | 34 to 49 | 30 to 32 | 39 to 58 |
| 3 times the rate, without compilers | 20.9 to 26.6 | 20.2 to 25.8 | 18.6 to 19.0 | 21.7 to 27.4 |
| 5 times the rate, without compilers | 17.9 to 21.2 | 17.1 to 20.6 | 18.6 to 19.7 | 17.2 to 23.6 |
| The same, each loop's utilization, % | 58 to 64 | 55 to 61 | 69 to 75 | 38 to 43 |
| The same, mean collector pause, ms | 5 to 7 | 7 to 8 | 6 to 7 | 9 |

- **The gain is the compilers'.** Four nodes compile for 8 to 10 CPU-seconds in their first 32 s instead of 41 to 53, which halves the host's CPU time in that period.
- In the steady state, the shared JVM was 3 to 7% cheaper in each run at 3 and 5 times the rate. The earlier 18% was not confirmed.
- It costs pauses that are about a quarter longer, and that stop all four nodes at once. No key has two replicas on one host, so the quorum hides them as before.
- Three loops on 8 cores are cheapest at low rates, because their batches are larger, but they leave little slack at 5 times the rate. Six cost the most. One node per 2 cores stays.

The load was accepted in all runs. The write p99 at 5 times the rate was 13 to 133 ms, and belongs to the mixed cluster, so it does not compare the layouts.

## Options

| Option | Outcome |
|---|---|
| One JVM per host, which restarts a failed node by itself | Rejected by reasoning. A stalled disk would hold the threads that RocksDB shares between databases, and keep the process from exiting. A node's caches are freed only by a full collection, which would pause its neighbours at each retry. |
| **One JVM per disk, whose nodes end together** | Chosen. A failed disk still stops only its own nodes, and the supervisor is nearly unchanged. A host with one disk per node gains nothing. |

A node with a damaged directory would keep its neighbours down, so the supervisor gives each node its own process after a failed start.
A process has at most six nodes, the largest number that was measured.
