# One repair owner per partition

## Problem

Five queues, hint offers and transfers worked on one partition independently. They avoided each other with busy windows of 1 and 2 s, a
15 s deferral, key claims of 3 s and a rule that skipped every second pull. One refill ended only after its slow source had healed.

## Design

Callers state goals, and `PartitionRepair` chooses the one pull that runs.

| Question | Chosen | Rejected |
|---|---|---|
| A pull that loses its turn | It is suspended between pages. | An abort would starve a comparison of leaves, which cannot skip what it has listed (reasoned). |
| A slow source | Its page latency is over twice another's. Its pull restarts once, after the other has finished, and so lists only the difference. | A fixed threshold marks all sources as slow on an overloaded receiver (reasoned). |
| The exchange's pull | Fresh digests of the confirmed buckets. | A whole sync lists the newest bucket, whose writes in flight would trigger the next sync (reasoned). |
| Hints during a pull | The owner defers them for up to 2 minutes, and then confirms them by metadata. | Inferring a confirmation from a later sync needs each source's generation at the holder, and an error deletes a hint (reasoned). |
| A transfer's source | Any old replica. Only receivers have slots. | With slots at the source, a leaving node limited the cluster to 4 transfers. |

The code did not shrink. The state machine replaced 359 lines with 560, because it also handles slow sources and priorities. The
exchange's round counts stayed, since they filter writes in flight, and so did the callers' retry delays.

Three first versions were wrong:

- An untried source counted as fast, so an overloaded receiver started every partition from both sources. A source's latency now includes its
  other pulls. With a slow local disk, 13,012 keys were still listed for 10,000; ignoring latencies during slow local syncs made that 10,000.
- Hints were deferred only for copies with a complete time, to exempt refills. That also exempted every young cluster.
- The watermark shared a work class and a window with operator repair. On a node at its floor rate it stalled for over 5 minutes.

## Runs

Seven 2-core virtual machines, linked by tunnels, with 3 to 22% of a core stolen. Each row is **one run**, and other changes landed between the
rows, so no step's gain is known by itself. Servers were killed and their evidence files deleted; the page cache survived.

### A 2-minute outage of new keys

23,333 writes/s leave 1.2 million keys. Times count from the start of the process.

| Build | Keys at 24 s | Later keys/s | Keys in all | All fetched at |
|---|---|---|---|---|
| First release, with a cache on that node only | 423,000 | 36,000 | 1,277,000 | 52 s |
| State machine; hints not deferred; no ahead-of-time cache | 144,000 | 31,000 | 1,492,000 | 72 s |
| Hints deferred; the cache; background slices in place of the far-behind mode | 114,000 | 15,000 | 1,307,000 | 80 s |
| Values sent with their listing, and written once | 55,000 | 25,000 | Over 1,254,000 | Over 72 s |
| No repeated summaries; as an experiment, 4 times the slice, 16 MiB of running steps and twice the floor | 358,000 | 35,000 | 1,535,000 | 64 s |
| Without that experiment; background threads at a lower priority | 175,000 | 28,000 | 1,365,000 | 68 s |

Counters were read every 4 s. In rows 2 to 4 and 6 the load stopped at about 60 s, after which the rate rose.

**The 20 s target is missed, and these builds were slower than the first release.** The returning node's event loop gets half a core: the
compiler takes 0.5 to 0.7 for 25 s, and the tunnels most of the rest. The first release let recovery take most of that loop, at a write p99 of
111 ms, and kept promise 3. The last row had 31 ms, and **failed promise 3**. A 5-minute outage was not run; at 35,000 keys/s its 3 million keys need over 85 s.

I guessed that the limit on running steps was the cause, because 60 to 110 steps were queued while a fifth of a core was idle. A
refill with 12 MiB gained nothing (bulk-fill.md). The node also received 20,000 differing buckets again each second, which it now skips.

### All nodes killed, and one removed by force

20,000 mixed writes/s. The removal came 11 to 12 s after the restart.

| Build | All copies count, from the restart | 109 moves done, from the removal | Promise 3 |
|---|---|---|---|
| State machine and background slices | 80 s | 68 s | **Failed** |
| Catch-up admitted before handoff; a partition's goals run together; one node profiled | 68 s | 56 s | No verdict; the run was cut short |
| No repeated summaries; as an experiment, 4 times the slice and 16 MiB of running steps | 48 s | 37 s | 40.0 s |
| Without that experiment; background threads at a lower priority | 64 s | 49 s | 51.5 s |

In the first run, a slow node admitted more bytes of handoff than of catch-up for 40 s, in steps of a few keys. The loop's profile was flat. Cold nodes miss live
writes, so their recent buckets differ, and each sync must list them: a node listed 4 to 7 keys for each one that it fetched. Without load and data, all copies counted
after 12 s. A larger slice while copies do not count is the next thing to measure.

### A 406 s outage

Five nodes on one busy machine, 6,000 mixed writes/s: all 3.9 million copies were confirmed after 35.7 s.
