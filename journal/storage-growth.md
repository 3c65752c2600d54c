# Growing the store beyond memory

A node must hold 250 million history keys on 8 GiB, and expire 10,000 a second. Its index is then about 30 GB.
Nothing had been measured outside the page cache. `StoreBenchmark` got a simulated clock, so that a two-minute fill
reaches the steady state of 20 million keys, and a cgroup left about 400 MB of page cache for a 2.2 GB index.
Figures are from 2 cores of a VM, one run each unless stated. Current ones are in `runs/storage.md`.

## Before

| | 2 million keys | 20 million keys |
|---|---|---|
| Store, CPU µs per write at 10,000/s | 54-76 | 113-133 |
| Of that, collection | 12-19 | 64-71, with 6.8 KB read per write |
| Store, saturated after a restart | 77,000 refusals | 3.8 million refusals in 80 s; 29,000-76,000 writes/s |
| Three nodes, CPU µs per write | 195, 139 | 283, 249 |
| Three nodes, repair of 200,000 keys, CPU-seconds | 11.3 | 19.0 |
| Three nodes, restart, s | 2.8, 3.1, 4.6 | 3.7, 3.9, 6.4 |

At saturation the 2 million keys also grew to 11.6 million in 80 s, and did not level off.

## Collection

| Option | Result |
|---|---|
| A lookup per key, from collection rows | 64-71 µs per write, and 10,000 random reads a second. |
| The state in the collection row, deleted blindly | Reasoned. It doubles the index, and each overwrite must cancel a row. |
| One index per time range, dropped whole | Reasoned. Every read and every write's check would consult all ranges. |
| A compaction filter | Not in RocksDB's Java API, and it could not update the hash trees. |
| **A scan of a partition when enough of it is due** | 5-7 µs per write on the same VM, and 8-14 on another. |

A scan pays for 8 to 16 rows per collected key at any size. The price is lag: a sixteenth of the keys wait, which is
0.6% of the disk at 1 KB. Counts by due time replaced the rows, which also took the index from 115 to 98 bytes per new key.
The first run showed 34 µs per write at 20 million keys only because no scan was due yet; later runs fill 14% past the TTL.

With 512 keys per step, a saturated store collected about 30,000 keys/s, because a step waits for whole rounds of the
event loop. The step now grows with the writes since the last one, and 2 million live keys level off at 5.6-5.9 million.

Collections are logged, so a replay would have looked each one up. Skipping them unless the key is written again was
rejected: after two crashes, a write refused as `SUPERSEDED` could be stored. The record carries the key's state
instead, but only for an uncached key, since a relocation changes the cached state without a record.

## Key filters

The rebuild after a start cost 1.1 µs per stored key from a cold disk, and the lookups meanwhile 16-18 µs per write.
It also ran only between checkpoints, so saturation starved it.

| Change | Saturated after a restart, 20 million keys |
|---|---|
| Before | 3.8 million refusals |
| Each checkpoint advances the rebuild (with the scan above) | 1.3 million |
| Checkpoints store an image, then the added hashes | None |

A memory-mapped filter was rejected by reasoning: random bits dirty every page before each checkpoint.

The first change had a feedback loop, which only the fill to 100 million keys showed. A step was proportional to the
checkpoint's size and delayed the next, which grew, until the state cache was full: 1.0 million refusals in two
bursts. Free disk space was the first guess; thread dumps showed the cause. The step is now capped. A rerun had no refusal up to 86 million keys, past both bursts; the second burst's cause was not observed directly.

## RocksDB options

20 million keys, four stores side by side on one VM.

| Option | Result | Kept |
|---|---|---|
| Partitioned Bloom filters, bounded by the block cache | Lookups 2.2-2.4 against 1.0-1.1 µs per write; about 10% fewer saturated writes; 35 MB less RSS | No |
| 16 KiB blocks | Scan 5.3-6.2 against 5.4-6.6 µs | No |
| Kernel readahead | Scan 5.0-5.1 µs, but half as much again read at saturation | No |
| Direct I/O for compaction (separate run) | 50-59 against 51-70 µs per write, with less compaction in its intervals; no clear gain per byte | No |
| Size amplification 50% in place of 200% | Reasoned: it halves the worst index size and filter memory | Yes |

Partitioned filters are the answer for billions of keys per node. At 250 million, unbounded ones take about 0.5 GB.

They were measured again by themselves, since the index is already partitioned and only the filters have no limit.
RocksDB alone held 10 million rows in 7 files on tmpfs. The bounded variant had `partition_filters`, `cache_index_and_filter_blocks`
at high priority and a pinned top level. CPU µs per `get`, in three alternating rounds on a busy machine:

| Filters | Block cache | Absent key | One of 500 hot keys | Outside the cache |
|---|---|---|---|---|
| Whole, in memory (kept) | 64 MiB | 14.5, 3.3, 3.1 | 26.8, 7.0, 3.9 | 12.5 MB |
| Partitioned | 64 MiB | 27.1, 8.5, 9.0 | 32.9, 14.7, 19.0 | 18 KB |
| Whole, in memory (kept) | 3 MiB | 11.3, 3.6, 5.6 | 51.2, 13.7, 17.0 | 12.5 MB |
| Partitioned | 3 MiB, a quarter of the filters | 16.6, 16.4, 18.6 | 24.1, 27.8, 30.3 | 18 KB |

