# History at steady state

## Problem

Expiring 1 KB history should take at most 1.4 times its live bytes, and each value should be written once. At 10,000 writes/s
and a TTL of 200 s, the store took 1.64 times on average and wrote 2,720 bytes per 1,053-byte key and value. Each value went to the
log and then to a value segment, and each expired key added a log record when it was collected.

## The two goals conflict

A copied value takes 1.01 times its size, and one that stays in the log about 1.2 times, with its delta and the padding of 2 ms
commits. Writing once therefore leaves about 200 bytes per key for everything else. The uncompressed index took up to 275 bytes on
average, and collection records would have added about 110 (computed).

## Changes

**Index compression.** Measured alone, with 1.5 million live keys, 8-byte values and 50,000 writes/s. One run each, on a busy machine:

| Compression | Mean index bytes per live key | Peak | CPU µs per write in checkpoints and compaction |
|---|---|---|---|
| None | 275 | 444 | 4.0 |
| **LZ4** | 136 | 224 | 4.3 |
| Zstandard | 103 | 166 | 5.6 |

Zstandard would save another 3% of the disk for 4 µs per write on three copies, a ninth of the CPU target. Read latency was not measured.

**Collections are not logged.** No merge depends on whether a key was collected, so a crash may undo a collection. The tests that
compared a key after a restart now collect it again first.

**Values stay in the log** whenever one lifetime filled 78% of the previous segment. Before, that also needed 32 MB/s. Expired log
segments become spares, so after the first TTL nothing is prewritten either. This and the previous change were measured only together.

## Result

Single runs on a busy machine. The two with a TTL of 200 s ran at the same time, and both had the reserve file.

| Measure | Before, TTL 200 s | After, TTL 200 s | After, TTL 480 s |
|---|---|---|---|
| Live MiB | 2,008 | 2,008 | 4,820 |
| Mean MiB on disk, first interval | 3,286 | 3,210 | 6,603 |
| Mean MiB on disk, second interval | 3,296 | 3,197 | 6,610 |
| Mean ratio | 1.64 | 1.60 | 1.37 |
| Peak ratio | 1.80 | 1.74 | 1.43 |
| Bytes written per write | 2,720 | 1,410 | 1,530 |
| CPU µs per write | 43.7 | 41.8 | 43.2 |

The mean meets the target at 4.7 GiB, and the peak during a full compaction misses it. About 0.5 GiB is fixed, mostly the reserve file, so
15 GB should have a mean of 1.30 and a peak of 1.36 (extrapolated). Copying with a compressed index would need less space, about 1.15 at
15 GB (computed), for twice the writes. A low disk gets that anyway, because the cleaner then rewrites these segments.

Three real nodes with a TTL of 60 s and a grace period of 10 s also kept their values in the log, and their segments levelled off at 968 MiB.
Their key count had not levelled off after 225 s: 1.47 million for 0.6 million live keys, and rising by 2,200 a second. The likely cause is that
the scheduler raises the collector's rate only with its backlog. That was not investigated.

## Three real nodes

Maintenance had only the routine share of the background limit, which falls as the write rate rises. With the whole limit, the key count levels off.
Three 2-core VMs took 10,000 writes/s and 1,000 reads/s, so each stored every key. One run per column, sampled every 5 s with `du`; a live key counts as 1,053 bytes.

| Measure | TTL 60 s, grace 10 s | TTL 330 s | TTL 900 s |
|---|---|---|---|
| Duration, s | 915 | 2,415 | 1,875 |
| Measured from, s | 150 | 1,200 | 1,650 |
| Live keys, millions | 0.6 | 3.3 | 9.0 |
| Stored keys at the peak, millions | 1.05 | 12.1 | 18.1 |
| Live MiB | 603 | 3,314 | 9,038 |
| Mean MiB on disk | 1,410 | 5,330 | 12,410 |
| Mean ratio | 2.34 | 1.61 | 1.37 |
| Peak ratio | 2.55 | 1.83 | 1.45 |
| MB/s written | 14 | 17 | 17 |
| Write p99 in the second half, ms | 10.9 | 17.3 | 10.8 |

Segments take 1.21 to 1.26 times the live bytes with the default grace, and about 400 MiB is fixed. The rest is the index, which keeps each key for about 800 s after it expires: the grace period and the
watermark's lag. So the mean meets the target from a TTL of about 15 minutes. The last run ended just after its first large collection, so only the other two show that the key count stays level. In the first, the mean rose by 2% as the
watermark's lag grew from 36 to 43 s. During the first TTL a node writes 27 MB/s, since it prewrites its segments.
