# Sorted runs

## Problem

History is written once and expires. [Release 0.3.0](history-steady-state.md) kept each report uncompressed in the log, with an index row:
1,440 bytes for 1 KB of JSON, one disk read for each report of a range, and a second index write to collect it.

## Layouts

`LayoutBenchmark` in `weir-bench` drives one partition of 2,000 vehicles. A flush has one report per vehicle, a period has 16 flushes, and 16 periods
are retained. It reports the third turnover, and checks the count and the vehicle of every value that it reads. The machine was shared and
heavily loaded, so compare times only with each other. Ranges are over three runs, or as many as stated; the others crashed in the benchmark's reading of `/proc`.

| Per report | Own runs | RocksDB's `SstFileWriter` | Compressed blocks behind the index |
|---|---|---|---|
| **JSON** | | Two runs | |
| Disk bytes | 198 | 219 | 327 to 328 |
| Bytes written, without the log | 492 | 538 | 634 to 688 |
| Flush, µs | 6.0 to 6.8 | 6.9 to 8.3 | 7.2 to 8.1 |
| Merge or compaction, µs | 6.9 to 7.9 | 6.7 to 7.7 | 7.4 to 7.7 |
| Expiry, µs | 0.7 to 0.8 | 2.5 to 3.1 | 15.6 to 19.5 |
| Reading and verifying everything, µs | 3.4 to 5.3 | 2.1 to 2.4 | 5.7 to 5.9 |
| Reads per range of 120 | 17 | 20 | 128 to 132 |
| **Random bytes** | | No run | One run |
| Disk bytes | 1,060 | | 1,089 |
| Bytes written, without the log | 2,127 | | 1,397 |
| Flush, merge and expiry, µs | 10.1 to 12.3 | | 37.7 |

RocksDB read from the kernel's page cache, and the runs with direct I/O. Its table files are nearly as good, but hold keys and values together. Markers outlive
values by the grace period, and for as long as a member is down, so the values would stay too. Every metadata scan would also decompress them.
The own format won for that reason, and because it can merge keys alone.

## Design

A run is a second kind of stored state beside the index row, not a second level that reads must merge. A key has one state, in one location.
The trees, the write rule, the log and the replay therefore did not change.

| Hazard | Why it does not arise |
|---|---|
| A retry, sibling or delete meets a key in a run | Every change passes `KeyIndex.replaceState`. The old state's location names its entry, which gets a dead bit. |
| A removal that is no merge brings data back | The dead bits are in the same atomic checkpoint as the rows and the trees. |
| A maximum key per tag fails for some schemas | No answer depends on the shape of keys. Zones only save reads, and the partition's filter covers runs. |
| Markers must outlive values | They are in another file. |
| Replicas drop runs at different times | That is collection, which never was simultaneous. |
| A hundred syncs per flush | All partitions of a window share two files. |
| New code for expiry, scrub, missing files and free space | A run's files are segments, with the same frames and the same table. |
| A flush fails or has no room | Its keys get index rows in the same checkpoint. |
| The simulator knows no runs | `Store` hides them. `HistoryModelTest` compares the engine with `MemoryStore`. |

## What was tried and decided

- **Merging keys alone.** With one merge, a range of 120 took 17 reads, half of them for key blocks. A second merge of everything would cost another
  compression and another copy. Merging only the keys leaves one or two key blocks per range, and frees values in smaller steps. Only files under an
  eighth of a segment are copied again, because a refill of 250 million keys would leave about 20,000 of them (calculated).
- **Stored digests.** Collection could subtract a stored digest from the tree. It would need 8 KiB of leaves in each run, corrections for dead entries, and a bucket for each
  second, which with a TTL of 30 days is about one per key. Reading the keys once costs the 0.7 µs above and writes nothing. A tree rebuild reads the keys too,
  since a digest would verify nothing.
- **State encoding.** On 40 key blocks of a running node, an entry took 32.3 bytes with each state XOR its predecessor, 31.7 with plain states, 30.7 by
  columns and 30.6 by columns of differences. XOR was a wrong guess, and the table above was measured with it. Plain columns stay. The write's random digest is 8 of those bytes.
