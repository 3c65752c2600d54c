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

## Convergence on separate machines

A sick node among 120 had converged in 37 s, or not at all (scale.md). Six 2-core VMs reproduced the slow rate: the triple
fault for 120 s at 20,000 mixed writes/s leaves 670,000 keys. The time is when the node had fetched 99.9% of them. One run each; each row
includes those above it.

| Change | Time | Peak keys/s |
|---|---|---|
| None | 32 s | 35,000 |
| No read-ahead; a queued pull is confirmed again; new rate limits | 31 s | 35,000 |
| A tighter bound on the limits; slower routine work | 27 s | 38,000 |
| Peers do not list a node that is behind; syncs wait for handoff; fewer ranges; less inlining in the JVM | 22 s | 44,000 |

The node is bound by CPU: its process took 1.1 cores, and the tunnel competes for the rest. No limit or window was the cause. The
second half of the first run was spent on listings, of three kinds:

1. Its peers waited only 30 rounds for it to pull, so they listed its partial buckets, at the priority of its own recovery. Each
   range walks all unflushed keys of the partition, and a node that is catching up has the most.
2. It listed partitions that handoff was filling.
3. A pull that had waited in the queue compared old digests. Under overwrites all of them differ, so the second source was
   listed in full. In `ExchangeTest`, confirming again reduces the keys listed from 1.8 to under 1.2 per repaired key.

A sync waits at most 15 s for handoff, so after a long outage both still run at once. A longer wait was not tried.

### Read-ahead removed

On four nodes in one 8-core VM, the rate stayed at 10,000 keys/s for 20 s with empty queues, and the sources' write latency
doubled. They were filling the page cache with 4 GB to serve 1.4 GB. Most of that time was in the first copy from each new page, so
the likely cause is that the hypervisor maps memory on first use. The disk's kernel read-ahead was also 8 MiB.

| One run each | Read-ahead | Direct reads, 12 threads |
|---|---|---|
| Killed for 120 s, 1.28 million new keys | Not converged in 60 s (46 s without spare copies) | 45 s |
| Triple fault, 670,000 keys, the sick node on one core | 30 s | 23 s |

Once the cache was full, read-ahead was faster: 70,000 keys/s against 45,000 to 60,000, because three sources shared a disk that does
71,000 reads a second at best. With a disk per node and ten sources, each needs a tenth of its values, and read-ahead would read ten
times the bytes. It is last present in commit 3c6f201. Fetching all partitions in time order would make the reads adjacent with no
cache, and is the next thing to try for disks with few operations per second.

### The compiler

A restarted node spends more CPU on compiling than on its event loop. One VM, a 60 s outage, one run each:

| JVM options | C2 CPU in the first 30 s | Converged |
|---|---|---|
| Default | 19.9 s | 29 s |
| `-XX:InlineSmallCode=1000` | 13.7 s | 29 s |
| And `-XX:FreqInlineSize=100` | 8.5 s | 24 s |
| And `-XX:MaxInlineLevel=6` | 9.7 s | 26 s |

At 80,000 writes/s after a 32 s ramp, all three took 57 µs per write, and the default 63 and 65. A later pair with a 120 s outage showed no gain from the
first two options: 30.5 s against 31.2 s. write-path-speed.md has their cost in a warm JVM.
