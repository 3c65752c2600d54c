# Where a catch-up spends its time

## Problem

After a zone's reboot on 120 machines, the last node needed over 92 s, and the rebooted nodes received only 5 to 7 MB/s ([full-size.md](full-size.md)).
[replication-stream.md](replication-stream.md) blamed the number of syncs and the compilers, without a measurement.

## Method

Four nodes of 2 cores had 128 partitions and the ahead-of-time cache, and took the fleet's rate of mixed, skewed JSON writes from a default client. One was killed, missed the writes of 60 s (600,000 copies, about 375,000 keys),
and started without its evidence. For a refill, its directory was deleted after 1.3 to 1.6 million history keys. Every node logged each step of each sync, and counters and thread times were read every 2 s.

**Each row is one run, on a shared 32-core machine that lost 4 to 14 cores to steal time.** Such a host resembles the slow machines of the full-size test. Compare the counts between rows, and the times only at similar steal time.
A node has *healed* when its sync lag is below the time since its start. All times include the JVM's start and the replay, which took 5 to 8 s after a reboot.

## The first breakdown

The reboot healed after 28 s, with 14 cores of steal time. The limit is about 9 s: 6 for the start, and 3 for the work of the keys.

| What | Measured |
|---|---|
| A page of a run waits for credits and its source | 2.2 s |
| It is stored | 0.23 s |
| A description of a partition | 53 ms, and 388 of them |
| The receiver's CPU time: compilers; event loop; page and import threads | 21; 11; 4.8 s |
| Keys that the receiver lacked | 375,000 |
| Keys that it listed | 880,000, of which 400,000 were hints |
| Keys that its three peers listed meanwhile, of which almost none was missing | 730,000 |

So the node mostly waited for its windows, and three quarters of all listed keys were waste, which took the same windows and the sources' rate limits.

## Changes

| Change | Why | Its own effect |
|---|---|---|
| [One credit](starved-node.md) that ignores the node's own delays | The windows had shrunk. | A page waits 0.9 s instead of 2.2. |
| A second digest in each bucket, for history | An old bucket also holds latest states, which overwrites remove. It therefore never equals a holder's, and often not the second source's, so each of them listed all history again. | The receiver lists 33,000 entries of runs without values, instead of 485,000. |
| A peer that is behind and lacks more keys than its surplus is not pulled from | A rebooted node has old versions that its peers have replaced, and its summary lacks the buckets of the outage. It looked ahead. | One peer lists 21 keys of the rebooted node, instead of 103,000. |
| Values are estimated for history and other keys apart, and in proportion | Each bucket's deficit was reduced by all writes since the description, so latest states came as metadata, and then by key. | 2,000 keys need a second request, instead of 60,000. |
| A response returns its unused credits | A scan reserves 1 MiB for values that compress to 84 KB. | A scan's page waits 0.27 s instead of 0.77. |
| A scan omits the gaps between differing buckets, and repeats no key within a page | The second source sent about 900 keys of a partition for 15 missing ones. | Not measured apart |
| The least rate of recovery is 32 MiB/s instead of 8 | Steal time alone keeps a source's delay above the latency limit, so the least rate is its usual one. A starved node misses 12 MiB/s, and barely gained. | Not measured apart |
| A scan fills its page for 500 ms instead of 100, and loads values while it lists | On a busy source, a page held 1 MiB of credits and ended at 374 keys. Four such pages at a time gave a starved node 5,000 keys/s from each source. | Not measured apart |
| The import thread writes a batch while the last one is logged | It was idle for two trips through the loop's queue. | Not measured apart |

## Results

| Build | Case | Steal time, cores | Healed, s | Hints gone, s | Keys listed by the receiver; by its peers |
|---|---|---|---|---|---|
| Before | Reboot | 14 | 28 | 32 | 880,000; 730,000 |
| The first four changes | Reboot | 4 | 18 | 20 | 562,000; 62,000 |
| Also returned credits, and a starved node sheds | Reboot | 8 | 18 | 24 | 618,000; 170,000 |
| The same | Reboot | 13 | 36 | 48 | 670,000; 120,000 |
| All changes | Reboot, with a start of 11 s | 11 | 34 | Over 36 | 632,000; 95,000 |
| All changes, directly before the next row | Reboot | 13 | 30 | 42 | 524,000; 68,000 |
| Before | Reboot | Not recorded | 36 | Over 42 | 635,000; 576,000 |
| Before | Refill of 1.56 million keys | 13 | 50 | 50 | 2.05; 1.8 million |
| The first four changes | Refill of 1.28 million keys | 5 | 28 | 30 | 1.43 million; 54,000 |
| All but the least rate and the fuller pages | 10 s of outage at three times the fleet's rate | 8 | Over 50 | Over 50 | |

The listings are counted until the node healed. In the later builds at high steal time, the node shed its live writes, and its sources served it little faster than it missed them.
**The counts show less work, but the times show only a small gain at high steal time, and none for hints.** A repetition of the short outage with all changes overloaded the cluster before the node returned, at 13 cores of steal time, and so measured nothing.
These runs read no writes back. The healing after the triple fault and a 5-minute outage were not measured.

## Other designs

| Option | Why not |
|---|---|
| One request for all partitions of a source | A description took 2% of the time of a page, and 16 partitions for each source run at once. It would save packets, about 24 for each round of a hinted partition. |
| A durable cursor | The digests already keep a restart from listing what it has. |
| Sockets and decoding on their own thread | Background frames took 5 to 8% of the loop's time outside client requests. The loop's profile is flat. |
| Adopting the source's cursor for a holder, so that the returning node lists no hints | It would save the listing of the holder's latest states, about 2 s. A holder that resumes a memory snapshot voids its cursors by its next handshake, which does not reach an adopted one. |
| The optimizing compiler at nice 10 | It took the same CPU time, because a node that waits has an idle core. |
| A displaced process as a source of syncs | It can be connected under its successor's name, so its sync would set that member's cursor, complete time and goals. The exceptions and six more methods are longer than its scan. |
| The exchange's cursor as the sync's | The exchange passes a bucket that compares equal, without a sync of the disk. A sync's cursor proves durability, and deletes hints. |

The exchange's corrections did become offers, which removed a message. There are now two operations: the sync of a partition, and the offer of single keys.

## What stands in the way

- **The refill costs the receiver about 7 µs per key here,** on the page and import threads and the loop, while the compilers take a third of both cores. The target needs 3.
  The receiver decodes each state, hashes it, builds its key block again, probes two filters twice, and lists it in the change log. No step dominates.
  Key blocks would have to move unchanged, with relative addresses of their values, and with the source's sums for the tree and hashes for the filter.
- Each latest state is still listed by both replicas and by the holder, and compared on the event loop.
- The source still reads unflushed keys on its event loop, and a starved node pulls only such keys.
- Hints have one slot for each source while any other pull runs, so a node that stays starved frees them slowly.

## Checks

Seeds 0 to 1,199 of the random simulation passed, in five parts as the changes were added. The last 200 ran with all of them. Two planted errors were each detected by over a third of the first seeds: history that always compares equal, and a run that is skipped although it has other keys than history.