- **A merge thread of low priority** failed. On a host with a load of 150 on 32 cores, it waited 338 s for 70 s of CPU time. After 15 minutes, flushes stopped at a limit of 96 runs, and
  5.7 GB stayed uncompressed in the log. The thread now has normal priority, its steps and its rate grow with its backlog, and the limit is 256.
- **Three bugs** came after the first tests had passed. A second corrupt key block during the rebuild of a tree stopped the node. A write repeated its lookup until the next checkpoint
  if its key was unpinned meanwhile. The scrub never reached the runs, whose ids are above those of every new log segment. Each has a test.
- **Skipping expired runs in range reads** is wrong in general: an expired write may hide a value with a longer TTL on a replica that missed it. It is
  safe once the watermark has passed the run's stamps. Backups read ranges too, and need every marker, so they skip nothing.

## Real nodes

`benchmarks/run disk-bytes --rate 5000 --ttl-seconds 90 --partitions 64` on JDK 17: three nodes, each with 450,000 live reports. The four clusters ran once, at the same time,
on a host with a load of about 110 on 32 cores. File sizes and thread times were sampled for 56 s of the steady phase.

| | JSON, 0.3.0 | JSON, runs | Random, 0.3.0 | Random, runs |
|---|---|---|---|---|
| Bytes per live report and copy: runs and index | 126 | 235 | 124 | 1,086 |
| Log and value segments | 1,340 | 759 | 1,366 | 684 |
| Reserve and spares | 1,396 | 1,146 | 1,470 | 1,102 |
| CPU µs per write of three copies, with the reads | 183 | 224 | 195 | 235 |
| Of that, checkpoints | 16 | 33 | 15 | 22 |
| Read threads | 3 | 25 | 3 | 23 |

With runs, the second and third rows are a fixed 0.8 GB, which dominates so small a store.
**CPU time rose by a fifth, for random bytes too.** Half of that is point reads, which 0.3.0 served from its caches at this size. The vehicles reported every second, so no value merge ran;
at the fleet's interval it added 6 µs per copy.

A refill of about a million keys on that host took about 200 s with 0.3.0, and had not finished after 500 s with runs. The threads of low priority
had used 40 s of CPU time per node against 7 s, mostly for repair's lookups of recent keys, which 0.3.0 found in its state cache. Those lookups now
use the cache again. A refill of 235,000 keys then took 30 s against 32 s, in one run on a less busy host. The larger one was not repeated.

Neither cluster with runs in the table accepted all writes (95 and 97%), and the two with 0.3.0 were stopped before they reported. Bytes are per offered report,
so per accepted report the first row is 248 and 1,119.

**The triple fault got worse.** `benchmarks/run triple-fault --duration-factor 0.67`, JSON, mixed workload, three alternating runs on a quiet machine.
The newer commit has the other changes of 0.4.0 too.

| | 0.3.0 | `37b8de14` |
|---|---|---|
| Write p99 in the fault, ms | 8.1, 6.9, 7.1 | 8.5, 8.8, 8.6 |
| Healthy | 6.0, 5.7, 5.8 | 7.3, 9.4, 8.3 |
| Healing | 12.9, 10.7, 14.5 | 13.3, 19.7, 16.2 |
| First 15 s | 260, 319, 243 | 379, 340, 461 |
| CPU µs per write in the fault | 176, 170, 174 | 204, 207, 211 |
| Of that, compilers; storage; scans; event loop | 32; 10; 19; 106 | 53; 23; 27; 95 |

`weir train` then used a TTL of 20 s, so the ahead-of-time cache had no profile of runs. It now uses 30 s; the effect is not measured.

## Costs

- A value is written three times: to the log, by the flush and by one merge. For random bytes that is about 3,400 bytes per report against 1,400 before (calculated).
- A scan by write time reads all keys of each run that overlaps its range.
- A point read decompresses a key block and a value block. In a profile, Zstandard took a fifth of the read threads' time, and about half of a flush and of a merge.

## Not built

[Shipping blocks](run-shipping.md) for refill, rebalance and catch-up came later.

Untried ways to lower the CPU time: a faster codec for flushes that a value merge will rewrite, copying encoded states in merges, and serving
recently flushed values from the value cache. Superseded for the first and the last by [history-write-cost.md](history-write-cost.md).
