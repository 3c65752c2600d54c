# Backup and restore

## Problem

A backup must hold every write answered `OK` before it started, although each replica may lack some of them, nodes fail
during the hours that 30 TB take, and partitions move. A restore must work in a cluster of another shape, whose watermark is
already past every timestamp in the backup.

## What to read

Only the chosen option was built; the others were reasoned about.

| Option | Assessment |
|---|---|
| Hard links to each node's segments and a RocksDB checkpoint | Instant and nearly free, but three copies, tied to one ring and one storage format. An old disk is also the case that repair finds hardest. |
| Repair a partition, then read one replica | The replica must stay the owner for the whole partition, and a failure starts it again. |
| Read all three replicas | Stops while any node is down. |
| **A read quorum for each page of about 512 KiB** | Chosen. The argument is that of a client's read, fenced transfers included. No server holds a cursor, so a retry may go to any node in any later ring. |

The first replica sends values. The second gets the first's metadata, and sends only the states that differ, so a healthy
cluster reads each value once. The cursor is a key, not a hash: XXH3 collisions can be constructed, and a page can end between two
keys with one hash.

## Old timestamps against the watermark

[Origins](origins.md) supersede the treatment of bounds and horizons in this section.

A new cluster's watermark is at "now minus the grace period" within seconds. The store drops an unknown version below it and
still answers `DURABLE`, so applying the backup as repair data would report success and restore nothing.

| Option | Assessment |
|---|---|
| Lower or hold the watermark during a restore | A lowered watermark lets an old disk bring deleted data back, so it is safe only in an empty cluster. It needs a cluster-wide lease that survives the command, and the old time buckets are too wide for a cheap exchange. |
| Bypass the watermark, and require all three replicas | Stops when a node is down. A replica that misses a page is never repaired, and a sweep can discard the page. |
| Stamp the versions with the present | To the protocol this is a retried write, which merge, repair, transfer and the seal already handle. But clients would see the wrong `timestamp_ms`, and siblings in another order. |
| **Stamp again, and keep the original time in a second field** | Chosen. The field is encoded only where it differs: 6 bytes for a restored version, and none for others. It adds 8 bytes to a `Version` on the heap. |

The earliest stamp of a dot wins a merge, so a repeated restore changes nothing. A page is stamped before it waits in the
replicas' schedulers, so a replica checks its seal when the step starts, and the command sends a refused page again with a new stamp.

## Mistakes caught before they ran

- The first file format chained a CRC-32C over pages that each end with their own CRC-32C. A CRC over a message and its CRC
  is largely independent of the message, so the chain added little. It is XXH3 now, and a test repeats a block.
- `--slots` first selected the partitions whose first slot was in the range. Any split then covers each partition once, but
  `--slots 5-6` reported success with no keys. A range that splits a partition is refused instead.

## Measurements

runs/backup.md has the rates, one run each, with the defaults as first written: pages of 512 KiB, restore requests of 256 KiB and
8 partitions at a time. Nothing was tuned or profiled. The backup's key count equalled that of the load generator's own history
(1,395,379). Write p99 rose from 12 to 18 ms to 22 ms under either command, and its worst second to 56 ms; the generator shared two
cores with the command and sent up to 43 ms late, so part of that is the rig's.

After the scheduler's additive increase for routine work was reduced, one more backup under load ran at 31 MB/s instead of 47, with
a p99 of 20 ms against 12 before it. It was also a first pass over its data, so the two causes are not separated.

The simulator test passes on 200 seeds. Six seeds failed on the way, all through the test: in two a scheduled power cut fired after
the final restart, and in four the backup outlasted the time allowed for the target's watermark to pass it.

## Not built

Incremental backups (the write-time index would give the keys, but not the tombstones collected in between), compression,
and resuming within one partition's file.

## Compression

A node holds JSON history in a fifth of its size, so an uncompressed backup was larger than all three copies. From format 3 on, the command compresses each page with Zstandard at level 1.
The checksum covers the stored bytes, so damage is found before decompression. A resumed backup keeps the format of its manifest.

One run each on a loaded machine, with about 29,500 reports of 300 vehicles:

| | JSON | Random values |
|---|---|---|
| Backup before and after, MB | 31.7; 5.4 | 32.8; 31.2 |
| The command's CPU time, with its start, s | 2.5; 2.8 | 3.0; 3.1 |

Compression on the nodes would also save network bytes, but would take their CPU time. It was not tried.