The bound makes an absent key 1.5 to 4.5 times as costly, even when every filter fits in the cache.
`optimize_filters_for_hits` drops the last level's filters and was rejected by reasoning: it sets no limit, and each new key
that passes the key filter, up to one in twenty, would then read the disk.

## Writing TTL values once

Each log segment now keeps the values of one lifetime class and stages the rest. That class follows the previous
segment, if its commits were large and one TTL filled three quarters of it. Such a log is not prewritten. At low
rates the copy stays, because padding and deltas would add a sixth to the stored history (calculated).

| Saturated new keys of 1 KB, 3 alternating runs | Bytes written per write | CPU µs | Writes/s |
|---|---|---|---|
| Always copied | 2,400-2,500 | 7.9, 7.3, 7.8 | 197,000, 216,000, 202,000 |
| Kept in the log | 1,330 | 6.9, 7.0, 7.4 | 225,000, 217,000, 206,000 |

The VM's ext4 has no journal. With one, an append that allocates blocks costs more; that was not measured.

## All changes together

Saturated history on three nodes of 2 cores, 2,048 writes in flight, alternately. The later build also has other
changes of the same hour.

| Build | Writes/s | p99 ms | Server µs per write |
|---|---|---|---|
| Before | 67,000; 74,000; 62,000 | 72; 49; 59 | 66; 58; 64 |
| After | 71,000; 87,000; 59,000 | 56; 48; 80 | 53; 45; 70 |

Two pairs of three improved, so the gain is within this VM's noise. The nodes used 4 of their 6 cores. The target of
250,000 writes/s on six nodes would be 125,000 here; it is missed, and it needs 1 GB/s from a shared disk.

With 2 million keys, three nodes at 10,000 writes/s took 227 and 194 µs per write, and 195 and 139 before. Those keys
fit in the state cache, where a lookup was free and a scan is not, but the store alone showed no loss (47-61
against 54-76 µs). The difference is not explained.

## Restart

Two of three restarts with 2 million keys, and one of three with 20 million, took over 5 s. A profile of one replay has
no dominant part: 30% reads, 24% copies of staged values, and the rest in code not yet compiled. Compaction is now
throttled during the replay; that was not measured by itself.

A profile of a whole start on 2 cores, with a tail of about 50,000 small writes and 0.5 million keys, shows both cores busy throughout.

| Part | Share of the samples |
|---|---|
| C2 and C1 compiler threads | 40% |
| Log replay | 15% |
| The node's constructors on the event loop, over half of it Jackson's first use | 13% |
| Command line, logging, settings, Netty and the rest of the main thread | 15% |
| Class preloader | 5% |
| Opening RocksDB, nearly all of it unpacking the native library | 3% |
| Loading the key filters | 1% |

No part dominates, and most of the work is loading 5,500 classes and compiling. The options were timed alternately with 19.1 million
keys on an idle VM (`runs/storage.md`), in seconds to the first acknowledged write. The last round was slower for every option.

| Option | As it is | RocksDB's library and Jackson loaded on the preloader's thread |
|---|---|---|
| Default | 3.2, 3.4, 3.8, 3.7, 4.0, 4.3 | 3.8, 3.2, 3.3, 3.3, 4.4, 4.3 |
| Without `AlwaysPreTouch` | 3.6, 3.5, 3.6 | 3.4, 3.2, 4.5 |
| Dynamic CDS archive | 2.7, 2.8, 2.9 | 2.6, 2.8, 3.5 |
| AOT cache | 2.4, 2.8, 2.4 | 2.2, 2.5, 3.2 |

The overlap was expected to save a tenth. It saved nothing, since no core is idle, and was dropped. Only the archives remove work.
They need a training run for each build and JDK.

On a busy VM, the same start took 0.4 s of kernel time in some runs and 3 to 6 s in others. In one such run, 1.6 s passed before the
first class was loaded, which is when the heap is touched. The likely cause is that the host had reclaimed the guest's free pages.
Without `AlwaysPreTouch` the kernel time was 1.1, 4.5 and 4.9 s, so the option stays.

## Tests

`ExpiryModelTest` left an expired key uncollected in 1 seed of 30. By reasoning, a checkpoint had moved it from the cache to
the index during a scan step. Such a step is now repeated, and 150 seeds pass. Of eight deliberate defects, five failed a test at once, and a sixth got a test.
One changed nothing, and its check was removed. The last, a scan step that accepts its read after a checkpoint,
needs the read's result to arrive after the checkpoint's. `ReclamationTest` now holds it in a mailbox of its own. The first version
of that test passed without the fix: its only key was due, so a second scan started at once. `KeyFiltersTest` checks the cap on
a rebuild step. Each fails with its fix reverted.
