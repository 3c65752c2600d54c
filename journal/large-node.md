# A node with 118 million reports

[run-costs.md](run-costs.md) diagnoses these misses, and has later figures.

## Method

No running node had held a large store of [sorted runs](sorted-runs.md). Three copies did not fit the disk, so `benchmarks/run large-node` loads one store through the engine,
and three nodes share its runs by hard links. It therefore does not test replication or expiry at that size.

The loader wrote JSON reports of 100,000 vehicles to 32 partitions, at 20,000 to 55,000 a second on an overloaded host. It was killed after 55 minutes for lack of time, with 117,533,000 reports.
**250 million remain untested.** A node took 207 to 208 bytes per report, with all its files.

## Results

The second run had its own cores, but shared the disk with the first and with other tests. No answer was wrong, and no acknowledged write was lost.

| | Shared cores, load 120 | Own cores |
|---|---|---|
| Disk reads per range of 120, on all replicas: the first 100 ranges | 51 | 100 |
| The next 2,000; 1,000 | 34 | 43 |
| Their p50 and p99, ms | 52; 186 | 19; 60 |
| Disk reads per quorum read of one key | 4.7 | 5.2 |
| Per local read | 2.4 | 2.4 |
| Writes/s during the restarts | 3,000 | 10,000 |
| From the start after SIGKILL to listening, s | 20, 21 | 6.2, 5.5 |
| To healthy, s | 29, 29 | 17.8, 12.2 |
| Writes accepted meanwhile, % | 90, 94 | 100, 99.999 |
| Slowest result, ms | 2,464, which fails promise 5 | 186 |
| Peak RSS, MiB | 1,391 | 1,420 |

The 7 to 12 s between listening and healthy are undiagnosed. With 300,000 reports and 300 writes/s, they were about 1 s.

**A range misses the target of 14 disk reads, even per replica.** The counts are read calls of the reader threads, so they include the first load of each run's directory, and a third replica when the quorum is late.
The nodes were also still merging. Blocks of 15 reports per vehicle need 9 value reads and 2 or 3 key reads per replica (calculated), which a quorum doubles.

## Disk bytes under expiry

`benchmarks/run disk-bytes --rate 10000 --ttl-seconds 240 --partitions 32` ran once with JSON on the overloaded host, and refused its result: the nodes accepted 93% of the steady writes, and fewer before.
It printed 1,253 bytes per report for 2.2 million live reports. One node's files were:

| Runs | Index | Change log | Log segments | Value segments | Spares and reserve |
|---|---|---|---|---|---|
| 463 to 585 MiB | 11 to 17 | 25 to 30 | 1,409 to 1,537 | 72 to 111 | 442 to 572 |

The log stayed near the garbage limit of 1.5 GiB, probably because a few unflushed values hold each segment. The fixed space can thus be 2 GiB, not 0.8 GB.
That may also explain the 513 bytes of the [comparison](comparison.md). Reading 3 million keys back took 6 minutes.

With `--rate 5000 --ttl-seconds 90` on a less busy host, all writes were accepted and read back. This is one run each, with 450,000 live reports, and supersedes the sizes in [sorted-runs.md](sorted-runs.md#real-nodes).

| | JSON | Random |
|---|---|---|
| Bytes per report as printed, with all files | 1,529 | 2,508 |
| Runs, index and change log alone, from `du` on one node every 5 s | 273 | 1,151 |
| The other files, MiB | 545 | 587 |

The change log takes about 20 of those bytes. It was still growing, because it keeps keys for an hour whatever their TTL.

## Not built

- Values from one replica and metadata from the other would save about 9 reads per range.
- A point read decompresses a key block and at least 28 KiB of values on each replica. Smaller blocks need a dictionary to keep their ratio.
- A range read skips a run only when all its values are freed. It still examines the expired keys of a partly expired run.
