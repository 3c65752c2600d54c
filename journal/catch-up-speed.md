# Catching up on new keys

## Problem

With new keys at 3,333 writes/s per 2-core VM, a node that was sick for 120 s lacks 1.1 million keys. On 120 servers it gained 24,000
a second, and the check of its copies could not finish (scale.md).

## Runs

Each row is one run on the same 12 servers, a spare and 2 generators, with the triple fault for 120 s. The hosts were busy: they stole up to 0.2
of a VM's 2 cores, and the healthy p99 ranged from 38 to 60 ms. **Every run but the last missed promise 4, the first one too.** All but F1 had a ramp and warm-up of 40 s
instead of 60. The rate is the fall of the sick node's key deficit from 4 to 28 s after the faults end. Pairs of p99 values are the two generators'.

| Run | Change, added to the row above | Check, reads/s per server | Keys/s | Deficit under 20,000 at | Promise 3 | Fault p99 ms | Healed p99 ms |
|---|---|---|---|---|---|---|---|
| Base | `1a09a98` | 3,000, the sample only | 18,000 | 64 s | **Failed** | 57, 60 | Not recorded; 36 to 232 by second |
| A | Lookups beside the repair queue; shared syncs; 8 apply steps without a slot; 8 unsynced batches; the new check | 6,000 | **11,000** | Not in 64 s | **Failed** | 58, 58 | 80, 86 |
| B | A least rate of 8 MiB/s, and of 5 times the write rate when far behind | 6,000 | 25,000 | 48 s | 48 to 51 s | 55, 56 | 120, 132 |
| F1 | Batches of 1 MiB when far behind, instead of A's last two server changes | 4,000 | 34,000 | 40 s | 41 to 58 s | 58 | 143 |
| F2 | None | 6,000 | 35,000 | 36 s | 43 to 52 s | 61 | 88 |
| F3 | None | 6,000 | 35,000 | 36 s | 39 to 50 s | 49.7 | 86 |

Other changes landed between the rows, and the noise is large, so a single step's gain is an estimate. A's remaining two changes were never measured alone.

## What limited the rate

I expected duplicate work, and found little. In Base the sick node admitted 22.6 MB/s of handoff and 0.8 MB/s of exchange. Its profile was flat:
0.51 cores in the event loop, 0.13 in the compilers, 0.08 in checkpoints and 0.04 in index lookups. About 0.8 went to the network's tunnels, and 0.19 was idle.
It coordinated few writes, because the client already preferred the other replicas.

1. **Wrong guess: the scheduler's slots and the serial lookups.** Run A removed both and was slower. Its node's loop lag was often over 20 ms, so the
   scheduler cut the recovery limit to as little as 3 MB/s. That protected a write latency that no quorum needed.
2. **The rate limit.** A node now knows from the exchange that it is far behind two usable replicas, and keeps its rate. In B the limit stayed over 100 MB/s,
   but the node used 30.
3. **One step per pass.** A busy loop runs all foreground tasks, and then 2 ms of the tasks that those add. That was about one scheduler step and one batch of 200 keys
   in each pass of 8 to 10 ms. With batches of 1 MiB the node took 52 MB/s, with 0.18 cores idle. Weir's CPU time there rose only from 0.89 to 1.04 cores,
   part of it freed by the paused check. The loop lag rose to 20 to 70 ms.

## The check

A `KV.LOCAL` cost a server about 70 µs by its profile, half of it in the direct read. The sample of 1/16 alone takes 120,000 of them per server, and
the sick node's other 1.8 million copies cannot be read like that in 60 s. Those are now checked by sequence, in batches of one partition.
The sample pauses while copies are behind.

**The check causes the worst latency after healing.** While its sample was paused, a second's p99 was 45 to 117 ms. While it ran beside the catch-up, that was
up to 490 ms, and in F1 the catch-up fell from 42,000 to 22,000 keys a second. The higher rate lets it start later, and left more margin.

## Not done

- The 20 s target is still missed, and the p99 after healing did not fall measurably.
- A hint holder spends about 30 µs on each direct read. Hints in value segments of their own could be read sequentially.
- The tunnels' cost follows packets. Keeping the node cooled down until it has caught up would free most of it, for about 15% more hints.
- Checking the sample by sequence too would remove most of the check's load, but would read no value from a single copy.
