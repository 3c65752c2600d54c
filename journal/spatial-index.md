# Spatial index

## Problem

A viewport of 559 among 200,000 vehicles took a scan of 4.7 s and 235 MB. The target is 4 million vehicles and 400,000 changes/s on 4 cores and 4 GiB,
with a viewport of 1,000 in 10 ms at the p99, a lag of 500 ms and a start within 30 s.

## Where the index lives

By reasoning only: an index on the nodes would add work to each write, and send each viewport to all 120 nodes, because slots do not follow geography.
A separate process costs the nodes only the [change feed](change-feed.md), and can be restarted or duplicated freely.

## The structure

`ScaleBenchmark` runs the real process on 4 CPUs against a synthetic feed. The host was overcommitted throughout: its CPUs lost up to 58% of their time to steal time.
Each row is one run, so only large differences mean anything.

| Design | Result |
|---|---|
| A PH-tree of points | Not built. Each report would be a removal and an insertion, which the next row shows to be too slow even for a tenth of the reports. |
| A PH-tree of occupied cells of 1/64°, with an array of rows in each, and a hash map of keys | Not caught up after 200 s. The tree had 22% of the samples, and the map's lookups and hashing 16%. Young pauses took 20 to 56 ms, three times a second. |
| A PH-tree of tiles of 16x16 cells with linked lists of rows, a map from 64-bit hashes, and a prefetch of each page's rows | Ready after 67 s. Pauses took 6 to 15 ms once it had caught up. |
| The same with the scanner of `FIELDS` in place of Jackson, a hash map beside the tree, and an adaptive young generation | Ready after 57 s with 58% steal time, and 760 MiB of live heap. It collapsed once queries began. |

Wrong guess: that a cell holds many vehicles. Two fifths of the synthetic fleet are outside cities, where most are alone in their cell, so each crossing created a cell and removed one.
A tile is large enough to stay, and a move within it only rewrites links. The changes within one row were not measured apart.

A start must also read the changes that arrive meanwhile, so it takes `keys / (throughput - rate)`. Thirty seconds need 533,000 entries a second, warm-up included.

**The collapse** is put down to the fair read-write lock, by reasoning and not by a profile. Each page took it twice, and each turn of the writer waited for all queries that had queued. One thread now applies all waiting pages in one turn.

## Results against the targets

Both runs have the final design, and the synthetic feed has 8 threads. It had 3 in the runs above, which may have limited them.

| | Target | 4 CPUs, 54% steal time | 7 CPUs, 51% steal time |
|---|---|---|---|
| Start | 30 s | 56 s and 93 CPU-seconds. It had nearly all keys after 13 s. | 69 s and 115 CPU-seconds |
| Without queries | | 1.45 cores, and a lag of 195 to 364 ms in three samples | |
| With 200 viewports a second, 20 streams and a density grid each second | | It got 1.5 cores, fell behind, and refused connections. | 2.17 cores and 2.3 GiB of RSS |
| Viewport p50 and p99 over HTTP; by `GEOSEARCH` | p99 of 10 ms | | 31 and 87 ms; 29 and 86 ms |
| Lag p50 and p99 | 500 ms | | 368 and 1,673 ms |

**No time target is met on this host.** The CPU time and the memory fit, and 200 viewports equalled a brute-force search. A start costs 2.8 µs for each entry once it is warm, which would allow 30 s on 4 whole cores, but that is an estimate.
The runs must be repeated on an idle machine. If the viewport still misses, the next step is to take the lock away from queries: each waits for a turn of the writer, and for any thread that is preempted while it holds the lock.
Without enough CPU time, queries also slow the feed, because nothing gives it priority.

## Queries

- A box with over 32,768 candidates reads all rows in order, and releases the lock after each 32,768. A traversal of the tree cannot release it, because a moving vehicle could pass the traversal.
- The density grid is such a scan. A pyramid of counts would be faster, but cannot apply a filter or a user's patterns.
- A stream repeats its query and sends the difference. Subscriptions would add work to each update, and could not report a vehicle that becomes silent.
- The geo commands round positions to Valkey's geohash, so that replies can be compared exactly. 600 seeded searches equal those of Redis 7.0.15 and of Valkey 9.1.0.
- The map has no Leaflet. Without tiles, it would supply only the gestures, and the HTTP server's content security policy forbids its use of `innerHTML`.

## What a start reads

The feed's `START` examined every key, which is 8.6 billion with six hours of history. `PERSISTENT` skips the history, but would also leave out a status with a TTL until its next write.
A guess from the data would be wrong silently, so the default is complete and `--persistent` is explicit.

## Positions that move back

The feed can deliver an older state after a `HINTED` write. The index ignores a lower sequence of the same writer unless its timestamp is later, because a raised `EPOCH` looks like that, and replies have no epoch.
So one case remains: a late report that follows a `HINTED` one, while fewer than two replicas can store the latter. Replies with the epoch would close it.

On 4 small nodes, one writer sent live reports and another up to 10 minutes old ones, both with `LATEST`. Two nodes were killed in turn, and then one was killed and one paused.
None of 12,392 streamed positions moved back, `/readyz` failed during the last outage, and the index ended equal to quorum reads. The script is not in the repository.
