# The event loop's share of a contended core

## Problem

On separate 2-core machines, the event loop ran for 34 to 56% of the time and waited for a core for another 18 to 35%, although a fifth of each machine was idle.

## Question for 12 machines

One machine has no tunnel and no virtual disk per node, and its loops hardly wait. Twelve nodes are the fewest on which most partitions avoid the sick one.
How much of the fault p99 is that wait? A script changes the threads' scheduling every 4 s, on all nodes at once, so that every variant sees the same hosts.

## Results

Each cell is the median, over 72 generator-seconds of one triple fault, of a second's write p99 in ms, and the loop's wait in percent. The variants ran in this order, so each inherits the backlog of the one above.

| Event loop and log thread | 4,200 writes/s per node | 8,300 |
|---|---|---|
| Default | 26; 26 | 155; 35 |
| Nice -10 | 23; 21 | 110; 31 |
| `SCHED_FIFO` | 21; 1 | 36; 1 |
| Flushes, merges and C2 at nice 10 instead | 23; 22 | 110; 33 |
| The loop on one core, and all but the log and GC threads on the other | 22; 22 | 79; 27 |

Wrong guess: that the node's own threads cause the wait. It stayed with the loop on its own core, so it is probably the tunnel, which each socket write wakes. A real network may gain far less.
Young collections paused a node for about 10 and 20 ms at the two rates, or 0.7 and 2% of the time.

## Policies without a privilege

A later run of the same kind had 12 machines, sharded clients and 8,300 writes/s per node. Each p99 is the median of 36 to 42 generator-seconds, without the first second of each variant. The script stopped early on one node.
The last column is 5 nodes on one machine at 6,700 writes/s each, with 11 seconds per variant. In all but the first and fourth rows, the collector's threads also had a time slice of 0.3 ms.

| Variant | Fault p99, ms | The loop's wait, % | One machine: p99; wait |
|---|---|---|---|
| Default | 57 | 27 | 9.7; 9 |
| Compilers, scans, merges and checkpoints under `SCHED_IDLE` | 44 | 21 | 9.7; 7 |
| Those on one core, and the loop on the other | 42 | 21 | 8.8; 10 |
| The loop, log, lookup and collector threads under `SCHED_FIFO` | 30 | 1 | 7.3; 0 |
| Background threads under `SCHED_BATCH` at nice 10 | 44 | 25 | 8.4; 9 |
| Background threads on one core | 46 | 24 | 9.2; 11 |

## Decision

The variants without a privilege gain alike. `SCHED_IDLE` and high nice values [have delayed safepoints by seconds](compiler-priority.md), and pinning caps background work at one core.
So the default changes no thread's share, and cannot starve one: the optimizing compiler, concurrent marking, merges, checkpoints and compactions use `SCHED_BATCH`, and the collector's threads have the short slice.
That exact combination was not measured on separate machines.

Real-time priority gains twice as much, but needs a privilege, and starves its neighbours where nodes share cores. It is the setting `jvm.realtime`.
