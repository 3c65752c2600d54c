# Compiler time after a start

## Problem

A node that starts under load spends 50 to 73% of a core on compiling for 50 s ([full-size.md](full-size.md)). The target is 10 CPU-seconds in its first minute.

## JVM options

All runs used JDK 25 with the ahead-of-time cache and without the synthetic warm-up. The nodes of one cluster had different options, and took the fleet's load from their start.
The default has `InlineSmallCode=1000`.

Eight nodes shared 8 cores at afe7e5e0, which overloaded them. Each row is one node.

| Options | Compilers until 60 s of load, CPU-seconds | All other threads after 90 s, % of a core |
|---|---|---|
| Default | 24.0 | 48 |
| `FreqInlineSize=100` | 17.9 | 46 |
| `InlineSmallCode=500` | 19.6 | 47 |
| `FreqInlineSize=50`, `InlineSmallCode=500` | 12.6 | 47 |
| C2 thresholds times 10 | 16.8 | 51 |
| No loop unrolling, unswitching, peeling or vectorization | 22.2 | 43 |
| The cache's profiles unused | 22.2, and 10% more than the default a minute later | 49 |
| C1 alone | 3.1 | 86 |

That suggested half the compiler time for nothing, which was a wrong guess. On 24 separate 2-core machines at b4ab2af0, five or six nodes had each setting. Figures are their medians.
The machines differ in speed by up to a factor of 2, so the last column divides by each machine's network time, which the options do not affect.

| Options | Compilers until 60 s of load, CPU-seconds | Loop µs per copy at the fleet's rate | At 5 times that rate | Loop time over network time, in the fault |
|---|---|---|---|---|
| Default | 29.6, of which 8.3 before the load | 22 | 12.8 | 0.93 |
| `FreqInlineSize=100` | 20.9 | 30 | 13.3 | 1.01 |
| `FreqInlineSize=50`, `InlineSmallCode=500` | 20.3 | 36 | 14.4 | 1.09 |
| `InlineSmallCode=500`, C2 thresholds times 5 | 23.1 | 35 | 14.3 | 1.13 |

## Decision

The defaults stay. No option comes near 10 s, and each that saves 7 to 9 s once makes the loop about a tenth slower for good, which a slow machine cannot afford.

What stands in the way is the amount of code that a write and a read pass through. Untried: compiler directives that keep C2 away from the packages outside those paths,
and a JDK whose cache holds compiled code. One JVM for all nodes of a host would share the cost, but a 2-core machine has only one node.
