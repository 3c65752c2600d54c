# Repair whose cost follows the divergence

## Problem

A node takes 10,000 replica writes a second and holds 250 million keys. After a 2-minute outage it
lacks 1.2 million of them, and should have them within 20 s. On a healthy cluster, where every hot key
is overwritten every 10 s and some write is always in flight, repair should cost almost nothing.

## Finding the difference

| Option | Assessment (reasoned) |
|---|---|
| A tree by key hash | The outage touches every leaf, so repair lists everything. With continuous expiry the leaves differ on a healthy cluster too. Kept only for data below the watermark. |
| Read each peer's log from a cursor | Exact, but lists every write twice more, always. |
| Time buckets, compared below a cutoff | The right cost after an outage. But an overwrite in flight changes the *old* version's bucket, so roots differ at any cutoff; the cutoff delays repair; and future-dated writes need their own rule. |
| **Time buckets, with a cursor over the buckets that gained a version** | Chosen. An overwrite marks only the new bucket. No clock is read. |

Confirming a mismatch on three rounds is not enough by itself: a recent bucket of hot keys is being
overwritten all the time, so it can differ in every round. Each bucket therefore has a second sum,
over every term that ever entered it, which an overwrite does not change. Either sum being equal
settles the bucket. In the simulator, with 500 overwrites a second and one replica 200 ms late, the
exchange lists no key in 30 s and sends under 1 KB/s per node (`ExchangeTest`).

## Hashing versions alone is not enough

Writer X writes v1. Writer W replaces it with v2 through a context, and then overwrites v2 with v3. A
replica that missed v2 holds v1 and v3. A tree of version hashes shows it a peer that holds a subset,
so it pulls nothing and keeps v1 for good. A new owner that received only v3 looks equal to the peer,
and a read of those two returns v1. A term therefore covers the key's whole state, vector included.
For one writer and one version, which is the hot path, the dot implies the state and costs no extra
hash.

If W overwrites faster than the confirmation takes, the key leaves each bucket before it is pulled.
The peer that sees the stale sibling sends its metadata instead; without that message the test of
this case fails.

## A sync that is complete and ends

An overwrite can move a key out of a bucket before that bucket is listed, even to an earlier one.

| Option | Assessment (reasoned) |
|---|---|
| Repeat until a pass is clean | Never ends on a node that receives no live writes. |
| Finish with a pass by key hash | Ends, but under expiry it lists the whole partition. Kept as the last resort, after 4 passes. |
| Store snapshots | They pin segments for a puller that may hang. |
| **The source records the keys overwritten during the pass** | Chosen: at most 4,096, and the puller fetches them at the end. |

The first version kept recording for 4,096 overwrites after every sync. The watermark's periodic syncs
then retained 358,000 keys per node on a healthy cluster, which lengthened young collections.
Recording now stops when the last sync finishes, and those syncs skip buckets with equal additions.

## Flow control

Everything is pulled, and the window is released only when the data is durable. A fixed 4 MiB window
was rejected on paper: five pullers at the scheduler's floor would queue 40 s of work against a 10 s
timeout. The window halves on a slow request instead.

## Measurements

Six nodes of 2 cores on one shared machine and disk, with a load average above 100 from other work;
20,000 new 1 KB keys and 2,000 reads a second. One node is killed and started again. One run each.

| Variant | Outage | Keys repaired 30 s after the start command | Rate at that time | Client write p99, outage and after |
|---|---|---|---|---|
| Adaptive scheduler | 120 s | 243,000 | 13,000 to 20,000/s | 26.4 and 19.6 ms |
| Adaptive scheduler | 60 s | 191,000 | 10,000 to 13,000/s | 20.1 and 21.6 ms |
| Scheduler off | 60 s | 471,000 | 25,000 to 35,000/s | 19.3 and 21.6 ms |

The 20 s target needs over 60,000 keys a second, and these runs miss it. Three limits showed, none of
them in finding the difference:

