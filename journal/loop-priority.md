# The event loop's share of a contended core

## Problem

On separate 2-core machines, the event loop ran for 34 to 56% of the time and waited for a core for another 18 to 35%, although a fifth of each machine was idle.

## Question for 12 machines

One machine has no tunnel and no virtual disk per node, and its loops hardly wait. Twelve nodes are the fewest on which most partitions avoid the sick one.
How much of the fault p99 is that wait? A script changes the threads' scheduling every 4 s, on all nodes at once, so that every variant sees the same hosts.
