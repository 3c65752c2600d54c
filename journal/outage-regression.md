# Catch-up took twice as long with sorted runs

## Problem

`benchmarks/run node-outage` reported a node caught up 133 s after a 5-minute outage. Release 0.2.0 had converged after 66 s.

## Method

Four nodes of 2 cores on one machine, with 128 partitions and the ahead-of-time cache. One missed 3 million JSON reports, and the four directories were saved.
Each run restored them, and started that node as after a reboot, under 10,000 replica writes/s per node. Counters and thread times were read every 5 s.
No convergence check ran. Other work kept the machine's load at 10 to 80, and shared the disk. Each figure is from one run, with a profiler.

## Causes

1. **A backlog of merges throttled the sources.** That backlog is the age of the plan, and reaches 0.5 after 8 checkpoints. The scheduler then held recovery to its floor of 8 MiB/s,
   by a rule that was meant for garbage that would soon stop writes. The node gained 11,000 missing keys/s instead of 70,000, for 27 s, while all nodes had an idle core.
   Recovery now yields only to cleaning, collection and flushes. The last key arrived after 62 s instead of 85.
2. **The two times measure different things.** A rebooted node now reports `catching_up` until its peers have also delivered all their hints, since it cannot tell which are last copies.
   The 3 million hints were confirmed by their metadata at 60,000 a second, which would have ended about 40 s after the last key.
3. **That check made each holder scan its hints twice**: for the two other owners during the catch-up, and then for all three. The first scan took half a core of each source, five times
   the cost of reading the values for the pulls. A holder now leaves the check to the scan that the lagging owner needs.

Wrong guesses: the receiver's flush backlog stayed below its limit, and hints can have sent at most a tenth of the values twice. Handoff was 1 to 7 MB/s of the receiver's admitted work, beside 43 to 95 for pulls.

## Roofline of moving single keys

In µs per key, at 70,000 pulled keys/s, from thread times and profiles.

| Cost | Receiver | Sources together |
|---|---|---|
| Event loop | 5.5 | 3 |
| Reading and decompressing values | | 5 |
| Listing runs by time | | 2.3 |
| Flush and checkpoint | 4.3 | |
| Value segments, log and change log | 1 | |
| Value merge, later | 4 to 6 | |

The receiver's clients take 0.5 cores, and its compilers 0.7 to 1.0 for 20 s. Its event loop and its checkpoint thread then allow about 80,000 keys/s.
A report crosses the network as 1,150 bytes, is written three times and compressed twice. The targets need under 5 µs per key, and so [whole blocks](run-shipping.md).

A hint costs about 45 µs to confirm and delete, although no value moves: one listing, three lookups in runs, and one more for its removal.