1. Repair begins 6 to 8 s after the start command, and the node's two cores are then saturated until
   about 20 s. The C2 compiler had used 17 s of CPU when the event loop had used 13 s.
2. The scheduler cut the returning node's rate to between 0.5 and 40 MB/s to protect that node's own
   write latency, which no quorum was waiting for. Clients gained nothing measurable from it.
3. The store appended one 256 KiB repair batch per commit, which capped the rate with CPU to spare.

The first run also showed healthy replicas listing the half-filled buckets of the returning node, which
handoff fills in hash order. They now wait while it reports that it is pulling.

After the scheduler gave handoff and catch-up their own rate, one run on a private 8-core VM (3 nodes
of 2 cores, so no hints; 10,000 new keys a second; 120 s outage) repaired 1,006,000 keys in the first
43 s after the start command, at a steady 34,000 a second with one core idle. It compared 1.09 keys for
each one repaired. Client p99 rose from 15.4 to 21.5 ms. That run still had limit 3.

## From 29,000 to 65,000 keys a second

Same six nodes and load, with 200,000 vehicles. One node is killed for 60 s, and misses about 680,000 keys. The time runs
from the start command until `weir bench` last saw a copy behind. One run each; each row includes those above it.

| Change | Rate | Time |
|---|---|---|
| None | 25,000 to 33,000/s | 34.5 s |
| No spare copy; the exchange pulls at the recovery rate; one slow interval does not halve that rate | 29,000/s | 34.9 s |
| Read-ahead on the source | 50,000 to 60,000/s | 19.6 s |

The wrong guess was the scheduler. The rate stayed at 29,000 when the returning node had a core idle, and 31% of a source's
CPU was in direct reads, one for each value. The disk, which all six nodes share, does 18,000 random reads a second at queue depth 4
and 42,000 at 16. On a private VM with 3 nodes and 10,000 writes/s, where two sources sufficed for 45,000 keys a second,
read-ahead gave only 26.4 to 24.4 s, and raised the write p99 from 28 to 35 ms.

| Way to read fewer blocks | Assessment |
|---|---|
| Join the adjacent reads of one fetch | Reasoned: a partition has one value in 64, so none are adjacent. |
| Pull all partitions in step, by time | Reasoned: sequential, but a new protocol. |
| A block cache in the process | Reasoned: it must hold the backlog, since partitions are pulled one after another. |
| **Read a region into the operating system's cache at its fourth read** | Chosen. It uses memory that the node leaves free, and scattered reads stay direct. |

The scheduler changes do matter when a node was paused instead of restarted, because the exchange then does all the work. On
the 3-node VM, after a 45 s pause under overwrites of 500,000 keys, they shortened convergence from 18.1 to 13.3 s.

A full repair that was still running delayed recovery in three ways. Its steps, at the floor rate and 50 to 100 deep, queued
ahead of the exchange's summaries. By the code, its slow requests also halve the shared window, and its claims hold keys for 3 s. With
separate windows, claims and queues, the demo with a million vehicles went from 33.0 to 30.0 s, which is within the noise of
one run. The demo's own check reads 1.4 million values from the same disk meanwhile.

### What still misses 20 s

A 2-minute outage takes 34 s. The process listens after 4 to 5 s, and repair begins at 6 to 8 s. Until about 20 s the C2 compiler
takes 40% of the node's CPU, and the rate is 35,000 to 45,000. The event loop's profile is flat: the largest entries are socket
writes (8%) and the state cache's probe (7%). Meeting the target takes 100,000 keys a second from a cold JVM.

| Tried on the 3-node VM, against 24.4 s | Time |
|---|---|
| The C1 compiler alone on the returning node | 30.3 s |
| `scheduler.mode=unthrottled` | 28.2 s |

An ahead-of-time cache of classes and method profiles, and a shorter log replay, were not tried. Under overwrites a node compares
2.5 keys for each one that it repairs, because the second source's buckets still differ and are listed again.
