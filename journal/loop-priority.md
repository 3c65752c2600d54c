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

Nothing was built. A real-time loop needs a privilege, and starves its neighbours where nodes share cores, so it could only be a setting.
