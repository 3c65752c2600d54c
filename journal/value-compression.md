# Value compression

## Problem

A client sent 3,460 bytes for a JSON report of 1,000, because it sends three copies. On 120 machines, sending took over half of a generator's CPU time and a
quarter of a server's ([full-size.md](full-size.md)). The target is 950 bytes.

## Which unit to compress

Zstandard level 1 through `zstd-jni`, on one core of an EPYC guest, as the best of five passes. Each cell has the bytes per value, and the µs to compress and to decompress it.
A dictionary was trained on the first values of a set and tested on the others. `bench` and `tracker` are two synthetic telemetry generators. The other sets are public:
USGS earthquakes and films from `vega-datasets` 3.2.1, and GitHub's webhook payloads from `@octokit/webhooks-examples` 7.6.1.

| Unit | Compressions per write | `bench`, 999 B | `tracker`, 1,000 B | Earthquakes, 713 B | Films, 403 B | Webhooks, 9,858 B | Random, 1,024 B |
|---|---|---|---|---|---|---|---|
| One value | 1 | 676; 8.6; 2.2 | 677; 8.3; 2.4 | 424; 5.5; 1.7 | 296; 6.0; 2.0 | 1,616; 25; 6.4 | 1,029; 3.3; 0.2 |
| A frame of 4 | 3 | 373; 4.2; 1.4 | 374; 4.3; 1.5 | 202; 3.2; 1.2 | 148; 2.2; 0.7 | 850; 9.9; 2.9 | 1,025; 1.2; 0.5 |
| A frame of 20 | 3 | 264; 2.6; 0.8 | 266; 2.6; 0.9 | 118; 1.6; 0.6 | 92; 1.2; 0.4 | 470; 6.3; 1.9 | 1,024; 0.9; 0.6 |
| One connection, 4 per flush | 3 | 249; 4.3; 1.1 | 250; 4.9; 1.4 | 101; 3.0; 1.5 | 78; 2.5; 0.9 | 625; 13; 3.9 | 1,025; 2.6; 0.2 |
| 120 connections in turn, 4 per flush | 3 | 253; 16.5; 3.9 | 255; 15.7; 3.8 | | | | 1,025; 9.7; 1.0 |
| 16 KiB of earlier values as a dictionary | 1 | 309; 6.9; 2.5 | 311; 8.5; 3.0 | 152; 5.5; 1.7 | 112; 3.7; 0.7 | 1,147; 19; 6.0 | 1,029; 5.3; 0.2 |
| 4 KiB trained on up to 128 values | 1 | 269; 3.8; 1.3 | 270; 4.3; 1.6 | 119; 2.1; 0.8 | 98; 2.4; 0.8 | 894; 15; 4.6 | 1,029; 4.3; 0.2 |
| **16 KiB trained on up to 128 values** | 1 | **263; 4.4; 1.5** | **266; 4.4; 1.6** | **114; 2.1; 0.9** | **90; 1.6; 0.5** | **547; 13; 4.1** | 1,029; 4.3; 0.2 |
| 16 KiB trained on up to 1,000 | 1 | 264; 3.5; 1.3 | 266; 3.5; 1.4 | 107; 2.8; 1.0 | 90; 1.6; 0.5 | | 1,029; 4.7; 0.2 |

- A client that writes to 120 nodes has 1 to 6 records per frame, and each replica gets another frame. Frames therefore compress worst exactly where bytes cost most.
- A stream per connection gives the smallest output, but is compressed three times, and 120 windows do not fit the processor's cache: 50 µs per write.
- Wrong guess: that recent values would do as a dictionary, with no training. Without trained entropy tables, each value carries its own, which takes 45 more bytes and half as much time again.
- Training on 128 values takes 20 to 50 ms, and more samples gain nothing. Level 3 saves 1% for 15% more time, and level -1 takes 35% more bytes.
- Random values cost 4 µs for nothing, so the client tests each dictionary on samples that it did not train on, and drops one that saves less than a quarter.

## Who owns the dictionary

A dictionary contains parts of values, so it is user data.

| Option | Assessment |
|---|---|
| One for the cluster, and the compressed form in every copy | A prototype cut a node's CPU time by 13%, mostly because flushes no longer compressed. But history grew from 165 to 199 bytes per report to 273, unless a merge recompresses it, which gives that gain back. The dictionary must be replicated before its first value, backed up, restored and shipped to standbys, kept from clients that may not read its sources, and replaced for an erasure, with a rewrite of every value that uses it. |
| One for each client, stored with the values | The same, for 20 or more dictionaries in each run of about 270 KB. |
| **One for each client, as state of its connections** | Chosen. The node decompresses on arrival. No stored format changes, the dictionary never reaches a disk or another client, and history keeps its sorted blocks. Runs are already compressed when repair ships them. |
| That, and the log keeps the small form, with each dictionary once per segment | Not built. It would cut the log's bytes by about 60% and hold nearly four times as many values in the cache. A node must still decompress on arrival, or it would acknowledge bytes that it cannot read, and then again for each flush and read. By reasoning that costs about 2 µs per write and saves less, so it pays only where the disk's bandwidth is the limit. |

A node may shed any command unread. The client therefore sends plain values on a connection until the node has confirmed the dictionary, and needs no
dictionary numbers or recovery path. Each value still carries Zstandard's dictionary id, 4 bytes, so that a bug gives an error and not a wrong value.

## Gain by itself

Three warm nodes of 2 cores took 20,000 mixed, skewed JSON writes/s and 2,000 reads/s over loopback, at 11a94620. Clients with and without compression alternated, for 12 s each,
on a machine whose other cores were busy.

| | Compressed | Plain |
|---|---|---|
| Client bytes per write | 880, 871, 881 | 3,098, 3,100, 3,100 |
| Server CPU per write, µs | 91, 88, 87 | 103, 84, 92 |
| Generator CPU per write, µs | 34, 34, 34 | 36, 29, 30 |
| Write p99, ms | 14, 9.7, 10 | 17, 6.7, 10 |

On loopback, where bytes are nearly free, the servers' cost is unchanged within the noise, and the client pays about 4 µs. Writes through a coordinator are not compressed.

## What it costs

That first run was too noisy, and later ones are less kind.

- Decompression takes 2.6 µs per copy in a running node, twice the figure above. That is [8% of a node](batched-store-path.md#where-the-time-goes) at the fleet's rate, and 26% of a saturated event loop.
- The peak on loopback fell from 133,000 to 97,000 writes/s between two builds that differ in compression and a few other changes.
- [On 120 machines](full-size.md#after-batches-compression-shedding-and-pages), client bytes fell from 3,501 to 946, but the network's CPU time did not fall, because it follows packets there.

Compression stays on, because bytes between zones cost money, and links with packets of 1,500 bytes were not measured. But it meets its target at the expense of the CPU targets.
The estimate against keeping the small form in the log assumed a check on arrival. Without that check, the loop never decompresses, and overwritten values are never decompressed at all. That design needs a rule for bytes
that turn out to be unreadable, and is [now built](compress-once.md).
