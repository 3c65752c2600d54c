# Storage engine

The problem: 10,000 replica writes/s of 1 KB per node, in two shapes. 100,000 hot keys are overwritten every
10 s, and up to 250 million history keys expire. The budgets were 3 µs per hot write and 11 µs per new key at
saturation, from prototypes without version vectors or hash trees. Plain RocksDB had cost 21-42 µs.

Figures are from `StoreBenchmark` on 2 cores of an otherwise idle VM (JDK 25, G1), unless marked *shared*, which
means a machine at a load average of 100-180. Current figures are in `runs/storage.md`. `storage-growth.md` describes
what later replaced the collection rows and the filter's rebuild at each start.

## Separating TTL values (reasoned, not measured)

| Option | Why not |
|---|---|
| Two logs | Two syncs per commit under a mixed load. |
| Two streams in one file | One sync, but space never returns to the file system, and recovery must order two torn streams. |
| One mixed log, sorted by garbage collection | Every history value moves once, with an index lookup and update. |
| **One log; copy TTL values to value segments** | Chosen, except for bursts (`storage-growth.md`). They are written twice, but a growing log would have been prewritten, which is also twice. |

The copy's I/O costs 0.3-0.4 µs per write. Value segments need no prewriting and no padding per commit, and
garbage collection writes to them without touching the log.

## The index

The write-back cache is a series of generations in off-heap chunks, and a checkpoint is one ingested SST file.
That makes keys, trees, live bytes and the replay position atomic without a WAL or a memtable. Writing through the
memtable was not measured.

Write-time rows list 256 keys each, and per-bucket version counts delete a bucket's rows once its keys are
overwritten. Collection rows are written only when a key's collection time moves earlier. Listing it at every
checkpoint would have left about 200 GB of rows for 100,000 hot keys with a 30-day TTL (calculated).

## New keys

The first version looked every uncached key up in RocksDB, beside the commit. The guess was 1-2 µs for a Bloom
filter miss. It was 2.7-3.2 µs with 3 sorted runs (*shared*), and 6.3 µs per write at 2.4 million keys.

| Option | Result |
|---|---|
| `get` | 2.7-3.2 µs per absent key (*shared*) |
| `multiGetAsList`, 32 keys | 1.7-2.3 µs (*shared*). **Rejected:** the corruption test showed that it returns a key in a corrupt block as absent. |
| `keyMayExist` | 1.6-1.9 µs (*shared*), and a second call for keys that exist |
| **A Bloom filter per partition in the JVM** | The lookup thread fell from 6.3 to 0.7-0.8 µs per write. |

With the filter, new keys went from 65,000 to 208,000 writes/s. That comparison also includes a longer checkpoint
interval and the removal of a second merge, and the slow run spent CPU on the generator's immediate retries.
Checkpoints fill the filter in key order, so additions are sequential and off the event loop. It is not stored:
a scan rebuilds it, and lookups cover the meantime.

## Cache misses

A hot write was dominated by dependent misses in the cache's table and entry. Writes are now applied in groups of
up to 16, after a pass that only loads their memory. Alternating runs:

| | Event loop µs per write | Writes/s |
|---|---|---|
| One at a time | 3.43, 3.16, 3.21 | 250,000, 273,000, 275,000 |
| Groups of 16 | 2.83, 2.57, 2.47 | 282,000, 328,000, 316,000 |

The same comparison on the shared machine showed no difference, and the change was nearly dropped. The
checkpoint's pass in key order has the same prefetch, which was not measured by itself.

Hot keys cost 3.6-4.0 µs, over the 3 µs budget. With 1 or 2 million uniformly random keys it is 9.2 and 11.3 µs:
segments no longer empty by themselves, so garbage collection looks up every frame, and most writes are written back.

## Restart

Raising the checkpoint interval from 256 to 512 MiB halved the write-backs of hot keys, but starts with 23 million
keys then took 3.8-10.8 s. After a restart there is no filter, so the records of the next tail each need a lookup
in the replay. Two rules bound that: a record says whether its key was new, and about 250,000 changed keys also
trigger a checkpoint. Starts with 18-19 million keys took 2.1-4.7 s. The price is more compaction: saturated new
keys went from 7.2-7.5 µs (3 runs) to 9.8 µs (1 run). Parallel lookups in the replay were not tried.

## Collection

With a 5 s TTL at saturation (140,000 writes/s), values were freed on time but the key count kept growing: about
8,000 keys/s were collected. The guess was serial disk reads, so batches of lookups now spread over 4 threads.
At 20,000 writes/s that changed nothing: with one thread and with four, collection kept up (0.5-0.65 million keys
left of 2.2 million written) at 8-12 µs of lookups per key. That index fits in memory, so the threads are kept for
one that does not, unmeasured. The lag at saturation is not diagnosed.

Deleting without a lookup would need the state in the collection row, and a cancellation when the key is
overwritten. It was not built.

## Value log against plain RocksDB (measured)

`PlainRocksDbEngine` in the store's test sources is the other side. Saturated, 1 KB, 12 s of warm-up and 15 s
measured, alternately on one VM. CPU µs per write, then writes/s:

| Engine | 100,000 hot keys | New keys |
|---|---|---|
| Value log | 3.61, 3.80, 3.62; 315,000-338,000 | 6.32, 6.13, 6.36; 232,000-243,000 |
| Leveled | 19.0, 19.5, 20.1; 52,000-54,000 | 29.5, 28.5, 27.8; 57,000-60,000 |
| Universal, 1 run | 20.9; 52,000 | 26.0; 62,000 |
| Blob files, 1 run | 21.6; 51,000 | 27.7; 61,000 |

Three copies in RocksDB would cost 58 and 85 µs, against whole-write targets of 25 and 55. Its commit thread alone
takes 13-17 µs, whatever the layout. The runs end at 1.8 million keys, before deep compactions begin, which favours
RocksDB. Its one commit thread limits the hot-key rate; more threads could at most double that on 2 cores.

## Bugs that tests found

- A write refused for `SIBLINGS` after its lookup was already in the log, and a replay stored it. Refusals are now logged.
- On a 500 MB tmpfs the disk filled between two measurements of free space. Expired segments were freed only by a
  checkpoint, which could not be written, so the store never recovered. Expiry now needs no checkpoint, and appends
  are charged against the last measurement.
- The scrubber missed damage in a segment's last commit, because it looked for a valid commit after an invalid one.
- One batch of repair writes per commit limited catch-up to about 30,000 keys/s. Four may now be unsynced.

Five deliberate defects checked the tests: no sync, no filter additions, no flush of values before a checkpoint, a
replay position that ignores pending lookups, and accepting a lookup across an eviction. The last one passed, and
got a test of its own.
