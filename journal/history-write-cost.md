# The cost of history beside overwrites

This entry continues [fault-cpu.md](fault-cpu.md) and [sorted-runs.md](sorted-runs.md). Two changes cut the disk writes by 14%, the disk reads by 28% and the fault's p99 by 1 to 2 ms.
**The server CPU per write did not fall, and the targets of 65 µs, 100 µs and 5 ms are missed.**

## Problem

One run each of `benchmarks/run fleet-cpu --duration-factor 0.4 --warmup-seconds 60` at `98cac418`, on an idle 32-core EPYC guest with JDK 25 and the ahead-of-time cache.
Each cell has the healthy phase and then the fault. The floor probe did not run.

| Variant | p50, ms | p99, ms | CPU, µs per write | Of that, compilers | Storage threads |
|---|---|---|---|---|---|
| Default: half history | 3.0; 3.3 | 7.3; 10.4 | 157; 215 | 36; 44 | 28; 27 |
| Overwrites only | 2.7; 3.1 | 5.9; 8.0 | 100; 168 | 20; 41 | 4; 5 |
| Batch and commit intervals of 1 ms | 2.3; 2.5 | 5.5; 9.0 | 175; 237 | 31; 42 | 25; 25 |
| Neither interval | 1.6; 2.2 | 4.5; 14.1 | 151; 222 | 24; 37 | 22; 23 |
| A young generation of 8 GiB | | | 152; 211 | | |
| Four times the rate | | | 78; 93 | | |

The last two runs reached a timeout before their read-back ended. At four times the rate, the p99 of a second was 9 to 20 ms for 14 healthy seconds, and then rose to hundreds
with failed writes. The probable cause is the shared disk, whose [slow periods](cpu-per-write.md#the-peak-follows-the-disk) are below that load's 470 MB/s (calculated).

- **Wrong guess: that young collections set the p99.** They take 2 to 9 ms. With 8 GiB none ran during the load, and the p99 of the fault's later seconds stayed at 6 to 10 ms.
- The fault's first 4 s have a p99 of 12 to 17 ms, while the paused node catches up. A shorter fault therefore has a higher p99.
- Intervals of 1 ms save 1.5 ms for a tenth more CPU time. That meets neither target, so the default stays.

A profile of five healthy nodes on a loaded machine had 56,557 samples: 48% in the event loops, 24% in the compilers, 9% in checkpoints, 8% in the log threads and 3% in read threads.
No Java method of the loop had 1% of its own. It showed two kinds of needless work:

1. A report was written to the log, copied to a value segment, and flushed from there. That copy also evicted cached pages, which the flush then read back from disk.
2. A flush invalidated its keys' cached states. A read of a report then took a key block on two replicas and a value block on one, although the caches still held the state and often the value.

## Changes

**History stays in the log until its flush.** The previous checkpoint predicts the flush. After one that flushed less than a quarter of the log, or nothing as on a low disk, values are copied as before.

| Consequence | Handling |
|---|---|
| The pages of a flush hold other records too | A flush also starts when they fill 70% of the value cache, and can borrow 7/8 of it. Checkpoints of the mixed workload are about a quarter more frequent (calculated). |
| The cleaner would read every flushed frame | A flush clears their bits in `LiveFrames`. |
| After a restart it would look each one up in a run | They have their own frame type, and get a second pass only if the first leaves live bytes. |

**A flushed entry stays valid in the state cache.** It has 8 more bytes for its location in the run, and is current exactly while that entry of the run is live. Its value comes from its former page,
checked by CRC and key, while that is cached. The first version dropped only the key being read when its key block was corrupt. A test showed that, and a failed read now repeats the lookup.

Each node of one 3-node cluster ran another build, at 10,000 mixed writes/s and 1,000 reads/s for 100 s after 70 s of warm-up. It ran once, without the ahead-of-time cache, on a heavily loaded machine. Figures are per copy.

| | Before | History stays in the log | And cached reads |
|---|---|---|---|
| Bytes written, with prewriting and the reserve file | 2,986 | 2,473 | 2,470 |
| Bytes read | 333 | 280 | 251 |
| Read threads, µs | 5.2 | 5.6 | 3.5 |
| Checkpoint, value and compaction threads, µs | 7.2 | 6.9 | 7.1 |
| All threads but the compilers, µs | 68.1 | 68.1 | 66.7 |

The last row is within that method's noise. Three smaller changes have only their shares of the earlier profile: filling the reserve file (0.9%), a stream in each read of a value with a TTL (0.3%),
and an iterator in each poll for due keys (0.2%).

## Whole runs

Three alternating runs of `fleet-cpu --duration-factor 0.3 --warmup-seconds 55` on the idle guest. The healthy phase lasts 12 s and the fault 18 s, so a flush can fall on either side of a boundary.

| | `c8bccb6b` | `b98613e4` |
|---|---|---|
| Fault p99, ms | 11.8, 9.7, 11.3 | 9.5, 8.5, 9.3 |
| Healthy p99, ms | 6.5, 6.1, 5.6 | 5.5, 5.9, 5.9 |
| Healthy CPU, µs per write | 161, 135, 138 | 146, 125, 136 |
| **Fault CPU** | 228, 202, 213 | **232, 212, 225** |
| Of that, compilers | 62, 54, 61 | 70, 66, 76 |
| Event loop | 111, 98, 102 | 107, 98, 96 |
| Storage threads | 27, 22, 23 | 20, 18, 19 |
| Scans | 23, 20, 20 | 26, 25, 24 |
| Trees rebuilt | 1,588; 1,673; 1,544 | 1,777; 1,882; 1,822 |
| GiB written in the whole run | 14.1, 14.2, 14.3 | 12.1, 12.3, 12.3 |
| GiB read, with the read-back | 14.4, 14.7, 14.6 | 10.4, 10.5, 10.4 |

**The fault's CPU time rose by 2 to 6%.** Repair ran 14% faster, and the compilers took more. The latter is undiagnosed; `weir train` may lack a profile of the branches that follow a flush.

## No gain

| Attempt | Result | Method |
|---|---|---|
| Zstandard level -1 or -5 for flushes | 3.0 and 2.2 µs per report against 3.0, for 359 and 431 bytes against 256 | Blocks of 30 vehicles' reports; the best of 15 passes, in thread CPU time |
| A smaller hash table or a longer minimum match | 3.0 to 3.4 µs, and the same size | The same |
| Background writes of 256 or 128 KiB per sync, not 1 MiB | A commit's p99 was 54 and 53 ms against 43 | Six processes that commit every 2 ms, variants alternating every 500 ms, on a busy disk where it was 32 ms without them |

## Open

- Tree rebuilds and listings put each page into a sorted map, and read key blocks one by one through the clients' block cache.
- Differing buckets are still listed whole.
- A cold point read decompresses a value block of at least 28 KiB.
- The coordinated path is unchanged. In the profile of an overloaded cluster, the dispatcher's ticks took 4% and encoding writes for peers 1.5%.
- The saturated costs and random values were not measured again.
